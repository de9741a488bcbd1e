package io.crosscut.standby.store;

import io.crosscut.connector.source.BlobObject;
import io.crosscut.platform.codec.Hashes;
import io.crosscut.protocol.frame.BlobExtent;
import io.crosscut.protocol.frame.DeltaManifest;
import io.crosscut.protocol.frame.FrameSetId;
import io.crosscut.protocol.frame.Frames;
import io.crosscut.protocol.frame.RecordBatch;
import io.crosscut.protocol.message.ShippingProtocol.Frame;
import java.io.IOException;
import java.security.MessageDigest;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Compares the blobs of one delta with the SHA-256 in their records, as a restore does. Agents of
 * release 1.0.0 shipped a damaged blob in frames with valid checksums.
 */
final class BlobHashCheck {
  private final Map<FrameSetId, MessageDigest> digests = new HashMap<>();
  private @Nullable String corruptObject;

  BlobHashCheck(DeltaManifest manifest) {
    manifest.blobs().forEach(blob -> digests.put(blob.getFrameSet(), Hashes.createSha256()));
  }

  /** Takes the frames in the order of {@link DeltaManifest#listFrameCounts}. */
  void addFrame(Frame frame) throws IOException {
    MessageDigest digest = digests.get(frame.set());
    if (digest != null) {
      digest.update(Frames.decode(frame));
    } else if (frame.set().kind() == FrameSetId.Kind.RECORDS && !digests.isEmpty()) {
      RecordBatch.readRecords(
          Frames.decode(frame),
          (streamIndex, bytes, offset, length) ->
              BlobExtent.findObjects(streamIndex, bytes, offset, length, this::checkObject));
    }
  }

  @Nullable String getCorruptObject() {
    return corruptObject;
  }

  private void checkObject(BlobObject object) {
    MessageDigest digest = digests.remove(FrameSetId.forBlob(object.blob().id()));
    if (digest != null && !MessageDigest.isEqual(digest.digest(), object.blob().sha256())) {
      corruptObject = "object " + object.formatKey() + " in stream " + object.streamIndex();
    }
  }
}
