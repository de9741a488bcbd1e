package io.crosscut.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.connector.external.WaitSupport.MarkerContent;
import io.crosscut.connector.external.WaitSupport.Presence;
import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.Position;
import io.crosscut.externalclient.ItemDependency;
import io.crosscut.externalclient.PositionDependency;
import io.crosscut.platform.Address;
import io.crosscut.platform.InvalidKeyException;
import java.io.File;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class S3ConnectorTest {
  @Test
  void nodeWithoutTheDriversReadsTablesAndStoredPositions() throws Exception {
    List<URL> classPath = new ArrayList<>();
    for (String entry : System.getProperty("java.class.path").split(File.pathSeparator, -1)) {
      if (!entry.contains("awssdk") && !entry.contains("kafka-clients")) {
        classPath.add(Path.of(entry).toUri().toURL());
      }
    }
    try (URLClassLoader loader =
        new URLClassLoader(classPath.toArray(URL[]::new), ClassLoader.getPlatformClassLoader())) {
      assertThatThrownBy(() -> loader.loadClass("software.amazon.awssdk.services.s3.S3Client"))
          .isInstanceOf(ClassNotFoundException.class);
      Object node = loader.loadClass(Node.class.getName()).getConstructor().newInstance();

      assertThat(((Supplier<?>) node).get())
          .isEqualTo("journal 5, marker 3, all objects as of cut 7");
    }
  }

  @Test
  void positionProvesOnlyItsJournalPrefix() {
    MarkerContent content = new S3Connector().decodeContent(Node.MARKER);

    assertThat(content.findDependency(new PositionDependency(12, 0, 5)))
        .isEqualTo(Presence.PRESENT);
    assertThat(content.findDependency(new PositionDependency(12, 0, 6))).isEqualTo(Presence.ABSENT);
    assertThat(content.findDependency(new PositionDependency(13, 0, 5)))
        .isEqualTo(Presence.FOREIGN);
    assertThat(content.findDependency(new ItemDependency(11, "v 15 key")))
        .isEqualTo(Presence.UNKNOWN);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"s1:9000", "https://root:hunter2@s1", "https://s1/receipts", "http://a b"})
  void invalidEndpointIsRefusedWithoutBeingQuoted(String endpoint) {
    assertThatThrownBy(() -> Node.createConfig(endpoint).validateKeys())
        .isInstanceOf(InvalidKeyException.class)
        .hasMessageContaining("https://HOST")
        .hasMessageNotContaining("hunter2");
  }

  /** Does what a coordinator or a command does with the connector. */
  public static final class Node implements Supplier<String> {
    /** Literal bytes of format 1, which every later release must read. */
    static final Marker MARKER =
        new Marker(
            9,
            List.of(
                new Position(
                    HexFormat.of()
                        .parseHex(("01" + "%016x".repeat(7)).formatted(3, 4, 5, 16, 7, 11, 12)))));

    static S3Config createConfig(String endpoint) {
      return new S3Config(
          "objects",
          "p1",
          "receipts",
          List.of(endpoint),
          "us-east-1",
          Path.of("credentials"),
          null,
          List.of(new Address("k1", 9092)),
          null,
          null,
          null,
          null,
          null);
    }

    @Override
    public String get() {
      S3Config config = createConfig("https://s1:9000");
      config.validateKeys();
      new S3Source(config).close();
      var _ =
          new S3Connector().decodeContent(MARKER).findDependency(new PositionDependency(12, 0, 5));
      return new S3Connector().describePosition(MARKER.positions().getFirst());
    }
  }
}
