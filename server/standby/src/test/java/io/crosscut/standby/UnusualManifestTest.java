package io.crosscut.standby;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.crosscut.connector.source.BlobReference;
import io.crosscut.connector.source.LogPosition;
import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.MutationWriter;
import io.crosscut.connector.source.Position;
import io.crosscut.connector.source.Proof;
import io.crosscut.platform.Message;
import io.crosscut.platform.codec.ByteWriter;
import io.crosscut.protocol.frame.CommitIndex;
import io.crosscut.protocol.frame.DeltaEncoder;
import io.crosscut.protocol.frame.DeltaManifest;
import io.crosscut.protocol.frame.FrameSetId;
import io.crosscut.protocol.frame.Frames;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.frame.Transfer.FrameTransfer;
import io.crosscut.protocol.marker.MarkerEntry;
import io.crosscut.protocol.message.CatalogProtocol.Answer;
import io.crosscut.protocol.message.CatalogProtocol.CheckProofs;
import io.crosscut.protocol.message.CatalogProtocol.Delta;
import io.crosscut.protocol.message.CatalogProtocol.Deltas;
import io.crosscut.protocol.message.CatalogProtocol.ReadDeltas;
import io.crosscut.protocol.message.CatalogProtocol.Verdict;
import io.crosscut.protocol.message.CatalogProtocol.Verdicts;
import io.crosscut.protocol.message.ShippingProtocol.Frame;
import io.crosscut.standby.ingest.BatchQueue;
import io.crosscut.standby.read.ReadService;
import io.crosscut.standby.scrub.Scrubber;
import io.crosscut.standby.store.StoreReader;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A standby receives manifests that are large or inconsistent. */
final class UnusualManifestTest {
  private static final SequenceId SEQUENCE = StandbyFixture.FIRST;
  private static final long STANDBY_HEAP_BYTES = 576 << 20;

  private final StandbyFixture standby = new StandbyFixture();
  private final DeltaEncoder encoder = new DeltaEncoder(SEQUENCE, 1, null);

  @Test
  void replyWithLargePositionsFitsIntoAMessage() {
    int deltaCount = 128;
    for (int epoch = 1; epoch <= deltaCount; epoch++) {
      storeDelta(new Marker(epoch, Collections.nCopies(40, new Position(new byte[8 << 10]))));
    }
    CompletableFuture<Answer> answer = new CompletableFuture<>();

    createReadService().readDeltas(new ReadDeltas(SEQUENCE, 1, deltaCount), answer::complete);

    List<Delta> deltas = ((Deltas) awaitAnswer(answer)).deltas();
    assertThat(deltas.size()).isPositive();
    assertThat(
            deltas.stream()
                .flatMap(delta -> delta.manifest().markerEntry().marker().positions().stream())
                .mapToInt(position -> position.bytes().length)
                .sum())
        .as("position bytes in one reply")
        .isLessThan(Message.MAX_BYTES);
  }

  /** The store keeps each manifest of a batch decoded until the batch ends. */
  @Test
  void batchOfManifestsWithManyStreamsFitsIntoTheHeap() {
    Frame manifest = createFrames(LogPosition.START.toMarker(1, 65_000)).getLast();
    List<Long> batchSizes = new ArrayList<>();
    BatchQueue<Long> queue =
        new BatchQueue<>(
            standby.platform,
            "disk",
            64 << 20,
            _ -> 1,
            frames -> () -> frames.stream().mapToLong(Frame::contentBytes).sum(),
            batchSizes::add);

    // The backlog of an outage of 40 s.
    Collections.nCopies(400, manifest).forEach(queue::offerFrame);
    standby.simulation.runFor(Duration.ofSeconds(10));

    assertThat(Collections.max(batchSizes))
        .as("uncompressed bytes of the largest batch")
        .isLessThan(STANDBY_HEAP_BYTES);
  }

