package io.crosscut.agent.closure;

import static io.crosscut.platform.Invariants.checkInvariant;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosscut.agent.marker.MarkerWriter;
import io.crosscut.agent.marker.PendingRecords;
import io.crosscut.agent.source.ClosureAdapter;
import io.crosscut.agent.source.SourceContext;
import io.crosscut.connector.source.Marker;
import io.crosscut.externalclient.DependencyToken;
import io.crosscut.externalclient.ExternalDependency;
import io.crosscut.platform.Message;
import io.crosscut.platform.Worker;
import io.crosscut.protocol.marker.ClosedMarker;
import io.crosscut.protocol.marker.ClosureFindings;
import io.crosscut.protocol.marker.MarkerEntry;
import io.crosscut.protocol.message.ClosureProtocol;
import io.crosscut.protocol.message.ClosureProtocol.ExtendMarker;
import io.crosscut.protocol.message.ClosureProtocol.JoinClosure;
import io.crosscut.protocol.message.ClosureProtocol.LeaveClosure;
import io.crosscut.protocol.message.ClosureProtocol.MarkerProposal;
import io.crosscut.protocol.message.ClosureProtocol.MarkersClosed;
import io.crosscut.protocol.message.ClosureProtocol.ProposeMarker;
import io.crosscut.protocol.message.EpochRecord;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An external source's side of the {@link ClosureProtocol}: answers the leader's rounds, and
 * journals the markers that the coordinators commit. An entry has nothing of this process or its
 * host, so every agent of the source ships the same one.
 */
