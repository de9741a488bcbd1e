package io.crosscut.restore;

import io.crosscut.catalog.DeltaReader;
import io.crosscut.core.frame.FrameSetId;
import io.crosscut.core.frame.Frames;
import io.crosscut.core.frame.SequenceId;
import io.crosscut.core.protocol.CatalogProtocol.ReadFrames;
import io.crosscut.core.protocol.ShippingProtocol.Frame;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Frames {@code firstIndex} up to but excluding {@code endIndex} of one set of a delta or part. */
record FrameRange(SequenceId sequence, long number, FrameSetId set, int firstIndex, int endIndex) {
  /** A standby's reply holds about this many incompressible frames. */
  private static final int FRAMES_PER_REQUEST = 4;

  /** Divides this range into ranges that each take one request. An empty range yields itself. */
  Iterable<FrameRange> splitIntoRequests() {
    return () ->
        IntStream.range(0, Math.max(1, Math.ceilDiv(endIndex - firstIndex, FRAMES_PER_REQUEST)))
            .map(request -> firstIndex + request * FRAMES_PER_REQUEST)
            .mapToObj(
                index ->
                    new FrameRange(
                        sequence,
                        number,
                        set,
                        index,
                        Math.min(endIndex, index + FRAMES_PER_REQUEST)))
            .iterator();
  }

  /** Returns the verified and decompressed content of each frame. */
  List<byte[]> readContents(DeltaReader reader) throws IOException {
    List<byte[]> contents = new ArrayList<>();
    for (int index = firstIndex; index < endIndex; index = firstIndex + contents.size()) {
      for (Frame frame :
          reader.readFrames(new ReadFrames(sequence, number, set, index, endIndex - index))) {
        contents.add(Frames.decode(frame));
      }
    }
    return contents;
  }
}
