package com.lumendome.config;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * The cluster as one running node must see it: the file on disk, but for what the node fixed when
 * it started. Those are its sockets, its disk, and what its promises rest on.
 *
 * @param waiting the keys of the file that take a restart of this node
 * @param started the file with which it started
 * @param trusted the ids that the file on disk still has. A group keeps its old members until the
 *     restart, but one whose id has left the file is no longer spoken to.
 */
public record RunningCluster(
    ClusterFile cluster, List<String> waiting, Set<String> trusted, ClusterFile started) {
  /** An edge's heap, threads and queues are sized as it starts, with about this much to spare. */
  private static final double MOST_GROWTH = 2;

  /** The smallest edge has the heap and the threads for so much, on the wire. */
  private static final double LEAST_SIZED_FOR_MBPS = 500;

  private static final double LEAST_SIZED_FOR_VIEWERS = 500;

  public static RunningCluster asStarted(ClusterFile cluster) {
    return new RunningCluster(cluster, List.of(), ids(cluster), cluster);
  }

  /** Takes up as much of the edited file as the node {@code id} can. */
  public RunningCluster edited(ClusterFile edited, String id) {
    edited.member(id, cluster.member(id).role());
    Merge merge = new Merge(cluster, edited, id);
    ClusterFile merged = merge.cluster();
    if (cluster.member(id).role() == Role.EDGE) {
      merge.waiting.addAll(outgrown(edited, id));
    }
    return new RunningCluster(merged, List.copyOf(merge.waiting), ids(edited), started);
  }

  /** These hold at once, but the edge may be too small for its part of them. */
  private List<String> outgrown(ClusterFile edited, String id) {
    int machines = edited.site(id).machines().count();
    double sizedForMbps = Math.max(LEAST_SIZED_FOR_MBPS, MOST_GROWTH * started.linkMbpsAt(id));
    double sizedFor = Math.max(LEAST_SIZED_FOR_VIEWERS, MOST_GROWTH * started.site(id).viewers());
    if (edited.linkMbpsAt(id) / machines > sizedForMbps) {
      return List.of("link_mbps to more than double");
    }
    return edited.site(id).viewers() > sizedFor * machines
        ? List.of("capacity to more than double")
        : List.of();
  }

  private static Set<String> ids(ClusterFile cluster) {
    return cluster.members().stream().map(Member::id).collect(Collectors.toUnmodifiableSet());
  }

  private static final class Merge {
    private final ClusterFile running;
    private final ClusterFile edited;
    private final String id;
    private final List<String> waiting = new ArrayList<>();

    Merge(ClusterFile running, ClusterFile edited, String id) {
      this.running = running;
      this.edited = edited;
      this.id = id;
    }

    ClusterFile cluster() {
      Settings settings = settings();
      keep("listen", file -> file.member(id).listen());
      keep("data", file -> file.dataFolder(id));
      ClusterFile merged =
          new ClusterFile(
              settings,
              edited.origins().stream().map(this::member).toList(),
              registrarGroups(),
              traceGroups(),
              edited.sites().stream().map(site -> site.id().equals(id) ? own(site) : site).toList(),
              edited.mapVersion());
      // Addresses that were written for TLS must not be dialed without it.
      return waiting.contains("security") ? running : merged;
    }

    private Settings settings() {
      return new Settings(
          keep("keys", file -> file.settings().keys()),
          running.settings().data(),
          running.settings().shows(),
          keep("security", file -> file.settings().security()),
          keep("byte_scale", file -> file.settings().byteScale()),
          hasPartInSeats()
              ? keep("lease_ms", file -> file.settings().leaseMs())
              : edited.settings().leaseMs(),
          edited.settings().ticketLifeS(),
          keep("crowd_map_viewers", file -> file.settings().crowdMapViewers()),
          edited.settings().steering(),
          new StoreSpec(
              edited.settings().store().urls(),
              running.member(id).role() == Role.ORIGIN
                  ? keep("s3", file -> file.settings().store().s3())
                  : edited.settings().store().s3()),
          edited.settings().keepTraces(),
          edited.settings().addressRanges(),
          edited.settings().plainUrl());
    }

    private boolean hasPartInSeats() {
      Role role = running.member(id).role();
      return role == Role.EDGE || role == Role.REGISTRAR;
    }

    /** An origin must speak to new registrars at once, since they learn of revocations from it. */
    private List<List<Member>> registrarGroups() {
      return hasPartInSeats()
          ? groups("registrar_groups", ClusterFile::registrarGroups, ClusterFile::registrarIds)
          : edited.registrarGroups();
    }

    /** A trace store keeps its two peers until it restarts. All else changes at once. */
    private List<List<Member>> traceGroups() {
      Function<ClusterFile, List<Member>> own =
          file ->
              file.traceGroups().stream()
                  .filter(group -> group.stream().anyMatch(it -> it.id().equals(id)))
                  .findAny()
                  .orElse(List.of());
      keep(
          "trace_groups",
          own.andThen(group -> group.stream().map(Member::id).collect(Collectors.toSet())));
      return edited.traceGroups().stream()
          .map(
              group ->
                  waiting.contains("trace_groups") && group.equals(own.apply(edited))
                      ? own.apply(running)
                      : group)
          .map(group -> group.stream().map(old -> member(moved(old).orElse(old))).toList())
          .toList();
    }

    private List<List<Member>> groups(
        String key,
        Function<ClusterFile, List<List<Member>>> groups,
        Function<ClusterFile, List<List<String>>> ids) {
      keep(key, ids);
      return groups.apply(running).stream()
          .map(group -> group.stream().map(old -> member(moved(old).orElse(old))).toList())
          .toList();
    }

    private Optional<Member> moved(Member old) {
      return edited.find(old.id()).filter(member -> member.role() == old.role());
    }

    private Member member(Member member) {
      if (!member.id().equals(id)) {
        return member;
      }
      Member old = running.member(id);
      return new Member(
          id,
          old.role(),
          member.address(),
          old.listen(),
          old.data(),
          member.linkMbps(),
          member.sealed(),
          member.region());
    }

    private SiteSpec own(SiteSpec site) {
      return new SiteSpec(
          member(site.member()),
          site.viewerAddress(),
          keep("viewer_listen", file -> file.site(id).viewerListen()),
          site.linkMbps(),
          keep("real_size", file -> file.site(id).realSize()),
          site.capacity(),
          site.maxGuests(),
          site.neighbors(),
          site.place(),
          keep("cache_memory_mb", file -> file.site(id).cacheMemoryMb()),
          keep("cache_disk_mb", file -> file.site(id).cacheDiskMb()),
          keep("cache_folders", file -> file.site(id).cacheFolders()));
    }

    private <T> T keep(String key, Function<ClusterFile, T> value) {
      T kept = value.apply(running);
      if (!kept.equals(value.apply(edited))) {
        waiting.add(key);
      }
      return kept;
    }
  }
}
