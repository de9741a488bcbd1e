package io.crosscut.cli;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.TypeConversionException;

/** A cut as the user names it: an epoch number, or {@code latest} if {@code epoch} is null. */
record CutArgument(@Nullable Long epoch) {
  static CutArgument parse(String text) {
    if (text.equals("latest")) {
      return new CutArgument(null);
    }
    if (!text.matches("\\d{1,18}")) {
      throw new TypeConversionException("'" + text + "' is neither an epoch number nor 'latest'");
    }
    return new CutArgument(Long.parseLong(text));
  }
}
