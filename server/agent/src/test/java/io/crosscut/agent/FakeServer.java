package io.crosscut.agent;

import io.crosscut.connector.external.CutClosure;
import io.crosscut.connector.external.DependencyCursor;
import io.crosscut.connector.external.ServerInspection;
import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.Position;
import io.crosscut.connector.source.Source;
import io.crosscut.connector.source.SourceCursor;
import io.crosscut.connector.source.SourceSnapshot;
import io.crosscut.externalclient.ExternalDependency;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** An external server with the empty log of a {@link FakeSource}. */
final class FakeServer implements Source, CutClosure, ServerInspection {
  /** A step of a call, which can fail. */
  @FunctionalInterface
  interface Action {
    void run() throws IOException;
  }

  private final FakeSource source;
  List<Finding> findings = List.of();
  Action snapshotAction = () -> {};
  Runnable releaseAction = () -> {};
  int snapshotCount;
  int tailReadCount;
  int releaseCount;
  boolean isReachable = true;

  FakeServer(FakeSource source) {
    this.source = source;
  }

  @Override
  public SourceSnapshot openSnapshot() throws IOException {
    requireReachable();
    snapshotCount++;
    snapshotAction.run();
    return source.openSnapshot();
  }

  @Override
  public Marker readTail() throws IOException {
    requireReachable();
    tailReadCount++;
    return source.readTail();
  }

  @Override
  public void releaseWriterState() {
    releaseCount++;
    releaseAction.run();
  }

  @Override
  public List<Finding> inspectServer() {
    return findings;
  }

  @Override
  public List<Finding> inspectConnectedServer() {
    return findings;
  }

  @Override
  public List<Marker> placeMarkers(long firstEpoch, long lastEpoch, @Nullable Marker previous)
      throws IOException {
    return source.placeMarkers(firstEpoch, lastEpoch, previous);
  }

  @Override
  public SourceCursor openCursor(@Nullable Marker marker) {
    return source.openCursor(marker);
  }

  @Override
  public Set<Long> listStreamIds() {
    return Set.of(1L);
  }

  @Override
  public DependencyCursor openDependencyCursor(Marker start, Marker end) {
    return (_, _) -> true;
  }

  @Override
  public MarkerExtension extendMarker(Marker proposed, List<ExternalDependency> required) {
    return new MarkerExtension(proposed, List.of());
  }

  @Override
  public boolean isReady() {
    return true;
  }

  @Override
  public boolean needsSnapshot() {
    return true;
  }

  @Override
  public int comparePositions(Position left, Position right) {
    return 0;
  }

  @Override
  public void verifyMarker(Marker marker) {}

  @Override
  public void retainFrom(Marker marker) {}

  @Override
  public void close() {}

  private void requireReachable() throws IOException {
    if (!isReachable) {
      throw new IOException("the server is unreachable");
    }
  }
}
