package com.lumendome.config;

import com.lumendome.media.BadInputException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A host name or IP address, and a TCP port. Prints as {@code host:port}. */
public record Address(String host, int port) {
  private static final Pattern FORM =
      Pattern.compile("(?:\\[([0-9a-fA-F:.]+)]|([A-Za-z0-9.-]{1,253})):([0-9]{1,5})");

  public Address {
    if (port < 1 || port > 65_535) {
      throw new BadInputException("a port is 1 to 65535, not " + port);
    }
  }

  public static Address loopback(int port) {
    return new Address("127.0.0.1", port);
  }

  public static Address parse(String text) {
    Matcher parts = FORM.matcher(text);
    if (!parts.matches()) {
      throw new BadInputException("an address is host:port, such as 10.0.0.5:7100");
    }
    String host = parts.group(1) != null ? parts.group(1) : parts.group(2);
    checkNoFinalDot(host);
    Address address = new Address(host, Integer.parseInt(parts.group(3)));
    try {
      new URI("//" + address).parseServerAuthority();
    } catch (URISyntaxException e) {
      throw new BadInputException(host + " is neither a host name nor an IP address", e);
    }
    return address;
  }

  /** TLS has no way to name such a host (RFC 6066, section 3). */
  static void checkNoFinalDot(String host) {
    if (host.endsWith(".")) {
      throw new BadInputException(
          "write " + host + " without the dot at its end, which TLS cannot take");
    }
  }

  /** The host, unless it is a name. */
  public Optional<InetAddress> literal() {
    try {
      return Optional.of(InetAddress.ofLiteral(host));
    } catch (IllegalArgumentException aName) {
      return Optional.empty();
    }
  }

  /** Equal for all spellings of one IP address, or of one name. */
  public Address canonical() {
    return new Address(
        literal().map(InetAddress::getHostAddress).orElse(host.toLowerCase(Locale.ROOT)), port);
  }

  /** Decided from the text alone: what a name resolves to can change. */
  public boolean isLoopback() {
    return host.equalsIgnoreCase("localhost")
        || literal().filter(InetAddress::isLoopbackAddress).isPresent();
  }

  /** Whether it is a loopback address, or spells out one of this machine's. */
  public boolean isOnThisMachine() {
    try {
      return isLoopback()
          || (literal().isPresent() && NetworkInterface.getByInetAddress(literal().get()) != null);
    } catch (SocketException e) {
      return false;
    }
  }

  /** Blocks if the host is a name that must be looked up. */
  public InetSocketAddress resolve() {
    return new InetSocketAddress(host, port);
  }

  public InetSocketAddress toListenOn() throws IOException {
    InetSocketAddress resolved = resolve();
    if (resolved.isUnresolved()) {
      throw new IOException("cannot listen on " + this + ": unknown host");
    }
    return resolved;
  }

  @Override
  public String toString() {
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
  }
}
