package com.lumendome.tickets;

import com.lumendome.config.ClusterFile;
import com.lumendome.config.Member;
import com.lumendome.config.SiteSpec;
import com.lumendome.control.LogUnavailableException;
import com.lumendome.control.client.ControlClient;
import com.lumendome.control.history.Ancestry;
import com.lumendome.control.history.Generation;
import com.lumendome.control.history.LogPosition;
import com.lumendome.host.Causes;
import com.lumendome.keys.TicketKeys;
import com.lumendome.state.access.KeyLedger;
import com.lumendome.state.map.KnownMap;
import com.lumendome.tickets.AccessRoutes.Commit;
import com.lumendome.tickets.AccessRoutes.Confirmation;
import com.lumendome.tickets.AccessRoutes.Summary;
import com.lumendome.transport.client.ClosedPorts;
import com.lumendome.transport.client.NodePoll;
import com.lumendome.transport.client.OperatorClient;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Asks the origins and sites, for the operator, what they have from the control log. */
public record AccessClient(ClusterFile cluster, OperatorClient client) {
  /** A node waits up to 3 s for a change to reach it. */
  public static final Duration SILENCE = Duration.ofSeconds(5);

  /**
   * How far a committed change has got among the origins and sites.
   *
   * @param down nodes that are not running. They catch up before they answer anybody
   * @param inDoubt why each of the others did not confirm it
   * @param left what is left to do, by a node or by the operator
   */
  public record Delivery(
      int connectionsEnded, List<String> down, List<String> inDoubt, List<String> left) {
    /** With the reason, if any, why a node may have been missed. */
    Delivery unless(Optional<String> doubt) {
      List<String> all =
          Stream.concat(inDoubt.stream(), doubt.map(why -> "every node: " + why).stream()).toList();
      return new Delivery(connectionsEnded, down, all, left);
    }
  }

  /**
   * What the origins know between them.
   *
   * @param originTime the earliest of their clocks, if all answered and are up to date
   * @param signing the id of the ticket key that each signs with
   */
  public record Survey(
      Map<String, Long> lastExpiriesS,
      List<KeyLedger.UnknownSales> unknownSales,
      Optional<Instant> originTime,
      Map<String, String> signing,
      Map<String, Instant> keysMadeAt) {

    /** As it holds for the ticket keys that were made at these times, by id. */
    public Survey forKeys(Map<String, Instant> madeAt) {
      return new Survey(lastExpiriesS, unknownSales, originTime, signing, madeAt);
    }

    /** No ticket that is known, of this key or this show, expires later. */
    public long lastExpiryS(String keyOrShow) {
      return lastExpiriesS.getOrDefault(keyOrShow, 0L);
    }

    /** The same for a key, with the sales that a restore may have lost. */
    public long keptUntilS(String keyId) {
      return unknownSales.stream()
          .filter(sales -> sales.concerns(keyId, keysMadeAt.getOrDefault(keyId, Instant.MAX)))
          .mapToLong(KeyLedger.UnknownSales::untilS)
          .reduce(lastExpiryS(keyId), Math::max);
    }

    /**
     * An origin that signs with this key, or with an older one, and so has this one yet to come.
     */
    public Optional<String> signerOf(String keyId) {
      return signing.entrySet().stream()
          .filter(each -> TicketKeys.number(each.getValue()) <= TicketKeys.number(keyId))
          .map(Map.Entry::getKey)
          .findFirst();
    }

    /** Whether the key's {@link #keptUntilS} is only the worst that a restore could have lost. */
    public boolean isKeptForLostSales(String keyId) {
      return lastExpiryS(keyId) < keptUntilS(keyId);
    }

    public boolean mayHaveTickets(String keyId) {
      return signerOf(keyId).isPresent()
          || originTime.map(now -> now.getEpochSecond() < keptUntilS(keyId)).orElse(true);
    }
  }

  /**
   * As {@link #confirm}, at every origin and site that the cluster has.
   *
   * @param map read after the commit, so that a node which it lacks has the change before it serves
   */
  public static Delivery confirmEverywhere(
      KnownMap map, Duration silence, long index, List<String> shows) {
    Optional<String> doubt = map.doubt();
    Ancestry.EntryName upTo = new Ancestry.EntryName(Ancestry.NO_EPOCH, index);
    try (ControlClient log = new ControlClient(map.cluster())) {
      upTo = doubt.isPresent() ? upTo : log.lastEntry();
    } catch (LogUnavailableException e) {
      doubt = Optional.of(Causes.describe(e));
    }
    try (OperatorClient client = new OperatorClient(map.cluster(), silence)) {
      return new AccessClient(map.cluster(), client).confirm(upTo, index, shows).unless(doubt);
    }
  }

