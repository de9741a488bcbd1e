package io.crosscut.systemtests;

import static io.crosscut.systemtests.CrosscutProcess.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.client.CausalContext;
import io.crosscut.client.CausalToken;
import io.crosscut.standin.ServiceDirectories;
import io.crosscut.standinclient.StandinClient;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** The commands count the writes whose dependencies the backup cannot check (rule 22). */
class UntrackedStatusTest extends OperatorTestBase {
  private static final String TOPIC = "payments";

  @Test
  void onlyTheWriteAfterAnIncompleteTokenIsUntracked() throws Exception {
    createCluster(Map.of(TOPIC, 1), 100);
    startStoppedNodes();
    try (StandinClient client =
        new StandinClient(ServiceDirectories.fromConfig(cluster.getConfig()))) {
      CausalContext context = client.getCausalContext();
      for (int index = 0; index < 20; index++) {
        client.getDatabase().put("row-" + index, new byte[1]).join();
        client.getQueue().publish(TOPIC, "row-" + index, new byte[1]).join();
      }
      runCommand("wait", "--timeout=3m", "--token=" + context.exportToken()).requireSuccess();
      assertThat(readUntrackedStatus().required("cut_count").asLong()).isZero();
      assertThat(readUntrackedStatus().required("write_counts")).isEmpty();

      CausalToken token = CausalToken.parse(context.exportToken());
      context.importToken(
          new CausalToken(token.clusterId(), token.timeline(), token.timestamp()).encode());
      client.getDatabase().put("untracked", new byte[1]).join();
    }
    writeAndSaveRow("tracked");

    waitUntil(
        "the agent has reported its count",
        () -> readUntrackedStatus().required("write_counts").path(SOURCE).asLong(0) == 1);
    JsonNode status = readUntrackedStatus();
    assertThat(status.required("cut_count").asLong()).isOne();
    JsonNode cut = runCommand("cuts", "show", status.required("newest_epoch").asLong()).parseJson();
    assertThat(cut.required("untracked").asBoolean()).isTrue();
    assertThat(cut.required("untracked_write_count").asLong()).isOne();
    assertThat(cut.required("flagged").asBoolean()).isFalse();
  }

  private JsonNode readUntrackedStatus() {
    return runCommand("status").parseJson().required("untracked");
  }
}
