package com.lumendome.transport.peers;

import io.netty.channel.Channel;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;

/**
 * What the connections of one cluster port share.
 *
 * @param idle those with no request under way, which make room when the port is full
 * @param requests the bytes of requests that are unfinished, or wait behind another
 * @param answers the bytes that are left for large answers which callers have yet to read
 */
public record PortBounds(ConnectionBudget idle, ConnectionBudget requests, Semaphore answers) {
  /** Each is an eighth of an origin's heap. */
  public static final int REQUEST_BYTES = 64 << 20;

  public static final int ANSWER_BYTES = 64 << 20;

  public PortBounds(Consumer<Channel> closer) {
    this(
        new ConnectionBudget(Long.MAX_VALUE, closer),
        new ConnectionBudget(REQUEST_BYTES, closer),
        new Semaphore(ANSWER_BYTES));
  }
}
