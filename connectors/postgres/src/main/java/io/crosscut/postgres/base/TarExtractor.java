package io.crosscut.postgres.base;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;

/** Extracts a ustar archive, as the server writes it, from chunks of any size. */
public final class TarExtractor {
  private static final int BLOCK_BYTES = 512;
  private static final int NAME_BYTES = 100;
  private static final int SIZE_OFFSET = 124;
  private static final int SIZE_BYTES = 12;
  private static final int TYPE_OFFSET = 156;
  private static final String LINK_DIRECTORY = "pg_tblspc/";

  private final BaseFiles directory;
  private final String pathPrefix;
  private final ByteBuffer header = ByteBuffer.allocate(BLOCK_BYTES);
  private String filePath = "";
  private long fileBytes;

  /** Counts the bytes after the header, including the padding to a whole block. */
  private long fileOffset;

  public TarExtractor(BaseFiles directory, String pathPrefix) {
    this.directory = directory;
    this.pathPrefix = pathPrefix;
  }

  public void extractBytes(ByteBuffer input) throws IOException {
    while (input.hasRemaining()) {
      long paddedBytes = Math.ceilDiv(fileBytes, BLOCK_BYTES) * BLOCK_BYTES;
      if (fileOffset < fileBytes) {
        ByteBuffer content = takeBytes(input, fileBytes - fileOffset);
        int length = content.remaining();
        directory.writeFile(filePath, fileOffset, content);
        fileOffset += length;
      } else if (fileOffset < paddedBytes) {
        fileOffset += takeBytes(input, paddedBytes - fileOffset).remaining();
      } else if (!header.put(takeBytes(input, header.remaining())).hasRemaining()) {
        startEntry();
        header.clear();
      }
    }
  }

  private void startEntry() throws IOException {
    String name = readField(0, NAME_BYTES).replaceFirst("^\\./", "").replaceFirst("/$", "");
    if (pathPrefix.isEmpty() && name.startsWith(LINK_DIRECTORY) && header.get(TYPE_OFFSET) != '2') {
      // A recovery refuses a tablespace that is a directory there, and not a link.
      if (name.indexOf('/', LINK_DIRECTORY.length()) < 0) {
        directory.createDirectory(BackupDirectory.TABLESPACE_DIRECTORY);
      }
      name = BackupDirectory.TABLESPACE_DIRECTORY + "/" + name.substring(LINK_DIRECTORY.length());
    }
    fileBytes = 0;
    fileOffset = 0;
    switch (header.get(TYPE_OFFSET)) {
      case '0' -> {
        filePath = pathPrefix + name;
        // From 8 GiB, the size is binary instead of octal.
        fileBytes =
            header.get(SIZE_OFFSET) < 0
                ? header.getLong(SIZE_OFFSET + SIZE_BYTES - Long.BYTES)
                : Long.parseLong(readField(SIZE_OFFSET, SIZE_BYTES).strip(), 8);
        directory.writeFile(filePath, 0, ByteBuffer.allocate(0));
      }
      case '5' -> directory.createDirectory(pathPrefix + name);
      default -> {} // A link, or the end of the archive.
    }
  }

  private String readField(int offset, int maxLength) {
    int length = 0;
    while (length < maxLength && header.get(offset + length) != 0) {
      length++;
    }
    return UTF_8.decode(header.slice(offset, length)).toString();
  }

  private static ByteBuffer takeBytes(ByteBuffer input, long maxLength) {
    int length = (int) Math.min(maxLength, input.remaining());
    ByteBuffer taken = input.slice(input.position(), length);
    input.position(input.position() + length);
    return taken;
  }
}
