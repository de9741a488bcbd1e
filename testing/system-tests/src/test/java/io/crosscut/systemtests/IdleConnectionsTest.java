package io.crosscut.systemtests;

import static io.crosscut.systemtests.CrosscutProcess.awaitSavedCut;
import static io.crosscut.systemtests.CrosscutProcess.listProcessesUsing;
import static io.crosscut.systemtests.CrosscutProcess.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.admin.CatalogClient;
import io.crosscut.bench.local.Workspace;
import io.crosscut.client.wait.SavedCutClient;
import io.crosscut.platform.Address;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.NodeConfig.StandbyConfig;
import io.crosscut.protocol.tls.TlsDirectory;
import io.crosscut.standin.ServiceDirectories;
import io.crosscut.standin.StandinConfig;
import io.crosscut.standinclient.StandinClient;
import java.io.IOException;
import java.net.ConnectException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each listener gets more idle connections than its process has file descriptors. */
class IdleConnectionsTest {
  private static final int FILE_LIMIT = 1024;
  private static final int CONNECTION_COUNT = 1100;

  @TempDir Path scratchDirectory;

  @Test
  void nodesKeepSpareDescriptorsAndAdmitRealPeers() throws Exception {
    Path directory = scratchDirectory.resolve("cluster");
    List<Socket> sockets = new ArrayList<>();
    try (Workspace workspace = CrosscutProcess.createWorkspace(directory)) {
      ClusterConfig config = workspace.createCluster(SampleData.PLAN, true).getConfig();
      try {
        List<String> wrapper = List.of("prlimit", "--nofile=" + FILE_LIMIT);
        new CrosscutProcess(wrapper, scratchDirectory, "local", "up", "--dir", directory)
            .awaitResult()
            .requireSuccess();
        List<ProcessHandle> processes = listProcessesUsing(directory);
        StandbyConfig standby = config.standbys().getFirst();
        // A node opens this listener 2 s after its start, which can follow 'local up'.
        CrosscutProcess.waitUntil("http_address listens", () -> isListening(standby.httpAddress()));

        for (Address address :
            List.of(
                config.coordinators().getFirst().address(),
                config.listSources(StandinConfig.class).getFirst().address(),
                standby.address(),
                standby.waitAddress(),
                standby.httpAddress())) {
          for (int index = 0; index < CONNECTION_COUNT; index++) {
            sockets.add(new Socket(address.host(), address.port()));
          }
        }

        assertThat(processes)
            .allSatisfy(
                process -> assertThat(countOpenFiles(process)).isLessThan(FILE_LIMIT - 100));
        useEveryListener(config, standby);
        CrosscutProcess.assertRunningOrReplaced(processes, directory);
      } finally {
        for (Socket socket : sockets) {
          socket.close();
        }
        runCommand(scratchDirectory, "local", "down", "--dir", directory);
      }
    }
  }

  private static void useEveryListener(ClusterConfig config, StandbyConfig standby)
      throws Exception {
    URI health = URI.create("http://" + standby.httpAddress() + "/health/live");
    try (var response = health.toURL().openStream();
        StandinClient client = new StandinClient(ServiceDirectories.fromConfig(config));
        CatalogClient catalog = new CatalogClient(config)) {
      assertThat(response).isNotEmpty();
      client.getDatabase().put(0, "key", new byte[1]).get();
      awaitSavedCut(catalog, client.getCausalContext().getTimestamp().epoch());
      new SavedCutClient(
              config.clusterId(),
              List.of(standby.waitAddress().toString()),
              new TlsDirectory(config.getTlsDirectory()).getTrustFile())
          .awaitSaved(client.getCausalContext().exportToken(), Duration.ofMinutes(1));
    }
  }

  private static boolean isListening(Address address) throws IOException {
    try {
      new Socket(address.host(), address.port()).close();
      return true;
    } catch (ConnectException e) {
      return false;
    }
  }

  private static int countOpenFiles(ProcessHandle process) throws Exception {
    return new SystemDisk().listNames(Path.of("/proc/" + process.pid() + "/fd")).size();
  }
}
