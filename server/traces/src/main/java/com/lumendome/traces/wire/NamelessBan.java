package com.lumendome.traces.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.media.Digest;
import com.lumendome.traces.wire.Entry.Tombstone;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A viewer's delete as sites remember it. A restore or a site hands it back to stores that have
 * lost the tombstone, as a note that refuses chunks. A store that holds one learns the name from
 * it, and writes the tombstone again.
 *
 * @param key the digest of the viewer's name, a slash, and a show's id or zeros for all shows
 */
public record NamelessBan(String key) {
  private static final Pattern KEY = Pattern.compile("[0-9a-f]{64}/[0-9a-f]{64}");

  public static NamelessBan of(Tombstone delete) {
    return new NamelessBan(Digest.of(delete.viewer().getBytes(UTF_8)) + "/" + delete.show());
  }

  public static Optional<NamelessBan> parse(String key) {
    return Optional.of(key).filter(KEY.asMatchPredicate()).map(NamelessBan::new);
  }

  /** The ban of which the tombstone is the {@link #note}, if it is one. */
  public static Optional<NamelessBan> in(Tombstone note) {
    return note.show().equals(ShowDelete.RECORDS) ? parse(note.viewer()) : Optional.empty();
  }

  /** The tombstone behind the widest of these keys that covers the chunk, which gives the name. */
  public static Optional<Tombstone> named(Entry chunk, Set<String> keys) {
    return keys.isEmpty()
        ? Optional.empty()
        : Stream.of(Tombstone.EVERY_SHOW, chunk.show())
            .map(show -> new Tombstone(show, chunk.viewer()))
            .filter(delete -> keys.contains(of(delete).key()))
            .findFirst();
  }

  /** Stores of earlier versions keep it and pass it on, and refuse nothing for it. */
  public Tombstone note() {
    return new Tombstone(ShowDelete.RECORDS, key);
  }
}
