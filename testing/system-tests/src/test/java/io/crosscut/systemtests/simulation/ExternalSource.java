package io.crosscut.systemtests.simulation;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.crosscut.connector.external.CutClosure;
import io.crosscut.connector.external.CutClosure.ItemListing;
import io.crosscut.connector.external.CutClosure.MarkerExtension;
import io.crosscut.connector.external.DependencyCursor;
import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.MutationWriter;
import io.crosscut.connector.source.Position;
import io.crosscut.connector.source.RecordSink;
import io.crosscut.connector.source.Source;
import io.crosscut.connector.source.SourceCursor;
import io.crosscut.connector.source.SourceSnapshot;
import io.crosscut.connector.source.SourceTrimmedException;
import io.crosscut.externalclient.ExternalDependency;
import io.crosscut.externalclient.ItemDependency;
import io.crosscut.externalclient.PositionDependency;
import io.crosscut.platform.codec.ByteWriter;
import io.crosscut.systemtests.simulation.ExternalServer.ExternalWrite;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The connector of an {@link ExternalServer}. Each write is a record that puts its id. */
final class ExternalSource implements Source, CutClosure {
  /** Small, so that closures need several rounds for one range. */
  private static final int MAX_WRITES_PER_READ = 16;

  /** A prefix of the log, and the ids of further writes. */
  private record Content(int logLength, NavigableSet<Long> extraIds) {
    static Content decodeMarker(Marker marker) {
      ByteBuffer input = ByteBuffer.wrap(marker.positions().getFirst().bytes());
      Content content = new Content(input.getInt(), new TreeSet<>());
      while (input.hasRemaining()) {
        content.extraIds.add(input.getLong());
      }
      return content;
    }

    Marker encodeMarker(long epoch) {
      ByteBuffer output = ByteBuffer.allocate(Integer.BYTES + extraIds.size() * Long.BYTES);
      output.putInt(logLength);
      extraIds.forEach(output::putLong);
      return new Marker(epoch, List.of(new Position(output.array())));
    }
  }

  private final ExternalServer server;

  private final BooleanSupplier isPartitioned;

  ExternalSource(ExternalServer server) {
    this(server, () -> false);
  }

  ExternalSource(ExternalServer server, BooleanSupplier isPartitioned) {
    this.isPartitioned = isPartitioned;
    this.server = server;
  }

  @Override
  public boolean isReady() throws IOException {
    requireReachable();
    return true;
  }

  @Override
  public boolean needsSnapshot() {
    return true;
  }

