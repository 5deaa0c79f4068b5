package com.lumendome.routing;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.config.ClusterFile;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.lumendome.media.Excerpt;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Says where an IP address is, by the longest range that holds it. Each line of its file is {@code
 * RANGE,SITE} or {@code RANGE,LATITUDE,LONGITUDE}, and may end in {@code ,COUNTRY}. With a country,
 * the place may be empty. Any thread may use it.
 */
public final class AddressRanges {
  public static final AddressRanges NONE = new AddressRanges();

  /** About 15 MB of heap, in every origin and site. */
  static final int MAX_RANGES = 200_000;

  /** Kosovo has no code in ISO 3166, and every table of addresses gives it this one. */
  private static final Set<String> COUNTRIES =
      Stream.concat(Stream.of(Locale.getISOCountries()), Stream.of("XK"))
          .collect(Collectors.toUnmodifiableSet());

  private static final Pattern WITH_COUNTRY = Pattern.compile("(.*?)\\s*,\\s*(\\p{Alpha}+)");

  private static final int MOST_NAMED = 10;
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
  private final Map<Prefix, String> countries = new HashMap<>();
  private final Set<Integer> longestFirst = new TreeSet<>(Comparator.reverseOrder());

  private final List<Integer> skippedLines = new ArrayList<>();
  private String name = "";
  private String digest = "none";

  private AddressRanges() {}

  /** Equal for tables that have the same lines, whatever their comments and line ends. */
  public String digest() {
    return digest;
  }

  /** Names the lines that do not count, as when their site has left the map. */
  public Optional<String> skipped() {
    return skippedLines.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "%s:%s: these address ranges are skipped (%d in all), since the map has no such site, or no site with a location"
                .formatted(
                    name,
                    skippedLines.stream()
                        .limit(MOST_NAMED)
                        .map(String::valueOf)
                        .collect(Collectors.joining(",")),
                    skippedLines.size()));
  }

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
    try {
      // The JDK would take 192.0.2 for an address, and Netty refuses 64:ff9b::192.0.2.33.
      byte[] bytes = NetUtil.createByteArrayFromIpAddressString(text);
      return bytes == null
          ? Inet6Address.ofLiteral(text)
          : InetAddress.ofLiteral(NetUtil.bytesToIpAddress(bytes));
    } catch (IllegalArgumentException e) {
      throw new BadInputException(
          "an address is IPv4 or IPv6, such as 203.0.113.7, not '" + Excerpt.of(text) + "'", e);
    }
  }

  /** Returns the code in capitals. */
  public static String checkCountry(String text) {
    String code = text.toUpperCase(Locale.ROOT);
    if (!COUNTRIES.contains(code)) {
      throw new BadInputException(
          "a country is its two letters in ISO 3166, such as NO or GB, not '"
              + Excerpt.of(text)
              + "'");
    }
    return code.intern();
  }

  public boolean hasCountries() {
    return !countries.isEmpty();
  }

  /** Empty if no range with a country holds the address. */
  public String countryOf(InetAddress address) {
    return longest(countries, address).orElse("");
  }

  public ViewerPlace placeOf(InetAddress address) {
    return longest(places, address).orElse(ViewerPlace.UNKNOWN);
  }

  private <T> Optional<T> longest(Map<Prefix, T> table, InetAddress address) {
    Prefix whole = Prefix.of(address);
    int leastBits = whole.bits - Byte.SIZE * address.getAddress().length;
    return longestFirst.stream()
        .filter(bits -> bits >= leastBits)
        .flatMap(bits -> Stream.ofNullable(table.get(whole.first(bits))))
        .findFirst();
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
    StringBuilder content = new StringBuilder();
    for (int i = 0; i < lines.size(); i++) {
      String line = lines.get(i).replace("\uFEFF", "").strip();
      try {
        if (!line.isEmpty() && !line.startsWith("#")) {
          String[] fields = line.split("\\s*,\\s*", 2);
          String rest = fields.length < 2 ? "" : fields[1];
          Matcher split = WITH_COUNTRY.matcher(rest);
          String country = split.matches() ? checkCountry(split.group(2)) : "";
          String where = country.isEmpty() ? rest : split.group(1);
          boolean countryAlone = where.isEmpty() && !country.isEmpty();
          ViewerPlace place =
              countryAlone
                  ? ViewerPlace.UNKNOWN
                  : byText.computeIfAbsent(where, text -> usable(text, fleet));
          table.add(fields[0], place, country);
          if (place.equals(ViewerPlace.UNKNOWN) && !countryAlone) {
            table.skippedLines.add(i + 1);
          }
          content.append(line).append('\n');
        }
      } catch (BadInputException e) {
        throw new BadInputException(file + ":" + (i + 1) + ": " + e.getMessage(), e);
      }
    }
    table.places.values().removeIf(ViewerPlace.UNKNOWN::equals);
    table.name = file.toString();
    table.digest = "%.8s".formatted(Digest.of(content.toString().getBytes(UTF_8)));
    return table;
  }

  private static ViewerPlace usable(String text, SiteDistances fleet) {
    ViewerPlace place = ViewerPlace.parse(text);
    if (text.isEmpty()) {
      throw new BadInputException(
          "a range is followed by the id of a site of the cluster, or by LATITUDE,LONGITUDE");
    }
    return fleet.knows(place) ? place : ViewerPlace.UNKNOWN;
  }

  private void add(String range, ViewerPlace place, String country) {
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
    if (!country.isEmpty()) {
      countries.put(prefix, country);
    }
    longestFirst.add(prefix.bits);
  }
}
