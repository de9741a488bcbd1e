package io.crosscut.bench.workload.generator;

import io.crosscut.bench.workload.ChainSpec;
import io.crosscut.bench.workload.Operation;
import io.crosscut.bench.workload.StepSpec;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A chain with its names resolved.
 *
 * @param instanceKeySpaces the key spaces from which each instance draws one key
 * @param effectSlots a bit for the slot of the trigger and of each step that is not an offset
 *     commit
 * @param instanceBytes an estimate of the memory of one instance
 */
record ChainPlan(
    int index,
    ChainSpec spec,
    List<StepPlan> steps,
    List<String> instanceKeySpaces,
    long effectSlots,
    long instanceBytes) {
  static ChainPlan resolveChain(LoadContext context, int index) {
    ChainSpec spec = context.workload.chains().get(index);
    List<StepPlan> steps =
        IntStream.range(0, spec.steps().size())
            .mapToObj(step -> StepPlan.resolveStep(context, spec, step))
            .toList();
    List<String> keySpaces =
        Stream.concat(
                Stream.ofNullable(spec.exclusive()),
                steps.stream()
                    .map(StepPlan::key)
                    .filter(key -> key.form() == StepSpec.KeyForm.SAME)
                    .map(StepSpec.KeySelector::name))
            .distinct()
            .toList();
    long effectSlots = 1;
    for (int step = 0; step < steps.size(); step++) {
      effectSlots |=
          steps.get(step).getOperation() == Operation.QUEUE_COMMIT_OFFSET ? 0 : 2L << step;
    }
    return new ChainPlan(
        index,
        spec,
        steps,
        keySpaces,
        effectSlots,
        500 + steps.stream().mapToLong(step -> 300 + 100L * step.getOperationCount()).sum());
  }

  boolean hasStepWithSameKey(String keySpace) {
    return steps.stream()
        .anyMatch(
            step ->
                step.key().form() == StepSpec.KeyForm.SAME && step.key().name().equals(keySpace));
  }

  /** Returns a bit for every slot. */
  long getAllSlots() {
    return (2L << steps.size()) - 1;
  }
}
