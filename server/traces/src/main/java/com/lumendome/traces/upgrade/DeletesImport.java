package com.lumendome.traces.upgrade;

import com.lumendome.config.ClusterFile;
import com.lumendome.config.SiteSpec;
import com.lumendome.host.Json;
import com.lumendome.media.Digest;
import com.lumendome.node.control.ErasuresClient;
import com.lumendome.state.erasures.Ban;
import com.lumendome.state.erasures.ErasureChange.BanViewers;
import com.lumendome.state.erasures.ErasureChange.RememberErased;
import com.lumendome.state.erasures.ErasureChange.RestoreEras;
import com.lumendome.state.erasures.ErasureChange.TakeOverStores;
import com.lumendome.state.erasures.ErasureSummary;
import com.lumendome.traces.Deletes;
import com.lumendome.traces.StoreGroups;
import com.lumendome.traces.operator.DeleteList;
import com.lumendome.traces.operator.MergedRead;
import com.lumendome.traces.operator.TraceClient;
import com.lumendome.traces.wire.BanNote;
import com.lumendome.traces.wire.Entry.Tombstone;
import com.lumendome.transport.client.OperatorClient;
import com.lumendome.transport.http.HttpError;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/**
 * Carries the deletes of releases up to 0.6.1 into the control log: those of two stores of each
 * group, of the sites, and of the operator's folder. It erases nothing. A delete that would, since
 * a group lacks it, may be from another cluster or from before a rebuild, and is left to the
 * operator.
 */
public final class DeletesImport {
  /** Where a site lists what an earlier release had it erase. */
  public static final String SITE_PATH = "/v1/viewings/deleted";

  /** A site's answer. */
  public record SiteList(List<String> keys) {
    public SiteList {
      Json.requirePresent(keys);
    }
  }

  private static final String SITES_SHOW = "show ";
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  /** Each may send the whole list, at 130 bytes a delete. */
  private static final int SITES_AT_ONCE = 8;

  private record Group(List<String> stores, long lineage, Deletes deletes) {}

  private final TraceClient client;
  private final DeleteList known = new DeleteList();
  private final Set<Ban> bans = new HashSet<>();
  private final Map<String, Integer> generations = new TreeMap<>();
  private final Map<String, Set<String>> inheritedEras = new TreeMap<>();
  private final Set<Long> lineages = new TreeSet<>();
  private final Set<String> doubts = new TreeSet<>();

  private DeletesImport(TraceClient client) {
    this.client = client;
  }

  /** The dry run, which changes nothing. It asks every site but the stopped ones. */
  public static DeletesImport plan(TraceClient client, ClusterFile cluster, Set<String> stopped)
      throws IOException {
    DeletesImport plan = new DeletesImport(client);
    ErasureSummary log = client.erasures().summary();
    List<Group> groups = new ArrayList<>();
    for (List<String> stores : cluster.traceIds()) {
      MergedRead read = client.readGroup(stores);
      Deletes deletes = read.deletes();
      TraceClient.checkAnswered(read.gaps());
      groups.add(new Group(stores, client.lineage(stores), deletes));
      plan.known.addHeld(deletes);
      plan.lineages.add(groups.getLast().lineage());
    }
    plan.known.add(client.log().read()).add(askSites(cluster, stopped));
    plan.chooseBans(groups);
    plan.chooseGenerations(groups, log);
    plan.nameEras(groups, log);
    plan.checkListed(groups);
    return plan;
  }

  public String describe() {
    return "%d deletes of viewers and %d of shows go into the control log, which erases nothing"
        .formatted(bans.size(), generations.size());
  }

  /** What is left out, and what the operator can do about it. */
  public List<String> doubts() {
    return List.copyOf(doubts);
  }

  /** Safe to repeat. It throws, after all else is done, if there are {@link #doubts}. */
  public void carryOut() throws IOException {
    ErasuresClient log = client.erasures();
    BanViewers.inBatches(bans, true).forEach(log::commit);
    known.shows().forEach(show -> log.commit(new RememberErased(show, known.erased(show))));
    inheritedEras.forEach((show, eras) -> log.commit(new RestoreEras(show, eras)));
    doubts.forEach(log::ask);
    log.commit(new TakeOverStores(lineages, generations));
    if (!doubts.isEmpty()) {
      throw new IOException(
          "the control log has taken over the stores' deletes, but "
              + String.join(". Also, ", doubts)
              + ". 'lumen control lost' lists that until you dismiss it. Then run this again");
    }
  }

