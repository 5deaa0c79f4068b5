package com.lumendome.origin.about;

import com.lumendome.media.BadInputException;
import com.lumendome.origin.about.SongLines.Entry;
import com.lumendome.state.catalogue.Song;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;

/**
 * A set list as text, with a song on each line. One with no end lasts until the next.
 *
 * <pre>
 * 0:00 Overture
 * 4:10-8:45 1979
 * </pre>
 */
public final class SetList {
  private SetList() {}

  /**
   * Of a show of so many seconds. Names the first line that cannot be read, or else is misplaced.
   */
  public static List<Song> parse(String text, int seconds) {
    List<Entry> entries = new ArrayList<>();
    List<String> lines = text.lines().toList();
    SongLines reader = new SongLines();
    for (int at = 0; at < lines.size(); at++) {
      String line = lines.get(at);
      int number = at + 1;
      onLine(number, () -> reader.read(number, line)).ifPresent(entries::add);
    }
    if (entries.isEmpty()) {
      throw new BadInputException("it has no songs");
    }
    List<Song> songs = new ArrayList<>();
    for (int at = 0; at < entries.size(); at++) {
      Entry entry = entries.get(at);
      int nextS =
          at + 1 < entries.size() ? Math.min(entries.get(at + 1).fromS(), seconds) : seconds;
      songs.add(onLine(entry.line(), () -> song(entry, nextS, seconds)));
    }
    return songs;
  }

  private static <T> T onLine(int number, Supplier<T> reading) {
    try {
      return reading.get();
    } catch (BadInputException e) {
      throw new BadInputException("line " + number + ": " + e.getMessage(), e);
    }
  }

  private static Song song(Entry entry, int nextS, int seconds) {
    int untilS = Objects.requireNonNullElse(entry.untilS(), nextS);
    if (entry.fromS() >= nextS || untilS > nextS) {
      throw new BadInputException(
          (nextS == seconds ? "the show ends at " : "the next song begins at ")
              + ShowTime.text(nextS));
    }
    return new Song(entry.title(), entry.fromS(), untilS);
  }

  public static String line(Song song) {
    return ShowTime.text(song.fromS()) + "-" + ShowTime.text(song.untilS()) + " " + song.title();
  }
}
