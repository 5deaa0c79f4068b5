package com.lumendome.system.video;

import static com.lumendome.system.cluster.InProcessCluster.soon;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lumendome.cli.shows.Takedown;
import com.lumendome.control.Outcome;
import com.lumendome.control.client.ControlClient;
import com.lumendome.edge.viewings.archive.ViewingRecord;
import com.lumendome.host.Json;
import com.lumendome.media.Digest;
import com.lumendome.media.Pose;
import com.lumendome.media.TraceChunk;
import com.lumendome.media.VideoCodec;
import com.lumendome.origin.publishing.Publisher;
import com.lumendome.state.catalogue.CatalogueChange;
import com.lumendome.state.catalogue.CatalogueClient;
import com.lumendome.state.catalogue.FilmCoding;
import com.lumendome.state.catalogue.ShowEntry;
import com.lumendome.system.cluster.InProcessCluster;
import com.lumendome.system.traces.RestoredCrowdMapsTest;
import com.lumendome.traces.server.TraceServer;
import com.lumendome.traces.wire.Entry;
import com.lumendome.transport.client.OperatorClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Commands that are given the H.264 id of a film that is also in AV1. */
class WholeFilmTest {
  private static final String SOURCE = "f".repeat(64);

  @TempDir Path folder;
  private InProcessCluster club;
  private String h264;
  private String av1;

  @BeforeEach
  void publishBoth() throws IOException {
    club = new InProcessCluster(folder, 1);
    club.start("registrar1", "registrar2", "registrar3", "origin1");
    h264 = store(1, VideoCodec.H264);
    av1 = store(2, VideoCodec.AV1);
  }

  @AfterEach
  void stopAll() {
    club.close();
  }

  @Test
  void anUnpublishingTakesTheTwinDownToo() {
    club.lumen(0, "unpublish", h264);

    assertThat(List.of(listing(h264), listing(av1))).allMatch(ShowEntry::unpublished);
  }

  @Test
  void theTwinStaysForAnotherVersionOfItsFilmAndCanGoAlone() throws IOException {
    String newer = store(3, VideoCodec.H264);

    club.lumen(0, "unpublish", h264);
    assertThat(listing(av1).sellable()).isTrue();
    club.lumen(0, "unpublish", av1);
    assertThat(listing(newer).sellable()).isTrue();
  }

  @Test
  void aShowWithAComingShowingStaysUntilThatIsCancelled() {
    soon(() -> club.lumen(0, "ticket", "encore", "ann"));
    club.lumen(0, "showing schedule", "encore", "--name=gala", "--in-s=500");

    assertThat(club.lumen(2, "unpublish", h264)).contains("gala");
    assertThat(listing(h264).sellable()).isTrue();
    club.lumen(0, "showing cancel", "gala");
    club.lumen(0, "unpublish", h264);
  }

  @Test
  void soItDoesWhileTheStorageIsDown() throws IOException {
    soon(() -> club.lumen(0, "ticket", "encore", "ann"));
    club.lumen(0, "showing schedule", "encore", "--name=gala", "--in-s=500");
    Path shows = club.cluster().settings().shows();
    Files.move(shows, folder.resolve("away"));
    Files.createSymbolicLink(shows, folder.resolve("not-mounted"));

    assertThat(club.lumen(2, "unpublish", h264)).contains("gala");
    assertThat(listing(h264).sellable()).isTrue();
  }

