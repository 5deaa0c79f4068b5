package com.lumendome.traces.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.lumendome.state.erasures.Erasures;
import com.lumendome.traces.wire.Entry.Tombstone;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Deletes everybody's chunks of a show, in all generations before this one. Later uploads join this
 * generation, so nobody is banned, and a store that missed the delete cannot bring a chunk back.
 *
 * <p>A store keeps it as a tombstone in a show that cannot exist.
 */
public record ShowDelete(Digest show, int generation) {

  public static final Digest NO_SHOW = Digest.of("the deletes of whole shows".getBytes(UTF_8));

  private static final Pattern FORM = Pattern.compile("([0-9a-f]{64}) ([1-9][0-9]{0,6})");

  public ShowDelete {
    if (checkGeneration(generation) == 0) {
      throw new BadInputException("no generation comes before 0");
    }
  }

  static int checkGeneration(int generation) {
    if (generation < 0 || generation > Erasures.MAX_GENERATION) {
      throw new BadInputException("a generation is 0 to " + Erasures.MAX_GENERATION);
    }
    return generation;
  }

  public static Optional<ShowDelete> in(Entry entry) {
    if (!(entry instanceof Tombstone) || !entry.show().equals(NO_SHOW)) {
      return Optional.empty();
    }
    Matcher parts = FORM.matcher(entry.viewer());
    return parts.matches()
        ? Optional.of(
            new ShowDelete(Digest.parse(parts.group(1)), Integer.parseInt(parts.group(2))))
        : Optional.empty();
  }

  public Tombstone tombstone() {
    return new Tombstone(NO_SHOW, show + " " + generation);
  }
}
