package com.lumendome.transport.pacing;

import com.lumendome.media.BadInputException;
import java.util.Locale;

/**
 * What a site tells a source of one request, as in {@code lumen-fetch: sharp 800 0.25}.
 *
 * @param slackMs until its segment is played, which may have begun
 * @param price at which the site bought the tiles, in the unit of {@link SourceLoad#price}
 * @param rank as what kind of owner a site is asked; 0 for any other source
 * @param forCrowd whether the owner is asked for what a crowd wants
 */
public record Urgency(FetchClass kind, int slackMs, float price, int rank, boolean forCrowd) {
  public static final String HEADER = "lumen-fetch";

  public static final Urgency AT_ONCE = new Urgency(FetchClass.BASE_DUE, 0, 0);

  public Urgency(FetchClass kind, int slackMs, float price) {
    this(kind, slackMs, price, 0, false);
  }

  /** For a caller that says nothing, such as a plain HTTP client. */
  public static Urgency unstated(boolean sharp) {
    return sharp ? new Urgency(FetchClass.SHARP, 0, 0) : AT_ONCE;
  }

  /** Further words are left to later versions. */
  public static Urgency parse(String header) {
    String[] words = header.split(" ", -1);
    try {
      Urgency urgency =
          new Urgency(
              FetchClass.valueOf(words[0].toUpperCase(Locale.ROOT)),
              Integer.parseInt(words[1]),
              Float.parseFloat(words[2]),
              words.length > 3 ? Integer.parseInt(words[3]) : 0,
              words.length > 4 && words[4].equals("crowd"));
      if (urgency.price >= 0 && Float.isFinite(urgency.price)) {
        return urgency;
      }
    } catch (IllegalArgumentException | IndexOutOfBoundsException malformed) {
      // Refused below.
    }
    throw new BadInputException(HEADER + " takes a class, a slack in ms and a price");
  }

  public String header() {
    return kind.name().toLowerCase(Locale.ROOT)
        + " "
        + slackMs
        + " "
        + price
        + (rank == 0 ? "" : " " + rank + (forCrowd ? " crowd" : ""));
  }
}