public final class ClosedMarkerWriter implements MarkerWriter {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClosedMarkerWriter.class);
  private static final int MAX_MARKERS_PER_SYNC = 1024;
  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(20);

  /** One closure. Only the source thread uses {@code proposer}. */
  private static final class Closure {
    final ProposeMarker request;
    final Consumer<Message> leader;
    boolean isStarted;
    volatile boolean isReplaced;
    @Nullable MarkerProposer proposer;

    Closure(ProposeMarker request, Consumer<Message> leader) {
      this.request = request;
      this.leader = leader;
    }
  }

  private final SourceContext context;
  private final ClosureAdapter source;
  private final Consumer<Message> coordinators;
  private final Runnable pollListener;
  private final Runnable failureListener;
  private final PendingRecords records = new PendingRecords();

  /** The committed markers after {@link #markerEpoch}, without a gap. */
  private final Deque<ClosedMarker> unjournaledMarkers = new ArrayDeque<>();

  /** The last request to the coordinators; null unless this process takes part in closures. */
  private @Nullable JoinClosure join;

  private @Nullable Closure closure;

  /** The running generation, until its base has been read; otherwise 0. */
  private long unjoinedGeneration;

  private long joinCount;
  private long markerEpoch;
  private long maxMarkerEpoch = Long.MAX_VALUE;

  /** Counts the calls of {@link #stop}, after which earlier tasks have no effect on this object. */
  private long stopCount;

  private boolean isJournaling;

  /**
   * Calls {@code pollListener} whenever the source should be read, and {@code failureListener} if
   * the generation cannot continue.
   *
   * @param coordinators sends a message to all connected coordinators
   */
  public ClosedMarkerWriter(
      SourceContext context,
      ClosureAdapter source,
      Consumer<Message> coordinators,
      Runnable pollListener,
      Runnable failureListener) {
    this.context = context;
    this.source = source;
    this.coordinators = coordinators;
    this.pollListener = pollListener;
    this.failureListener = failureListener;
    context.platform().loop().scheduleRepeatedly(POLL_INTERVAL_NANOS, pollListener);
  }

  @Override
  public void start(long generation, long lastEpoch) {
    markerEpoch = lastEpoch;
    unjoinedGeneration = generation;
    if (lastEpoch >= generation) {
      // An earlier process may have proposed the next marker.
      source.recordProposal(lastEpoch + 1);
    }
  }

  /**
   * A server changes while its snapshot is read, so only a marker that follows the last read makes
   * the base consistent.
   */
  @Override
  public void recordBaseRead() {
    if (unjoinedGeneration > 0) {
      joinClosure(unjoinedGeneration);
      unjoinedGeneration = 0;
    }
  }

  @Override
  public void stop() {
    stopCount++;
    unjoinedGeneration = 0;
    isJournaling = false;
    unjournaledMarkers.clear();
    replaceClosure(null);
    if (join != null) {
      join = null;
      coordinators.accept(new LeaveClosure());
    }
  }

  @Override
  public void acceptRecords(List<EpochRecord> announced) {
    records.addRecords(announced, markerEpoch);
    advanceState();
  }

  @Override
  public void setMaxMarkerEpoch(long epoch) {
    maxMarkerEpoch = epoch;
    advanceState();
  }

  @Override
  public long getMarkerEpoch() {
    return markerEpoch;
  }

  @Override
  public boolean isAwaitingAnnouncement() {
    return false;
  }

  /** Repeats the standing request on a new connection to {@code coordinator}. */
  public void handleSubscription(Consumer<Message> coordinator) {
    if (join != null) {
      coordinator.accept(new JoinClosure(join.joinId(), join.generation(), getAcceptedEpoch()));
    }
  }

  /** Handles a message from {@code coordinator}. */
  public void handleMessage(ClosureProtocol message, Consumer<Message> coordinator) {
    JoinClosure current = join;
    if (current == null) {
      return;
    }
    switch (message) {
      case MarkersClosed(List<ClosedMarker> markers) ->
          acceptMarkers(markers, current.generation());
      case ProposeMarker request when request.joinId() == current.joinId() ->
          acceptRequest(request, coordinator, current.generation());
      case ExtendMarker(long closureId, byte[] required)
          when closure != null && closure.request.closureId() == closureId ->
          runRound(requireNonNull(closure), DependencyToken.decodeBytes(required).dependencies());
      default -> {}
    }
    advanceState();
  }

  private void joinClosure(long generation) {
    join = new JoinClosure(++joinCount, generation, getAcceptedEpoch());
    coordinators.accept(join);
  }

  private long getAcceptedEpoch() {
    return unjournaledMarkers.isEmpty() ? markerEpoch : unjournaledMarkers.getLast().getLastEpoch();
  }

  /** All three coordinators send each marker. A restart can have journaled a part of its range. */
  private void acceptMarkers(List<ClosedMarker> markers, long generation) {
    for (ClosedMarker closed : markers) {
      long nextEpoch = getAcceptedEpoch() + 1;
      if (closed.generation() == generation
          && closed.firstEpoch() <= nextEpoch
          && nextEpoch <= closed.getLastEpoch()) {
        unjournaledMarkers.add(closed);
      }
    }
  }

  private void acceptRequest(ProposeMarker request, Consumer<Message> leader, long generation) {
    long nextEpoch = getAcceptedEpoch() + 1;
    if (request.firstEpoch() == nextEpoch) {
      replaceClosure(new Closure(request, leader));
    } else if (request.firstEpoch() < nextEpoch) {
      // The sender is a former leader, or its log lacks markers. It must continue after them.
      joinClosure(generation);
    } else {
      LOGGER.warn(
          "the coordinators no longer have the markers of epochs {} to {}; the source is seeded"
              + " again",
          nextEpoch,
          request.firstEpoch() - 1);
      reportFailure();
    }
  }

  private void replaceClosure(@Nullable Closure next) {
    if (closure != null) {
      closure.isReplaced = true;
    }
    closure = next;
  }

  private void advanceState() {
    journalDueMarkers();
    Closure current = closure;
    // The proposal starts from the journal's last marker, and needs the topology of its epoch.
    if (current != null
        && !current.isStarted
        && markerEpoch == current.request.firstEpoch() - 1
        && current.request.lastEpoch() <= getLastEndedEpoch()) {
      current.isStarted = true;
      source.recordProposal(current.request.lastEpoch());
      runRound(current, List.of());
    }
  }

  private long getLastEndedEpoch() {
    return Math.min(records.getAnnouncedEpoch() - 1, maxMarkerEpoch);
  }

  private void runRound(Closure current, List<ExternalDependency> required) {
    submitTask(
        () ->
            current.isReplaced
                ? Optional.<MarkerProposal>empty()
                : computeProposal(current, required),
        proposal -> proposal.ifPresent(current.leader));
  }

  /** Runs on the source thread. */
  private Optional<MarkerProposal> computeProposal(
      Closure current, List<ExternalDependency> required) throws IOException {
    if (current.proposer == null) {
      Marker previous = requireNonNull(context.journal().getLastEntry()).marker();
      if (previous.epoch() != current.request.firstEpoch() - 1) {
        // Another leader's closure of these epochs was committed meanwhile.
        return Optional.empty();
      }
      current.proposer = new MarkerProposer(context.source(), source, current.request, previous);
    }
    return Optional.of(current.proposer.runRound(required, context.progress().shippedSavedEpoch));
  }

  private void journalDueMarkers() {
    long lastEpoch =
        Math.min(
            Math.min(getAcceptedEpoch(), getLastEndedEpoch()), markerEpoch + MAX_MARKERS_PER_SYNC);
    if (isJournaling || lastEpoch <= markerEpoch) {
      return;
    }
    isJournaling = true;
    List<MarkerEntry> entries = createEntries(lastEpoch);
    submitTask(
        () -> appendEntries(entries),
        _ -> {
          isJournaling = false;
          markerEpoch = lastEpoch;
          unjournaledMarkers.removeIf(closed -> closed.getLastEpoch() <= lastEpoch);
          records.discardThrough(lastEpoch + 1);
          pollListener.run();
          advanceState();
          submitTask(this::prepareJournal, _ -> {});
        });
  }

  /**
   * The ends were read after the record that opened each next epoch was committed, so the age needs
   * no margin. The first epoch of a range has all its writes, and so its findings.
   */
  private List<MarkerEntry> createEntries(long lastEpoch) {
    List<MarkerEntry> entries = new ArrayList<>();
    for (ClosedMarker closed : unjournaledMarkers) {
      long endEpoch = Math.min(closed.getLastEpoch(), lastEpoch);
      for (long epoch = Math.max(closed.firstEpoch(), markerEpoch + 1);
          epoch <= endEpoch;
          epoch++) {
        EpochRecord nextEpoch = records.findRecord(epoch + 1);
        entries.add(
            new MarkerEntry(
                closed.generation(),
                new Marker(epoch, closed.marker().positions()),
                nextEpoch,
                closed.closedBeforeMicros(),
                nextEpoch == null ? null : 0L,
                epoch == closed.firstEpoch() ? closed.findings() : ClosureFindings.NONE));
      }
    }
    return entries;
  }

  /** Runs on the source thread. */
  private boolean appendEntries(List<MarkerEntry> entries) throws IOException {
    checkInvariant(
        entries.getFirst().getEpoch() == context.journal().getLastEpoch() + 1,
        "marker %s does not follow the journal's marker %s",
        entries.getFirst().getEpoch(),
        context.journal().getLastEpoch());
    context.journal().append(entries);
    return true;
  }

  /** Runs on the source thread, after the read that ships the new markers. */
  private boolean prepareJournal() throws IOException {
    context.journal().prepareAppends();
    return true;
  }

  private <T> void submitTask(Worker.Task<T> task, Consumer<T> callback) {
    long stopCountAtStart = stopCount;
    context
        .access()
        .submit(
            task,
            result -> {
              if (stopCount == stopCountAtStart) {
                callback.accept(result);
              }
            },
            () -> {
              if (stopCount == stopCountAtStart) {
                reportFailure();
              }
            });
  }

  private void reportFailure() {
    stop();
    failureListener.run();
  }
}
