package io.crosscut.historycheck.verdict;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.historycheck.history.Element;
import io.crosscut.historycheck.history.ElementKey;
import io.crosscut.historycheck.history.Event.ClockProbe;
import io.crosscut.historycheck.history.Event.Confirmation;
import io.crosscut.historycheck.history.Event.CutMarkers;
import io.crosscut.historycheck.history.Event.EpochRange;
import io.crosscut.historycheck.history.Event.Phase;
import io.crosscut.historycheck.history.Event.Refusal;
import io.crosscut.historycheck.history.Event.Reply;
import io.crosscut.historycheck.history.Event.Request;
import io.crosscut.historycheck.history.Event.RequestKind;
import io.crosscut.historycheck.history.Event.Restore;
import io.crosscut.historycheck.history.Event.RestoreFailure;
import io.crosscut.historycheck.history.Event.Retention;
import io.crosscut.historycheck.history.Event.UnsavedRestore;
import io.crosscut.historycheck.history.PhaseKind;
import io.crosscut.historycheck.support.InputException;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class VerdictTest {
  private static final long LAST_EPOCH = SampleHistory.LAST_EPOCH;

  @TempDir Path directory;
  private final SampleHistory history = new SampleHistory();

  @Test
  void passesCorrectHistoryWithExactAgesDespiteClockOffset() throws IOException {
    assertThat(checkHistory().promises().values())
        .extracting(Verdict.PromiseResult::outcome)
        .hasSize(5)
        .containsOnly(Verdict.Outcome.HELD);
  }

  @ParameterizedTest
  @EnumSource
  void failsOnDoctoredHistory(Check check) throws IOException {
    createViolation(check).run();

    assertThat(findViolatedChecks()).contains(check);
    assertThat(checkHistory().promises().get(check.getPromise()).outcome())
        .isEqualTo(Verdict.Outcome.BROKEN);
  }

  private Runnable createViolation(Check check) {
    return switch (check) {
      case RESTORE_FAILED ->
          () -> history.observer.add(new RestoreFailure(9_000_000, 9, "a,b", "error"));
      case UNSAVED_CUT_RESTORED ->
          () -> history.observer.add(new UnsavedRestore(LAST_EPOCH + 1, true, LAST_EPOCH));
      case CONTENT_DIFFERS_FROM_MARKERS -> history.dump::removeLast;
      case ANNOUNCED_BEFORE_DURABLE ->
          () -> {
            history.observer.add(history.createMarkers(61));
            history.replaceReading(8500, 61, 2400, "stale", "db/0");
          };
      case CONFIRMED_CUT_UNLISTED ->
          () ->
              history.recorder.add(
                  new Confirmation(
                      "filler5905", SampleHistory.toRecorderUs(6100), LAST_EPOCH + 1, null));
      case CONFIRMED_WRITE_MISSING ->
          () ->
              history.recorder.add(
                  new Confirmation("transfer", SampleHistory.toRecorderUs(300), 2, null));
      case CONFIRMED_WRITE_NOT_RESTORED -> () -> history.dump.remove(SampleHistory.MESSAGE);
      case MARKERS_NOT_CLOSED -> () -> history.moveMarkers("objects/1", 2, 3, 100);
      case CONTENT_NOT_CLOSED -> () -> history.dump.remove(SampleHistory.RECEIPT);
      case PARTIAL_TRANSACTION -> () -> history.dump.remove(SampleHistory.CREDIT);
      case UNEXPECTED_CONTENT ->
          () ->
              replaceElement(
                  SampleHistory.CREDIT, SampleHistory.createValue("db/1", "credit", "+2"));
      case UNEXPECTED_READ ->
          () -> history.addRead("lost", 500, new Element(SampleHistory.RECEIPT.key(), null, null));
      case CUT_FLAGGED ->
          () ->
              history.observer.add(
                  new CutMarkers(60, history.createMarkers(60).positions(), "", true));
      case SAVED_EPOCH_DECREASED -> () -> history.replaceReading(2000, 13, 700, "healthy");
      case EPOCH_SEQUENCE_BROKEN ->
          () -> history.addListing(1, List.of(new EpochRange(56, 57)), 55L, LAST_EPOCH);
      case MARKER_DECREASED -> () -> history.moveMarkers("db/9", 20, 20, 1800);
      case CUT_CHANGED ->
          () ->
              history.observer.add(
                  new CutMarkers(9, history.createMarkers(9).positions(), "other", false));
      case CUT_VANISHED -> () -> history.addListing(10, List.of(), LAST_EPOCH);
      case RESTORES_DIFFER ->
          () ->
              history.observer.add(
                  new Restore(LAST_EPOCH, LAST_EPOCH, "a,c", "digest", "other", 0, 0));
      case AGE_UNDERSTATED -> () -> history.replaceReading(8500, LAST_EPOCH, 2000, "stale", "db/0");
      case AGE_OUTDATED -> () -> history.replaceReading(8500, LAST_EPOCH, 2440, "stale", "db/0");
      case STALENESS_UNREPORTED ->
          () -> history.replaceReading(8500, LAST_EPOCH, 2600, "degraded", "db/0");
      case BLOCKED_STREAM_UNREPORTED ->
          () -> history.replaceReading(8500, LAST_EPOCH, 2600, "stale", "db/1");
      case LOSS_WINDOW_EXCEEDED ->
          () ->
              LongStream.of(4000, 4500, 5000)
                  .forEach(timeMs -> history.replaceReading(timeMs, 34, timeMs - 3400, "stale"));
      case MEDIAN_LATENCY_INCREASED -> () -> history.setLatency(3100, 5000, 8);
      case TAIL_LATENCY_INCREASED -> () -> history.setLatency(4000, 4200, 8);
      case WRITE_STALLED -> () -> history.setLatency(2990, 3000, 300);
    };
  }

  @ParameterizedTest
  @ValueSource(strings = {"objects/0", "db/2", "queue/t/0"})
  void followsReadsOfDeletesValuesAndMessagesInMarkers(String stream) throws IOException {
    history.moveMarkers(stream, 2, 5, stream.startsWith("queue") ? 100 : 200);

    assertThat(findViolatedChecks()).contains(Check.MARKERS_NOT_CLOSED);
  }

  @Test
  void detectsMissingDeleteThatWasRead() throws IOException {
    history.dump.add(SampleHistory.DRAFT);

    assertThat(findViolatedChecks()).contains(Check.CONTENT_NOT_CLOSED);
  }

  @Test
  void detectsStaleValueWhoseSuccessorWasRead() throws IOException {
    replaceElement(SampleHistory.NEW_POINTER, SampleHistory.OLD_POINTER);

    assertThat(findViolatedChecks()).contains(Check.CONTENT_NOT_CLOSED);
  }

  @Test
  void requiresClosureAfterBreakOnlyOfUnflaggedCut() throws IOException {
    addBreakPhase();
    history.dump.remove(SampleHistory.RECEIPT);
    assertThat(findViolatedChecks()).containsExactly(Check.CONTENT_NOT_CLOSED);

    flagLastCut();
    assertThat(findViolatedChecks()).isEmpty();
  }

  @Test
  void requiresConfirmedReadInFlaggedCutUnlessReseedIsBetween() throws IOException {
    addBreakPhase();
    flagLastCut();
    history.recorder.add(
        new Confirmation(
            "copy", SampleHistory.toRecorderUs(600), 5, List.of("get-pointer", "copy")));
    replaceElement(SampleHistory.NEW_POINTER, SampleHistory.OLD_POINTER);
    assertThat(findViolatedChecks()).containsExactly(Check.CONFIRMED_WRITE_NOT_RESTORED);

    history.addListing(1, List.of(new EpochRange(55, 58)), 54L, LAST_EPOCH);
    assertThat(findViolatedChecks()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = "CUT_FLAGGED", mode = EnumSource.Mode.EXCLUDE)
  void failsOnDoctoredHistoryDespiteBreakPhase(Check check) throws IOException {
    addBreakPhase();
    createViolation(check).run();

    assertThat(findViolatedChecks()).contains(check);
  }

  @Test
  void detectsFlagOfCutLongBeforeBreak() throws IOException {
    addBreakPhase();
    history.observer.replaceAll(
        event ->
            event instanceof CutMarkers cut
                ? new CutMarkers(cut.epoch(), cut.positions(), cut.chains(), true)
                : event);

    assertThat(findViolatedChecks()).containsExactly(Check.CUT_FLAGGED);
  }

  @Test
  void requiresConfirmedWriteOfIntactStreamAfterReseed() throws IOException {
    addBreakPhase();
    flagLastCut();
    history.addListing(1, List.of(new EpochRange(55, 58)), 54L, LAST_EPOCH);
    history.dump.remove(SampleHistory.MESSAGE);

    assertThat(findViolatedChecks()).contains(Check.CONFIRMED_WRITE_NOT_RESTORED);
  }

  @Test
  void requiresConfirmedWriteAfterGapThatPrecedesBreak() throws IOException {
    addBreakPhase();
    flagLastCut();
    history.addListing(1, List.of(new EpochRange(50, 53)), 49L, 54L);
    history.recorder.add(new Confirmation("receipt", SampleHistory.toRecorderUs(600), 5, null));
    history.dump.remove(SampleHistory.RECEIPT);

    assertThat(findViolatedChecks()).containsExactly(Check.CONFIRMED_WRITE_NOT_RESTORED);
  }

  @Test
  void acceptsReusedPositionsOfBrokenStream() throws IOException {
    addBreakPhase();
    flagLastCut();
    history.observer.removeIf(
        event -> event instanceof CutMarkers cut && cut.epoch() > 54 && cut.epoch() < LAST_EPOCH);
    history.addListing(1, List.of(new EpochRange(55, 58)), 54L, LAST_EPOCH);
    history.addWrite(
        "reuse", 5800, List.of("filler5705"), SampleHistory.createValue("db/2", "reuse", "r"));
    history.recorder.add(
        new Reply("reuse", SampleHistory.toRecorderUs(5802), 2000, 120, null, List.of()));
    history.moveMarkers("db/2", LAST_EPOCH, LAST_EPOCH, 120);
    replaceElement(SampleHistory.NEW_POINTER, SampleHistory.OLD_POINTER);

    assertThat(findViolatedChecks()).isEmpty();
  }

  @Test
  void acceptsNeitherFlagNorGapAsExcuseWithoutBreakPhase() throws IOException {
    flagLastCut();
    history.addListing(1, List.of(new EpochRange(55, 58)), 54L, LAST_EPOCH);
    history.dump.remove(SampleHistory.MESSAGE);

    assertThat(findViolatedChecks())
        .contains(Check.CONTENT_NOT_CLOSED, Check.CONFIRMED_WRITE_NOT_RESTORED);
  }

  @Test
  void detectsHoleInStream() throws IOException {
    history.dump.remove(history.dump.size() - 2);

    assertThat(findViolatedChecks()).contains(Check.CONTENT_NOT_CLOSED);
  }

  @Test
  void acceptsMissingMessageOnlyBelowStartOffset() throws IOException {
    var key = new ElementKey("queue/t/0", ElementKey.START_OFFSET, "");
    replaceElement(SampleHistory.MESSAGE, new Element(key, null, 7L));
    assertThat(findViolatedChecks()).contains(Check.CONTENT_NOT_CLOSED);

    replaceElement(new Element(key, null, 7L), new Element(key, null, 8L));
    assertThat(findViolatedChecks()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {7, 8})
  void detectsDuplicatedMessage(long offset) throws IOException {
    history.dump.add(
        new Element(SampleHistory.MESSAGE.key(), SampleHistory.MESSAGE.content(), offset));

    assertThat(findViolatedChecks()).containsExactly(Check.UNEXPECTED_CONTENT);
  }

  @Test
  void acceptsUnansweredWriteWhetherPresentOrAbsentUnlessRefused() throws IOException {
    Element row = addUnansweredTransfer("receipt");
    assertThat(findViolatedChecks()).isEmpty();

    history.dump.add(row);
    assertThat(findViolatedChecks()).isEmpty();

    history.recorder.add(new Refusal("unanswered", "CONFLICT"));
    assertThat(findViolatedChecks()).containsExactly(Check.UNEXPECTED_CONTENT);
  }

  @Test
  void requiresPredecessorsOfPresentUnansweredWrite() throws IOException {
    history.dump.add(addUnansweredTransfer("filler6005"));

    assertThat(findViolatedChecks()).containsExactly(Check.CONTENT_NOT_CLOSED);
  }

  @Test
  void countsWriteThatIsNeverAnsweredAsStalled() throws IOException {
    history.recorder.removeIf(event -> event instanceof Reply reply && reply.position() == 7005);

    assertThat(findViolatedChecks()).containsExactly(Check.WRITE_STALLED);
  }

  @Test
  void acceptsGapUnlessItCoversAnnouncedCut() throws IOException {
    history.addListing(1, List.of(new EpochRange(55, 58)), 54L, LAST_EPOCH);
    assertThat(findViolatedChecks()).isEmpty();

    history.addListing(1, List.of(new EpochRange(54, 58)), 53L, LAST_EPOCH);
    assertThat(findViolatedChecks()).containsExactly(Check.CUT_VANISHED);
  }

  @Test
  void acceptsExpiryOnlyAfterRetention() throws IOException {
    history.observer.add(new Retention(7));
    history.addListing(20, List.of(), LAST_EPOCH);
    history.observer.add(new RestoreFailure(9_500_000, 19, "a,b", "expired"));
    assertThat(findViolatedChecks()).isEmpty();

    history.addListing(40, List.of(), LAST_EPOCH);
    assertThat(findViolatedChecks()).containsExactly(Check.CUT_VANISHED);
  }

  @Test
  void acceptsSkippedEpochsAfterHeldCutOnlyBelowOldestCut() throws IOException {
    history.observer.add(new Retention(7));
    history.addListing(20, List.of(), 5L, 20L, 21L);
    assertThat(findViolatedChecks()).isEmpty();

    history.addListing(20, List.of(), 5L, 21L);
    assertThat(findViolatedChecks()).containsExactly(Check.EPOCH_SEQUENCE_BROKEN);
  }

  @Test
  void neverAcceptsExpiryOfNewestCut() throws IOException {
    history.observer.add(new Retention(1));
    history.observer.add(new RestoreFailure(90_000_000, LAST_EPOCH, "a,b", "expired"));

    assertThat(findViolatedChecks()).containsExactly(Check.RESTORE_FAILED);
  }

  @Test
  void doesNotPassAgesWithoutMarkersOfNearbyCuts() throws IOException {
    history.observer.removeIf(
        event -> event instanceof CutMarkers cut && cut.epoch() > 1 && cut.epoch() < LAST_EPOCH);

    assertThat(checkHistory().promises().get("P4").outcome()).isEqualTo(Verdict.Outcome.INCOMPLETE);
  }

  @Test
  void doesNotPassWithoutRestores() throws IOException {
    history.observer.removeIf(Restore.class::isInstance);

    Verdict verdict = checkHistory();

    assertThat(verdict.passed()).isFalse();
    assertThat(verdict.promises().get("P1").outcome()).isEqualTo(Verdict.Outcome.INCOMPLETE);
  }

  @Test
  void refusesHistoryWithoutSenderOfHandoff() {
    addUnansweredTransfer("other-recorder#1");

    assertThatThrownBy(this::checkHistory)
        .isInstanceOf(InputException.class)
        .hasMessageContaining("other-recorder#1");
  }

  @Test
  void refusesContradictoryClockProbes() {
    history.recorder.add(
        new ClockProbe(
            SampleHistory.toRecorderUs(9000), 20_000_000, SampleHistory.toRecorderUs(9080)));

    assertThatThrownBy(this::checkHistory)
        .isInstanceOf(InputException.class)
        .hasMessageContaining("contradict");
  }

  @Test
  void printsViolationAndExitsWithOneDespiteTornLastLine() throws IOException {
    history.dump.remove(SampleHistory.RECEIPT);
    history.writeFiles(directory);
    Files.writeString(
        directory.resolve("recorder-a.jsonl"), "{\"type\":\"Req", StandardOpenOption.APPEND);
    var output = new StringWriter();

    int exitCode =
        new CommandLine(new VerdictCommand())
            .setOut(new PrintWriter(output))
            .execute("--history", directory.toString());

    assertThat(exitCode).isEqualTo(1);
    assertThat(output.toString()).contains("P2 BROKEN", "P4 HELD", "lacks its predecessor receipt");
  }

  private Element addUnansweredTransfer(String predecessor) {
    Element row = SampleHistory.createValue("db/5", "unanswered", "u");
    history.recorder.add(
        new Request(
            "unanswered",
            SampleHistory.toRecorderUs(6010),
            RequestKind.TRANSFER,
            List.of(predecessor),
            List.of(row)));
    return row;
  }

  /** Cut 54 is the last one announced before this phase, which ends at 6 s. */
  private void addBreakPhase() {
    history.observer.add(
        new Phase(
            5_600_000,
            "rollback",
            PhaseKind.SOURCE_BREAK,
            List.of(),
            List.of("db/2", "objects/1")));
  }

  private void flagLastCut() {
    history.observer.add(
        new CutMarkers(LAST_EPOCH, history.createMarkers(LAST_EPOCH).positions(), "chains", true));
  }

  private void replaceElement(Element original, Element replacement) {
    history.dump.set(history.dump.indexOf(original), replacement);
  }

  private Verdict checkHistory() throws IOException {
    return Verdict.checkHistory(
        history.writeFiles(Files.createTempDirectory(directory, "history")));
  }

  private List<Check> findViolatedChecks() throws IOException {
    return checkHistory().promises().values().stream()
        .flatMap(promise -> promise.checks().entrySet().stream())
        .filter(entry -> entry.getValue().violations > 0)
        .map(Map.Entry::getKey)
        .toList();
  }
}
