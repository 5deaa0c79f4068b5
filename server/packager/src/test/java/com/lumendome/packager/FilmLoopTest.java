package com.lumendome.packager;

import static com.lumendome.media.VideoFormat.SAMPLE_RATE;
import static com.lumendome.media.VideoFormat.SOUND_PACKETS_A_SEGMENT;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.media.Chunks;
import com.lumendome.origin.publishing.Publisher;
import com.lumendome.origin.publishing.ShowMaker;
import com.lumendome.origin.storage.FolderStorage;
import com.lumendome.origin.storage.SegmentFiles;
import com.lumendome.origin.storage.ShowFolder;
import com.lumendome.packager.ffmpeg.TestFilms;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.FloatBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A film of 2 s that is repeated to 5. */
class FilmLoopTest {
  private static final int RATE = 2;
  private static final int SECONDS = 5;
  private static final double HERTZ = 440;

  @TempDir Path folder;

  @BeforeAll
  static void needsFfmpeg() {
    TestFilms.assumeFfmpeg();
  }

  /** Where the sound ends early, the repeat begins out of silence. */
  @ParameterizedTest
  @ValueSource(doubles = {2, 1.25})
  void itsSoundIsTheFilmsAtEverySample(double soundSeconds) throws IOException {
    ShowFolder show = publish("shows", show(film(soundSeconds)));

    List<ByteBuffer> packets = new ArrayList<>();
    for (int segment = 0; segment < SECONDS; segment++) {
      ByteBuffer base = ByteBuffer.wrap(Files.readAllBytes(show.pack(segment, 0)));
      List<ByteBuffer> chunks = Chunks.split(base, RATE + SOUND_PACKETS_A_SEGMENT);
      packets.addAll(chunks.subList(RATE, chunks.size()));
    }
    FloatBuffer samples = TestFilms.samples(folder, packets);
    double worst = 0;
    // The show's own first packet fades in.
    for (int i = SAMPLE_RATE / SOUND_PACKETS_A_SEGMENT; i < SECONDS * SAMPLE_RATE; i++) {
      double seconds = (double) i / SAMPLE_RATE % 2;
      double wanted = seconds < soundSeconds ? 0.3 * Math.sin(2 * Math.PI * HERTZ * seconds) : 0;
      worst = Math.max(worst, Math.abs(samples.get(2 * i) - wanted));
    }
    assertThat(worst).isLessThan(0.05);
    assertThat(show.pack(4, 5)).hasSameBinaryContentAs(show.pack(0, 5));
    assertThat(show.readIndex(3).coarsePsnrs()).isEqualTo(show.readIndex(1).coarsePsnrs());
  }

  @Test
  void partsAndARepairGiveTheSameShow() throws IOException {
    VideoShow maker = show(film(1.25));
    ShowFolder show = publish("shows", maker);
    PartStore parts = new PartStore(folder.resolve("parts"), maker);
    parts.make(new FilmPart(1, 2), (_, _) -> {});
    parts.make(new FilmPart(2, 2), (_, _) -> {});

    assertThat(publish("joined", new JoinedShow(parts, 2, _ -> {})).path().getFileName())
        .isEqualTo(show.path().getFileName());

    Files.delete(show.pack(3, 0));
    assertThat(publish("shows", maker)).isEqualTo(show);
    assertThat(new SegmentFiles(show, 3).isIntact(show.readCatalog().indexDigest(3))).isTrue();
  }

  private Path film(double soundSeconds) throws IOException {
    return TestFilms.make(
        folder.resolve("film.mkv"),
        "-f lavfi -i testsrc2=192x96:r=" + RATE + ":d=2",
        "-f lavfi -i aevalsrc=0.3*sin(2*PI*%s*t):s=48000:c=stereo:d=%s,atrim=end=%2$s"
            .formatted(HERTZ, soundSeconds),
        TestFilms.H264,
        "-c:a flac");
  }

  private static VideoShow show(Path film) throws IOException {
    return new VideoShow("encore", film, OptionalInt.of(SECONDS), _ -> {});
  }

  private ShowFolder publish(String name, ShowMaker maker) throws IOException {
    Path shows = folder.resolve(name);
    return new FolderStorage(shows).folder(new Publisher(shows).publish(maker, _ -> {}).id());
  }
}
