package com.lumendome.lab.report;

import org.jspecify.annotations.Nullable;

/** What the viewers whose home is one site saw and waited for. */
public final class SiteTally {
  private QualityTally quality = new QualityTally();
  private QualityTally slowLinkQuality = new QualityTally();
  private ViewTally guestSeconds = new ViewTally();
  private Distribution regrantUs = new Distribution();
  private Distribution crowdLateUs = new Distribution();
  private Distribution withoutCrowdUs = new Distribution();
  private Distribution firstTileUs = new Distribution();
  private long withoutTile;
  private Distribution readyUs = new Distribution();
  private long neverReady;
  private long regrantGrants;
  private long regrantUnanswered;

  /**
   * How long a turning head waited for a clearing's outcome, in milliseconds.
   *
   * @param grants how many of the outcomes were grants
   * @param unanswered departures whose connection ended before their outcome came
   */
  public record Regrant(
      double p50, double p99, double max, long outcomes, long grants, long unanswered) {}

  /**
   * More about the waits of {@link Regrant}, in milliseconds.
   *
   * @param crowdLate the most that the crowd itself can have added to a wait
   * @param withoutCrowd each wait less that
   * @param firstTile until the first tile that was begun after the outcome has come whole
   * @param withoutTile outcomes that no such tile soon followed
   */
  public record RegrantParts(
      Percentiles crowdLate,
      Percentiles withoutCrowd,
      @Nullable Percentiles firstTile,
      long withoutTile) {}

  /**
   * How long viewers took from joining until they could play, in milliseconds.
   *
   * @param never viewers that left before they could
   */
  public record Ready(double p50, double p99, double max, long never) {}

  public QualityTally quality() {
    return quality;
  }

  public QualityTally slowLinkQuality() {
    return slowLinkQuality;
  }

  /** Of other sites' viewers, while they were guests at this one. */
  public ViewTally guestSeconds() {
    return guestSeconds;
  }

  public void regranted(long waitUs, boolean wasGrant) {
    regrantUs.recordUs(waitUs);
    regrantGrants += wasGrant ? 1 : 0;
  }

  public void crowdAdded(long lateUs, long ofWaitUs) {
    crowdLateUs.recordUs(lateUs);
    withoutCrowdUs.recordUs(ofWaitUs - lateUs);
  }

  public void firstTile(long waitUs) {
    firstTileUs.recordUs(waitUs);
  }

  public void noTileFollowed() {
    withoutTile++;
  }

  public void regrantUnanswered() {
    regrantUnanswered++;
  }

  public void ready(long waitUs) {
    readyUs.recordUs(waitUs);
  }

  public void neverReady() {
    neverReady++;
  }

  @Nullable Ready ready() {
    Percentiles ms = readyUs.inMs();
    return ms == null ? null : new Ready(ms.p50(), ms.p99(), ms.max(), neverReady);
  }

  void add(SiteTally other) {
    readyUs.add(other.readyUs);
    neverReady += other.neverReady;
    quality.add(other.quality);
    guestSeconds.add(other.guestSeconds);
    slowLinkQuality.add(other.slowLinkQuality);
    regrantUs.add(other.regrantUs);
    crowdLateUs.add(other.crowdLateUs);
    withoutCrowdUs.add(other.withoutCrowdUs);
    firstTileUs.add(other.firstTileUs);
    withoutTile += other.withoutTile;
    regrantGrants += other.regrantGrants;
    regrantUnanswered += other.regrantUnanswered;
  }

  @Nullable RegrantParts regrantParts() {
    Percentiles late = crowdLateUs.inMs();
    Percentiles without = withoutCrowdUs.inMs();
    return late == null || without == null
        ? null
        : new RegrantParts(late, without, firstTileUs.inMs(), withoutTile);
  }

  @Nullable Regrant regrant() {
    Percentiles ms = regrantUs.inMs();
    return ms == null
        ? null
        : new Regrant(
            ms.p50(), ms.p99(), ms.max(), regrantUs.count(), regrantGrants, regrantUnanswered);
  }
}
