package com.lumendome.node.fleet;

import com.lumendome.media.BadInputException;
import com.lumendome.node.config.ClusterFile;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Says where an IP address is, by the longest range that holds it. Each line of its file is {@code
 * RANGE,SITE} or {@code RANGE,LATITUDE,LONGITUDE}. Any thread may use it.
 */
public final class AddressRanges {
  public static final AddressRanges NONE = new AddressRanges();

  /** About 15 MB of heap, in every origin and site. */
  static final int MAX_RANGES = 200_000;

  private static final long MAX_BYTES = 100L * MAX_RANGES;

  /** An IPv4 address stands as in IPv6, after 80 zeros and 16 ones. */
  private record Prefix(long high, long low, int bits) {
    static Prefix of(InetAddress address) {
      ByteBuffer bytes = ByteBuffer.wrap(address.getAddress());
      return bytes.remaining() == Integer.BYTES
          ? new Prefix(0, 0xffffL << Integer.SIZE | Integer.toUnsignedLong(bytes.getInt()), 128)
          : new Prefix(bytes.getLong(), bytes.getLong(), 128);
    }

    Prefix first(int count) {
      return new Prefix(high & mask(count), low & mask(count - Long.SIZE), count);
    }

    private static long mask(int ones) {
      return ones <= 0 ? 0 : -1L << Math.max(0, Long.SIZE - ones);
    }
  }

  private final Map<Prefix, ViewerPlace> places = new HashMap<>();
  private final Set<Integer> longestFirst = new TreeSet<>(Comparator.reverseOrder());

  private AddressRanges() {}

  /** Reads the file that the cluster file names, if it names one. */
  public static AddressRanges of(ClusterFile cluster) {
    return cluster
        .settings()
        .addressRanges()
        .map(file -> read(file, new SiteDistances(FleetMap.of(cluster))))
        .orElse(NONE);
  }

  /** It looks no name up. */
  public static InetAddress parseAddress(String text) {
    byte[] bytes = NetUtil.createByteArrayFromIpAddressString(text);
    if (bytes == null) {
      throw new BadInputException("an address is IPv4 or IPv6, such as 203.0.113.7");
    }
    return InetAddress.ofLiteral(NetUtil.bytesToIpAddress(bytes));
  }

  public ViewerPlace placeOf(InetAddress address) {
    Prefix whole = Prefix.of(address);
    return longestFirst.stream()
        .flatMap(bits -> Stream.ofNullable(places.get(whole.first(bits))))
        .findFirst()
        .orElse(ViewerPlace.UNKNOWN);
  }

  static AddressRanges read(Path file, SiteDistances fleet) {
    List<String> lines;
    try {
      if (Files.size(file) > MAX_BYTES) {
        throw new BadInputException(
            file + ": a table of ranges has at most " + MAX_BYTES + " bytes");
      }
      lines = Files.readAllLines(file);
    } catch (IOException e) {
      throw new BadInputException(file + ": the table of address ranges cannot be read as text", e);
    }
    AddressRanges table = new AddressRanges();
    Map<String, ViewerPlace> byText = new HashMap<>();
    for (int i = 0; i < lines.size(); i++) {
      String line = lines.get(i).replace("\uFEFF", "").strip();
      try {
        if (!line.isEmpty() && !line.startsWith("#")) {
          String[] fields = line.split("\\s*,\\s*", 2);
          table.add(
              fields[0],
              byText.computeIfAbsent(
                  fields.length < 2 ? "" : fields[1], text -> usable(text, fleet)));
        }
      } catch (BadInputException e) {
        throw new BadInputException(file + ":" + (i + 1) + ": " + e.getMessage(), e);
      }
    }
    return table;
  }

  private static ViewerPlace usable(String text, SiteDistances fleet) {
    ViewerPlace place = ViewerPlace.parse(text);
    if (!fleet.knows(place)) {
      throw new BadInputException(
          place instanceof ViewerPlace.At
              ? "no site has a location to compare this with"
              : "a range is followed by the id of a site of the cluster, or by LATITUDE,LONGITUDE");
    }
    return place;
  }

  private void add(String range, ViewerPlace place) {
    String[] parts = range.split("/", 2);
    InetAddress address = parseAddress(parts[0]);
    int most = parts[0].contains(":") ? 128 : Integer.SIZE;
    if (parts.length < 2 || !parts[1].matches("[0-9]{1,3}") || Integer.parseInt(parts[1]) > most) {
      throw new BadInputException("a range is ADDRESS/BITS, such as 203.0.113.0/24");
    }
    if (places.size() == MAX_RANGES) {
      throw new BadInputException("a table has at most " + MAX_RANGES + " ranges");
    }
    Prefix prefix = Prefix.of(address).first(128 - most + Integer.parseInt(parts[1]));
    if (places.put(prefix, place) != null) {
      throw new BadInputException("this range is given twice");
    }
    longestFirst.add(prefix.bits);
  }
}
