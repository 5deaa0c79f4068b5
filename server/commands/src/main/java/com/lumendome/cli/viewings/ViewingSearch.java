package com.lumendome.cli.viewings;

import com.lumendome.control.LogUnavailableException;
import com.lumendome.edge.viewings.archive.FoundViewings;
import com.lumendome.edge.viewings.archive.ViewingRecord;
import com.lumendome.state.catalogue.CatalogueClient;
import com.lumendome.state.catalogue.ShowEntry;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Finds the viewings of what an operator means by a show: a title, an id or its first digits. */
record ViewingSearch(Function<String, FoundViewings> sites, CatalogueClient catalogue) {
  /** The tables print eight digits. */
  private static final Pattern ID = Pattern.compile("[0-9a-fA-F]{8,64}");

  private static final int WHOLE_ID = 64;

  /** Sites match a title themselves, which covers both codecs. It may look like an id. */
  FoundViewings of(String show) {
    FoundViewings found = sites.apply(show);
    if (ID.matcher(show).matches()) {
      try {
        List<String> ids = List.of(show);
        if (show.length() < WHOLE_ID) {
          FoundViewings all = sites.apply("");
          found = found.and(new FoundViewings(List.of(), all.failures()));
          ids = idsStartingWith(show.toLowerCase(Locale.ROOT), all.records());
        }
        found =
            ids.stream()
                .filter(id -> !id.equalsIgnoreCase(show))
                .map(sites)
                .reduce(found, FoundViewings::and);
        found =
            ids.stream()
                .flatMap(
                    id ->
                        catalogue
                            .version(id)
                            .filter(it -> it.show().id().equalsIgnoreCase(id))
                            .stream())
                .flatMap(version -> version.soldUnder().stream().skip(1))
                .map(twin -> sites.apply(twin).soldAs(twin))
                .reduce(found, FoundViewings::and);
        for (String twin :
            ids.stream()
                .flatMap(id -> catalogue.resolve(id).formerTwins().stream())
                .map(ShowEntry::id)
                .toList()) {
          if (!sites.apply(twin).records().isEmpty()) {
            found =
                found.and(
                    new FoundViewings(
                        List.of(),
                        List.of("those of the AV1 show " + twin + " may be of this version")));
          }
        }
      } catch (LogUnavailableException e) {
        String why = "the catalogue cannot say which shows this id stands for: " + e.getMessage();
        return found.and(new FoundViewings(List.of(), List.of(why)));
      }
    }
    return found;
  }

  /** Among the shows that were watched, and their titles' other versions. */
  private List<String> idsStartingWith(String digits, List<ViewingRecord> watched) {
    Stream<String> versions =
        watched.stream()
            .map(ViewingRecord::title)
            .distinct()
            .flatMap(title -> catalogue.named(title).stream())
            .map(ShowEntry::id);
    return Stream.concat(watched.stream().map(ViewingRecord::cid), versions)
        .filter(id -> id.startsWith(digits))
        .distinct()
        .toList();
  }
}
