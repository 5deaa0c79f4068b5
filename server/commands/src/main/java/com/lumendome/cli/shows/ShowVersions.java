package com.lumendome.cli.shows;

import com.lumendome.media.BadInputException;
import com.lumendome.node.Causes;
import com.lumendome.node.config.ClusterFile;
import com.lumendome.node.config.Member;
import com.lumendome.node.http.OperatorClient;
import com.lumendome.node.tickets.AccessClient;
import com.lumendome.node.tickets.AccessRules;
import com.lumendome.origin.OriginClient;
import com.lumendome.origin.UnfinishedShow;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;

/**
 * Every version of every show that the cluster knows of, whether it is on sale, unfinished,
 * unpublished or lost.
 *
 * @param titles by id; empty if nobody knows it
 * @param rules what the nodes know between them
 * @param stamps of the stored copies that origins have read, by id
 * @param noOrigin why no origin answered, if none did
 * @param unsearched why each origin that did not list all its shows did not, by its id
 * @param nameless the ids of stored shows that cannot be read, and whose title nobody knows
 */
public record ShowVersions(
    Map<String, String> titles,
    AccessRules rules,
    Map<String, Long> stamps,
    Optional<String> noOrigin,
    Map<String, String> unsearched,
    List<String> nameless) {
  /** Asks everybody at once, so that silent nodes cost one timeout. */
  public static ShowVersions ask(ClusterFile cluster, OperatorClient client) {
    OriginClient origins = new OriginClient(cluster, client);
    CompletableFuture<AccessRules> rules =
        CompletableFuture.supplyAsync(
            () -> new AccessClient(cluster, client).survey().rules(), Thread::startVirtualThread);
    CompletableFuture<OriginClient.Unfinished> unfinished =
        CompletableFuture.supplyAsync(origins::unfinished, Thread::startVirtualThread);
    Map<String, String> titles = new TreeMap<>();
    Map<String, Long> stamps = new HashMap<>();
    Map<String, String> unsearched = new TreeMap<>();
    Optional<String> noOrigin = Optional.empty();
    try {
      OriginClient.Holdings holdings = origins.holdings();
      unsearched.putAll(holdings.silent());
      for (OriginClient.Holding holding : holdings.shows()) {
        titles.put(holding.show().id(), holding.show().title());
        stamps.put(holding.show().id(), Objects.requireNonNullElse(holding.show().stamp(), 0L));
      }
    } catch (IOException e) {
      noOrigin = Optional.of(Causes.describe(e));
    }
    BinaryOperator<String> known = (first, second) -> first.isEmpty() ? second : first;
    for (UnfinishedShow show : unfinished.join().shows()) {
      titles.merge(show.id(), show.title(), known);
      stamps.merge(show.id(), show.stamp(), Math::max);
    }
    rules.join().shows().forEach((id, listing) -> titles.merge(id, listing.title(), known));
    unsearched.putAll(unfinished.join().silent());
    List<String> nameless =
        unfinished.join().shows().stream()
            .filter(show -> show.damage() != null && "".equals(titles.get(show.id())))
            .map(UnfinishedShow::id)
            .distinct()
            .toList();
    return new ShowVersions(titles, rules.join(), stamps, noOrigin, unsearched, nameless);
  }

  /**
   * Why {@link #named} may lack a version, apart from the origins that are down. None for an id.
   */
  public List<String> doubts(String idOrTitle, List<String> down) {
    if (isId(idOrTitle)) {
      return List.of();
    }
    return Stream.concat(
            unsearched.entrySet().stream()
                .filter(origin -> !down.contains(origin.getKey()))
                .map(origin -> "an origin did not list its shows: " + origin.getValue()),
            nameless.stream().map(id -> "the title of show " + id + " cannot be read"))
        .toList();
  }

  /** Those of this machine's stopped nodes whose shows another origin has listed. */
  public List<String> searchedByOthers(ClusterFile cluster, List<String> down) {
    List<Member> searched =
        cluster.origins().stream().filter(origin -> !unsearched.containsKey(origin.id())).toList();
    return down.stream()
        .filter(id -> searched.stream().anyMatch(other -> sharesStorage(cluster, other, id)))
        .toList();
  }

  private static boolean sharesStorage(ClusterFile cluster, Member origin, String localOrigin) {
    return cluster.settings().store().s3().isPresent()
        || (origin.address().isLoopback()
            && cluster.dataFolder(origin.id()).equals(cluster.dataFolder(localOrigin)));
  }

  private boolean isId(String idOrTitle) {
    String id = idOrTitle.toLowerCase(Locale.ROOT);
    return titles.containsKey(id)
        || (id.matches("[0-9a-f]{64}") && !titles.containsValue(idOrTitle));
  }

  /**
   * The titles, by id, of what an id or a title stands for. An id needs no origin, since sites and
   * traces outlast their copies. A title does, or its newest version could be missed.
   */
  public Map<String, String> named(String idOrTitle) throws IOException {
    if (isId(idOrTitle)) {
      String id = idOrTitle.toLowerCase(Locale.ROOT);
      return Map.of(id, titles.getOrDefault(id, ""));
    }
    if (noOrigin.isPresent()) {
      throw new IOException(noOrigin.get() + "; give the show's id, which needs no origin");
    }
    Map<String, String> versions = new TreeMap<>(titles);
    versions.values().removeIf(title -> title.isEmpty() || !title.equals(idOrTitle));
    return versions;
  }

  /** For a title of which no version was found. Throws if one may exist all the same. */
  public BadInputException notFound(String title) throws IOException {
    List<String> doubts = doubts(title, List.of());
    if (!doubts.isEmpty()) {
      throw new IOException("no version of this title was found, but " + doubts.getFirst());
    }
    return OriginClient.unknown(title);
  }
}
