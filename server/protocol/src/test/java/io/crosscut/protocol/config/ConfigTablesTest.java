package io.crosscut.protocol.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

class ConfigTablesTest {
  @ParameterizedTest
  @ValueSource(strings = {"ledger", "public.ledger", "a = b", "it's \"quoted\"]", "größe"})
  void writtenTablesOfAConnectorHaveTheSameValues(String key) {
    Map<String, Integer> limits = Map.of("row_count", 1);
    JsonNode root =
        TomlFiles.MAPPER.valueToTree(
            Map.of(
                "connector",
                List.of(
                    Map.of(
                        "tables",
                        Map.of(key, limits),
                        "arrays",
                        Map.of(key, List.of(limits)),
                        "columns",
                        Map.of(key, List.of())))));
    StringBuilder text = new StringBuilder();

    ConfigFiles.appendTable(text, "", root);

    assertThat(TomlFiles.MAPPER.readTree(text.toString())).isEqualTo(root);
  }
}
