package com.lumendome.node.tickets;

import static com.lumendome.node.tickets.SharedNumber.SHOW_DATE_MS;

import com.lumendome.node.config.Address;
import com.lumendome.node.config.ClusterFile;
import com.lumendome.node.config.Member;
import com.lumendome.node.config.Role;
import com.lumendome.node.config.SiteSpec;
import com.lumendome.node.http.HttpError;
import com.lumendome.node.http.OperatorClient;
import com.lumendome.node.keys.TicketKeys;
import com.lumendome.node.ops.NodePoll;
import com.lumendome.node.tickets.AccessChanges.Confirmation;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.net.UnknownHostException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The operator's side of the {@link AccessRules}. */
public record AccessClient(ClusterFile cluster, OperatorClient client) {
  private static final int PROBE_MS = 1_000;

  /** Less than a command takes to start, and more than clocks that are kept right differ by. */
  private static final long CLOCK_SLACK_MS = 200;

  /**
   * How far a change got. Only origins and sites are named.
   *
   * @param saved by how many nodes, registrars too
   * @param down nodes that are not running. They catch up before they answer anybody
   * @param inDoubt why each of the others did not confirm it
   * @param left what is left to do, by a node or by the operator
   * @param atMostRegistrars of the first group
   * @param serial the last that was sent
   */
  public record Delivery(
      int saved,
      int connectionsEnded,
      List<String> down,
      List<String> inDoubt,
      List<String> left,
      boolean atAnOrigin,
      boolean atMostRegistrars,
      long serial) {
    /** Whatever nodes a starting site catches up from, one of them has it. */
    public boolean lasting() {
      return atAnOrigin && atMostRegistrars;
    }
  }

  /**
   * What the nodes know between them.
   *
   * @param originTime the earliest of the origins' clocks, if all origins answered
   * @param signing the id of the ticket key that each origin signs with
   */
  public record Survey(
      AccessRules rules, Optional<Instant> originTime, Map<String, String> signing) {
    /**
     * An origin that signs with this key, or with an older one, and so has this one yet to come.
     */
    public Optional<String> signerOf(String keyId) {
      return signing.entrySet().stream()
          .filter(each -> TicketKeys.number(each.getValue()) <= TicketKeys.number(keyId))
          .map(Map.Entry::getKey)
          .findFirst();
    }

    public boolean mayHaveTickets(String keyId) {
      long lastExpiryS = rules.keyUse(keyId).lastExpiryS();
      return signerOf(keyId).isPresent()
          || originTime.map(now -> now.getEpochSecond() < lastExpiryS).orElse(true);
    }
  }

  /**
   * Sends a change to every node, with a serial above any that they hold for it.
   *
   * @param firstSerial the wall clock serves well, since it is then likely to be above those of the
   *     nodes that do not answer, too
   */
  public Delivery send(LongFunction<AccessRules> changeWithSerial, long firstSerial) {
    int ended = 0;
    long startNs = System.nanoTime();
    // Each node's clock as the command began.
    Collection<Long> clocksMs = new ConcurrentLinkedQueue<>();
    Consumer<Confirmation> readClock =
        each -> {
          if (each.wallMs() != null) {
            clocksMs.add(each.wallMs() - (System.nanoTime() - startNs) / 1_000_000);
          }
        };
    for (long serial = firstSerial; ; ) {
      AccessRules change = changeWithSerial.apply(serial);
      List<NodePoll.Answer<Optional<Confirmation>>> answers =
          tellAll(
              node -> {
                Optional<Confirmation> confirmation = post(node, change);
                confirmation.ifPresent(readClock);
                return confirmation;
              });
      List<Confirmation> confirmed =
          answers.stream()
              .flatMap(answer -> Stream.ofNullable(answer.value()).flatMap(Optional::stream))
              .toList();
      // A repeat may count a connection again that is still closing.
      ended = Math.max(ended, confirmed.stream().mapToInt(Confirmation::connectionsEnded).sum());
      long highest = confirmed.stream().flatMapToLong(each -> serials(each.held())).max().orElse(0);
      if (serial == firstSerial) {
        // Only once: later sales raise it again, and need not be revoked.
        for (Confirmation each : confirmed) {
          highest =
              Math.max(highest, 1_000 * each.held().keyUse(AccessRules.DATED_SALES).lastExpiryS());
        }
        // An origin that did not answer may have dated tickets too, which go by the nodes' clocks.
        long nodesMs = SaleDates.highestButOne(clocksMs).orElse(0);
        if (!change.viewers().isEmpty()
            && missesAnOrigin(answers)
            && nodesMs - CLOCK_SLACK_MS > serial) {
          highest = Math.max(highest, nodesMs);
        }
      }
      if (highest <= serial) {
        return delivery(answers, confirmed.size(), ended, serial);
      }
      serial = highest + 1;
    }
  }

