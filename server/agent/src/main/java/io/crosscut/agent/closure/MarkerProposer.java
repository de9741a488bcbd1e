package io.crosscut.agent.closure;

import io.crosscut.agent.source.ClosureAdapter;
import io.crosscut.agent.source.SourceAdapter;
import io.crosscut.connector.external.CutClosure;
import io.crosscut.connector.external.CutClosure.ItemListing;
import io.crosscut.connector.external.CutClosure.MarkerExtension;
import io.crosscut.connector.external.DependencyCursor;
import io.crosscut.connector.external.DependencySink;
import io.crosscut.connector.source.Marker;
import io.crosscut.externalclient.DependencyAccumulator;
import io.crosscut.externalclient.DependencyToken;
import io.crosscut.externalclient.ExternalDependency;
import io.crosscut.externalclient.ItemDependency;
import io.crosscut.externalclient.PositionDependency;
import io.crosscut.platform.Clock;
import io.crosscut.protocol.marker.ClosureFindings;
import io.crosscut.protocol.marker.MarkerEntry;
import io.crosscut.protocol.message.ClosureProtocol;
import io.crosscut.protocol.message.ClosureProtocol.ExtendMarker;
import io.crosscut.protocol.message.ClosureProtocol.MarkerProposal;
import io.crosscut.protocol.message.ClosureProtocol.ProposeMarker;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One source's marker during one closure, on the source thread. A call that has failed can be
 * repeated.
 */
final class MarkerProposer {
  /**
   * Bounds a round, so that shipping continues between the rounds of a long backlog. A round waits
   * for every source, so this also bounds a source's throughput.
   */
  private static final int MAX_SCAN_BYTES = 32 << 20;

  /** Bounds the memory for false tokens. Further missing dependencies can be counted twice. */
  private static final int MAX_REMEMBERED_MISSING_COUNT = 4096;

  /** The reading of the writes from {@link #scannedMarker} to {@code end}. */
  private final class Scan implements DependencySink {
    private final Marker end;
    private final DependencyCursor cursor;
    private DependencyAccumulator dependencies = new DependencyAccumulator();
    private long untrackedWriteCount;

    Scan(Marker end) throws IOException {
      this.end = end;
      cursor = closure.openDependencyCursor(scannedMarker, end);
    }

    @Override
    public void acceptDependency(ExternalDependency dependency) {
      dependencies.addDependency(dependency);
    }

    @Override
    public void acceptUntrackedWrite() {
      untrackedWriteCount++;
    }
  }

  private final Clock clock;
  private final CutClosure closure;
  private final long closureId;
  private final MarkerEntry previous;
  private final Queue<ExternalDependency> unreportedDependencies = new ArrayDeque<>();
  private final Set<ExternalDependency> missingDependencies = new HashSet<>();
  private Marker proposedMarker;

  /**
   * The dependencies of all writes before it are reported or in {@link #unreportedDependencies}.
   */
  private Marker scannedMarker;

  private @Nullable Scan scan;
  private List<Long> unreportedStreamIds;
  private boolean needsAllItems;
  private boolean needsNewProposals;
  private ClosureFindings findings = ClosureFindings.NONE;

  /**
   * Reads the ends of the streams (rule 25). {@code previous} is the marker of the previous cut.
   */
  MarkerProposer(
      Clock clock,
      SourceAdapter source,
      ClosureAdapter closure,
      ProposeMarker request,
      MarkerEntry previous)
      throws IOException {
    this.clock = clock;
    this.previous = previous;
    this.closure = closure;
    closureId = request.closureId();
    needsAllItems = request.includesAllItems();
    scannedMarker = previous.marker();
    proposedMarker =
        source.placeMarkers(request.lastEpoch(), request.lastEpoch(), scannedMarker).getFirst();
    if (request.observedEnds() != null) {
      proposedMarker = closure.includeObservedEnds(proposedMarker, request.observedEnds());
    }
    // Second, so that it has every stream of the marker.
    unreportedStreamIds = closure.listStreamIds().stream().sorted().toList();
  }

  /** Raises the marker as {@code request} requires, and returns the reply of this round. */
  MarkerProposal runRound(ExtendMarker request, long shippedEpoch) throws IOException {
    if (request.listsStreams()) {
      unreportedStreamIds = closure.refreshStreamIds().stream().sorted().toList();
    }
    List<ExternalDependency> required =
        DependencyToken.decodeBytes(request.required()).dependencies();
    if (request.isAmbiguous()) {
      // The leader has counted each of them as an untracked write.
      raiseMarker(closure.extendMarker(proposedMarker, required).marker());
    } else {
      includeDependencies(required);
    }
    if (needsAllItems) {
      ItemListing listing = closure.extendToAllItems(proposedMarker);
      raiseMarker(listing.marker());
      needsAllItems = !listing.isComplete();
    }
    if (!request.withholdsDependencies() && unreportedDependencies.isEmpty() && !isScanned()) {
      scanWrites();
    }
    byte[] dependencies =
        request.withholdsDependencies()
            ? DependencyToken.EMPTY.encodeBytes()
            : ClosureProtocol.takePage(unreportedDependencies);
    MarkerProposal proposal =
        new MarkerProposal(
            closureId,
            proposedMarker,
            unreportedStreamIds,
            dependencies,
            !needsAllItems && unreportedDependencies.isEmpty() && isScanned(),
            findings,
            shippedEpoch,
            previous.placedBeforeMicros(),
            previous.getEpoch() < previous.generation() ? previous.marker() : null,
            clock.getWallMicros());
    unreportedStreamIds = List.of();
    return proposal;
  }

  /** Returns whether an extension has reported {@link MarkerExtension#needsNewProposals}. */
  boolean needsNewProposals() {
    return needsNewProposals;
  }

  private void includeDependencies(List<ExternalDependency> required) throws IOException {
    if (required.isEmpty()) {
      return;
    }
    MarkerExtension extension = closure.extendMarker(proposedMarker, required);
    raiseMarker(extension.marker());
    findings = findings.addUntrackedWrites(extension.unverifiable().size());
    for (ExternalDependency missing : extension.missing()) {
      if (missingDependencies.size() >= MAX_REMEMBERED_MISSING_COUNT
          || missingDependencies.add(missing)) {
        findings = findings.addMissingDependency(missing, describeDependency(missing));
      }
    }
    needsNewProposals |= extension.needsNewProposals();
  }

  private void raiseMarker(Marker raised) {
    proposedMarker = new Marker(proposedMarker.epoch(), raised.positions());
  }

  private boolean isScanned() {
    return scan == null && scannedMarker.positions().equals(proposedMarker.positions());
  }

  private void scanWrites() throws IOException {
    Scan current = scan == null ? new Scan(proposedMarker) : scan;
    // After a failure, a new cursor repeats the range, and reports its dependencies again.
    scan = null;
    if (current.cursor.readDependencies(MAX_SCAN_BYTES, current)) {
      scannedMarker = current.end;
      findings = findings.addUntrackedWrites(current.untrackedWriteCount);
    } else {
      scan = current;
    }
    unreportedDependencies.addAll(current.dependencies.listDependencies());
    current.dependencies = new DependencyAccumulator();
  }

  private static String describeDependency(ExternalDependency dependency) {
    return switch (dependency) {
      case PositionDependency(long streamId, long history, long position) ->
          "position %d of history %d in stream %016x".formatted(position, history, streamId);
      case ItemDependency(long streamId, String itemId) ->
          "item '%.200s' in stream %016x".formatted(itemId.replaceAll("\\p{Cntrl}", " "), streamId);
    };
  }
}
