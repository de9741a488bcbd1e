package io.crosscut.agent.spare;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class AgentWatchdogTest {
  @Test
  void tellsABusyProcessFromAStoppedAndAnEndedOne() throws Exception {
    Process process = new ProcessBuilder("sh", "-c", "while :; do :; done").start();
    try {
      while (!AgentWatchdog.hasRunnableThread(process.pid())) {
        Thread.sleep(1);
      }
      assertThat(new ProcessBuilder("sh", "-c", "kill -STOP " + process.pid()).start().waitFor())
          .isZero();
      while (AgentWatchdog.hasRunnableThread(process.pid())) {
        Thread.sleep(1);
      }
      assertThat(process.isAlive()).isTrue();
    } finally {
      process.destroyForcibly().waitFor();
    }
    assertThat(AgentWatchdog.hasRunnableThread(process.pid())).isFalse();
  }
}
