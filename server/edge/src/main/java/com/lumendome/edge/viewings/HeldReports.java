package com.lumendome.edge.viewings;

import com.lumendome.media.BadInputException;
import com.lumendome.node.http.Json;
import com.lumendome.protocol.Experience;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;

/**
 * Holds back the first report of a viewer who comes from another site, until the neighbors have
 * said what they counted. The player may have lost its connection before it heard that.
 */
final class HeldReports {
  static final String PATH = "/v1/viewings/counted";

  /** Twice a full site's viewers, and 140 kB in a question. Further ones are counted unasked. */
  private static final int MOST = 4_096;

  /** The number of each report that is held back, by its viewing's id. */
  record Question(Map<Long, Integer> numbers) {
    Question {
      Json.requirePresent(numbers);
      numbers.values().forEach(Json::requirePresent);
    }
  }

  /** As {@link LastReports#before} gives them. */
  record Answer(Map<Long, Experience> totals) {
    Answer {
      Json.requirePresent(totals);
      totals.values().forEach(Json::requirePresent);
    }
  }

  private final Viewings viewings;
  private final Function<byte[], List<CompletableFuture<byte[]>>> askNeighbors;
  private final BlockingQueue<ReportClaim> held = new ArrayBlockingQueue<>(MOST);

  HeldReports(Viewings viewings, Function<byte[], List<CompletableFuture<byte[]>>> askNeighbors) {
    this.viewings = viewings;
    this.askNeighbors = askNeighbors;
    viewings.holdArrivalsWith(held::offer);
  }

  Answer answer(Question question) {
    return new Answer(viewings.lastReports().before(question.numbers()));
  }

  /** Counts those that are held. It waits for the neighbors, so it needs a thread of its own. */
  void settle() {
    List<ReportClaim> claims = new ArrayList<>();
    if (held.drainTo(claims) == 0) {
      return;
    }
    Map<Long, Integer> numbers = new HashMap<>();
    // Of two that a viewing has here, the later already knows of all before the earlier.
    claims.forEach(it -> numbers.merge(LastReports.idOf(it.key()), it.number(), Math::min));
    for (CompletableFuture<byte[]> answer : askNeighbors.apply(Json.write(new Question(numbers)))) {
      Map<Long, Experience> totals = totalsIn(answer);
      claims.replaceAll(
          it -> it.after(totals.getOrDefault(LastReports.idOf(it.key()), it.counted())));
    }
    claims.forEach(viewings::count);
  }

  /** None from a site that is down, cut off, or of an earlier version. */
  private static Map<Long, Experience> totalsIn(CompletableFuture<byte[]> answer) {
    try {
      return Json.read(answer.join(), Answer.class).totals();
    } catch (CompletionException | CancellationException | BadInputException silent) {
      return Map.of();
    }
  }
}
