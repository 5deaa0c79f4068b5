package com.lumendome.state.catalogue;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.host.Json;
import com.lumendome.media.BadInputException;

/** One entry of a set list. */
public record Song(String title, int fromS, int untilS) {
  public static final int MAX_TITLE_BYTES = 200;

  public Song {
    Json.requirePresent(title);
    if (title.isBlank()
        || title.getBytes(UTF_8).length > MAX_TITLE_BYTES
        || title.chars().anyMatch(Character::isISOControl)) {
      throw new BadInputException(
          "a song's title is 1 to "
              + MAX_TITLE_BYTES
              + " bytes of text, with no control characters");
    }
    if (fromS < 0 || untilS <= fromS) {
      throw new BadInputException("the song '" + title + "' must last at least a second");
    }
  }
}