  private void chooseBans(List<Group> groups) throws IOException {
    bans.addAll(known.bans());
    for (Group group : groups) {
      Set<Ban> lacking =
          known.bans().stream()
              .filter(ban -> !group.deletes().has(ban))
              .collect(Collectors.toSet());
      for (Map.Entry<Tombstone, Long> held :
          TraceClient.chunksUnder(lacking, client.readGroup(group.stores())).entrySet()) {
        Tombstone viewer = held.getKey();
        Ban ban = Ban.of(viewer.viewer(), viewer.show());
        // One that a node has handed back is this cluster's, and takes effect with the import.
        if (!client.erasures().has(ban)) {
          bans.remove(ban);
          doubts.add(
              "%s holds %d chunks of '%s', and lacks the delete of that name%s that is known elsewhere. If it is the same viewer, run 'lumen traces delete'"
                  .formatted(
                      StoreGroups.name(group.stores()),
                      held.getValue(),
                      viewer.viewer(),
                      viewer.show().equals(Tombstone.EVERY_SHOW)
                          ? ""
                          : " in show " + viewer.show()));
        }
      }
    }
  }

  /** Only one that all groups have, since a group without it may save a chunk at any moment. */
  private void chooseGenerations(List<Group> groups, ErasureSummary log) throws IOException {
    // A group that began empty during the upgrade has yet to save anything.
    List<Group> saving =
        groups.stream()
            .filter(
                group ->
                    !log.awaitsImport()
                        || !log.owns(group.lineage())
                        || group.deletes().count() > 0)
            .toList();
    Set<Digest> shows =
        saving.stream()
            .flatMap(group -> group.deletes().wholeShows().stream())
            .collect(Collectors.toSet());
    Map<Group, DeleteList> held =
        saving.stream()
            .collect(
                Collectors.toMap(
                    group -> group, group -> new DeleteList().addHeld(group.deletes())));
    for (Digest show : shows) {
      String id = show.toString();
      IntSummaryStatistics range =
          saving.stream().mapToInt(group -> group.deletes().generation(show)).summaryStatistics();
      if (range.getMin() == range.getMax()) {
        generations.put(id, range.getMax());
      }
      Set<String> all =
          held.values().stream()
              .flatMap(list -> list.erased(id).stream())
              .collect(Collectors.toSet());
      for (Group group : saving) {
        if (!Objects.requireNonNull(held.get(group)).erased(id).containsAll(all)
            && client.describe(group.stores(), show).stream().anyMatch(it -> it.chunks() > 0)) {
          doubts.add(MergedRead.clash(group.stores(), id));
        }
      }
    }
  }

  /** A log that began over these stores cannot pass their chunks off as those of its first era. */
  private void nameEras(List<Group> groups, ErasureSummary log) throws IOException {
    DeleteList carriedOut = new DeleteList();
    groups.forEach(group -> carriedOut.addHeld(group.deletes()));
    for (String show : client.shows()) {
      if (!log.awaitsImport()) {
        inheritedEras.put(show, carriedOut.unnamedEra(show));
      }
      if (!carriedOut.erased(show).containsAll(known.erased(show))) {
        doubts.add(
            "the stores hold chunks of show %s, and may lack a delete of it that is known elsewhere. If they are from before it, run 'lumen traces delete' with --show %s"
                .formatted(show, show));
      }
    }
  }

  private void checkListed(List<Group> groups) {
    for (String name :
        OldGroupList.missingFrom(
            groups.stream().map(Group::stores).toList(),
            groups.stream().flatMap(group -> group.deletes().all().stream()))) {
      doubts.add(
          "the stores know the trace group %s, which the map lacks, so no export or delete will reach it. Add it to the map and run 'lumen upgrade finish --take-over STORE', or erase its folders"
              .formatted(name));
    }
  }

  private static List<Tombstone> askSites(ClusterFile cluster, Set<String> stopped)
      throws IOException {
    try (OperatorClient nodes = new OperatorClient(cluster, TIMEOUT)) {
      return cluster.sites().stream()
          .map(SiteSpec::id)
          .filter(site -> !stopped.contains(site))
          .gather(Gatherers.mapConcurrent(SITES_AT_ONCE, (String site) -> askSite(nodes, site)))
          .flatMap(List::stream)
          .distinct()
          .map(
              key ->
                  new Tombstone(
                      BanNote.NO_SHOW,
                      key.startsWith(SITES_SHOW) ? key.substring(SITES_SHOW.length()) : key))
          .toList();
    } catch (UncheckedIOException e) {
      throw new IOException(
          "every site must tell which deletes it knows, or be named in 'lumen upgrade finish --stopped': "
              + e.getMessage(),
          e);
    }
  }

  private static List<String> askSite(OperatorClient nodes, String site) {
    try {
      return nodes.get(site, SITE_PATH, SiteList.class).keys();
    } catch (IOException | HttpError e) {
      throw new UncheckedIOException(e.getMessage(), new IOException(e));
    }
  }
}
