package com.lumendome.config;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;

/**
 * What all nodes of a cluster share.
 *
 * @param data holds a folder for each node
 * @param shows what origins serve
 * @param leaseMs the length of a seat
 * @param keepTraces for how long, if not for ever
 * @param addressRanges the file that says where viewers' addresses are
 * @param plainUrl where viewers reach the origins for plain renditions, if that is through a CDN
 * @param crowdMapViewers crowd maps use only the viewers whose names start with this; a scored run
 *     freezes its maps that way
 */
public record Settings(
    Path keys,
    Path data,
    Path shows,
    Security security,
    double byteScale,
    int leaseMs,
    int ticketLifeS,
    String crowdMapViewers,
    SteeringMode steering,
    StoreSpec store,
    Optional<Duration> keepTraces,
    Optional<Path> addressRanges,
    Optional<String> plainUrl) {
  public static final double MIN_BYTE_SCALE = 1e-6;

  /** Shorter leases would lapse between renewals on an ordinary wide-area round trip. */
  public static final int MIN_LEASE_MS = 200;

  public static final int MAX_LEASE_MS = 1_200;

  static final double DAY_MS = 86_400_000;
  public static final int MIN_TICKET_LIFE_S = 2;
  public static final int MAX_TICKET_LIFE_S = 7 * 86_400;

  /** With the shows in the origins' folders. */
  public Settings(
      Path keys,
      Path data,
      Path shows,
      Security security,
      double byteScale,
      int leaseMs,
      int ticketLifeS,
      String crowdMapViewers,
      SteeringMode steering) {
    this(
        keys,
        data,
        shows,
        security,
        byteScale,
        leaseMs,
        ticketLifeS,
        crowdMapViewers,
        steering,
        StoreSpec.NONE,
        Optional.empty(),
        Optional.empty(),
        Optional.empty());
  }

  /** The defaults for a cluster file in this folder. */
  public static Settings defaults(Path folder) {
    return new Settings(
        folder.resolve("keys"),
        folder.resolve("data"),
        folder.resolve("shows"),
        Security.TLS,
        1,
        MAX_LEASE_MS,
        3_600,
        "",
        SteeringMode.PRICE);
  }

  public Settings withByteScale(double other) {
    return new Settings(
        keys,
        data,
        shows,
        security,
        other,
        leaseMs,
        ticketLifeS,
        crowdMapViewers,
        steering,
        store,
        keepTraces,
        addressRanges,
        plainUrl);
  }

  public Settings withSecurity(Security other) {
    return new Settings(
        keys,
        data,
        shows,
        other,
        byteScale,
        leaseMs,
        ticketLifeS,
        crowdMapViewers,
        steering,
        store,
        keepTraces,
        addressRanges,
        plainUrl);
  }

  public boolean tls() {
    return security == Security.TLS;
  }

  public long leaseUs() {
    return leaseMs * 1_000L;
  }
}
