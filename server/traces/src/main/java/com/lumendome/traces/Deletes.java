package com.lumendome.traces;

import com.lumendome.media.Digest;
import com.lumendome.traces.wire.DeleteIntent;
import com.lumendome.traces.wire.Entry;
import com.lumendome.traces.wire.Entry.Chunk;
import com.lumendome.traces.wire.Entry.Tombstone;
import com.lumendome.traces.wire.ExpiryVote;
import com.lumendome.traces.wire.NamelessBan;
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

/** A set of tombstones, and what they mean. The order in which they are learned does not matter. */
public final class Deletes {
  private final Set<Tombstone> all = new HashSet<>();
  private final DeleteHistory history = new DeleteHistory();
  private final Map<Digest, Integer> generations = history.generations();
  private final Map<Digest, Integer> takenGenerations = new HashMap<>();
  private final Map<String, DiskClaim> claims = new HashMap<>();
  private final Set<String> namelessBans = new HashSet<>();
  private final Map<Long, List<LeftOutOfMaps>> leftOut = new HashMap<>();
  private final Map<Long, NavigableMap<Long, Long>> leftOutRuns = new HashMap<>();
  private final Expiries expiries = new Expiries();
  private long fingerprint;
  private int count;

  /** Whether tombstones in this show are the stores' own notes, and name no viewer. */
  public static boolean holdsNotes(Digest show) {
    return show.equals(KnownGroups.NOTES)
        || show.equals(ShowDelete.NO_SHOW)
        || show.equals(ShowDelete.RECORDS)
        || show.equals(ExpiryVote.NO_SHOW);
  }

  public void learn(Tombstone tombstone) {
    if (all.add(tombstone)) {
      fingerprint ^= Digest.of(tombstone.encode()).word0();
      history.learn(tombstone);
      if (KnownGroups.isNote(tombstone)) {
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
        ShowDelete.recordedIn(tombstone).ifPresent(this::take);
        DeleteIntent.in(tombstone).ifPresent(intent -> take(intent.delete()));
        NamelessBan.in(tombstone).ifPresent(ban -> namelessBans.add(ban.key()));
      }
    }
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

  public DeleteHistory history() {
    return history;
  }

  public KnownGroups knownGroups() {
    return history.groups();
  }

  /** The one in which the show's chunks are kept now; see {@link ShowDelete}. */
  public int generation(Digest show) {
    return generations.getOrDefault(show, 0);
  }

  /** The show's next delete must go above this, which counts announced and restored ones too. */
  public int highestGeneration(Digest show) {
    return Math.max(generation(show), takenGenerations.getOrDefault(show, 0));
  }

  public List<DeleteIntent> intents(ShowDelete delete) {
    return history.intents(delete);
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
    return eraserOf(show, viewer, generation(show)) != null;
  }

  /** Like {@link #bans}, but a {@link NamelessBan} counts too. */
  public boolean shutsOut(Digest show, String viewer) {
    return bans(show, viewer)
        || NamelessBan.named(new Tombstone(show, viewer), namelessBans).isPresent();
  }

  /** Whether the entry is a deleted chunk, even if the store is still searching for its viewer. */
  public boolean hides(Entry entry) {
    return eraserOf(entry) != null || namelessBanOf(entry).isPresent();
  }

  /** How many there are. */
  public int namelessBans() {
    return namelessBans.size();
  }

  /** The tombstone that the entry deserves, if it is a chunk under a {@link NamelessBan}. */
  public Optional<Tombstone> namelessBanOf(Entry entry) {
    return entry instanceof Chunk ? NamelessBan.named(entry, namelessBans) : Optional.empty();
  }

  /** Whether the entry is a chunk of a banned viewer, known by name or not. */
  public boolean refuses(Entry entry) {
    return entry instanceof Chunk && shutsOut(entry.show(), entry.viewer());
  }

  /** The tombstone that deletes the entry, if it is a chunk and one does. */
  public @Nullable Tombstone eraserOf(Entry entry) {
    return entry instanceof Chunk chunk
        ? eraserOf(chunk.show(), chunk.viewer(), chunk.generation())
        : null;
  }

  public @Nullable Tombstone eraserOf(Digest show, String viewer, int generation) {
    Tombstone inShow = new Tombstone(show, viewer);
    Tombstone everywhere = new Tombstone(Tombstone.EVERY_SHOW, viewer);
    if (has(inShow) || has(everywhere)) {
      return has(inShow) ? inShow : everywhere;
    }
    return generation < generation(show)
        ? new ShowDelete(show, generation(show)).tombstone()
        : null;
  }

  private void take(ShowDelete delete) {
    takenGenerations.merge(delete.show(), delete.generation(), Math::max);
  }
}
