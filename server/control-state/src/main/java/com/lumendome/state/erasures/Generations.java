package com.lumendome.state.erasures;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.lumendome.state.erasures.ErasureChange.CloseGenerations;
import com.lumendome.state.erasures.ErasureChange.EraseGenerations;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Every chunk is saved in a <em>generation</em> of its show, and a delete names the generations
 * that it erases. A generation is a random number, so two branches of a restored log never open the
 * same one, and a delete of one branch cannot take what the other has saved since they parted.
 *
 * <p>Releases up to 0.7 counted generations instead, up to {@link Erasures#MAX_GENERATION}.
 *
 * @param runs the generation that each rebuild of the log has opened for all shows, oldest first
 * @param shows by id, those of which a delete was begun
 * @param erasures how many the log has decided
 */
public record Generations(List<Integer> runs, Map<String, ShowGenerations> shows, int erasures) {
  static final Generations NONE = new Generations(List.of(), Map.of(), 0);

  private static final int FIRST_DRAWN = Erasures.MAX_GENERATION + 1;

  public Generations {
    runs = List.copyOf(runs);
    shows = Collections.unmodifiableMap(new TreeMap<>(shows));
  }

  static int drawnFrom(String seed) {
    long random = Digest.of(seed.getBytes(UTF_8)).word0();
    return FIRST_DRAWN + Math.floorMod(random, Integer.MAX_VALUE - FIRST_DRAWN);
  }

  public static boolean isDrawn(int generation) {
    return generation >= FIRST_DRAWN;
  }

  /** Each group of stores counted by itself up to release 0.6.1, so those all go by one name. */
  public static int nameOf(int generation) {
    return generation < Erasures.FIRST_GENERATION ? 0 : generation;
  }

  /** How a backup lists a drawn generation among its {@link ShowEras eras}. */
  public static String eraOf(int generation) {
    return "%016x".formatted(generation);
  }

  /** Names the time since the last rebuild, or is 0 if there was none. */
  public int run() {
    return runs.isEmpty() ? 0 : runs.getLast();
  }

  /** Whether this log is in that run, or has been. */
  public boolean knowsRun(int run) {
    return run == 0 || runs.reversed().contains(run);
  }

  public ShowGenerations of(Digest show) {
    return shows.isEmpty()
        ? ShowGenerations.UNTOUCHED
        : shows.getOrDefault(show.toString(), ShowGenerations.UNTOUCHED);
  }

  /** The one in which the show is saved now, unless that is still a counted one. */
  public OptionalInt present(Digest show) {
    ShowGenerations its = of(show);
    int generation = its.openedIn() == run() ? its.opened() : run();
    return isDrawn(generation) ? OptionalInt.of(generation) : OptionalInt.empty();
  }

  /** Whether this log has opened or closed it. Any other is a later one, or a lost branch's. */
  public boolean knows(Digest show, int generation) {
    ShowGenerations its = of(show);
    return generation == its.opened()
        || runs.contains(generation)
        || its.closed().contains(nameOf(generation));
  }

  /**
   * Whether a delete covers a generation that it could not name, since no store that answered held
   * it. A lost branch ended before the present run began, so a delete in this run came after all
   * its chunks. Of an earlier delete nothing tells that. A copy that lags would mistake a later
   * generation for such a one.
   */
  public boolean coversUnnamed(Digest show, int generation) {
    return of(show).erasedIn() == run() && !knows(show, generation);
  }

  /** The second step of the show's delete, which erases all that is closed here. */
  public EraseGenerations erasureOf(Digest show) {
    ShowGenerations its = of(show);
    return new EraseGenerations(
        show.toString(), its.closed(), its.closingEras(), run(), its.begun());
  }

  Generations inNewRun(String seed) {
    return new Generations(
        Stream.concat(runs.stream(), Stream.of(drawnFrom(seed))).toList(), shows, erasures);
  }

  Generations closing(CloseGenerations change, ShowEras eras) {
    Digest show = Digest.parse(change.show());
    ShowGenerations its = of(show);
    int counted = its.closed().isEmpty() ? eras.generation() : its.counted();
    int last = Math.max(its.begun(), eras.generation());
    int begun = change.count() == 0 ? last + 1 : Math.max(last, change.count());
    Set<Integer> closed = new HashSet<>(its.closed());
    Stream.of(change.held(), runs, List.of(0, counted, its.opened()))
        .flatMap(some -> some.stream())
        .forEach(generation -> closed.add(nameOf(generation)));
    if (closed.contains(change.next())) {
      throw new BadInputException("that generation is closed");
    }
    return with(
        show,
        new ShowGenerations(
            counted,
            Math.clamp(begun, Erasures.FIRST_GENERATION, Erasures.MAX_GENERATION),
            change.next(),
            run(),
            closed,
            its.erased(),
            eras.held(),
            its.erasedIn()),
        erasures);
  }

  Generations erasing(EraseGenerations change) {
    Digest show = Digest.parse(change.show());
    ShowGenerations its = of(show);
    if (change.run() != run()
        || change.generations().isEmpty()
        || !its.closed().containsAll(change.generations())) {
      throw new BadInputException("the control log was rebuilt meanwhile, so run it again");
    }
    Set<Integer> erased = new HashSet<>(its.erased());
    erased.addAll(change.generations());
    Set<String> closing = new HashSet<>(its.closingEras());
    closing.removeAll(change.eras());
    return with(
        show,
        new ShowGenerations(
            its.counted(),
            its.begun(),
            its.opened(),
            its.openedIn(),
            its.closed(),
            erased,
            closing,
            run()),
        erasures + 1);
  }

  private Generations with(Digest show, ShowGenerations its, int erasuresNow) {
    Map<String, ShowGenerations> all = new TreeMap<>(shows);
    all.put(show.toString(), its);
    return new Generations(runs, all, erasuresNow);
  }
}
