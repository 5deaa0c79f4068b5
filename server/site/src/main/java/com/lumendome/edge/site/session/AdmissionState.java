package com.lumendome.edge.site.session;

import java.util.List;

/** On what ground a viewer is at a site. {@code Occupancy} keeps it up to date. */
public final class AdmissionState {
  /** After so long on the base layer alone, a viewer is better off trying elsewhere again. */
  private static final long BASE_ONLY_STAY_US = 10_000_000;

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

  public AdmissionState(
      Ground ground, List<String> lateSites, double baseBytesPerSecond, long nowUs) {
    this.ground = ground;
    this.lateSites = lateSites;
    this.baseBytesPerSecond = baseBytesPerSecond;
    confirmedAtUs = nowUs;
  }

  boolean overstayed(long nowUs) {
    return baseOnly && nowUs - confirmedAtUs > BASE_ONLY_STAY_US;
  }
}
