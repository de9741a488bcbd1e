package io.crosscut.agent.source;

import static io.crosscut.agent.source.SourceAdapter.readLog;

import io.crosscut.connector.external.CutClosure;
import io.crosscut.connector.external.CutClosure.ItemListing;
import io.crosscut.connector.external.CutClosure.MarkerExtension;
import io.crosscut.connector.external.DependencyCursor;
import io.crosscut.connector.external.EndObserver;
import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.Position;
import io.crosscut.externalclient.ExternalDependency;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The agent's calls of a connector's {@link CutClosure}, with the failures of {@link
 * SourceAdapter}.
 */
public final class ClosureAdapter implements CutClosure, EndObserver {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClosureAdapter.class);

  private final CutClosure closure;
  private volatile long proposedEpoch;

  ClosureAdapter(CutClosure closure) {
    this.closure = closure;
  }

  /** Records that the markers up to {@code epoch} may be fixed below the source's present end. */
  public void recordProposal(long epoch) {
    proposedEpoch = Math.max(proposedEpoch, epoch);
  }

  /**
   * Returns whether the marker of {@code epoch} will follow all that the source has now (rule 27).
   */
  boolean isEpochOpen(long epoch) {
    return epoch > proposedEpoch;
  }

  public boolean observesEnds() {
    return closure instanceof EndObserver;
  }

  /** Requires {@link #observesEnds}. */
  @Override
  public Position observeEnds() throws IOException {
    return readLog("observe the ends", ((EndObserver) closure)::observeEnds);
  }

  /** Requires {@link #observesEnds}. */
  @Override
  public Marker includeObservedEnds(Marker proposed, Position observedEnds) throws IOException {
    return readLog(
        "include the observed ends",
        () -> ((EndObserver) closure).includeObservedEnds(proposed, observedEnds));
  }

  /** No later call depends on the result, so a failure is not retried. */
  @Override
  public void releaseWriterState() {
    try {
      closure.releaseWriterState();
    } catch (RuntimeException e) {
      SourceAdapter.rethrowIfFatal(e);
      LOGGER.warn("cannot release the writer's state of the source: {}", e.toString());
    }
  }

  @Override
  public boolean prepareProposal(Marker previous) throws IOException {
    return readLog("read the backlog", () -> closure.prepareProposal(previous));
  }

  @Override
  public Set<Long> listStreamIds() throws IOException {
    return readLog("list the streams", closure::listStreamIds);
  }

  @Override
  public Set<Long> refreshStreamIds() throws IOException {
    return readLog("list the streams", closure::refreshStreamIds);
  }

  @Override
  public DependencyCursor openDependencyCursor(Marker start, Marker end) throws IOException {
    DependencyCursor cursor =
        readLog("open the log", () -> closure.openDependencyCursor(start, end));
    return (maxBytes, sink) ->
        readLog("read dependencies", () -> cursor.readDependencies(maxBytes, sink));
  }

  @Override
  public MarkerExtension extendMarker(Marker proposed, List<ExternalDependency> required)
      throws IOException {
    return readLog("extend a marker", () -> closure.extendMarker(proposed, required));
  }

  @Override
  public ItemListing extendToAllItems(Marker proposed) throws IOException {
    return readLog("list all items", () -> closure.extendToAllItems(proposed));
  }
}
