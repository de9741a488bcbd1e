package io.crosscut.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.platform.OutputPaths;
import io.crosscut.platform.UsageException;
import io.crosscut.restore.directory.RestoreDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine.TypeConversionException;

class RestoreOptionsTest {
  @Test
  void outputBelowAFileIsRefused(@TempDir Path directory) throws IOException {
    Path file = Files.createFile(directory.resolve("file"));
    assertThatThrownBy(() -> new RestoreDirectory(file.resolve("a/b"), UUID.randomUUID(), false))
        .isInstanceOf(UsageException.class)
        .hasMessageContaining(file + " is not a writable directory");
  }

  @Test
  void suggestedCommandQuotesOnlyPathsThatNeedIt() {
    assertThat(OutputPaths.quoteForShell(Path.of("/tmp/restored-1"))).isEqualTo("/tmp/restored-1");
    assertThat(OutputPaths.quoteForShell(Path.of("it's $(x)"))).isEqualTo("'it'\\''s $(x)'");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"2027-01-07T12:00:00Z", "2027-01-07t12:00:00.000z", "2027-01-07 13:30:00+01:30"})
  void everyRfc3339FormIsAccepted(String text) {
    assertThat(new InstantConverter().convert(text)).isEqualTo("2027-01-07T12:00:00Z");
  }

  @ParameterizedTest
  @ValueSource(strings = {"2027-01-07T12:00:00", "2027-01-07", "2027-02-30T12:00:00Z", "yesterday"})
  void ambiguousOrInvalidTimeIsRefused(String text) {
    assertThatThrownBy(() -> new InstantConverter().convert(text))
        .isInstanceOf(TypeConversionException.class)
        .hasMessageContaining("not an RFC 3339 time");
  }
}
