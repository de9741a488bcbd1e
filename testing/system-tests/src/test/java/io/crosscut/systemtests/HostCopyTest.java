package io.crosscut.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.admin.CatalogClient;
import io.crosscut.admin.DeltaClient;
import io.crosscut.bench.local.LocalHosts;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.HostConfig;
import io.crosscut.restore.directory.HostCopy;
import io.crosscut.standin.store.RestoredStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HostCopyTest extends OperatorTestBase {
  @Test
  void damageAfterTheFirstVerificationIsRepairedBeforeAPromotion() throws Exception {
    createCluster(Map.of(), 100);
    new LocalHosts(cluster.getDirectory()).addHosts(1);
    cluster = workspace.openRestoredCluster(cluster.getDirectory());
    startStoppedNodes();
    byte[] value = new byte[200_000];
    new Random(1).nextBytes(value);
    writeRow("ledger-row", value);
    writeAndSaveRow("later-row");
    ClusterConfig config = cluster.getConfig();
    HostConfig host = config.listHosts(HostConfig.DEFAULT_REGION).getFirst();
    Path dataDirectory = host.dataDirectory().resolve("copy").resolve(SOURCE);

    try (CatalogClient catalog = new CatalogClient(config);
        DeltaClient deltas = new DeltaClient(catalog);
        HostCopy copy = new HostCopy(config, host, catalog, deltas)) {
      followUntilDurable(copy);
      flipBitOfLargestFile(dataDirectory.resolve("state"));

      copy.applyCut(Set.of(SOURCE), catalog.readWatermark().watermark().epoch());
      followUntilDurable(copy);
    }

    try (RestoredStore store = new RestoredStore(new SystemDisk(), dataDirectory, false, false)) {
      byte[] key = "ledger-row".getBytes(UTF_8);
      assertThat(
              Arrays.asList(store.getStore().findValue(0, key), store.getStore().findValue(1, key)))
          .as("the row on either shard, read with its checksum")
          .anyMatch(Objects::nonNull);
    }
  }

  private static void followUntilDurable(HostCopy copy) throws IOException {
    Thread caller = Thread.currentThread();
    AtomicBoolean isFirstCut = new AtomicBoolean(true);
    copy.followSources(
        Set.of(SOURCE),
        _ -> {
          if (isFirstCut.getAndSet(false)) {
            caller.interrupt();
          }
        });
  }

  private static void flipBitOfLargestFile(Path storeDirectory) throws IOException {
    try (Stream<Path> files = Files.list(storeDirectory)) {
      Path file =
          files
              .filter(path -> path.toString().matches(".*\\.(sst|blob)"))
              .max(Comparator.comparingLong(path -> path.toFile().length()))
              .orElseThrow();
      TestFiles.flipBit(file, Files.size(file) / 2);
    }
  }
}
