package io.crosscut.connector;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.connector.source.SourceTopology;
import io.crosscut.platform.UsageException;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConnectorsTest {
  @Test
  void ordersConnectorsByTableNameWhateverTheClassPath() {
    assertThat(
            Connectors.loadConnectors(
                List.of(createConnector("s3", "objects"), createConnector("kafka", "topics"))))
        .extracting(Connector::getTableName)
        .containsExactly("kafka", "s3");
  }

  @ParameterizedTest
  @CsvSource({"s3, buckets, table [[s3]]", "minio, objects, service 'objects'"})
  void refusesTwoConnectorsWithTheSameName(String tableName, String service, String expectedName) {
    List<Connector> connectors =
        List.of(createConnector("s3", "objects"), createConnector(tableName, service));

    assertThatThrownBy(() -> Connectors.loadConnectors(connectors))
        .isInstanceOf(UsageException.class)
        .hasMessageContaining("both define " + expectedName);
  }

  @Test
  void namesAConnectorThatCannotBeLoaded() {
    Iterable<Connector> providers =
        () -> {
          throw new NoClassDefFoundError("org/postgresql/Driver");
        };

    assertThatThrownBy(() -> Connectors.loadConnectors(providers))
        .isInstanceOf(UsageException.class)
        .hasMessageContainingAll("org/postgresql/Driver", "replace or remove its jar");
  }

  @Test
  void namesTheServiceOfASavedSourceWithoutAConnector() {
    assertThatThrownBy(
            () -> Connectors.getBySource(new SourceTopology("ledger", "postgres", List.of("wal"))))
        .isInstanceOf(UsageException.class)
        .hasMessageContainingAll("'ledger'", "'postgres'", "no connector is installed");
  }

  private static Connector createConnector(String tableName, String service) {
    return (Connector)
        Proxy.newProxyInstance(
            Connector.class.getClassLoader(),
            new Class<?>[] {Connector.class},
            (_, method, _) ->
                method.getName().equals("getTableName") ? tableName : Set.of(service));
  }
}
