package io.crosscut.restore;

import io.crosscut.admin.DeltaReader;
import io.crosscut.protocol.frame.FrameSetId;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.message.CatalogProtocol.ReadFrames;
import io.crosscut.protocol.message.ShippingProtocol.Frame;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;

/** Frames {@code firstIndex} up to but excluding {@code endIndex} of one set of a delta or part. */
record FrameRange(SequenceId sequence, long number, FrameSetId set, int firstIndex, int endIndex) {
  /**
   * Divides this range into ranges of up to {@code frameCount} frames. An empty range yields
   * itself.
   */
  Iterator<FrameRange> splitIntoRequests(int frameCount) {
    return IntStream.range(0, Math.max(1, Math.ceilDiv(endIndex - firstIndex, frameCount)))
        .map(request -> firstIndex + request * frameCount)
        .mapToObj(
            index ->
                new FrameRange(
                    sequence, number, set, index, Math.min(endIndex, index + frameCount)))
        .iterator();
  }

  List<Frame> readFrames(DeltaReader reader) throws IOException {
    List<Frame> frames = new ArrayList<>();
    for (int index = firstIndex; index < endIndex; index = firstIndex + frames.size()) {
      frames.addAll(
          reader.readFrames(new ReadFrames(sequence, number, set, index, endIndex - index)));
    }
    return frames;
  }
}
