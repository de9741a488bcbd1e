package io.crosscut.postgres.wal;

/** The constants of a server on which the layout of its WAL depends. */
public record WalFormat(int majorVersion, int pageBytes, int segmentBytes) {
  public static final int OLDEST_VERSION = 15;
  public static final int NEWEST_VERSION = 18;

  public boolean isSupported() {
    return majorVersion >= OLDEST_VERSION && majorVersion <= NEWEST_VERSION;
  }

  public long getSegmentStart(long lsn) {
    return lsn - lsn % segmentBytes;
  }

  public String formatSegmentName(long timeline, long lsn) {
    return "%08X%08X%08X"
        .formatted(timeline, lsn >>> Integer.SIZE, (lsn & 0xFFFF_FFFFL) / segmentBytes);
  }
}
