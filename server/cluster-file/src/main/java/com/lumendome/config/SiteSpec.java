package com.lumendome.config;

import java.nio.file.Path;
import java.util.List;
import java.util.OptionalInt;

/**
 * One edge, and what viewers see of it. A site of several machines has one of these for each. The
 * link and the capacity are then the whole site's, and the neighbors are machines, its own first.
 *
 * @param viewerAddress where viewers connect
 * @param viewerListen what the edge binds for them
 * @param linkMbps the rate on the wire, before the byte scale
 * @param capacity the viewers it normally admits, if that does not follow from the link
 * @param maxGuests the most viewers that other sites may steer to it; if empty, as many as fit
 * @param realSize whether it is exempt from the cluster's byte scale
 * @param cacheMemoryMb taken as it is at any byte scale, like {@code cacheDiskMb}
 * @param cacheFolders one for each disk; empty for one in its data folder
 */
public record SiteSpec(
    Member member,
    Address viewerAddress,
    Address viewerListen,
    double linkMbps,
    boolean realSize,
    OptionalInt capacity,
    OptionalInt maxGuests,
    List<String> neighbors,
    SitePlace place,
    int cacheMemoryMb,
    int cacheDiskMb,
    List<Path> cacheFolders) {
  public static final int DEFAULT_CACHE_MEMORY_MB = 2_048;
  public static final int DEFAULT_CACHE_DISK_MB = 20_000;

  /** A site normally admits one viewer for each 5 Mbps of its link. */
  public static final double MBPS_A_VIEWER = 5;

  /** For a failed neighbor's viewers, a site admits this share more. */
  public static final double FAILOVER_RESERVE = 0.2;

  /** How many it normally admits. */
  public int viewers() {
    return capacity.orElse(viewersFor(linkMbps));
  }

  public static int viewersFor(double linkMbps) {
    return Math.max(1, (int) (linkMbps / MBPS_A_VIEWER));
  }

  public SiteSpec {
    neighbors = List.copyOf(neighbors);
    cacheFolders = List.copyOf(cacheFolders);
  }

  public SiteSpec(Member member, Address viewerAddress, double linkMbps, List<String> neighbors) {
    this(member, viewerAddress, linkMbps, neighbors, SitePlace.UNSTATED);
  }

  public SiteSpec(
      Member member,
      Address viewerAddress,
      double linkMbps,
      List<String> neighbors,
      SitePlace place) {
    this(
        member,
        viewerAddress,
        viewerAddress,
        linkMbps,
        false,
        OptionalInt.empty(),
        OptionalInt.empty(),
        neighbors,
        place,
        DEFAULT_CACHE_MEMORY_MB,
        DEFAULT_CACHE_DISK_MB,
        List.of());
  }

  public SiteMachines machines() {
    return place.machinesWith(id());
  }

  /** The other machines of its site. */
  public List<String> siblings() {
    return machines().without(id());
  }

  SiteSpec asWholeSite(List<String> neighborSites) {
    return new SiteSpec(
        new Member(machines().site(), Role.EDGE, member.address()),
        viewerAddress,
        viewerListen,
        linkMbps,
        realSize,
        capacity,
        maxGuests,
        neighborSites,
        place,
        cacheMemoryMb,
        cacheDiskMb,
        cacheFolders);
  }

  public String id() {
    return member.id();
  }
}
