package com.lumendome.edge.server.shows;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.lumendome.edge.cache.machine.placement.Placer;
import com.lumendome.media.Digest;
import com.lumendome.media.VideoCodec;
import com.lumendome.node.catalogue.CatalogueChange;
import com.lumendome.node.catalogue.CatalogueClient;
import com.lumendome.node.catalogue.FilmCoding;
import com.lumendome.node.config.Address;
import com.lumendome.node.config.Member;
import com.lumendome.node.config.Role;
import com.lumendome.node.config.SiteSpec;
import com.lumendome.node.control.MemoryLog;
import com.lumendome.node.placement.OrderLabels;
import com.lumendome.node.placement.PlacementState;
import com.lumendome.node.placement.WarmOrder;
import com.lumendome.node.showings.Showing;
import com.lumendome.node.showings.Showings;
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
    return SitePlacement.schedule(log, edge, edge, atMs, atMs).at(atMs);
  }

  @Test
  void anOrderHoldsAtItsSitesFromItsTimeUntilItIsOverOrCancelled() {
    WarmOrder order =
        new WarmOrder(
            gala.toString(),
            List.of("s1"),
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

    PlacementState.cancel(log, gala.toString()).join().orThrow();
    assertThat(orders("s1", 1)).isEmpty();
  }

  @Test
  void anOrderForASiteHoldsAtAMachineThatJoinsItLater() {
    Address address = Address.parse("127.0.0.1:7000");
    SiteSpec oslo = new SiteSpec(new Member("oslo", Role.EDGE, address), address, 100, List.of());
    WarmOrder order =
        new WarmOrder(
            gala.toString(), OrderLabels.ofEdges(List.of(oslo)), NOW_MS, 0, NOW_MS, 0, false);
    PlacementState.order(log, order).join().orThrow();

    assertThat(SitePlacement.schedule(log, "new", "oslo", NOW_MS, NOW_MS).at(NOW_MS))
        .containsExactly(order);
    assertThat(SitePlacement.schedule(log, "new", "rome", NOW_MS, NOW_MS).at(NOW_MS)).isEmpty();
  }

  @Test
  void aShowingOfAFilmThatWasOnlyInAv1IsPlacedInBothCodecs() {
    String av1 = publishFilm(VideoCodec.AV1).toString();
    Showing showing = new Showing("premiere", av1, NOW_MS + HOUR_MS, "origin1", 600, false);
    Showings.schedule(log, showing, Instant.ofEpochMilli(NOW_MS)).join().orThrow();
    String h264 = publishFilm(VideoCodec.H264).toString();

    assertThat(orders("any", 0)).extracting(WarmOrder::show).containsExactlyInAnyOrder(av1, h264);
  }

  @Test
  void aShowingIsPlacedEverywhereFromTheDayBefore() {
    Showing showing =
        new Showing("premiere", gala.toString(), NOW_MS + 30 * HOUR_MS, "origin1", 600, false);
    Showings.schedule(log, showing, Instant.ofEpochMilli(NOW_MS)).join().orThrow();

    assertThat(orders("any", 5)).isEmpty();
    assertThat(orders("any", 6))
        .extracting(WarmOrder::show, WarmOrder::byMs)
        .containsExactly(tuple(gala.toString(), showing.startMs()));
    assertThat(orders("any", 31)).isEmpty();
  }

  @Test
  void whatWasWatchedWeeksAgoGivesWayToWhatIsWatchedNow() throws IOException {
    PlacementState.report(log, Map.of(gala, 100_000L, encore, 500L), NOW_MS).join().orThrow();
    assertThat(SitePlacement.catalogue(log))
        .extracting(Placer.Listed::show, Placer.Listed::popular)
        .containsExactly(tuple(gala, true), tuple(encore, false));

    for (int day = 1; day <= 14; day++) {
      PlacementState.report(log, Map.of(encore, 2_000L), NOW_MS + day * 24L * HOUR_MS)
          .join()
          .orThrow();
    }
    assertThat(SitePlacement.catalogue(log))
        .extracting(Placer.Listed::show, Placer.Listed::popular)
        .containsExactly(tuple(encore, true), tuple(gala, false));
  }

  @Test
  void aSnapshotKeepsOrdersAndPopularity() throws IOException {
    PlacementState.order(log, new WarmOrder(gala.toString(), List.of(), NOW_MS, 0, NOW_MS, 0, true))
        .join()
        .orThrow();
    PlacementState.report(log, Map.of(encore, 500L), NOW_MS).join().orThrow();
    PlacementState saved = log.part(PlacementState.KIND);
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    saved.save(new DataOutputStream(bytes));

    PlacementState loaded = new PlacementState();
    loaded.load(new DataInputStream(new ByteArrayInputStream(bytes.toByteArray())));

    assertThat(loaded.orders()).hasSize(1).isEqualTo(saved.orders());
    assertThat(loaded.watched()).hasSize(1).isEqualTo(saved.watched());
  }
}
