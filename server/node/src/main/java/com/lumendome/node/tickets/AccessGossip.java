package com.lumendome.node.tickets;

import static com.lumendome.node.tickets.AccessContacts.CUT_OFF_MS;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.media.BadInputException;
import com.lumendome.node.MachineLoop;
import com.lumendome.node.Node;
import com.lumendome.node.config.Role;
import com.lumendome.node.http.HttpError;
import com.lumendome.node.http.Json;
import com.lumendome.node.http.Request;
import com.lumendome.node.http.Response;
import com.lumendome.node.keys.FirstRegistrars;
import com.lumendome.node.keys.Ticket;
import io.micrometer.core.instrument.Counter;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Asks a few other nodes, all the time, for their rules and the origins' clocks, and answers them.
 */
final class AccessGossip {
  static final String PATH = "/v1/access/state";

  /** Four hops fit in the 10 s that a revocation may take. */
  private static final Duration ROUND = Duration.ofSeconds(2);

  private static final Duration ROUND_UNTIL_INFORMED = Duration.ofMillis(200);
  private static final int STALL_MS = 1_500;

  private static final String NEWS = "the news of revocations";
  private static final String CLOCK = "the clock for new tickets";

  /** An origin names its run in its first round, before it sells anything. */
  private static final String NEW_RUN = "new_run";

  private static final String BRIEF = "&brief=1";

  private record Answer(AccessState state, long askedMs, long arrivedMs) {
    /** Otherwise its times may be as old as a pause of this node was long. */
    boolean isPrompt() {
      return arrivedMs - askedMs <= STALL_MS;
    }
  }

  private final Node node;
  private final SharedAccess access;
  private final TicketClocks clocks;
  private final AccessContacts contacts;
  private final @Nullable String groupChange;
  private final Map<String, String> mergedTags = new ConcurrentHashMap<>();

  private final CompletableFuture<Void> caughtUp = new CompletableFuture<>();
  private final Counter unanswered;
  private final Thread asker = Thread.ofVirtual().name("access").unstarted(this::keepAsking);
  private final AccessCatchUp catchUp = new AccessCatchUp();

  /** All rules take up to 9 MB, so they are fetched from one partner at a time. */
  private final Semaphore wholeRules = new Semaphore(1);

  private volatile boolean notedFormerId;
  private volatile boolean closed;
  private volatile boolean startedIntact;
  private volatile Supplier<@Nullable String> signsWith = () -> null;

  AccessGossip(Node node, SharedAccess access, TicketClocks clocks, AccessContacts contacts) {
    this.clocks = clocks;
    this.contacts = contacts;
    this.node = node;
    this.access = access;
    groupChange =
        node.membership().hasRole(node.id(), Role.REGISTRAR)
            ? FirstRegistrars.lastChange(node.cluster()).orElse(null)
            : null;
    unanswered = node.metrics().counter("lumen.access.unanswered");
  }

  void restore(SavedAccess saved) {
    // A registrar that comes back to the first group has missed what another group confirmed.
    startedIntact =
        saved.isIntact() && (groupChange == null || groupChange.equals(saved.groupChange()));
  }

  SavedAccess toSave() {
    // Before the rules, which are then at least as new as this says.
    boolean partial = !isIntact();
    RecalledClocks recalled = clocks.recalled();
    return SavedAccess.of(
        access.rules(),
        partial,
        recalled.offsetsMs(),
        recalled.passedMs(nowMs()),
        recalled.floors(),
        groupChange);
  }

  void start() {
    if (startedIntact) {
      catchUp.sawOldDisk();
    }
    catchUp.heard(
        node.id(),
        false,
        startedIntact,
        node.membership().isOrigin() ? Set.of(clocks.run()) : Set.of(),
        node.cluster());
    asker.start();
  }

  void reportSigningKeyWith(Supplier<@Nullable String> keyId) {
    signsWith = keyId;
  }

  void awaitFirstRound() {
    caughtUp.join();
  }

  boolean isInformed() {
    return catchUp.isDone();
  }

  /** A ticket that names no origin is of version 0.2, and has no run to name either. */
  Predicate<Ticket> judgeable() {
    boolean isNew = seemsNew();
    return catchUp.judgeable().or(ticket -> isNew && ticket.issuer().isEmpty());
  }

