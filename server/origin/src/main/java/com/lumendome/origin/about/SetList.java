package com.lumendome.origin.about;

import com.lumendome.media.BadInputException;
import com.lumendome.state.catalogue.Song;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A set list as text, with a song on each line. One with no end lasts until the next.
 *
 * <pre>
 * 0:00 Overture
 * 4:10-8:45 1979
 * </pre>
 */
public final class SetList {
  private static final Pattern LINE =
      Pattern.compile(
          "(TIME)(?:(?:\\h*[-–—]\\h*|\\t)(TIME))?\\h+(?:[-–—]\\h+)?(.+)"
              .replace("TIME", "(?=[0-9]+:)" + ShowTime.PATTERN));

  private SetList() {}

  /** Of a show of so many seconds. */
  public static List<Song> parse(String text, int seconds) {
    List<String> lines = text.lines().map(String::strip).toList();
    List<Song> songs = new ArrayList<>();
    int nextS = seconds;
    for (int at = lines.size() - 1; at >= 0; at--) {
      if (!lines.get(at).isEmpty() && !lines.get(at).startsWith("#")) {
        try {
          songs.addFirst(song(lines.get(at), nextS, seconds));
        } catch (BadInputException e) {
          throw new BadInputException("line " + (at + 1) + ": " + e.getMessage(), e);
        }
        nextS = songs.getFirst().fromS();
      }
    }
    if (songs.isEmpty()) {
      throw new BadInputException("it has no songs");
    }
    return songs;
  }

  private static Song song(String line, int nextS, int seconds) {
    Matcher fields = LINE.matcher(line);
    if (!fields.matches()) {
      throw new BadInputException("a song is like '4:10 Title' or '4:10-8:45 Title'");
    }
    int fromS = ShowTime.parse(fields.group(1));
    int untilS = fields.group(2) == null ? nextS : ShowTime.parse(fields.group(2));
    if (fromS >= nextS || untilS > nextS) {
      throw new BadInputException(
          (nextS == seconds ? "the show ends at " : "the next song begins at ")
              + ShowTime.text(nextS));
    }
    return new Song(fields.group(3), fromS, untilS);
  }

  public static String line(Song song) {
    return ShowTime.text(song.fromS()) + "-" + ShowTime.text(song.untilS()) + " " + song.title();
  }
}
