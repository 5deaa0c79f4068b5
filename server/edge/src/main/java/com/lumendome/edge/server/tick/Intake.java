package com.lumendome.edge.server.tick;

import static com.lumendome.transport.MachineLoop.nowUs;

import com.lumendome.edge.server.port.SiteInbox;
import com.lumendome.edge.server.write.WriteDispatcher;
import com.lumendome.edge.site.Shards;
import com.lumendome.edge.site.Site;
import com.lumendome.edge.site.UploadCounts;
import com.lumendome.edge.site.link.ViewerLink;
import com.lumendome.edge.site.session.Session;
import com.lumendome.media.Digest;
import com.lumendome.protocol.Hello;
import com.lumendome.protocol.SiteMessage;
import com.lumendome.protocol.ViewerMessage;
import com.lumendome.traces.UploadFence;
import com.lumendome.transport.MachineLoop;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Brings what viewers send from the network threads to the site. The site's thread takes it in a
 * batch at a time, and the rest at each tick. So most bids are appraised before the clearing that
 * they wait for, and a quiet site wakes only to tick. A connection has one {@link Mailbox} in the
 * queue. At a site of several shards, each one's thread takes in its own batches of bids.
 */
final class Intake implements SiteInbox {
  /**
   * So many bids for each shard take about 0.15 ms, which is several times what the wake-up costs.
   */
  private static final int BATCH = 32;

  private final Backlog<Runnable> events = new Backlog<>();
  private final List<Backlog<QueuedVisit>> bidders;

  /** Whose mailbox holds more than its shard could take. */
  private final Queue<QueuedVisit> unfinished = new ConcurrentLinkedQueue<>();

  private final AtomicInteger posted = new AtomicInteger();
  private final Site site;
  private final MachineLoop loop;
  private final WriteDispatcher outbox;
  private final ShardThreads shards;
  private final Runnable dropped;
  private final UploadTurns uploads; // the site's thread only
  private volatile UploadCounts uploadCounts = new UploadCounts(0, 0, 0);

  /**
   * A queue that is emptied only as far as it was filled, so that a flood cannot hold up a tick.
   */
  private static final class Backlog<T> {
    private final Queue<T> queue = new ConcurrentLinkedQueue<>();
    private final AtomicInteger uncounted = new AtomicInteger();

    /** Returns how many have come since the last count. */
    int add(T item) {
      queue.add(item);
      return uncounted.incrementAndGet();
    }

    /** How many have come since the last count. */
    int count() {
      return uncounted.getAndSet(0);
    }

    void take(int count, Consumer<T> taker) {
      for (int i = 0; i < count; i++) {
        taker.accept(queue.remove());
      }
    }
  }

  Intake(
      Site site,
      MachineLoop loop,
      WriteDispatcher outbox,
      ShardThreads shards,
      MeterRegistry meters) {
    this.site = site;
    bidders = Stream.generate(Backlog<QueuedVisit>::new).limit(site.shardCount()).toList();
    this.loop = loop;
    this.shards = shards;
    this.outbox = outbox;
    dropped = meters.counter("lumen.edge.dropped.messages")::increment;
    uploads = new UploadTurns(site.size(), dropped);
    meters.gauge("lumen.site.upload.backlog", this, it -> it.uploadCounts.waiting());
    countUploads(meters, "saved", UploadCounts::saved);
    countUploads(meters, "deferred", UploadCounts::deferred);
  }

  private void countUploads(
      MeterRegistry meters, String outcome, ToLongFunction<UploadCounts> count) {
    FunctionCounter.builder("lumen.site.uploads", this, it -> count.applyAsLong(it.uploadCounts))
        .tag("outcome", outcome)
        .register(meters);
  }

  /** On the site's thread. A connection's last messages come before its end. */
  void takeIn() {
    posted.set(0);
    int earlier = events.count();
    shards.run(bidders.size(), this::takeBids);
    for (QueuedVisit visit = unfinished.poll(); visit != null; visit = unfinished.poll()) {
      visit.run();
    }
    events.take(earlier, Runnable::run);
  }

  private void takeBids(int shard) {
    bidders.get(shard).take(bidders.get(shard).count(), QueuedVisit::runInShard);
  }

  /** On the site's thread, once a tick. */
  void takeWaitingUploads() {
    uploads.tick(nowUs());
    UploadCounts relayed = site.uploads();
    uploadCounts =
        new UploadCounts(relayed.saved(), relayed.deferred(), relayed.waiting() + uploads.size());
  }

  @Override
  public WriteDispatcher outbox() {
    return outbox;
  }

  @Override
  public UploadFence fenceFor(String viewer, Digest show) {
    return site.fenceFor(viewer, show);
  }

  @Override
  public Visit enter(ViewerLink link, String viewer, Digest show, Hello hello, UploadFence fence) {
    QueuedVisit visit = new QueuedVisit(Shards.indexOf(viewer, bidders.size()));
    post(() -> visit.session = site.open(link, viewer, show, hello, fence, nowUs()));
    return visit;
  }

  @Override
  public void waited(long queuedUs) {
    post(() -> site.callerWaited(queuedUs, nowUs()));
  }

  private void post(Runnable event) {
    events.add(event);
    wakeForBatch();
  }

  private void wakeForBatch() {
    if (posted.incrementAndGet() == BATCH * site.shardCount()) {
      loop.execute(_ -> takeIn());
    }
  }

  private final class QueuedVisit implements Visit, Runnable {
    private final Mailbox mailbox = new Mailbox(dropped);
    private final int shard;
    private volatile @Nullable Session session;

    QueuedVisit(int shard) {
      this.shard = shard;
    }

    @Override
    public void receive(ViewerMessage message) {
      if (!mailbox.add(message)) {
        return;
      }
      if (!(message instanceof ViewerMessage.Bid) || session == null || bidders.size() == 1) {
        post(this);
      } else if (bidders.get(shard).add(this) >= BATCH) {
        shards.runUnlessHeld(shard, Intake.this::takeBids);
      }
    }

    @Override
    public void send(SiteMessage message) {
      post(() -> site.send(session(), message));
    }

    @Override
    public void leave() {
      post(
          () -> {
            uploads.forget(this);
            site.closed(session());
          });
    }

    void runInShard() {
      ViewerMessage bid = mailbox.takeOnly(message -> Site.staysInShard(session(), message));
      if (bid == null) {
        unfinished.add(this);
      } else {
        site.receive(session(), bid, nowUs());
      }
    }

    /** Empties the mailbox. */
    @Override
    public void run() {
      List<ViewerMessage> messages = mailbox.take();
      // Only now, so that nothing is handed a time from before it arrived.
      long nowUs = nowUs();
      for (ViewerMessage message : messages) {
        if (message instanceof ViewerMessage.Upload upload) {
          uploads.add(this, upload.chunk().length, site.accept(session(), upload), nowUs);
        } else {
          site.receive(session(), message, nowUs);
        }
      }
    }

    private Session session() {
      return Objects.requireNonNull(session);
    }
  }
}
