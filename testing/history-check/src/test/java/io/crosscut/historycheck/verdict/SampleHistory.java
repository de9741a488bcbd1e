package io.crosscut.historycheck.verdict;

import io.crosscut.historycheck.history.Element;
import io.crosscut.historycheck.history.ElementKey;
import io.crosscut.historycheck.history.Event;
import io.crosscut.historycheck.history.Event.ClockProbe;
import io.crosscut.historycheck.history.Event.Confirmation;
import io.crosscut.historycheck.history.Event.CutListing;
import io.crosscut.historycheck.history.Event.CutMarkers;
import io.crosscut.historycheck.history.Event.EpochRange;
import io.crosscut.historycheck.history.Event.Phase;
import io.crosscut.historycheck.history.Event.Reply;
import io.crosscut.historycheck.history.Event.Request;
import io.crosscut.historycheck.history.Event.RequestKind;
import io.crosscut.historycheck.history.Event.Restore;
import io.crosscut.historycheck.history.Event.StatusReading;
import io.crosscut.historycheck.history.Event.UnsavedRestore;
import io.crosscut.historycheck.history.EventLog;
import io.crosscut.historycheck.history.HistoryDirectory;
import io.crosscut.historycheck.history.PhaseKind;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A correct history that tests doctor. A write requested at T ms has position T, and cut E ends at
 * 100 E ms. The recorder's clock is an hour off, and 40 ms away from the observer.
 */
final class SampleHistory {
  static final long MS = 1000;
  static final long LAST_EPOCH = 59;
  static final Element DRAFT = createValue("objects/0", "draft", "d");
  static final Element DRAFT_DELETE = new Element(DRAFT.key(), null, null);
  static final Element DEBIT = createValue("db/0", "debit", "-1");
  static final Element CREDIT = createValue("db/1", "credit", "+1");
  static final Element RECEIPT = createValue("objects/1", "receipt", "r");
  static final Element OLD_POINTER = createValue("db/2", "pointer", "old");
  static final Element NEW_POINTER = createValue("db/2", "pointer", "new");
  static final Element MESSAGE =
      new Element(new ElementKey("queue/t/0", ElementKey.MESSAGE, "m"), "m", 7L);

  private static final long CLOCK_OFFSET_US = 3_600_000 * MS;
  private static final String RUN_ID = "run-";

  final List<Event> recorder = new ArrayList<>();
  final List<Event> observer = new ArrayList<>();

  /** The content of cut {@link #LAST_EPOCH}. */
  final List<Element> dump = new ArrayList<>();

  private final Set<String> streams = new HashSet<>();

  SampleHistory() {
    addChains();
    for (long timeMs = 5; timeMs < 9000; timeMs += 10) {
      addWrite("filler" + timeMs, timeMs, List.of(), createValue("db/9", "filler" + timeMs, "f"));
    }
    for (long timeMs = 0; timeMs < 9000; timeMs += 200) {
      recorder.add(
          new ClockProbe(toRecorderUs(timeMs - 40), timeMs * MS, toRecorderUs(timeMs + 40)));
    }
    addObservations();
  }

  static Element createValue(String stream, String key, String content) {
    return new Element(new ElementKey(stream, ElementKey.VALUE, key), content, null);
  }

  static long toRecorderUs(long observerMs) {
    return observerMs * MS + CLOCK_OFFSET_US;
  }

  /** Adds independent chains, so that each has exactly one kind of dependency. */
  private void addChains() {
    addWrite("receipt", 110, List.of(), RECEIPT);
    addWrite("transfer", 210, List.of("receipt"), DEBIT, CREDIT);

    addWrite("draft", 110, List.of(), DRAFT);
    addWrite("delete", 210, List.of("draft"), DRAFT_DELETE);
    addRead("not-found", 310, DRAFT_DELETE);
    addWrite("audit", 410, List.of("not-found"), createValue("db/3", "audit", "a"));

    addWrite("old-pointer", 110, List.of(), OLD_POINTER);
    addWrite("new-pointer", 210, List.of(), NEW_POINTER);
    addRead("get-pointer", 310, NEW_POINTER);
    addWrite("copy", 410, List.of("get-pointer"), createValue("objects/2", "copy", "c"));

    addWrite("publish", 110, List.of(), MESSAGE);
    recorder.add(new Confirmation("publish", toRecorderUs(300), 2, null));
    addRead("consume", 210, MESSAGE);
    addWrite("effect", 310, List.of("consume"), createValue("db/4", "effect", "e"));
  }

