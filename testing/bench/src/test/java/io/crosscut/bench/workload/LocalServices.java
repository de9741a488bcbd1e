package io.crosscut.bench.workload;

import io.crosscut.platform.system.PortReservation;
import io.crosscut.platform.system.SystemClock;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.standin.ServiceDirectories;
import io.crosscut.standin.StandinConfig;
import io.crosscut.standin.StandinConnector;
import io.crosscut.standin.StandinServer;
import io.crosscut.standin.StandinSource;
import io.crosscut.standinclient.ServiceDirectory;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One stand-in server of each service in this JVM, with the streams of a workload. */
final class LocalServices implements Closeable {
  private final PortReservation ports = new PortReservation();
  private final ClusterConfig config;
  private final Map<String, StandinServer> servers = new HashMap<>();

  LocalServices(Workload workload, Path directory) throws IOException {
    Workload.TopologySpec topology = workload.getTopology();
    Map<String, Stream<String>> streamsByService = new LinkedHashMap<>();
    streamsByService.put("objects", listStreams("objects/", topology.getObjectPartitions()));
    streamsByService.put("database", listStreams("db/", topology.getDbShards()));
    streamsByService.put(
        "queue",
        topology.topics().entrySet().stream()
            .flatMap(topic -> listStreams("queue/" + topic.getKey() + "/", topic.getValue())));
    List<StandinConfig> standins = new ArrayList<>();
    for (Map.Entry<String, Stream<String>> service : streamsByService.entrySet()) {
      standins.add(
          new StandinConfig(
              service.getKey(),
              service.getKey(),
              ports.allocateAddress(),
              directory.resolve(service.getKey()),
              service.getValue().toList(),
              null));
    }
    config =
        new ClusterConfig(
            UUID.randomUUID(),
            null,
            null,
            null,
            null,
            directory.resolve("control"),
            List.of(),
            List.of(),
            standins,
            List.of(),
            null,
            /* tls= */ null);
    for (StandinConfig standin : standins) {
      startServer(standin.name());
    }
  }

  List<StandinConfig> getStandins() {
    return config.listSources(StandinConfig.class);
  }

  ServiceDirectory getDirectory() {
    return ServiceDirectories.fromConfig(config);
  }

  StandinSource openSource(String name) throws IOException {
    return new StandinConnector()
        .createSource(() -> config, name, new SystemClock(), new SystemDisk());
  }

  void startServer(String name) throws IOException {
    servers.put(name, StandinServer.start(config, name, new SystemClock(), new SystemDisk()));
  }

  void stopServer(String name) throws IOException {
    servers.remove(name).close();
  }

  @Override
  public void close() throws IOException {
    for (StandinServer server : servers.values()) {
      server.close();
    }
    ports.close();
  }

  private static Stream<String> listStreams(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(index -> prefix + index);
  }
}
