package io.crosscut.restore;

import io.crosscut.admin.DeltaReader;
import io.crosscut.protocol.frame.Frames;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.frame.RecordBatch;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.message.ShippingProtocol.Frame;
import java.io.IOException;

/** Reads the records of stored deltas without applying them. */
public final class DeltaScanner {
  /** Receives the records in log order. */
  @FunctionalInterface
  public interface Visitor {
    void visitRecord(long epoch, int streamIndex, byte[] bytes, int offset, int length)
        throws IOException;
  }

  private DeltaScanner() {}

  /** Passes the records of the deltas {@code epochs} of {@code sequence} to {@code visitor}. */
  public static void scanRecords(
      DeltaReader reader, SequenceId sequence, IntervalSet.Range epochs, Visitor visitor)
      throws IOException {
    try (RecordFrameReader frames =
        new RecordFrameReader(reader, sequence, epochs.first(), epochs.last())) {
      for (RecordFrameReader.FrameGroup group = frames.readGroup();
          group != null;
          group = frames.readGroup()) {
        long epoch = group.manifest().getEpoch();
        for (Frame frame : group.frames()) {
          RecordBatch.readRecords(
              Frames.decode(frame),
              (streamIndex, bytes, offset, length) ->
                  visitor.visitRecord(epoch, streamIndex, bytes, offset, length));
        }
      }
    }
  }
}
