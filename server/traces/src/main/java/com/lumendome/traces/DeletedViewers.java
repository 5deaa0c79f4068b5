package com.lumendome.traces;

import com.lumendome.media.Digest;
import com.lumendome.traces.wire.Entry.Tombstone;
import com.lumendome.traces.wire.NamelessBan;
import com.lumendome.traces.wire.ShowDelete;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Whose data has been deleted, for sites, which keep records of their own. It holds no names.
 *
 * @param keys each that of a {@link NamelessBan}; or {@code show}, a space, and a line of the
 *     {@link ShowHistory}. Those cover no record, and are kept for a restore; or one of the {@link
 *     BanReceipts}
 */
public record DeletedViewers(Set<String> keys) {
  public static final DeletedViewers NONE = new DeletedViewers(Set.of());

  private static final String SHOW = "show ";

  public DeletedViewers {
    keys = Set.copyOf(keys);
  }

  public static DeletedViewers of(Collection<Tombstone> tombstones) {
    Stream<String> viewers =
        tombstones.stream()
            .flatMap(
                it ->
                    Deletes.holdsNotes(it.show())
                        ? NamelessBan.in(it).stream()
                        : Stream.of(NamelessBan.of(it)))
            .map(NamelessBan::key);
    Stream<String> shows = ShowHistory.in(tombstones).stream().map(it -> SHOW + it.viewer());
    return new DeletedViewers(Stream.concat(viewers, shows).collect(Collectors.toSet()));
  }

  /** The {@link ShowHistory}. */
  public List<Tombstone> ofShows() {
    return keys.stream()
        .filter(key -> key.startsWith(SHOW))
        .map(key -> new Tombstone(ShowDelete.RECORDS, key.substring(SHOW.length())))
        .toList();
  }

  public boolean covers(String viewer, String showId) {
    return NamelessBan.named(new Tombstone(Digest.parse(showId), viewer), keys).isPresent();
  }

  /** This very object, if the other adds nothing. */
  public DeletedViewers and(DeletedViewers other) {
    if (keys.containsAll(other.keys)) {
      return this;
    }
    Set<String> all = new HashSet<>(keys);
    all.addAll(other.keys);
    return new DeletedViewers(all);
  }
}
