package com.lumendome.edge.server.tick;

import static com.lumendome.node.MachineLoop.nowUs;

import com.lumendome.edge.server.port.SiteInbox;
import com.lumendome.edge.server.write.WriteDispatcher;
import com.lumendome.edge.site.Site;
import com.lumendome.edge.site.link.ViewerLink;
import com.lumendome.edge.site.session.Session;
import com.lumendome.media.Digest;
import com.lumendome.node.MachineLoop;
import com.lumendome.protocol.Hello;
import com.lumendome.protocol.SiteMessage;
import com.lumendome.protocol.ViewerMessage;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Brings what viewers send from the network threads to the site. The site's thread takes it in a
 * batch at a time, and the rest at each tick. So most bids are appraised before the clearing that
 * they wait for, and a quiet site wakes only to tick. A connection has one {@link Mailbox} in the
 * queue.
 */
final class Intake implements SiteInbox {
  /**
   * So many bids for each shard take about 0.15 ms, which is several times what the wake-up costs.
   */
  private static final int BATCH = 32;

  private final Queue<Runnable> queue = new ConcurrentLinkedQueue<>();
  private final AtomicInteger queued = new AtomicInteger();
  private final Site site;
  private final MachineLoop loop;
  private final WriteDispatcher outbox;
  private final Runnable dropped;
  private final UploadTurns uploads; // the site's thread only

  Intake(Site site, MachineLoop loop, WriteDispatcher outbox, MeterRegistry meters) {
    this.site = site;
    this.loop = loop;
    this.outbox = outbox;
    dropped = meters.counter("lumen.edge.dropped.messages")::increment;
    uploads = new UploadTurns(dropped);
  }

  /** On the site's thread. What comes meanwhile waits, so that a flood cannot hold up a tick. */
  void takeIn() {
    int count = queued.getAndSet(0);
    for (int i = 0; i < count; i++) {
      queue.remove().run();
    }
    if (count > 0) {
      site.appraise(nowUs());
    }
  }

  /** On the site's thread, once a tick. */
  void takeWaitingUploads() {
    uploads.tick(nowUs());
  }

  @Override
  public WriteDispatcher outbox() {
    return outbox;
  }

  @Override
  public Visit enter(ViewerLink link, String viewer, Digest show, Hello hello) {
    QueuedVisit visit = new QueuedVisit();
    post(() -> visit.session = site.open(link, viewer, show, hello, nowUs()));
    return visit;
  }

  @Override
  public void waited(long queuedUs) {
    post(() -> site.callerWaited(queuedUs, nowUs()));
  }

  private void post(Runnable event) {
    queue.add(event);
    if (queued.incrementAndGet() == BATCH * site.shardCount()) {
      loop.execute(_ -> takeIn());
    }
  }

  private final class QueuedVisit implements Visit, Runnable {
    private final Mailbox mailbox = new Mailbox(dropped);
    private @Nullable Session session;

    @Override
    public void receive(ViewerMessage message) {
      if (mailbox.add(message)) {
        post(this);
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

    /** Empties the mailbox. */
    @Override
    public void run() {
      List<ViewerMessage> messages = mailbox.take();
      // Only now, so that nothing is handed a time from before it arrived.
      long nowUs = nowUs();
      for (ViewerMessage message : messages) {
        if (message instanceof ViewerMessage.Upload(byte[] chunk)) {
          uploads.add(this, chunk.length, atUs -> site.note(session(), message, atUs), nowUs);
        } else {
          site.note(session(), message, nowUs);
        }
      }
    }

    private Session session() {
      return Objects.requireNonNull(session);
    }
  }
}
