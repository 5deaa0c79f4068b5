package com.lumendome.traces.wire;

import com.lumendome.media.Digest;
import com.lumendome.traces.Deletes;
import com.lumendome.traces.wire.Entry.Tombstone;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A group's note that a generation of a show takes no more uploads. It erases nothing, so it may
 * pass between stores whatever log it came from. In a stream it stands in for the erased chunks.
 *
 * @param name see {@link com.lumendome.state.erasures.Generations#nameOf}
 * @param next where a store that has yet to hear the log saves the show instead
 */
public record ClosedGeneration(Digest show, int name, int next) {
  private static final Pattern FORM =
      Pattern.compile("closed ([0-9a-f]{64}) ([0-7][0-9a-f]{7}) ([0-7][0-9a-f]{7})");

  public static Optional<ClosedGeneration> in(Tombstone note) {
    Matcher parts = FORM.matcher(note.viewer());
    return Deletes.isGroupNote(note) && parts.matches()
        ? Optional.of(
            new ClosedGeneration(
                Digest.parse(parts.group(1)),
                Integer.parseInt(parts.group(2), 16),
                Integer.parseInt(parts.group(3), 16)))
        : Optional.empty();
  }

  public Tombstone note() {
    return new Tombstone(Deletes.NOTES, "closed %s %08x %08x".formatted(show, name, next));
  }
}