  private boolean isIntact() {
    return startedIntact || isInformed();
  }

  /** Whether this may well be a new cluster whose registrars do not all run yet. */
  private boolean seemsNew() {
    return !startedIntact && !catchUp.runs().isEmpty();
  }

  void close() {
    closed = true;
    asker.interrupt();
    try {
      // The network closes next, and would log a request that is made then.
      asker.join(ROUND);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    caughtUp.complete(null);
  }

  Response tell(Request request) {
    request.query(NEW_RUN).ifPresent(catchUp::sawBegin);
    // Before the rules, which are then at least as new as this says.
    boolean informed = isInformed();
    Set<String> runs = informed ? catchUp.firstRuns() : catchUp.runs();
    SharedAccess.Tagged now = access.tagged();
    List<String> have = request.query().getOrDefault("have", List.of());
    if (have.contains(now.tag())) {
      return Response.json(state(now.tag(), null, informed, runs));
    }
    Optional<AccessRules> news = access.history().since(have);
    if (news.isPresent() || now.rules().size() <= AccessHistory.MAX_ENTRIES) {
      return Response.json(state(now.tag(), news.orElse(now.rules()), informed, runs));
    }
    if (request.query().containsKey("brief")) {
      return Response.json(state(now.tag(), null, informed, runs));
    }
    byte[] rules = now.json();
    return withRules(state(now.tag(), null, informed, runs), rules);
  }

  /** For the operator. */
  Response summary() {
    return Response.json(state("", access.rules().summary(), isInformed(), Set.of()));
  }

  /** All askers are sent the same bytes, of which no copy is made. */
  private static Response withRules(AccessState state, byte[] rules) {
    String others = new String(Json.write(state), UTF_8);
    byte[] head = (others.substring(0, others.length() - 1) + ",\"rules\":").getBytes(UTF_8);
    return new Response(
        200,
        Map.of("content-type", "application/json"),
        head.length + rules.length + 1L,
        out -> {
          out.write(head);
          out.send(ByteBuffer.wrap(rules));
          out.write('}');
        });
  }

  private AccessState state(
      String tag, @Nullable AccessRules rules, boolean informed, Set<String> runs) {
    return new AccessState(
        tag,
        rules,
        clocks.readings(),
        contacts.oldSiteAgeMs(),
        informed,
        informed || startedIntact,
        runs,
        clocks.recalledMs(),
        signsWith.get(),
        node.membership().isOrigin()
            ? new SaleDates.Uptime(clocks.run(), clocks.uptimeMs())
            : null);
  }

  private void keepAsking() {
    try {
      // A command that finds the port closed counts on the first round to bring its change.
      node.awaitListening();
      for (long round = 0; ; round++) {
        long startMs = nowMs();
        if (node.membership().self().role() == Role.EDGE) {
          noteDisk();
        }
        List<Thread> asks =
            AccessPartners.of(
                    node.cluster(),
                    node.membership().self(),
                    isInformed() ? round : 0,
                    contacts.lastSite())
                .stream()
                .map(this::ask)
                .toList();
        for (Thread ask : asks) {
          ask.join();
        }
        caughtUp.complete(null);
        clocks.note();
        access.merge(
            SaleDates.doubts(access.rules(), node.membership().self(), node.tickets().now()));
        // Puts the file back if its folder has been emptied, or could not be written before.
        access.save();
        tellOperator();
        boolean settled = isInformed() && clocks.slowestOriginTime().isPresent();
        Duration period = settled ? ROUND : ROUND_UNTIL_INFORMED;
        Thread.sleep(Math.max(0, period.toMillis() - (nowMs() - startMs)));
      }
    } catch (InterruptedException closed) {
      Thread.currentThread().interrupt();
    }
  }

  private void noteDisk() {
    access.adopt(SiteDisks.used(access.rules(), node.id()));
    // Only once, since the former id may come back with another disk.
    if (!notedFormerId && isInformed()) {
      notedFormerId = true;
      node.formerId().ifPresent(id -> access.adopt(SiteDisks.erased(access.rules(), id)));
    }
  }

  private void tellOperator() {
    if (!node.membership().hasRole(node.id(), Role.EDGE)) {
      return;
    }
    if (!isInformed() && !seemsNew() && clocks.uptimeMs() > CUT_OFF_MS) {
      node.parts()
          .isSilent(
              NEWS,
              "it has not caught up since it started, and admits no ticket that was sold before");
    } else if (contacts.isCutOff()) {
      node.parts()
          .isSilent(NEWS, "no other node answers, so viewers who are revoked now play on here");
    } else {
      node.parts().works(NEWS);
    }
    if (clocks.slowestOriginTime().isPresent()
        || node.cluster().origins().stream()
            .anyMatch(each -> !clocks.recalledTimeAt(each.id()).isEmpty())) {
      node.parts().works(CLOCK);
    } else if (clocks.uptimeMs() > CUT_OFF_MS) {
      // It stays ready: viewers who hold passes need a site, and all sites may be in this state.
      node.parts()
          .isSilent(
              CLOCK, "it has heard no origin's clock since it started, and admits only passes");
    }
  }

  /** Returns the thread that takes the answer. */
  private Thread ask(String partner) {
    return Thread.startVirtualThread(() -> hear(partner));
  }

  private void hear(String partner) {
    try {
      String begun =
          node.membership().isOrigin() && !caughtUp.isDone()
              ? "&" + NEW_RUN + "=" + clocks.run()
              : "";
      if (!take(partner, BRIEF + begun)) {
        wholeRules.acquireUninterruptibly();
        try {
          take(partner, "");
        } finally {
          wholeRules.release();
        }
      }
    } catch (CompletionException | BadInputException e) {
      unanswered.increment();
      // A node of version 0.2 has no rules to tell. Nor has a registrar that started outside the
      // first group, though others have some.
      if (e.getCause() instanceof HttpError error
          && error.status() == 404
          && !node.membership().hasRole(partner, Role.REGISTRAR)) {
        contacts.heardAnybody();
        catchUp.heard(partner, true, true, Set.of(), node.cluster());
        if (node.membership().hasRole(partner, Role.EDGE)) {
          contacts.heardOfOldSite(nowMs());
        }
      }
    }
  }

  /** Returns false if the partner has rules that it did not send. */
  private boolean take(String partner, String options) {
    if (closed) {
      return true;
    }
    List<String> have = List.of(access.tagged().tag(), mergedTags.getOrDefault(partner, ""));
    String query = "?have=" + String.join("&have=", have) + options;
    Answer answer = fetch(partner, query);
    if (!answer.isPrompt() && options.contains(BRIEF)) {
      // A first answer is often slow, and a site that has just started needs the clocks.
      answer = fetch(partner, query);
    }
    if (answer.isPrompt()) {
      clocks.hear(partner, answer.state(), answer.askedMs(), answer.arrivedMs());
    }
    AccessState state = answer.state();
    long askedMs = answer.askedMs();
    if (state.oldSiteAgeMs() != null) {
      contacts.heardOfOldSite(askedMs - state.oldSiteAgeMs());
    }
    if (state.rules() != null) {
      access.merge(state.rules());
    } else if (!have.contains(state.tag()) && !access.history().had(state.tag())) {
      return false;
    }
    mergedTags.put(partner, state.tag());
    contacts.heardAnybody();
    if (node.membership().hasRole(partner, Role.EDGE)) {
      contacts.heardSite(partner, askedMs);
    }
    boolean intact = Objects.requireNonNullElse(state.intact(), state.informed());
    if (intact && !state.informed()) {
      catchUp.sawOldDisk();
    }
    Set<String> runs = Objects.requireNonNullElse(state.runs(), Set.of());
    if (node.membership().hasRole(partner, Role.REGISTRAR)) {
      if (state.informed()) {
        catchUp.sawCaughtUp(partner, runs);
      }
      contacts.heardRegistrar(partner, askedMs);
      // A revocation can succeed without it, so it is only one voice of a majority.
      catchUp.heard(partner, false, intact, Set.of(), node.cluster());
    } else {
      catchUp.heard(partner, state.informed(), intact, runs, node.cluster());
    }
    return true;
  }

  private Answer fetch(String partner, String query) {
    long askedMs = nowMs();
    byte[] json = node.client().get(partner, PATH + query, STALL_MS).join();
    long arrivedMs = nowMs();
    return new Answer(Json.read(json, AccessState.class), askedMs, arrivedMs);
  }

  static long nowMs() {
    return MachineLoop.nowUs() / 1_000;
  }
}
