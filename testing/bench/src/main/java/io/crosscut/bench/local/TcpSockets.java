package io.crosscut.bench.local;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Reads a process's TCP sockets from {@code /proc}. */
public final class TcpSockets {
  private static final String STATE_ESTABLISHED = "01";
  private static final String STATE_LISTENING = "0A";
  private static final int LOCAL_ADDRESS_COLUMN = 1;
  private static final int REMOTE_ADDRESS_COLUMN = 2;
  private static final int STATE_COLUMN = 3;
  private static final int INODE_COLUMN = 9;

  private TcpSockets() {}

  /** Returns the peers' ports of the established connections. */
  public static Set<Integer> listRemotePorts(long pid) throws IOException {
    return listPorts(pid, STATE_ESTABLISHED, REMOTE_ADDRESS_COLUMN);
  }

  static Set<Integer> listListeningPorts(long pid) throws IOException {
    return listPorts(pid, STATE_LISTENING, LOCAL_ADDRESS_COLUMN);
  }

  private static Set<Integer> listPorts(long pid, String state, int addressColumn)
      throws IOException {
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
        String[] columns = line.strip().split("\\s+", -1);
        if (columns[STATE_COLUMN].equals(state)
            && descriptorTargets.contains("socket:[" + columns[INODE_COLUMN] + "]")) {
          String address = columns[addressColumn];
          ports.add(Integer.parseInt(address.substring(address.indexOf(':') + 1), 16));
        }
      }
    }
    return ports;
  }
}
