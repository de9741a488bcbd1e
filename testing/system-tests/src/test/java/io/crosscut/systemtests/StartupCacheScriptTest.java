package io.crosscut.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs {@code scripts/lib/startup-cache.sh} with a script in place of {@code java}. */
class StartupCacheScriptTest {
  private static final Path LIBRARY = Path.of("../../scripts/lib/startup-cache.sh");

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"75, 0, 1, true", "75, 2, 3, true", "75, 3, 3, false", "1, 1, 1, false"})
  void repeatsTheTrainingTwiceAndOnlyAfterANodeFailure(
      int exitCode, int failureCount, int expectedAttemptCount, boolean expectsCache)
      throws Exception {
    Path java = Files.createDirectory(directory.resolve("bin")).resolve("java");
    // The working directory is that of the cache.
    Files.writeString(
        java,
        """
        #!/bin/sh
        mkdir training || exit 2
        echo attempt >>attempts
        touch startup.partial
        [ "$(wc -l <attempts)" -gt %s ] || exit %s
        """
            .formatted(failureCount, exitCode));
    Files.setPosixFilePermissions(java, PosixFilePermissions.fromString("rwx------"));
    Path cacheFile = directory.resolve("cache/startup.aot");
    ProcessBuilder builder =
        new ProcessBuilder(
                "bash",
                "-ec",
                "set_jvm_options() { :; }; source \"$0\"; create_startup_cache \"$1\" \"$2\"",
                LIBRARY.toString(),
                directory.toString(),
                cacheFile.toString())
            .redirectError(ProcessBuilder.Redirect.DISCARD);
    builder.environment().put("JAVA_HOME", directory.toString());
    builder.environment().remove("CROSSCUT_STARTUP_CACHE");

    assertThat(builder.start().waitFor()).isEqualTo(expectsCache ? 0 : 1);

    assertThat(Files.readAllLines(cacheFile.resolveSibling("attempts")))
        .hasSize(expectedAttemptCount);
    assertThat(Files.exists(cacheFile)).isEqualTo(expectsCache);
  }
}
