package io.crosscut.bench.run;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.bench.workload.check.Interval;
import io.crosscut.bench.workload.generator.WriteCounts;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The load offers 100 writes in each of 200 slots of 100 ms. */
class WriteCompletionTest {
  private final Findings findings = new Findings();
  private final SkippedItems skipped = new SkippedItems();

  @Test
  void ninetyNinePercentPass() {
    assertThat(checkCompletion(createCounts(198, 198, 20)))
        .isEqualTo(new WriteCompletion(20_000, 20_000, 19_800, 0, 0));
    assertThat(findings.listErrors()).isEmpty();
    assertThat(skipped.listItems()).isEmpty();
  }

  @Test
  void fewerFail() {
    checkCompletion(createCounts(197, 197, 20));
    assertThat(findings.listErrors()).singleElement().asString().contains("19,700 of the 20,000");
  }

  @Test
  void regionLossTargetsOnlyTheLastSecond() {
    Interval regionLoss = new Interval(SECONDS.toNanos(20), Long.MAX_VALUE);
    checkCompletion(createCounts(190, 190, 20), regionLoss);
    assertThat(findings.listErrors()).isEmpty();
    checkCompletion(createCounts(185, 185, 20), regionLoss);
    assertThat(findings.listErrors()).hasSize(1);
  }

  @Test
  void writesAfterAFaultCountAgain() {
    WriteCompletion completion =
        checkCompletion(
            createCounts(50, 50, 20), new Interval(SECONDS.toNanos(4), SECONDS.toNanos(5)));
    assertThat(completion.untargeted()).isEqualTo(3000 + 5000);
    assertThat(findings.listErrors()).hasSize(1);
  }

  @Test
  void checkWithoutAnUntargetedWriteIsSkipped() {
    assertThat(
            checkCompletion(createCounts(0, 0, 20), new Interval(0, Long.MAX_VALUE))
                .listRequirements())
        .isEmpty();
    assertThat(skipped.listItems())
        .extracting(SkippedItems.Item::what)
        .containsExactly("completion check");
  }

  @Test
  void backlogThatIsCompletedAfterTheLoadMissesTheRequirement() {
    assertThat(checkCompletion(createCounts(200, 190, 20)).listRequirements())
        .singleElement()
        .matches(Requirement::passed);
    assertThat(checkCompletion(createCounts(200, 180, 20)).listRequirements())
        .singleElement()
        .matches(requirement -> !requirement.passed());
    assertThat(findings.listErrors()).isEmpty();
  }

  @Test
  void generatorThatOffersTooLateFails() {
    checkCompletion(createCounts(200, 200, 15));
    assertThat(findings.listErrors()).singleElement().asString().contains("5.0 s behind");
  }

  private WriteCompletion checkCompletion(WriteCounts counts, Interval... serviceFaults) {
    WriteCompletion completion =
        WriteCompletion.countWrites(
            counts, new Interval(0, SECONDS.toNanos(20)), List.of(serviceFaults));
    completion.checkCompletion(findings, skipped);
    return completion;
  }

  private static WriteCounts createCounts(
      int completedSlotCount, int completedDuringLoadSlotCount, double scheduledUntilS) {
    return new WriteCounts(
        createSlots(200),
        createSlots(completedSlotCount),
        createSlots(completedDuringLoadSlotCount),
        scheduledUntilS);
  }

  private static long[] createSlots(int slotCount) {
    return LongStream.generate(() -> 100).limit(slotCount).toArray();
  }
}
