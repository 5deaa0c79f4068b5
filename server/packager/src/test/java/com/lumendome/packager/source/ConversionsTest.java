package com.lumendome.packager.source;

import static com.lumendome.packager.ffmpeg.TestFilms.H264;
import static com.lumendome.packager.ffmpeg.TestFilms.SOUND;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.packager.VideoShow;
import com.lumendome.packager.ffmpeg.TestFilms;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a show will lack of its film is said before any of it is encoded. */
class ConversionsTest {
  private static final String PICTURE = TestFilms.picture("384x192", "10");

  @TempDir Path folder;

  @BeforeAll
  static void needsFfmpeg() {
    TestFilms.assumeFfmpeg();
  }

  @Test
  void nothingIsSaidOfAFilmThatLosesNothing() throws IOException {
    assertThat(notes("plain.mov", PICTURE, SOUND, "-timecode 01:00:00:00")).isEmpty();
  }

  @Test
  void hdrHigherOrdersAndFurtherTracksAreNamed() throws IOException {
    Files.writeString(folder.resolve("words.srt"), "1\n00:00:00,000 --> 00:00:01,000\nLa\n");
    assertThat(
            notes(
                "rich.mkv",
                TestFilms.picture("384x384", "10"),
                TestFilms.sound("TONE|TONE|0|0|0|0|0|0|0|0|0", "0x7FF"),
                SOUND,
                "-i words.srt -map 0 -map 1 -map 2 -map 3 -c:a pcm_s16le",
                "-metadata:s:v stereo_mode=top_bottom -metadata:s:a:1 language=deu",
                "-vf setparams=colorspace=bt2020nc:color_primaries=bt2020:color_trc=smpte2084"))
        .containsExactly(
            "its HDR is converted to BT.709, with the highlights compressed",
            "its 11 channels of sound have no tag, and are taken for AmbiX",
            "its ambisonic sound is reduced to the first order",
            "its head-locked sound is placed left and right of the stage, and turns with the rest",
            "its sound track 2 (deu) is dropped");
    FilmLayout oneEye = new FilmLayout(Optional.empty(), Optional.empty(), true);
    assertThat(SourceVideo.probe(folder.resolve("rich.mkv"), oneEye).conversions())
        .startsWith("its right eye is dropped, and both eyes will see the left one's picture");
  }

  @Test
  void soAreWideColorsFramesSurroundSoundAndOtherPictures() throws IOException {
    assertThat(
            notes(
                "fast.mp4",
                TestFilms.picture("384x192", "100"),
                TestFilms.sound("TONE|0|0|0|0|0", "5.1"),
                TestFilms.picture("96x96", "10"),
                "-map 0 -map 1 -map 2 -vf setparams=color_primaries=smpte432"))
        .containsExactly(
            "its wide colors are converted to BT.709",
            "its frame rate is reduced to 50",
            "its 6 channels of sound are converted to stereo",
            "its picture track 2 is dropped");
  }

  private List<String> notes(String name, String... options) throws IOException {
    Path film = TestFilms.make(folder.resolve(name), String.join(" ", options), H264);
    List<String> notes = new ArrayList<>();
    var _ = new VideoShow("encore", film, note -> notes.add(note.replace(film + ": ", "")));
    return notes;
  }
}
