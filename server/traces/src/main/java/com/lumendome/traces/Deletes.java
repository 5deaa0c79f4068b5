package com.lumendome.traces;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.media.Digest;
import com.lumendome.state.erasures.Ban;
import com.lumendome.state.erasures.Generations;
import com.lumendome.traces.wire.BanNote;
import com.lumendome.traces.wire.ClosedGeneration;
import com.lumendome.traces.wire.Entry;
import com.lumendome.traces.wire.Entry.Chunk;
import com.lumendome.traces.wire.Entry.Tombstone;
import com.lumendome.traces.wire.ExpiryVote;
import com.lumendome.traces.wire.ShowDelete;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A set of tombstones and of erased generations, and what they mean. The order in which they are
 * learned does not matter to what is deleted.
 */
public final class Deletes {
  /** A show that cannot exist, whose tombstones are a group's notes on its disks and streams. */
  public static final Digest NOTES = Digest.of("the groups of trace stores".getBytes(UTF_8));

  private final Set<Tombstone> all = new HashSet<>();
  private final Map<Digest, Integer> generations = new HashMap<>();
  private final Map<Digest, Map<Integer, ClosedGeneration>> closed = new HashMap<>();
  private final Map<Digest, Set<Integer>> erased = new HashMap<>();
  private final Map<String, DiskClaim> claims = new HashMap<>();
  private final Set<Ban> namedBans = new HashSet<>();
  private final Set<Ban> namelessBans = new HashSet<>();
  private final Map<Long, List<LeftOutOfMaps>> leftOut = new HashMap<>();
  private final Map<Long, NavigableMap<Long, Long>> leftOutRuns = new HashMap<>();
  private final Expiries expiries = new Expiries();
  private long fingerprint;
  private long namelessFingerprint;
  private int count;

  /** Whether tombstones in this show are the stores' own notes, and name no viewer. */
  public static boolean holdsNotes(Digest show) {
    return show.equals(NOTES)
        || show.equals(ShowDelete.NO_SHOW)
        || show.equals(BanNote.NO_SHOW)
        || show.equals(ExpiryVote.NO_SHOW);
  }

  public static boolean isGroupNote(Entry entry) {
    return entry instanceof Tombstone && entry.show().equals(NOTES);
  }

  public void learn(Tombstone tombstone) {
    if (all.add(tombstone)) {
      fingerprint ^= Digest.of(tombstone.encode()).word0();

      if (isGroupNote(tombstone)) {
        ClosedGeneration.in(tombstone)
            .ifPresent(
                it ->
                    closed
                        .computeIfAbsent(it.show(), _ -> new HashMap<>())
                        .putIfAbsent(it.name(), it));
        LeftOutOfMaps.in(tombstone)
            .ifPresent(it -> leftOut.computeIfAbsent(it.stream(), _ -> new ArrayList<>()).add(it));
        LeftOutRun.in(tombstone)
            .ifPresent(
                run ->
                    leftOutRuns
                        .computeIfAbsent(run.stream(), _ -> new TreeMap<>())
                        .merge(run.first(), run.last(), Math::max));
        DiskClaim.in(tombstone)
            .ifPresent(
                claim ->
                    claims.merge(
                        claim.store(), claim, BinaryOperator.maxBy(DiskClaim.OLDEST_FIRST)));
      } else {
        count++;
        ExpiryVote.in(tombstone).ifPresent(expiries::learn);
        ShowDelete.in(tombstone)
            .ifPresent(delete -> generations.merge(delete.show(), delete.generation(), Math::max));
        BanNote.banIn(tombstone).ifPresent(ban -> learnBan(ban, !holdsNotes(tombstone.show())));
      }
    }
  }

  /** That is no tombstone, since each store takes it from the control log alone. */
  public void learnErased(Digest show, int name) {
    if (erased.computeIfAbsent(show, _ -> new HashSet<>()).add(name)) {
      fingerprint ^= Digest.of((show + " " + name).getBytes(UTF_8)).word0();
      count++;
    }
  }

  public Optional<ClosedGeneration> closing(Digest show, int generation) {
    return Optional.ofNullable(
        closed.getOrDefault(show, Map.of()).get(Generations.nameOf(generation)));
  }

  /** This generation or, if it is closed, the one that has followed it. */
  public int firstOpenFrom(Digest show, int generation) {
    int open = generation;
    for (int left = closed.getOrDefault(show, Map.of()).size(); left > 0; left--) {
      Optional<ClosedGeneration> note = closing(show, open);
      if (note.isEmpty()) {
        break;
      }
      open = note.get().next();
    }
    return open;
  }

  /** By {@link Generations#nameOf name}. */
  public Set<Integer> erased(Digest show) {
    return Collections.unmodifiableSet(erased.getOrDefault(show, Set.of()));
  }

