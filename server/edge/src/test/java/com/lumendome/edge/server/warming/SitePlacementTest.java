package com.lumendome.edge.server.warming;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import com.lumendome.control.Format;
import com.lumendome.control.FormatGate;
import com.lumendome.edge.cache.machine.port.ListedShow;
import com.lumendome.media.Digest;
import com.lumendome.media.VideoCodec;
import com.lumendome.state.MemoryLog;
import com.lumendome.state.access.AccessChange;
import com.lumendome.state.access.KeyUse;
import com.lumendome.state.catalogue.CatalogueChange;
import com.lumendome.state.catalogue.CatalogueClient;
import com.lumendome.state.catalogue.FilmCoding;
import com.lumendome.state.catalogue.Showing;
import com.lumendome.state.catalogue.Showings;
import com.lumendome.state.placement.PlacementState;
import com.lumendome.state.placement.WarmOrder;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class SitePlacementTest {
  private static final long HOUR_MS = 3_600_000;
  private static final long NOW_MS = 1_000 * HOUR_MS;

  private final MemoryLog log = new MemoryLog();
  private final Digest gala = publish("gala");
  private final Digest encore = publish("encore");

  private Digest publish(String title) {
    return publish(title, Digest.of(new byte[title.length()]), null);
  }

  private Digest publishFilm(VideoCodec codec) {
    FilmCoding film = new FilmCoding(Digest.ZERO.toString(), codec);
    return publish("film", Digest.of(film.text().getBytes(UTF_8)), film);
  }

  private Digest publish(String title, Digest id, @Nullable FilmCoding film) {
    new CatalogueClient(log)
        .commit(
            new CatalogueChange.Publish(
                new CatalogueChange.Copy(
                    id.toString(), title, 100, 1, Instant.EPOCH, id.toString(), film),
                false));
    return id;
  }

  private List<WarmOrder> orders(String edge, int afterHours) {
    long atMs = NOW_MS + afterHours * HOUR_MS;
    return orders(log, edge, edge, atMs);
  }

  private static List<WarmOrder> orders(MemoryLog log, String edge, String site, long atMs) {
    return WarmSchedule.of(log, log.part(PlacementState.KIND).orders(), edge, site, atMs, atMs)
        .at(atMs)
        .stream()
        .map(WarmSchedule.Claim::order)
        .distinct()
        .toList();
  }

  @Test
  void anOrderHoldsAtItsSitesFromItsTimeUntilItIsOverOrCancelled() {
    WarmOrder order =
        new WarmOrder(
            List.of(gala.toString()),
            List.of("s1"),
            List.of(),
            NOW_MS,
            NOW_MS + HOUR_MS,
            NOW_MS + 2 * HOUR_MS,
            50,
            false);
    PlacementState.order(log, order).join().orThrow();

    assertThat(orders("s1", 0)).isEmpty();
    assertThat(orders("s1", 1)).containsExactly(order);
    assertThat(orders("s2", 1)).isEmpty();
    assertThat(orders("s1", 14)).containsExactly(order);
    assertThat(orders("s1", 15)).isEmpty();

    PlacementState.cancel(log, gala.toString(), null).join().orThrow();
    assertThat(orders("s1", 1)).isEmpty();
  }

  @Test
  void anOrderForASiteHoldsAtAMachineThatJoinsItLater() {
    WarmOrder order =
        new WarmOrder(
            List.of(gala.toString()),
            List.of("oslo"),
            List.of("oslo"),
            NOW_MS,
            0,
            NOW_MS,
            0,
            false);
    PlacementState.order(log, order).join().orThrow();

    assertThat(orders(log, "new", "oslo", NOW_MS)).containsExactly(order);
    assertThat(orders(log, "new", "rome", NOW_MS)).isEmpty();
  }

  @Test
  void aShowingOfAFilmThatWasOnlyInAv1IsPlacedInBothCodecs() {
    String av1 = publishFilm(VideoCodec.AV1).toString();
    Showing showing = new Showing("premiere", av1, NOW_MS + HOUR_MS, "origin1", 600, false);
    Showings.schedule(log, showing, Instant.ofEpochMilli(NOW_MS)).join().orThrow();
    String h264 = publishFilm(VideoCodec.H264).toString();

    assertThat(orders("any", 0))
        .flatExtracting(WarmOrder::shows)
        .containsExactlyInAnyOrder(av1, h264);
  }

  @Test
  void aShowingIsPlacedEverywhereFromTheDayBefore() {
    Showing showing =
        new Showing("premiere", gala.toString(), NOW_MS + 30 * HOUR_MS, "origin1", 600, false);
    Showings.schedule(log, showing, Instant.ofEpochMilli(NOW_MS)).join().orThrow();

    assertThat(orders("any", 5)).isEmpty();
    assertThat(orders("any", 6))
        .extracting(WarmOrder::shows, WarmOrder::byMs)
        .containsExactly(tuple(List.of(gala.toString()), showing.startMs()));
    assertThat(orders("any", 31)).isEmpty();
  }

  @Test
  void whatWasWatchedWeeksAgoGivesWayToWhatIsWatchedNow() throws IOException {
    PlacementState.report(log, Map.of(gala, 100_000L, encore, 500L), NOW_MS).join().orThrow();
    assertThat(SitePlacement.catalogue(log, Instant.EPOCH))
        .extracting(ListedShow::show, ListedShow::popular)
        .containsExactly(tuple(gala, true), tuple(encore, false));

    for (int day = 1; day <= 14; day++) {
      PlacementState.report(log, Map.of(encore, 2_000L), NOW_MS + day * 24L * HOUR_MS)
          .join()
          .orThrow();
    }
    assertThat(SitePlacement.catalogue(log, Instant.EPOCH))
        .extracting(ListedShow::show, ListedShow::popular)
        .containsExactly(tuple(encore, true), tuple(gala, false));
  }

  @Test
  void aReplacedVersionIsMirroredUntilItsLastTicketEnds() {
    Digest newer = publish("gala", Digest.of(new byte[] {7}), null);
    new AccessChange.Sales(Map.of(gala.toString(), new KeyUse("", 100)), 1)
        .proposeTo(log)
        .join()
        .orThrow();

    assertThat(SitePlacement.catalogue(log, Instant.ofEpochSecond(99)))
        .extracting(ListedShow::show)
        .containsExactlyInAnyOrder(newer, encore, gala);
    assertThat(SitePlacement.catalogue(log, Instant.ofEpochSecond(100)))
        .extracting(ListedShow::show)
        .containsExactlyInAnyOrder(newer, encore);
  }

  @Test
  void aSnapshotKeepsOrdersAndPopularity() throws IOException {
    PlacementState.order(
            log,
            new WarmOrder(
                List.of(gala.toString()), List.of(), List.of(), NOW_MS, 0, NOW_MS, 0, true))
        .join()
        .orThrow();
    PlacementState.report(log, Map.of(encore, 500L), NOW_MS).join().orThrow();
    PlacementState saved = log.part(PlacementState.KIND);
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    saved.save(new DataOutputStream(bytes));

    PlacementState loaded = new PlacementState(log);
    loaded.load(new DataInputStream(new ByteArrayInputStream(bytes.toByteArray())));

    assertThat(loaded.orders()).hasSize(1).isEqualTo(saved.orders());
    assertThat(loaded.watched()).hasSize(1).isEqualTo(saved.watched());
  }

  @Test
  void theOrdersOfTheLastReleaseHoldBeforeTheGateAndAfterIt() {
    MemoryLog old = new MemoryLog().beginIn(Format.OF_0_6);
    for (String edges :
        List.of("\"*\",\"s1\",\"times:/2027\"", "\"s2\",\"site:oslo\",\"with:" + gala + "\"")) {
      String change =
          """
          {"order":{"show":"%s","edges":[%s],"given_ms":%d,"from_ms":0,"by_ms":%3$d,"mbps":5.0,"replace":true},"cancel":null,"watched":null,"now_ms":%3$d}
          """
              .formatted(gala, edges, NOW_MS);
      old.propose(PlacementState.KIND, change.getBytes(UTF_8)).join().orThrow();
    }
    List<String> shows = List.of(gala.toString());
    WarmOrder forAll = new WarmOrder(shows, List.of(), List.of(), NOW_MS, 0, NOW_MS, 5, true);
    WarmOrder forOslo =
        new WarmOrder(shows, List.of("s2"), List.of("oslo"), NOW_MS, 0, NOW_MS, 5, true);

    assertThat(orders(old, "new", "oslo", NOW_MS)).containsExactly(forAll, forOslo);
    assertThatThrownBy(() -> PlacementState.order(old, forAll).join().orThrow())
        .hasMessageContaining("upgrade finish");
    FormatGate.pass(old).join().orThrow();

    assertThat(orders(old, "new", "oslo", NOW_MS)).containsExactly(forAll, forOslo);
    assertThat(orders(old, "s3", "s3", NOW_MS)).containsExactly(forAll);
  }
}
