package io.crosscut.bench.workload.history;

import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.util.zip.CRC32C;

/** Consumes a streamed payload and keeps its header, size and checksum. */
public final class PayloadDigest extends OutputStream {
  private final ByteArrayOutputStream header = new ByteArrayOutputStream();
  private final CRC32C crc = new CRC32C();
  private long byteCount;

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) {
    header.write(bytes, offset, Math.min(length, Payloads.MAX_HEADER_BYTES - header.size()));
    crc.update(bytes, offset, length);
    byteCount += length;
  }

  /** Returns a prefix of the payload that contains its header. */
  public byte[] getHeader() {
    return header.toByteArray();
  }

  public int getChecksum() {
    return Payloads.finishChecksum(crc, byteCount);
  }

  public long getByteCount() {
    return byteCount;
  }
}
