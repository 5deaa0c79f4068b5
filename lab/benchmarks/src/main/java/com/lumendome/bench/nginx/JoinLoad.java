package com.lumendome.bench.nginx;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.lumendome.config.Address;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.timeout.ReadTimeoutHandler;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Connects again and again: a TLS handshake, one request, the answer, and a reset. */
final class JoinLoad implements AutoCloseable {
  /** A welcome waits for the site's next tick, so this must cover a tick's joins several times. */
  private static final int AT_ONCE = 400;

  private static final int PATIENCE_S = 10;

  /**
   * What to connect to and say.
   *
   * @param answered whether these bytes, which are all that has come, are the right answer
   */
  record Target(
      Address address, SslContext tls, Supplier<String> request, Predicate<ByteBuf> answered) {}

  private final EventLoopGroup loops;

  JoinLoad(int threads) {
    loops = new MultiThreadIoEventLoopGroup(threads, EpollIoHandler.newFactory());
  }

  /** Blocks until all have ended, and returns how many got the right answer. */
  long join(Target target, int count) throws InterruptedException {
    LongAdder right = new LongAdder();
    Semaphore places = new Semaphore(AT_ONCE);
    Bootstrap dialer =
        new Bootstrap()
            .group(loops)
            .channel(EpollSocketChannel.class)
            // A reset leaves no port in TIME_WAIT, of which there would soon be too many.
            .option(ChannelOption.SO_LINGER, 0)
            .handler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    Address at = target.address();
                    channel
                        .pipeline()
                        .addLast(new ReadTimeoutHandler(PATIENCE_S))
                        .addLast(target.tls().newHandler(channel.alloc(), at.host(), at.port()))
                        .addLast(new Asker(target, right));
                  }
                });
    for (int i = 0; i < count; i++) {
      places.acquire();
      dialer
          .connect(target.address().resolve())
          .channel()
          .closeFuture()
          .addListener(_ -> places.release());
    }
    places.acquire(AT_ONCE);
    return right.sum();
  }

  @Override
  public void close() {
    loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  private static final class Asker extends ByteToMessageDecoder {
    private final Target target;
    private final LongAdder right;
    private boolean done;

    Asker(Target target, LongAdder right) {
      this.target = target;
      this.right = right;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
      context.writeAndFlush(Unpooled.copiedBuffer(target.request().get(), US_ASCII));
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
      if (!done && target.answered().test(in)) {
        done = true;
        right.increment();
        context.pipeline().firstContext().close();
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }
  }
}
