package com.lumendome.lab.sim;

import com.lumendome.edge.cache.machine.peers.PeerReply;
import com.lumendome.edge.cache.machine.port.Answer;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** One answer of a site to another, from the request until its last byte has left. */
final class SiteAnswer implements PeerReply {
  /** As an edge does. */
  private static final long REASSURE_EVERY_US = 500_000;

  private final Host host;
  private final OriginUplink.Receiver to;
  private final LongUnaryOperator link;
  private final Consumer<Answer> reply;
  private @Nullable Answer answer;
  private long leftBytes;

  /** {@code link} takes bytes, and says when the last of them has left. */
  SiteAnswer(Host host, OriginUplink.Receiver to, LongUnaryOperator link, Consumer<Answer> reply) {
    this.host = host;
    this.to = to;
    this.link = link;
    this.reply = reply;
    reassureLater();
  }

  @Override
  public void begin(Answer given) {
    answer = given;
    leftBytes = given.bytes();
    if (leftBytes == 0) {
      send(0);
    }
  }

  @Override
  public void allow(long bytes) {
    if (bytes > 0) {
      send(bytes);
    }
  }

  private void send(long bytes) {
    leftBytes -= bytes;
    Answer whole = Objects.requireNonNull(answer);
    host.runAt(link.applyAsLong(bytes), leftBytes > 0 ? to::progress : () -> reply.accept(whole));
  }

  private void reassureLater() {
    host.runAt(
        host.lane().nowUs() + REASSURE_EVERY_US,
        () -> {
          if (answer == null) {
            to.progress();
            reassureLater();
          }
        });
  }
}
