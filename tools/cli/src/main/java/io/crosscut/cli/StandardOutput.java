package io.crosscut.cli;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Standard output that keeps the cause of a failed write, which a {@code PrintStream} discards. */
final class StandardOutput extends FileOutputStream {
  private volatile @Nullable IOException failure;

  StandardOutput() {
    super(FileDescriptor.out);
  }

  /** Returns whether {@code failure} only means that a reader such as {@code head} has ended. */
  static boolean isClosedPipe(IOException failure) {
    return "Broken pipe".equals(failure.getMessage());
  }

  /** Returns why output was lost, unless its reader has closed the pipe. */
  Optional<IOException> findFailure() {
    return Optional.ofNullable(failure).filter(cause -> !isClosedPipe(cause));
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    try {
      super.write(bytes, offset, length);
    } catch (IOException e) {
      failure = e;
      throw e;
    }
  }
}
