package io.crosscut.standin.log;

import io.crosscut.connector.source.Dependency;
import io.crosscut.platform.Disk;
import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.platform.storage.FileFormat;
import io.crosscut.platform.storage.LogReader;
import io.crosscut.platform.storage.MirroredFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The greatest dependency of a log on each run of each source. It outlives the log's blocks, so
 * that the standbys can check a seeded base. Not thread-safe.
 */
final class RunDependencies {
  private record RunDependenciesFile(List<Dependency> dependencies) {}

  private record RunKey(String source, long runId) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(RunDependencies.class);
  private static final FileFormat FORMAT = new FileFormat("XDEP", 1);

  /** Beyond this, the run with the oldest proof is dropped. */
  private static final int MAX_RUN_COUNT = 4096;

  private final MirroredFile<RunDependenciesFile> file;
  private final Map<RunKey, Dependency> dependencies = new LinkedHashMap<>();
  private boolean hasReadFile;
  private boolean isChanged;

  RunDependencies(Disk disk, Path dataDirectory) {
    file =
        new MirroredFile<>(
            disk, dataDirectory.resolve("dependencies"), FORMAT, RunDependenciesFile.class);
  }

  /** Adds those dependencies of {@code block} whose proofs have at most {@code maxEpoch}. */
  void addBlock(LogReader.Entry block, long maxEpoch) throws IOException {
    LogBlock.visitContent(
        block.position(), block.body(), _ -> {}, added -> addDependency(added, maxEpoch), () -> {});
  }

  /** Adds those stored dependencies whose proofs have at most {@code maxEpoch}. */
  void readFile(long maxEpoch) throws IOException {
    try {
      file.readValue()
          .ifPresent(
              stored -> stored.dependencies().forEach(added -> addDependency(added, maxEpoch)));
    } catch (CorruptDataException e) {
      LOGGER.warn("ignoring the dependencies of the trimmed log: {}", e.getMessage());
    }
    hasReadFile = true;
  }

  /** Adds the dependencies to the stored ones. */
  void writeFile() throws IOException {
    if (isChanged) {
      if (!hasReadFile) {
        readFile(Long.MAX_VALUE);
      }
      file.writeValue(new RunDependenciesFile(listDependencies()));
      isChanged = false;
    }
  }

  List<Dependency> listDependencies() {
    return List.copyOf(dependencies.values());
  }

  private void addDependency(Dependency added, long maxEpoch) {
    RunKey key = createKey(added);
    Dependency known = dependencies.get(key);
    if (added.proof().epoch() <= maxEpoch
        && (known == null || known.proof().position() < added.proof().position())) {
      dependencies.put(key, added);
      isChanged = true;
      if (dependencies.size() > MAX_RUN_COUNT) {
        dependencies.remove(
            createKey(
                Collections.min(
                    dependencies.values(),
                    Comparator.comparingLong(dependency -> dependency.proof().epoch()))));
      }
    }
  }

  private static RunKey createKey(Dependency dependency) {
    return new RunKey(
        dependency.source(), dependency.proof().fingerprint() & LogHistory.RUN_ID_MASK);
  }
}
