package io.crosscut.connector.source;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.UUID;
import org.junit.jupiter.api.Test;

class BlobObjectTest {
  @Test
  void formatsOnlyPrintableKeysAsText() {
    assertThat(formatKey("receipts/é 1".getBytes(UTF_8))).isEqualTo("'receipts/é 1'");
    assertThat(formatKey("a\n".getBytes(UTF_8))).isEqualTo("0x610a");
    assertThat(formatKey(new byte[] {'a', -1})).isEqualTo("0x61ff");
  }

  private static String formatKey(byte[] key) {
    return new BlobObject(0, key, new BlobReference(new UUID(0, 0), 0, new byte[0]), 0).formatKey();
  }
}
