package io.crosscut.standby.store;

import io.crosscut.protocol.frame.DeltaManifest;
import io.crosscut.protocol.frame.FrameSetId;
import io.crosscut.protocol.frame.SequenceId;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The result of reading every frame of a stored delta.
 *
 * @param damage describes the first failed read; null if the delta is intact
 * @param corruptObject describes an object that the source's agent has shipped with wrong content,
 *     so that every copy is wrong; null if there is none
 * @param manifest null if its frame is not among {@code intactFrames}
 */
public record DeltaCheck(
    SequenceId sequence,
    long epoch,
    @Nullable String damage,
    @Nullable String corruptObject,
    @Nullable DeltaManifest manifest,
    Map<FrameSetId, List<FrameLocation>> intactFrames) {
  public long getByteCount() {
    return intactFrames.values().stream()
        .flatMap(List::stream)
        .mapToLong(FrameLocation::payloadBytes)
        .sum();
  }
}
