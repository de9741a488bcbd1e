package io.crosscut.protocol.frame;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import com.github.luben.zstd.util.Native;
import io.crosscut.connector.source.RecordSink;
import io.crosscut.platform.UsageException;
import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.platform.codec.Hashes;
import io.crosscut.protocol.message.ShippingProtocol.Compression;
import io.crosscut.protocol.message.ShippingProtocol.Frame;
import java.util.Arrays;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4SafeDecompressor;

/** Compresses and checksums frames at the agent, and reverses that in a restore. */
public final class Frames {
  /** The content size at which a record frame ends, and the exact size of a full blob chunk. */
  public static final int TARGET_BYTES = 256 << 10;

  private static final int MAX_CONTENT_BYTES = 2 * RecordSink.MAX_RECORD_BYTES;
  private static final LZ4SafeDecompressor DECOMPRESSOR =
      LZ4Factory.fastestInstance().safeDecompressor();

  private Frames() {}

  /**
   * Loads zstd, so that its absence shows at the start of a process. LZ4 falls back to Java code.
   */
  public static void loadCompressors() {
    try {
      Native.load();
    } catch (LinkageError e) {
      throw new UsageException(
          "cannot load zstd from java.library.path, or extract it into "
              + System.getProperty("java.io.tmpdir")
              + " ("
              + e.getMessage()
              + "); use the 'crosscut' launcher, or a writable java.io.tmpdir with free space",
          e);
    }
  }

  /** Creates a frame from the first {@code length} bytes of {@code content}. */
  public static Frame encode(
      SequenceId sequence, FrameSetId set, int index, byte[] content, int length) {
    FrameCompressor compressor = FrameCompressor.getThreadInstance();
    Compression selected =
        switch (set.kind()) {
          case RECORDS, BLOB -> compressor.selectCompression(content, length);
          // These are mostly hashes, and each standby decodes them several times.
          case MANIFEST, COMMITS -> Compression.LZ4;
        };
    byte[] compressed = compressor.tryCompress(selected, content, length);
    Compression compression = compressed == null ? Compression.NONE : selected;
    byte[] payload = compressed == null ? Arrays.copyOf(content, length) : compressed;
    return new Frame(
        sequence,
        set,
        index,
        compression,
        length,
        computeChecksum(set, index, compression, length, payload),
        payload);
  }

  /** Also checks the size limit, and that the sizes agree with the frame's compression. */
  public static boolean hasValidChecksum(Frame frame) {
    int payloadBytes = frame.payload().length;
    return frame.contentBytes() <= MAX_CONTENT_BYTES
        && (frame.compression() == Compression.NONE
            ? payloadBytes == frame.contentBytes()
            : payloadBytes < frame.contentBytes())
        && frame.checksum()
            == computeChecksum(
                frame.set(),
                frame.index(),
                frame.compression(),
                frame.contentBytes(),
                frame.payload());
  }

  /** Returns the verified content of {@code frame}. */
  public static byte[] decode(Frame frame) throws CorruptDataException {
    return decode(frame, new byte[0]);
  }

  /**
   * Returns an array that starts with the verified content of {@code frame}. It is {@code buffer}
   * if the content is compressed and fits.
   */
  public static byte[] decode(Frame frame, byte[] buffer) throws CorruptDataException {
    if (!hasValidChecksum(frame)) {
      throw new CorruptDataException(describeFrame(frame) + " fails its checksum");
    }
    if (frame.compression() == Compression.NONE) {
      return frame.payload();
    }
    byte[] payload = frame.payload();
    int contentBytes = frame.contentBytes();
    byte[] content = contentBytes <= buffer.length ? buffer : new byte[contentBytes];
    try {
      long decodedBytes =
          frame.compression() == Compression.ZSTD
              ? Zstd.decompressByteArray(content, 0, contentBytes, payload, 0, payload.length)
              : DECOMPRESSOR.decompress(payload, 0, payload.length, content, 0, contentBytes);
      if (decodedBytes != contentBytes) {
        throw new CorruptDataException(
            describeFrame(frame)
                + " decompresses to "
                + decodedBytes
                + " bytes instead of "
                + contentBytes);
      }
      return content;
    } catch (LZ4Exception | ZstdException e) {
      throw new CorruptDataException(describeFrame(frame) + " does not decompress", e);
    }
  }

  private static int computeChecksum(
      FrameSetId set, int index, Compression compression, int contentBytes, byte[] payload) {
    long identity =
        Hashes.extendChain(
            Hashes.extendChain(set.high(), set.low()),
            ((long) index << Integer.SIZE) | contentBytes);
    return (int)
        Hashes.extendChain(
            identity + compression.name().hashCode(),
            Hashes.computeCrc32c(payload, 0, payload.length));
  }

  private static String describeFrame(Frame frame) {
    return "frame "
        + frame.index()
        + " of "
        + frame.set()
        + " from source "
        + frame.sequence().source();
  }
}
