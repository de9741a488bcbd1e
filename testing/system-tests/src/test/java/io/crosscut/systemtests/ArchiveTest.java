package io.crosscut.systemtests;

import static io.crosscut.systemtests.CrosscutProcess.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.admin.decision.DecisionClient;
import io.crosscut.admin.decision.Lease;
import io.crosscut.archive.pack.Pack;
import io.crosscut.archive.store.ObjectStore;
import io.crosscut.platform.codec.Json;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.protocol.config.ArchiveConfig;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.ConfigFiles;
import io.crosscut.protocol.config.NodeConfig;
import io.crosscut.protocol.message.Retention;
import io.crosscut.servers.s3.S3Server;
import io.crosscut.simulation.ConfigTrees;
import io.crosscut.systemtests.CrosscutProcess.Result;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.core.ResponseBytes;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.ObjectVersion;
import tools.jackson.databind.JsonNode;

/** The life of an archive on a real MinIO, from the first cut to the loss of all standbys. */
final class ArchiveTest extends ClusterTestBase {
  private static final String BUCKET = "backups";
  private static final String PREFIX = "payments";
  private static final Instant HOLD_END = Instant.parse("2100-01-01T00:00:00Z");

  private final SampleData data = new SampleData();
  private final Map<Long, String> digestsByEpoch = new TreeMap<>();
  private S3Server server;
  private ArchiveConfig archive;
  private long heldEpoch;
  private int outputCount;
  private Instant intactTime;

  @BeforeAll
  void startCluster(@TempDir Path temporaryDirectory) throws Exception {
    io.crosscut.servers.ServerUser.transferOwnership(temporaryDirectory);
    server = S3Server.startServer(temporaryDirectory.resolve("minio"), false);
    try (S3Client s3 = server.createClientBuilder().build()) {
      s3.createBucket(request -> request.bucket(BUCKET).objectLockEnabledForBucket(true));
    }
    createCluster(temporaryDirectory, SampleData.PLAN);
    Path credentialsFile =
        S3Server.writeCredentialsFile(
            directory.resolve("credentials"), server.getRootCredentials());
    archive =
        new ArchiveConfig(
            null,
            server.getEndpoint() + "/" + BUCKET + "/" + PREFIX,
            null,
            credentialsFile,
            null,
            directory.resolve("archive.key"),
            null,
            true);
    runCommand("archive", "create-key", archive.keyFile()).requireSuccess();
    ClusterConfig config =
        ConfigTrees.fromTree(ConfigTrees.toTree(cluster.getConfig()).put("retention_s", 2));
    ConfigFiles.write(new SystemDisk(), cluster.getConfigFile(), config.withHistory(null, archive));
    startNodesAndConnect(
        cluster.listNodes().stream().filter(node -> node.instance() == 0).toList());
  }

  @AfterAll
  void stopServer() throws IOException {
    server.close();
  }

  @Test
  @Order(1)
  void cutsThatHaveLeftTheStandbysKeepTheirDigests() throws Exception {
    heldEpoch = writeRoundAndHold(0, "--label=audit", "--until=2099-12-31");
    long releasedEpoch = writeRoundAndHold(1);
    runOnCluster("cuts", "release", releasedEpoch, "--now").requireSuccess();
    expireOnStandbys(releasedEpoch);
    waitUntil("the archive takes over the hold", () -> !readRetention().isOnStandbys(heldEpoch));

    for (long epoch : digestsByEpoch.keySet()) {
      assertThat(restoreFromCluster(epoch)).isEqualTo(digestsByEpoch.get(epoch));
    }
    JsonNode listing =
        runOnCluster("cuts", "list", "--from", heldEpoch, "--limit=1000").parseJson();
    assertThat(listing.at("/archived/0/first").asLong())
        .isEqualTo(listing.required("oldest_epoch").asLong())
        .isLessThan(heldEpoch);
    assertThat(listing.at("/hold_details/0").toString())
        .isEqualTo(
            "{\"epoch\":%d,\"label\":\"audit\",\"until\":\"2100-01-01T00:00:00Z\"}", heldEpoch);
    assertThat(listing.at("/cuts/0/held").asBoolean()).isTrue();
    assertThat(runOnCluster("cuts", "release", heldEpoch).errorOutput())
        .contains("add --before-end");

    Instant time =
        Instant.parse(listing.at("/cuts/1/ended_at").asString())
            .plus(cluster.getConfig().getMaxClockError());
    long timedEpoch =
        runOnCluster("cuts", "hold", "--time", time).parseJson().required("epoch").asLong();
    assertThat(timedEpoch)
        .isGreaterThan(heldEpoch)
        .isEqualTo(
            runOnCluster(
                    "restore", "--dry-run", "--time", time, "--output", directory.resolve("unused"))
                .parseJson()
                .required("epoch")
                .asLong());
    runOnCluster("cuts", "release", timedEpoch, "--now").requireSuccess();
    CrosscutProcess.runCommand(
            directory,
            appendConfig(
                    new Object[] {
                      "drill",
                      "--cut",
                      heldEpoch,
                      "--expect-digest",
                      digestsByEpoch.get(heldEpoch),
                      "--max-age=10min"
                    })
                .toArray())
        .requireSuccess();
  }

