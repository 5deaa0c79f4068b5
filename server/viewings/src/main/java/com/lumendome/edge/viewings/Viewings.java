package com.lumendome.edge.viewings;

import com.lumendome.edge.cache.machine.port.BaseSupply;
import com.lumendome.edge.viewings.archive.Ending;
import com.lumendome.edge.viewings.archive.ExperienceTotals;
import com.lumendome.edge.viewings.archive.Stretch;
import com.lumendome.edge.viewings.archive.ViewingRecord;
import com.lumendome.media.Digest;
import com.lumendome.protocol.Hello;
import com.lumendome.protocol.ViewerMessage.Bid;
import com.lumendome.protocol.ViewerMessage.Report;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The viewings that are under way at a site, or have just ended. Any thread may call it. */
public final class Viewings {
  /**
   * Twice the connections that the viewer port takes, and about 30 MB. Further ones are dropped.
   */
  static final int MAX_OPEN = 65_536;

  /**
   * @param sold null unless the show is the twin of the one in the ticket
   * @param viewing null for a player that does not report
   */
  record Key(String viewer, Digest show, @Nullable Digest sold, @Nullable Long viewing) {}

  private final String site;
  private final Function<Digest, String> titles;
  private final InstantSource wall;
  private final LongSupplier clockUs;
  private final long startedUs;
  private final ViewingMeters meters;
  private final Map<Key, OpenViewing> open = new ConcurrentHashMap<>();
  private final Map<String, ReportAllowance> allowances = new ConcurrentHashMap<>();

  /** Stand-ins for connections whose first report is long in coming. Each is replaced whole. */
  private final Map<ViewingTap, ViewingRecord> sketches = new ConcurrentHashMap<>();

  private final PresentViewings audience;
  private final LastReports lastReports = new LastReports();
  private volatile Predicate<ReportClaim> arrivals = _ -> false;
  private volatile SiteInsight insight;
  private volatile Consumer<Ending> endListener = _ -> {};

  /**
   * Starts with none.
   *
   * @param wall only dates the records
   * @param clockUs monotonic
   */
  public Viewings(
      String site,
      Function<Digest, String> titles,
      InstantSource wall,
      LongSupplier clockUs,
      MeterRegistry registry) {
    this.site = site;
    this.titles = titles;
    this.wall = wall;
    this.clockUs = clockUs;
    audience = new PresentViewings(clockUs);
    startedUs = clockUs.getAsLong();
    insight = new SiteInsight((_, _) -> BaseSupply.AT_HAND, startedUs);
    meters = new ViewingMeters(registry, titles);
  }

  /** Without it, every stall is put down to the site. */
  public void explainStallsWith(SiteInsight site) {
    insight = site;
  }

  /** Dates the records. */
  public InstantSource wall() {
    return wall;
  }

  SiteInsight insight() {
    return insight;
  }

  /** For a connection whose ticket is valid. */
  public ViewingTap tap(String viewer, Digest show, Hello hello) {
    return new ViewingTap(this, viewer, show, hello, clockUs);
  }

  /** Refusals that follow each other closely make one record. */
  public void refused(String viewer, Digest show, String cause) {
    change(new Key(viewer, show, null, null), viewing -> viewing.refused(cause));
  }

  public PresentViewings audience() {
    return audience;
  }

  public ExperienceTotals totals() {
    return meters.totals();
  }

  void report(Key key, ViewingTap from, Report report, Bid bid) {
    change(
        key,
        viewing -> {
          ReportClaim claim = viewing.report(from, report, bid);
          if (claim != null) {
            take(claim);
          }
          if (!viewing.takePlayed(report, from.sale().range())) {
            meters.doubted.increment();
          }
        });
  }

  /** Adds to a record what its connection's bids have shown since, so that a crash keeps that. */
  void catchUp(Key key, ViewingTap from) {
    open.computeIfPresent(
        key,
        (_, viewing) -> {
          viewing.heard(wall.millis(), clockUs.getAsLong());
          viewing.takeFrom(from);
          return viewing;
        });
  }

  /** A gap in the numbers means that a report went to another site. */
  private void take(ReportClaim claim) {
    LastReports.Last last = lastReports.take(claim);
    if (last == null) {
      return;
    }
    ReportClaim rest = claim.after(last.total());
    if (claim.number() == last.number() + 1 || !arrivals.test(rest)) {
      count(rest);
    }
  }

  /** The holder runs on a network thread, and says whether it will {@link #count} the claim. */
  void holdArrivalsWith(Predicate<ReportClaim> holder) {
    arrivals = holder;
  }

  LastReports lastReports() {
    return lastReports;
  }

  void count(ReportClaim claim) {
    meters.add(claim.key().show(), allowed(claim), clockUs.getAsLong());
  }

  /** For a claim of which another site may have counted a part. */
  void countAsUncertain(ReportClaim claim) {
    meters.addUncertain(allowed(claim));
  }

