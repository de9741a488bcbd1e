package io.crosscut.example.payments;

import io.crosscut.client.wait.SavedCutClient;
import io.crosscut.standinclient.ServiceDirectory;
import io.crosscut.standinclient.StandinClient;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import tools.jackson.databind.JsonNode;
import tools.jackson.dataformat.toml.TomlMapper;

/** Creates the clients from the parts of {@code crosscut.toml} that an application needs. */
final class ClusterFile {
  private final Path file;
  private final JsonNode root;
  private final UUID clusterId;

  ClusterFile(Path file) {
    this.file = file;
    root = new TomlMapper().readTree(file);
    clusterId = UUID.fromString(root.required("cluster_id").asString());
  }

  UUID getClusterId() {
    return clusterId;
  }

  int getTimeline() {
    return root.path("timeline").asInt(1);
  }

  /** One client serves all threads of a process, so tokens pass between them by themselves. */
  StandinClient createServiceClient() {
    Map<String, InetSocketAddress> addressesByStream = new HashMap<>();
    for (JsonNode standin : root.required("standin")) {
      URI address = URI.create("tcp://" + standin.required("address").asString());
      for (JsonNode stream : standin.required("streams")) {
        addressesByStream.put(
            stream.asString(),
            InetSocketAddress.createUnresolved(address.getHost(), address.getPort()));
      }
    }
    return new StandinClient(new ServiceDirectory(clusterId, getTimeline(), addressesByStream));
  }

  SavedCutClient createSavedCutClient() throws IOException {
    Path tlsDirectory = file.resolveSibling(root.at("/tls/directory").asString("tls"));
    return new SavedCutClient(
        clusterId, root.findValuesAsString("wait_address"), tlsDirectory.resolve("trust.pem"));
  }
}