  @Test
  @Order(2)
  void outageRaisesAnAlertAndCostsNoCut() throws Exception {
    server.getProcess().kill();
    waitUntil("the outage raises an alert", () -> readAlert().contains("cannot"));
    long epoch = writeRoundAndHold(2);
    runOnCluster("cuts", "release", epoch, "--now").requireSuccess();
    writeGarbage();
    CrosscutProcess.awaitSavedCut(catalog, epoch + 50);
    assertThat(readRetention().floorEpoch()).isLessThan(epoch);
    assertThat(catalog.getStatus().retention().archive().alert()).contains("cannot");
    Instant time = catalog.readCut(epoch).endedAt().plus(cluster.getConfig().getMaxClockError());
    runOnCluster("restore", "--dry-run", "--time", time, "--output", directory.resolve("unused"))
        .requireSuccess();

    server.restartServer();
    expireOnStandbys(epoch);
    waitUntil("the alert ends", () -> readAlert().isEmpty());
    assertThat(restoreFromCluster(epoch)).isEqualTo(digestsByEpoch.get(epoch));
  }

  @Test
  @Order(3)
  void rotatedKeyOpensOldAndNewCuts() throws Exception {
    Path newKeyFile = directory.resolve("new.key");
    runCommand("archive", "create-key", newKeyFile).requireSuccess();
    runOnCluster("archive", "rotate-key", "--new-key", newKeyFile).requireSuccess();
    waitUntil(
        "the old key raises an alert", () -> readAlert().contains("is not the key of the archive"));
    Result refusal = runOnArchive("cuts", "list");
    assertThat(refusal.exitCode()).isEqualTo(2);
    assertThat(refusal.errorOutput()).contains("archive.key is not the key of the archive");

    Files.move(newKeyFile, archive.keyFile(), StandardCopyOption.ATOMIC_MOVE);
    long epoch = writeRoundAndHold(3);
    waitUntil("the archive has the cut", () -> readRetention().listArchivedCuts().contains(epoch));
    assertThat(runOnCluster("verify").parseJson().at("/archive/checked_bytes").asLong())
        .isGreaterThan(20_000_000);
  }

  @Test
  @Order(4)
  void damagedObjectsAreWrittenAgainFromTheStandbys() throws Exception {
    try (ObjectStore store = ObjectStore.openStore(archive);
        DecisionClient decisions = new DecisionClient(cluster.getConfig());
        Lease _ = decisions.acquireLease(catalog.getStatus().savedEpoch(), "test")) {
      long epoch = writeRoundAndHold(4);
      waitUntil(
          "the archive has the cut", () -> readRetention().listArchivedCuts().contains(epoch));
      waitUntil(
          "the archive has later segments",
          () -> readRetention().listArchivedCuts().contains(epoch + 20));
      Path hiddenKeyFile = Files.move(archive.keyFile(), directory.resolve("hidden.key"));
      waitUntil("the rounds stop", () -> readAlert().contains("is not a readable file"));
      // The lease stops the floor, so the standbys have the data of the newest packs. The next
      // round needs the last segment, and only the verification reads the preceding one.
      long number = readRetention().getPolicy().archive().content().indexNumber();
      for (int deletedCount = 0; deletedCount < 2; number--) {
        for (String name : store.listNames(Pack.formatDirectory(number))) {
          store.deleteObject(name);
          deletedCount++;
        }
      }
      String keysName = store.listNames("keys").getFirst();
      store.deleteObject(keysName);
      assertThat(store.tryCreateObject(keysName, new byte[100])).isTrue();

      Files.move(hiddenKeyFile, archive.keyFile());
      long laterEpoch = catalog.getStatus().savedEpoch();
      waitUntil("archiving resumes", () -> readRetention().listArchivedCuts().contains(laterEpoch));
      waitUntil("the archive is intact", () -> runOnCluster("verify").exitCode() == 0);
      waitUntil("no damage is reported", () -> store.listNames("damage").isEmpty());
      waitUntil("the damaged keys are deleted", () -> !store.listNames("keys").contains(keysName));
      assertThat(store.listNames("keys")).isNotEmpty();
    }
  }

