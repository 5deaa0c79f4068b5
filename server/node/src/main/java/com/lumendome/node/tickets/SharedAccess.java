package com.lumendome.node.tickets;

import com.lumendome.node.Node;
import com.lumendome.node.http.Access;
import com.lumendome.node.http.HttpError;
import com.lumendome.node.http.Json;
import com.lumendome.node.http.Request;
import com.lumendome.node.http.Response;
import com.lumendome.node.keys.Ticket;
import io.micrometer.core.instrument.Tags;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's copy of the {@link AccessRules}, and of the origins' clocks. The operator's commands
 * send a change to every node, and each node also asks a few others all the time, so one that was
 * down, cut off or emptied catches up by itself. Any thread may use it.
 */
public final class SharedAccess implements AutoCloseable {
  public static final String OPERATOR_PATH = "/v1/access";

  /**
   * The same, for revocations in one show. An earlier version would save those and not obey them,
   * and lacks this path.
   */
  static final String BY_SHOW_PATH = "/v1/access/by-show";

  /** Likewise, for a name that is not in Unicode's normal form. */
  static final String EXACT_PATH = "/v1/access/exact";

  /** For an unpublishing that names the copies which it covers. An earlier version lacks it. */
  static final String COPIES_PATH = "/v1/access/copies";

  /** Acts on the rules. */
  public interface Listener {
    /**
     * Must not block, and may be called again with nothing new. An unpublishing waits for the
     * future.
     */
    CompletableFuture<?> carryOut();
  }

  /** The rules, with a digest and a text that are each worked out once. */
  static final class Tagged {
    private final AccessRules rules;
    private final String tag;
    private byte @Nullable [] json;

    Tagged(AccessRules rules) {
      this.rules = rules;
      tag = rules.tag();
    }

    AccessRules rules() {
      return rules;
    }

    String tag() {
      return tag;
    }

    synchronized byte[] json() {
      if (json == null) {
        json = Json.write(rules);
      }
      return json;
    }
  }

  /** A node with an empty disk hears of every change at once. */
  private static final int MOST_LOGGED = 20;

  private static final Logger LOG = LoggerFactory.getLogger(SharedAccess.class);

  private final AccessRulesFile file;
  private final TicketClocks clocks;
  private final AccessContacts contacts;
  private final AccessGossip gossip;
  private final AccessHistory history = new AccessHistory();
  private final AccessChanges changes = new AccessChanges(this);
  private final List<Listener> listeners = new CopyOnWriteArrayList<>();
  private volatile Tagged current = new Tagged(AccessRules.NONE);

  private SharedAccess(Node node) {
    clocks = new TicketClocks(node, this);
    contacts = new AccessContacts(node);
    gossip = new AccessGossip(node, this, clocks, contacts);
    file = new AccessRulesFile(AccessRulesFile.pathOf(node), gossip::toSave, node.parts());
    SavedAccess saved = file.read();
    current = new Tagged(saved.rules());
    gossip.restore(saved);
    clocks.restore(saved);
    node.metrics().gauge("lumen.access.entries", this, access -> access.rules().entries());
    node.metrics()
        .gauge(
            "lumen.access.serials",
            Tags.of("of", "viewers"),
            this,
            access -> access.rules().viewerSerials());
    node.metrics()
        .gauge(
            "lumen.access.serials",
            Tags.of("of", "shows"),
            this,
            access -> access.rules().showSerials());
  }

  /** For a node that has not started yet. */
  public static SharedAccess install(Node node) {
    SharedAccess access = node.own(new SharedAccess(node));
    node.routes()
        .get(AccessGossip.PATH, Access.NODE, access.gossip::tell)
        .get(OPERATOR_PATH, Access.OPERATOR, _ -> access.gossip.summary())
        .post(OPERATOR_PATH, Access.OPERATOR, access::take)
        .post(BY_SHOW_PATH, Access.OPERATOR, access::take)
        .post(COPIES_PATH, Access.OPERATOR, access::take)
        .post(EXACT_PATH, Access.OPERATOR, access::take);
    access.gossip.start();
    return access;
  }

  /** For a registrar. Those of the first group keep a copy. */
  public static void installIfSpare(Node node) {
    if (AccessPartners.spares(node.cluster()).contains(node.membership().self())) {
      install(node);
    }
  }

  public AccessRules rules() {
    return current.rules;
  }

  /** The rules, once all of this node's partners have answered or failed for the first time. */
  public AccessRules caughtUpRules() {
    gossip.awaitFirstRound();
    return rules();
  }

