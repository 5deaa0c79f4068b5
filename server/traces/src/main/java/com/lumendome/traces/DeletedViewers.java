package com.lumendome.traces;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.media.Digest;
import com.lumendome.traces.wire.Entry.Tombstone;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Whose data has been deleted, for sites, which keep records of their own. It holds no names.
 *
 * @param keys each the digest of a viewer's name, a slash, and a show's id or zeros for all shows
 */
public record DeletedViewers(Set<String> keys) {
  public static final DeletedViewers NONE = new DeletedViewers(Set.of());

  private static final String EVERY_SHOW = Tombstone.EVERY_SHOW.toString();

  public DeletedViewers {
    keys = Set.copyOf(keys);
  }

  public static DeletedViewers of(Collection<Tombstone> tombstones) {
    return new DeletedViewers(
        tombstones.stream()
            .filter(it -> !Deletes.holdsNotes(it.show()))
            .map(it -> keyOf(it.viewer()) + "/" + it.show())
            .collect(Collectors.toSet()));
  }

  public boolean covers(String viewer, String showId) {
    if (keys.isEmpty()) {
      return false;
    }
    String prefix = keyOf(viewer) + "/";
    return keys.contains(prefix + EVERY_SHOW) || keys.contains(prefix + showId);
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

  private static String keyOf(String viewer) {
    return Digest.of(viewer.getBytes(UTF_8)).toString();
  }
}
