package io.crosscut.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.audit.stranded.FinalCut;
import io.crosscut.audit.stranded.StrandedLister;
import io.crosscut.audit.stranded.StrandedReport;
import io.crosscut.bench.local.Directories;
import io.crosscut.connector.audit.StrandedWriteReader.DroppedRecords;
import io.crosscut.connector.source.LogPosition;
import io.crosscut.connector.source.Marker;
import io.crosscut.platform.Clock;
import io.crosscut.platform.Disk;
import io.crosscut.platform.UsageException;
import io.crosscut.platform.codec.Json;
import io.crosscut.platform.storage.RecordLog;
import io.crosscut.platform.system.PortReservation;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.ConfigFiles;
import io.crosscut.protocol.topology.Generation;
import io.crosscut.protocol.topology.HistoryBreak;
import io.crosscut.protocol.topology.Placement;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.protocol.topology.Topology;
import io.crosscut.standin.ServiceDirectories;
import io.crosscut.standin.StandinConfig;
import io.crosscut.standin.StandinConnector;
import io.crosscut.standin.StandinServer;
import io.crosscut.standin.StandinSource;
import io.crosscut.standinclient.Row;
import io.crosscut.standinclient.StandinClient;
import io.crosscut.standinclient.WriteResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Lists the logs of real stand-ins after a marker that the test places. */
@Timeout(value = 5, unit = MINUTES)
class StrandedWritesTest {

  /** Keeps the servers from resolving the transactions that a test leaves unfinished. */
  private record StoppedClock(UUID getBootId, long getMonotonicNanos, long getWallMicros)
      implements Clock {}

  private final Clock clock = new StoppedClock(UUID.randomUUID(), 0, 1_800_000_000_000_000L);
  private final Disk disk = new SystemDisk();
  private final List<StandinServer> servers = new ArrayList<>();
  private final Map<String, Marker> markersBySource = new HashMap<>();
  private final Map<String, List<Marker>> shippedMarkersBySource = new HashMap<>();
  @TempDir private Path directory;
  private ClusterConfig config;
  private StandinClient client;
  private long finalEpoch = 1;
  private Topology topology;
  private DroppedRecords droppedRecords = DroppedRecords.NONE;

  @BeforeEach
  void startServers() throws IOException {
    try (PortReservation ports = new PortReservation()) {
      StringBuilder text =
          new StringBuilder(
              "cluster_id = '" + UUID.randomUUID() + "'\ncontrol_directory = 'control'\n");
      for (String stream : List.of("db/0", "db/1", "objects/0", "queue/payouts/0")) {
        String name = stream.replace('/', '-');
        text.append(
            "[[standin]]\nname = '%s'\nservice = '%s'\naddress = '%s'\ndata_directory = 'data/%s'\nstreams = ['%s']\n"
                .formatted(
                    name,
                    stream.replaceFirst("/.*", "").replace("db", "database"),
                    ports.allocateAddress(),
                    name,
                    stream));
      }
      config = ConfigFiles.read(Files.writeString(directory.resolve("crosscut.toml"), text));
      for (StandinConfig standin : config.listSources(StandinConfig.class)) {
        servers.add(StandinServer.start(config, standin.name(), clock, disk));
      }
    }
    client = new StandinClient(ServiceDirectories.fromConfig(config));
  }

  @AfterEach
  void stopServers() throws IOException {
    client.close();
    while (!servers.isEmpty()) {
      servers.removeLast().close();
    }
  }

