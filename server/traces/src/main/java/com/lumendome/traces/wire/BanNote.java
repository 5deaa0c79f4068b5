package com.lumendome.traces.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.media.Digest;
import com.lumendome.state.erasures.Ban;
import com.lumendome.traces.Deletes;
import com.lumendome.traces.wire.Entry.Tombstone;
import java.util.Optional;

/**
 * A {@link Ban} as stores keep it until they know the viewer's name: a tombstone in a show that
 * cannot exist. It refuses and hides the viewer's chunks. Only a tombstone with the name erases
 * them.
 */
public final class BanNote {
  /** Releases up to 0.6.1 also kept their records of shows' deletes in it. */
  public static final Digest NO_SHOW = Digest.of("records of whole shows' deletes".getBytes(UTF_8));

  private BanNote() {}

  public static Tombstone of(Ban ban) {
    return new Tombstone(NO_SHOW, ban.key());
  }

  /** The ban that a tombstone stands for, with or without the name. Empty for any other note. */
  public static Optional<Ban> banIn(Tombstone tombstone) {
    if (tombstone.show().equals(NO_SHOW)) {
      return Ban.parse(tombstone.viewer());
    }
    return Deletes.holdsNotes(tombstone.show())
        ? Optional.empty()
        : Optional.of(Ban.of(tombstone.viewer(), tombstone.show()));
  }
}
