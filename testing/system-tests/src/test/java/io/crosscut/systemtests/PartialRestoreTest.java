package io.crosscut.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.admin.CatalogClient;
import io.crosscut.admin.process.Signal;
import io.crosscut.bench.local.ClusterPlan;
import io.crosscut.bench.local.HostCounts;
import io.crosscut.connector.audit.DumpSupport.DumpOptions;
import io.crosscut.standin.DataDump;
import io.crosscut.standin.ServiceDirectories;
import io.crosscut.standinclient.StandinClient;
import io.crosscut.systemtests.CrosscutProcess.Result;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Compares {@code restore --stream} and {@code --key-prefix} with that part of a whole restore. */
class PartialRestoreTest extends OperatorTestBase {
  private static final int BLOB_BYTES = 2_000_000;

  private long epoch;

  @Test
  void restoresOnlyTheSelectedDataWithItsTransfers() throws Exception {
    workspace = CrosscutProcess.createWorkspace(directory.resolve("cluster"));
    cluster =
        workspace.createCluster(
            new ClusterPlan(
                2,
                Map.of("orders", 2),
                1,
                new HostCounts(2, 1, 1),
                null,
                ClusterPlan.createDefault().link(),
                100),
            true);
    startStoppedNodes();
    writeTenants();
    restoreCut("whole").requireSuccess();

    restoreCut("shard", "--stream=db/1,queue/orders/1", "--read-back").requireSuccess();
    assertThat(dumpDirectory("shard", Set.of(), ""))
        .isEqualTo(dumpDirectory("whole", Set.of("db/1", "queue/orders/1"), ""))
        .contains("\"a/committed/1\"", "\"b/committed/1\"", "\"message\"", "\"group_offset\"")
        .doesNotContain("undecided");

    JsonNode report = restoreCut("tenant", "--key-prefix=a/", "--read-back").parseJson();
    assertThat(dumpDirectory("tenant", Set.of(), ""))
        .isEqualTo(dumpDirectory("whole", Set.of("db/0", "db/1", "objects/0"), "a/"))
        .contains("\"a/committed/1\"", "\"a/blob\"");
    assertThat(report.required("bytes").asLong()).isBetween((long) BLOB_BYTES, 2L * BLOB_BYTES);

    for (List<String> options :
        List.of(List.of("--stream=db/2"), List.of("--stream=queue/orders/0", "--key-prefix=a/"))) {
      assertThat(restoreCut("refused", options.toArray(String[]::new)).exitCode()).isEqualTo(2);
      assertThat(directory.resolve("refused")).doesNotExist();
    }

    cluster = workspace.openRestoredCluster(directory.resolve("tenant"));
    startStoppedNodes();
    try (StandinClient client =
        new StandinClient(ServiceDirectories.fromConfig(cluster.getConfig()))) {
      assertThat(client.getDatabase().get("a/row-1").join()).isPresent();
      assertThat(client.getDatabase().get("b/row-1").join()).isEmpty();
    }
  }

  /** Leaves transfers on shard 1 in doubt, whose decisions another source has. */
  private void writeTenants() throws Exception {
    byte[] blob = new byte[BLOB_BYTES];
    new Random(1).nextBytes(blob);
    try (StandinClient client =
            new StandinClient(ServiceDirectories.fromConfig(cluster.getConfig()));
        CatalogClient catalog = new CatalogClient(cluster.getConfig())) {
      for (String tenant : List.of("a/", "b/")) {
        client.getObjectStore().put(tenant + "blob", blob).join();
        client.getObjectStore().put(tenant + "deleted", new byte[1]).join();
        client.getObjectStore().delete(tenant + "deleted").join();
        for (int index = 0; index < 20; index++) {
          client.getDatabase().put(tenant + "row-" + index, new byte[index]).join();
          client.getQueue().publish("orders", index % 2, tenant + index, new byte[1]).join();
        }
        client.getDatabase().delete(tenant + "row-0").join();
      }
      client.getQueue().commitOffset("orders", 1, "billing", 3).join();
      List<ManualTransaction> committed =
          Stream.of("a/committed", "b/committed")
              .map(name -> new ManualTransaction(cluster.getConfig(), name))
              .toList();
      for (ManualTransaction transaction : committed) {
        transaction.prepareShards(1);
      }
      ManualTransaction undecided = new ManualTransaction(cluster.getConfig(), "a/undecided");
      undecided.prepareShards(1);
      cluster.sendSignal(listNodesNamed("database-1"), Signal.STOP);
      epoch = Math.max(client.getCausalContext().getTimestamp().epoch(), undecided.getEpoch());
      for (ManualTransaction transaction : committed) {
        transaction.prepareShards(0);
        transaction.decideCommit(1);
        epoch = Math.max(epoch, transaction.getEpoch());
      }
      CrosscutProcess.awaitSavedCut(catalog, epoch);
    }
  }

  private Result restoreCut(String outputName, String... options) {
    return runCommand(
        Stream.concat(
                Stream.of("restore", "--cut=" + epoch, "--output=" + directory.resolve(outputName)),
                Stream.of(options))
            .toArray());
  }

  private String dumpDirectory(String name, Set<String> streams, String keyPrefix)
      throws IOException {
    Path dataDirectory = directory.resolve(name);
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    DataDump.writeJsonLines(dataDirectory, new DumpOptions(false, streams, keyPrefix), output);
    return output.toString(StandardCharsets.UTF_8);
  }
}