  @Test
  void listsEachOperationWithItsValueAndChangesNoFile() throws Exception {
    client.getDatabase().put(0, "saved", new byte[1]).join();
    client.getQueue().publish("payouts", "saved", new byte[1]).join();
    placeMarkers();
    byte[] blob = new byte[3_000_000];
    new Random(1).nextBytes(blob);
    WriteResult row = client.getDatabase().put(0, "é\"\n", "abc".getBytes(UTF_8)).join();
    client.getDatabase().delete(0, "saved").join();
    client.getObjectStore().put("receipt", blob).join();
    client.getQueue().publish("payouts", "merchant", new byte[0]).join();
    client.getQueue().commitOffset("payouts", 0, "bank", 2).join();
    stopServers();
    Map<Path, Long> fileSizes = Directories.readFileSizes(directory.resolve("data"));

    assertThat(writeListing("all").complete()).isTrue();

    assertThat(Directories.readFileSizes(directory.resolve("data"))).isEqualTo(fileSizes);
    List<JsonNode> lines = readLines("all");
    assertThat(formatFields(lines, "/stream", "/operation", "/key", "/offset", "/size", "/effect"))
        .containsExactly(
            "db/0 put é\"\n - 3 lost",
            "db/0 delete saved - 0 lost",
            "objects/0 put receipt - 3000000 lost",
            "queue/payouts/0 publish merchant 1 0 lost",
            "queue/payouts/0 commit_offset bank 2 0 lost");
    assertThat(formatFields(lines, "/position", "/epoch", "/timestamp", "/value", "/sha256"))
        .startsWith(
            row.position()
                + " 2 2027-01-15T08:00:00Z YWJj"
                + " ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad");
    assertThat(writeListing("copy", "all").complete()).isTrue();
    assertThat(readLines("copy")).isEqualTo(lines);
    assertThat(directory.resolve("copy").resolve(lines.get(2).required("value_file").asString()))
        .hasBinaryContent(blob);
    assertThatThrownBy(() -> writeListing("all")).isInstanceOf(UsageException.class);

    Directories.deleteRecursively(directory.resolve("data/objects-0/blobs"));
    assertIncomplete("1 listed blobs are deleted or damaged");
  }

  @Test
  void derivesBothOutcomesOfEachTransactionAlsoFromSeparateHosts() throws Exception {
    ManualTransaction decidedInCut = prepareTransaction("decided-in-cut", 0, 1);
    decidedInCut.decideCommit(1);
    ManualTransaction decidedLater = prepareTransaction("decided-later", 0, 1);
    ManualTransaction unfinished = prepareTransaction("unfinished", 0, 1);
    ManualTransaction oneShard = prepareTransaction("one-shard", 0);
    ManualTransaction aborted = prepareTransaction("aborted", 0);
    prepareTransaction("untouched", 0, 1);
    placeMarkers();
    decidedInCut.resolveShard(1, true);
    decidedLater.decideCommit(1);
    decidedLater.resolveShard(1, true);
    unfinished.decideCommit(1);
    oneShard.decideCommit();
    aborted.prepareShards(1);
    aborted.resolveShard(0, false);
    prepareTransaction("undecided", 0, 1);
    client
        .getDatabase()
        .insertAtomically(
            List.of(new Row(1, "new/1", new byte[1]), new Row(0, "new/0", new byte[1])))
        .join();
    stopServers();

    assertThat(writeListing("all").formatText())
        .contains(
            "committed in production and aborted in the promotion: 3", "The list is complete");
    List<JsonNode> lines = readLines("all");
    List<String> rows =
        formatFields(lines, "/effect", "/key", "/transaction/production", "/transaction/promotion");
    assertThat(rows)
        .filteredOn(text -> !text.startsWith("none"))
        .containsExactlyInAnyOrder(
            "lost decided-later/0 committed aborted",
            "lost decided-later/1 committed aborted",
            "lost unfinished/0 committed aborted",
            "lost unfinished/1 committed aborted",
            "lost one-shard/0 committed aborted",
            "lost new/0 committed absent",
            "lost new/1 committed absent");
    assertThat(rows)
        .contains(
            "none decided-in-cut/1 committed committed",
            "none aborted/1 aborted aborted",
            "none undecided/1 undecided absent")
        .noneMatch(text -> text.contains("untouched"));

    droppedRecords = (_, _) -> false;
    assertThat(writeListing("expired-rewind").formatText()).contains("have expired", "INCOMPLETE");
    assertThat(formatFields(readLines("expired-rewind"), "/effect", "/key"))
        .contains("unknown decided-in-cut/1", "lost decided-later/1");
    droppedRecords = DroppedRecords.NONE;

    Files.move(directory.resolve("data/db-1"), directory.resolve("db-1"));
    assertThat(writeListing("first-host").complete()).isFalse();
    Directories.deleteRecursively(directory.resolve("data"));
    Files.move(
        directory.resolve("db-1"),
        Files.createDirectory(directory.resolve("data")).resolve("db-1"));
    assertThat(writeListing("second-host").formatText())
        .contains("db-0 does not contain its data", "INCOMPLETE");
    assertThat(formatFields(readLines("second-host"), "/effect", "/key"))
        .contains("unknown decided-in-cut/1", "unknown decided-later/1", "unknown unfinished/1");
    assertThat(writeListing("merged", "first-host", "second-host").complete()).isTrue();
    assertThat(readLines("merged")).isEqualTo(lines);

    markersBySource.put("db-0", LogPosition.START.toMarker(finalEpoch, 1));
    assertThat(writeListing("other-marker", "first-host").formatText())
        .contains("db-0: its agent's journal does not match", "INCOMPLETE");

    Path copiedFile = directory.resolve("first-host/writes.jsonl");
    Files.write(copiedFile, Files.readAllLines(copiedFile).subList(0, 2));
    assertThatThrownBy(() -> writeListing("truncated", "first-host"))
        .hasMessageContaining("has 2 lines of 'db-0'");
    assertThat(directory.resolve("truncated/writes.jsonl")).doesNotExist();
  }

