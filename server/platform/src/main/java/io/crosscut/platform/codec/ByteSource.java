package io.crosscut.platform.codec;

/** A finite sequence of bytes that is consumed in order. */
public interface ByteSource {
  /** Checks {@code length} before it allocates the result. */
  byte[] readBytes(int length) throws CorruptDataException;

  boolean hasRemaining();
}
