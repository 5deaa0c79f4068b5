package com.lumendome.cli.shows;

import com.lumendome.media.Excerpt;
import com.lumendome.origin.storage.FolderStorage.Show;
import com.lumendome.state.catalogue.FilmCoding;
import com.lumendome.tickets.AccessClient;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A version that a newer one of its title has replaced, and that still has tickets. A ticket names
 * its version, since the player checks every tile against that.
 *
 * @param until no ticket of it expires later
 */
record SoldVersion(String id, String title, Instant until) {
  /** Another release or machine may make it again, under a new id. */
  private record Encoding(String title, @Nullable FilmCoding film) {}

  static List<SoldVersion> among(List<Show> newestFirst, AccessClient.Survey survey) {
    Instant now = survey.originTime().orElseGet(Instant::now);
    Map<String, String> newest = new HashMap<>();
    Set<Encoding> encodings = new HashSet<>();
    List<SoldVersion> sold = new ArrayList<>();
    for (Show show : newestFirst) {
      Instant until = Instant.ofEpochSecond(survey.lastExpiryS(show.id()));
      // One film in two codecs is one version.
      String version = show.film() == null ? show.id() : show.film().source();
      boolean isNewest =
          newest.computeIfAbsent(show.title(), _ -> version).equals(version)
              && encodings.add(new Encoding(show.title(), show.film()));
      if (!isNewest && until.isAfter(now)) {
        sold.add(new SoldVersion(show.id(), show.title(), until));
      }
    }
    return sold;
  }

  String notice() {
    return "tickets that were sold for '%s' play its earlier version %s, until %s at the latest. To move their holders, sell them new ones and unpublish that id"
        .formatted(Excerpt.of(title), id, until);
  }
}
