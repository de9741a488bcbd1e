package io.crosscut.agent.shipping;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.agent.election.AgentProcess;
import io.crosscut.agent.election.Ballot;
import io.crosscut.connector.source.EpochKey;
import io.crosscut.platform.Clock;
import io.crosscut.platform.Message;
import io.crosscut.platform.Platform;
import io.crosscut.protocol.frame.FrameSetId;
import io.crosscut.protocol.frame.PartialSetTable;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.marker.MarkerEntry;
import io.crosscut.protocol.message.CatalogProtocol.Delta;
import io.crosscut.protocol.message.CatalogProtocol.Deltas;
import io.crosscut.protocol.message.CatalogProtocol.Reply;
import io.crosscut.protocol.message.EvidenceProtocol.FinalMarker;
import io.crosscut.protocol.message.EvidenceProtocol.LateEvidence;
import io.crosscut.protocol.message.EvidenceProtocol.ShareEpochKey;
import io.crosscut.protocol.message.SessionProtocol.Hello;
import io.crosscut.protocol.message.ShippingProtocol.Acknowledgement;
import io.crosscut.protocol.message.ShippingProtocol.AgentReport;
import io.crosscut.protocol.message.ShippingProtocol.Inventory;
import io.crosscut.protocol.message.ShippingProtocol.TimelineSealed;
import io.crosscut.protocol.message.WriterProtocol.IdentifyProcess;
import io.crosscut.protocol.session.Dialer;
import io.crosscut.protocol.session.Endpoint;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The connections to one standby and what is known about that node. Reports and acknowledgements
 * have their own connection. Frames are striped over several, because one TCP window limits the
 * rate.
 */
public final class StandbyLink {
  /** Receives the events of a link on the event loop. */
  public interface Listener {
    /** Reports a new inventory; {@code first} if it is the first on its connection. */
    default void onInventory(StandbyLink link, boolean first) {}

    default void onDeltas(List<Delta> deltas) {}

    default void onDataConnectionLost(Dialer dialer) {}
  }

  private static final int DATA_CONNECTION_COUNT = 4;
  private static final long MAX_QUEUED_CONTROL_BYTES = 4 << 10;
  private static final long ROUND_TRIP_MAX_AGE_NANOS = MILLISECONDS.toNanos(100);

  /** About three intervals of the acknowledgements. */
  private static final long UNRESPONSIVE_NANOS = MILLISECONDS.toNanos(80);

  /** A node that is unresponsive for this long has failed, so its frames are lost. */
  private static final long FAILURE_NANOS = MILLISECONDS.toNanos(300);

  /** How long an overtaken frame counts against the node to which it was sent. */
  private static final long SUSPICION_NANOS = SECONDS.toNanos(2);

  private final Clock clock;
  private final String name;
  private final AgentProcess process;
  private final Ballot ballot = new Ballot();
  private final Dialer controlDialer;
  private final List<Dialer> dataDialers = new ArrayList<>();
  private @Nullable Acknowledgement acknowledgement;
  private PartialSetTable partialSets = new PartialSetTable();
  private Listener listener = new Listener() {};
  private @Nullable SequenceId sequence;
  private @Nullable AgentReport lastReport;
  private @Nullable MarkerEntry finalMarker;
  private @Nullable LateEvidence lateEvidence;
  private @Nullable EpochKey epochKey;
  private long acknowledgedAtNanos;
  private long inventoryChangedAtNanos;
  private long unresponsiveNanos;
  private long newestStoredSentAtNanos;
  private long suspectedUntilNanos;
  private boolean timelineSealed;

  /** A data connection has opened since the last acknowledgement. */
  private boolean hasUnconfirmedConnection;

