package io.crosscut.systemtests.restore;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.admin.DeltaRange;
import io.crosscut.admin.RestorePlan;
import io.crosscut.admin.RestorePlan.SourcePlan;
import io.crosscut.bench.emulation.DiskRollback;
import io.crosscut.bench.emulation.EffectTable;
import io.crosscut.bench.emulation.EmulatedHost;
import io.crosscut.bench.emulation.HostEffect;
import io.crosscut.connector.source.SourceTopology;
import io.crosscut.platform.Disk;
import io.crosscut.platform.DiskFile;
import io.crosscut.platform.storage.FileFormat;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.frame.FrameSetId;
import io.crosscut.protocol.frame.Frames;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.message.CatalogProtocol.ReadFrames;
import io.crosscut.restore.Restorer;
import io.crosscut.standin.StandinRestoreTarget;
import io.crosscut.standin.store.BlobFiles;
import io.crosscut.systemtests.restore.FakeBackup.Write;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Restores scripted histories into real stand-in directories. */
@Timeout(120)
class RestorerTest {
  private static final SequenceId FIRST = new SequenceId("first", 1, 1, 0);
  private static final SequenceId SECOND = new SequenceId("second", 1, 1, 0);
  private static final int KEY_COUNT = 5;

  private final FakeBackup backup = new FakeBackup();
  private final Random random = new Random(1);

  @TempDir Path directory;

  @Test
  void resumesWithinDeltasThatAnotherStandbyDividesDifferently() throws IOException {
    backup.addDelta(FIRST, 2, createRandomWrites(2));
    backup.addDelta(FIRST, 2, List.of());
    RestorePlan plan = createPlan(planSource(2, backup.addDelta(FIRST, 2, createRandomWrites(2))));

    for (int epoch : List.of(1, 3)) {
      for (int recordLimit = 13; recordLimit < 60; recordLimit += 13) {
        backup.recordsPerFrame = 1 + recordLimit % 3;
        int frameLimit = recordLimit / backup.recordsPerFrame;
        backup.isAvailable =
            query ->
                query.epoch() != epoch
                    || query.set().kind() == FrameSetId.Kind.BLOB
                    || query.firstIndex() < frameLimit;
        try (StandinRestoreTarget target = openTarget("actual")) {
          Restorer restorer = createRestorer(plan, target);
          assertThatThrownBy(() -> restoreCut(restorer, plan)).hasMessage("no intact copy");
          // Closing without a sync loses the memtables, as a kill does.
          if (recordLimit != 39) {
            restorer.syncSources();
          }
        }
      }
    }
    backup.isAvailable = _ -> true;

    assertThat(finishAndCompareWithColdRestore(plan))
        .isNotEmpty()
        .allMatch(query -> query.epoch() == 3);
  }

  @Test
  void restartsOnlyTheSourceWhoseNextDeltaWasCompacted() throws IOException {
    for (int epoch = 1; epoch <= 3; epoch++) {
      backup.addDelta(FIRST, 1, createRandomWrites(1));
      backup.addDelta(SECOND, 1, createRandomWrites(1));
    }
    DeltaRange firstBase = backup.addDelta(FIRST.getBaseAt(2), 1, List.of(createRow("base")));
    DeltaRange secondBase = new DeltaRange(SECOND.getBaseAt(1), 1, 1, new long[0]);
    SourcePlan compactedFirst = planSource(1, firstBase, backup.getRange(FIRST, 3, 3));
    RestorePlan compactedPlan =
        createPlan(compactedFirst, planSource(1, secondBase, backup.getRange(SECOND, 2, 3)));
    String digest;

    try (StandinRestoreTarget target = openTarget("actual")) {
      Restorer restorer = createRestorer(compactedPlan, target);
      restorer.applyCut(createPlan(planDeltas(FIRST, 1), planDeltas(SECOND, 1)));
      AtomicBoolean hasSecondFailed = new AtomicBoolean();
      backup.isAvailable =
          query ->
              query.sequence().equals(SECOND)
                  ? hasSecondFailed.getAndSet(true)
                  : !query.sequence().equals(FIRST) || query.epoch() > 2;
      digest = restoreCut(restorer, createPlan(planDeltas(FIRST, 3), planDeltas(SECOND, 3)));
    }

    assertThat(digest)
        .isEqualTo(restoreCut("expected", createPlan(compactedFirst, planDeltas(SECOND, 3))));
  }