  /** Those that have lost generations, named or counted. */
  public List<Digest> erasedShows() {
    return Stream.concat(erased.keySet().stream(), wholeShows().stream()).distinct().toList();
  }

  private void learnBan(Ban ban, boolean named) {
    if (named
        ? namedBans.add(ban) && namelessBans.remove(ban)
        : !has(ban) && namelessBans.add(ban)) {
      namelessFingerprint ^= ban.hash();
    }
  }

  /** Whether the ban is here, with or without the viewer's name. */
  public boolean has(Ban ban) {
    return namedBans.contains(ban) || namelessBans.contains(ban);
  }

  public boolean has(Tombstone tombstone) {
    return all.contains(tombstone);
  }

  /** Equal for equal sets. */
  public long fingerprint() {
    return fingerprint;
  }

  /** Without the notes of groups. */
  public int count() {
    return count;
  }

  public Set<Tombstone> all() {
    return Collections.unmodifiableSet(all);
  }

  public Expiries expiries() {
    return expiries;
  }

  /** The lowest counted one of which chunks are kept; see {@link ShowDelete}. */
  public int generation(Digest show) {
    return generations.getOrDefault(show, 0);
  }

  /** What a peer needs that has no room for streams: the votes that free it, and who may vote. */
  public List<Entry> standingNotes() {
    return Stream.<Entry>concat(
            claims.values().stream().map(DiskClaim::note),
            expiries.highestVotes().map(ExpiryVote::tombstone))
        .toList();
  }

  public DiskClaim claimOn(String store) {
    return claims.getOrDefault(store, new DiskClaim(store, 0, DiskClaim.NOBODY));
  }

  /** What the name of the viewer at this position must start with, to be in a crowd map. */
  public Stream<String> mapPrefixes(long stream, long number) {
    return leftOut.getOrDefault(stream, List.of()).stream()
        .filter(it -> number <= it.through())
        .map(LeftOutOfMaps::prefix);
  }

  public boolean isInLeftOutRun(long stream, long number) {
    Map.Entry<Long, Long> run =
        leftOutRuns.getOrDefault(stream, Collections.emptyNavigableMap()).floorEntry(number);
    return run != null && number <= run.getValue();
  }

  public Set<Digest> wholeShows() {
    return Collections.unmodifiableSet(generations.keySet());
  }

  /** Whether the viewer's chunks of the show are deleted, past and future. */
  public boolean bans(Digest show, String viewer) {
    return banOf(show, viewer) != null || namelessBanOf(show, viewer).isPresent();
  }

  /** Whether the entry is a deleted chunk, even if the store is still searching for its viewer. */
  public boolean hides(Entry entry) {
    return eraserOf(entry) != null || namelessBanOf(entry).isPresent();
  }

  public Set<Ban> namelessBans() {
    return Collections.unmodifiableSet(namelessBans);
  }

  /** Equal for equal sets of bans without a name, and 0 if there is none. */
  public long namelessFingerprint() {
    return namelessFingerprint;
  }

  /** The tombstone that the entry deserves, if it is a chunk under a ban without a name. */
  public Optional<Tombstone> namelessBanOf(Entry entry) {
    return entry instanceof Chunk ? namelessBanOf(entry.show(), entry.viewer()) : Optional.empty();
  }

  private Optional<Tombstone> namelessBanOf(Digest show, String viewer) {
    return namelessBans.isEmpty()
        ? Optional.empty()
        : Ban.covering(viewer, show).stream()
            .filter(namelessBans::contains)
            .findFirst()
            .map(ban -> new Tombstone(ban.show(), viewer));
  }

  /** Whether the entry is a chunk of a banned viewer, known by name or not. */
  public boolean refuses(Entry entry) {
    return entry instanceof Chunk && bans(entry.show(), entry.viewer());
  }

  /** The tombstone that deletes the entry, if it is a chunk and one does. */
  public @Nullable Tombstone eraserOf(Entry entry) {
    return entry instanceof Chunk chunk
        ? eraserOf(chunk.show(), chunk.viewer(), chunk.generation())
        : null;
  }

  public @Nullable Tombstone eraserOf(Digest show, String viewer, int generation) {
    Tombstone ban = banOf(show, viewer);
    return ban != null ? ban : eraserOf(show, generation);
  }

  /** What stands in for everybody's chunks of this generation, if they are erased. */
  public @Nullable Tombstone eraserOf(Digest show, int generation) {
    if (erased(show).contains(Generations.nameOf(generation))) {
      return closing(show, generation).orElseThrow().note();
    }
    return generation < generation(show)
        ? new ShowDelete(show, generation(show)).tombstone()
        : null;
  }

  private @Nullable Tombstone banOf(Digest show, String viewer) {
    Tombstone inShow = new Tombstone(show, viewer);
    Tombstone everywhere = new Tombstone(Tombstone.EVERY_SHOW, viewer);
    return has(inShow) ? inShow : has(everywhere) ? everywhere : null;
  }
}