  @Test
  @Order(5)
  void archiveAloneRestoresAfterAllNodesAreDestroyed() throws Exception {
    cluster.killNodes(cluster.listNodes());
    for (NodeConfig.StandbyConfig standby : cluster.getConfig().standbys()) {
      Files.move(standby.dataDirectory(), directory.resolve("destroyed-" + standby.name()));
    }
    Files.delete(cluster.getConfigFile());

    for (long epoch : digestsByEpoch.keySet()) {
      JsonNode report =
          runOnArchive("restore", "--cut", epoch, "--output", directory.resolve("alone-" + epoch))
              .parseJson();
      assertThat(report.required("digest").asString()).isEqualTo(digestsByEpoch.get(epoch));
      assertThat(report.required("newer_cuts_may_exist").asBoolean()).isTrue();
    }
    assertThat(
            runOnArchive("cuts", "show", heldEpoch)
                .parseJson()
                .required("newer_cuts_may_exist")
                .asBoolean())
        .isTrue();
    runOnArchive("restore", "--cut=latest", "--output", directory.resolve("latest"))
        .requireSuccess();
    verifyRestoredServices(directory.resolve("latest"), data);
    try (Stream<Path> files = Files.walk(server.getDataDirectory())) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        assertThat(Files.readString(file, StandardCharsets.ISO_8859_1).contains("agent-database-0"))
            .as("plain text in %s", file)
            .isFalse();
      }
    }
  }

  @Test
  @Order(6)
  void longestLocksAloneKeepTheHeldCut() throws Exception {
    Path remainder = directory.resolve("remainder");
    Instant minEnd = Instant.now().plus(Duration.ofDays(34));
    int regularCount = 0;
    try (S3Client s3 = server.createClientBuilder().build()) {
      for (ObjectVersion version : listVersions(s3)) {
        ResponseBytes<GetObjectResponse> object =
            s3.getObjectAsBytes(
                request ->
                    request.bucket(BUCKET).key(version.key()).versionId(version.versionId()));
        Instant end = object.response().objectLockRetainUntilDate();
        if (HOLD_END.equals(end)) {
          Files.createDirectories(remainder.resolve(version.key()).getParent());
          Files.write(remainder.resolve(version.key()), object.asByteArray());
        } else if (end != null) {
          assertThat(end).isBetween(minEnd, minEnd.plus(Duration.ofDays(10)));
          regularCount++;
        }
      }
    }

    assertThat(regularCount).isPositive();
    assertThat(
            runCommand(
                    "restore",
                    "--json",
                    "--archive=" + remainder.resolve(PREFIX),
                    "--archive-key=" + archive.keyFile(),
                    "--cut=" + heldEpoch,
                    "--output=" + directory.resolve("after-expiry"))
                .parseJson()
                .required("digest")
                .asString())
        .isEqualTo(digestsByEpoch.get(heldEpoch));
    JsonNode locks = runOnArchive("verify").parseJson().at("/archive/locked");
    assertThat(locks.get(locks.size() - 1).toString())
        .isEqualTo(
            "{\"cuts\":[{\"first\":%d,\"last\":%1$d}],\"until\":\"%s\"}", heldEpoch, HOLD_END);
  }

  @Test
  @Order(7)
  void wrongBytesFailTheVerificationAndTheRestore() throws Exception {
    intactTime = Instant.now();
    try (ObjectStore store = ObjectStore.openStore(archive)) {
      String name = store.listNames(Pack.formatDirectory(1)).getFirst();
      byte[] bytes = store.readRange(name, 0, 16 << 20);
      bytes[bytes.length - 1] ^= 1;
      store.deleteObject(name);
      assertThat(store.tryCreateObject(name, bytes)).isTrue();

      Result verification = runOnArchive("verify");
      assertThat(verification.exitCode()).isEqualTo(1);
      JsonNode report = Json.MAPPER.readTree(verification.output()).required("archive");
      assertThat(report.at("/damaged_objects/0").asString()).isEqualTo(name);
      assertThat(heldEpoch - 1)
          .isBetween(
              report.at("/damaged_cuts/0/first").asLong(),
              report.at("/damaged_cuts/0/last").asLong());
      Result restore =
          runOnArchive("restore", "--cut", heldEpoch - 1, "--output", directory.resolve("damaged"));
      assertThat(restore.exitCode()).isEqualTo(1);
      assertThat(restore.errorOutput()).contains("wrong bytes", name);
    }
  }

  @Test
  @Order(8)
  void rootCredentialsCannotDestroyALockedCut() throws Exception {
    try (S3Client s3 = server.createClientBuilder().build()) {
      List<ObjectVersion> versions = listVersions(s3);
      for (List<ObjectVersion> batch :
          versions.stream().gather(Gatherers.windowFixed(500)).toList()) {
        List<ObjectIdentifier> ids =
            batch.stream()
                .map(
                    version ->
                        ObjectIdentifier.builder()
                            .key(version.key())
                            .versionId(version.versionId())
                            .build())
                .toList();
        s3.deleteObjects(
            request ->
                request
                    .bucket(BUCKET)
                    .bypassGovernanceRetention(true)
                    .delete(deletion -> deletion.objects(ids)));
      }
      assertThat(listVersions(s3)).hasSizeLessThan(versions.size());
      Stream.concat(
              versions.stream().filter(ObjectVersion::isLatest).map(ObjectVersion::key),
              Stream.of(PREFIX + "/keys/" + "9".repeat(18), PREFIX + "/index/" + "9".repeat(18)))
          .forEach(
              key ->
                  s3.putObject(
                      request -> request.bucket(BUCKET).key(key),
                      RequestBody.fromString("garbage")));
    }

    assertThat(runOnArchive("cuts", "list").exitCode()).isEqualTo(1);
    runOnArchive("verify", "--archive-as-of", intactTime).requireSuccess();
    long epoch = Collections.max(digestsByEpoch.keySet());
    assertThat(
            runOnArchive(
                    "restore",
                    "--archive-as-of=" + intactTime,
                    "--cut=" + epoch,
                    "--output=" + directory.resolve("as-of"))
                .parseJson()
                .required("digest")
                .asString())
        .isEqualTo(digestsByEpoch.get(epoch));
  }

  private static List<ObjectVersion> listVersions(S3Client s3) {
    return s3.listObjectVersionsPaginator(request -> request.bucket(BUCKET)).versions().stream()
        .toList();
  }

  /** Holds a cut with the round's writes, and records its digest while the standbys have it. */
  private long writeRoundAndHold(int round, Object... options) throws Exception {
    data.writeRound(client, round);
    awaitEarlierWrites();
    long epoch = catalog.getStatus().savedEpoch();
    try (DecisionClient decisions = new DecisionClient(cluster.getConfig());
        Lease _ = decisions.acquireLease(epoch, "test")) {
      runOnCluster(Stream.concat(Stream.of("cuts", "hold", epoch), Stream.of(options)).toArray())
          .requireSuccess();
      assertThat(readRetention().leasedEpochs()).contains(epoch);
      digestsByEpoch.put(epoch, restoreFromCluster(epoch));
    }
    return epoch;
  }

  private void expireOnStandbys(long epoch) throws Exception {
    waitUntil(
        "the floor passes cut " + epoch,
        () -> {
          writeGarbage();
          return readRetention().floorEpoch() > epoch;
        });
  }

  /** Makes compaction worthwhile. */
  private void writeGarbage() {
    byte[] bytes = new byte[2_000_000];
    ThreadLocalRandom.current().nextBytes(bytes);
    client.getObjectStore().upload("garbage", () -> new ByteArrayInputStream(bytes)).join();
    client.getObjectStore().delete("garbage").join();
  }

  private Retention readRetention() throws IOException {
    return catalog.readWatermark().getRetention();
  }

  private String readAlert() throws IOException {
    return readRetention().getPolicy().archive().alert();
  }

  private String restoreFromCluster(long epoch) {
    return runOnCluster(
            "restore", "--cut", epoch, "--output", directory.resolve("output-" + outputCount++))
        .parseJson()
        .required("digest")
        .asString();
  }

  private Result runOnCluster(Object... arguments) {
    return CrosscutProcess.runInProcess(appendConfig(arguments, "--json"));
  }

  private Result runOnArchive(Object... arguments) {
    return runCommand(
        Stream.concat(
                Stream.of(arguments),
                Stream.of(
                    "--json",
                    "--archive",
                    archive.url(),
                    "--archive-key",
                    archive.keyFile(),
                    "--archive-credentials",
                    archive.credentialsFile()))
            .toArray());
  }

  private static Result runCommand(Object... arguments) {
    return CrosscutProcess.runInProcess(Stream.of(arguments));
  }
}
