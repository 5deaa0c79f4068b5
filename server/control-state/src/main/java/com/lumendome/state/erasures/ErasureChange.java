package com.lumendome.state.erasures;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.lumendome.control.Outcome;
import com.lumendome.control.Proposer;
import com.lumendome.host.Json;
import java.security.SecureRandom;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;

/** A change of the {@link Erasures}. To repeat one changes nothing. Shows are named by id. */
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
   * Deletes everybody's traces of a show, unless it has reached that generation.
   *
   * @param era the name of the one that begins
   */
  record EraseShow(String show, int generation, String era) implements ErasureChange {
    public EraseShow {
      Json.requirePresent(show, era);
    }

    /**
     * The delete that follows this generation. Its step is random, so that a restored log does not
     * use the generation of a delete that it has lost, and take that one's later chunks for its
     * own.
     */
    public static EraseShow after(String show, int generation) {
      int last = Math.max(generation, Erasures.FIRST_GENERATION);
      int room = Math.clamp((Erasures.MAX_GENERATION - last) / 1_000, 1, 4_000);
      return before(show, last + 1 + new SecureRandom().nextInt(room));
    }

    public static EraseShow before(String show, int generation) {
      return new EraseShow(show, generation, "%016x".formatted(new SecureRandom().nextLong()));
    }
  }

  /** Says that these eras of a show were deleted somewhere. It erases nothing. */
  record RememberErased(String show, Set<String> eras) implements ErasureChange {}

  /** Says that chunks of these eras are about to be restored into a show. */
  record RestoreEras(String show, Set<String> eras) implements ErasureChange {}

  /** Makes stores of these lineages, which an earlier release began, follow the log. */
  record TakeOverStores(Set<Long> lineages, Map<String, Integer> generations)
      implements ErasureChange {}

  default CompletableFuture<Outcome> proposeTo(Proposer log) {
    return log.propose(Erasures.KIND, Json.write(this));
  }
}
