package com.lumendome.state.erasures;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.lumendome.control.Outcome;
import com.lumendome.control.Proposer;
import com.lumendome.host.Json;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;

/** A change of the {@link Erasures}. Shows are named by id. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "kind")
public sealed interface ErasureChange {
  /**
   * Deletes viewers.
   *
   * @param keys each a {@link Ban#key}
   * @param imported whether they are an earlier release's, ahead of a {@link TakeOverStores}
   */
  record BanViewers(List<String> keys, boolean imported) implements ErasureChange {
    /** About 130 kB. */
    private static final int MOST_KEYS = 1_000;

    public BanViewers {
      Json.requirePresent(keys);
    }

    public static List<BanViewers> inBatches(Collection<Ban> bans, boolean imported) {
      return bans.stream()
          .map(Ban::key)
          .gather(Gatherers.windowFixed(MOST_KEYS))
          .map(keys -> new BanViewers(keys, imported))
          .toList();
    }
  }

  /**
   * How release 0.7 deleted a show's traces: all below this generation, unless it had reached that.
   *
   * @param era the name of the one that begins
   */
  record EraseShow(String show, int generation, String era) implements ErasureChange {
    public EraseShow {
      Json.requirePresent(show, era);
    }
  }

  /**
   * The first step of a show's delete, which destroys nothing. It closes every generation that the
   * log knows, and opens another.
   *
   * @param held those that stores have, which may be of a lost branch
   * @param era the name of the one that begins
   * @param count the delete's number, if its caller has chosen one to make repeats harmless; or 0
   */
  record CloseGenerations(String show, Set<Integer> held, String era, int count)
      implements ErasureChange {
    public CloseGenerations {
      Json.requirePresent(show, held, era);
    }

    public int next() {
      return Generations.drawnFrom(era);
    }
  }

  /**
   * The second step, once two stores of every group take no more chunks of these generations.
   *
   * @param run the one in which the stores have said so
   * @param count the least that {@link ShowEras#generation} is afterwards
   */
  record EraseGenerations(
      String show, Set<Integer> generations, Set<String> eras, int run, int count)
      implements ErasureChange {
    public EraseGenerations {
      Json.requirePresent(show, generations, eras);
    }
  }

  /** Says that these eras of a show were deleted somewhere. It erases nothing. */
  record RememberErased(String show, Set<String> eras) implements ErasureChange {}

  /** Says that chunks of these eras are about to be restored into a show. */
  record RestoreEras(String show, Set<String> eras) implements ErasureChange {}

  /** Makes stores of these lineages, which an earlier release began, follow the log. */
  record TakeOverStores(Set<Long> lineages, Map<String, Integer> generations)
      implements ErasureChange {}

  /** Makes a group follow the log that a {@link TakeOverStores} has missed. */
  record TakeOverGroup(long lineage) implements ErasureChange {}

  default CompletableFuture<Outcome> proposeTo(Proposer log) {
    return log.propose(Erasures.KIND, Json.write(this));
  }
}