  @Test
  void andWhileEveryOriginIsDown() {
    soon(() -> club.lumen(0, "ticket", "encore", "ann"));
    club.lumen(0, "showing schedule", "encore", "--name=gala", "--in-s=500");
    club.stop("origin1");

    assertThat(club.lumen(2, "unpublish", h264)).contains("gala");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aShowingThatIsScheduledMeanwhileHoldsUpOnlyItsOwnVersion(boolean isOwn) throws IOException {
    String shown = isOwn ? h264 : store(3, VideoCodec.H264, "e".repeat(64));
    soon(() -> club.lumen(0, "ticket", "encore", "ann"));

    try (ControlClient log = new ControlClient(club.cluster())) {
      Takedown planned = new Takedown(h264, new CatalogueClient(log).resolve(h264).toUnpublish());
      CatalogueChange change = planned.change(List.of(), Instant.now());
      club.lumen(0, "showing schedule", shown, "--name=gala", "--in-s=500");

      Outcome outcome = change.proposeTo(log).join();

      if (isOwn) {
        assertThatThrownBy(outcome::orThrow).hasMessageContaining("are not over: gala");
      } else {
        outcome.orThrow();
      }
    }

    assertThat(listing(h264).sellable()).isEqualTo(isOwn);
  }

  @ParameterizedTest
  @CsvSource({"500, 2", "5000, 0"})
  void theTwinOfAShowingCanGoAloneUntilItsLobbyOpens(int inS, int status) {
    soon(() -> club.lumen(0, "ticket", "encore", "ann"));
    club.lumen(0, "showing schedule", "encore", "--name=gala", "--in-s=" + inS);

    club.lumen(status, "unpublish", av1);

    assertThat(listing(av1).unpublished()).isEqualTo(status == 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWarmingCoversBothShowsOfAnEarlierTicket(boolean isSameFilm) throws IOException {
    soon(() -> club.lumen(0, "ticket", "encore", "ann"));
    String source = isSameFilm ? SOURCE : "e".repeat(64);
    String newer = store(3, VideoCodec.H264, source);
    String newerTwin = store(4, VideoCodec.AV1, source);

    assertThat(club.lumen(0, "warm", "encore", "--no-wait"))
        .contains(
            Stream.of(newer, newerTwin, h264, av1).map(id -> "will warm show " + id).toList());
  }

  @Test
  void aSaleByAnH264IdIsNotForAnotherEncodingOfItsFilm() throws IOException {
    store(3, VideoCodec.H264);
    soon(() -> club.lumen(0, "ticket", "encore", "ann"));

    String ticket = club.lumen(0, "ticket", h264, "ann").replaceAll("(?s).*\\s", "");

    assertThat(Base64.getUrlDecoder().decode(ticket.split("\\.", -1)[1]))
        .asString(UTF_8)
        .contains(h264);
  }

  @Test
  void aDeleteCoversTheTwinAlsoOnceThatIsUnpublished() throws IOException {
    club.start("traces1", "traces2", "traces3");
    club.lumen(0, "unpublish", av1);

    soon(() -> assertThat(club.lumen(0, "traces delete", "--show", h264)).contains(h264, av1));
    assertThat(club.lumen(0, "traces delete", "--viewer=ann", "--show", h264)).contains(h264, av1);
    assertThat(club.lumen(0, "traces delete", "--show", av1)).doesNotContain(h264);
    club.stop("registrar1", "registrar2");
    assertThat(club.lumen(3, "traces delete", "--viewer=ann", "--show", h264))
        .contains("nothing was deleted");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDeleteNamesAndKeepsATwinThatMayBeAnotherVersions(boolean retagged) throws IOException {
    if (retagged) {
      club.lumen(0, "unpublish", av1);
      store(1, VideoCodec.H264, "e".repeat(64));
    } else {
      store(3, VideoCodec.H264);
    }
    club.start("traces1", "traces2", "traces3");
    byte[] chunk = new TraceChunk(7, 0, List.of(new TraceChunk.Sample(0, Pose.FRONT))).encode();
    try (OperatorClient operator = new OperatorClient(club.cluster(), Duration.ofSeconds(30))) {
      soon(
          () ->
              operator.call(
                  "traces1",
                  "POST",
                  TraceServer.RESTORE_PATH,
                  new Entry.Chunk(Digest.parse(av1), "ann", chunk).encode()));
    }

    soon(
        () ->
            assertThat(club.lumen(3, "traces delete", "--show", h264))
                .contains("the AV1 show " + av1));
    assertThat(club.lumen(0, "traces delete", "--show", av1)).contains("Deleted 1 chunks");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSharedTwinsOldTracesGoWithItsLastVersion(boolean ofOneViewer) throws IOException {
    String second = store(3, VideoCodec.H264);
    String third = store(4, VideoCodec.H264);
    club.start("traces1", "traces2", "traces3");
    RestoredCrowdMapsTest.save(club, Digest.parse(av1), "ann", 0);
    RestoredCrowdMapsTest.save(club, Digest.parse(av1), "bob", 0);
    BiFunction<Integer, String, String> delete =
        (status, id) ->
            ofOneViewer
                ? club.lumen(status, "traces delete", "--viewer=ann", "--show", id)
                : club.lumen(status, "traces delete", "--show", id);

    assertThat(delete.apply(3, h264)).contains(second, third).doesNotContain("Deleted 1");
    assertThat(delete.apply(3, third)).contains(second).doesNotContain(h264, "Deleted 1");
    assertThat(delete.apply(0, second))
        .containsPattern("Deleted %s chunks of .*show %s".formatted(ofOneViewer ? 1 : 2, av1));
  }

  @Test
  void aViewersDeleteOfOneVersionSparesAndNamesItsOldViewingOfASharedTwin() throws IOException {
    String second = store(3, VideoCodec.H264);
    recordOldViewingOfTheTwin();

    assertThat(club.lumen(3, "traces delete", "--viewer=ann", "--show", h264)).contains(second);
    assertThat(club.lumen(0, "viewings", "--json", "--show", second)).contains("ann");
    club.lumen(0, "traces delete", "--viewer=bob", "--show", h264);
    club.lumen(0, "traces delete", "--viewer=ann", "--show", second);
    soon(() -> assertThat(club.lumen(0, "viewings", "--json")).doesNotContain("ann"));
  }

  @Test
  void aDeleteStillTakesTheTwinOfAFilmThatWasRetagged() throws IOException {
    club.lumen(0, "unpublish", av1);
    var retagged =
        new CatalogueChange.Copy(
            h264,
            "encore",
            2,
            0.01,
            Instant.now(),
            h264,
            new FilmCoding("e".repeat(64), VideoCodec.H264));
    try (ControlClient log = new ControlClient(club.cluster())) {
      new CatalogueClient(log).commit(new CatalogueChange.Sell(retagged, false));
    }
    club.start("traces1", "traces2", "traces3");
    RestoredCrowdMapsTest.save(club, Digest.parse(av1), "ann", 0);

    soon(
        () ->
            assertThat(club.lumen(0, "traces delete", "--show", h264))
                .contains("Deleted 1 chunks of show " + av1));
  }

  @Test
  void theTwinsViewingsAreFoundByTheIdOrItsFirstDigitsAndJsonHasAllDays() throws IOException {
    recordOldViewingOfTheTwin();

    for (String show : List.of(h264, h264.substring(0, 8), av1.substring(0, 8))) {
      assertThat(club.lumen(0, "viewings", "--json", "--since=7d", "--show", show))
          .containsOnlyOnce("ann");
    }
    assertThat(club.lumen(0, "viewings", "--json")).contains("ann");
  }

  private void recordOldViewingOfTheTwin() throws IOException {
    Instant then = Instant.now().minus(Duration.ofDays(3));
    ViewingRecord viewing =
        new ViewingRecord(
            then.toEpochMilli(),
            then.toEpochMilli(),
            "s1",
            "ann",
            av1,
            "encore",
            "sid",
            1,
            0,
            0,
            0,
            0,
            null,
            null,
            0,
            0,
            0,
            null,
            "left",
            null,
            null,
            null,
            null,
            null,
            List.of(),
            null,
            null,
            Map.of(),
            List.of(),
            null,
            null,
            List.of(),
            null);
    Path records = Files.createDirectories(club.cluster().dataFolder("s1").resolve("viewings"));
    Files.write(
        records.resolve(LocalDate.ofInstant(then, ZoneOffset.UTC) + "-000001.jsonl"),
        Json.write(viewing));
    club.start("traces1", "traces2", "traces3", "s1");

    soon(() -> assertThat(club.lumen(0, "viewings", "--viewer=ann")).contains("encore"));
  }

  /** A synthetic show stands in, of which only the catalogue thinks that it is a film. */
  private String store(int seed, VideoCodec codec) throws IOException {
    return store(seed, codec, SOURCE);
  }

  private String store(int seed, VideoCodec codec, String source) throws IOException {
    String id =
        new Publisher(club.cluster().settings().shows())
            .publish("encore", seed, 2, 0.01, _ -> {})
            .id()
            .toString();
    soon(() -> assertThat(club.lumen(0, "shows")).contains(id));
    soon(() -> assertThat(listing(id).sellable()).isTrue());
    CatalogueChange.Copy copy =
        new CatalogueChange.Copy(
            id, "encore", 2, 0.01, Instant.now(), id, new FilmCoding(source, codec));
    try (ControlClient log = new ControlClient(club.cluster())) {
      new CatalogueClient(log).commit(new CatalogueChange.Publish(copy, false));
    }
    return id;
  }

  private ShowEntry listing(String id) {
    try (ControlClient log = new ControlClient(club.cluster())) {
      return new CatalogueClient(log).named(id).getFirst();
    }
  }
}
