package io.crosscut.standin;

import static io.crosscut.standin.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.SourceReplacedException;
import io.crosscut.standin.log.ControlBlock;
import io.crosscut.standin.log.ControlBlock.Field;
import io.crosscut.standin.log.MappedControlBlockDirectory;
import io.crosscut.standinclient.StandinClient;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A cleaner empties {@code /dev/shm} while the service runs. */
@Timeout(120)
final class DeletedControlBlockTest {
  @TempDir Path directory;

  @Test
  void agentPlacesMarkersAgainWithoutARestartOfTheService() throws Exception {
    try (TestCluster cluster = new TestCluster(directory).startServers("db-0")) {
      StandinClient client = cluster.createClient();
      StandinSource source = cluster.openSource("db-0");
      Marker first = source.placeMarker(10, null);

      cluster.disk.deleteRecursively(cluster.config.getControlDirectory());
      assertThatThrownBy(() -> source.placeMarker(11, first))
          .isInstanceOf(SourceReplacedException.class);
      client.getDatabase().put(0, "key", new byte[1]).get();
      waitUntil(source::isReady);

      assertThat(source.placeMarker(20, first).positions()).isNotEqualTo(first.positions());
      client.getDatabase().get(0, "key").get();
      assertThat(client.getCausalContext().getTimestamp().epoch()).isEqualTo(21);
    }
  }

  @Test
  void repairLosesNoConcurrentStore() throws Exception {
    MappedControlBlockDirectory blocks = new MappedControlBlockDirectory(directory);
    ControlBlock block = blocks.openOrCreateBlock("db.boot");
    AtomicBoolean isDone = new AtomicBoolean();
    CompletableFuture<Long> storeCount =
        CompletableFuture.supplyAsync(
            () -> {
              long count = 0;
              for (; !isDone.get(); count++) {
                block.store(Field.COMMITTED_POSITION, block.load(Field.COMMITTED_POSITION) + 1);
              }
              return count;
            },
            task -> Thread.ofPlatform().daemon().start(task));

    for (int index = 0; index < 500; index++) {
      blocks.deleteBlock("db.boot");
      while (!block.isCurrent()) {
        block.repairDeletedName();
      }
    }
    isDone.set(true);

    long expectedCount = storeCount.get();
    assertThat(blocks.findBlock("db.boot").orElseThrow().load(Field.COMMITTED_POSITION))
        .isEqualTo(expectedCount);
  }
}
