package com.lumendome.lab.viewer;

import com.lumendome.media.Payload;
import com.lumendome.protocol.SiteCodec;
import com.lumendome.protocol.SiteMessage;
import com.lumendome.protocol.ViewerCodec;
import com.lumendome.protocol.ViewerMessage;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;

/**
 * All that one thread's {@link TapedViewer}s have sent and received. In place of a tile's bytes it
 * has their digest, whether that is right or wrong.
 *
 * <pre>
 * entry    length u32 | viewer u32 | kind u8 | time i64 | body
 * sent     the message
 * arrived  the message, but for a piece: payload length u32 | count u8
 *          | (offset u32 | length u32 | digest) of each tile, in a pack's or a tile's last piece
 *          | its head and one byte
 * </pre>
 */
public final class ArrivalLog implements Closeable {
  private static final int BUFFER_BYTES = 256 << 10;
  private static final int LONGEST_ENTRY_BYTES = 2 * SiteCodec.MAX_HEAD_BYTES;

  /** The time of the two that tell of lateness is that lateness. */
  enum Kind {
    SENT,
    SENT_LATE,
    READ_LATE,
    MESSAGE,
    PIECE,
    ENDED;

    @SuppressWarnings("EnumOrdinal") // The process that writes a log reads it.
    private final byte code = (byte) ordinal();
  }

  private static final Kind[] KINDS = Kind.values();

  /** Takes the entries, each viewer's in the order of their times. */
  interface Reader {
    void entry(int viewer, Kind kind, long timeUs, ByteBuffer body);
  }

  private final FileChannel file;
  private final ByteBuffer out = ByteBuffer.allocateDirect(BUFFER_BYTES);
  private int entryAt;

  public ArrivalLog(Path path) throws IOException {
    file = FileChannel.open(path, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
  }

  static void read(Path path, Reader reader) throws IOException {
    try (var in =
        new DataInputStream(new BufferedInputStream(Files.newInputStream(path), BUFFER_BYTES))) {
      for (long left = Files.size(path); left > 0; ) {
        ByteBuffer entry = ByteBuffer.wrap(in.readNBytes(in.readInt()));
        left -= Integer.BYTES + entry.remaining();
        reader.entry(entry.getInt(), KINDS[entry.get()], entry.getLong(), entry);
      }
    }
  }

  @Override
  public void close() throws IOException {
    flush();
    file.close();
  }

  private void end() {
    out.putInt(entryAt, out.position() - entryAt - Integer.BYTES);
    if (out.remaining() < LONGEST_ENTRY_BYTES) {
      flush();
    }
  }

  private void flush() {
    try {
      for (out.flip(); out.hasRemaining(); ) {
        file.write(out);
      }
    } catch (IOException e) {
      throw new UncheckedIOException("a crowd's log cannot be written: " + e.getMessage(), e);
    }
    out.clear();
  }

  /** One viewer's part of the log. */
  public final class Page implements PlayerObserver {
    private final int viewer;
    private final List<Payload> baseParts = new ArrayList<>();
    private final List<Payload> sharpParts = new ArrayList<>();
    private int[] baseSizes = {};

    public Page(int viewer) {
      this.viewer = viewer;
    }

    @Override
    public void sent(int connection, ViewerMessage message, long nowUs) {
      // No witness reads a bid's windows, which are nearly all of it.
      ViewerMessage brief =
          message instanceof ViewerMessage.Bid it
              ? new ViewerMessage.Bid(
                  it.number(),
                  it.urgent(),
                  it.playhead(),
                  it.link(),
                  it.maxLevel(),
                  it.pose(),
                  List.of())
              : message;
      begin(Kind.SENT, nowUs).put(ViewerCodec.encode(brief));
      end();
    }

    @Override
    public void sentLate(int connection, int bid, long lateUs) {
      begin(Kind.SENT_LATE, lateUs).putInt(bid);
      end();
    }

    @Override
    public void readLate(long mostUs) {
      begin(Kind.READ_LATE, mostUs);
      end();
    }

    void ended(long nowUs) {
      begin(Kind.ENDED, nowUs);
      end();
    }

    @Override
    public void arrived(int connection, SiteMessage message, long nowUs) {
      boolean isPiece = message instanceof SiteMessage.Piece;
      begin(isPiece ? Kind.PIECE : Kind.MESSAGE, nowUs);
      switch (message) {
        case SiteMessage.SegmentHead head -> baseSizes = head.baseSizes();
        case SiteMessage.BasePiece it -> putTiles(it.payload(), it.offset(), baseParts, baseSizes);
        case SiteMessage.TilePiece it -> putTiles(it.payload(), it.offset(), sharpParts, it.size());
        default -> {}
      }
      SiteCodec.encodeHead(message, out);
      if (isPiece) {
        out.put((byte) 0);
      }
      end();
    }

    /** Pieces that make up no whole get no digests, and so fail the player's check. */
    private void putTiles(Payload piece, int offset, List<Payload> parts, int... sizes) {
      if (offset == 0) {
        parts.clear();
      }
      parts.add(piece);
      int total = 0;
      for (int size : sizes) {
        total += size;
      }
      boolean whole = offset + piece.length() == total && lengthOf(parts) == total;
      out.putInt(piece.length()).put((byte) (whole ? sizes.length : 0));
      if (whole) {
        Payload all =
            parts.size() == 1 ? piece : parts.getFirst().followedBy(parts.subList(1, parts.size()));
        int at = 0;
        for (int size : sizes) {
          all.slice(at, size).digest().write(out.putInt(at).putInt(size));
          at += size;
        }
        parts.clear();
      }
    }

    private static int lengthOf(List<Payload> parts) {
      int length = 0;
      for (Payload part : parts) {
        length += part.length();
      }
      return length;
    }

    private ByteBuffer begin(Kind kind, long timeUs) {
      entryAt = out.position();
      return out.putInt(0).putInt(viewer).put(kind.code).putLong(timeUs);
    }
  }
}
