package com.lumendome.edge.site.session;

import java.util.List;

/** On what ground a viewer is at a site. {@code Occupancy} keeps it up to date. */
public final class AdmissionState {
  /** After so long on the base layer alone, a viewer is better off trying elsewhere again. */
  private static final long BASE_ONLY_STAY_US = 10_000_000;

  public static final long FIRM = Long.MAX_VALUE;

  public enum Ground {
    /** It is within the site's capacity. */
    RESIDENT,
    /** Its home has steered it here. */
    GUEST,
    /** It came from a machine that is in trouble. */
    DISPLACED,
    /** No neighbor would take it. */
    STRANDED,
    /** It says that it needs this site, and nothing that the site knows bears that out. */
    UNCONFIRMED
  }

  /** The machines that had the viewer just before it came. */
  public final List<String> lateSites;

  public Ground ground;

  /** When the ground last held; for an unconfirmed viewer, when it became one. */
  public long confirmedAtUs;

  public double baseBytesPerSecond;
  public boolean baseOnly;

  /** It had nowhere else to go, and now a neighbor has a place for it. */
  public boolean hasPlaceElsewhere;

  /** Whether the viewer counts as short of base layer. */
  public boolean unserved;

  /** Its rate is that of a manifest, and no guess. From then on it grows only as any other may. */
  public boolean priced;

  /** The viewer had its turn in the line, which it gets back if the guess was too low. */
  public boolean waited;

  /** A sibling that seems well had a place for the viewer when it came. */
  public boolean brought;

  /** From then on, a provisional place ends if the site holds too much. */
  public long provisionalUntilUs = FIRM;

  public AdmissionState(
      Ground ground, List<String> lateSites, double baseBytesPerSecond, long nowUs) {
    this.ground = ground;
    this.lateSites = lateSites;
    this.baseBytesPerSecond = baseBytesPerSecond;
    confirmedAtUs = nowUs;
  }

  boolean overstayed(long nowUs) {
    return hasPlaceElsewhere || (baseOnly && nowUs - confirmedAtUs > BASE_ONLY_STAY_US);
  }
}
