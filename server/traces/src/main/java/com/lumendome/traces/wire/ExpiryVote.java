package com.lumendome.traces.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.media.Digest;
import java.util.HexFormat;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One store's word that a stream's entries up to a number are older than traces are kept. They
 * expire once two stores have said so, so one wrong store or cluster file deletes nothing.
 *
 * <p>It travels as a tombstone in a show that cannot exist, and so reaches every store as those do.
 */
public record ExpiryVote(String store, long stream, long through) {
  public static final Digest NO_SHOW = Digest.of("the expiry of traces".getBytes(UTF_8));

  private static final Pattern FORM = Pattern.compile("(\\S+) ([0-9a-f]{16}) ([0-9]{1,18})");

  public static Optional<ExpiryVote> in(Entry entry) {
    if (!(entry instanceof Entry.Tombstone) || !entry.show().equals(NO_SHOW)) {
      return Optional.empty();
    }
    Matcher parts = FORM.matcher(entry.viewer());
    return parts.matches()
        ? Optional.of(
            new ExpiryVote(
                parts.group(1),
                HexFormat.fromHexDigitsToLong(parts.group(2)),
                Long.parseLong(parts.group(3))))
        : Optional.empty();
  }

  public Entry.Tombstone tombstone() {
    return new Entry.Tombstone(
        NO_SHOW, store + " " + HexFormat.of().toHexDigits(stream) + " " + through);
  }
}
