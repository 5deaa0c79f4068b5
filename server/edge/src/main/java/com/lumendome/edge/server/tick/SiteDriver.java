package com.lumendome.edge.server.tick;

import static com.lumendome.transport.MachineLoop.nowUs;

import com.lumendome.edge.server.monitoring.ViewerMeters;
import com.lumendome.edge.server.port.SiteInbox;
import com.lumendome.edge.server.write.WriteDispatcher;
import com.lumendome.edge.site.Site;
import com.lumendome.edge.site.SiteLog;
import com.lumendome.edge.site.link.LinkStatus;
import com.lumendome.edge.site.load.PortRule;
import com.lumendome.edge.viewings.archive.ExperienceTotals;
import com.lumendome.machine.PeerMachine;
import com.lumendome.transport.MachineLoop;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.function.Consumer;
import java.util.function.Function;

/** Runs a site's ticks on the node's loop, between its {@link Intake} and its writers. */
public final class SiteDriver implements PeerMachine {

  public final ServingCores serving = new ServingCores();

  private final int cores = Runtime.getRuntime().availableProcessors();
  private final MachineLoop loop;
  private final WriteDispatcher outbox;
  private final ShardThreads shards;
  private final SiteFigures figures;
  private final Site site;
  private final Intake intake;
  private Consumer<PortRule> port = _ -> {};

  /** Takes a way to make the site from its log. */
  public SiteDriver(
      Function<SiteLog, Site> sites,
      MachineLoop loop,
      WriteDispatcher outbox,
      ShardThreads shards,
      SiteLog record,
      MeterRegistry meters) {
    this.outbox = outbox;
    this.loop = loop;
    this.shards = shards;
    figures = new SiteFigures(record, meters);
    site = sites.apply(figures);
    intake = new Intake(site, loop, outbox, shards, meters);
    loop.beforeEachCycle(shards::hold);
    loop.afterEachCycle(
        () -> {
          outbox.dispatch();
          shards.release();
        });
  }

  /** On the site's thread. */
  public Site site() {
    return site;
  }

  /** Call it before the first tick. The port then hears after each what to do with newcomers. */
  public void direct(Consumer<PortRule> viewerPort) {
    port = viewerPort;
  }

  public SiteInbox inbox() {
    return intake;
  }

  /** On the site's thread. */
  public EdgeStatus status(
      LinkStatus link, ViewerMeters port, EdgeStatus.Fill fill, ExperienceTotals experience) {
    return figures.status(site.status(), link, experience, port, fill, outbox.tcp.status());
  }

  /** The clock is read afresh, here and in a tick, so that the site never sees it step back. */
  @Override
  public void receive(String from, byte[] message, long queuedUs) {
    site.receive(from, message, nowUs());
  }

  @Override
  public void tick(long startUs) {
    figures.startTick(site.viewers() > 0, startUs);
    outbox.naps.ticked(startUs, site.tickUs());
    long behindUs = shards.meanBehindUs();
    site.writesBehind(behindUs);
    site.coresInUse(serving.inUse(startUs), cores);
    site.wireBehind(outbox.bookedUs(behindUs, startUs));

    intake.takeIn();
    long nowUs = nowUs();
    site.clear(loop.tickDueUs(), nowUs);
    outbox.resize(site.writePace());
    outbox.tcp.resize(site.share().rate() * site.share().machines());
    outbox.dispatch();
    site.tickTook(nowUs() - loop.tickDueUs());
    site.keepUp(nowUs);
    port.accept(site.portRule());
    intake.takeWaitingUploads();
  }
}
