package com.lumendome.origin.storage;

import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The one line of a stored copy that is not content. Each publish writes it anew. A date alone is a
 * request, which is how every release has left a show to the origins.
 *
 * @param date names the copy in the catalogue
 * @param requested whether its publisher could not commit it, and asks the origins to
 * @param follows see {@link CatalogueChange.Offer#follows}
 */
public record CopyLabel(Instant date, boolean requested, long follows) {
  private static final Pattern TEXT =
      Pattern.compile("(\\S+)(?:( unrequested)| follows ([0-9]{1,18}))?");

  /** A later date is damaged, and might leave no room for the next version's. */
  private static final Instant END = Instant.parse("9999-01-01T00:00:00Z");

  /** For a copy that only its publisher's commit may put on sale. */
  public static CopyLabel unrequested() {
    return new CopyLabel(after(Instant.EPOCH), false, 0);
  }

  /** Now, unless that is no later than the date. Its random end keeps it from being used twice. */
  public static Instant after(Instant date) {
    return Collections.max(List.of(Instant.now(), date))
        .plusNanos(1 + ThreadLocalRandom.current().nextInt(1_000_000));
  }

  /** Empty if it is damaged. */
  static Optional<CopyLabel> parse(String text) {
    try {
      return Optional.of(TEXT.matcher(text.strip()))
          .filter(Matcher::matches)
          .map(
              it ->
                  new CopyLabel(
                      Instant.parse(it.group(1)),
                      it.group(2) == null,
                      it.group(3) == null ? 0 : Long.parseLong(it.group(3))))
          .filter(label -> label.date.isBefore(END));
    } catch (DateTimeParseException damaged) {
      return Optional.empty();
    }
  }

  public String text() {
    return date + (!requested ? " unrequested" : follows > 0 ? " follows " + follows : "") + "\n";
  }
}