  @Override
  public SourceSnapshot openSnapshot() throws IOException {
    requireReachable();
    if (server.delaysSnapshot) {
      throw new IOException(server + " has not finished its snapshot");
    }
    List<Long> ids = server.writesById.keySet().stream().sorted().toList();
    Content content = createContent(server.log.size(), ids);
    return new SourceSnapshot() {
      @Override
      public Marker getMarker(long epoch) {
        return content.encodeMarker(epoch);
      }

      @Override
      public long getEstimatedBytes() {
        return (long) ids.size() * Long.BYTES;
      }

      @Override
      public boolean readRecords(int maxBytes, RecordSink sink) throws IOException {
        for (long id : ids) {
          passRecord(id, sink);
        }
        return true;
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public boolean prepareProposal(Marker previous) {
    server.backlogStepCount = Math.max(0, server.backlogStepCount - 1);
    return server.backlogStepCount == 0;
  }

  @Override
  public List<Marker> placeMarkers(long firstEpoch, long lastEpoch, @Nullable Marker previous)
      throws IOException {
    requireReachable();
    if (server.deposedLogLength != null) {
      throw new IOException("the replicas of " + server + " do not confirm its leader");
    }
    if (server.backlogStepCount > 0) {
      throw new AssertionError("the proposal has not been prepared");
    }
    Content end =
        createContent(server.log.size(), Content.decodeMarker(requireNonNull(previous)).extraIds);
    return LongStream.rangeClosed(firstEpoch, lastEpoch).mapToObj(end::encodeMarker).toList();
  }

  @Override
  public Marker readTail() throws IOException {
    requireReachable();
    return createContent(requireNonNullElse(server.deposedLogLength, server.log.size()), List.of())
        .encodeMarker(0);
  }

  @Override
  public int comparePositions(Position left, Position right) {
    return Integer.compare(
        ByteBuffer.wrap(left.bytes()).getInt(), ByteBuffer.wrap(right.bytes()).getInt());
  }

  @Override
  public void verifyMarker(Marker marker) throws IOException {
    requireReachable();
  }

  @Override
  public void retainFrom(Marker marker) {}

  @Override
  public SourceCursor openCursor(@Nullable Marker marker) {
    return new SourceCursor() {
      private Content read = Content.decodeMarker(requireNonNull(marker));

      @Override
      public void readOpenEpoch(long epoch, int maxBytes, RecordSink sink) throws IOException {
        readTo(createContent(server.log.size(), read.extraIds), sink);
      }

      @Override
      public boolean readToMarker(Marker end, int maxBytes, RecordSink sink) throws IOException {
        readTo(Content.decodeMarker(end), sink);
        return true;
      }

      private void readTo(Content end, RecordSink sink) throws IOException {
        if (end.logLength < read.logLength) {
          throw new IOException("the cursor has passed the marker");
        }
        for (ExternalWrite write : listWrites(read, end)) {
          passRecord(write.id(), sink);
        }
        read = end;
      }
    };
  }

  @Override
  public Set<Long> listStreamIds() {
    return server.listsStreamLate ? Set.of() : refreshStreamIds();
  }

  @Override
  public Set<Long> refreshStreamIds() {
    return Set.of(server.streamId);
  }

  @Override
  public DependencyCursor openDependencyCursor(Marker start, Marker end) throws IOException {
    Iterator<ExternalWrite> writes =
        listWrites(Content.decodeMarker(start), Content.decodeMarker(end)).iterator();
    return (maxBytes, sink) -> {
      server.maxScanBytes = Math.max(server.maxScanBytes, maxBytes);
      int maxCount = Math.clamp(maxBytes / server.scannedBytesPerWrite, 1, MAX_WRITES_PER_READ);
      for (int count = 0; count < maxCount && writes.hasNext(); count++) {
        ExternalWrite write = writes.next();
        if (write.token() == null) {
          sink.acceptUntrackedWrite();
        } else {
          sink.acceptEncodedToken(write.token().encodeBytes());
        }
      }
      // Last, so that a failed call has already passed writes.
      requireReachable();
      return !writes.hasNext();
    };
  }

  @Override
  public MarkerExtension extendMarker(Marker proposed, List<ExternalDependency> required)
      throws IOException {
    requireReachable();
    Content content = Content.decodeMarker(proposed);
    int logLength = content.logLength;
    List<ExternalDependency> missing = new ArrayList<>();
    for (ExternalDependency dependency : required) {
      switch (dependency) {
        case PositionDependency(_, _, long position) when position <= server.log.size() ->
            logLength = Math.max(logLength, (int) position);
        case ItemDependency(_, String id) when server.writesById.containsKey(Long.valueOf(id)) ->
            content.extraIds.add(Long.valueOf(id));
        default -> missing.add(dependency);
      }
    }
    boolean isUnobserved = server.unobservedExtensionCount > 0;
    if (isUnobserved) {
      server.unobservedExtensionCount--;
    }
    return new MarkerExtension(
        createContent(logLength, content.extraIds).encodeMarker(proposed.epoch()),
        missing,
        isUnobserved ? required : List.of(),
        isUnobserved || server.alwaysNeedsNewProposals);
  }

  @Override
  public ItemListing extendToAllItems(Marker proposed) throws IOException {
    requireReachable();
    Content content = Content.decodeMarker(proposed);
    return new ItemListing(
        server.hasItems
            ? createContent(content.logLength, server.writesById.keySet())
                .encodeMarker(proposed.epoch())
            : proposed,
        true);
  }

  @Override
  public void close() {}

  private Content createContent(int logLength, Collection<Long> ids) {
    NavigableSet<Long> extraIds = new TreeSet<>();
    ids.stream().filter(id -> !server.isInLog(id, logLength)).forEach(extraIds::add);
    return new Content(logLength, extraIds);
  }

  private List<ExternalWrite> listWrites(Content start, Content end) throws IOException {
    requireReachable();
    if (start.logLength < server.firstRetainedIndex) {
      throw new SourceTrimmedException("the log of " + server + " has expired");
    }
    List<ExternalWrite> writes =
        new ArrayList<>(server.log.subList(start.logLength, end.logLength));
    end.extraIds.forEach(id -> writes.add(server.writesById.get(id)));
    writes.removeIf(write -> start.extraIds.contains(write.id()));
    return writes;
  }

  private void requireReachable() throws IOException {
    if (isPartitioned.getAsBoolean() || server.failsCall.getAsBoolean()) {
      throw new IOException(server + " is unreachable");
    }
  }

  private void passRecord(long id, RecordSink sink) throws IOException {
    byte[] value = new byte[server.valueBytesById.applyAsInt(id)];
    new SplittableRandom(id).nextBytes(value);
    ByteWriter record = new ByteWriter();
    new MutationWriter(record)
        .put(ByteBuffer.allocate(Long.BYTES).putLong(0, id), ByteBuffer.wrap(value));
    sink.acceptRecord(0, record.getArray(), 0, record.getSize());
  }
}
