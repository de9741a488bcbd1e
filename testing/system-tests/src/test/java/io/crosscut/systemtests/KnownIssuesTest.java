package io.crosscut.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class KnownIssuesTest {
  private static final Path ROOT = Path.of("../..");
  private static final Pattern BUG_ID = Pattern.compile("KB\\d+");
  private static final Pattern ANNOTATION = Pattern.compile("@KnownBug\\(\\s*ids =[^=]*");

  @Test
  void pageListsExactlyTheBugsWithAnExpectedFailure() throws IOException {
    Set<String> testedIds = new TreeSet<>();
    for (String name : List.of("client", "connectors", "server", "testing", "tools")) {
      // Bounded, because other modules may be writing to their output directories.
      try (Stream<Path> directories =
          Files.find(
              ROOT.resolve(name),
              name.equals("client") ? 1 : 2,
              (path, _) -> path.endsWith("src"))) {
        for (Path directory : directories.toList()) {
          testedIds.addAll(readAnnotatedIds(directory));
        }
      }
    }
    String page = Files.readString(ROOT.resolve("docs/known-issues.md"));
    assertThat(findIds(page.substring(0, page.indexOf("## Without a test"))))
        .containsExactlyInAnyOrderElementsOf(testedIds);
  }

  private static Set<String> readAnnotatedIds(Path directory) throws IOException {
    Set<String> ids = new TreeSet<>();
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path file : paths.filter(path -> path.toString().endsWith("Test.java")).toList()) {
        ANNOTATION
            .matcher(Files.readString(file))
            .results()
            .forEach(match -> ids.addAll(findIds(match.group())));
      }
    }
    return ids;
  }

  private static Set<String> findIds(String text) {
    return BUG_ID.matcher(text).results().map(match -> match.group()).collect(Collectors.toSet());
  }
}
