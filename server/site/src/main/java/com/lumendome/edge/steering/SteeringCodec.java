package com.lumendome.edge.steering;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.config.SteeringMode;
import com.lumendome.edge.steering.LinkPrice.Line;
import com.lumendome.edge.steering.MoveHistories.History;
import com.lumendome.edge.steering.SteeringMessage.Acceptance;
import com.lumendome.edge.steering.SteeringMessage.Candidate;
import com.lumendome.edge.steering.SteeringMessage.Details;
import com.lumendome.edge.steering.SteeringMessage.Inquiry;
import com.lumendome.edge.steering.SteeringMessage.Past;
import com.lumendome.edge.steering.SteeringMessage.Proposal;
import com.lumendome.edge.steering.SteeringMessage.Quote;
import com.lumendome.edge.steering.SteeringMessage.Terms;
import com.lumendome.media.Digest;
import com.lumendome.media.Grid;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The wire format of steering.
 *
 * <pre>
 * inquiry     'G' 1 | by load u8
 * quote       'G' 2 | line | guests u16 | returning u16 | detour u16 | details
 * acceptance  'G' 4 | number u64 | a quote without details | position u8...
 * proposal    'G' 5 | number u64 | returning u8 | (candidate | ceiling f64 | past)...
 *
 * line        budgets f64 | supply f64
 * details     obstacle u8 | level f32 | count u8 | line... | count u8 | show's key i32...
 *             | count u8 | (home text | detour u16 | surcharge f64)...
 * candidate   viewer text | show digest | budget f64 | balance f64 | round trip u16
 * past        home text | level f32 | moves f64 | avoided site text | for ms i32
 * text        length u16 | UTF-8
 * </pre>
 */
final class SteeringCodec {
  static final byte TAG = 'G';

  private static final byte INQUIRY = 1;
  private static final byte QUOTE = 2;
  private static final byte ACCEPTANCE = 4;
  private static final byte PROPOSAL = 5;

  /** More than the fields of fixed size in a message, a candidate or a home's terms. */
  private static final int MAX_FIXED_BYTES = 128;

  private static final List<Obstacle> OBSTACLES = List.of(Obstacle.values());

  private SteeringCodec() {}

  static byte[] encode(SteeringMessage message) {
    ByteBuffer out = ByteBuffer.allocate(maxBytes(message)).put(TAG);
    switch (message) {
      case Inquiry inquiry -> putFlag(out.put(INQUIRY), inquiry.mode() == SteeringMode.LOAD);
      case Quote quote -> {
        put(out.put(QUOTE), quote);
        if (quote.details() != null) {
          put(out, quote.details(), quote.price().lines());
        }
      }
      case Proposal proposal -> put(out, proposal);
      case Acceptance acceptance -> {
        put(out.put(ACCEPTANCE).putLong(acceptance.number()), acceptance.quote());
        acceptance.taken().forEach(position -> out.put(position.byteValue()));
      }
    }
    return Arrays.copyOf(out.array(), out.position());
  }

  /** Returns null for a message that is malformed, or of a later version. */
  static @Nullable SteeringMessage decode(byte[] message) {
    ByteBuffer in = ByteBuffer.wrap(message, 1, message.length - 1);
    try {
      return switch (in.get()) {
        case INQUIRY -> new Inquiry(in.get() != 0 ? SteeringMode.LOAD : SteeringMode.PRICE);
        case QUOTE -> withDetails(quote(in), in);
        case PROPOSAL -> proposal(in);
        case ACCEPTANCE -> new Acceptance(in.getLong(), quote(in), positions(in));
        default -> null;
      };
    } catch (BufferUnderflowException | IllegalArgumentException e) {
      return null;
    }
  }

  private static int maxBytes(SteeringMessage message) {
    return MAX_FIXED_BYTES
        + switch (message) {
          case Inquiry _ -> 0;
          case Quote quote ->
              quote.details() == null
                  ? 0
                  : Integer.BYTES * quote.details().shows().size()
                      + quote.details().terms().keySet().stream().mapToInt(it -> room(it)).sum();
          case Acceptance acceptance -> acceptance.taken().size();
          case Proposal proposal ->
              proposal.viewers().stream()
                  .mapToInt(
                      it -> room(it.viewer() + it.past().home() + it.past().history().avoided()))
                  .sum();
        };
  }

  private static int room(String texts) {
    return MAX_FIXED_BYTES + 3 * texts.length();
  }

  private static void put(ByteBuffer out, Quote quote) {
    put(out, quote.price().lines().getFirst());
    out.putChar((char) quote.guests()).putChar((char) quote.returning());
    out.putChar((char) quote.detourMs());
  }

