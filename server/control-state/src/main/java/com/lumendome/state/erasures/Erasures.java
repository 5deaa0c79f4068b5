package com.lumendome.state.erasures;

import com.lumendome.control.ControlPart;
import com.lumendome.control.ControlView;
import com.lumendome.control.DenialHolder;
import com.lumendome.control.DenialHolder.Lost;
import com.lumendome.control.DenialHolder.Repeat;
import com.lumendome.control.Format;
import com.lumendome.control.FormatGate;
import com.lumendome.control.PartKind;
import com.lumendome.host.Causes;
import com.lumendome.host.Json;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.lumendome.state.erasures.ErasureChange.BanViewers;
import com.lumendome.state.erasures.ErasureChange.CloseGenerations;
import com.lumendome.state.erasures.ErasureChange.EraseGenerations;
import com.lumendome.state.erasures.ErasureChange.EraseShow;
import com.lumendome.state.erasures.ErasureChange.RememberErased;
import com.lumendome.state.erasures.ErasureChange.RestoreEras;
import com.lumendome.state.erasures.ErasureChange.TakeOverGroup;
import com.lumendome.state.erasures.ErasureChange.TakeOverStores;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.UnaryOperator;

/**
 * Every delete of a viewer, and of a show's traces. Nothing else decides one: trace stores and
 * sites carry out what their copies of this say.
 */
public final class Erasures implements ControlPart, DenialHolder {
  public static final PartKind<Erasures> KIND =
      PartKind.since(Format.OF_0_7, "erasures", Erasures::new);

  /** Above the generations that earlier releases drew, so it erases any disk of theirs. */
  public static final int FIRST_GENERATION = 6_000_000;

  /** The last that is counted. Those above it are drawn; see {@link Generations}. */
  public static final int MAX_GENERATION = 9_999_999;

  /** Nothing in it changes. */
  private record Standing(boolean inForce, Set<Long> lineages, Map<String, ShowEras> shows) {}

  private final ControlView state;
  private final Bans bans = new Bans();
  private volatile Standing standing = new Standing(false, Set.of(), Map.of());

  private volatile Generations generations = Generations.NONE;

  private Erasures(ControlView state) {
    this.state = state;
  }

  public static Erasures in(ControlView log) {
    return log.part(KIND);
  }

  public boolean has(Ban ban) {
    return bans.has(ban);
  }

  /** Whether the viewer's data of this show is deleted, past and future. */
  public boolean bans(String viewer, Digest show) {
    return bans.count() > 0 && Ban.covering(viewer, show).stream().anyMatch(bans::has);
  }

  /** Up to so many of the bans that follow the first {@code skip}. The list only grows. */
  public List<Ban> bansAfter(int skip, int most) {
    return bans.after(skip, most);
  }

  /** Equal for equal sets of bans, and 0 if there is none. */
  public long fingerprint() {
    return bans.fingerprint();
  }

  public int banCount() {
    return bans.count();
  }

  /** The one in which the show's chunks are saved now. */
  public int generation(Digest show) {
    return generations.present(show).orElseGet(() -> countedGeneration(show));
  }

  /** Whether the show was saved in that generation before the present one. */
  public boolean hasLeft(Digest show, int generation) {
    int present = generation(show);
    return Generations.isDrawn(generation)
        ? generation != present && generations.knows(show, generation)
        : generation < present;
  }

  public Generations generations() {
    return generations;
  }

  /** Stores keep no chunk of a counted generation below this one. */
  public int countedGeneration(Digest show) {
    // In this order, since the first erasure raises the count.
    int count = deleteCount(show);
    ShowGenerations its = generations.of(show);
    return its.closed().isEmpty() ? count : its.counted();
  }

  /** See {@link ShowEras#generation}. */
  public int deleteCount(Digest show) {
    Map<String, ShowEras> shows = standing.shows;
    ShowEras eras = shows.isEmpty() ? null : shows.get(show.toString());
    return eras == null ? 0 : eras.generation();
  }

  public ErasureSummary summary() {
    Standing now = standing;
    boolean awaitsImport =
        !now.inForce && state.part(FormatGate.KIND).isMidUpgradeTo(Format.OF_0_7);
    return new ErasureSummary(
        state.clusterId(), now.inForce, awaitsImport, now.lineages, now.shows);
  }

  @Override
  public byte[] apply(long index, byte[] bytes) {
    switch (Json.read(bytes, ErasureChange.class)) {
      case BanViewers change -> ban(change);
      case EraseShow change -> erase(change);
      case CloseGenerations change -> close(change);
      case EraseGenerations change -> erase(change);
      case RememberErased change -> alter(change.show(), it -> it.remembering(change.eras()));
      case RestoreEras change -> alter(change.show(), it -> it.restoring(change.eras()));
      case TakeOverStores change -> takeOver(change);
      case TakeOverGroup change -> takeOver(change);
    }
    return new byte[0];
  }

  private void ban(BanViewers change) {
    List<Ban> news =
        change.keys().stream()
            .map(key -> Ban.parse(key).orElseThrow(() -> new BadInputException("it is no ban")))
            .toList();
    bans.requireRoomFor(news);
    if (!change.imported()) {
      comeIntoForce();
    }
    news.forEach(bans::add);
  }

