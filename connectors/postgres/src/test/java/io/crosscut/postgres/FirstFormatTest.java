package io.crosscut.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.Position;
import io.crosscut.externalclient.PositionDependency;
import io.crosscut.platform.codec.ByteWriter;
import io.crosscut.postgres.wal.WalPosition;
import io.crosscut.postgres.wal.WalPosition.Probe;
import io.crosscut.postgresclient.PostgresTokens;
import io.crosscut.servers.postgres.PostgresCluster;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The markers and tokens that name no run of a server. */
@Timeout(600)
class FirstFormatTest {
  @TempDir Path directory;

  @Test
  void backupContinuesFromAMarkerOfFormat1AndAcceptsTokensWithoutARun() throws Exception {
    try (PostgresCluster cluster = PostgresCluster.startServer(directory);
        TestBackup backup = new TestBackup(cluster, directory)) {
      cluster.getPrimary().executeSql("CREATE TABLE payment (id int)");
      backup.seedSource();
      Probe probe = WalPosition.decodeMarker(backup.proposeMarker()).probe();
      ByteWriter bytes =
          new ByteWriter()
              .writeByte(1)
              .writeVarLong(probe.endLsn())
              .writeLong(probe.systemIdentifier())
              .writeVarLong(probe.timeline())
              .writeVarLong(0)
              .writeLong(probe.nonce())
              .writeByte(0);
      backup.saveCut(
          new Marker(1, List.of(new Position(Arrays.copyOf(bytes.getArray(), bytes.getSize())))));
      backup.replaceAgent();
      cluster.getPrimary().executeSql("INSERT INTO payment VALUES (1)");
      Marker proposal = backup.proposeMarker();
      long streamId = PostgresTokens.computeStreamId(probe.systemIdentifier());

      assertThat(
              backup
                  .source
                  .extendMarker(
                      proposal,
                      List.of(
                          new PositionDependency(streamId, probe.timeline(), probe.endLsn()),
                          new PositionDependency(streamId, 0, probe.endLsn())))
                  .missing())
          .isEmpty();
      assertThat(
              backup.startCopy(backup.saveCut(proposal)).queryValue("SELECT sum(id) FROM payment"))
          .isEqualTo("1");
    }
  }
}
