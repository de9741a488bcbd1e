package io.crosscut.systemtests;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Reads a process's established TCP connections from {@code /proc}. */
final class TcpConnections {
  private static final String STATE_ESTABLISHED = "01";

  private TcpConnections() {}

  static Set<Integer> listRemotePorts(long pid) throws IOException {
    Path directory = Path.of("/proc", Long.toString(pid));
    Set<String> descriptorTargets = new HashSet<>();
    try (Stream<Path> descriptors = Files.list(directory.resolve("fd"))) {
      for (Path descriptor : descriptors.toList()) {
        try {
          descriptorTargets.add(Files.readSymbolicLink(descriptor).toString());
        } catch (NoSuchFileException _) {
          // The process has closed it.
        }
      }
    }
    Set<Integer> ports = new HashSet<>();
    for (Path table : List.of(directory.resolve("net/tcp"), directory.resolve("net/tcp6"))) {
      for (String line : Files.exists(table) ? Files.readAllLines(table) : List.<String>of()) {
        // The columns used are 2: remote address, 3: state, 9: inode.
        String[] columns = line.strip().split("\\s+", -1);
        if (columns[3].equals(STATE_ESTABLISHED)
            && descriptorTargets.contains("socket:[" + columns[9] + "]")) {
          ports.add(Integer.parseInt(columns[2].substring(columns[2].indexOf(':') + 1), 16));
        }
      }
    }
    return ports;
  }
}