  /**
   * Waits for each origin and site to act on a change, and on the unpublishing of the shows.
   *
   * @param upTo an entry that is no earlier than the change, whose index alone does not name it
   */
  public Delivery confirm(Ancestry.EntryName upTo, long index, List<String> shows) {
    Commit commit = new Commit(index, shows);
    return gather(nodes -> NodePoll.ask(nodes, node -> confirmAt(node, upTo, commit, List.of())));
  }

  /** {@code ask} gives each node's confirmation, or none if it is known not to run. */
  Delivery gather(Function<List<Member>, List<NodePoll.Answer<Optional<Confirmation>>>> ask) {
    List<String> inDoubt = new ArrayList<>();
    List<String> left = new ArrayList<>();
    int ended = 0;
    List<Member> down = followers();
    // A node that was not running may have started since, and caught up from one that lacked the
    // change. So it is asked again once the others have it.
    for (int round = 0; round < 2; round++) {
      List<Member> asked = down;
      down = new ArrayList<>();
      for (NodePoll.Answer<Optional<Confirmation>> answer : ask.apply(asked)) {
        Optional<Confirmation> confirmation = answer.value();
        if (confirmation == null) {
          inDoubt.add(String.valueOf(answer.failure()));
        } else if (confirmation.isEmpty()) {
          down.add(answer.node());
        } else {
          ended += confirmation.get().connectionsEnded();
          confirmation
              .map(Confirmation::left)
              .ifPresent(work -> left.add(answer.node().id() + " " + work));
        }
      }
    }
    return new Delivery(ended, down.stream().map(Member::id).toList(), inDoubt, left);
  }

  /** By whatever copy of the log each origin has. */
  public Survey survey() {
    return surveyOf(_ -> true);
  }

  /**
   * An origin follows a rebuilt log a moment late, and does not know until then that sales may have
   * been lost. So only one that is in the log's generation is up to date.
   *
   * @param log empty if it cannot be read
   */
  public Survey surveyIn(Optional<Generation> log) {
    return surveyOf(origin -> log.filter(origin::isSameAs).isPresent());
  }

  private Survey surveyOf(Predicate<Generation> isUpToDate) {
    Map<String, Long> expiries = new TreeMap<>();
    List<KeyLedger.UnknownSales> unknown = new ArrayList<>();
    List<Instant> times = new ArrayList<>();
    Map<String, String> signing = new TreeMap<>();
    summaries(cluster.origins())
        .forEach(
            (origin, summary) -> {
              summary.lastExpiriesS().forEach((id, timeS) -> expiries.merge(id, timeS, Math::max));
              Optional.ofNullable(summary.unknownSales()).ifPresent(unknown::addAll);
              Optional.ofNullable(summary.originTime())
                  .filter(_ -> summary.informed() && summary.unknownSales() != null)
                  .filter(_ -> isUpToDate.test(generationOf(summary)))
                  .ifPresent(times::add);
              Optional.ofNullable(summary.signsWith()).ifPresent(key -> signing.put(origin, key));
            });
    boolean all = times.size() == cluster.origins().size();
    return new Survey(
        expiries,
        unknown,
        all ? times.stream().min(Instant::compareTo) : Optional.empty(),
        signing,
        Map.of());
  }

  /** A node of release 0.7.0 tells only its index. */
  private static Generation generationOf(Summary summary) {
    return Objects.requireNonNullElse(
        summary.generation(),
        new Generation(summary.index() / LogPosition.GENERATION, Ancestry.NO_EPOCH));
  }

  /** See {@code AccessState.usedSites}. It is by the newest origin or site that has caught up. */
  public Optional<Set<String>> usedSites() {
    return summaries(followers()).values().stream()
        .filter(Summary::informed)
        .max(Comparator.comparingLong(Summary::index))
        .map(Summary::usedSites);
  }

  private List<Member> followers() {
    return Stream.concat(cluster.origins().stream(), cluster.sites().stream().map(SiteSpec::member))
        .toList();
  }

  /** Of those that answer, by id. */
  private Map<String, Summary> summaries(List<Member> nodes) {
    Map<String, Summary> summaries = new TreeMap<>();
    for (NodePoll.Answer<Summary> answer :
        NodePoll.ask(nodes, node -> client.get(node, AccessRoutes.SUMMARY_PATH, Summary.class))) {
      Optional.ofNullable(answer.value()).ifPresent(it -> summaries.put(answer.node().id(), it));
    }
    return summaries;
  }

  /** Empty if the node is known not to run. */
  Optional<Confirmation> confirmAt(
      String node, Ancestry.EntryName upTo, Commit commit, List<Long> also) throws IOException {
    try {
      String path = AccessRoutes.confirmPath(upTo, also);
      return Optional.of(client.post(node, path, commit, Confirmation.class));
    } catch (IOException e) {
      if (ClosedPorts.ofNode(cluster, node)) {
        return Optional.empty();
      }
      throw e;
    }
  }
}
