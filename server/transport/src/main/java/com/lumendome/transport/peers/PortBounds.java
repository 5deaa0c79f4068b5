package com.lumendome.transport.peers;

import com.lumendome.transport.http.ByteRoom;
import io.netty.channel.Channel;
import java.util.function.Consumer;

/**
 * What the connections of one cluster port share.
 *
 * @param idle those with no request under way, which make room when the port is full
 * @param requests the bytes of requests that are unfinished, or wait behind another
 * @param bodies for the large bodies of requests that are being worked on
 * @param answers for large answers which callers have yet to read
 */
public record PortBounds(
    ConnectionBudget idle, ConnectionBudget requests, ByteRoom bodies, ByteRoom answers) {
  /** Each is an eighth of the heap that an origin has for its own work. */
  public static final int REQUEST_BYTES = 64 << 20;

  public static final int ANSWER_BYTES = 64 << 20;

  public PortBounds(Consumer<Channel> closer) {
    this(
        new ConnectionBudget(Long.MAX_VALUE, closer),
        new ConnectionBudget(REQUEST_BYTES, closer),
        new ByteRoom(REQUEST_BYTES, "large requests are under way"),
        new ByteRoom(ANSWER_BYTES, "large answers wait to be read"));
  }
}
