package io.crosscut.s3client;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.externalclient.DependencyToken;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/**
 * Pins the formats that docs/reference/s3.md specifies, which other releases and languages share.
 */
class FormatsTest {
  private static final String EMPTY_TOKEN_HEX = "d000ca70baae";

  @Test
  void journalEntryHasItsSpecifiedBytes() {
    String itemId = new VersionReference("a b", "v1", 7).formatItemId();
    JournalEntry entry =
        new JournalEntry(JournalEntry.Kind.WRITE, DependencyToken.EMPTY, List.of(itemId));
    byte[] bytes =
        HexFormat.of()
            .parseHex("01" + "00000006" + EMPTY_TOKEN_HEX + "00000008" + "7631203720612062");

    assertThat(entry.encodeEntry()).isEqualTo(bytes);
    assertThat(JournalEntry.decodeEntry(bytes)).contains(entry);
    assertThat(JournalEntry.decodeEntry(Arrays.copyOf(bytes, bytes.length - 1))).isEmpty();
    assertThat(VersionReference.parseItemId(itemId)).contains(new VersionReference("a b", "v1", 7));
  }

  @Test
  void metadataTokenIsValidOnlyForItsKey() {
    Map<String, String> metadata = Map.of("crosscut-token", "77e5f281.0ADKcLqu");

    assertThat(MetadataToken.addToken("receipts", "a", Map.of(), DependencyToken.EMPTY))
        .isEqualTo(metadata);
    assertThat(MetadataToken.readToken("receipts", "a", metadata)).isEqualTo(DependencyToken.EMPTY);
    assertThat(MetadataToken.readToken("receipts", "b", metadata)).isEqualTo(MetadataToken.UNKNOWN);
  }
}
