package io.crosscut.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Steps without which a procedure of the manual does not work. */
class DocumentedProceduresTest {
  /** A standby cannot listen on the {@code wait_address} of the host that it replaces. */
  @Test
  void replacementOfAStandbyChangesItsWaitAddress() throws IOException {
    String section =
        Stream.of(Files.readString(Path.of("../../docs/guides/topology.md")).split("\n## ", -1))
            .filter(text -> text.startsWith("Replacing a standby"))
            .findFirst()
            .orElseThrow();

    assertThat(section)
        .as("keys that the replacement of a standby changes")
        .contains("wait_address");
  }

  @Test
  void clientManualNamesExistingArtifactsAndClasses() throws Exception {
    String manual = Files.readString(Path.of("../../docs/guides/client.md"));
    StringBuilder modulePoms = new StringBuilder();
    for (String module :
        findMatches("(?<=<module>)[^<]+", Files.readString(Path.of("../../pom.xml")))) {
      modulePoms.append(Files.readString(Path.of("../..", module, "pom.xml")));
    }

    assertThat(findMatches("(?<=`)crosscut-[a-z-]+(?=`)", manual))
        .isNotEmpty()
        .isSubsetOf(findMatches("(?<=\n  <artifactId>)[^<]+", modulePoms.toString()));
    assertThat(findMatches("io\\.crosscut\\.[a-z.]+[A-Z]\\w+", manual))
        .isNotEmpty()
        .allSatisfy(name -> assertThat(Class.forName(name)).isPublic());
  }

  @Test
  void prometheusExampleSendsItsAlerts() {
    assertThat(Path.of("../../packaging/prometheus/prometheus.yml"))
        .content()
        .as("receiver of the example's alerts")
        .contains("alertmanagers:");
  }

  private static List<String> findMatches(String regex, String text) {
    return Pattern.compile(regex).matcher(text).results().map(MatchResult::group).toList();
  }
}
