package io.crosscut.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.bench.local.LocalCluster;
import io.crosscut.platform.system.PortReservation;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.ConfigFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Unpacks the clusters that earlier releases have written. */
final class StoredArchives {
  private static final Pattern ADDRESS = Pattern.compile("127\\.0\\.0\\.1:\\d+");

  private StoredArchives() {}

  /** Extracts the test resource {@code archive} into {@code directory}. */
  static void extractArchive(String archive, Path directory) throws Exception {
    Process extraction =
        new ProcessBuilder(
                "tar", "-xf", "src/test/resources/" + archive, "-C", directory.toString())
            .inheritIO()
            .start();
    assertThat(extraction.waitFor()).isZero();
  }

  /** Replaces each address by the same one in all {@code clusters}, and returns the last file. */
  static ClusterConfig assignFreePorts(Path... clusters) throws IOException {
    Map<String, String> replacements = new HashMap<>();
    try (PortReservation ports = new PortReservation()) {
      for (Path cluster : clusters) {
        Path file = LocalCluster.getConfigFile(cluster);
        StringBuilder text = new StringBuilder();
        Matcher addresses = ADDRESS.matcher(Files.readString(file));
        while (addresses.find()) {
          if (!replacements.containsKey(addresses.group())) {
            replacements.put(addresses.group(), ports.allocateAddress().toString());
            // The spare of an agent takes the port after its http_address.
            var _ = ports.allocateAddress();
          }
          addresses.appendReplacement(text, replacements.get(addresses.group()));
        }
        // Concurrent runs of this test have one cluster id, and so the same default directory.
        Files.writeString(file, "control_directory = 'control'\n" + addresses.appendTail(text));
      }
    }
    return ConfigFiles.read(LocalCluster.getConfigFile(clusters[clusters.length - 1]));
  }
}
