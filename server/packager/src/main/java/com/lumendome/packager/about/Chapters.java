package com.lumendome.packager.about;

import com.lumendome.state.catalogue.Song;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import tools.jackson.databind.JsonNode;

/** Makes a set list, whose songs never overlap, of a film's chapters, which may. */
final class Chapters {
  private record Chapter(String title, long fromS, long untilS) {
    /** It names a moment, and lasts until the next chapter. */
    boolean isMarker() {
      return untilS <= fromS;
    }

    /** As a chapter for a whole set does. */
    boolean holdsARowOf(List<Chapter> all) {
      List<Chapter> inside =
          all.stream()
              .filter(
                  it ->
                      !it.equals(this)
                          && it.fromS >= fromS
                          && it.fromS < untilS
                          && it.untilS <= untilS)
              .toList();
      return inside.stream()
          .anyMatch(it -> it.fromS < inside.getLast().fromS && it.untilS <= inside.getLast().fromS);
    }
  }

  private Chapters() {}

  /**
   * A chapter that overlaps the one before it begins where that ends.
   *
   * @param facts as ffprobe gives them
   * @param dropped hears of each chapter in the show's seconds that is no song
   */
  static List<Song> songs(JsonNode facts, int seconds, Consumer<String> dropped) {
    double startS = Math.max(0, facts.path("format").path("start_time").asDouble(0));
    List<Chapter> all =
        facts
            .path("chapters")
            .valueStream()
            .map(
                it ->
                    new Chapter(
                        it.path("tags")
                            .path("title")
                            .asString("")
                            .replaceAll("\\p{Cc}", " ")
                            .strip(),
                        Math.round(it.path("start_time").asDouble(0) - startS),
                        Math.round(it.path("end_time").asDouble(0) - startS)))
            .sorted(Comparator.comparingLong(Chapter::fromS))
            .toList();
    List<Song> songs = new ArrayList<>();
    for (int at = 0; at < all.size() && all.get(at).fromS < seconds; at++) {
      Chapter chapter = all.get(at);
      long nextS = at + 1 < all.size() ? all.get(at + 1).fromS : seconds;
      int fromS =
          Math.clamp(chapter.fromS, songs.isEmpty() ? 0 : songs.getLast().untilS(), seconds);
      int untilS = Math.clamp(chapter.isMarker() ? nextS : chapter.untilS, 0, seconds);
      String title = chapter.title.isEmpty() ? String.valueOf(songs.size() + 1) : chapter.title;
      if (chapter.holdsARowOf(all)) {
        dropped.accept("its chapter '" + title + "' is dropped: it lies over several others");
      } else if (fromS >= untilS) {
        dropped.accept("its chapter '" + title + "' is dropped: it has no second of its own");
      } else {
        songs.add(new Song(title, fromS, untilS));
      }
    }
    return songs;
  }
}