  @Test
  void detectsDataThatAnEarlierCutWouldDelete() throws IOException {
    for (int epoch = 1; epoch <= 2; epoch++) {
      backup.addDelta(FIRST, 1, createRandomWrites(1));
    }
    try (StandinRestoreTarget target = openTarget("actual")) {
      RestorePlan earlierPlan = createPlan(planDeltas(FIRST, 1));
      RestorePlan plan = createPlan(planDeltas(FIRST, 2));
      Restorer restorer = createRestorer(plan, target);
      assertThat(restorer.hasDataAfter(earlierPlan)).isFalse();
      restorer.applyCut(plan);

      assertThat(restorer.hasDataAfter(earlierPlan)).isTrue();
      assertThat(restorer.hasDataAfter(plan)).isFalse();
    }
  }

  @Test
  void warmCopyFollowsAddedStreamsAddedSourcesAndNewGenerations() throws IOException {
    SequenceId reseeded = new SequenceId("second", 1, 3, 0);
    try (StandinRestoreTarget target = openTarget("actual")) {
      RestorePlan plan =
          createPlan(planSource(1, backup.addDelta(FIRST, 1, createRandomWrites(1))));
      Restorer restorer = createRestorer(plan, target);
      restorer.applyCut(plan);
      restorer.applyCut(
          createPlan(
              planSource(3, backup.addDelta(FIRST, 3, createRandomWrites(3))),
              planSource(1, backup.addDelta(SECOND, 1, List.of(createRow("lost"))))));
      restorer.syncSources();
    }

    RestorePlan finalPlan =
        createPlan(
            planSource(3, backup.addDelta(FIRST, 3, List.of())),
            planSource(
                1,
                backup.addDelta(reseeded.getSeedBase(), 1, List.of(createRow("seeded"))),
                backup.addDelta(reseeded, 1, createRandomWrites(1))));

    assertThat(finishAndCompareWithColdRestore(finalPlan))
        .noneMatch(query -> query.sequence().equals(FIRST));
  }

  @Test
  void copyThatIsAheadOfTheCutIsRebuilt() throws IOException {
    backup.addDelta(FIRST, 1, createRandomWrites(1));
    backup.addDelta(FIRST, 1, List.of(createRow("later")));
    backup.addDelta(SECOND, 1, List.of());
    restoreCut("actual", createPlan(planDeltas(FIRST, 2), planDeltas(SECOND, 1)));

    finishAndCompareWithColdRestore(createPlan(planDeltas(FIRST, 1)));

    assertThat(directory.resolve("actual").toFile().list()).containsExactly("first");
  }

  @Test
  void keepsOnlyTheBlobsOfLiveObjects() throws IOException {
    Write liveBlob = createBlob("overwritten", 600_000);
    backup.addDelta(
        FIRST,
        1,
        List.of(
            createBlob("overwritten", 1),
            createBlob("deleted", 0),
            createBlob("deleted", 2),
            createBlob("inline", 3)));
    backup.addDelta(
        FIRST,
        1,
        List.of(
            liveBlob,
            createRow("inline"),
            Write.createRecord(0, writer -> writer.delete(UTF_8.encode("deleted")))));

    restoreCut("actual", createPlan(planDeltas(FIRST, 2)));

    assertThat(readBlobs("actual", "first"))
        .isEqualTo(
            Map.of(String.valueOf(liveBlob.blobId()), ByteBuffer.wrap(liveBlob.blobContent())));
  }

