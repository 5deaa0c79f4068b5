package com.lumendome.edge.server.tick;

import static com.lumendome.transport.MachineLoop.nowUs;

import com.lumendome.edge.server.monitoring.Timings;
import com.lumendome.edge.server.monitoring.ViewerMeters;
import com.lumendome.edge.server.write.TcpControl;
import com.lumendome.edge.site.SiteLog;
import com.lumendome.edge.site.SiteStatus;
import com.lumendome.edge.site.link.LinkStatus;
import com.lumendome.edge.viewings.archive.ExperienceTotals;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Times a site's ticks and counts its admissions, for the status. It is the site's log, and the
 * record hears it in turn. The site's thread only.
 */
final class SiteFigures implements SiteLog {
  private final Timings clearings = new Timings();
  private final Timings tickGaps = new Timings();
  private final Timer clearingTimer;
  private final SiteLog record;
  private int peakViewers;
  private long overloaded;
  private long tickStartUs;
  private boolean timed;

  SiteFigures(SiteLog record, MeterRegistry meters) {
    this.record = record;
    clearingTimer = meters.timer("lumen.site.clearing");
  }

  /** An empty site's ticks would flatter the percentiles, so they are not timed. */
  void startTick(boolean hasViewers, long nowUs) {
    timed = hasViewers;
    if (timed) {
      tickGaps.add(nowUs - tickStartUs);
    }
    tickStartUs = nowUs;
  }

  EdgeStatus status(
      SiteStatus site,
      LinkStatus link,
      ExperienceTotals experience,
      ViewerMeters port,
      EdgeStatus.Fill fill,
      TcpControl.Status transport) {
    return new EdgeStatus(
        site,
        link,
        experience,
        peakViewers,
        overloaded,
        (long) port.sentBytes.count(),
        fill.fetchedBytes(),
        fill,
        clearings.summary(),
        clearings.recentMaxMs(),
        port.answers.summary(),
        tickGaps.summary(),
        transport);
  }

  @Override
  public void cleared() {
    if (timed) {
      long tookUs = nowUs() - tickStartUs;
      clearings.add(tookUs);
      clearingTimer.record(tookUs, TimeUnit.MICROSECONDS);
    } else {
      clearings.skip();
    }
  }

  @Override
  public void tick(
      long fromUs, long untilUs, long baseBytes, long peerBytes, List<List<Granted>> grants) {
    record.tick(fromUs, untilUs, baseBytes, peerBytes, grants);
  }

  @Override
  public void admitted(String viewer, boolean overload, int viewers, long nowUs) {
    peakViewers = Math.max(peakViewers, viewers);
    overloaded += overload ? 1 : 0;
  }
}
