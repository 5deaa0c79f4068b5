package com.lumendome.edge.site.link;

import com.lumendome.media.Payload;
import com.lumendome.protocol.SiteMessage;
import com.lumendome.protocol.SiteMessage.BasePiece;
import com.lumendome.protocol.SiteMessage.Piece;
import com.lumendome.protocol.SiteMessage.SegmentHead;
import com.lumendome.protocol.SiteMessage.TilePiece;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Leaves out of one viewer's bursts what the disk has not read in time, until the site takes it
 * back. All later media of the same layer is left out too, so the viewer never sees a gap.
 *
 * <p>The link's writer calls {@link #write}. The site's thread may call {@link #takeBack} only
 * while no burst is waiting to be written.
 */
public final class UnreadMedia {
  /**
   * How long past its turn a burst waits for the disk. With the tick that a bid waits for, a turn
   * of the head is still answered within 100 ms.
   */
  public static final long PATIENCE_US = 50_000;

  /** How often a burst that waits is looked at. */
  public static final long LOOK_US = 1_000;

  private final List<SiteMessage> leftOut = new ArrayList<>(0);
  private volatile boolean lacksBase;
  private volatile boolean lacksSharp;

  public static boolean isReading(List<SiteMessage> burst) {
    for (int i = burst.size() - 1; i >= 0; i--) {
      PendingPayload pending = pendingOf(burst.get(i));
      if (pending != null && pending.isReading()) {
        return true;
      }
    }
    return false;
  }

  static @Nullable PendingPayload pendingOf(SiteMessage message) {
    return message instanceof Piece piece && piece.payload() instanceof PendingPayload pending
        ? pending
        : null;
  }

  /** Gives the writer what can go of a burst. It must have copied the payloads when it returns. */
  public void write(List<SiteMessage> burst, Consumer<List<SiteMessage>> writer) {
    List<SiteMessage> ready = new ArrayList<>(burst.size());
    for (SiteMessage message : burst) {
      SiteMessage read = read(message);
      if (read != null) {
        ready.add(read);
      } else {
        leftOut.add(message);
        if (message instanceof TilePiece) {
          lacksSharp = true;
        } else {
          lacksBase = true;
        }
      }
    }
    writer.accept(ready);
    for (SiteMessage message : burst) {
      PendingPayload pending = pendingOf(message);
      if (pending != null) {
        pending.release();
      }
    }
  }

  public boolean isEmpty() {
    return !lacksBase && !lacksSharp;
  }

  /** What has been left out, in order. Media then flows again. */
  public List<SiteMessage> takeBack() {
    if (isEmpty()) {
      return List.of();
    }
    List<SiteMessage> all = List.copyOf(leftOut);
    leftOut.clear();
    lacksBase = false;
    lacksSharp = false;
    return all;
  }

  private @Nullable SiteMessage read(SiteMessage message) {
    return switch (message) {
      case TilePiece _ when lacksSharp -> null;
      case BasePiece _, SegmentHead _ when lacksBase -> null;
      case Piece piece when piece.payload() instanceof PendingPayload pending -> {
        Payload bytes = pending.take();
        yield bytes == null ? null : with(piece, bytes);
      }
      default -> message;
    };
  }

  private static Piece with(Piece piece, Payload bytes) {
    return switch (piece) {
      case BasePiece it -> new BasePiece(it.segment(), it.offset(), bytes);
      case TilePiece it ->
          new TilePiece(
              it.grant(),
              it.segment(),
              it.tile(),
              it.level(),
              it.size(),
              it.offset(),
              it.proof(),
              bytes);
    };
  }
}
