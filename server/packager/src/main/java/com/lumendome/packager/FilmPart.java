package com.lumendome.packager;

import com.lumendome.media.BadInputException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** One of the equal stretches of time into which a film's encoding is split, counted from 1. */
public record FilmPart(int number, int count) {
  private static final Pattern TEXT = Pattern.compile("([0-9]{1,5})/([0-9]{1,5})");

  public FilmPart {
    if (number < 1 || number > count) {
      throw new BadInputException(
          "there is no part " + number + " of " + count + "; they count from 1");
    }
  }

  public static FilmPart parse(String text) {
    Matcher numbers = TEXT.matcher(text);
    if (!numbers.matches()) {
      throw new BadInputException("a part is written like 3/8, not '" + text + "'");
    }
    return new FilmPart(Integer.parseInt(numbers.group(1)), Integer.parseInt(numbers.group(2)));
  }

  int from(int seconds) {
    if (count > seconds) {
      throw new BadInputException("a film of " + seconds + " s cannot have " + count + " parts");
    }
    return (int) ((number - 1L) * seconds / count);
  }

  /** The last goes on to the end, which is known only once the film has been decoded. */
  int until(int seconds) {
    return number == count ? Integer.MAX_VALUE : new FilmPart(number + 1, count).from(seconds);
  }

  @Override
  public String toString() {
    return number + "/" + count;
  }
}
