package com.lumendome.edge.viewings;

import com.lumendome.host.Json;
import com.lumendome.media.BadInputException;
import com.lumendome.protocol.Experience;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;

/**
 * Holds back the first report of a viewer who comes from another site, until other sites have said
 * what they counted. The player may have lost its connection before it heard that. If a site that
 * may have counted it is silent or has restarted, the report goes to a series of its own.
 */
final class HeldReports {
  static final String PATH = "/v1/viewings/counted";

  /** Twice a full site's viewers, and 140 kB in a question. Further ones are uncertain. */
  private static final int MOST = 4_096;

  /** The number of each report that is held back, by its viewing's id. */
  record Question(Map<Long, Integer> numbers) {
    Question {
      Json.requirePresent(numbers);
      numbers.values().forEach(Json::requirePresent);
    }
  }

  /**
   * By the viewing's id, as {@link LastReports#handOver} gives them.
   *
   * @param adjacent those whose total is of the very last report before
   * @param uptimeMs how far back the site remembers
   */
  record Answer(Map<Long, Experience> totals, Set<Long> adjacent, long uptimeMs) {
    Answer {
      Json.requirePresent(totals, adjacent);
      totals.values().forEach(Json::requirePresent);
    }
  }

  /** Makes a request of each site in a ring. */
  interface Sites {
    List<CompletableFuture<byte[]>> ask(SiteRing ring, byte[] question);
  }

  private final Viewings viewings;
  private final Sites sites;
  private final BlockingQueue<ReportClaim> held = new ArrayBlockingQueue<>(MOST);

  HeldReports(Viewings viewings, Sites sites) {
    this.viewings = viewings;
    this.sites = sites;
    viewings.holdArrivalsWith(this::hold);
  }

  private boolean hold(ReportClaim claim) {
    if (!held.offer(claim)) {
      viewings.countAsUncertain(claim);
    }
    return true;
  }

  Answer answer(Question question) {
    Map<Long, Experience> totals = new HashMap<>();
    Set<Long> adjacent = new HashSet<>();
    for (Map.Entry<Long, Integer> asked : question.numbers().entrySet()) {
      LastReports.Last last = viewings.lastReports().handOver(asked.getKey(), asked.getValue());
      if (last != null) {
        totals.put(asked.getKey(), last.total());
        if (last.number() + 1 == asked.getValue()) {
          adjacent.add(asked.getKey());
        }
      }
    }
    return new Answer(totals, adjacent, viewings.uptimeMs());
  }

  /** Counts those that are held. It waits for other sites, so it needs a thread of its own. */
  void settle() {
    List<ReportClaim> claims = new ArrayList<>();
    held.drainTo(claims);
    List<Inquiry> inquiries = Stream.generate(Inquiry::new).limit(LastReports.MOST_STAYS).toList();
    for (ReportClaim claim : claims) {
      long id = LastReports.idOf(claim.key());
      inquiries.stream()
          .filter(inquiry -> !inquiry.claims.containsKey(id))
          .findFirst()
          .ifPresentOrElse(
              inquiry -> inquiry.add(id, claim), () -> viewings.countAsUncertain(claim));
    }
    for (SiteRing ring : SiteRing.values()) {
      inquiries.forEach(inquiry -> inquiry.ask(ring));
      inquiries.forEach(Inquiry::hear);
    }
    inquiries.forEach(Inquiry::count);
  }

  /** Has one report of a viewing at most, as a question does. */
  private final class Inquiry {
    final Map<Long, ReportClaim> claims = new HashMap<>();

    /** The numbers of those whose last report before has not been found. */
    private final Map<Long, Integer> open = new HashMap<>();

    private List<CompletableFuture<byte[]>> answers = List.of();
    private boolean metSilence;

    /** How far back all that have answered remember. */
    private long rememberedMs = Long.MAX_VALUE;

    void add(long id, ReportClaim claim) {
      open.put(id, claim.number());
      claims.put(id, claim);
    }

    /** A failover, which silence points to, is no time to dial the whole fleet. */
    void ask(SiteRing ring) {
      answers =
          open.isEmpty() || (metSilence && ring == SiteRing.REST)
              ? List.of()
              : sites.ask(ring, Json.write(new Question(open)));
    }

    void count() {
      claims.forEach(
          (id, claim) -> {
            if (open.containsKey(id) && (metSilence || rememberedMs < claim.ageMs())) {
              viewings.countAsUncertain(claim);
            } else {
              viewings.count(claim);
            }
          });
    }

    void hear() {
      for (CompletableFuture<byte[]> body : answers) {
        try {
          Answer answer = Json.read(body.join(), Answer.class);
          claims.replaceAll((id, it) -> it.after(answer.totals().getOrDefault(id, it.counted())));
          open.keySet().removeAll(answer.adjacent());
          rememberedMs = Math.min(rememberedMs, answer.uptimeMs());
        } catch (CompletionException | CancellationException | BadInputException down) {
          metSilence = true;
        }
      }
    }
  }
}
