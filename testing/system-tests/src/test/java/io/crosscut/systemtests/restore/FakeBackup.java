package io.crosscut.systemtests.restore;

import static java.util.Objects.requireNonNull;

import io.crosscut.admin.DataUnavailableException;
import io.crosscut.admin.DeltaRange;
import io.crosscut.admin.DeltaReader;
import io.crosscut.connector.source.BlobReference;
import io.crosscut.connector.source.LogPosition;
import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.MutationWriter;
import io.crosscut.platform.codec.ByteWriter;
import io.crosscut.platform.codec.Hashes;
import io.crosscut.protocol.frame.BlobExtent;
import io.crosscut.protocol.frame.DeltaManifest;
import io.crosscut.protocol.frame.FrameSetId;
import io.crosscut.protocol.frame.Frames;
import io.crosscut.protocol.frame.RecordBatch;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.frame.StreamChains;
import io.crosscut.protocol.marker.MarkerEntry;
import io.crosscut.protocol.message.CatalogProtocol.Delta;
import io.crosscut.protocol.message.CatalogProtocol.ReadFrames;
import io.crosscut.protocol.message.ShippingProtocol.Frame;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Sequences in memory, whose division into frames and whose availability a test controls. */
final class FakeBackup implements DeltaReader {
  /** One record, with the content of its blob if it has one. */
  record Write(int streamIndex, byte[] record, @Nullable UUID blobId, byte[] blobContent) {
    static Write createRecord(int streamIndex, Consumer<MutationWriter> mutations) {
      ByteWriter output = new ByteWriter();
      mutations.accept(new MutationWriter(output));
      return new Write(
          streamIndex, Arrays.copyOf(output.getArray(), output.getSize()), null, new byte[0]);
    }

    static Write createBlob(int streamIndex, ByteBuffer key, byte[] content) {
      BlobReference blob =
          new BlobReference(
              UUID.randomUUID(), content.length, Hashes.createSha256().digest(content));
      return new Write(
          streamIndex,
          createRecord(streamIndex, writer -> writer.putBlob(key, blob)).record(),
          blob.id(),
          content);
    }
  }

  private record StoredDelta(List<Write> writes, Marker marker, long[] chains) {}

  private final Map<SequenceId, NavigableMap<Long, StoredDelta>> sequences = new HashMap<>();

  /** Also the session id, because only another session has other frames. */
  volatile int recordsPerFrame = 1;

  volatile Predicate<ReadFrames> isAvailable = _ -> true;
  final Queue<ReadFrames> answeredReads = new ConcurrentLinkedQueue<>();

  /** Appends a delta or part, and returns the range of the whole sequence. */
  DeltaRange addDelta(SequenceId sequence, int streamCount, List<Write> writes) {
    NavigableMap<Long, StoredDelta> deltas =
        sequences.computeIfAbsent(sequence, _ -> new TreeMap<>());
    long number = sequence.getFirstNumber() + deltas.size();
    StreamChains chains = new StreamChains(getRange(sequence, number, number).initialChains());
    writes.forEach(
        write -> chains.addRecord(write.streamIndex(), write.record(), 0, write.record().length));
    Marker marker = LogPosition.START.toMarker(number, streamCount);
    deltas.put(number, new StoredDelta(writes, marker, chains.addMarker(marker)));
    return getRange(sequence, sequence.getFirstNumber(), number);
  }

  DeltaRange getRange(SequenceId sequence, long first, long last) {
    StoredDelta previous = getDeltas(sequence).get(first - 1);
    return new DeltaRange(
        sequence, first, last, previous == null ? new long[0] : previous.chains());
  }

  private NavigableMap<Long, StoredDelta> getDeltas(SequenceId sequence) {
    return requireNonNull(sequences.get(sequence));
  }

  @Override
  public List<Delta> readDeltas(SequenceId sequence, long first, long last) {
    StoredDelta delta = requireNonNull(getDeltas(sequence).get(first));
    int recordCount = delta.writes().size();
    return List.of(
        new Delta(
            new DeltaManifest(
                new MarkerEntry(sequence.generation(), delta.marker(), null, 0),
                recordsPerFrame,
                Math.ceilDiv(recordCount, recordsPerFrame),
                recordCount,
                delta.writes().stream()
                    .flatMap(
                        write ->
                            Stream.ofNullable(write.blobId())
                                .map(id -> new BlobExtent(id, write.blobContent().length)))
                    .toList(),
                0,
                delta.chains(),
                DeltaManifest.Context.NONE,
                null),
            // Even deltas are read with one request, and odd ones with many.
            first % 2 << 30));
  }

  @Override
  public List<Frame> readFrames(ReadFrames query) throws IOException {
    if (!isAvailable.test(query)) {
      throw new DataUnavailableException("no intact copy", null);
    }
    answeredReads.add(query);
    List<Write> writes = requireNonNull(getDeltas(query.sequence()).get(query.epoch())).writes();
    ByteWriter content = new ByteWriter();
    for (int index = 0; index < writes.size(); index++) {
      Write write = writes.get(index);
      if (query.set().kind() == FrameSetId.Kind.RECORDS) {
        if (index / query.set().low() == query.firstIndex()) {
          RecordBatch.appendRecord(
              content, write.streamIndex(), write.record(), 0, write.record().length);
        }
      } else if (write.blobId() != null && query.set().equals(FrameSetId.forBlob(write.blobId()))) {
        int offset = query.firstIndex() * Frames.TARGET_BYTES;
        content.writeBytes(
            write.blobContent(),
            offset,
            Math.min(Frames.TARGET_BYTES, write.blobContent().length - offset));
      }
    }
    return List.of(
        Frames.encode(
            query.sequence(),
            query.set(),
            query.firstIndex(),
            content.getArray(),
            content.getSize()));
  }
}
