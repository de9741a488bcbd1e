package io.crosscut.agent.spare;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosscut.connector.source.LogPosition;
import io.crosscut.connector.source.MutationWriter;
import io.crosscut.platform.EventLoop;
import io.crosscut.platform.Message;
import io.crosscut.platform.codec.BinaryCodec;
import io.crosscut.platform.codec.ByteWriter;
import io.crosscut.protocol.frame.DeltaEncoder;
import io.crosscut.protocol.frame.DeltaManifest;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.frame.Transfer.FrameTransfer;
import io.crosscut.protocol.marker.MarkerEntry;
import io.crosscut.protocol.message.CatalogProtocol.Delta;
import io.crosscut.protocol.message.CatalogProtocol.Deltas;
import io.crosscut.protocol.message.CatalogProtocol.ReadDeltas;
import io.crosscut.protocol.message.CatalogProtocol.Reply;
import io.crosscut.protocol.message.CatalogProtocol.Request;
import io.crosscut.protocol.message.EpochProtocol.EpochsOpened;
import io.crosscut.protocol.message.EpochRecord;
import io.crosscut.protocol.message.ProtocolMessage;
import io.crosscut.protocol.message.ShippingProtocol.Frame;
import io.crosscut.protocol.message.TopologyProtocol.TopologyUpdate;
import io.crosscut.protocol.topology.Topology;
import io.crosscut.protocol.transport.WireCodec;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Encodes synthetic deltas and discards them. A spare or a candidate has then loaded the native
 * compressor, built its serializers and compiled the per-record code before it takes over.
 */
public final class SpareWarmUp {
  private static final long START_DELAY_NANOS = MILLISECONDS.toNanos(500);
  private static final int DELTA_COUNT = 50;
  private static final int RECORDS_PER_DELTA = 2000;
  private static final int MAX_VALUE_BYTES = 512;

  private SpareWarmUp() {}

  /** Runs the warm-up on a thread of its own, if {@code canTakeOver} holds soon after the start. */
  public static void scheduleWarmUp(EventLoop loop, BooleanSupplier canTakeOver) {
    loop.schedule(
        START_DELAY_NANOS,
        () -> {
          if (canTakeOver.getAsBoolean()) {
            loop.createWorker("warm-up").submit(SpareWarmUp::encodeSyntheticDeltas, _ -> {});
          }
        });
  }

  /** Returns the number of record bytes encoded. */
  private static long encodeSyntheticDeltas() throws IOException {
    SequenceId sequence = new SequenceId("synthetic", 1, 1, 0);
    DeltaEncoder encoder = new DeltaEncoder(sequence, 0, null);
    for (int epoch = 1; epoch <= DELTA_COUNT; epoch++) {
      addRecords(encoder);
      EpochRecord nextEpoch = new EpochRecord(epoch + 1, 0, 0, List.of());
      MarkerEntry entry = new MarkerEntry(1, LogPosition.START.toMarker(epoch, 1), nextEpoch, 0);
      encoder.finishDelta(
          BinaryCodec.decode(BinaryCodec.encode(entry, MarkerEntry.class), MarkerEntry.class),
          DeltaManifest.Context.NONE,
          null);
      Frame manifest = ((FrameTransfer) encoder.takeTransfers().getLast()).frame();
      for (Message message :
          List.<Message>of(
              manifest,
              new Request(0, new ReadDeltas(sequence, epoch, 1)),
              new Reply(0, new Deltas(List.of(new Delta(DeltaManifest.decode(manifest), 0)))),
              new EpochsOpened(List.of(nextEpoch)),
              new TopologyUpdate(Topology.NONE))) {
        ByteBuf buffer =
            WireCodec.joinBodies(
                List.of(BinaryCodec.encodeFields((ProtocolMessage) message, ProtocolMessage.class)),
                ByteBufAllocator.DEFAULT);
        WireCodec.decodeBody(buffer.skipBytes(Integer.BYTES), ProtocolMessage.class);
        buffer.release();
      }
    }
    // The first collection copies all objects of the start, and must not fall into a takeover.
    System.gc();
    return encoder.getRecordBytes();
  }

  private static void addRecords(DeltaEncoder encoder) throws IOException {
    ByteWriter record = new ByteWriter();
    MutationWriter writer = new MutationWriter(record);
    ByteBuffer key = ByteBuffer.allocate(Long.BYTES);
    ByteBuffer value = ByteBuffer.allocate(MAX_VALUE_BYTES);
    for (int index = 0; index < RECORDS_PER_DELTA; index++) {
      record.clear();
      value.limit(index % MAX_VALUE_BYTES);
      if (index % 2 == 0) {
        writer.put(key, value);
      } else {
        writer.append(index, key, value);
      }
      encoder.acceptRecord(0, record.getArray(), 0, record.getSize());
    }
  }
}