  @Test
  void provesEveryCommitOfALongEpoch() {
    long commitCount = 2L * CommitIndex.MAX_COMMIT_COUNT + 100;
    List<Proof> proofs =
        LongStream.rangeClosed(1, commitCount)
            .mapToObj(position -> new Proof(2 * position, -position))
            .toList();
    encoder.acceptCommit(0, 0);
    proofs.forEach(proof -> encoder.acceptCommit(proof.position(), proof.fingerprint()));
    storeDelta(new LogPosition(2 * commitCount, -commitCount).toMarker(1, 1));

    assertThat(checkProofs(proofs)).hasSameSizeAs(proofs).containsOnly(Verdict.MATCHES);
    assertThat(checkProofs(List.of(new Proof(2, -2), new Proof(3, -1))))
        .as("verdicts on another fingerprint, and on a position at which no commit ends")
        .containsExactly(Verdict.ABSENT, Verdict.ABSENT);
  }

  private List<Verdict> checkProofs(List<Proof> proofs) {
    CompletableFuture<Answer> answer = new CompletableFuture<>();
    createReadService().checkProofs(new CheckProofs(SEQUENCE, 1, proofs), answer::complete);
    return ((Verdicts) awaitAnswer(answer)).verdicts();
  }

  /** The checksum is all that {@link Standby} verifies before it offers a peer's frame. */
  @Test
  void frameWithAnUndecodableManifestDoesNotStopTheStandby() {
    List<Throwable> failures = new ArrayList<>();
    standby.simulation.setFailureHandler((_, failure) -> failures.add(failure));
    Frame frame = Frames.encode(SEQUENCE, FrameSetId.forManifest(1, 1), 0, new byte[] {-1}, 1);
    assertThat(Frames.hasValidChecksum(frame)).isTrue();

    standby.writer.offerFrame(frame);
    standby.simulation.runFor(Duration.ofSeconds(5));

    assertThat(failures).as("failures of the standby process").isEmpty();
  }

  @Test
  void repeatedProofCheckDoesNotDecodeALargeDeltaAgain() throws IOException {
    int blobCount = 50_000;
    for (int index = 0; index < blobCount; index++) {
      ByteWriter record = new ByteWriter();
      new MutationWriter(record)
          .putBlob(ByteBuffer.allocate(1), new BlobReference(new UUID(1, index), 0, new byte[32]));
      encoder.acceptRecord(0, record.getArray(), 0, record.getSize());
    }
    for (int epoch = 1; epoch <= 2; epoch++) {
      encoder.finishDelta(
          new MarkerEntry(1, LogPosition.START.toMarker(epoch, 1), null, 0),
          DeltaManifest.Context.NONE,
          null);
    }
    standby.writer.storeFrames(
        SEQUENCE,
        encoder.takeTransfers().stream()
            .filter(FrameTransfer.class::isInstance)
            .map(transfer -> ((FrameTransfer) transfer).frame())
            .toList(),
        () -> {});
    standby.finishWrites();
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    try (StoreReader reader = new StoreReader(standby.platform.disk(), standby.layout)) {
      var _ = reader.readMarker(SEQUENCE, 1);
      var _ = reader.readMarker(SEQUENCE, 2);
      long startBytes = threads.getCurrentThreadAllocatedBytes();

      long markerEpoch = reader.readMarker(SEQUENCE, 1).epoch();
      var _ = reader.readCommitIndex(SEQUENCE, 1);

      assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(blobCount);
      assertThat(markerEpoch).isEqualTo(1);
    }
  }

  /** The manifest is the last frame. */
  private List<Frame> createFrames(Marker marker) {
    encoder.finishDelta(new MarkerEntry(1, marker, null, 0), DeltaManifest.Context.NONE, null);
    return encoder.takeTransfers().stream()
        .map(transfer -> ((FrameTransfer) transfer).frame())
        .toList();
  }

  private void storeDelta(Marker marker) {
    standby.writer.storeFrames(SEQUENCE, createFrames(marker), () -> {});
    standby.simulation.runUntil(
        "the delta is stored",
        () -> standby.writer.getDurableState().getSequence(SEQUENCE).isStored(marker.epoch()),
        Duration.ofSeconds(10));
  }

  private ReadService createReadService() {
    return new ReadService(
        standby.platform,
        standby.layout,
        standby.writer,
        new Scrubber(standby.platform, standby.layout, standby.writer));
  }

  private Answer awaitAnswer(CompletableFuture<Answer> answer) {
    standby.simulation.runUntil("the read has ended", answer::isDone, Duration.ofSeconds(10));
    return answer.join();
  }
}