  private static boolean missesAnOrigin(List<NodePoll.Answer<Optional<Confirmation>>> answers) {
    return answers.stream()
        .anyMatch(answer -> answer.node().role() == Role.ORIGIN && !isConfirmed(answer));
  }

  private static boolean isConfirmed(NodePoll.Answer<Optional<Confirmation>> answer) {
    return answer.value() != null && answer.value().isPresent();
  }

  public Survey survey() {
    List<Member> asked = new ArrayList<>(cluster.origins());
    asked.addAll(AccessPartners.spares(cluster));
    AccessRules rules = AccessRules.NONE;
    List<Instant> times = new ArrayList<>();
    Map<String, String> signing = new TreeMap<>();
    for (NodePoll.Answer<AccessState> answer : states(asked)) {
      AccessState state = answer.value();
      if (state != null) {
        rules = rules.merge(Objects.requireNonNullElse(state.rules(), AccessRules.NONE));
        if (answer.node().role() == Role.ORIGIN) {
          state.slowestClock().ifPresent(times::add);
          Optional.ofNullable(state.signsWith())
              .ifPresent(key -> signing.put(answer.node().id(), key));
        }
      }
    }
    boolean all = times.size() == cluster.origins().size();
    return new Survey(
        rules, all ? times.stream().min(Instant::compareTo) : Optional.empty(), signing);
  }

  /**
   * If the survey found that this show has been published again, tells the sites. One that does not
   * answer learns of it from other nodes.
   */
  public void tellSitesOfReturn(String showId, Survey survey) {
    AccessRules.Listing listing = survey.rules().listing(showId);
    if (listing.serial() > 0 && !listing.unpublished()) {
      AccessRules news = AccessRules.ofShows(Map.of(showId, listing));
      NodePoll.ask(
          cluster.sites().stream().map(SiteSpec::member).toList(),
          site -> client.post(site, SharedAccess.OPERATOR_PATH, news, Confirmation.class));
    }
  }

  /**
   * Tells origins that lack a show how those that have it list it. One that does not answer, or is
   * of an earlier version, learns of it from other nodes.
   */
  public void tellOriginsOfShow(String showId, List<Member> having, List<Member> lacking) {
    AccessRules rules = rulesOf(having);
    AccessRules.Listing listing = rules.listing(showId);
    if (!listing.unpublished() && SHOW_DATE_MS.isIn(rules, showId)) {
      AccessRules news =
          AccessRules.ofShows(Map.of(showId, listing))
              .merge(SHOW_DATE_MS.raise(showId, SHOW_DATE_MS.of(rules, showId)));
      NodePoll.ask(lacking, origin -> client.post(origin, pathFor(news), news, Confirmation.class));
    }
  }

  /** As {@link Survey#rules}, and what the sites know too. */
  public AccessRules rulesOfAll() {
    return rulesOf(AccessPartners.holders(cluster));
  }

  private AccessRules rulesOf(List<Member> nodes) {
    return states(nodes).stream()
        .flatMap(answer -> Stream.ofNullable(answer.value()))
        .flatMap(state -> Stream.ofNullable(state.rules()))
        .reduce(AccessRules.NONE, AccessRules::merge);
  }

  private List<NodePoll.Answer<AccessState>> states(List<Member> nodes) {
    return NodePoll.ask(
        nodes, node -> client.get(node, SharedAccess.OPERATOR_PATH, AccessState.class));
  }

