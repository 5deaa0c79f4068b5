package com.lumendome.origin.sales;

import com.lumendome.control.ControlView;
import com.lumendome.control.Format;
import com.lumendome.control.FormatGate;
import com.lumendome.keys.Terms;
import com.lumendome.keys.Ticket;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.lumendome.media.Excerpt;
import com.lumendome.media.range.ShowRange;
import com.lumendome.origin.storage.ShowList;
import com.lumendome.routing.AddressRanges;
import com.lumendome.state.catalogue.ShowEntry;
import com.lumendome.state.catalogue.ShowNotes;
import com.lumendome.state.catalogue.Song;
import com.lumendome.transport.http.HttpError;
import java.text.Normalizer;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Checks what an order adds to its tickets, or takes from them. */
record OrderTerms(TicketOffice.Order order, ShowList shows, ControlView log, AddressRanges table) {
  /** With the ticket's own. Each takes 200 characters of a ticket. */
  static final int MAX_CAMERAS = 8;

  /** Films that were started and stopped together may still round to different seconds. */
  private static final int MAX_LENGTH_GAP_S = 2;

  /** The show that is sold, and then its further cameras. */
  List<ShowEntry> cameras(ShowEntry first) {
    List<@Nullable String> named = Objects.requireNonNullElse(order.cameras(), List.of());
    if (named.size() >= MAX_CAMERAS) {
      throw new BadInputException(
          "a ticket has at most " + MAX_CAMERAS + " cameras, with its show");
    }
    List<ShowEntry> all = new ArrayList<>(List.of(first));
    for (String name : named) {
      String wanted = Objects.requireNonNullElse(name, "");
      ShowEntry camera =
          shows
              .find(wanted)
              .orElseThrow(
                  () ->
                      new BadInputException(
                          "the camera '" + Excerpt.of(wanted) + "' is no show's id or title"));
      if (all.stream().anyMatch(it -> it.id().equals(camera.id()))) {
        throw new BadInputException(
            "the camera '" + camera.title() + "' is named twice; the show itself is the first");
      }
      if (Math.abs(camera.seconds() - first.seconds()) > MAX_LENGTH_GAP_S) {
        throw new BadInputException(
            "cameras share one clock, but '%s' lasts %d s and '%s' %d s"
                .formatted(first.title(), first.seconds(), camera.title(), camera.seconds()));
      }
      all.add(camera);
    }
    return all;
  }

  /** {@code begins} is the first moment at which the tickets could be used. */
  Terms terms(List<ShowEntry> cameras, Instant begins) {
    Terms terms =
        new Terms(
            order.order() == null ? "" : Ticket.checkName("an order's number", order.order()),
            cameras.stream().skip(1).map(this::camera).toList(),
            range(cameras),
            ends(begins),
            countries());
    if (!terms.equals(Terms.NONE) && !log.has(Format.OF_0_7)) {
      throw new HttpError(
          409,
          String.valueOf(
              FormatGate.closedTo(
                      "a sale with cameras, a range, an end, countries or an order's number")
                  .getMessage()));
    }
    return terms;
  }

  private Terms.Camera camera(ShowEntry show) {
    return new Terms.Camera(
        Digest.parse(show.id()), shows.twinOf(show).map(twin -> Digest.parse(twin.id())));
  }

  private ShowRange range(List<ShowEntry> cameras) {
    IntSummaryStatistics lengths =
        cameras.stream().mapToInt(ShowEntry::seconds).summaryStatistics();
    int seconds = lengths.getMin();
    if (order.fromS() == null && order.untilS() == null && order.song() == null) {
      return seconds == lengths.getMax() ? ShowRange.WHOLE : new ShowRange(0, seconds);
    }
    if (order.showing() != null) {
      throw new BadInputException("a showing plays the whole show, so its tickets take no range");
    }
    if (order.song() != null) {
      Song song = song(cameras.getFirst(), order.song());
      return new ShowRange(song.fromS(), Math.min(song.untilS(), seconds));
    }
    int fromS = Objects.requireNonNullElse(order.fromS(), 0);
    int untilS = Objects.requireNonNullElse(order.untilS(), seconds);
    if (fromS >= seconds || untilS > seconds) {
      throw new BadInputException(
          "the range must lie within the show, which lasts " + seconds + " s");
    }
    return new ShowRange(fromS, untilS);
  }

  private Song song(ShowEntry show, String title) {
    if (order.fromS() != null || order.untilS() != null) {
      throw new BadInputException("a song has its own range; leave out from_s and until_s");
    }
    // Keyboards and editors compose accents in different ways.
    String wanted = Normalizer.normalize(title, Normalizer.Form.NFC);
    List<Song> found =
        log.part(ShowNotes.KIND).of(show.id()).songs().stream()
            .filter(it -> Normalizer.normalize(it.title(), Normalizer.Form.NFC).equals(wanted))
            .toList();
    if (found.size() != 1) {
      throw new BadInputException(
          "the set list has %d songs called '%s'; see 'lumen about', or give from_s and until_s"
              .formatted(found.size(), Excerpt.of(title)));
    }
    return found.getFirst();
  }

  private Optional<Instant> ends(Instant begins) {
    Optional<Instant> ends =
        Optional.ofNullable(order.ends()).map(it -> it.truncatedTo(ChronoUnit.SECONDS));
    if (ends.filter(it -> !it.isAfter(begins)).isPresent()) {
      throw new BadInputException(
          "those tickets would end at " + ends.get() + ", before they open");
    }
    return ends;
  }

  private List<String> countries() {
    List<@Nullable String> named = order.countries();
    if (named == null) {
      return List.of();
    }
    if (named.isEmpty()) {
      throw new BadInputException("name at least one country, or leave 'countries' out");
    }
    List<String> codes =
        named.stream()
            .map(it -> AddressRanges.checkCountry(Objects.requireNonNullElse(it, "")))
            .distinct()
            .toList();
    if (!table.hasCountries()) {
      throw new BadInputException(
          "a sale by country needs countries in the table that address_ranges names; see docs/tasks/tickets.md");
    }
    return codes;
  }
}
