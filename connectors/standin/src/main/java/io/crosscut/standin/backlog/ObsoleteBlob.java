package io.crosscut.standin.backlog;

import java.io.IOException;
import java.util.UUID;

/**
 * The blob of a deleted or overwritten object.
 *
 * @param commitPosition the position of the record that refers to it; 0 if it was restored
 * @param removalPosition the position of the record that deleted or overwrote its object
 * @param diskBytes its share of {@link TrimmableState#readObsoleteBytes}; 0 if version 1.0.0 listed
 *     it
 */
public record ObsoleteBlob(UUID id, long commitPosition, long removalPosition, long diskBytes) {
  /** Receives obsolete blobs in the order of their removal. */
  @FunctionalInterface
  public interface Visitor {
    void visitBlob(ObsoleteBlob blob) throws IOException;
  }

  boolean isLiveAt(long position) {
    return commitPosition <= position && position < removalPosition;
  }
}
