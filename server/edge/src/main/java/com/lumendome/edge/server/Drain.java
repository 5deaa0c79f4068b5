package com.lumendome.edge.server;

import static com.lumendome.edge.server.shows.Answers.await;

import com.lumendome.edge.site.Site;
import com.lumendome.host.Causes;
import com.lumendome.host.files.AtomicFiles;
import com.lumendome.node.Node;
import com.lumendome.transport.MachineLoop;
import com.lumendome.transport.http.Access;
import com.lumendome.transport.http.Response;
import com.lumendome.transport.http.Routes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Moves a site's viewers to its neighbors, for the operator or before the process ends. */
final class Drain {
  /** How long an edge that is told to stop waits for its viewers to move. */
  private static final Duration PATIENCE = Duration.ofSeconds(15);

  private static final Duration DISK_WAIT = Duration.ofSeconds(2);

  private static final Duration POLL = Duration.ofMillis(50);

  /**
   * A drain can be over in a blink. The dashboard, which asks twice a second, must see that the
   * site is empty, or it would take the stop for a crash.
   */
  private static final Duration NOTICE = Duration.ofMillis(1_200);

  private static final Logger LOG = LoggerFactory.getLogger(Drain.class);

  private final Node node;
  private final Site site; // the node's loop only

  /** While this exists, the site starts drained. */
  private final Path mark;

  /** One write at a time, in order. Only the latest of those that wait is kept. */
  private final Executor disk =
      new ThreadPoolExecutor(
          0,
          1,
          1,
          TimeUnit.SECONDS,
          new ArrayBlockingQueue<>(1),
          Thread.ofPlatform().name("drain").daemon().factory(),
          new ThreadPoolExecutor.DiscardOldestPolicy());

  private final AtomicBoolean draining = new AtomicBoolean();
  private volatile boolean stopping;

  /**
   * Who is still at the site.
   *
   * @param staying those that are not waited for, since they could have moved long ago
   */
  record Left(int viewers, int staying) {}

  /** Call before the node's loop starts. */
  Drain(Node node, Site site) {
    this.node = node;
    this.site = site;
    mark = node.dataFolder().resolve("draining");
    if (Files.exists(mark)) {
      draining.set(true);
      site.drain();
      LOG.info("still drained, as before its crash; 'lumen drain --undo' ends that");
    }
  }

  void addTo(Routes routes) {
    routes
        .post(
            "/v1/drain",
            Access.OPERATOR,
            request -> {
              Left left = begin("the operator asks");
              if (!stopping && request.query("until_any_restart").isEmpty()) {
                remember(true);
              }
              return Response.json(left);
            })
        .delete(
            "/v1/drain",
            Access.OPERATOR,
            _ -> {
              if (draining.getAndSet(false)) {
                LOG.info("the drain is undone, and it takes viewers again");
              }
              Left left = after(site::undrain);
              remember(false);
              return Response.json(left);
            });
  }

  private Left begin(String why) {
    Left left = after(site::drain);
    if (!draining.getAndSet(true)) {
      LOG.info("draining {} viewers, since {}", left.viewers() + left.staying(), why);
    }
    return left;
  }

  /** A site works without its disk, so one that hangs or fails holds no drain up. */
  private void remember(boolean drained) {
    String part = "the writing of " + mark;
    CompletableFuture.runAsync(
            () -> {
              try {
                if (!drained) {
                  AtomicFiles.delete(mark);
                } else if (!Files.exists(mark)) {
                  AtomicFiles.write(mark, new byte[0]);
                }
                node.parts().works(part);
              } catch (IOException e) {
                node.parts().fails(part, Causes.describe(e));
              }
            },
            disk)
        .completeOnTimeout(null, DISK_WAIT.toMillis(), TimeUnit.MILLISECONDS)
        .join();
  }

  /** A stop that was asked for ends the operator's drain, which as a rule was made for it. */
  void drainAndClose() {
    stopping = true;
    try (node) {
      if (!node.loop().ended().isDone()) {
        remember(false);
      }
      boolean canMove = !node.cluster().site(node.id()).neighbors().isEmpty();
      long untilUs = MachineLoop.nowUs() + PATIENCE.toNanos() / 1_000;
      long noticedUs = Long.MIN_VALUE;
      while (canMove && !node.loop().ended().isDone() && MachineLoop.nowUs() < untilUs) {
        if (begin("it is stopping").viewers() > 0) {
          noticedUs = MachineLoop.nowUs() + NOTICE.toNanos() / 1_000;
        } else if (MachineLoop.nowUs() >= noticedUs) {
          return;
        }
        LockSupport.parkNanos(POLL.toNanos());
      }
    }
  }

  private Left after(Runnable change) {
    node.loop().execute(_ -> change.run());
    return await(
        node.loop()
            .call(
                _ ->
                    new Left(
                        site.viewersToDrain(), site.status().viewers() - site.viewersToDrain())));
  }
}