  /**
   * A node that was not running may have started, and asked the others before they had the change.
   * So it is tried again once they have.
   */
  private List<NodePoll.Answer<Optional<Confirmation>>> tellAll(
      NodePoll.Question<Optional<Confirmation>> telling) {
    Map<Member, NodePoll.Answer<Optional<Confirmation>>> answers = new LinkedHashMap<>();
    NodePoll.ask(AccessPartners.holders(cluster), telling)
        .forEach(answer -> answers.put(answer.node(), answer));
    List<Member> down =
        answers.values().stream()
            .filter(answer -> Optional.empty().equals(answer.value()))
            .map(NodePoll.Answer::node)
            .toList();
    NodePoll.ask(down, telling).forEach(answer -> answers.put(answer.node(), answer));
    return List.copyOf(answers.values());
  }

  /** Empty if the node is known not to run. */
  private Optional<Confirmation> post(String node, AccessRules change) throws IOException {
    try {
      return Optional.of(client.post(node, pathFor(change), change, Confirmation.class));
    } catch (HttpError e) {
      if (e.status() == 404 && !change.keys().isEmpty()) {
        // It learns of the copies from other nodes.
        return post(node, AccessRules.ofShows(change.shows()));
      }
      throw e.status() == 404 ? new HttpError(404, node + ": its version is too old for this") : e;
    } catch (IOException e) {
      if (isDown(node)) {
        return Optional.empty();
      }
      throw e;
    }
  }

  private static String pathFor(AccessRules change) {
    if (!change.keys().isEmpty()) {
      return SharedAccess.COPIES_PATH;
    }
    if (change.needsExactNames()) {
      return SharedAccess.EXACT_PATH;
    }
    boolean byShow = change.viewers().keySet().stream().anyMatch(key -> key.contains("/"));
    return byShow ? SharedAccess.BY_SHOW_PATH : SharedAccess.OPERATOR_PATH;
  }

  /**
   * A firewall or a stopped tunnel refuses connections as a stopped node does. So a refusal counts
   * only on this machine, and for a site only if its viewers are refused too.
   */
  private boolean isDown(String node) {
    Member member = cluster.member(node);
    return isUnused(member.address())
        && (member.role() != Role.EDGE || isUnused(cluster.site(node).viewerAddress()));
  }

  private static boolean isUnused(Address address) {
    try {
      return Stream.of(InetAddress.getAllByName(address.host()))
          .allMatch(
              host ->
                  host.isLoopbackAddress() && refuses(new InetSocketAddress(host, address.port())));
    } catch (UnknownHostException e) {
      return false;
    }
  }

  private static boolean refuses(InetSocketAddress address) {
    try (Socket probe = new Socket(Proxy.NO_PROXY)) {
      probe.connect(address, PROBE_MS);
      return false;
    } catch (IOException e) {
      return e instanceof ConnectException;
    }
  }

  private static LongStream serials(AccessRules rules) {
    return LongStream.concat(
        rules.viewers().values().stream().mapToLong(serial -> serial),
        rules.shows().values().stream().mapToLong(AccessRules.Listing::serial));
  }

  private Delivery delivery(
      List<NodePoll.Answer<Optional<Confirmation>>> answers, int saved, int ended, long serial) {
    List<String> down = new ArrayList<>();
    List<String> inDoubt = new ArrayList<>();
    List<String> left = new ArrayList<>();
    for (NodePoll.Answer<Optional<Confirmation>> answer : answers) {
      if (answer.node().role() != Role.REGISTRAR) {
        Optional<Confirmation> confirmation = answer.value();
        if (confirmation == null) {
          inDoubt.add(String.valueOf(answer.failure()));
        } else if (confirmation.isEmpty()) {
          down.add(answer.node().id());
        } else {
          confirmation
              .map(Confirmation::left)
              .ifPresent(work -> left.add(answer.node().id() + " " + work));
        }
      }
    }
    List<Role> savers =
        answers.stream()
            .filter(AccessClient::isConfirmed)
            .map(answer -> answer.node().role())
            .toList();
    boolean most =
        2 * Collections.frequency(savers, Role.REGISTRAR) > AccessPartners.spares(cluster).size();
    return new Delivery(
        saved, ended, down, inDoubt, left, savers.contains(Role.ORIGIN), most, serial);
  }
}
