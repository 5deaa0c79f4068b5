package com.lumendome.system.video;

import static com.lumendome.system.cluster.InProcessCluster.soon;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.system.cluster.InProcessCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The commands that correct a film, in their order and again, and beside its other commands. */
class CorrectionsIT {
  private static final String[] NODES = {"registrar1", "registrar2", "registrar3", "origin1"};
  private static final String CUT = "--keep-seconds=0-4,8-";

  @TempDir Path folder;
  private InProcessCluster club;
  private String film;

  @BeforeEach
  void makeFilm() throws Exception {
    club = new InProcessCluster(folder, 1);
    Files.writeString(folder.resolve("words.srt"), "1\n00:00:09,000 --> 00:00:10,000\nHei\n");
    TinyFilms.make(
        folder,
        "-f lavfi -i color=s=192x96:r=2:d=12 -f lavfi -i sine=d=12 -i words.srt -metadata:s:s language=eng film.mkv");
    film = "--video=" + folder.resolve("film.mkv");
  }

  @AfterEach
  void stop() {
    club.close();
  }

  @Test
  void theManualsCorrectionsWorkInTheirOrderAndASecondTime() throws Exception {
    start();
    publish("encor", film);
    club.lumen(0, "about", "encor", "--remove=en");
    TinyFilms.make(folder, "-f lavfi -i sine=880:d=12 mix.wav");
    List<String[]> commands =
        List.of(
            new String[] {"encore", "--from=encor"},
            new String[] {"encore", "--from=encore", CUT},
            new String[] {"encore", "--from=encore", "--new-sound=" + folder.resolve("mix.wav")});

    List<String> ids = commands.stream().map(this::publish).toList();

    for (int command = 0; command < commands.size(); command++) {
      assertThat(publish(commands.get(command))).isEqualTo(ids.get(command));
      assertThat(claims()).contains(ids.getLast());
    }
    assertThat(publish("encore", film)).isEqualTo(ids.getFirst());
    assertThat(club.lumen(0, "about", ids.getFirst())).contains("captions: none");
    assertThat(club.lumen(0, "about", "encore")).contains("0:00:08", "captions: none");
  }

  @Test
  void aRenditionAndATwinReachACutShowWithoutSellingTheWholeFilm() throws IOException {
    start();
    String whole = publish("encore", film);
    String cut = publish("encore", "--from=encore", CUT);

    for (String option : List.of("--plain", "--codec=av1")) {
      assertThat(club.lumen(0, "publish", "encore", film, option)).contains("goes on selling");
      assertThat(claims()).contains(cut).doesNotContain("twin");
    }
    assertThat(publish("encore", "--from=encore", CUT)).isEqualTo(cut);

    assertThat(claims()).contains(cut, "twin");
    assertThat(club.lumen(0, "about", "encore")).contains("plain rendition: yes");
    club.lumen(0, "unpublish", whole);
    assertThat(club.lumen(2, "publish", "encore", "--from=encore", CUT)).contains("already");
  }

  @Test
  void anotherEncodingHasTheEditsAndTheirFiles() throws IOException {
    start();
    String old = publish("encore", film, "--for-old-players");
    Path words =
        Files.writeString(folder.resolve("nb.srt"), "1\n00:00:01,000 --> 00:00:02,000\nRettet\n");
    club.lumen(0, "about", "encore", "--remove=en", "--captions=nb=" + words);

    String id = publish("encore", film);
    club.lumen(0, "unpublish", old);

    assertThat(claims()).contains(id);
    assertThat(club.lumen(0, "about", "encore")).contains("captions: nb\n");
    // A correction reads the files.
    publish("encore", "--from=encore", CUT);
  }

  @Test
  void aCorrectionWithoutTheLogIsSoldOnlyIfItLosesNoEdit() throws IOException {
    publish("encor", film);
    String early = publish("early", "--from=encor");
    start();
    soon(() -> assertThat(club.lumen(0, "shows")).contains(early));
    soon(() -> club.lumen(0, "about", "encor", "--remove=en"));
    publish("committed", "--from=encor");
    club.stop(NODES);

    assertThat(club.lumen(3, "publish", "encore", "--from=committed"))
        .contains("nothing was changed");
    publish("encore", "--from=encor");
    start();

    soon(() -> assertThat(club.lumen(0, "shows")).contains("Repeat the correction"));
    club.lumen(2, "ticket", "encore", "ann");
    publish("encore", "--from=encor");
    assertThat(club.lumen(0, "about", "encore")).contains("captions: none");
  }

  @Test
  void aCorrectionThatBreaksOffAtItsTwinSellsNothingUntilItIsRepeated() throws IOException {
    start();
    String whole = publish("encore", film);
    Path pack = folder.resolve("shows", publish("encore", film, "--codec=av1"), "9/5.pack");
    Path aside = Files.move(pack, folder.resolve("aside"));

    club.lumen(3, "publish", "encore", "--from=encore", CUT);

    assertThat(claims()).contains(whole);
    soon(() -> assertThat(club.lumen(0, "shows")).contains("Repeat the correction"));
    Files.move(aside, pack);
    String cut = publish("encore", "--from=encore", CUT);
    assertThat(claims()).contains(cut, "twin");
    assertThat(club.lumen(0, "about", "encore")).contains("0:00:08");
  }

  private void start() throws IOException {
    club.start(NODES);
    soon(() -> assertThat(club.lumen(0, "shows")).doesNotContain("no origin reaches"));
  }

  private String publish(String... arguments) {
    return Stream.of(club.lumen(0, "publish", arguments).split("\n", -1))
        .filter(line -> line.matches("[0-9a-f]{64}"))
        .findFirst()
        .orElseThrow();
  }

  private String claims() {
    String ticket = club.lumen(0, "ticket", "encore", "ann").replaceAll("(?s).*\\s", "");
    return new String(Base64.getUrlDecoder().decode(ticket.split("\\.", -1)[1]), UTF_8);
  }
}
