package io.crosscut.agent.election;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * What distinguishes an agent's host from its clones (rule 18).
 *
 * @param macAddresses the permanent addresses of its network devices; empty in most containers
 */
public record HostIdentity(String hostName, List<String> macAddresses) {
  /** NET_ADDR_PERM, as opposed to a random or configured address. */
  private static final String PERMANENT_ASSIGN_TYPE = "0";

  /** Bounds the size of a claim. */
  private static final int MAX_ADDRESS_COUNT = 8;

  /** Reads the identity from {@code proc} and {@code sys} in {@code rootDirectory}. */
  public static HostIdentity readIdentity(Path rootDirectory) throws IOException {
    // InetAddress would wait for DNS.
    return new HostIdentity(
        Files.readString(rootDirectory.resolve("proc/sys/kernel/hostname")).strip(),
        readMacAddresses(rootDirectory.resolve("sys/class/net")));
  }

  private static List<String> readMacAddresses(Path netDirectory) {
    try (Stream<Path> interfaces = Files.list(netDirectory)) {
      return interfaces
          .sorted()
          .filter(directory -> Files.exists(directory.resolve("device")))
          .flatMap(HostIdentity::readPermanentAddress)
          .distinct()
          .limit(MAX_ADDRESS_COUNT)
          .toList();
    } catch (IOException sysfsUnavailable) {
      return List.of();
    }
  }

  private static Stream<String> readPermanentAddress(Path interfaceDirectory) {
    try {
      String assignType = Files.readString(interfaceDirectory.resolve("addr_assign_type")).strip();
      String address = Files.readString(interfaceDirectory.resolve("address")).strip();
      return assignType.equals(PERMANENT_ASSIGN_TYPE) && !address.isEmpty()
          ? Stream.of(address)
          : Stream.empty();
    } catch (IOException interfaceRemoved) {
      return Stream.empty();
    }
  }
}
