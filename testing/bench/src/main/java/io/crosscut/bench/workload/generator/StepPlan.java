package io.crosscut.bench.workload.generator;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.crosscut.bench.workload.ChainSpec;
import io.crosscut.bench.workload.Operation;
import io.crosscut.bench.workload.StepSpec;
import io.crosscut.bench.workload.StepSpec.KeyForm;
import java.util.List;
import java.util.SplittableRandom;

/**
 * A step with its names resolved. A <em>slot</em> indexes the results of an instance: 0 is the
 * trigger or the previous iteration, and step {@code i} has slot {@code i + 1}.
 *
 * @param predecessorSlots a bit for each slot that the step waits for
 * @param keySlot the slot that {@code of} or {@code ref_of} names
 */
record StepPlan(
    StepSpec spec,
    int label,
    String topic,
    StreamGroup streams,
    PayloadSource payloads,
    StepSpec.KeySelector key,
    int keySlot,
    long predecessorSlots,
    int[] referenceSlots) {

  static StepPlan resolveStep(LoadContext context, ChainSpec chain, int index) {
    StepSpec spec = chain.steps().get(index);
    String topic =
        requireNonNullElse(
            spec.topic(),
            context.workload.getTopology().topics().keySet().stream().findFirst().orElse(""));
    if (spec.op() == Operation.QUEUE_COMMIT_OFFSET) {
      topic = requireNonNull(chain.consume()).topic();
    }
    StreamGroup streams = context.clients.getStreams(spec.op(), topic);
    StepSpec.KeySelector key = spec.parseKey();
    int keySlot =
        key.form() == KeyForm.OF || key.form() == KeyForm.REF_OF ? findSlot(chain, key.name()) : -1;
    int[] referenceSlots = spec.refs().stream().mapToInt(name -> findSlot(chain, name)).toArray();

    long predecessorSlots = spec.after() == null ? 1L << index : 0;
    for (String name : requireNonNullElse(spec.after(), List.<String>of())) {
      predecessorSlots |= 1L << findSlot(chain, name);
    }
    // A step also waits for the steps whose keys it uses.
    for (int slot : referenceSlots) {
      predecessorSlots |= 1L << slot;
    }
    predecessorSlots |= keySlot < 0 ? 0 : 1L << keySlot;

    PayloadSource payloads =
        spec.data() == null || !spec.op().hasPayload()
            ? new PayloadSource(PayloadSource.HEADER_ONLY, new SplittableRandom(0))
            : requireNonNull(context.payloadSources.get(spec.data()));
    int label =
        context.recorder.addLabel(
            chain.name() + "." + requireNonNullElse(spec.id(), "steps[" + index + "]"), spec.op());

    return new StepPlan(
        spec,
        label,
        topic,
        streams,
        payloads,
        key,
        keySlot,
        Math.max(1, predecessorSlots),
        referenceSlots);
  }

  int getOperationCount() {
    return key.form() == KeyForm.EACH_SHARD
        ? Math.max(spec.getCount(), streams.getStreamCount())
        : spec.getCount();
  }

  Operation getOperation() {
    return spec.op();
  }

  private static int findSlot(ChainSpec chain, String name) {
    return chain.findStepIndex(name) + 1;
  }
}
