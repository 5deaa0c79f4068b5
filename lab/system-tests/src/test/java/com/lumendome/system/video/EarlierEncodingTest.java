package com.lumendome.system.video;

import static com.lumendome.system.cluster.InProcessCluster.soon;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.host.files.Folders;
import com.lumendome.media.VideoCodec;
import com.lumendome.origin.publishing.Publisher;
import com.lumendome.origin.publishing.ShowMaker;
import com.lumendome.packager.VideoShow;
import com.lumendome.packager.source.EyeLayout;
import com.lumendome.packager.source.FilmLayout;
import com.lumendome.packager.source.SoundLayout;
import com.lumendome.system.cluster.InProcessCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A film to which version 0.6.0 gave another id, for its eyes and for its four speakers. */
class EarlierEncodingTest {
  @TempDir Path folder;

  private InProcessCluster club;
  private String id;

  @BeforeEach
  void publishAsTheEarlierRelease() throws Exception {
    club = new InProcessCluster(folder, 1);
    TinyFilms.make(
        folder,
        "-f lavfi -i testsrc2=s=100x100:r=2:d=1 -f lavfi -i aevalsrc=0|0|sin(3000*t)|0:c=4.0:d=1 -c:a pcm_s16le film.mov");
    Path film = folder.resolve("film.mov");
    id = publish(earlierReleases(film, OptionalInt.empty()).getLast());
  }

  private static List<ShowMaker> earlierReleases(Path film, OptionalInt seconds) throws Exception {
    FilmLayout stacked =
        new FilmLayout(Optional.of(EyeLayout.TOP_BOTTOM), Optional.empty(), false)
            .withSound(Optional.of(SoundLayout.SPEAKERS));
    return new VideoShow("encore", film, seconds, VideoCodec.H264, stacked, _ -> {})
        .earlierReleases();
  }

  private String publish(ShowMaker maker) throws Exception {
    return new Publisher(folder.resolve("shows")).publish(maker, _ -> {}).id().toString();
  }

  @AfterEach
  void stopAll() {
    club.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"0/5.pack", "catalog", "manifest"})
  void publishingAgainMendsIt(String lost) throws Exception {
    Path file = folder.resolve("shows", id, lost);
    byte[] right = Files.readAllBytes(file);
    Files.delete(file);

    String said = publishAgain(0);

    assertThat(file).hasBinaryContent(right);
    assertThat(said).contains("mended " + id).doesNotEndWith(id);
  }

  /** Version 0.6.1 also copied the sound of a repeat. */
  @Test
  void aRepeatedFilmsShowsOfEveryEarlierEncodingAreMended() throws Exception {
    Map<Path, byte[]> lost = new HashMap<>();
    for (ShowMaker earlier : earlierReleases(folder.resolve("film.mov"), OptionalInt.of(2))) {
      Path file = folder.resolve("shows", publish(earlier), "1/0.pack");
      lost.put(file, Files.readAllBytes(file));
      Files.delete(file);
    }

    publishAgain(0, "--seconds=2");

    assertThat(lost)
        .hasSize(4)
        .allSatisfy((file, right) -> assertThat(file).hasBinaryContent(right));
  }

  @Test
  void aPublishForOldPlayersGivesTheLastReleasesShow() throws Exception {
    String last = publish(earlierReleases(folder.resolve("film.mov"), OptionalInt.empty()).get(1));
    Folders.delete(folder.resolve("shows", last));

    assertThat(publishAgain(0, "--for-old-players")).endsWith(last);
    assertThat(publishAgain(2, "--for-old-players", "--sound-kbps=256"))
        .contains("takes no others");
  }

  @Test
  void aLostDateFailsTheRepairUntilTheCatalogueCanTellIt() throws Exception {
    String[] nodes = {"registrar1", "registrar2", "registrar3", "origin1"};
    club.start(nodes);
    soon(() -> club.lumen(0, "ticket", id, "ann"));
    club.stop(nodes);
    Files.delete(folder.resolve("shows", id, "published"));

    assertThat(publishAgain(3)).contains(id + " has lost its date");

    club.start(nodes);
    soon(() -> club.lumen(0, "ticket", "encore", "ann"));
    publishAgain(0);
    soon(() -> club.lumen(0, "ticket", id, "ann"));
  }

  @Test
  void alsoIfItsFolderIsLostAndAnOriginIsDown() throws Exception {
    club.start("registrar1", "registrar2", "registrar3", "origin1");
    soon(() -> club.lumen(0, "ticket", id, "ann"));
    Folders.delete(folder.resolve("shows", id));

    assertThat(publishAgain(0)).contains("mended " + id);

    soon(() -> club.lumen(0, "ticket", id, "ann"));
  }

  private String publishAgain(int status, String... options) {
    List<String> words = new ArrayList<>(List.of(options));
    words.addAll(List.of("--video=" + folder.resolve("film.mov"), "--eyes=top-bottom"));
    words.addAll(List.of("--sound=speakers", "encore"));
    return club.lumen(status, "publish", words.toArray(String[]::new));
  }
}