  StandbyLink(Platform platform, Endpoint standby, Hello hello, AgentProcess process) {
    this.process = process;
    this.clock = platform.clock();
    name = standby.name();
    newestStoredSentAtNanos = clock.getMonotonicNanos();
    suspectedUntilNanos = newestStoredSentAtNanos;
    inventoryChangedAtNanos = newestStoredSentAtNanos;
    controlDialer = new Dialer(platform, standby, hello, new ControlListener());
    for (int index = 0; index < DATA_CONNECTION_COUNT; index++) {
      dataDialers.add(new Dialer(platform, standby, hello, new DataListener(index)));
    }
  }

  public void setListener(Listener listener) {
    this.listener = listener;
  }

  /** Ignores acknowledgements of other sequences, which a node with an older topology sends. */
  void setSequence(SequenceId expected) {
    sequence = expected;
    if (acknowledgement != null && !acknowledgement.sequence().equals(expected)) {
      acknowledgement = null;
    }
  }

  void close() {
    controlDialer.close();
    dataDialers.forEach(Dialer::close);
  }

  public Ballot getBallot() {
    return ballot;
  }

  /**
   * Returns whether this process may send frames to the node (rule 18). The node acknowledges a
   * base only to the process with its vote. A clone of the writer's memory has the writer's id and
   * ballots, but not its control connection, so a new data connection waits for an acknowledgement.
   */
  boolean isWritable() {
    return process.isElected()
        && acknowledgement != null
        && !hasUnconfirmedConnection
        && (ballot.isGranted() || acknowledgement.sequence().isBase());
  }

  List<Dialer> getDataDialers() {
    return dataDialers;
  }

  String getName() {
    return name;
  }

  public void sendControlMessage(Message message) {
    if (message instanceof AgentReport report) {
      lastReport = report;
    } else if (message instanceof LateEvidence evidence) {
      lateEvidence = evidence;
    }
    if (controlDialer.getQueuedBytes() < MAX_QUEUED_CONTROL_BYTES) {
      controlDialer.send(message);
    }
  }

  /** Sends a new {@code key} now, and on each later connection before any frame can follow. */
  public void shareKey(EpochKey key) {
    if (epochKey == null || !key.hasSecretOf(epochKey)) {
      epochKey = key;
      controlDialer.send(new ShareEpochKey(key));
    }
  }

  /** Returns the node's latest acknowledgement on the current connection. */
  public Optional<Acknowledgement> getAcknowledgement() {
    return Optional.ofNullable(acknowledgement);
  }

  /** Returns the last {@link FinalMarker} that the node has sent. */
  public Optional<MarkerEntry> findFinalMarker() {
    return Optional.ofNullable(finalMarker);
  }

  /** Returns whether the node has sent {@link TimelineSealed} since {@link #clearTimelineSeal}. */
  public boolean isTimelineSealed() {
    return timelineSealed;
  }

  /** Discards a received {@link TimelineSealed}, which the node repeats on each connection. */
  public void clearTimelineSeal() {
    timelineSealed = false;
  }

  Inventory getInventory() {
    return acknowledgement == null ? Inventory.EMPTY : acknowledgement.inventory();
  }

  /** Returns whether the node has a frame durably; {@code epoch} is 0 for an uncommitted blob. */
  boolean hasFrame(long epoch, FrameSetId set, int index) {
    return getInventory().completeEpochs().contains(epoch)
        || (acknowledgement != null && partialSets.getIndexes(set).contains(index));
  }

  /** Returns the round trip of the control connection, which has no queue of its own. */
  long getRoundTripNanos() {
    return controlDialer.getRoundTripNanos();
  }

  /** Measures the round trip more often than the connection's own pings do. */
  void refreshRoundTrip() {
    controlDialer.pingIfOlderThan(ROUND_TRIP_MAX_AGE_NANOS);
  }

  /** Returns the time since the node has reported a new frame of the source, from any sender. */
  long getFrameAgeNanos() {
    return clock.getMonotonicNanos() - inventoryChangedAtNanos;
  }

  public boolean hasAcknowledgedWithin(long nanos) {
    return acknowledgement != null && clock.getMonotonicNanos() - acknowledgedAtNanos < nanos;
  }

