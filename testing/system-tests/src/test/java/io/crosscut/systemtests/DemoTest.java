package io.crosscut.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.platform.system.SystemDisk;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DemoTest {
  @Test
  @Tag("latency")
  void demoLosesTheRegionRestoresAndCleansUp(@TempDir Path directory) throws Exception {
    CrosscutProcess.Result result = CrosscutProcess.runCommand(directory, "demo").requireSuccess();

    assertThat(result.errorOutput()).isEmpty();
    assertThat(result.output())
        .contains(directory.toString(), "The primary region is lost")
        .containsPattern("newest cut \\d+, \\d+ ms old")
        .containsPattern("standby-\\d is lost too")
        .containsPattern("Restored +cut \\d+: [1-9][\\d,]* records")
        .containsPattern("Lost +the last \\d+ ms: [\\d,]+ acknowledged writes")
        .containsPattern("Dangling references +0\n");
    assertThat(CrosscutProcess.listProcessesUsing(directory)).isEmpty();
    assertThat(new SystemDisk().listNames(directory))
        .noneMatch(name -> name.startsWith("crosscut-"));
  }
}
