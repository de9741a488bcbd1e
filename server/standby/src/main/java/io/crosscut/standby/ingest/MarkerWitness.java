package io.crosscut.standby.ingest;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.platform.Clock;
import io.crosscut.protocol.frame.DeltaManifest;
import io.crosscut.protocol.frame.FrameSetId;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.message.CounterLimits;
import io.crosscut.protocol.message.ShippingProtocol.Acknowledgement;
import io.crosscut.protocol.message.ShippingProtocol.Frame;
import io.crosscut.protocol.message.ShippingProtocol.NewestMarker;
import io.crosscut.protocol.message.WriterProtocol.SourceMarker;
import io.crosscut.protocol.message.WriterProtocol.WitnessMarker;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.protocol.topology.Topology;
import io.crosscut.protocol.writer.WriterRegistry;
import io.crosscut.standby.replication.Peer;
import java.io.IOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Keeps two writers from shipping different markers for one epoch (rule 18), by quorum
 * intersection.
 *
 * <p>A node that receives a manifest from an agent neither stores nor forwards it until a peer has
 * witnessed its marker. So two of the three standbys know every marker that any of them stores. A
 * later writer needs the votes of two standbys, and each vote names the newest marker that its node
 * knows. So a writer whose journal lacks a stored marker finds that out before it ships.
 *
 * <p>A peer witnesses only for the process to which it granted its last vote. Otherwise an earlier
 * writer could add a marker after its successor had compared the votes. See
 * journal/kb18-two-copies-one-epoch.md.
 */
public final class MarkerWitness {
  /** The agent sends a dropped manifest again, as it does any frame that no node acknowledges. */
  private static final long PENDING_TIMEOUT_NANOS = SECONDS.toNanos(2);

  private static final long MAX_PENDING_BYTES = 8 << 20;
  private static final int MAX_LISTED_MANIFEST_COUNT = 16;

  /** Counted for each pending manifest in addition to its frame. */
  private static final long ENTRY_BYTES = 512;

  /** The arguments with which a request was sent to a peer. */
  private record Attempt(long connectionId, List<Long> grantIds) {}

  private record PendingManifest(
      String agent,
      WriterRegistry.Member sender,
      Frame frame,
      SourceMarker marker,
      Runnable storeAction,
      long receivedAtNanos,
      Map<Peer, Attempt> attempts) {
    long getByteCount() {
      return frame.payload().length + ENTRY_BYTES;
    }
  }

  private final Clock clock;
  private final StoreWriter writer;
  private final WriterRegistry registry;
  private final WitnessedMarkers markers;
  private final Collection<Peer> peers;
  private final Map<Long, PendingManifest> pendingByRequestId = new LinkedHashMap<>();
  private long pendingBytes;
  private long lastRequestId;

  MarkerWitness(
      Clock clock,
      StoreWriter writer,
      WriterRegistry registry,
      WitnessedMarkers markers,
      Collection<Peer> peers) {
    this.clock = clock;
    this.writer = writer;
    this.registry = registry;
    this.markers = markers;
    this.peers = peers;
  }

  /** Returns the newest marker of {@code source} that this node stores or has witnessed. */
  NewestMarker getNewestMarker(SourceHistory source) {
    return writer
        .getDurableState()
        .getNewestMarker(source)
        .getMaximum(markers.getMarker(source.timeline(), source.getName()));
  }

  /** Returns {@link #getNewestMarker} for each source of this node's group. */
  public List<SourceMarker> listNewestMarkers() {
    return writer.getView().listAssignedSources().stream()
        .map(
            source ->
                new SourceMarker(source.timeline(), source.getName(), getNewestMarker(source)))
        .toList();
  }

  /** Takes a peer's {@link #listNewestMarkers}. */
  public void acceptSharedMarkers(List<SourceMarker> shared) {
    shared.stream().filter(this::isPlausible).forEach(markers::addMarker);
  }

  /**
   * Runs {@code storeAction} once a peer has witnessed the marker of {@code frame}, or never.
   *
   * @throws IOException if {@code frame} is damaged, or of a later release
   */
  void offerManifest(String agent, WriterRegistry.Member sender, Frame frame, Runnable storeAction)
      throws IOException {
    if (pendingBytes >= MAX_PENDING_BYTES) {
      return;
    }
    SourceMarker marker =
        new SourceMarker(
            frame.sequence().timeline(),
            frame.sequence().source(),
            NewestMarker.fromManifest(DeltaManifest.decode(frame)));
    PendingManifest pending =
        new PendingManifest(
            agent, sender, frame, marker, storeAction, clock.getMonotonicNanos(), new HashMap<>());
    pendingByRequestId.put(++lastRequestId, pending);
    pendingBytes += pending.getByteCount();
    sendRequests(lastRequestId, pending);
  }

  /** See {@link Acknowledgement#unwitnessedManifests}. */
  List<FrameSetId> listPendingManifests(SequenceId sequence) {
    return pendingByRequestId.values().stream()
        .map(PendingManifest::frame)
        .filter(frame -> frame.sequence().equals(sequence))
        .map(Frame::set)
        .limit(MAX_LISTED_MANIFEST_COUNT)
        .toList();
  }

  /** Drops the manifests that have timed out, and repeats the requests that can now succeed. */
  void retryRequests() {
    for (Iterator<PendingManifest> oldest = pendingByRequestId.values().iterator();
        oldest.hasNext(); ) {
      PendingManifest pending = oldest.next();
      if (clock.getMonotonicNanos() - pending.receivedAtNanos() < PENDING_TIMEOUT_NANOS) {
        break;
      }
      oldest.remove();
      pendingBytes -= pending.getByteCount();
    }
    pendingByRequestId.forEach(this::sendRequests);
  }

  /** Returns whether this node has witnessed the marker of a peer's {@code request}. */
  public boolean tryWitnessMarker(WitnessMarker request) {
    boolean isAccepted =
        isPlausible(request.marker())
            && registry.hasLastGrant(
                request.marker().timeline(), request.agent(), request.grantIds());
    if (isAccepted) {
      markers.addMarker(request.marker());
    }
    return isAccepted;
  }

  /** Takes a peer's answer to request {@code requestId}. */
  public void acceptReply(long requestId) {
    PendingManifest pending = pendingByRequestId.remove(requestId);
    if (pending == null) {
      return;
    }
    pendingBytes -= pending.getByteCount();
    // This node's vote may have passed to another process, which has not seen the marker in it.
    if (pending.sender().mayWrite()) {
      markers.addMarker(pending.marker());
      pending.storeAction().run();
    }
  }

  /** Bounds {@link #markers} by the topology. The coordinators continue above their epochs. */
  private boolean isPlausible(SourceMarker marker) {
    Topology topology = writer.getView().getTopology();
    return topology.findSource(marker.timeline(), marker.source()).isPresent()
        && CounterLimits.isPlausible(marker.marker().epoch(), topology.epoch());
  }

  private void sendRequests(long requestId, PendingManifest pending) {
    List<Long> grantIds = pending.sender().listGrantIds();
    for (Peer peer : peers) {
      Attempt attempt = new Attempt(peer.getConnectionId(), grantIds);
      if (!attempt.equals(pending.attempts().get(peer))
          && peer.trySendRequest(
              new WitnessMarker(requestId, pending.agent(), pending.marker(), grantIds))) {
        pending.attempts().put(peer, attempt);
      }
    }
  }
}
