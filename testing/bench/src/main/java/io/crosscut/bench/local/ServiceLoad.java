package io.crosscut.bench.local;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.crosscut.bench.workload.ChainSpec;
import io.crosscut.bench.workload.Operation;
import io.crosscut.bench.workload.StepSpec;
import io.crosscut.bench.workload.Workload;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** The highest rates at which a workload is expected to write to one service. */
record ServiceLoad(double writesPerS, double bytesPerS) {
  /** The services, in the order of {@link #estimateLoads}. */
  static final List<String> SERVICES = List.of("database", "queue", "objects");

  static List<ServiceLoad> estimateLoads(Workload workload) {
    List<ServiceLoad> loads =
        new ArrayList<>(Collections.nCopies(SERVICES.size(), new ServiceLoad(0, 0)));
    for (ChainSpec chain : workload.chains()) {
      double instanceRate =
          chain.consume() == null
              ? estimateScheduledRate(workload, chain)
              : estimateMessageRate(workload, chain.consume().topic());
      for (StepSpec step : chain.steps()) {
        if (!step.op().isRead()) {
          int service = step.op().isOnObjects() ? 2 : step.op().isOnQueue() ? 1 : 0;
          double writeRate = instanceRate * countOperations(step);
          double meanBytes =
              step.data() == null
                  ? 0
                  : requireNonNull(workload.data().get(step.data())).getMeanBytes();
          ServiceLoad load = loads.get(service);
          loads.set(
              service,
              new ServiceLoad(load.writesPerS + writeRate, load.bytesPerS + writeRate * meanBytes));
        }
      }
    }
    return loads;
  }

  private static double estimateScheduledRate(Workload workload, ChainSpec chain) {
    return chain.getRatePoints().stream().mapToDouble(List::getLast).max().orElse(0)
        + chain.onceAtS().size() / workload.durationS();
  }

  /** Leaves out the messages that consumers publish. */
  private static double estimateMessageRate(Workload workload, String topic) {
    double messageRate = 0;
    for (ChainSpec chain : workload.chains()) {
      for (StepSpec step : chain.steps()) {
        if (step.op() == Operation.QUEUE_PUBLISH
            && topic.equals(requireNonNullElse(step.topic(), topic))) {
          messageRate += estimateScheduledRate(workload, chain) * countOperations(step);
        }
      }
    }
    return messageRate;
  }

  private static double countOperations(StepSpec step) {
    return step.getCount() * step.getProbability() / step.getEvery();
  }
}
