package com.lumendome.routing;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.config.ClusterFile;
import com.lumendome.host.CsvRows;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.lumendome.media.Excerpt;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.io.Reader;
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
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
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

  /** How a range begins, and no title or heading does. */
  private static final Pattern RANGE =
      Pattern.compile("\"?(?:[0-9]+\\.|\\p{XDigit}*:|[^\\h,;|]*/[0-9])");

  private static final Pattern COUNTRY = Pattern.compile("\\p{Alpha}+");
  private static final Pattern LONGITUDE_FIRST = Pattern.compile("(?i)\\b(?:lon|lng).*\\blat");

  /** Longer than an export or a download takes to write a table again in place. */
  static final long LEAVING_US = 60_000_000;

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

  /** The country of a range that an earlier table had. */
  private record Leaving(String country, long untilUs) {}

  private final Map<Prefix, ViewerPlace> places = new HashMap<>();
  private final Map<Prefix, String> countries = new HashMap<>();
  private final Map<Prefix, Leaving> leaving = new ConcurrentHashMap<>();
  private final Set<Integer> longestFirst = new TreeSet<>(Comparator.reverseOrder());

  private final List<Long> skippedLines = new ArrayList<>();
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

  /**
   * A file that is being written looks like a whole table with fewer ranges, and a refusal by
   * country is final. So a range that this table lacks keeps its country for a minute. Call it
   * before other threads see this table.
   */
  public void takeOverFrom(AddressRanges before, long nowUs) {
    before.countries.forEach(
        (range, country) -> keep(range, new Leaving(country, nowUs + LEAVING_US)));
    before.leaving.forEach(this::keep);
  }

  private void keep(Prefix range, Leaving country) {
    if (!countries.containsKey(range) && leaving.size() < MAX_RANGES) {
      leaving.put(range, country);
      longestFirst.add(range.bits);
    }
  }

  /** Forgets the ranges of earlier tables whose minute is over. */
  public void expire(long nowUs) {
    leaving.values().removeIf(it -> it.untilUs <= nowUs);
  }

  public boolean hasCountries() {
    return !countries.isEmpty() || !leaving.isEmpty();
  }

  /** Empty if no range with a country holds the address. */
  public String countryOf(InetAddress address) {
    return rangesAround(address)
        .flatMap(
            range ->
                Stream.concat(
                    Stream.ofNullable(countries.get(range)),
                    Stream.ofNullable(leaving.get(range)).map(Leaving::country)))
        .findFirst()
        .orElse("");
  }

  public ViewerPlace placeOf(InetAddress address) {
    return rangesAround(address)
        .flatMap(range -> Stream.ofNullable(places.get(range)))
        .findFirst()
        .orElse(ViewerPlace.UNKNOWN);
  }

  /** The longest first. */
  private Stream<Prefix> rangesAround(InetAddress address) {
    Prefix whole = Prefix.of(address);
    int leastBits = whole.bits - Byte.SIZE * address.getAddress().length;
    return longestFirst.stream().filter(bits -> bits >= leastBits).map(whole::first);
  }

  static AddressRanges read(Path file, SiteDistances fleet) {
    List<String> lines = linesOf(file);
    AddressRanges table = new AddressRanges();
    Map<String, ViewerPlace> byText = new HashMap<>();
    int first = firstRange(file, lines);
    List<String> rows = lines.subList(first, lines.size());
    char delimiter =
        rows.stream()
            .flatMap(row -> row.chars().mapToObj(it -> (char) it))
            .filter(CsvRows.DELIMITERS::contains)
            .findFirst()
            .orElse(',');
    try {
      CsvRows.read(
          Reader.of(String.join("\n", rows)),
          delimiter,
          first + 1L,
          (line, cells) -> {
            try {
              table.addRow(
                  line, cells, where -> byText.computeIfAbsent(where, text -> usable(text, fleet)));
            } catch (BadInputException e) {
              throw new BadInputException(file + ":" + line + ": " + e.getMessage(), e);
            }
          });
    } catch (CsvRows.BadQuote e) {
      throw new BadInputException(file + ":" + e.line() + ": " + e.getMessage(), e);
    }
    table.places.values().removeIf(ViewerPlace.UNKNOWN::equals);
    table.name = file.toString();
    String content =
        lines.stream()
            .filter(it -> !it.isEmpty())
            .map(it -> it + "\n")
            .collect(Collectors.joining());
    table.digest = "%.8s".formatted(Digest.of(content.getBytes(UTF_8)));
    return table;
  }

  /** A comment is an empty line. */
  private static List<String> linesOf(Path file) {
    try {
      if (Files.size(file) > MAX_BYTES) {
        throw new BadInputException(
            file + ": a table of ranges has at most " + MAX_BYTES + " bytes");
      }
      return Files.readAllLines(file).stream()
          .map(line -> line.replace("\uFEFF", "").strip())
          .map(line -> line.startsWith("#") || line.startsWith("\"#") ? "" : line)
          .toList();
    } catch (IOException e) {
      throw new BadInputException(
          file + ": the table of address ranges cannot be read as text in UTF-8", e);
    }
  }

  /** The index of the line after any title and heading. With no range, a file has neither. */
  private static int firstRange(Path file, List<String> lines) {
    for (int at = 0; at < lines.size(); at++) {
      if (RANGE.matcher(lines.get(at)).lookingAt()) {
        return at;
      }
      if (LONGITUDE_FIRST.matcher(Excerpt.of(lines.get(at))).find()) {
        throw new BadInputException(
            file + ":" + (at + 1) + ": put the latitude before the longitude");
      }
    }
    return 0;
  }

  private void addRow(long line, List<String> cells, Function<String, ViewerPlace> placeNamed) {
    boolean hasCountry = cells.size() > 2 && COUNTRY.matcher(cells.getLast()).matches();
    String country = hasCountry ? checkCountry(cells.getLast()) : "";
    List<String> where =
        cells.subList(1, cells.size() - (hasCountry ? 1 : 0)).stream()
            .filter(cell -> !cell.isEmpty())
            .toList();
    boolean countryAlone = where.isEmpty() && hasCountry;
    // In a cell of its own, a coordinate's comma is a decimal one.
    String text =
        where.stream()
            .map(cell -> where.size() > 1 ? cell.replace(',', '.') : cell)
            .collect(Collectors.joining(","));
    ViewerPlace place = countryAlone ? ViewerPlace.UNKNOWN : placeNamed.apply(text);
    add(cells.getFirst(), place, country);
    if (place.equals(ViewerPlace.UNKNOWN) && !countryAlone) {
      skippedLines.add(line);
    }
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
    String bits = parts.length < 2 ? String.valueOf(most) : parts[1];
    if (!bits.matches("[0-9]{1,3}") || Integer.parseInt(bits) > most) {
      throw new BadInputException("a range is ADDRESS/BITS, such as 203.0.113.0/24");
    }
    if (places.size() == MAX_RANGES) {
      throw new BadInputException("a table has at most " + MAX_RANGES + " ranges");
    }
    Prefix prefix = Prefix.of(address).first(128 - most + Integer.parseInt(bits));
    if (places.put(prefix, place) != null) {
      throw new BadInputException("this range is given twice");
    }
    if (!country.isEmpty()) {
      countries.put(prefix, country);
    }
    longestFirst.add(prefix.bits);
  }
}
