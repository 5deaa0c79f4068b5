package com.lumendome.state.catalogue;

import com.lumendome.host.Json;
import com.lumendome.media.VideoCodec;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What a real show was encoded from, and in which codec.
 *
 * @param source a digest of the film, and of all options but the codec
 */
public record FilmCoding(String source, VideoCodec codec) {
  private static final Pattern TEXT = Pattern.compile("([0-9a-f]{64}) (H264|AV1)");

  public FilmCoding {
    Json.requirePresent(source, codec);
  }

  /** Empty if it is damaged. */
  public static Optional<FilmCoding> parse(String text) {
    return Optional.of(TEXT.matcher(text.strip()))
        .filter(Matcher::matches)
        .map(fields -> new FilmCoding(fields.group(1), VideoCodec.valueOf(fields.group(2))));
  }

  public String text() {
    return source + " " + codec + "\n";
  }
}
