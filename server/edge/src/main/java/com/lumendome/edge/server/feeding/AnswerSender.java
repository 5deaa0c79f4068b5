package com.lumendome.edge.server.feeding;

import com.lumendome.edge.cache.machine.peers.PeerReply;
import com.lumendome.edge.cache.machine.port.Answer;
import com.lumendome.edge.server.feeding.FeedingMessage.AnswerChunk;
import com.lumendome.edge.server.feeding.FeedingMessage.Ask;
import com.lumendome.edge.server.feeding.FeedingMessage.Declined;
import com.lumendome.edge.server.feeding.FeedingMessage.Item;
import com.lumendome.edge.server.feeding.FeedingMessage.Pending;
import com.lumendome.media.Bytes;
import com.lumendome.media.Payload;
import com.lumendome.transport.pacing.FetchClass;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;

/**
 * Sends the cache's answers to one other site, as far as it has allowed their bytes. They leave a
 * chunk at a time, so that on a narrow path the backlog stays here, where a base layer passes it.
 * Any thread may use it.
 */
final class AnswerSender {
  static final int CHUNK_BYTES = 128 << 10;

  /** The next is at hand when the kernel takes one. */
  static final int CHUNKS_UNDER_WAY = 2;

  private final Set<Reply> open = new LinkedHashSet<>();
  private final NavigableSet<Reply> sendable =
      new TreeSet<>(Comparator.comparing(Reply::kind).thenComparingLong(it -> it.serial));
  private final BiConsumer<byte[], Runnable> wire;
  private final AtomicLong backlogBytes;
  private int bytesUnderWay;
  private long serials;

  /**
   * Takes its way out.
   *
   * @param wire sends a message, and later says that it has gone
   * @param backlogBytes counts what is allowed to leave, and waits for a path to any site
   */
  AnswerSender(BiConsumer<byte[], Runnable> wire, AtomicLong backlogBytes) {
    this.wire = wire;
    this.backlogBytes = backlogBytes;
  }

  synchronized PeerReply replyTo(Ask ask) {
    Reply reply = new Reply(ask, serials++);
    open.add(reply);
    return reply;
  }

  void pong(int call) {
    say(AnswerChunk.blank(call, 0, 0, 0));
  }

  void decline(int call, Answer.Failed failure) {
    say(new Declined(call, failure).encode());
  }

  synchronized boolean hasBacklog() {
    return !sendable.isEmpty();
  }

  /** A call that the other site hears nothing of was lost or hangs, and is given up. */
  synchronized void beat() {
    for (Reply reply : open) {
      if (reply.inHand || sendable.contains(reply)) {
        reply.inHand = false;
        say(new Pending(reply.ask.call()).encode());
      }
    }
  }

  private void say(byte[] message) {
    wire.accept(message, () -> {});
  }

  private void sendWhatFits() {
    while (bytesUnderWay < CHUNKS_UNDER_WAY * CHUNK_BYTES && !sendable.isEmpty()) {
      byte[] chunk = sendable.first().takeChunk();
      int length = chunk.length;
      bytesUnderWay += length;
      wire.accept(chunk, () -> gone(length));
    }
  }

  private synchronized void gone(int bytes) {
    bytesUnderWay -= bytes;
    sendWhatFits();
  }

  private static ByteBuf bytesOf(Item item, Answer answer) {
    return switch (answer) {
      case Answer.ShowFiles files ->
          Unpooled.wrappedBuffer(
              item == Item.MANIFEST
                  ? files.catalog().manifest().encode()
                  : files.catalog().encode());
      case Answer.Head head ->
          item == Item.INDEX
              ? Unpooled.wrappedBuffer(head.index().encode())
              : endToEnd(List.of(Objects.requireNonNull(head.base())));
      case Answer.Tiles tiles -> endToEnd(tiles.pieces());
      default -> throw new IllegalArgumentException("no site is sent " + answer);
    };
  }

  private static ByteBuf endToEnd(List<Payload> pieces) {
    return Unpooled.wrappedBuffer(
        pieces.stream().map(piece -> ((Bytes) piece).buffer()).toArray(ByteBuffer[]::new));
  }

  private final class Reply implements PeerReply {
    private final Ask ask;
    private final long serial;
    private ByteBuf body = Unpooled.EMPTY_BUFFER;
    private long unallowedBytes;
    private int allowedUntil;

    /** Whether the cache has spoken of it since the last beat. */
    private volatile boolean inHand;

    Reply(Ask ask, long serial) {
      this.ask = ask;
      this.serial = serial;
    }

    FetchClass kind() {
      return ask.urgency().kind();
    }

    @Override
    public void begin(Answer answer) {
      synchronized (AnswerSender.this) {
        if (answer instanceof Answer.Failed failed) {
          open.remove(this);
          decline(ask.call(), failed);
        } else {
          body = bytesOf(ask.item(), answer);
          unallowedBytes = answer.bytes();
        }
      }
    }

    @Override
    public void stillWaits() {
      inHand = true;
    }

    @Override
    public void allow(long bytes) {
      synchronized (AnswerSender.this) {
        unallowedBytes -= bytes;
        // A manifest may be longer than the catalog, by which its answer is measured.
        int restBytes = body.writerIndex() - allowedUntil;
        int moreBytes = unallowedBytes <= 0 ? restBytes : (int) Math.min(restBytes, bytes);
        if (moreBytes > 0) {
          allowedUntil += moreBytes;
          backlogBytes.addAndGet(moreBytes);
          sendable.add(this);
          sendWhatFits();
        }
      }
    }

    byte[] takeChunk() {
      int length = Math.min(CHUNK_BYTES, allowedUntil - body.readerIndex());
      byte[] chunk = AnswerChunk.blank(ask.call(), body.writerIndex(), body.readerIndex(), length);
      body.readBytes(chunk, chunk.length - length, length);
      backlogBytes.addAndGet(-length);
      if (body.readerIndex() == allowedUntil) {
        sendable.remove(this);
      }
      if (!body.isReadable()) {
        open.remove(this);
      }
      return chunk;
    }
  }
}
