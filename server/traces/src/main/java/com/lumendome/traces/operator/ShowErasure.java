package com.lumendome.traces.operator;

import com.lumendome.control.history.Ancestry.EntryName;
import com.lumendome.host.Json;
import com.lumendome.media.Digest;
import com.lumendome.state.erasures.ErasureChange.CloseGenerations;
import com.lumendome.state.erasures.ErasureChange.EraseGenerations;
import com.lumendome.state.erasures.ErasureLog;
import com.lumendome.state.erasures.Generations;
import com.lumendome.traces.server.TraceServer;
import com.lumendome.transport.client.OperatorClient;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * Decides the delete of everybody's traces of a show, in two steps. The first closes the show's
 * generations, and destroys nothing. The second erases them, and is proposed only once no upload
 * can be confirmed in them. So whenever a store hears of it, it takes nothing that came later.
 */
public record ShowErasure(ErasureLog log, Stores stores, RandomGenerator random) {
  /** The trace stores of all groups. */
  public interface Stores {
    /**
     * The show's generations at two stores of every group, each of which holds all that it has
     * confirmed, and has synced the log's deletes up to this entry. Otherwise it throws.
     */
    Set<Integer> generationsAt(Digest show, EntryName entry) throws IOException;

    static Stores reachedBy(OperatorClient client, List<List<String>> groups) {
      return (show, entry) -> {
        String path = TraceServer.GENERATIONS_PATH + show + "?" + TraceServer.query(entry);
        Set<Integer> held = new HashSet<>();
        for (List<String> group : groups) {
          GroupAnswers answers =
              GroupAnswers.ask(
                  group, store -> client.call(store, "GET", path, new byte[0]), Duration.ZERO);
          TraceClient.checkAnswered(answers.gaps());
          answers.bodies().forEach(body -> held.addAll(List.of(Json.read(body, Integer[].class))));
        }
        return held;
      };
    }
  }

  /**
   * Returns once the log has the erasure, which the stores have yet to carry out. If it throws an
   * {@link IOException}, it has erased nothing, and never will.
   *
   * @param count see {@link CloseGenerations}
   */
  public void decide(Digest show, int count) throws IOException {
    EraseGenerations erasure;
    try {
      erasure = close(show, count);
    } catch (IOException e) {
      throw new IOException("nothing was deleted: " + e.getMessage(), e);
    }
    log.commit(erasure);
  }

  private EraseGenerations close(Digest show, int count) throws IOException {
    // Stores of release 0.7 would not understand the next question.
    Generations _ = log.generations();
    CloseGenerations close =
        new CloseGenerations(
            show.toString(),
            stores.generationsAt(show, log.position()),
            "%016x".formatted(random.nextLong()),
            count);
    log.commit(close);
    Generations now = log.generations();
    if (!now.knows(show, close.next())) {
      throw new IOException("the control log was restored meanwhile, so run it again");
    }
    Set<Integer> _ = stores.generationsAt(show, log.position());
    return now.erasureOf(show);
  }
}
