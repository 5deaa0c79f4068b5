package com.lumendome.edge.server.port;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;

/**
 * Empties the first request's cookies as they are read. A browser sends a shop's cookies to every
 * site under its domain, and a page cannot leave them out of a WebSocket. Sites read none, so they
 * should neither count against the limit on headers nor take memory.
 */
final class CookieFilter extends ChannelInboundHandlerAdapter {
  /** Chromium sends no larger request. Any more counts as a header. */
  static final int MOST_BYTES = 256 << 10;

  private static final String NAME = "cookie:";

  /** Of the line so far, apart from a carriage return. */
  private int column;

  private int matched;
  private int dropped;
  private boolean ended;

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf bytes = (ByteBuf) message;
    int kept = bytes.readerIndex();
    for (int at = kept; at < bytes.writerIndex(); at++) {
      byte next = bytes.getByte(at);
      if (ended || keeps(next)) {
        bytes.setByte(kept++, next);
      }
    }
    if (ended) {
      context.pipeline().remove(this);
    }
    context.fireChannelRead(bytes.writerIndex(kept));
  }

  private boolean keeps(byte next) {
    if (next == '\n') {
      ended = column == 0;
      column = 0;
      matched = 0;
    } else if (next != '\r' && matched == NAME.length()) {
      return dropped++ >= MOST_BYTES;
    } else if (next != '\r' && matched == column++) {
      matched += Character.toLowerCase(next) == NAME.charAt(matched) ? 1 : 0;
    }
    return true;
  }
}