  private static void put(ByteBuffer out, Details details, List<Line> lines) {
    out.put((byte) OBSTACLES.indexOf(details.obstacle())).putFloat((float) details.level());
    out.put((byte) (lines.size() - 1));
    lines.stream().skip(1).forEach(line -> put(out, line));
    out.put((byte) details.shows().size());
    details.shows().forEach(out::putInt);
    out.put((byte) details.terms().size());
    details
        .terms()
        .forEach(
            (home, terms) ->
                put(out, home).putChar((char) terms.detourMs()).putDouble(terms.surcharge()));
  }

  private static void put(ByteBuffer out, Proposal proposal) {
    out.put(PROPOSAL).putLong(proposal.number());
    putFlag(out, proposal.returning());
    for (Candidate candidate : proposal.viewers()) {
      candidate.show().write(put(out, candidate.viewer()));
      out.putDouble(candidate.budget()).putDouble(candidate.balance());
      out.putChar((char) candidate.roundTripMs());
      Past past = candidate.past();
      put(out.putDouble(candidate.ceiling()), past.home()).putFloat((float) past.level());
      put(out.putDouble(past.history().moves()), past.history().avoided());
      out.putInt((int) (past.history().avoidForUs() / 1_000));
    }
  }

  private static void put(ByteBuffer out, Line line) {
    out.putDouble(line.budgets()).putDouble(line.supply());
  }

  private static ByteBuffer put(ByteBuffer out, String text) {
    byte[] bytes = text.getBytes(UTF_8);
    return out.putChar((char) bytes.length).put(bytes);
  }

  private static void putFlag(ByteBuffer out, boolean flag) {
    out.put((byte) (flag ? 1 : 0));
  }

  private static Quote quote(ByteBuffer in) {
    LinkPrice price = new LinkPrice(List.of(line(in)));
    return new Quote(price, in.getChar(), in.getChar(), in.getChar(), null);
  }

  private static Quote withDetails(Quote quote, ByteBuffer in) {
    int position = Byte.toUnsignedInt(in.get());
    // A later version may know of further obstacles.
    Obstacle obstacle = position < OBSTACLES.size() ? OBSTACLES.get(position) : Obstacle.NO_ROOM;
    double level = level(in);
    List<Line> lines = new ArrayList<>(quote.price().lines());
    for (int left = count(in, LinkPrice.MAX_LINES - 1); left > 0; left--) {
      lines.add(line(in));
    }
    Set<Integer> shows = new LinkedHashSet<>();
    for (int left = count(in, Details.MAX_SHOWS); left > 0; left--) {
      shows.add(in.getInt());
    }
    Map<String, Terms> terms = new LinkedHashMap<>();
    for (int left = count(in, Details.MAX_HOMES); left > 0; left--) {
      terms.put(text(in), new Terms(in.getChar(), amount(in)));
    }
    return new Quote(
        new LinkPrice(lines),
        quote.guests(),
        quote.returning(),
        quote.detourMs(),
        new Details(obstacle, level, shows, terms));
  }

  private static Proposal proposal(ByteBuffer in) {
    long number = in.getLong();
    boolean returning = in.get() != 0;
    List<Candidate> all = new ArrayList<>();
    do {
      all.add(
          new Candidate(
              text(in),
              Digest.read(in),
              amount(in),
              finite(in),
              in.getChar(),
              amount(in),
              past(in)));
    } while (in.hasRemaining() && all.size() < Proposal.MAX_VIEWERS);
    return new Proposal(number, returning, all);
  }

  private static Past past(ByteBuffer in) {
    return new Past(
        text(in), level(in), new History(amount(in), text(in), 1_000L * Math.max(0, in.getInt())));
  }

  private static List<Integer> positions(ByteBuffer in) {
    List<Integer> all = new ArrayList<>();
    while (in.hasRemaining() && all.size() < Proposal.MAX_VIEWERS) {
      all.add(Byte.toUnsignedInt(in.get()));
    }
    return all;
  }

  private static Line line(ByteBuffer in) {
    return new Line(amount(in), Math.max(1, amount(in)));
  }

  private static String text(ByteBuffer in) {
    byte[] bytes = new byte[in.getChar()];
    in.get(bytes);
    return new String(bytes, UTF_8);
  }

  private static int count(ByteBuffer in, int most) {
    int count = Byte.toUnsignedInt(in.get());
    if (count > most) {
      throw new IllegalArgumentException("a list is too long");
    }
    return count;
  }

  /** NaN stands for unknown. */
  private static double level(ByteBuffer in) {
    return Math.clamp(in.getFloat(), Grid.BASE_LEVEL, Grid.TOP_LEVEL);
  }

  private static double amount(ByteBuffer in) {
    return Math.max(0, finite(in));
  }

  private static double finite(ByteBuffer in) {
    double value = in.getDouble();
    if (!Double.isFinite(value)) {
      throw new IllegalArgumentException("not a finite number");
    }
    return value;
  }
}
