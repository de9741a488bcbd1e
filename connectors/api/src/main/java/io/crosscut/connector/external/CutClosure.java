package io.crosscut.connector.external;

import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.Source;
import io.crosscut.connector.source.SourceCursor;
import io.crosscut.externalclient.ExternalDependency;
import java.io.IOException;
import java.util.List;
import java.util.Set;

/**
 * A {@link Source} on an unmodified server, whose markers the coordinators choose (rules 24 to 29).
 *
 * <p>{@link Source#placeMarkers} only proposes a marker: the ends of the streams, read during the
 * call and never below {@code previous}. They include every acknowledged write, and only what is
 * safe against the service's own failover. The coordinators extend the proposals of all sources
 * until no record depends on anything beyond them, and commit the result.
 *
 * <p>An agent on any host can take over, so a marker's positions alone determine its content, and
 * every method accepts a marker from another process. {@link SourceCursor#readOpenEpoch} may read
 * whatever a later proposal of this process is certain to include. {@link
 * SourceCursor#readToMarker} throws an ordinary {@link IOException} if it has passed the marker. It
 * must itself detect a history other than the marker's, because no {@link Source#verifyMarker}
 * follows it.
 */
public interface CutClosure {
  /**
   * Does a step of the next {@link Source#placeMarkers} after {@code previous}, and returns whether
   * that call may follow. The agent repeats it until then, and can ship or reseed between two
   * steps. Override it if a proposal takes time in proportion to the backlog.
   */
  default boolean prepareProposal(Marker previous) throws IOException {
    return true;
  }

  /**
   * Returns the ids under which tokens name this source's streams. It is called for each cut, after
   * {@link Source#placeMarkers}. If other servers can have the same id, the result also has {@link
   * io.crosscut.externalclient.StreamIds#computeRunStreamId} of run 0 and of each known run.
   */
  Set<Long> listStreamIds() throws IOException;

  /**
   * Acts like {@link #listStreamIds}, but includes every stream that existed before this call. It
   * follows a dependency that no source has claimed, and {@link #extendMarker} must then accept
   * those streams. Override it if streams can appear, and {@code listStreamIds} uses a cache.
   */
  default Set<Long> refreshStreamIds() throws IOException {
    return listStreamIds();
  }

  /** Opens a reader of the tokens of the writes that {@code end} has and {@code start} lacks. */
  DependencyCursor openDependencyCursor(Marker start, Marker end) throws IOException;

  /**
   * Raises {@code proposed} as little as possible to include {@code required} (rule 26). Before it
   * reports one as missing, it reads the stream's end again (rule 28). An unreachable server is an
   * {@link IOException}, and never makes a dependency missing.
   *
   * @param required dependencies on {@link #listStreamIds}, which come from clients and can be
   *     false
   */
  MarkerExtension extendMarker(Marker proposed, List<ExternalDependency> required)
      throws IOException;

  /**
   * Raises {@code proposed} to include every item that existed before the first of these calls,
   * even if no log has it yet. This follows the seeding of any source, because a snapshot has
   * writes whose tokens are gone. The agent repeats the call, with the marker of its last result,
   * until the result is complete; each call should return within a second.
   */
  default ItemListing extendToAllItems(Marker proposed) throws IOException {
    return new ItemListing(proposed, true);
  }

  /**
   * Ends the background work and discards the cached state of a process that proposes no marker for
   * now, because another agent does. Meanwhile the agent calls {@link Source#readTail} ten times a
   * second, which must fail if the server is unreachable.
   */
  default void releaseWriterState() {}

  /** The progress of {@link #extendToAllItems}. */
  record ItemListing(Marker marker, boolean isComplete) {}

  /**
   * The result of {@link #extendMarker}.
   *
   * @param marker equal to the proposed one if that had all dependencies that exist
   * @param missing those that the service does not have: false tokens, or writes that it has lost
   * @param unverifiable those of which a lost write can neither be shown nor ruled out. Each counts
   *     as an untracked write (rule 22)
   * @param needsNewProposals whether some of {@code unverifiable} name a write without a token that
   *     followed {@link EndObserver#observeEnds}. The agent then repeats the closure, a few times
   *     at most, because the next observation has that write
   */
  record MarkerExtension(
      Marker marker,
      List<ExternalDependency> missing,
      List<ExternalDependency> unverifiable,
      boolean needsNewProposals) {
    public MarkerExtension(
        Marker marker, List<ExternalDependency> missing, List<ExternalDependency> unverifiable) {
      this(marker, missing, unverifiable, false);
    }

    public MarkerExtension(Marker marker, List<ExternalDependency> missing) {
      this(marker, missing, List.of());
    }
  }
}
