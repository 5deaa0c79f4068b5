package com.lumendome.storefront;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lumendome.edge.viewings.archive.FoundViewings;
import com.lumendome.edge.viewings.archive.ViewingQuery;
import com.lumendome.edge.viewings.archive.ViewingQuery.Slice;
import com.lumendome.edge.viewings.archive.ViewingRecord;
import com.lumendome.host.Json;
import com.lumendome.media.Digest;
import com.lumendome.media.VideoCodec;
import com.lumendome.state.MemoryLog;
import com.lumendome.state.catalogue.CatalogueChange;
import com.lumendome.state.catalogue.CatalogueClient;
import com.lumendome.state.catalogue.FilmCoding;
import com.lumendome.state.catalogue.ShowCatalogue;
import com.lumendome.state.catalogue.ShowEntry;
import com.lumendome.state.catalogue.Song;
import com.lumendome.state.catalogue.Version;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.node.ObjectNode;

class ViewingReportsTest {
  private static final ViewingQuery ALL = new ViewingQuery("", "", 0, Long.MAX_VALUE);

  @Test
  void pagesHoldEveryViewingOnce() {
    List<ViewingRecord> held =
        IntStream.range(0, 1_000).mapToObj(n -> line("v" + n, 0, "[]", "NO")).toList();
    List<ViewingRecord> got = new ArrayList<>();
    int pages = 0;
    for (String next = Slice.ALL.toString(); next != null; pages++) {
      ViewingReports.Page page = ViewingReports.page(sites(held, 70), ALL.among(Slice.parse(next)));
      got.addAll(page.viewings());
      next = page.next();
    }

    assertThat(got).containsExactlyInAnyOrderElementsOf(held);
    assertThat(pages).isBetween(15, 64);
  }

  @Test
  void oneBusyViewerAddsFewPages() {
    List<ViewingRecord> held =
        IntStream.range(0, 1_000)
            .mapToObj(n -> line(n < 70 ? "foyer" : "v" + n, 0, "[]", "NO"))
            .toList();
    int pages = 0;
    for (String next = Slice.ALL.toString(); next != null && pages < 1_000; pages++) {
      next = ViewingReports.page(sites(held, 70), ALL.among(Slice.parse(next))).next();
    }

    assertThat(pages).isLessThan(100);
  }

  @Test
  void aViewerWhoseLinesFitNoPageHasEachPlayCountedOnce() {
    List<ViewingRecord> held =
        IntStream.range(0, 400)
            .mapToObj(n -> line(n < 200 ? "probe" : "v" + n, n % 10, "[[0,60]]", "NO"))
            .toList();
    SongPlays plays =
        new SongPlays(ShowEntry.unknown(Digest.ZERO.toString()), List.of(new Song("One", 0, 60)));
    // Each line lasts for one ms.
    ViewingReports.count(
        query ->
            sites(held.stream().filter(it -> it.started() >= query.sinceMs()).toList(), 70)
                .ask(query),
        ALL,
        plays);

    assertThat(plays.report().songs()).extracting(SongPlays.Count::plays).containsExactly(400L);
  }

  @Test
  void aViewingAtTheEndOfASpanBelongsToTheNext() {
    ViewingRecord onTheHour = line("ann", 5, "[[0,60]]", "NO");

    assertThat(new ViewingQuery("", "", 0, 5).matches(onTheHour)).isFalse();
    assertThat(new ViewingQuery("", "", 5, 6).matches(onTheHour)).isTrue();
  }

  @Test
  void aViewerWhoseLinesFitNoPageIsRefused() {
    List<ViewingRecord> held =
        IntStream.range(0, 3).mapToObj(n -> line("ann", n, "[]", "NO")).toList();

    assertThatThrownBy(() -> ViewingReports.page(sites(held, 2), new ViewingQuery("ann", "", 0, 9)))
        .hasMessageContaining("shorter span");
  }

  @Test
  void aPlayIsThirtySecondsOfASongOrHalfOfAShortOne() {
    SongPlays plays =
        new SongPlays(
            ShowEntry.unknown(Digest.ZERO.toString()),
            List.of(new Song("Long", 0, 300), new Song("Short", 300, 320)));
    plays.add(
        new FoundViewings(
            List.of(
                line("ann", 5, "[[0,10],[280,310]]", "NO"),
                line("bob", 5, "[[271,309]]", "SE"),
                line("cy", 5, "[[0,320]]", "SE"),
                line("early", 4, "[[0,320]]", "SE"),
                line("old", 5, "[]", "SE")),
            List.of()),
        5);

    assertThat(plays.report().songs())
        .containsExactly(
            new SongPlays.Count("Long", 0, 300, 2, 359, Map.of("NO", 1L, "SE", 1L)),
            new SongPlays.Count("Short", 300, 320, 2, 39, Map.of("NO", 1L, "SE", 1L)));
    assertThat(plays.report().uncounted()).isOne();
  }

  @Test
  void eachViewingOfASharedTwinCountsForOneVersion() {
    MemoryLog log = new MemoryLog();
    String twin = sell(log, "a", VideoCodec.AV1);
    String old = sell(log, "b", VideoCodec.H264);
    String newer = sell(log, "c", VideoCodec.H264);
    List<ViewingRecord> held =
        List.of(
            viewing("alone", twin, null),
            viewing("old", old, null),
            viewing("old in AV1", twin, old),
            viewing("new in AV1", twin, newer));
    Function<String, Stream<String>> viewersOf =
        id -> {
          Version version = log.part(ShowCatalogue.KIND).version(id).orElseThrow();
          return ViewingReports.page(ViewingReports.only(version, sites(held, 9)), ALL)
              .viewings()
              .stream()
              .map(ViewingRecord::viewer);
        };

    assertThat(viewersOf.apply(old)).containsExactlyInAnyOrder("old", "old in AV1");
    assertThat(viewersOf.apply(newer)).containsExactlyInAnyOrder("alone", "new in AV1");
  }

  private static String sell(MemoryLog log, String digit, VideoCodec codec) {
    String id = digit.repeat(64);
    FilmCoding film = new FilmCoding("film", codec);
    new CatalogueClient(log)
        .commit(
            new CatalogueChange.Sell(
                new CatalogueChange.Copy(id, "Encore", 9, 1, Instant.EPOCH, id, film), false));
    return id;
  }

  private static ViewingRecord viewing(String viewer, String cid, @Nullable String sold) {
    ObjectNode record = Json.MAPPER.valueToTree(line(viewer, 0, "[]", "NO"));
    return Json.MAPPER.treeToValue(record.put("cid", cid).put("sold", sold), ViewingRecord.class);
  }

  private static ViewingReports.Sites sites(List<ViewingRecord> held, int mostLines) {
    return query ->
        Optional.of(held.stream().filter(query::matches).toList())
            .filter(found -> found.size() <= mostLines)
            .map(found -> new FoundViewings(found, List.of()));
  }

  private static ViewingRecord line(String viewer, long started, String played, String country) {
    String json =
        """
        {"ts": 9, "started": %d, "site": "s1", "viewer": "%s", "cid": "%s", "title": "Encore",
         "sn": 1, "played_ms": 9000, "bsa": 0, "bsda": 0, "refusals": 0, "pt": 0, "end": "left",
         "played": %s, "country": "%s"}"""
            .formatted(started, viewer, Digest.ZERO, played, country);
    return Json.read(json.getBytes(UTF_8), ViewingRecord.class);
  }
}