  /** The tickets that no change can have ended which this node missed before it started. */
  public Predicate<Ticket> judgeable() {
    return gossip.judgeable();
  }

  /** For an origin's {@link Ticket#run}. */
  public String run() {
    return clocks.run();
  }

  /** For an origin's {@link Ticket#sold}. */
  public Ticket.SaleDate saleDate() {
    return new Ticket.SaleDate(wallMs(), clocks.uptimeMs());
  }

  /** Whether it may lack changes from before it started, or from the other side of a cut. */
  public boolean mayBeBehind() {
    return !gossip.isInformed() || !contacts.hearsMostRegistrars() || !contacts.hearsASite();
  }

  /**
   * Whether this run of an origin has lately answered, from a machine whose clock is this one's.
   */
  boolean livesUnwitnessed(String run) {
    return clocks.livesUnwitnessed(run);
  }

  /** As {@link #mayBeBehind}, but a few slow answers do not make it so. */
  public boolean isOutOfTouch() {
    return !gossip.isInformed() || contacts.hasLostMostRegistrars();
  }

  /** Tells the operator which ticket key an origin signs with, so that it is not retired. */
  public void reportSigningKeyWith(Supplier<@Nullable String> keyId) {
    gossip.reportSigningKeyWith(keyId);
  }

  /** Takes effect at once. The future tells whether it is on this node's disk. */
  public CompletableFuture<Void> merge(AccessRules change) {
    if (adopt(change)) {
      carryOut();
    }
    return save();
  }

  public void onChange(Listener listener) {
    listeners.add(listener);
  }

  /** A ticket that was sold after its show's return may be the first word of that. */
  public void learnFrom(Ticket genuine) {
    if (genuine.showSerial() > 0) {
      String id = genuine.show().toString();
      AccessRules.Listing listing = rules().listing(id);
      if (listing.unpublished() && genuine.showSerial() == listing.returned().serial()) {
        merge(AccessRules.ofShows(Map.of(id, listing.returned())));
      }
    }
  }

  /** Tells the operator how many connections a change ends, by which a misspelt name shows. */
  public void countConnectionsWith(ToIntFunction<AccessRules> endedBy) {
    changes.countConnectionsWith(endedBy);
  }

  /**
   * Tells the operator what is left of an unpublishing. The function may wait a few seconds, and
   * throws {@link HttpError} if the work is failing.
   */
  public void reportWorkLeftWith(Function<AccessRules, Optional<String>> leftOf) {
    changes.reportWorkLeftWith(leftOf);
  }

  /** Whether the cluster has a site of version 0.2, which would refuse a pass. */
  public boolean hasOldSite() {
    return contacts.hasOldSite();
  }

  /** That origin's wall clock. For one that has left the cluster, the slowest stands in. */
  Optional<Instant> timeAt(String origin) {
    return clocks.timeAt(origin);
  }

  List<Instant> recalledTimeAt(String origin) {
    return clocks.recalledTimeAt(origin);
  }

  Optional<Instant> slowestOriginTime() {
    return clocks.slowestOriginTime();
  }

  @Override
  public void close() {
    gossip.close();
    file.close();
  }

  private Response take(Request request) {
    return changes.take(request.json(AccessRules.class));
  }

  long wallMs() {
    return clocks.wallMs();
  }

  Tagged tagged() {
    return current;
  }

  AccessHistory history() {
    return history;
  }

  CompletableFuture<Void> save() {
    return file.save();
  }

  List<? extends CompletableFuture<?>> carryOut() {
    return listeners.stream().map(Listener::carryOut).toList();
  }

  /** Says whether the change was news. */
  synchronized boolean adopt(AccessRules change) {
    AccessRules news = rules().newsIn(change);
    if (news.size() == 0) {
      return false;
    }
    log(rules(), news);
    Tagged next = new Tagged(rules().merge(news));
    // The history first: whoever is told the new tag must be sent this step too.
    history.add(current.tag, news);
    current = next;
    return true;
  }

  private static void log(AccessRules before, AccessRules now) {
    Stream<String> revoked =
        now.viewers().entrySet().stream()
            .filter(entry -> entry.getValue() > before.viewerSerial(entry.getKey()))
            .map(entry -> "revoked " + AccessRules.describe(entry.getKey()));
    Stream<String> unpublished =
        now.shows().entrySet().stream()
            .filter(
                show ->
                    show.getValue().unpublished() && !before.listing(show.getKey()).unpublished())
            .map(show -> "unpublished show " + show.getKey());
    Stream.concat(revoked, unpublished).limit(MOST_LOGGED).forEach(LOG::info);
  }
}
