package com.lumendome.traces.wire;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.lumendome.traces.UploadResult;
import com.lumendome.traces.wire.TraceMessage.Declined;
import com.lumendome.traces.wire.TraceMessage.Forward;
import com.lumendome.traces.wire.TraceMessage.LogMark;
import com.lumendome.traces.wire.TraceMessage.MapQuery;
import com.lumendome.traces.wire.TraceMessage.MapReply;
import com.lumendome.traces.wire.TraceMessage.MembershipQuery;
import com.lumendome.traces.wire.TraceMessage.MembershipReply;
import com.lumendome.traces.wire.TraceMessage.Outcome;
import com.lumendome.traces.wire.TraceMessage.SampleQuery;
import com.lumendome.traces.wire.TraceMessage.SampleReply;
import com.lumendome.traces.wire.TraceMessage.ShowGeneration;
import com.lumendome.traces.wire.TraceMessage.Stamp;
import com.lumendome.traces.wire.TraceMessage.Standing;
import com.lumendome.traces.wire.TraceMessage.Status;
import com.lumendome.traces.wire.TraceMessage.TombstoneQuery;
import com.lumendome.traces.wire.TraceMessage.Upload;
import com.lumendome.traces.wire.TraceMessage.Vote;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.LongStream;

/**
 * The bytes of a {@link TraceMessage}, big-endian. "..." repeats to the end of the message.
 *
 * <pre>
 * 0x20 Upload          entry | anything
 * 0x21 Outcome         result u8 | digest 32 ...
 * 0x22 Forward         stream u64 | first number u64 | entry ...
 * 0x23 Status          sent | echo | wants reply u8 | linked u8 | room u8 | (stream u64 | head u64) ... | vote
 * 0x24 MapQuery        window | version u64 | asked us i64
 * 0x26 SampleQuery     window | viewers u32
 * 0x27 SampleReply     window | entry ...
 * 0x28 TombstoneQuery  anything
 * 0x2a Declined        entry ...
 * 0x2b ShowGeneration  show 32 | generation u32
 * 0x2c MapReply        window | version u64 | asked us i64 | (length u16 | map) ...
 * 0x2d MembershipQuery number u64
 * 0x2e MembershipReply number u64
 *
 * window: show 32 | number u32        sent, echo: incarnation u64 | commit u64
 * vote: group u64 | -1 i64 if it counts, else -2 | last tombstone u64 | -3 i64 | deletes u64 | -4 i64 | standing
 * standing: lineage, disk, your disk, wall ms, boot, uptime ms, keep ms and your address,
 *           each an i64 followed by -5 i64 | run i64 | erasures i64, unless both are 0
 * </pre>
 */
public final class TraceCodec {
  /** Enough for the fixed fields of any message. */
  private static final int MAX_HEAD_BYTES = 64;

  private static final long VOTES = -1;
  private static final long ABSTAINS = -2;
  private static final long LAST_TOMBSTONE = -3;
  private static final long DELETES = -4;
  private static final long STANDING = -5;

  private TraceCodec() {}

  public static byte[] encode(TraceMessage message) {
    return switch (message) {
      case Upload m -> join(0x20, _ -> {}, List.of(m.chunk()), Entry::encode);
      case MembershipQuery m -> fixed(0x2d, out -> out.putLong(m.number()));
      case MembershipReply m -> fixed(0x2e, out -> out.putLong(m.number()));
      case Outcome m ->
          join(0x21, out -> out.put(resultCode(m.result())), m.uploads(), Digest::toBytes);
      case Forward m ->
          join(
              0x22,
              out -> out.putLong(m.stream()).putLong(m.firstNumber()),
              m.entries(),
              Entry::encode);
      case ShowGeneration m -> fixed(0x2b, out -> m.show().write(out).putInt(m.generation()));
      case Declined m -> join(0x2a, _ -> {}, m.tombstones(), Entry::encode);
      case Status m ->
          join(
              0x23,
              out ->
                  put(put(out, m.sent()), m.echo())
                      .put(flag(m.wantsReply()))
                      .put(flag(m.linkedToThird()))
                      .put(flag(m.hasRoom())),
              pairs(m),
              head ->
                  ByteBuffer.allocate(16).putLong(head.getKey()).putLong(head.getValue()).array());
      case MapQuery m ->
          fixed(0x24, out -> put(out, m.window()).putLong(m.version()).putLong(m.askedUs()));
      case MapReply m ->
          join(
              0x2c,
              out -> put(out, m.window()).putLong(m.version()).putLong(m.askedUs()),
              m.maps(),
              map ->
                  ByteBuffer.allocate(2 + map.length).putChar((char) map.length).put(map).array());
      case SampleQuery m -> fixed(0x26, out -> put(out, m.window()).putInt(m.viewers()));
      case SampleReply m -> join(0x27, out -> put(out, m.window()), m.chunks(), Entry::encode);
      case TombstoneQuery _ -> fixed(0x28, _ -> {});
    };
  }

