package io.crosscut.externalclient;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class DependencyTokenTest {
  private static final Path VECTOR_FILE =
      Path.of("../../docs/reference/dependency-token-vectors.tsv");

  @Test
  void computesTheStreamIdsOfTheVectors() throws IOException {
    for (List<String> fields : readVectors("stream")) {
      assertThat(StreamIds.computeStreamId(fields.subList(1, fields.size()).toArray(String[]::new)))
          .isEqualTo(Long.parseUnsignedLong(fields.get(0), 16));
    }
  }

  @Test
  void encodesAndDecodesTheValidVectors() throws IOException {
    for (List<String> fields : readVectors("valid")) {
      List<ExternalDependency> expected =
          fields.stream().skip(2).map(DependencyTokenTest::parseDependency).toList();
      boolean isComplete = fields.get(1).equals("complete");
      DependencyToken decoded = DependencyToken.decodeText(fields.get(0) + "\r\n");
      assertThat(decoded.dependencies()).isEqualTo(expected);
      assertThat(decoded.isComplete()).isEqualTo(isComplete);

      List<ExternalDependency> reversed = new ArrayList<>(expected);
      Collections.reverse(reversed);
      assertThat(new DependencyToken(reversed, isComplete).encodeText()).isEqualTo(fields.get(0));
    }
  }

  @Test
  void refusesTheInvalidVectorsWithTheirCause() throws IOException {
    for (List<String> fields : readVectors("invalid")) {
      assertThatThrownBy(() -> DependencyToken.decodeText(fields.get(0)))
          .isInstanceOf(InvalidDependencyTokenException.class)
          .hasMessageContaining(fields.get(1));
    }
  }

  @Test
  void keepsTheHighestPositionOfEachHistory() {
    PositionDependency highest = new PositionDependency(1, 1, 9);
    PositionDependency otherHistory = new PositionDependency(1, 2, 3);
    assertThat(
            DependencyToken.createToken(
                    List.of(otherHistory, highest, new PositionDependency(1, 1, 5), highest))
                .dependencies())
        .containsExactly(highest, otherHistory);
  }

  private static ExternalDependency parseDependency(String field) {
    String[] words = field.split(" ", 3);
    long streamId = Long.parseUnsignedLong(words[1], 16);
    if (words[0].equals("item")) {
      return new ItemDependency(streamId, words[2]);
    }
    String[] numbers = words[2].split(" ", 2);
    return new PositionDependency(streamId, Long.parseLong(numbers[0]), Long.parseLong(numbers[1]));
  }

  private static List<List<String>> readVectors(String kind) throws IOException {
    List<List<String>> vectors =
        Files.readAllLines(VECTOR_FILE).stream()
            .filter(line -> line.startsWith(kind + "\t"))
            .map(line -> List.of(line.substring(kind.length() + 1).split("\t", -1)))
            .toList();
    assertThat(vectors).isNotEmpty();
    return vectors;
  }
}
