package com.lumendome.packager.source;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.media.Digest;
import com.lumendome.media.Manifest;
import com.lumendome.origin.publishing.Publisher;
import com.lumendome.packager.FailingDisk;
import com.lumendome.packager.VideoShow;
import com.lumendome.packager.container.PacketListing;
import com.lumendome.packager.encode.FilmRates;
import com.lumendome.packager.encode.SoundTrack;
import com.lumendome.packager.ffmpeg.TestFilms;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whichever read of a film fails, what comes out is the film's, or the disk is blamed. */
class MisreadFilmsTest {
  private static final int WIDTH = 192;

  @TempDir Path folder;

  @BeforeAll
  static void needsFfmpeg() {
    TestFilms.assumeFfmpeg();
  }

  @Test
  void theProbeFindsTheSameFilm() throws Exception {
    FailingDisk.play(Probing.class, film("mp4", 2));
  }

  /** A transport stream states no length that a short list would contradict. */
  @Test
  void theListOfPacketsIsWhole() throws Exception {
    FailingDisk.play(Listing.class, film("ts", 2));
  }

  record Listing() implements FailingDisk.Story {
    @Override
    public void play(FailingDisk disk) throws IOException {
      disk.failEachRead(() -> new PacketListing(disk.film(), false).read(Stream::toList));
    }
  }

  record Probing() implements FailingDisk.Story {
    @Override
    public void play(FailingDisk disk) throws IOException {
      disk.failEachRead(
          () -> {
            SourceVideo video = SourceVideo.probe(disk.film());
            return List.of(
                video.picture(), video.sound(), video.times().shownS(), video.times().streams());
          });
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"mp4", "mkv", "avi"})
  void decodersThatStopBeforeTheEndGiveTheSamePictureAndSound(String kind) throws Exception {
    FailingDisk.play(Decoding.class, film(kind, 7));
  }

  record Decoding() implements FailingDisk.Story {
    @Override
    public void play(FailingDisk disk) throws IOException {
      SourceVideo video = SourceVideo.probe(disk.film());
      Path work = disk.film().resolveSibling(".");
      disk.failEachRead(
          () -> {
            try (SourceDecoder decoder = SourceDecoder.from(3, video, WIDTH, work)) {
              List<Digest> seconds = List.of(digest(decoder.next()), digest(decoder.next()));
              decoder.confirm();
              return seconds;
            }
          });
      disk.failEachRead(() -> digest(SourceDecoder.sample(video, WIDTH, work, 1)));
      disk.failEachRead(
          () ->
              Files.readAllBytes(
                  SoundTrack.encode(video, video.sound().orElseThrow(), 0, 3, FilmRates.USUAL, work)
                      .file()));
    }

    private static Digest digest(Optional<RawSecond> second) throws IOException {
      return second.orElseThrow().digest();
    }
  }

  @Test
  void aResumedPublishKeepsNoSecondThatWasMisread() throws Exception {
    FailingDisk.play(Resuming.class, film("mkv", 5));
  }

  record Resuming() implements FailingDisk.Story {
    @Override
    public void play(FailingDisk disk) throws IOException {
      VideoShow show = new VideoShow("encore", disk.film(), _ -> {});
      show.recipe();
      long before = disk.reads();
      Manifest right = new Publisher(disk.film().resolveSibling("sound")).publish(show, _ -> {});
      // The picture's decoder reads last, 32 KiB at a time.
      long early = disk.reads() - before - Files.size(disk.film()) / 32_768;
      Publisher publisher = new Publisher(disk.film().resolveSibling("shows"));

      assertThat(disk.failing(early, () -> publisher.publish(show, _ -> {}))).isEmpty();

      assertThat(publisher.drafts()).hasSize(1);
      assertThat(publisher.publish(show, _ -> {})).isEqualTo(right);
    }
  }

  /** Noise makes two seconds about as long as one read. */
  private Path film(String kind, int seconds) throws IOException {
    return TestFilms.make(
        folder.resolve("film." + kind),
        "-f lavfi -i testsrc2=192x96:r=5:d=%d,noise=alls=30:allf=t".formatted(seconds),
        "-f lavfi -i sine=d=" + seconds,
        "-c:v libx264 -preset ultrafast -b:v 120k -maxrate 120k -bufsize 60k -g 5 -c:a aac -b:a 16k -threads 1",
        kind.equals("mp4") ? "-movflags +faststart" : "-sn");
  }
}
