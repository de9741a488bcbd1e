package io.crosscut.platform.system;

import io.crosscut.platform.Address;
import io.crosscut.platform.UsageException;
import java.io.Closeable;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Allocates free loopback ports for nodes that will bind them later.
 *
 * <p>The ports lie below the kernel's ephemeral range, so no outgoing connection takes one. They
 * come in blocks, and this object listens on the first port of each of its blocks until it is
 * closed, so concurrent reservations never overlap. Afterwards a block stays taken for as long as
 * one of its nodes listens. The block of a stopped cluster is free, so independent users of one
 * machine set {@code CROSSCUT_LOOPBACK_ADDRESS} to different addresses.
 */
public final class PortReservation implements Closeable {
  private static final String HOST =
      System.getenv().getOrDefault("CROSSCUT_LOOPBACK_ADDRESS", "127.0.0.1");
  private static final int LOWEST_PORT = 10_000;
  private static final int BLOCK_SIZE = 32;
  private static final int MIN_BLOCK_COUNT = 192;
  private static final Path EPHEMERAL_RANGE_FILE =
      Path.of("/proc/sys/net/ipv4/ip_local_port_range");
  private static final int DEFAULT_FIRST_EPHEMERAL_PORT = 32_768;

  private final List<ServerSocket> blockLocks = new ArrayList<>();
  private final Deque<Integer> unusedPorts = new ArrayDeque<>();

  public Address allocateAddress() throws IOException {
    if (unusedPorts.isEmpty()) {
      reserveBlock();
    }
    return new Address(HOST, unusedPorts.remove());
  }

  @Override
  public void close() throws IOException {
    for (ServerSocket blockLock : blockLocks) {
      blockLock.close();
    }
  }

  private void reserveBlock() throws IOException {
    if (!HOST.matches("127(\\.(1?\\d?\\d|2[0-4]\\d|25[0-5])){3}")) {
      throw new UsageException(
          "CROSSCUT_LOOPBACK_ADDRESS is '" + HOST + "'; use an address in 127.0.0.0/8");
    }
    int blockCount = (readPortLimit() - LOWEST_PORT) / BLOCK_SIZE;
    int firstIndex = new SecureRandom().nextInt(blockCount);
    for (int attempt = 0; attempt < blockCount; attempt++) {
      if (tryReserveBlock(LOWEST_PORT + (firstIndex + attempt) % blockCount * BLOCK_SIZE)) {
        return;
      }
    }
    throw new IOException("found no " + BLOCK_SIZE + " consecutive free ports on " + HOST);
  }

  private boolean tryReserveBlock(int firstPort) throws IOException {
    ServerSocket blockLock = null;
    try {
      blockLock = listen(firstPort);
      for (int port = firstPort + 1; port < firstPort + BLOCK_SIZE; port++) {
        listen(port).close();
      }
    } catch (BindException e) {
      if (blockLock != null) {
        blockLock.close();
      }
      return false;
    }
    blockLocks.add(blockLock);
    IntStream.range(firstPort + 1, firstPort + BLOCK_SIZE).forEach(unusedPorts::add);
    return true;
  }

  private static ServerSocket listen(int port) throws IOException {
    return new ServerSocket(port, 1, InetAddress.ofLiteral(HOST));
  }

  private static int readPortLimit() throws IOException {
    if (!Files.isReadable(EPHEMERAL_RANGE_FILE)) {
      return DEFAULT_FIRST_EPHEMERAL_PORT;
    }
    return computePortLimit(
        Integer.parseInt(Files.readAllLines(EPHEMERAL_RANGE_FILE).getFirst().split("\\s+", -1)[0]));
  }

  /** A host whose ephemeral range covers nearly all ports gets the usual limit. */
  static int computePortLimit(int firstEphemeralPort) {
    return firstEphemeralPort >= LOWEST_PORT + MIN_BLOCK_COUNT * BLOCK_SIZE
        ? firstEphemeralPort
        : DEFAULT_FIRST_EPHEMERAL_PORT;
  }
}
