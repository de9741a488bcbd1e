package io.crosscut.platform;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.io.IOException;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.UnknownHostException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A TCP endpoint, written {@code host:port}. */
public record Address(String host, int port) {
  private static final Pattern SYNTAX = Pattern.compile("([^\\s/]+):(\\d{1,5})");

  public Address {
    if (port < 1 || port > 65_535) {
      throw new IllegalArgumentException("port " + port + " is outside the range 1 to 65535");
    }
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public static Address parse(String text) {
    Matcher matcher = SYNTAX.matcher(text);
    if (!matcher.matches()) {
      throw new IllegalArgumentException("'" + text + "' is not an address; write host:port");
    }
    String host = matcher.group(1);
    boolean isIpv6 = host.contains(":") || host.contains("[") || host.contains("]");
    if (isIpv6Literal(text) || (isIpv6 && !isIpv6Literal(host))) {
      throw new IllegalArgumentException(
          "'" + text + "' is not an address; write an IPv6 address as [host]:port");
    }
    return new Address(host, Integer.parseInt(matcher.group(2)));
  }

  /** Returns whether {@code text} is an IPv6 address, with or without brackets. */
  public static boolean isIpv6Literal(String text) {
    try {
      // The name of a zone can be that of another host's interface.
      var _ = Inet6Address.ofLiteral(text.replaceFirst("%[\\w.-]+", ""));
      return true;
    } catch (IllegalArgumentException _) {
      return false;
    }
  }

  /** Returns {@link #selectLocalAddress}, or an unresolved address if the name is unknown. */
  public InetSocketAddress toSocketAddress() {
    try {
      return selectLocalAddress(List.of(InetAddress.getAllByName(host)));
    } catch (UnknownHostException _) {
      return InetSocketAddress.createUnresolved(host, port);
    }
  }

  /**
   * Returns where a node on this machine listens, if the name resolves to {@code addresses}: at the
   * first that this machine has. Without one, returns the first.
   */
  public InetSocketAddress selectLocalAddress(List<InetAddress> addresses) {
    return new InetSocketAddress(
        addresses.size() == 1
            ? addresses.getFirst()
            : addresses.stream().filter(Address::isLocal).findFirst().orElse(addresses.getFirst()),
        port);
  }

  private static boolean isLocal(InetAddress address) {
    try (Socket socket = new Socket()) {
      socket.bind(new InetSocketAddress(address, 0));
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  @JsonValue
  @Override
  public String toString() {
    return host + ":" + port;
  }
}
