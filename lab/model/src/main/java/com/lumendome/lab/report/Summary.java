package com.lumendome.lab.report;

import static com.lumendome.media.Decimals.plain;
import static com.lumendome.node.ops.Table.cell;
import static com.lumendome.node.ops.Table.percent;

import com.lumendome.media.Lens;
import com.lumendome.node.ops.Table;
import java.util.Comparator;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A report, as a person reads it in a terminal. */
record Summary(Report report) {
  private static final int MAX_SITES = 8;

  String text() {
    return title() + "\n" + quality() + "\n" + sites() + "\n" + waits();
  }

  private String title() {
    return String.format(
        Locale.ROOT,
        "%s: %,d viewers for %s s, policy %s, %s network%s%s%s\n",
        report.scenario(),
        report.viewers(),
        plain(report.durationS()),
        report.policy(),
        report.network(),
        report.linkScale() == 1 ? "" : ", link scale " + plain(report.linkScale()),
        report.byteScale() == 1 ? "" : ", byte scale " + plain(report.byteScale()),
        report.slowdown() == 1 ? "" : ", clocks slowed " + plain(report.slowdown()) + " times");
  }

  private String quality() {
    Table table =
        new Table(
            "Modelled PSNR, dB",
            "mean",
            "worst 5%",
            "turning",
            "base",
            "turn base",
            "wasted",
            "stalled");
    Quality quality = report.quality();
    if (quality != null) {
      Lens lens = report.headset();
      String size = plain(lens.widthDeg()) + " x " + plain(lens.heightDeg());
      row(table, size + (lens.rollDeg() == 0 ? " degrees" : ", rolled"), quality.view(), quality);
      row(table, "110 x 96 degrees", quality.wideView(), null);
    }
    Quality slow = report.slowLinkQuality();
    if (slow != null) {
      row(table, "links under 10 Mbps", slow.view(), slow);
    }
    return quality == null && slow == null ? "  No frame was due.\n" : table.text();
  }

  private static void row(
      Table table, String name, ViewTally.Figures view, @Nullable Quality quality) {
    table.row(
        name,
        cell("%.2f", view.meanDb()),
        cell("%.2f", view.worst5Db()),
        cell("%.2f", view.turnDb()),
        percent(view.baseShare()),
        percent(view.turnBaseShare()),
        quality == null ? "" : percent(quality.wastedShare()),
        quality == null ? "" : cell("%.1f s", quality.stallS()));
  }

  private String sites() {
    Table table =
        new Table(
            "Site",
            "viewers",
            "worst 5%",
            "Gbps",
            "cores",
            "MB",
            "clearing p99/max",
            "regrant p99/max");
    report.sites().entrySet().stream()
        .sorted(
            Comparator.comparingInt(
                site -> -Objects.requireNonNullElse(site.getValue().peakViewers(), 0)))
        .limit(MAX_SITES)
        .forEach(site -> row(table, site));
    int more = report.sites().size() - MAX_SITES;
    return table.text() + (more > 0 ? "  and " + more + " smaller sites, in report.json\n" : "");
  }

  private static void row(Table table, Map.Entry<String, Report.Site> entry) {
    Report.Site site = entry.getValue();
    Percentiles clearing = site.clearingMs();
    SiteTally.Regrant regrant = site.regrantMs();
    table.row(
        entry.getKey(),
        cell("%,d", site.peakViewers()),
        cell("%.2f", site.quality() == null ? null : site.quality().view().worst5Db()),
        cell("%.2f", site.sentGbps()),
        cell("%.2f", site.cpuCores()),
        cell("%.0f", site.peakRssMb()),
        clearing == null ? "-" : cell("%.1f / ", clearing.p99()) + cell("%.1f ms", clearing.max()),
        regrant == null ? "-" : cell("%.0f / ", regrant.p99()) + cell("%.0f ms", regrant.max()));
  }

  private String waits() {
    StringBuilder text = new StringBuilder();
    if (report.saleMs() != null) {
      text.append("  Ticket in hand: ").append(ms(report.saleMs())).append('\n');
    }
    SiteTally.Ready ready = report.readyMs();
    if (ready != null) {
      text.append("  Ready to play (p50 / p99 / max): ");
      text.append(ms(new Percentiles(ready.p50(), ready.p99(), ready.max())));
      text.append(ready.never() > 0 ? cell("; %,d viewers never were\n", ready.never()) : "\n");
    }
    SiteTally.RegrantParts parts = report.regrantPartsMs();
    if (parts != null) {
      text.append("  First new tile after a turn: ").append(ms(parts.firstTile())).append('\n');
      if (parts.crowdLate().max() > 0) {
        text.append("  The crowd added up to ").append(ms(parts.crowdLate()));
        text.append(" to regrants; without it ").append(ms(parts.withoutCrowd())).append('\n');
      }
    }
    FailoverTimes failover = report.failover();
    if (failover.moved() > 0) {
      text.append(cell("  %,d viewers failed over", failover.moved()));
      text.append(": base layer ").append(ms(failover.resumeMs()));
      text.append(", grants ").append(ms(failover.grantMs())).append('\n');
    }
    if (failover.needless() > 0) {
      text.append(
          cell("  %,d times a viewer left a site that had no fault.\n", failover.needless()));
    }
    SteeringTally.Figures steering = report.steering();
    if (steering.moves() > 0) {
      text.append(cell("  %,d moves by steering", steering.moves()));
      text.append(cell(", at most %d for a viewer", steering.mostForOneViewer()));
      text.append(": gap in grants ").append(ms(steering.grantGapMs())).append('\n');
    }
    ViewTally.Seconds helped = steering.quality();
    Quality all = report.quality();
    if (helped != null && all != null && helped.viewerSeconds() < all.viewerSeconds()) {
      text.append(cell("  Without the sites that have no neighbor: mean %.2f", helped.meanDb()));
      text.append(cell(", worst 5%% %.2f dB\n", helped.worst5Db()));
    }
    report
        .showings()
        .forEach(
            (show, it) ->
                text.append(
                    String.format(
                        Locale.ROOT,
                        "  Of the %,d viewers of %s, %.2f%% stayed within 100 ms of each other.\n",
                        it.viewers(),
                        show,
                        100 * it.inStepShare())));
    TraceTally.Figures traces = report.traces();
    if (traces != null) {
      text.append(cell("  Of %,d trace chunks", traces.chunks()));
      text.append(cell(", %.2f%% were saved", 100 * traces.savedShare()));
      text.append(", after ").append(ms(traces.saveMs())).append('\n');
    }
    if (report.overload() != null && report.overload() > 0) {
      text.append(cell("  Overload: %,d viewers were admitted past a limit.\n", report.overload()));
    }
    return text.toString();
  }

  private static String ms(@Nullable Percentiles ms) {
    return ms == null
        ? "never"
        : String.format(Locale.ROOT, "%.0f / %.0f / %.0f ms", ms.p50(), ms.p99(), ms.max());
  }
}