  /** Throws {@link BadInputException} if the bytes are no message. */
  public static TraceMessage decode(byte[] bytes) {
    ByteBuffer in = ByteBuffer.wrap(bytes);
    try {
      return switch (in.get()) {
        case 0x20 -> upload(Entry.read(in));
        case 0x21 -> new Outcome(result(in.get()), rest(in, Digest::read));
        case 0x22 -> new Forward(in.getLong(), in.getLong(), rest(in, Entry::read));
        case 0x23 -> status(in);
        case 0x24 -> new MapQuery(window(in), in.getLong(), in.getLong());

        case 0x26 -> new SampleQuery(window(in), in.getInt());
        case 0x27 -> new SampleReply(window(in), rest(in, Entry::read));
        case 0x28 -> new TombstoneQuery();
        case 0x2a -> new Declined(rest(in, Entry::read));
        case 0x2b -> new ShowGeneration(Digest.read(in), ShowDelete.checkGeneration(in.getInt()));
        case 0x2c ->
            new MapReply(window(in), in.getLong(), in.getLong(), rest(in, TraceCodec::map));
        case 0x2d -> new MembershipQuery(in.getLong());
        case 0x2e -> new MembershipReply(in.getLong());
        default -> throw new BadInputException("trace message type " + bytes[0] + " is not known");
      };
    } catch (BufferUnderflowException e) {
      throw new BadInputException("a trace message ends early, at byte " + bytes.length, e);
    }
  }

  private static byte[] fixed(int type, Consumer<ByteBuffer> fields) {
    return join(type, fields, List.<byte[]>of(), Function.identity());
  }

  private static <T> byte[] join(
      int type, Consumer<ByteBuffer> fields, List<T> items, Function<T, byte[]> encoder) {
    ByteBuffer head = ByteBuffer.allocate(MAX_HEAD_BYTES).put((byte) type);
    fields.accept(head);
    List<byte[]> parts = new ArrayList<>(items.size());
    int length = head.position();
    for (T item : items) {
      parts.add(encoder.apply(item));
      length += parts.getLast().length;
    }
    ByteBuffer out = ByteBuffer.allocate(length).put(head.flip());
    parts.forEach(out::put);
    return out.array();
  }

  private static ByteBuffer put(ByteBuffer out, MapWindow window) {
    return window.show().write(out).putInt(window.number());
  }

  private static ByteBuffer put(ByteBuffer out, Stamp stamp) {
    return out.putLong(stamp.incarnation()).putLong(stamp.commit());
  }

  private static byte flag(boolean value) {
    return (byte) (value ? 1 : 0);
  }

  private static byte resultCode(UploadResult result) {
    return switch (result) {
      case SAVED -> 1;
      case REFUSED -> 2;
      case RETRY -> 3;
    };
  }

  private static UploadResult result(byte code) {
    return switch (code) {
      case 1 -> UploadResult.SAVED;
      case 2 -> UploadResult.REFUSED;
      case 3 -> UploadResult.RETRY;
      default -> throw new BadInputException("upload result " + code + " is not known");
    };
  }

  private static Upload upload(Entry entry) {
    if (entry instanceof Entry.Chunk chunk) {
      return new Upload(chunk);
    }
    throw new BadInputException("an upload must hold a chunk");
  }

  private static <T> List<T> rest(ByteBuffer in, Function<ByteBuffer, T> reader) {
    List<T> items = new ArrayList<>();
    while (in.hasRemaining()) {
      items.add(reader.apply(in));
    }
    return items;
  }

  private static MapWindow window(ByteBuffer in) {
    return new MapWindow(Digest.read(in), in.getInt());
  }

  private static Stamp stamp(ByteBuffer in) {
    return new Stamp(in.getLong(), in.getLong());
  }

  private static List<Map.Entry<Long, Long>> pairs(Status status) {
    List<Map.Entry<Long, Long>> pairs = new ArrayList<>(status.heads().entrySet());
    Vote vote = status.vote();
    Standing standing = vote.standing();
    pairs.add(Map.entry(vote.group(), vote.counts() ? VOTES : ABSTAINS));
    pairs.add(Map.entry(vote.lastTombstone(), LAST_TOMBSTONE));
    pairs.add(Map.entry(vote.deletes(), DELETES));
    LongStream.of(
            standing.lineage(),
            standing.disk(),
            standing.yourDisk(),
            standing.clock().wallMs(),
            standing.clock().boot(),
            standing.clock().uptimeMs(),
            standing.clock().keepMs(),
            standing.yourAddress())
        .forEach(field -> pairs.add(Map.entry(field, STANDING)));
    if (!standing.log().equals(LogMark.START)) {
      pairs.add(Map.entry((long) standing.log().run(), (long) standing.log().erasures()));
    }
    return pairs;
  }

  private static Status status(ByteBuffer in) {
    Stamp sent = stamp(in);
    Stamp echo = stamp(in);
    boolean wantsReply = in.get() != 0;
    boolean linkedToThird = in.get() != 0;
    boolean hasRoom = in.get() != 0;
    Map<Long, Long> heads = new LinkedHashMap<>();
    while (true) {
      long stream = in.getLong();
      long head = in.getLong();
      if (head < 0) {
        Vote vote = new Vote(stream, head == VOTES, field(in), field(in), standing(in));
        return new Status(sent, echo, wantsReply, linkedToThird, hasRoom, heads, vote);
      }
      heads.put(stream, head);
    }
  }

  private static Standing standing(ByteBuffer in) {
    return new Standing(
        field(in),
        field(in),
        field(in),
        new ClockReading(field(in), field(in), field(in), field(in)),
        field(in),
        in.hasRemaining() ? new LogMark((int) in.getLong(), (int) in.getLong()) : LogMark.START);
  }

  /** The first of a pair. The second only sets it apart from a stream. */
  private static long field(ByteBuffer in) {
    long value = in.getLong();
    in.getLong();
    return value;
  }

  private static byte[] map(ByteBuffer in) {
    byte[] map = new byte[in.getChar()];
    in.get(map);
    return map;
  }
}