  /**
   * Adds {@code nanos} to {@code unresponsiveNanos}. Call it only while some node acknowledges, so
   * that an outage of the whole link counts against no node.
   */
  void addUnresponsiveTime(long nanos) {
    unresponsiveNanos += nanos;
  }

  boolean isResponsive() {
    return acknowledgement != null && unresponsiveNanos < UNRESPONSIVE_NANOS;
  }

  /** {@code marginNanos} allows for the delays that all nodes have. */
  boolean hasFailed(long marginNanos) {
    return acknowledgement == null || unresponsiveNanos >= FAILURE_NANOS + marginNanos;
  }

  /** Records that this node stores a frame that was sent to any node at {@code sentAtNanos}. */
  void recordStoredFrame(long sentAtNanos) {
    if (!hasFrameSentAfter(sentAtNanos)) {
      newestStoredSentAtNanos = sentAtNanos;
    }
  }

  boolean hasFrameSentAfter(long nanos) {
    return newestStoredSentAtNanos - nanos > 0;
  }

  /** Records that later frames have overtaken one on its way to this node. */
  void recordOvertakenFrame() {
    suspectedUntilNanos = clock.getMonotonicNanos() + SUSPICION_NANOS;
  }

  /** Returns for how much longer {@link #recordOvertakenFrame} counts against this node. */
  long getSuspicionNanos() {
    return Math.max(0, suspectedUntilNanos - clock.getMonotonicNanos());
  }

  private boolean isExpected(Acknowledgement received) {
    return sequence == null || sequence.equals(received.sequence());
  }

  private final class ControlListener implements Dialer.Listener {
    /** The node acknowledges nothing on a connection until it has a report. */
    @Override
    public void onConnected() {
      controlDialer.send(new IdentifyProcess(process.id));
      if (epochKey != null) {
        controlDialer.send(new ShareEpochKey(epochKey));
      }
      if (lastReport != null) {
        controlDialer.send(lastReport);
      }
      if (lateEvidence != null) {
        controlDialer.send(lateEvidence);
      }
    }

    @Override
    public void onMessage(Message message) {
      if (message instanceof Acknowledgement ofAnySequence) {
        partialSets.applyChanges(ofAnySequence.inventory());
        acknowledgement = isExpected(ofAnySequence) ? acknowledgement : null;
      }
      if (message instanceof Acknowledgement received && isExpected(received)) {
        boolean first = acknowledgement == null;
        if (!received.inventory().partialSets().isEmpty()
            || received.inventory().getCompleteThrough() > getInventory().getCompleteThrough()) {
          inventoryChangedAtNanos = clock.getMonotonicNanos();
        }
        acknowledgement = received;
        hasUnconfirmedConnection = false;
        acknowledgedAtNanos = clock.getMonotonicNanos();
        unresponsiveNanos = 0;
        listener.onInventory(StandbyLink.this, first);
      } else if (message instanceof Reply reply
          && reply.answer() instanceof Deltas(List<Delta> deltas)) {
        listener.onDeltas(deltas);

      } else if (message instanceof TimelineSealed) {
        timelineSealed = true;
      } else if (message instanceof FinalMarker(MarkerEntry entry)) {
        finalMarker = entry;
      } else {
        ballot.onMessage(message);
      }
    }

    @Override
    public void onDisconnected() {
      acknowledgement = null;
      partialSets = new PartialSetTable();
      ballot.onDisconnected();
    }
  }

  private final class DataListener implements Dialer.Listener {
    private final int index;

    DataListener(int index) {
      this.index = index;
    }

    @Override
    public void onConnected() {
      hasUnconfirmedConnection = true;
      dataDialers.get(index).send(new IdentifyProcess(process.id));
    }

    @Override
    public void onMessage(Message message) {}

    @Override
    public void onDisconnected() {
      listener.onDataConnectionLost(dataDialers.get(index));
    }
  }
}
