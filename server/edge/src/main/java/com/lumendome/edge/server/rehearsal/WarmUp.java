package com.lumendome.edge.server.rehearsal;

import com.lumendome.auction.Allocator;
import com.lumendome.edge.server.monitoring.ViewerMeters;
import com.lumendome.edge.site.Site;
import com.lumendome.node.Node;
import com.lumendome.tickets.TicketJudge;
import java.io.IOException;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Has a new edge's code compiled before a crowd meets it, by one {@link Rehearsal} after another.
 * The edge is ready after the first, and takes guests after the last. See journal/warm-edge.md.
 */
public final class WarmUp {
  /** After this many the compiler has little left to do, and they end within 15 s of the start. */
  private static final int REHEARSALS = 4;

  private final Node node;
  private final Site site;
  private final ViewerMeters port;
  private volatile boolean cold;

  public WarmUp(Node node, Site site, ViewerMeters port) {
    this.port = port;
    this.node = node;
    this.site = site;
  }

  /** Whether the first rehearsal is under way. */
  public boolean cold() {
    return cold;
  }

  /** Blocks until the last rehearsal has ended. The site serves viewers meanwhile. */
  public void run(Supplier<Allocator> allocators) throws IOException, InterruptedException {
    cold = true;
    node.loop().execute(_ -> site.warming(true));
    // The first request on a cluster port is slow at both ends. Its answer does not matter.
    node.cluster().origins().forEach(origin -> node.client().get(origin.id(), "/health", 1_000));
    rehearse(allocators.get(), () -> false);
    cold = false;
    for (int done = 1; done < REHEARSALS && !node.loop().ended().isDone(); done++) {
      if (busy()) {
        Thread.sleep(Rehearsal.LENGTH);
      } else {
        rehearse(allocators.get(), this::busy);
      }
    }
    node.loop().execute(_ -> site.warming(false));
  }

  /**
   * A real audience warms the code as well as the stand-ins, and needs the CPU. A site that the
   * stand-ins have made late admits nobody, so its callers count too.
   */
  private boolean busy() {
    return node.loop()
        .call(
            _ ->
                site.viewers() >= Rehearsal.VIEWERS
                    || (port.wasCalled() && (site.shortOfCpu() || site.hasNoCpuForMore())))
        .applyToEither(node.loop().ended().handle((_, _) -> true), busy -> busy)
        .join();
  }

  private void rehearse(Allocator allocator, BooleanSupplier over)
      throws IOException, InterruptedException {
    Rehearsal.play(
        allocator,
        site.shardCount() > 1,
        node.membership().viewerTls(),
        () -> TicketJudge.rehearse(node.tickets()),
        node.dataFolder().resolve("rehearsal"),
        over);
  }
}
