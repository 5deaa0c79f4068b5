package com.lumendome.node.tickets;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.media.BadInputException;
import com.lumendome.node.MachineLoop;
import com.lumendome.node.Node;
import com.lumendome.node.config.Member;
import com.lumendome.node.config.Role;
import com.lumendome.node.http.HttpError;
import com.lumendome.node.http.Json;
import com.lumendome.node.http.Request;
import com.lumendome.node.http.Response;
import com.lumendome.node.keys.FirstRegistrars;
import com.lumendome.node.keys.Ticket;
import com.lumendome.node.tickets.OriginClocks.Reading;
import io.micrometer.core.instrument.Counter;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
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

  /** Long enough for the word to cross a fleet, and to span that site's restart. */
  private static final long OLD_SITE_MEMORY_MS = 300_000;

  /** A revocation may take this long to reach a site. */
  private static final long CUT_OFF_MS = 10_000;

  /** A round and a little. A revocation waits as long for a node that it cannot reach. */
  private static final long FRESH_MS = 2_500;

  private static final String NEWS = "the news of revocations";
  private static final String CLOCK = "the clock for new tickets";

  /** An origin names its run in its first round, before it sells anything. */
  private static final String NEW_RUN = "new_run";

  private static final String BRIEF = "&brief=1";

  private static final long NEVER = Long.MIN_VALUE;

  private record Answer(AccessState state, long askedMs, long arrivedMs) {
    /** Otherwise its times may be as old as a pause of this node was long. */
    boolean isPrompt() {
      return arrivedMs - askedMs <= STALL_MS;
    }
  }

  private record HeardRun(String run, long atMs) {}

  private final Node node;
  private final SharedAccess access;
  private final @Nullable String groupChange;
  private final OriginClocks clocks = new OriginClocks();
  private final Map<String, String> mergedTags = new ConcurrentHashMap<>();

  /** By origin, the latest run of each for which this node may bear no witness. */
  private final Map<String, HeardRun> unwitnessed = new ConcurrentHashMap<>();

  /** When each registrar was last asked, if it answered. */
  private final Map<String, Long> registrarAskedAtMs = new ConcurrentHashMap<>();

  private final CompletableFuture<Void> caughtUp = new CompletableFuture<>();
  private final AtomicLong oldSiteAtMs = new AtomicLong(NEVER);
  private final Counter unanswered;
  private final Thread asker = Thread.ofVirtual().name("access").unstarted(this::keepAsking);
  private final AccessCatchUp catchUp = new AccessCatchUp();
  private final RecalledClocks recalled = new RecalledClocks(MachineLoop.thisBoot());

  /** Names this process. It is short, since tickets carry it. */
  private final String run = HexFormat.of().toHexDigits(new SecureRandom().nextLong());

  /** All rules take up to 9 MB, so they are fetched from one partner at a time. */
  private final Semaphore wholeRules = new Semaphore(1);

  private final long startedMs = nowMs();
  private volatile long answeredAtMs = startedMs;
  private volatile long siteAskedAtMs = NEVER;
  private volatile String lastSite = "";
  private volatile boolean notedFormerId;
  private volatile boolean closed;
  private volatile boolean startedIntact;
  private volatile Supplier<@Nullable String> signsWith = () -> null;

  AccessGossip(Node node, SharedAccess access) {
    this.node = node;
    this.access = access;
    groupChange =
        hasRole(node.id(), Role.REGISTRAR)
            ? FirstRegistrars.lastChange(node.cluster()).orElse(null)
            : null;
    unanswered = node.metrics().counter("lumen.access.unanswered");
  }

  void restore(SavedAccess saved) {
    // A registrar that comes back to the first group has missed what another group confirmed.
    startedIntact =
        saved.isIntact() && (groupChange == null || groupChange.equals(saved.groupChange()));
    recalled.restore(
        Objects.requireNonNullElse(saved.clockOffsetsMs(), Map.of()),
        Objects.requireNonNullElse(saved.clocksPassedMs(), Map.of()),
        nowMs());
    Optional.ofNullable(saved.clockFloors()).ifPresent(recalled::carryOver);
  }

  SavedAccess toSave() {
    // Before the rules, which are then at least as new as this says.
    boolean partial = !isIntact();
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
        node.id(), false, startedIntact, isOrigin() ? Set.of(run) : Set.of(), node.cluster());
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

  /** Whether most registrars of the first group have answered in the last round. */
  boolean hearsMostRegistrars() {
    return heardMostRegistrarsWithin(FRESH_MS);
  }

  boolean isOutOfTouch() {
    return !isInformed() || !heardMostRegistrarsWithin(CUT_OFF_MS);
  }

  private boolean heardMostRegistrarsWithin(long ms) {
    List<Member> spares = AccessPartners.spares(node.cluster());
    long fresh =
        spares.stream()
            .filter(each -> registrarAskedAtMs.getOrDefault(each.id(), NEVER) > nowMs() - ms)
            .count();
    return 2 * fresh > spares.size();
  }

  /** Whether a site has answered in the last round. */
  boolean hearsASite() {
    return siteAskedAtMs > nowMs() - FRESH_MS;
  }

  boolean livesUnwitnessed(String originsRun) {
    return unwitnessed.values().stream()
        .anyMatch(heard -> heard.run().equals(originsRun) && nowMs() - heard.atMs() <= CUT_OFF_MS);
  }

  private boolean isCutOff() {
    return nowMs() - answeredAtMs > CUT_OFF_MS;
  }

  String run() {
    return run;
  }

  long wallMs() {
    return node.tickets().now().toEpochMilli();
  }

  long uptimeMs() {
    return nowMs() - startedMs;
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

  /** See {@link RecalledClocks#bounds}. */
  List<Instant> recalledTimeAt(String origin) {
    return recalled.bounds(
        origin, AccessPartners.spares(node.cluster()).size(), node.tickets().now(), nowMs());
  }

  boolean hasOldSite() {
    return oldSiteAtMs.get() > nowMs() - OLD_SITE_MEMORY_MS;
  }

  Optional<Instant> timeAt(String origin) {
    hearOwnClock();
    return hasRole(origin, Role.ORIGIN) ? clocks.of(origin, nowMs()) : slowestOriginTime();
  }

  Optional<Instant> slowestOriginTime() {
    return clocks.slowest(nowMs());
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
    hearOwnClock();
    Long oldSiteAgeMs = hasOldSite() ? nowMs() - oldSiteAtMs.get() : null;
    return new AccessState(
        tag,
        rules,
        clocks.readings(nowMs()),
        oldSiteAgeMs,
        informed,
        informed || startedIntact,
        runs,
        recalled.timesMs(node.tickets().now(), nowMs()),
        signsWith.get(),
        isOrigin() ? new SaleDates.Uptime(run, uptimeMs()) : null);
  }

  private void hearOwnClock() {
    if (isOrigin()) {
      long nowMs = nowMs();
      clocks.hear(node.id(), new Reading(wallMs(), 0), nowMs, nowMs);
    }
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
                    node.cluster(), node.membership().self(), isInformed() ? round : 0, lastSite)
                .stream()
                .map(this::ask)
                .toList();
        for (Thread ask : asks) {
          ask.join();
        }
        caughtUp.complete(null);
        hearOwnClock();
        noteClocks();
        access.merge(
            SaleDates.doubts(access.rules(), node.membership().self(), node.tickets().now()));
        // Puts the file back if its folder has been emptied, or could not be written before.
        access.save();
        tellOperator();
        boolean settled = isInformed() && slowestOriginTime().isPresent();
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

  private void noteClocks() {
    Instant wallClock = node.tickets().now();
    long nowMs = nowMs();
    clocks
        .readings(nowMs)
        .forEach((origin, at) -> recalled.note(origin, at.nowMs(), wallClock, nowMs));
  }

  private void tellOperator() {
    if (!hasRole(node.id(), Role.EDGE)) {
      return;
    }
    if (!isInformed() && !seemsNew() && nowMs() - startedMs > CUT_OFF_MS) {
      node.parts()
          .isSilent(
              NEWS,
              "it has not caught up since it started, and admits no ticket that was sold before");
    } else if (isCutOff()) {
      node.parts()
          .isSilent(NEWS, "no other node answers, so viewers who are revoked now play on here");
    } else {
      node.parts().works(NEWS);
    }
    if (slowestOriginTime().isPresent()
        || node.cluster().origins().stream()
            .anyMatch(each -> !recalledTimeAt(each.id()).isEmpty())) {
      node.parts().works(CLOCK);
    } else if (nowMs() - startedMs > CUT_OFF_MS) {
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
      String begun = isOrigin() && !caughtUp.isDone() ? "&" + NEW_RUN + "=" + run : "";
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
          && !hasRole(partner, Role.REGISTRAR)) {
        answeredAtMs = nowMs();
        catchUp.heard(partner, true, true, Set.of(), node.cluster());
        if (hasRole(partner, Role.EDGE)) {
          oldSiteAtMs.accumulateAndGet(nowMs(), Math::max);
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
      hearClocks(partner, answer);
    }
    AccessState state = answer.state();
    long askedMs = answer.askedMs();
    if (state.oldSiteAgeMs() != null) {
      oldSiteAtMs.accumulateAndGet(askedMs - state.oldSiteAgeMs(), Math::max);
    }
    if (state.rules() != null) {
      access.merge(state.rules());
    } else if (!have.contains(state.tag()) && !access.history().had(state.tag())) {
      return false;
    }
    mergedTags.put(partner, state.tag());
    answeredAtMs = nowMs();
    if (hasRole(partner, Role.EDGE)) {
      siteAskedAtMs = askedMs;
      lastSite = partner;
    }
    boolean intact = Objects.requireNonNullElse(state.intact(), state.informed());
    if (intact && !state.informed()) {
      catchUp.sawOldDisk();
    }
    Set<String> runs = Objects.requireNonNullElse(state.runs(), Set.of());
    if (hasRole(partner, Role.REGISTRAR)) {
      if (state.informed()) {
        catchUp.sawCaughtUp(partner, runs);
      }
      registrarAskedAtMs.put(partner, askedMs);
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

  private void hearClocks(String partner, Answer answer) {
    AccessState state = answer.state();
    state
        .clocks()
        .forEach((origin, at) -> clocks.hear(origin, at, answer.askedMs(), answer.arrivedMs()));
    clocks.keepOnly(origin -> hasRole(origin, Role.ORIGIN));
    SaleDates.Uptime uptime = state.uptime();
    if (uptime != null) {
      Instant arrived = node.tickets().now().minusMillis(nowMs() - answer.arrivedMs());
      node.membership()
          .find(partner)
          .flatMap(origin -> SaleDates.witness(node.cluster(), node.membership().self(), origin))
          .ifPresentOrElse(
              name -> access.merge(SaleDates.heard(access.rules(), name, uptime, arrived)),
              () -> unwitnessed.put(partner, new HeardRun(uptime.run(), answer.arrivedMs())));
    }
    if (hasRole(partner, Role.REGISTRAR)) {
      recalled.hear(
          partner, Objects.requireNonNullElse(state.recalledMs(), Map.of()), answer.arrivedMs());
    }
  }

  private boolean hasRole(String id, Role role) {
    return node.membership().find(id).filter(member -> member.role() == role).isPresent();
  }

  private boolean isOrigin() {
    return node.membership().self().role() == Role.ORIGIN;
  }

  private static long nowMs() {
    return MachineLoop.nowUs() / 1_000;
  }
}
