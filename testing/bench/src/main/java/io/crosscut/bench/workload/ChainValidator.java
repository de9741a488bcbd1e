package io.crosscut.bench.workload;

import static io.crosscut.bench.workload.WorkloadValidator.MAX_TIME_MS;
import static io.crosscut.bench.workload.WorkloadValidator.MAX_TIME_S;
import static java.util.Objects.requireNonNull;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Checks the ranges and names of one {@code [[chain]]} table. */
final class ChainValidator {
  private static final int MAX_STEP_COUNT = 60;
  private static final int MAX_REFERENCE_COUNT = 8;

  private ChainValidator() {}

  static void validateChain(Workload workload, ChainSpec chain, KeyPath path) {
    validateStart(workload, chain, path);
    Object repeat = chain.repeat();
    path.require(
        repeat == null
            || repeat instanceof Boolean
            || (repeat instanceof Integer count && count >= 1),
        "repeat",
        "is " + repeat + "; write true, false or a positive number of iterations");
    path.requireName("exclusive", chain.exclusive(), workload.keys().keySet(), "[keys]");
    path.require(
        !chain.steps().isEmpty() && chain.steps().size() <= MAX_STEP_COUNT,
        "steps",
        "has " + chain.steps().size() + " steps; write from 1 to " + MAX_STEP_COUNT);
    Set<String> earlierSteps = new LinkedHashSet<>();
    if (chain.consume() != null) {
      earlierSteps.add(ChainSpec.TRIGGER);
    }
    for (int index = 0; index < chain.steps().size(); index++) {
      StepSpec step = chain.steps().get(index);
      KeyPath stepPath = path.resolveElement("steps", index);
      validateOperation(workload, chain, step, stepPath);
      validateNames(workload, chain, step, earlierSteps, stepPath);
      stepPath.require(
          step.id() == null || earlierSteps.add(step.id()),
          "id",
          "repeats '" + step.id() + "'; use an id that is unique in the chain");
    }
  }

  private static void validateStart(Workload workload, ChainSpec chain, KeyPath path) {
    ChainSpec.Consume consume = chain.consume();
    boolean isScheduled = !chain.rate().isEmpty() || !chain.onceAtS().isEmpty();
    path.require(
        isScheduled || consume != null || chain.getIterationCount() > 1,
        "rate",
        "is missing, so no instance starts; add rate, once_at_s or consume");
    if (consume != null) {
      path.require(
          !isScheduled, "consume", "excludes rate and once_at_s; remove them, or use two chains");
      path.requireName(
          "consume.topic",
          consume.topic(),
          workload.getTopology().topics().keySet(),
          "topology.topics");
      path.require(!consume.group().isEmpty(), "consume.group", "is empty; write a group name");
    }
    double previousTimeS = 0;
    List<List<Double>> points = chain.getRatePoints();
    for (int index = 0; index < points.size(); index++) {
      List<Double> point = points.get(index);
      String key = "rate[" + index + "]";
      path.require(point.size() == 2, key, "is " + point + "; write [time, chains per second]");
      path.requireRange(key + "[0]", point.get(0), previousTimeS, MAX_TIME_S);
      path.requireRange(key + "[1]", point.get(1), 0, 1e8);
      previousTimeS = point.get(0);
    }
    chain.onceAtS().forEach(timeS -> path.requireRange("once_at_s", timeS, 0, MAX_TIME_S));
    ChainSpec.Pulse pulse = chain.pulse();
    if (pulse != null) {
      path.requireAbsent("pulse", points.isEmpty(), "a chain without rate");
      path.requireRange("pulse.period_ms", pulse.periodMs(), 0.001, MAX_TIME_MS);
      path.requireRange("pulse.width_ms", pulse.widthMs(), 0, pulse.periodMs());
      path.requireRange("pulse.share", pulse.share(), 0, 1);
    }
  }

  private static void validateOperation(
      Workload workload, ChainSpec chain, StepSpec step, KeyPath path) {
    Operation op = step.op();
    String context = "op = \"" + op + "\"";
    Workload.TopologySpec topology = workload.getTopology();
    path.require(
        op.isOnQueue()
            || (op.isOnObjects() ? topology.getObjectPartitions() : topology.getDbShards()) > 0,
        "op",
        "needs a service that has no streams; add them in [topology]");
    path.requireRange("count", step.count(), 1, 60_000);
    path.requireRange("probability", step.probability(), 0, 1);
    path.requireInterval("wait_ms", step.waitMs(), 0, MAX_TIME_MS);
    path.requireRange("every", step.every(), 1, Integer.MAX_VALUE);
    path.requireRange("upload_bytes_s", step.uploadBytesS(), 1, 1e12);
    path.requireRange("abandon_after_fraction", step.abandonAfterFraction(), 0, 1);
    path.requireAbsent(
        "upload_bytes_s", step.uploadBytesS() != null && op != Operation.OBJECT_PUT, context);
    path.requireAbsent(
        "abandon_after_fraction",
        step.abandonAfterFraction() != null && op != Operation.OBJECT_PUT,
        context);
    if (step.data() != null) {
      WorkloadValidator.validateDataName(workload, step.data(), op.isOnObjects(), path);
    }
    path.requireName("topic", step.topic(), topology.topics().keySet(), "topology.topics");
    path.requireAbsent("topic", step.topic() != null && !op.isOnQueue(), context);
    if (op == Operation.QUEUE_PUBLISH && topology.topics().size() != 1) {
      path.requirePresent("topic", step.topic(), context);
    }
    if (op == Operation.QUEUE_COMMIT_OFFSET) {
      ChainSpec.Consume consume = chain.consume();
      path.require(
          consume != null,
          "op",
          "commits an offset in a chain without consume; add consume to the chain");
      path.require(
          step.topic() == null || step.topic().equals(requireNonNull(consume).topic()),
          "topic",
          "differs from consume.topic; remove it");
    }
    if (op.isRead() || op.isDelete()) {
      path.requirePresent("key", step.key(), context);
    }
  }

  private static void validateNames(
      Workload workload, ChainSpec chain, StepSpec step, Set<String> earlierSteps, KeyPath path) {
    String table = "the earlier steps of this chain";
    path.require(
        step.refs().size() <= MAX_REFERENCE_COUNT,
        "refs",
        "names too many steps; name at most " + MAX_REFERENCE_COUNT);
    step.refs().forEach(name -> path.requireName("refs", name, earlierSteps, table));
    if (step.after() != null) {
      step.after().forEach(name -> path.requireName("after", name, earlierSteps, table));
    }
    StepSpec.KeySelector key = step.parseKey();
    switch (key.form()) {
      case KEY_SPACE, SAME ->
          path.requireName("key", key.name(), workload.keys().keySet(), "[keys]");
      case OF, REF_OF -> {
        path.requireName("key", key.name(), earlierSteps, table);
        int index = chain.findStepIndex(key.name());
        path.require(
            index < 0 || chain.steps().get(index).op() != Operation.QUEUE_COMMIT_OFFSET,
            "key",
            "refers to an offset commit, which has no key; refer to another step");
      }
      case NEW, EACH_SHARD -> {}
    }
  }
}