  private void close(CloseGenerations change) {
    requireGate("a show's delete");
    Generations closed =
        generations.closing(change, summary().of(Digest.parse(change.show()).toString()));
    comeIntoForce();
    generations = closed;
    alter(change.show(), it -> it.opening(change.era()));
  }

  private void erase(EraseGenerations change) {
    generations = generations.erasing(change);
    Set<String> eras = new TreeSet<>(change.eras());
    change.generations().stream()
        .filter(Generations::isDrawn)
        .forEach(generation -> eras.add(Generations.eraOf(generation)));
    alter(change.show(), it -> it.erasing(eras, change.count()));
  }

  /** The log may be one that was restored to before an earlier gate. */
  @Override
  public void convert(Format to, long index) {
    if (to == Format.OF_0_8) {
      generations = generations.inNewRun(state.lastEntry().epoch() + " " + index);
    }
  }

  @Override
  public void rebuilt(long epoch) {
    if (state.has(Format.OF_0_8)) {
      generations = generations.inNewRun(Long.toString(epoch));
    }
  }

  private void erase(EraseShow change) {
    if (state.has(Format.OF_0_8)) {
      throw new BadInputException("a delete must name the generations that it erases");
    }
    if (change.generation() < 1 || change.generation() > MAX_GENERATION) {
      throw new BadInputException("a generation is 1 to " + MAX_GENERATION);
    }
    if (generation(Digest.parse(change.show())) < change.generation()) {
      comeIntoForce();
      int next = Math.max(change.generation(), FIRST_GENERATION);
      alter(change.show(), it -> it.deleted(next, change.era()));
    }
  }

  private void comeIntoForce() {
    if (summary().awaitsImport()) {
      throw new BadInputException(Causes.describe(FormatGate.closedTo("a delete")));
    }
    standing = new Standing(true, standing.lineages, standing.shows);
  }

  /** Only once, since later stores would have missed deletes that could erase what they saved. */
  private void takeOver(TakeOverStores change) {
    if (!standing.inForce) {
      change.generations().forEach((show, old) -> alter(show, it -> it.inGeneration(old)));
      standing = new Standing(true, new TreeSet<>(change.lineages()), standing.shows);
    }
  }

  private void takeOver(TakeOverGroup change) {
    requireGate("taking a group over");
    Set<Long> lineages = new TreeSet<>(standing.lineages);
    lineages.add(change.lineage());
    standing = new Standing(standing.inForce, lineages, standing.shows);
  }

  private void requireGate(String what) {
    if (!state.has(Format.OF_0_8)) {
      throw new BadInputException(Causes.describe(FormatGate.closedTo(what)));
    }
  }

  private void alter(String show, UnaryOperator<ShowEras> change) {
    String id = Digest.parse(show).toString();
    Map<String, ShowEras> shows = new TreeMap<>(standing.shows);
    shows.put(id, change.apply(summary().of(id)));
    standing = new Standing(standing.inForce, standing.lineages, shows);
  }

  /** A restore may have been meant to undo a show's delete, so the operator decides. */
  @Override
  public List<Lost> missingFrom(ControlView log, long sharedUpTo) {
    Erasures present = in(log);
    ErasureSummary theirs = present.summary();
    List<Ban> lost = bans.missingFrom(present.bans);
    List<Lost> missing = new ArrayList<>();
    // As imported ones they neither wait for the end of an upgrade nor cut one short.
    BanViewers.inBatches(lost, true).forEach(batch -> missing.add(new Repeat(Json.write(batch))));
    // An upgrade under way takes the stores over itself, with their deletes since the restore.
    if (standing.inForce && !theirs.inForce() && !theirs.awaitsImport()) {
      Map<String, Integer> old = new TreeMap<>();
      standing.shows.forEach((show, eras) -> old.put(show, eras.generation()));
      old.values().removeIf(generation -> generation >= FIRST_GENERATION);
      missing.add(new Repeat(Json.write(new TakeOverStores(standing.lineages, old))));
    }
    standing.shows.forEach(
        (show, eras) -> {
          if (!theirs.of(show).erased().containsAll(eras.erased())) {
            missing.add(new Repeat(Json.write(new RememberErased(show, eras.erased()))));
          }
          if (!Collections.disjoint(theirs.of(show).held(), eras.erased())) {
            missing.add(
                new Ask(
                    "the delete of all traces of show %s was lost. 'lumen traces delete CLUSTER.yaml --show %s' repeats it, and also takes what was saved since"
                        .formatted(show, show)));
          }
        });
    return missing;
  }

  @Override
  public void save(DataOutput out) throws IOException {
    Json.save(
        new Standing(
            standing.inForce, new TreeSet<>(standing.lineages), new TreeMap<>(standing.shows)),
        out);
    if (state.has(Format.OF_0_8)) {
      Json.save(generations, out);
    }
    bans.save(out);
  }

  @Override
  public void load(DataInput in) throws IOException {
    standing = Json.load(in, Standing.class);
    if (state.has(Format.OF_0_8)) {
      generations = Json.load(in, Generations.class);
    }
    bans.load(in);
  }
}
