package io.crosscut.protocol.frame;

import com.github.luben.zstd.ZstdCompressCtx;
import io.crosscut.protocol.message.ShippingProtocol.Compression;
import java.lang.ref.Cleaner;
import java.util.Arrays;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Factory;
import org.jspecify.annotations.Nullable;

/**
 * One thread's compressors and buffers. Its results depend on the content alone, so all nodes build
 * the same frames of a base or a blob. Measurements: journal/compression.md.
 */
final class FrameCompressor {
  private static final int ZSTD_LEVEL = 1;

  /** LZ4 is twice as fast as zstd, and is selected if its output is at most this much larger. */
  private static final int MAX_LZ4_EXCESS_PERCENT = 10;

  private static final int SLICE_COUNT = 4;
  private static final int MIN_SLICE_BYTES = 512;
  private static final int MAX_SLICE_BYTES = 2 << 10;
  private static final int CONTENT_BYTES_PER_SAMPLE_BYTE = 8;
  private static final LZ4Compressor LZ4 = LZ4Factory.fastestInstance().fastCompressor();
  private static final Cleaner CLEANER = Cleaner.create();
  private static final ThreadLocal<FrameCompressor> INSTANCES =
      ThreadLocal.withInitial(FrameCompressor::new);

  private final ZstdCompressCtx zstd = new ZstdCompressCtx().setLevel(ZSTD_LEVEL);
  private final byte[] sample = new byte[SLICE_COUNT * MAX_SLICE_BYTES];
  private final byte[] output = new byte[3 * Frames.TARGET_BYTES / 2];

  private FrameCompressor() {
    CLEANER.register(Thread.currentThread(), zstd::close);
  }

  static FrameCompressor getThreadInstance() {
    return INSTANCES.get();
  }

  /** Tries both compressors on evenly spaced slices of the first {@code length} bytes. */
  Compression selectCompression(byte[] content, int length) {
    int strideBytes = length / SLICE_COUNT;
    int sliceBytes =
        Math.min(
            strideBytes,
            Math.clamp(
                strideBytes / CONTENT_BYTES_PER_SAMPLE_BYTE, MIN_SLICE_BYTES, MAX_SLICE_BYTES));
    for (int index = 0; index < SLICE_COUNT; index++) {
      int offset = index * strideBytes + (strideBytes - sliceBytes) / 2;
      System.arraycopy(content, offset, sample, index * sliceBytes, sliceBytes);
    }
    int lz4Bytes = compressInto(output, Compression.LZ4, sample, SLICE_COUNT * sliceBytes);
    int zstdBytes = compressInto(output, Compression.ZSTD, sample, SLICE_COUNT * sliceBytes);
    return 100 * lz4Bytes <= (100 + MAX_LZ4_EXCESS_PERCENT) * zstdBytes
        ? Compression.LZ4
        : Compression.ZSTD;
  }

  /** Returns the first {@code length} bytes compressed, or null if they do not shrink. */
  byte @Nullable [] tryCompress(Compression compression, byte[] content, int length) {
    // Either compressor adds less than this to content that does not shrink.
    int maxBytes = length + length / 128 + 1024;
    byte[] target = maxBytes <= output.length ? output : new byte[maxBytes];
    int compressedBytes = compressInto(target, compression, content, length);
    return compressedBytes < length ? Arrays.copyOf(target, compressedBytes) : null;
  }

  private int compressInto(byte[] target, Compression compression, byte[] content, int length) {
    return switch (compression) {
      case NONE -> length;
      case LZ4 -> LZ4.compress(content, 0, length, target, 0);
      case ZSTD -> zstd.compressByteArray(target, 0, target.length, content, 0, length);
    };
  }
}
