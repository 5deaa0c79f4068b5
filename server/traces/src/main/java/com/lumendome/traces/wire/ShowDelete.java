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
 * How releases up to 0.7 deleted everybody's chunks of a show: in all counted generations before
 * this one. See {@link com.lumendome.state.erasures.Generations}.
 *
 * <p>A store keeps it as a tombstone in a show that cannot exist.
 */
public record ShowDelete(Digest show, int generation) {

  public static final Digest NO_SHOW = Digest.of("the deletes of whole shows".getBytes(UTF_8));

  private static final Pattern FORM = Pattern.compile("([0-9a-f]{64}) ([1-9][0-9]{0,6})");

  public ShowDelete {
    if (generation < 1 || generation > Erasures.MAX_GENERATION) {
      throw new BadInputException("a generation is 1 to " + Erasures.MAX_GENERATION);
    }
  }

  static int checkGeneration(int generation) {
    if (generation < 0) {
      throw new BadInputException("no generation comes before 0");
    }
    return generation;
  }

  /** Whether a control log decided it. Stores of release 0.6.1 and earlier decided their own. */
  public boolean isFromALog() {
    return generation >= Erasures.FIRST_GENERATION;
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