  @Test
  void rejectsBlobThatDiffersFromItsRecord() {
    Write blob = createBlob("receipt", 10);
    backup.addDelta(FIRST, 1, List.of(blob));
    blob.blobContent()[0]++;

    assertThatThrownBy(() -> restoreCut("actual", createPlan(planDeltas(FIRST, 1))))
        .hasMessageContaining("SHA-256");
  }

  @Test
  void rejectsDeltaThatLacksARecordAlsoWhenResumed() {
    List<Write> writes = createRandomWrites(1);
    backup.addDelta(FIRST, 1, writes);
    writes.removeFirst();

    for (int run = 0; run < 2; run++) {
      assertThatThrownBy(() -> restoreCut("actual", createPlan(planDeltas(FIRST, 1))))
          .hasMessageContaining("hash chains");
    }
  }

  /** RocksDB bypasses {@link Disk}. It loses its memtables here, and syncs its files itself. */
  @Test
  void resumesAfterPowerLoss() throws IOException {
    for (int epoch = 1; epoch <= 3; epoch++) {
      backup.addDelta(
          FIRST,
          1,
          List.of(
              createBlob("overwritten", 300_000),
              createBlob("kept-" + epoch, 10),
              createRow("row")));
    }
    RestorePlan plan = createPlan(planDeltas(FIRST, 3));
    EffectTable effects = new EffectTable(directory.resolve("emulation"));
    effects.addEffects(List.of(new HostEffect.Journaling("host")));
    EmulatedHost host =
        new EmulatedHost(
            effects.getDirectory(),
            ClusterConfig.createWithDefaults(
                UUID.randomUUID(), List.of(), List.of(), List.of(), List.of()),
            "host");
    int undoneChangeCount = 0;
    AtomicInteger remainingCount = new AtomicInteger(-1);
    for (int operationCount = 0; remainingCount.get() < 0; operationCount += 4) {
      remainingCount.set(operationCount);
      Disk disk = failAfter(remainingCount, Disk.class, host.decorateDisk(new SystemDisk()));
      try (StandinRestoreTarget target =
          new StandinRestoreTarget(disk, directory.resolve("actual"), false)) {
        Restorer restorer = createRestorer(plan, target);
        for (int epoch = 1; epoch <= 3; epoch++) {
          restoreCut(restorer, createPlan(planDeltas(FIRST, epoch)));
        }
      } catch (IOException e) {
        assertThat(e).hasMessage("power loss");
      }
      try (DiskRollback rollback = new DiskRollback(effects.getJournalDirectory("host"), false)) {
        undoneChangeCount += rollback.undoUnsyncedChanges();
      }
      finishAndCompareWithColdRestore(plan);
      new SystemDisk().deleteRecursively(directory.resolve("actual"));
    }
    assertThat(undoneChangeCount).isPositive();
  }

