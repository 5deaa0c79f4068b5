package com.lumendome.packager.source;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lumendome.host.files.Folders;
import com.lumendome.keys.LocalCluster;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.lumendome.media.Manifest;
import com.lumendome.origin.publishing.LocalLeftovers;
import com.lumendome.origin.publishing.Publisher;
import com.lumendome.origin.publishing.ShowMaker;
import com.lumendome.origin.storage.ShowFolder;
import com.lumendome.packager.FilmPart;
import com.lumendome.packager.JoinedShow;
import com.lumendome.packager.PartStore;
import com.lumendome.packager.VideoShow;
import com.lumendome.packager.ffmpeg.TestFilms;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A film that is encoded in parts gives the show that one run gives. */
class FilmPartsTest {
  private static final String TONE = "-f lavfi -i sine=d=";

  @TempDir Path folder;
  private final List<String> notes = new ArrayList<>();

  @BeforeAll
  static void needsFfmpeg() {
    TestFilms.assumeFfmpeg();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "drifting.mp4 | 9.9 | -g 10 -bf 2",
        "ntsc.mkv | 30000/1001 | -g 30 -bf 3 -x264-params open-gop=1",
        "late.mkv | 10 | -g 7 -output_ts_offset 3.37",
        "halved.mov | 100 | -g 100",
        "wavering.mp4 | 10 | -g 10 -vf settb=1/1000,setpts=PTS+if(N\\,40+20*mod(N\\,2)) -fps_mode passthrough -enc_time_base:v 1/1000",
        "interlaced.mp4 | 25 | -g 25 -flags +ildct+ilme -vf setfield=tff",
        "broadcast.ts | 25 | -g 25"
      })
  void decodingFromAnySecondGivesTheFramesThatDecodingItAllDoes(
      String name, String rate, String options) throws IOException {
    SourceVideo video = SourceVideo.probe(film(name, rate, 24, TONE + 24, options));
    List<Digest> all = seconds(video, 0, 99);
    assertThat(all).hasSizeGreaterThanOrEqualTo(24).doesNotHaveDuplicates();
    for (int from : List.of(1, 3, 7, 8, 12, 17, 19, 22)) {
      assertThat(seconds(video, from, 2))
          .as("from %d s", from)
          .isEqualTo(all.subList(from, from + 2));
    }
  }

  @ParameterizedTest
  @CsvSource({"0, 6", "3, 3", "9, 9"})
  void theJoinedShowHasTheIdOfOneThatIsMadeInOneGo(int length, int segments) throws IOException {
    Path film = film("film.mp4", "5", 4, TONE + 6, "-g 5");
    VideoShow show =
        new VideoShow(
            "encore", film, length == 0 ? OptionalInt.empty() : OptionalInt.of(length), notes::add);
    Manifest whole = publish("whole", show);

    assertThat(whole.segments()).isEqualTo(segments);
    assertThat(publish("joined", new JoinedShow(made(show, 3), 3, notes::add))).isEqualTo(whole);
    assertThat(notes).isEmpty();
  }

  @Test
  void aPartThatIsLostDamagedOrMadeTwiceCostsOnlyItself() throws IOException {
    VideoShow show = new VideoShow("encore", film("film.mp4", "5", 3, "-g 5"), notes::add);
    PartStore parts = made(show, 3);
    Path kept = Files.createFile(parts.place(new FilmPart(1, 3)).resolve("mark"));
    Folders.delete(parts.place(new FilmPart(2, 3)));
    Path pack = new ShowFolder(parts.place(new FilmPart(3, 3))).pack(2, 4);
    byte[] bytes = Files.readAllBytes(pack);
    bytes[bytes.length / 2] ^= 1;
    Files.write(pack, bytes);

    JoinedShow joined = new JoinedShow(parts, 3, notes::add);
    assertThatThrownBy(() -> publish("joined", joined))
        .isInstanceOf(BadInputException.class)
        .hasMessageStartingWith("these parts are missing or damaged: [2/3, 3/3];");
    made(show, 3);
    assertThat(kept).exists();
    assertThat(publish("joined", joined)).isEqualTo(publish("whole", show));

    Path other = Files.createFile(folder.resolve("parts/notes.txt"));
    parts.clear();
    assertThat(folder.resolve("parts").toFile().listFiles()).containsExactly(other.toFile());
  }

  @Test
  void aFilmThatASeekDecodesDifferentlyStillGivesTheSameShow() throws IOException {
    // Its index calls every frame a key frame.
    Path film = film("film.mp4", "5", 8, "-c:v mpeg4 -g 99");
    Files.writeString(film, Files.readString(film, ISO_8859_1).replace("stss", "free"), ISO_8859_1);
    VideoShow show = new VideoShow("encore", film, _ -> {});

    assertThat(publish("joined", new JoinedShow(made(show, 2), 2, notes::add)))
        .isEqualTo(publish("whole", show));
    assertThat(notes).singleElement().asString().endsWith("it is encoded here from 4 s on");
  }

  @Test
  void anInterruptedPartGoesOnFromWhereItWas() throws IOException {
    VideoShow show = new VideoShow("encore", film("film.mp4", "2", 4, "-g 2"), notes::add);
    PartStore parts = new PartStore(folder.resolve("parts"), show);
    FilmPart last = new FilmPart(2, 2);
    Path file = folder.resolve("cluster.yaml");
    LocalLeftovers leftovers = new LocalLeftovers(LocalCluster.create(file, 1), file);
    interruptAtItsEnd(parts, last);
    Path draft = Path.of(leftovers.find().of("encore").getFirst().folder());
    Path kept = Files.createLink(folder.resolve("kept"), new ShowFolder(draft).index(2));

    assertThat(Files.isSameFile(new ShowFolder(parts.make(last, (_, _) -> {})).index(2), kept))
        .isTrue();
    assertThat(parts.check(last).orElseThrow().made().firstPixels()).isNotEmpty();

    interruptAtItsEnd(parts, new FilmPart(1, 4));
    assertThat(leftovers.discard("encore").found()).hasSize(1);
    assertThat(folder.resolve("parts").toFile().listFiles())
        .containsExactly(parts.place(last).toFile());
  }

  private static void interruptAtItsEnd(PartStore parts, FilmPart part) {
    assertThatThrownBy(() -> parts.make(part, (done, all) -> Objects.checkIndex(done, all)))
        .isInstanceOf(IndexOutOfBoundsException.class);
  }

  private Path film(String name, String rate, int seconds, String... options) throws IOException {
    String picture = "-f lavfi -i testsrc2=192x96:r=%s:d=%d".formatted(rate, seconds);
    return TestFilms.make(folder.resolve(name), picture, String.join(" ", options));
  }

  private PartStore made(VideoShow show, int count) throws IOException {
    PartStore parts = new PartStore(folder.resolve("parts"), show);
    for (int number = count; number > 0; number--) {
      parts.make(new FilmPart(number, count), (_, _) -> {});
    }
    return parts;
  }

  private Manifest publish(String shows, ShowMaker maker) throws IOException {
    return new Publisher(folder.resolve(shows)).publish(maker, _ -> {});
  }

  private List<Digest> seconds(SourceVideo video, int from, int most) throws IOException {
    List<Digest> digests = new ArrayList<>();
    try (SourceDecoder decoder = SourceDecoder.from(from, video, 192, folder)) {
      for (int second = 0; second < most; second++) {
        for (RawSecond next : decoder.next().stream().toList()) {
          digests.add(next.digest());
          next.delete();
        }
      }
    }
    return digests;
  }
}
