package io.crosscut.postgresclient;

import java.sql.Blob;
import java.sql.Clob;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/**
 * Tracks a {@link Blob} or {@link Clob}. A stream of one shows the snapshot of its opening, unless
 * the driver has opened the object for writing.
 */
final class LargeObjectProxy extends JdbcProxy<Object> {
  private boolean isWritable;

  private LargeObjectProxy(Class<?> type, Object delegate, TransactionTracker tracker) {
    super(type, delegate, tracker);
  }

  /** Returns {@code value} itself unless it is a large object. */
  static @Nullable Object wrapValue(@Nullable Object value, TransactionTracker tracker) {
    if (value instanceof Blob) {
      return new LargeObjectProxy(Blob.class, value, tracker).getProxy();
    }
    return value instanceof Clob
        ? new LargeObjectProxy(Clob.class, value, tracker).getProxy()
        : value;
  }

  @Override
  @Nullable Object interceptCall(
      String methodName, Object[] arguments, TransactionTracker.Operation forward)
      throws SQLException {
    if (methodName.equals("free")
        || methodName.equals("hashCode")
        || methodName.equals("toString")) {
      return forward.run();
    }
    if (isWritable && methodName.startsWith("get") && methodName.endsWith("Stream")) {
      tracker.recordOmission();
    }
    isWritable |= methodName.startsWith("set") || methodName.equals("truncate");
    return tracker.runAndReadPosition(forward);
  }
}
