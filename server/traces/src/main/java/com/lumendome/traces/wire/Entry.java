package com.lumendome.traces.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.lumendome.media.Utf8;
import java.io.ByteArrayOutputStream;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * One immutable fact that the stores replicate.
 *
 * <pre>
 * show 32 | viewer length u16 | viewer, UTF-8 | chunk length u16, 0 for a tombstone | chunk
 * </pre>
 *
 * <p>A chunk of a generation above 0 has the top bit of the viewer's length set, and minus its
 * generation, i32, before the viewer.
 */
public sealed interface Entry {
  Digest show();

  String viewer();

  /**
   * An encoded {@link com.lumendome.media.TraceChunk}, and whose it is.
   *
   * @param generation see {@link com.lumendome.state.erasures.Generations}
   */
  record Chunk(Digest show, String viewer, byte[] bytes, int generation) implements Entry {
    private static final int HAS_GENERATION = 0x8000;

    public Chunk(Digest show, String viewer, byte[] bytes) {
      this(show, viewer, bytes, 0);
    }

    public Chunk inGeneration(int other) {
      return new Chunk(show, viewer, bytes, other);
    }
  }

  /** Deletes a viewer's chunks of one show, or of every show, past and future. */
  record Tombstone(Digest show, String viewer) implements Entry {
    public static final Digest EVERY_SHOW = Digest.ZERO;
  }

  default byte[] encode() {
    byte[] name = viewer().getBytes(UTF_8);
    byte[] body = this instanceof Chunk chunk ? chunk.bytes() : new byte[0];
    int generation = this instanceof Chunk chunk ? chunk.generation() : 0;
    int length = Digest.BYTES + 2 + (generation > 0 ? 4 : 0) + name.length + 2 + body.length;
    ByteBuffer out = show().write(ByteBuffer.allocate(length));
    if (generation > 0) {
      out.putChar((char) (name.length | Chunk.HAS_GENERATION)).putInt(-generation);
    } else {
      out.putChar((char) name.length);
    }
    return out.put(name).putChar((char) body.length).put(body).array();
  }

  static Entry read(ByteBuffer in) {
    Digest show = Digest.read(in);
    int nameLength = in.getChar();
    int generation =
        nameLength >= Chunk.HAS_GENERATION ? ShowDelete.checkGeneration(-in.getInt()) : 0;
    byte[] name = new byte[nameLength & ~Chunk.HAS_GENERATION];
    in.get(name);
    byte[] body = new byte[in.getChar()];
    in.get(body);
    if (nameLength >= Chunk.HAS_GENERATION && (generation == 0 || body.length == 0)) {
      throw new BadInputException("only a chunk has a generation, and 0 is not written");
    }
    String viewer = Utf8.decode(ByteBuffer.wrap(name));
    return body.length == 0
        ? new Tombstone(show, viewer)
        : new Chunk(show, viewer, body, generation);
  }

  /** Entries end to end, as in a page or a backup. */
  static byte[] encodeAll(Collection<? extends Entry> entries) {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    entries.forEach(entry -> out.writeBytes(entry.encode()));
    return out.toByteArray();
  }

  /** Throws {@link BadInputException}. */
  static List<Entry> readAll(byte[] bytes) {
    List<Entry> entries = new ArrayList<>();
    try {
      for (ByteBuffer in = ByteBuffer.wrap(bytes); in.hasRemaining(); ) {
        entries.add(read(in));
      }
    } catch (BufferUnderflowException e) {
      throw new BadInputException("the last entry is cut short", e);
    }
    return entries;
  }
}