  @Test
  void reportsEveryLogThatLacksRecords() throws Exception {
    client.getDatabase().put(0, "saved", new byte[1000]).join();
    placeMarkers();
    client.getDatabase().put(0, "first", new byte[1000]).join();
    client.getDatabase().put(0, "second", new byte[1000]).join();
    stopServers();
    Path logDirectory = directory.resolve("data/db-0/log");
    Path segment = getFirstSegment();
    byte[] content = Files.readAllBytes(segment);

    Files.write(segment, Arrays.copyOf(content, 2600));
    assertIncomplete("its log is truncated");

    // Only a write that was never synced can be torn.
    Files.delete(segment.resolveSibling("synced"));
    assertThat(writeListing("torn").formatText())
        .contains("not completely written", "The list is complete");
    assertThat(formatFields(readLines("torn"), "/key")).containsExactly("first");

    Files.write(segment, Arrays.copyOf(content, 500));
    assertIncomplete("its log does not match the marker of cut 1");

    byte[] damaged = content.clone();
    damaged[1500] ^= 1;
    Files.write(segment, damaged);
    assertIncomplete("bytes are unreadable");

    Files.write(segment, content);
    try (RecordLog log = new RecordLog(disk, logDirectory, 1 << 20, 0, _ -> {})) {
      log.startSegment();
      log.trimBefore(log.getEndPosition());
    }
    assertIncomplete("its log was trimmed");

    Directories.deleteRecursively(logDirectory);
    assertIncomplete("contains no log");

    markersBySource.remove("db-1");
    assertIncomplete("db-1: neither a standby nor its agent's journal");
  }

  @Test
  void onlyABreakSinceTheGenerationOfTheFinalCutMakesTheListIncomplete() throws Exception {
    finalEpoch = 10;
    placeMarkers();
    client.getDatabase().put(0, "stranded", new byte[1]).join();
    stopServers();

    topology = createTopologyWithBreak(1);
    assertThat(writeListing("reseeded").complete()).isTrue();
    for (long generation : List.of(10L, 11L)) {
      topology = createTopologyWithBreak(generation);
      String name = "broken-" + generation;
      assertThat(writeListing(name).formatText())
          .contains(
              "db-0: it lost acknowledged writes before the failover (old disk)",
              "THE LIST IS INCOMPLETE")
          .containsOnlyOnce("Missing:");
      assertThat(formatFields(readLines(name), "/key")).containsExactly("stranded");
    }
  }

  @Test
  void listsWhatAnOldDiskAcceptedInAnEpochOfTheFinalCut() throws Exception {
    finalEpoch = 10;
    client.getDatabase().put(0, "saved", new byte[1]).join();
    byte[] oldLog = Files.readAllBytes(getFirstSegment());
    client.getDatabase().put(0, "saved-but-rolled-back", new byte[1]).join();
    placeMarkers();
    writeToOldDisk(oldLog);

    assertThat(writeListing("old").formatText())
        .contains("db-0: its log lacks records", "INCOMPLETE");
    assertThat(formatFields(readLines("old"), "/key", "/epoch", "/effect"))
        .containsExactly("on-old-disk 1 lost");
  }

  @Test
  void unsavedMarkerOnAStandbyDetectsARollbackAlsoInAMergedListing() throws Exception {
    client.getDatabase().put(0, "saved", new byte[1]).join();
    placeMarkers();
    byte[] oldLog = Files.readAllBytes(getFirstSegment());
    client.getDatabase().put(0, "shipped", new byte[1]).join();
    Marker shipped = placeMarker("db-0", finalEpoch + 1);
    shippedMarkersBySource.put("db-0", List.of(shipped));
    stopServers();
    assertThat(writeListing("intact").complete()).isTrue();
    writeToOldDisk(oldLog);
    assertIncomplete("db-0: its log lacks records that were committed before marker 2");

    shippedMarkersBySource.clear();
    assertThat(writeListing("offline").complete()).isTrue();
    shippedMarkersBySource.put("db-0", List.of(shipped));
    assertThat(writeListing("merged", "offline").complete()).isFalse();
  }

