package io.crosscut.restore.directory;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.connector.config.SourceConfig;
import io.crosscut.connector.restore.SourceWriter;
import io.crosscut.connector.source.BlobReference;
import io.crosscut.platform.codec.BinaryCodec;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.ConfigFiles;
import io.crosscut.protocol.config.DestinationFile;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.frame.SourceProgress;
import io.crosscut.restore.staging.StagedRecords;
import io.crosscut.restore.staging.StagingTarget;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ServerDestinationsTest {
  private static final UUID CLUSTER_ID = new UUID(1, 2);
  private static final SourceConfig SOURCE =
      new FileServerConnector.Config("bucket", Path.of("production"));
  private static final String TABLE = "[[file_server]]\nname = 'bucket'\nfile = 'server'\n";

  @TempDir Path directory;
  private Path outputDirectory;
  private final List<String> warnings = new ArrayList<>();

  @BeforeEach
  void stageCut() throws IOException {
    outputDirectory = directory.resolve("output");
    try (RestoreDirectory output = new RestoreDirectory(outputDirectory, CLUSTER_ID, true);
        StagingTarget staging = new StagingTarget(new SystemDisk(), outputDirectory)) {
      output.requireLock();
      output.initializeState(null);
      SourceWriter writer = staging.openSource(SOURCE.toSourceTopology());
      BlobReference blob = StagedRecords.writeBlob(writer, "content");
      SourceProgress progress =
          new SourceProgress(new SequenceId("bucket", 1, 1, 0), 1, 0, new long[1], 7);
      StagedRecords.commitRecord(
          writer,
          0,
          BinaryCodec.encode(progress, SourceProgress.class),
          record -> record.putBlob(UTF_8.encode("key"), blob));
      output.writeAppliedCut(
          new AppliedCut(1, List.of(SOURCE.toSourceTopology()), List.of(), null, 7, CLUSTER_ID, 1));
    }
  }

  @Test
  void configurationIsWrittenOnlyAfterARepeatedLoadSucceeds() throws IOException {
    Files.createFile(directory.resolve(FileServerConnector.CRASH_FILE));
    assertThatThrownBy(() -> completeRestore(TABLE)).hasMessage("injected crash");
    assertThat(outputDirectory.resolve(ConfigFiles.FILE_NAME)).doesNotExist();

    completeRestore(TABLE);

    assertThat(directory.resolve("server")).hasContent("content");
    assertThat(warnings).containsExactly("the cut ended at " + Instant.EPOCH);
    assertThat(new SystemDisk().listNames(outputDirectory)).containsExactly(ConfigFiles.FILE_NAME);
    assertThat(ConfigFiles.read(outputDirectory.resolve(ConfigFiles.FILE_NAME)).getSource("bucket"))
        .isEqualTo(new FileServerConnector.Config("bucket", directory.resolve("server")));
  }

  @Test
  void destinationWithDataIsNotWritten() throws IOException {
    Files.writeString(directory.resolve("server"), "other data");

    assertThatThrownBy(() -> completeRestore(TABLE)).hasMessage("the destination is not empty");
    assertThat(directory.resolve("server")).hasContent("other data");
  }

  @Test
  void wrongDestinationFileIsRefused() {
    assertThatThrownBy(() -> completeRestore(""))
        .hasMessageContaining("--destination FILE' with a [[file_server]] table");
    assertThatThrownBy(() -> completeRestore(TABLE + TABLE.replace("bucket", "other")))
        .hasMessageContaining("'other' of --destination matches none");
    assertThatThrownBy(() -> completeRestore(TABLE + TABLE))
        .hasMessageContaining("line 5: file_server[1].name repeats");
    assertThatThrownBy(() -> completeRestore("retention_s = 1\n" + TABLE))
        .hasMessageContainingAll("line 1: unknown key retention_s", "file_server");
    assertThat(directory.resolve("server")).doesNotExist();
  }

  private void completeRestore(String destinationText) throws IOException {
    List<SourceConfig> tables =
        DestinationFile.readTables(
            Files.writeString(directory.resolve("destination.toml"), destinationText));
    ClusterConfig production =
        ClusterConfig.createWithDefaults(
            CLUSTER_ID, List.of(), List.of(), List.of(SOURCE), List.of());
    try (RestoreDirectory output =
        new RestoreDirectory(outputDirectory, CLUSTER_ID, true, tables)) {
      var _ =
          output.completeServices(
              production, UnaryOperator.identity(), Instant.EPOCH, warnings::add);
      output.deleteControlFiles();
    }
  }
}
