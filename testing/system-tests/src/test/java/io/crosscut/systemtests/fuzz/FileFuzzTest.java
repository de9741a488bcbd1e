package io.crosscut.systemtests.fuzz;

import static io.crosscut.systemtests.fuzz.Fuzzer.fuzzDecoder;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.admin.process.Launcher;
import io.crosscut.bench.local.ClusterPlan;
import io.crosscut.bench.local.LocalCluster;
import io.crosscut.bench.workload.Workload;
import io.crosscut.connector.Connectors;
import io.crosscut.platform.Disk;
import io.crosscut.platform.UsageException;
import io.crosscut.platform.storage.DataDirectory;
import io.crosscut.platform.storage.RecordLog;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.ConfigFiles;
import io.crosscut.protocol.tls.CertificateAuthority;
import io.crosscut.protocol.tls.Credentials;
import io.crosscut.standin.ServiceDirectories;
import io.crosscut.systemtests.fuzz.Fuzzer.Sample;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FileFuzzTest {
  private final Disk disk = new SystemDisk();
  @TempDir Path directory;

  @Test
  void fuzzChecksummedFiles() {
    fuzzDecoder(
        "checksummed files",
        20,
        IOException.class,
        random -> {
          DataDirectory.Identity identity =
              new RecordGenerator(random).createValue(DataDirectory.Identity.class);
          DataDirectory.writeIdentity(disk, directory, identity);
          disk.delete(directory.resolve("identity.copy"));
          return createSample(
              directory.resolve("identity"),
              () -> assertThat(DataDirectory.readIdentity(disk, directory)).contains(identity));
        });
  }

  @Test
  void fuzzLogSegments() {
    fuzzDecoder(
        "log segments",
        40,
        IOException.class,
        random -> {
          Path logDirectory = directory.resolve("log");
          disk.deleteRecursively(logDirectory);
          List<byte[]> bodies = new ArrayList<>();
          try (RecordLog log = new RecordLog(disk, logDirectory, 1 << 20, 0, _ -> {})) {
            for (int index = 0; index < 3; index++) {
              bodies.add(new RecordGenerator(random).createValue(byte[].class));
              log.append(bodies.getLast());
            }
            log.sync();
          }
          return createSample(
              logDirectory.resolve(disk.listNames(logDirectory).getFirst()),
              () -> {
                List<byte[]> readBodies = new ArrayList<>();
                RecordLog.scanEntries(disk, logDirectory, entry -> readBodies.add(entry.body()));
                return assertThat(readBodies).containsExactlyElementsOf(bodies);
              });
        });
  }

  @Test
  void fuzzConfigurations() throws IOException {
    createCluster();
    Path file = LocalCluster.getConfigFile(directory);
    Sample sample =
        createSample(
            file,
            () -> {
              ClusterConfig config = ConfigFiles.read(file);
              Connectors.validateSources(config, List.of());
              return ServiceDirectories.fromConfig(config);
            });
    fuzzDecoder("configurations", 30, UsageException.class, _ -> sample);
  }

  @Test
  void fuzzWorkloads() throws IOException {
    Path examples = Path.of("../../workloads");
    String[] names =
        disk.listNames(examples).stream()
            .filter(name -> name.endsWith(".toml"))
            .toArray(String[]::new);
    fuzzDecoder(
        "workloads",
        30,
        UsageException.class,
        random -> {
          Path example = examples.resolve(new RecordGenerator(random).selectElement(names));
          Path file = Files.write(directory.resolve("workload.toml"), Files.readAllBytes(example));
          return createSample(file, () -> Workload.read(file));
        });
  }

  /** The keys are random, so a seed repeats only the edits. */
  @ParameterizedTest
  @ValueSource(strings = {"operator.admin.pem", "trust.pem", "authority.pem"})
  void fuzzPemFiles(String name) throws IOException {
    ClusterConfig config = createCluster();
    Sample sample =
        createSample(
            config.getTlsDirectory().resolve(name),
            () ->
                name.equals("authority.pem")
                    ? CertificateAuthority.runLocked(config, CertificateAuthority::listCertificates)
                    : Credentials.loadOperator(config));
    fuzzDecoder(name, 4, UsageException.class, _ -> sample);
  }

  private ClusterConfig createCluster() throws IOException {
    try (Launcher launcher = new Launcher(Launcher.Lifetime.ATTACHED);
        LocalCluster cluster =
            LocalCluster.create(directory, ClusterPlan.createDefault(), true, launcher)) {
      return cluster.getConfig();
    }
  }

  private static Sample createSample(Path file, Callable<?> reader) throws IOException {
    return new Sample(
        Files.readAllBytes(file),
        input -> {
          Files.write(file, input);
          reader.call();
        });
  }
}
