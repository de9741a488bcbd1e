package io.crosscut.s3.cut;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.externalclient.DependencyToken;
import io.crosscut.s3.bucket.ObjectVersion;
import io.crosscut.s3client.JournalEntry;
import io.crosscut.s3client.JournalEntry.Kind;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** KB1006. The second batch of each case arrives while the closure waits. */
class JournalTailTest {
  private static final ObjectVersion VERSION = new ObjectVersion("key", "required", 1, 0, true);
  private static final JournalEntry INTENT =
      new JournalEntry(Kind.INTENT, DependencyToken.EMPTY, List.of("key"));

  @Test
  void lateEntryOfTheVersionSuppliesItsToken() throws IOException {
    JournalTail tail = openTail(List.of(INTENT), List.of(createWrite("required")));

    assertThat(tail.awaitResults(List.of(VERSION))).isEmpty();
    assertThat(tail.findWriteToken(VERSION)).isPresent();
  }

  @Test
  void lateEntryOfAnotherVersionClosesTheIntent() throws IOException {
    JournalTail tail = openTail(List.of(INTENT), List.of(createWrite("other")));

    assertThat(tail.awaitResults(List.of(VERSION))).isEmpty();
    assertThat(tail.findWriteToken(VERSION)).isEmpty();
  }

  @Test
  void intentStaysOpenAfterEarlierWritesPutsAndTheResultsOfLaterIntents() throws IOException {
    JournalTail tail =
        openTail(
            List.of(createWrite("earlier"), INTENT, createWrite("put")),
            List.of(INTENT, createWrite("later"), createWrite("later")));

    assertThat(tail.awaitResults(List.of(VERSION))).containsExactly(VERSION);
    assertThat(tail.listIntentTokens(VERSION)).hasSize(1);
  }

  /** KB2843. */
  @Test
  void readerSkipsOnlyTheDistantPartOfABacklog() throws IOException {
    long lookaheadEnd = 100 + JournalTail.MAX_BACKLOG_LOOKAHEAD;

    assertThat(listReadRanges(100, 1_000_000))
        .containsExactly(
            List.of(100L, lookaheadEnd),
            List.of(1_000_000L, 1_000_005L),
            List.of(1_000_005L, 1_000_010L));
    assertThat(listReadRanges(100, 300)).containsExactly(List.of(100L, 305L), List.of(305L, 310L));
  }

  /** Reads twice from a journal that gains five entries before each read. */
  private static List<List<Long>> listReadRanges(long draftEndOffset, long backlogEndOffset)
      throws IOException {
    List<List<Long>> ranges = new ArrayList<>();
    AtomicLong endOffset = new AtomicLong(backlogEndOffset);
    JournalTail.EntryReader reader =
        JournalTail.createReader(
            draftEndOffset,
            backlogEndOffset,
            (start, end, _) -> ranges.add(List.of(start, end)),
            () -> endOffset.addAndGet(5));
    reader.readEntries(_ -> {});
    reader.readEntries(_ -> {});
    return ranges;
  }

  private static JournalEntry createWrite(String versionId) {
    return new JournalEntry(Kind.WRITE, DependencyToken.EMPTY, List.of(versionId + " 0 key"));
  }

  private static JournalTail openTail(List<JournalEntry> firstBatch, List<JournalEntry> secondBatch)
      throws IOException {
    Iterator<List<JournalEntry>> batches = List.of(firstBatch, secondBatch).iterator();
    return new JournalTail(
        List.of(VERSION),
        consumer -> {
          if (batches.hasNext()) {
            batches.next().forEach(consumer);
          }
        },
        (_, versionId) -> !versionId.equals("put"));
  }
}
