package io.crosscut.servers.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.platform.system.SystemDisk;
import io.crosscut.servers.postgres.PostgresCluster.Replication;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PostgresSupervisorTest {
  @TempDir Path directory;
  private PostgresCluster cluster;
  private PostgresSupervisor supervisor;

  @Test
  void everyCommitSurvivesAPauseARollbackAndARestartOfTheCluster() throws Exception {
    cluster = PostgresCluster.startCluster(directory, 2, Replication.SYNCHRONOUS);
    supervisor = new PostgresSupervisor(cluster);
    try (var _ = cluster;
        var _ = supervisor) {
      getServer(0).executeSql("CREATE TABLE payment (id int)");
      supervisor.saveImages(directory.resolve("images"));
      getServer(1).disconnectFromPrimary();
      getServer(0).executeSql("INSERT INTO payment VALUES (1)");

      supervisor.getProcess(0).pause();
      getServer(1).waitUntil(() -> supervisor.getPrimaryIndex() != 0);
      assertThat(supervisor.getPrimaryIndex()).isEqualTo(2);
      supervisor.getProcess(0).resume();
      insertAfterRejoin(2);

      supervisor.killServer(2);
      new SystemDisk().deleteRecursively(supervisor.getDataDirectory(2));
      supervisor.restoreImage(2, directory.resolve("images"));
      supervisor.startServer(2);
      insertAfterRejoin(4);

      supervisor.killServer(2);
      new SystemDisk().deleteRecursively(supervisor.getDataDirectory(2));
      supervisor.startServer(2);
      insertAfterRejoin(8);
    }

    try (var restarted = PostgresCluster.startCluster(directory, 2, Replication.SYNCHRONOUS)) {
      assertThat(restarted.getPrimary().queryValue("SELECT sum(id) FROM payment")).isEqualTo("15");
    }
  }

  private void insertAfterRejoin(int id) throws Exception {
    waitUntilJoined();
    getServer(supervisor.getPrimaryIndex()).executeSql("INSERT INTO payment VALUES (" + id + ")");
  }

  private void waitUntilJoined() throws IOException {
    // No fault hits this server, so its process can serve for the wait.
    getServer(1).waitUntil(supervisor::haveAllJoined);
  }

  private PostgresServer getServer(int index) {
    return cluster.listServers().get(index);
  }
}