  void countBlur(Map<String, Long> blurredMs) {
    meters.addBlur(blurredMs);
  }

  /** A viewer who has lost its site plays here. */
  void countRescue() {
    meters.rescues.increment();
  }

  /** How long it has kept its {@link #lastReports}. */
  long uptimeMs() {
    return (clockUs.getAsLong() - startedUs) / 1_000;
  }

  /** Changes a record, and adds the result to the metrics. */
  void count(Key key, Function<OpenViewing, Stretch> change) {
    change(
        key,
        viewing ->
            meters.add(
                key.show(), allowed(key, change.apply(viewing), false), clockUs.getAsLong()));
  }

  private Stretch allowed(ReportClaim claim) {
    return allowed(claim.key(), claim.stretch(), claim.isCutDown());
  }

  /** As much as the viewer is good for. */
  private Stretch allowed(Key key, Stretch claimed, boolean cutDown) {
    long nowUs = clockUs.getAsLong();
    double share = allowance(key).takeTime(claimed.costMs(), nowUs);
    if (share < 1 || cutDown) {
      meters.doubted.increment();
    }
    return claimed.times(share);
  }

  /** Changes a record, which is begun if need be. */
  void change(Key key, Consumer<OpenViewing> change) {
    open.compute(
        key,
        (_, known) -> {
          long nowUs = clockUs.getAsLong();
          if (known == null && !(hasRoom(key) && allowance(key).takeRecord(nowUs))) {
            meters.doubted.increment();
            return null;
          }
          OpenViewing viewing = known == null ? new OpenViewing(key, wall.millis()) : known;
          viewing.heard(wall.millis(), nowUs);
          change.accept(viewing);
          return viewing;
        });
  }

  void end(
      Key key,
      ViewingTap from,
      Ending ending,
      @Nullable String cause,
      Stretch unreported,
      Bid last) {
    open.computeIfPresent(
        key,
        (_, viewing) -> {
          viewing.heard(wall.millis(), clockUs.getAsLong());
          viewing.end(from, ending, cause, unreported, last);
          viewing.unreportedStall().filter(lastReports::extend).ifPresent(this::count);
          return viewing;
        });
    endListener.accept(ending);
  }

  /** The listener runs on a network thread. */
  void onEnd(Consumer<Ending> listener) {
    endListener = listener;
  }

  /** Queries and saves have it until {@link #dropSketch}. */
  void sketch(Key key, ViewingTap from, Consumer<OpenViewing> draw, long sinceUs) {
    long nowUs = clockUs.getAsLong();
    OpenViewing viewing = new OpenViewing(key, wall.millis() - (nowUs - sinceUs) / 1_000);
    viewing.heard(wall.millis(), nowUs);
    draw.accept(viewing);
    sketches.put(from, viewing.record(site, titles.apply(key.show())));
  }

  void dropSketch(ViewingTap from) {
    sketches.remove(from);
  }

  /** Counts a record for which there was no room. */
  public void dropped() {
    meters.doubted.increment();
  }

  PlayheadWatch.@Nullable Anchor anchor(Key key) {
    OpenViewing viewing = open.get(key);
    return viewing == null ? null : viewing.anchor();
  }

  /** Empty until the site has heard it. */
  public String title(Digest show) {
    return titles.apply(show);
  }

  /** As things stand. */
  public List<ViewingRecord> records() {
    List<ViewingRecord> records = new ArrayList<>(sketches.values());
    for (Key key : open.keySet()) {
      open.computeIfPresent(
          key,
          (_, viewing) -> {
            records.add(viewing.record(site, titles.apply(key.show())));
            return viewing;
          });
    }
    return records;
  }

  /** Removes those that are over, and forgets what is idle. Call it about once a second. */
  public List<ViewingRecord> takeEnded() {
    long nowUs = clockUs.getAsLong();
    allowances.values().removeIf(allowance -> allowance.isWhole(nowUs));
    meters.forgetIdleShows(nowUs);
    audience.forgetMoves(nowUs);
    return take(viewing -> viewing.isOver(nowUs));
  }

  /** For a site that stops. */
  public List<ViewingRecord> takeAll() {
    return take(_ -> true);
  }

  private List<ViewingRecord> take(Predicate<OpenViewing> wanted) {
    List<ViewingRecord> records = new ArrayList<>();
    for (Key key : open.keySet()) {
      open.computeIfPresent(
          key,
          (_, viewing) -> {
            if (!wanted.test(viewing)) {
              return viewing;
            }
            viewing.cutShort();
            meters.ended(viewing.ending());
            records.add(viewing.record(site, titles.apply(key.show())));
            return null;
          });
    }
    return records;
  }

  private boolean hasRoom(Key key) {
    return open.size() < MAX_OPEN
        && (allowances.size() < 2 * MAX_OPEN || allowances.containsKey(key.viewer()));
  }

  private ReportAllowance allowance(Key key) {
    return allowances.computeIfAbsent(key.viewer(), _ -> new ReportAllowance());
  }
}
