package com.lumendome.bench.nginx;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.lumendome.bench.nginx.ServedShow.Wanted;
import com.lumendome.media.Digest;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.LastHttpContent;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;

/** One viewer's keep-alive connection. It checks the SHA-256 of every answer. */
final class HttpViewer extends SimpleChannelInboundHandler<HttpObject> {
  /** What all viewers have been through. */
  record Tally(LongAdder right, LongAdder wrong, LongAdder lateSeconds) {
    Tally() {
      this(new LongAdder(), new LongAdder(), new LongAdder());
    }
  }

  private final Deque<Wanted> unasked = new ArrayDeque<>();
  private final Deque<Wanted> asked = new ArrayDeque<>();
  private final MessageDigest sha;
  private final boolean pipelined;
  private final Tally tally;

  HttpViewer(boolean pipelined, Tally tally) throws NoSuchAlgorithmException {
    this.pipelined = pipelined;
    this.tally = tally;
    sha = MessageDigest.getInstance("SHA-256");
  }

  /** A viewer that is still busy with its last second skips this one. */
  void play(Channel channel, List<Wanted> second) {
    if (asked.isEmpty()) {
      unasked.addAll(second);
      ask(channel);
    } else {
      tally.lateSeconds.increment();
    }
  }

  private void ask(Channel channel) {
    ByteBuf requests = channel.alloc().buffer();
    do {
      asked.add(unasked.remove());
      requests.writeCharSequence(
          "GET /"
              + asked.getLast().path()
              + " HTTP/1.1\r\nHost: s1\r\n"
              + asked.getLast().headers()
              + "\r\n",
          US_ASCII);
    } while (pipelined && !unasked.isEmpty());
    channel.writeAndFlush(requests);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject part) {
    if (part instanceof HttpContent content) {
      sha.update(content.content().nioBuffer());
    }
    if (part instanceof LastHttpContent) {
      Wanted wanted = asked.remove();
      boolean right = Digest.read(ByteBuffer.wrap(sha.digest())).equals(wanted.digest());
      (right ? tally.right : tally.wrong).increment();
      if (!unasked.isEmpty()) {
        ask(context.channel());
      }
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    tally.wrong.increment();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    context.close();
  }
}
