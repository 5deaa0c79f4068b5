package com.lumendome.edge.viewings.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.host.Json;
import com.lumendome.host.TypedInput;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.lumendome.transport.client.OperatorClient;
import com.lumendome.transport.http.Request;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Which records are wanted: those of the viewings that were under way at some time in a span.
 *
 * @param viewer empty for all
 * @param show an id or a title; empty for all
 * @param sinceMs since 1970, as is {@code untilMs}. The span includes its start and not its end
 */
public record ViewingQuery(String viewer, String show, long sinceMs, long untilMs, Slice viewers) {
  /** A site may read all its records before it finds one. */
  public static final Duration TIMEOUT = Duration.ofSeconds(20);

  public static final String PATH = "/v1/viewings";

  /** A site brings the line of a viewing that is under way up to date more often than this. */
  private static final long UNHEARD_MS = 15_000;

  /** In the year 2109. */
  private static final long FAR_MS = 1L << 42;

  private static final String UNTITLED = "\"title\":\"\"";

  /** Some of all viewers, by the hash of their names. All lines of a viewing are in one slice. */
  public record Slice(long from, long until) {
    public static final Slice ALL = new Slice(0, 1L << 32);

    public Slice {
      if (from < 0 || from >= until || until > 1L << 32) {
        throw new BadInputException("that is no page that an answer has named");
      }
    }

    public static Slice parse(String text) {
      String[] ends =
          text.matches("[0-9]{1,10}-[0-9]{1,10}") ? text.split("-", -1) : new String[] {"0", "0"};
      return new Slice(Long.parseLong(ends[0]), Long.parseLong(ends[1]));
    }

    /** The narrowest that has this viewer. */
    static Slice of(String viewer) {
      long hash = Integer.toUnsignedLong(hash(viewer));
      return new Slice(hash, hash + 1);
    }

    /** In order. Empty if it cannot be split. */
    public List<Slice> quarters() {
      long count = Math.min(4, until - from);
      return LongStream.range(0, count == 1 ? 0 : count)
          .mapToObj(
              n ->
                  new Slice(
                      from + (until - from) * n / count, from + (until - from) * (n + 1) / count))
          .toList();
    }

    /** So many times as wide as this one. */
    public Optional<Slice> next(int times) {
      return until == ALL.until
          ? Optional.empty()
          : Optional.of(new Slice(until, Math.min(ALL.until, until + times * (until - from))));
    }

    boolean has(String viewer) {
      return equals(ALL) || hasHash(hash(viewer));
    }

    boolean hasHash(int hash) {
      return Integer.toUnsignedLong(hash) >= from && Integer.toUnsignedLong(hash) < until;
    }

    static int hash(String viewer) {
      return (int) (Digest.of(viewer.getBytes(UTF_8)).word0() >>> 32);
    }

    @Override
    public String toString() {
      return from + "-" + until;
    }
  }

  public ViewingQuery(String viewer, String show, long sinceMs, long untilMs) {
    this(viewer, show, sinceMs, untilMs, Slice.ALL);
  }

  public ViewingQuery among(Slice some) {
    return new ViewingQuery(viewer, show, sinceMs, untilMs, some);
  }

  /**
   * Smaller queries, of which exactly one has each viewing's start: by viewers, and for one viewer
   * by time. Empty if there are none.
   */
  public List<ViewingQuery> split() {
    if (!viewers.quarters().isEmpty()) {
      return viewers.quarters().stream().map(this::among).toList();
    }
    long middleMs = (Math.max(sinceMs, 0) + Math.min(untilMs, FAR_MS)) / 2;
    return middleMs <= sinceMs || middleMs >= untilMs
        ? List.of()
        : List.of(
            new ViewingQuery(viewer, show, sinceMs, middleMs, viewers),
            new ViewingQuery(viewer, show, middleMs, untilMs, viewers));
  }

  public static ViewingQuery of(Request request) {
    return new ViewingQuery(
        request.query("viewer").orElse(""),
        request.query("show").orElse(""),
        timeMs(request, "since").orElse(0L),
        timeMs(request, "until").orElse(Long.MAX_VALUE),
        request.query("page").filter(it -> !it.isEmpty()).map(Slice::parse).orElse(Slice.ALL));
  }

  /** Milliseconds since 1970, or a time. The plus of its offset comes as a space unless escaped. */
  private static Optional<Long> timeMs(Request request, String name) {
    return request
        .query(name)
        .filter(text -> !text.isEmpty())
        .map(
            text -> {
              try {
                return Long.parseLong(text);
              } catch (NumberFormatException e) {
                return TypedInput.time(text.replaceFirst("(:[0-9.]+) (?=[0-9])", "$1+"))
                    .toInstant()
                    .toEpochMilli();
              }
            });
  }

  /** What to ask a site for. It answers with lines of JSON. */
  public String target() {
    return PATH
        + ("?viewer=" + OperatorClient.escape(viewer))
        + ("&show=" + OperatorClient.escape(show))
        + ("&since=" + sinceMs + "&until=" + untilMs + "&page=" + viewers);
  }

  public ViewingQuery forShow(String other) {
    return new ViewingQuery(viewer, other, sinceMs, untilMs, viewers);
  }

  public boolean matches(ViewingRecord record) {
    return (viewer.isEmpty() || viewer.equals(record.viewer()))
        && (show.isEmpty()
            || show.equalsIgnoreCase(record.cid())
            || show.equalsIgnoreCase(record.sold())
            || show.equals(record.title()))
        && spans(record)
        && viewers.has(record.viewer());
  }

  boolean spans(ViewingRecord record) {
    long unheardMs = record.end().equals(Ending.WATCHING.word()) ? UNHEARD_MS : 0;
    return record.ts() + unheardMs >= sinceMs && record.started() < untilMs;
  }

  /** The spans before and after this one in which these lines' viewings may have others. */
  List<ViewingQuery> marginsFor(Collection<ViewingRecord> lines) {
    if (lines.isEmpty()) {
      return List.of();
    }
    long firstMs = lines.stream().mapToLong(ViewingRecord::started).min().orElseThrow();
    long lastMs = lines.stream().mapToLong(ViewingRecord::ts).max().orElseThrow();
    return Stream.of(
            new ViewingQuery(viewer, show, firstMs - ViewingPieces.GAP_MS, sinceMs, viewers),
            new ViewingQuery(viewer, show, untilMs, lastMs + ViewingPieces.GAP_MS, viewers))
        .filter(margin -> margin.sinceMs < margin.untilMs)
        .toList();
  }

  /** Rules most lines out without parsing them. An id may have been given in upper case. */
  Predicate<String> mayMatch() {
    String named = viewer.isEmpty() ? show : viewer;
    String quoted = named.isEmpty() ? "" : new String(Json.write(named), UTF_8);
    String asId = quoted.toLowerCase(Locale.ROOT);
    return line -> line.contains(quoted) || line.contains(asId) || line.contains(UNTITLED);
  }
}