  private void addObservations() {
    observer.add(new Phase(0, "normal", PhaseKind.NORMAL, List.of(), null));
    observer.add(new Phase(3000 * MS, "kill", PhaseKind.BACKUP_FAULT, List.of(), null));
    observer.add(new Phase(6000 * MS, "outage", PhaseKind.QUORUM_LOSS, List.of("db/0"), null));
    for (long timeMs = 500; timeMs < 9000; timeMs += 500) {
      long epoch = Math.min(LAST_EPOCH, timeMs / 100 - 1);
      long ageMs = timeMs - epoch * 100;
      observer.add(createReading(timeMs, epoch, ageMs, ageMs > 1000 ? "stale" : "healthy", "db/0"));
    }
    for (long epoch = 1; epoch <= LAST_EPOCH; epoch++) {
      observer.add(createMarkers(epoch));
    }
    observer.add(createMarkers(1));
    addListing(1, List.of(), 57L, 58L, LAST_EPOCH);
    observer.add(new Restore(LAST_EPOCH, LAST_EPOCH, "a,b", "digest", "sha", 0, 0));
    observer.add(new Restore(LAST_EPOCH, LAST_EPOCH, "b,c", "digest", "sha", 0, 0));
    observer.add(new UnsavedRestore(LAST_EPOCH + 1, false, LAST_EPOCH));
  }

  void addWrite(String id, long timeMs, List<String> after, Element... changes) {
    recorder.add(
        new Request(
            id,
            toRecorderUs(timeMs),
            RequestKind.WRITE,
            after,
            Stream.of(changes)
                .map(change -> new Element(change.key(), change.content(), null))
                .toList()));
    recorder.add(
        new Reply(id, toRecorderUs(timeMs + 2), 2 * MS, timeMs, changes[0].offset(), List.of()));
    for (Element change : changes) {
      streams.add(change.key().stream());
      if (timeMs <= LAST_EPOCH * 100) {
        dump.removeIf(element -> element.key().equals(change.key()));
        if (change.content() != null) {
          dump.add(change);
        }
      }
    }
  }

  void addRead(String id, long timeMs, Element observed) {
    recorder.add(new Request(id, toRecorderUs(timeMs), RequestKind.READ, List.of(), List.of()));
    recorder.add(new Reply(id, toRecorderUs(timeMs + 1), MS, 0, null, List.of(observed)));
  }

  void addListing(long oldestEpoch, List<EpochRange> gaps, Long... epochs) {
    observer.add(
        new CutListing(
            9000 * MS, 9500 * MS, new EpochRange(oldestEpoch, LAST_EPOCH), gaps, List.of(epochs)));
  }

  CutMarkers createMarkers(long epoch) {
    Map<String, Long> positions = new HashMap<>();
    streams.forEach(stream -> positions.put(stream, epoch * 100));
    return new CutMarkers(epoch, positions, "chains", false);
  }

  /**
   * Moves the marker of {@code stream} in the cuts from {@code firstEpoch} to {@code lastEpoch}.
   */
  void moveMarkers(String stream, long firstEpoch, long lastEpoch, long position) {
    HistoryDirectory.selectEvents(observer, CutMarkers.class).stream()
        .filter(cut -> new EpochRange(firstEpoch, lastEpoch).containsEpoch(cut.epoch()))
        .forEach(cut -> cut.positions().put(stream, position));
  }

  void replaceReading(
      long timeMs, long epoch, long ageMs, String state, String... blockingStreams) {
    observer.replaceAll(
        event ->
            event instanceof StatusReading reading && reading.printedAfterUs() == timeMs * MS
                ? createReading(timeMs, epoch, ageMs, state, blockingStreams)
                : event);
  }

  /** Sets the latency of the filler writes from {@code startMs} until {@code endMs}. */
  void setLatency(long startMs, long endMs, long latencyMs) {
    recorder.replaceAll(
        event ->
            event instanceof Reply reply && reply.position() >= startMs && reply.position() < endMs
                ? new Reply(
                    reply.id(),
                    toRecorderUs(reply.position() + latencyMs),
                    latencyMs * MS,
                    reply.position(),
                    null,
                    List.of())
                : event);
  }

  HistoryDirectory writeFiles(Path directory) throws IOException {
    var history = new HistoryDirectory(directory);
    try (EventLog observerLog = history.createLog(HistoryDirectory.OBSERVER, RUN_ID);
        EventLog recorderLog = history.createLog(HistoryDirectory.RECORDER_PREFIX + "a", RUN_ID)) {
      observer.forEach(observerLog::appendEvent);
      recorder.forEach(recorderLog::appendEvent);
    }
    for (Restore restore : HistoryDirectory.selectEvents(observer, Restore.class)) {
      history.writeDump(restore.dumpSha256(), RUN_ID, dump);
    }
    return history;
  }

  private static StatusReading createReading(
      long timeMs, long epoch, long ageMs, String state, String... blockingStreams) {
    return new StatusReading(
        0,
        (timeMs - 500) * MS,
        timeMs * MS,
        (timeMs + 1) * MS,
        epoch,
        ageMs * MS,
        state,
        true,
        List.of(blockingStreams));
  }
}
