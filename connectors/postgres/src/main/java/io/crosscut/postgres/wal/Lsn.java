package io.crosscut.postgres.wal;

/** The server's notation of a log sequence number (LSN), which is a byte offset in the WAL. */
public final class Lsn {
  private Lsn() {}

  public static long parseLsn(String text) {
    int separator = text.indexOf('/');
    return Long.parseLong(text.substring(0, separator), 16) << Integer.SIZE
        | Long.parseLong(text.substring(separator + 1), 16);
  }

  public static String formatLsn(long lsn) {
    return "%X/%X".formatted(lsn >>> Integer.SIZE, (int) lsn);
  }
}