  /** Reboots db-0 with {@code oldLog}, and writes more than that log has lost. */
  private void writeToOldDisk(byte[] oldLog) throws IOException {
    stopServers();
    Files.write(getFirstSegment(), oldLog);
    // With the newer synced position, the old segment would be a truncated one.
    Files.delete(getFirstSegment().resolveSibling("synced"));
    Files.deleteIfExists(directory.resolve("data/db-0/placed-epoch"));
    Directories.deleteRecursively(directory.resolve("data/db-0/state"));
    servers.add(
        StandinServer.start(
            config, "db-0", new StoppedClock(UUID.randomUUID(), 0, clock.getWallMicros()), disk));
    client = new StandinClient(ServiceDirectories.fromConfig(config));
    client.getDatabase().put(0, "on-old-disk", new byte[1000]).join();
    stopServers();
  }

  private Path getFirstSegment() throws IOException {
    Path logDirectory = directory.resolve("data/db-0/log");
    return logDirectory.resolve(disk.listNames(logDirectory).getFirst());
  }

  /** Every source has the generations 1, 10 and 11. A break ends {@code generation} of db-0. */
  private Topology createTopologyWithBreak(long generation) {
    return new Topology(
        1,
        11,
        config.listSources(StandinConfig.class).stream()
            .map(
                standin ->
                    new SourceHistory(
                        1,
                        standin.toSourceTopology(),
                        "agent-" + standin.name(),
                        List.of(1L),
                        Stream.of(1L, 10L, 11L)
                            .map(
                                epoch ->
                                    new Generation(epoch, Generation.Cause.OPERATOR_REQUEST, epoch))
                            .toList(),
                        standin.name().equals("db-0")
                            ? List.of(new HistoryBreak("db-0", generation, generation, "old disk"))
                            : List.of(),
                        SourceHistory.State.ACTIVE,
                        new Placement(List.of(new Placement.Assignment(1, 1)), 1)))
            .toList());
  }

  private ManualTransaction prepareTransaction(String name, int... shards) throws IOException {
    ManualTransaction transaction = new ManualTransaction(config, name);
    transaction.prepareShards(shards);
    return transaction;
  }

  private void placeMarkers() throws IOException {
    for (StandinConfig standin : config.listSources(StandinConfig.class)) {
      markersBySource.put(standin.name(), placeMarker(standin.name(), finalEpoch));
    }
  }

  private Marker placeMarker(String name, long epoch) throws IOException {
    try (StandinSource source =
        new StandinConnector().createSource(() -> config, name, clock, disk)) {
      assertThat(source.isReady()).isTrue();
      return source.placeMarker(epoch, null);
    }
  }

  private StrandedReport writeListing(String name, String... mergedNames) throws IOException {
    StrandedLister lister =
        new StrandedLister(
            config,
            new FinalCut(
                finalEpoch,
                finalEpoch,
                topology,
                markersBySource,
                shippedMarkersBySource,
                List.of()),
            true);
    for (String mergedName : mergedNames) {
      lister.mergeListing(directory.resolve(mergedName));
    }
    return lister.writeListing(directory.resolve(name), droppedRecords);
  }

  private void assertIncomplete(String expectedProblem) throws IOException {
    StrandedReport report = writeListing(UUID.randomUUID().toString());
    assertThat(report.formatText()).contains(expectedProblem);
    assertThat(report.complete()).isFalse();
  }

  private List<JsonNode> readLines(String name) throws IOException {
    return readLines(directory.resolve(name));
  }

  static List<JsonNode> readLines(Path listing) throws IOException {
    return Files.readAllLines(listing.resolve("writes.jsonl")).stream()
        .map(Json.MAPPER::readTree)
        .toList();
  }

  /** Returns the values at the JSON {@code pointers} in each line, with "-" for null. */
  static List<String> formatFields(List<JsonNode> lines, String... pointers) {
    return lines.stream()
        .map(
            line ->
                Stream.of(pointers)
                    .map(line::at)
                    .map(value -> value.isNull() ? "-" : value.asString("-"))
                    .collect(Collectors.joining(" ")))
        .toList();
  }
}
