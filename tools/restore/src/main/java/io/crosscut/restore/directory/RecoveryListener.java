package io.crosscut.restore.directory;

import io.crosscut.restore.Restorer;
import java.io.Closeable;

/** Shows the progress of a restore or a promotion to the operator. */
public interface RecoveryListener {
  void printProgress(String line);

  void printWarning(String message);

  /** Acts like {@link #printWarning}, but may omit a {@code message} that it has printed before. */
  default void printWarningOnce(String message) {
    printWarning(message);
  }

  /** Shows the progress of {@code restorer} until the result is closed. */
  Closeable showProgress(String title, Restorer restorer);
}
