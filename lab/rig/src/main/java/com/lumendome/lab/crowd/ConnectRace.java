package com.lumendome.lab.crowd;

import com.lumendome.player.Dialer;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Makes a dial's {@linkplain Dialer#ATTEMPTS attempts} at a TCP connection. Unlike a headset it
 * keeps only the first for long, or a crowd that dials a dead site would run out of files.
 */
final class ConnectRace {
  private final EventLoop loop;
  private final Supplier<ChannelFuture> connect;
  private final Promise<Channel> winner;

  private ConnectRace(EventLoop loop, Supplier<ChannelFuture> connect) {
    this.loop = loop;
    this.connect = connect;
    winner = loop.newPromise();
  }

  /** It fails when the first attempt does. To cancel the result closes them all. */
  static Future<Channel> start(
      EventLoop loop, BooleanSupplier hasFile, Supplier<ChannelFuture> connect) {
    if (!hasFile.getAsBoolean()) {
      return loop.newFailedFuture(new IOException("too many open files"));
    }
    ConnectRace race = new ConnectRace(loop, connect);
    ChannelFuture first = race.attempt();
    first.addListener(
        _ -> {
          if (!first.isSuccess()) {
            race.winner.tryFailure(first.cause());
          }
        });
    for (int gaps = 1; gaps < Dialer.ATTEMPTS; gaps++) {
      race.whileUndecided(gaps, () -> race.attemptBriefly(hasFile));
    }
    return race.winner;
  }

  private void attemptBriefly(BooleanSupplier hasFile) {
    if (hasFile.getAsBoolean()) {
      whileUndecided(1, attempt().channel()::close);
    }
  }

  private ChannelFuture attempt() {
    ChannelFuture attempt = connect.get();
    Channel channel = attempt.channel();
    attempt.addListener(
        _ -> {
          if (attempt.isSuccess()) {
            winner.trySuccess(channel);
          }
        });
    winner.addListener(
        _ -> {
          if (!channel.equals(winner.getNow())) {
            channel.close();
          }
        });
    return attempt;
  }

  private void whileUndecided(long afterGaps, Runnable action) {
    Future<?> timer =
        loop.schedule(action, afterGaps * Dialer.ATTEMPT_GAP_MS, TimeUnit.MILLISECONDS);
    winner.addListener(_ -> timer.cancel(false));
  }
}