  /**
   * Returns {@code delegate}, whose calls and whose files' calls fail once {@code remainingCount}
   * is used up.
   */
  private static <T> T failAfter(AtomicInteger remainingCount, Class<T> type, T delegate) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, arguments) -> {
              if (method.getExceptionTypes().length > 0
                  && !method.getName().equals("close")
                  && remainingCount.decrementAndGet() < 0) {
                throw new IOException("power loss");
              }
              try {
                Object result = method.invoke(delegate, arguments);
                return result instanceof DiskFile file
                    ? failAfter(remainingCount, DiskFile.class, file)
                    : result;
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            }));
  }

  /** Returns the reads that finishing the directory "actual" needed. */
  private List<ReadFrames> finishAndCompareWithColdRestore(RestorePlan plan) throws IOException {
    String expectedDigest = restoreCut("expected", plan);
    backup.answeredReads.clear();
    assertThat(restoreCut("actual", plan)).isEqualTo(expectedDigest);
    for (SourcePlan source : plan.sources()) {
      String name = source.source().name();
      assertThat(readBlobs("actual", name)).isEqualTo(readBlobs("expected", name));
    }
    return List.copyOf(backup.answeredReads);
  }

  private Map<String, ByteBuffer> readBlobs(String targetName, String source) throws IOException {
    Path blobDirectory = directory.resolve(targetName, source, "blobs");
    Map<String, ByteBuffer> blobs = new HashMap<>();
    for (String name : new SystemDisk().listNames(blobDirectory)) {
      long storedBytes = Files.size(blobDirectory.resolve(name)) - FileFormat.HEADER_BYTES;
      long checksumBytes =
          Integer.BYTES * Math.ceilDiv(storedBytes, Frames.TARGET_BYTES + Integer.BYTES);
      ByteBuffer content = ByteBuffer.allocate(Math.toIntExact(storedBytes - checksumBytes));
      assertThat(
              new BlobFiles(new SystemDisk(), blobDirectory.getParent())
                  .readBlob(UUID.fromString(name), 0, content))
          .isTrue();
      blobs.put(name, content.flip());
    }
    return blobs;
  }

  private String restoreCut(String targetName, RestorePlan plan) throws IOException {
    try (StandinRestoreTarget target = openTarget(targetName)) {
      Restorer restorer = createRestorer(plan, target);
      try {
        return restoreCut(restorer, plan);
      } finally {
        restorer.syncSources();
      }
    }
  }

  private String restoreCut(Restorer restorer, RestorePlan plan) throws IOException {
    return restorer.restoreCut(plan, directory.resolve("digest.tmp"), true);
  }

  private Restorer createRestorer(RestorePlan retryPlan, StandinRestoreTarget target) {
    return new Restorer(_ -> retryPlan, backup, target, Duration.ZERO);
  }

  private StandinRestoreTarget openTarget(String name) throws IOException {
    return new StandinRestoreTarget(
        new SystemDisk(), directory.resolve(name), name.equals("expected"));
  }

  private static RestorePlan createPlan(SourcePlan... sources) {
    return new RestorePlan(sources[0].ranges().getLast().last(), List.of(sources), List.of());
  }

  private SourcePlan planDeltas(SequenceId sequence, long lastEpoch) {
    return planSource(1, backup.getRange(sequence, 1, lastEpoch));
  }

  private static SourcePlan planSource(int streamCount, DeltaRange... ranges) {
    String name = ranges[0].sequence().source();
    List<String> streams =
        IntStream.range(0, streamCount).mapToObj(index -> name + "/" + index).toList();
    return new SourcePlan(new SourceTopology(name, "objects", streams), List.of(ranges));
  }

  /** Returns unique rows, and puts and deletes of a few objects. */
  private List<Write> createRandomWrites(int streamCount) {
    List<Write> writes = new ArrayList<>();
    while (writes.size() < 60) {
      int streamIndex = random.nextInt(streamCount);
      ByteBuffer key = UTF_8.encode("object-" + random.nextInt(KEY_COUNT));
      writes.add(
          switch (random.nextInt(4)) {
            case 0 -> Write.createRecord(streamIndex, writer -> writer.delete(key));
            case 1 -> createRow("row-" + random.nextLong());
            default -> Write.createBlob(streamIndex, key, createBytes(random.nextInt(1000)));
          });
    }
    return writes;
  }

  private Write createRow(String key) {
    return Write.createRecord(
        0, writer -> writer.put(UTF_8.encode(key), ByteBuffer.wrap(createBytes(10))));
  }

  private Write createBlob(String key, int sizeBytes) {
    return Write.createBlob(0, UTF_8.encode(key), createBytes(sizeBytes));
  }

  private byte[] createBytes(int sizeBytes) {
    byte[] bytes = new byte[sizeBytes];
    random.nextBytes(bytes);
    return bytes;
  }
}
