package io.crosscut.systemtests.simulation;

import io.crosscut.protocol.frame.DeltaManifest;
import io.crosscut.protocol.frame.Frames;
import io.crosscut.protocol.message.ShippingProtocol.Frame;
import java.io.IOException;
import java.util.List;
import java.util.zip.CRC32C;

/** One complete copy of a delta or of a base's part, without its manifest's frame. */
record StoredDelta(DeltaManifest manifest, List<Frame> frames) {
  /** Returns a value that is equal for all correct copies, however their sessions framed them. */
  List<Long> computeIdentity() throws IOException {
    CRC32C content = new CRC32C();
    for (Frame frame : frames) {
      content.update(Frames.decode(frame));
    }
    return List.of(
        manifest.markerEntry().computeHash(),
        manifest.previousChain(),
        manifest.getChain(),
        content.getValue());
  }
}
