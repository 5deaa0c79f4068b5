package com.lumendome.packager.about;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.node.about.Captions;
import com.lumendome.origin.about.AboutDraft;
import com.lumendome.origin.about.SetList;
import com.lumendome.packager.ffmpeg.TestFilms;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FilmNotesTest {
  private static final String PICTURE = "-f lavfi -i color=s=64x32:r=1:d=8";

  @TempDir Path folder;
  private final AboutDraft draft = new AboutDraft();
  private final List<String> warnings = new ArrayList<>();

  @BeforeAll
  static void needsFfmpeg() {
    TestFilms.assumeFfmpeg();
  }

  @Test
  void anAssTrackGivesOnlyWhatAPlayerWouldWrite() throws IOException {
    Files.writeString(
        folder.resolve("a.ass"),
        """
        [Script Info]
        ScriptType: v4.00+

        [Events]
        Format: Layer, Start, End, Style, Name, MarginL, MarginR, MarginV, Effect, Text
        Dialogue: 0,0:00:01.25,0:00:02.00,Default,,0,0,0,,{\\k20}Hel{\\pos(1,2)}lo,\\hworld
        Dialogue: 1,0:00:01.25,0:00:02.00,Default,,0,0,0,,Hello,\\hworld
        Dialogue: 0,0:00:02.00,0:00:03.00,Default,,0,0,0,,{\\p1}m 0 0 l 100 0
        Dialogue: 0,0:00:03.00,0:00:04.00,Default,,0,0,0,,{check}{\\p2}m 0 0{\\p0}<i>\\N&amp;
        """);

    take("-i a.ass -c:s copy");

    assertThat(captions("und").cues())
        .containsExactly(
            new Captions.Cue(1_250, 2_000, "Hello,\u00a0world"),
            new Captions.Cue(3_000, 4_000, "<i>\n&amp;"));
  }

  @Test
  void aWebVttTracksReferencesAreReadOnce() throws IOException {
    Files.writeString(
        folder.resolve("a.vtt"),
        "WEBVTT\n\n00:01.000 --> 00:02.000\n&#x266A; &lt;i&gt; &amp;lt;\n");

    take("-i a.vtt -c:s copy");

    assertThat(captions("und").cues())
        .containsExactly(new Captions.Cue(1_000, 2_000, "♪ <i> &lt;"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"forced", "forced+default", "comment", "hearing_impaired"})
  void theFullTrackHasTheLanguage(String disposition) throws IOException {
    for (String name : List.of("side", "full")) {
      Files.writeString(folder.resolve(name + ".srt"), "1\n00:00:01,000 --> 00:00:02,000\n" + name);
    }

    take(
        "-i side.srt -i full.srt -map 0 -map 1 -map 2 -c:s copy -metadata:s:s language=eng -disposition:s:1 0 -disposition:s:0 "
            + disposition);

    assertThat(captions("en").cues()).extracting("text").containsExactly("full");
    assertThat(captions("en-x-1").cues()).extracting("text").containsExactly("side");
  }

  @ParameterizedTest
  @CsvSource({
    "1-1-A 3-3-B 5-5-C, 0",
    "0-8-Set 1-3-A 3-5-B 5-8-C, 1",
    "1-3-A 2-3-Solo 3-5-B 4-8-C, 1"
  })
  void chaptersBecomeSongsOrAreNamed(String chapters, int dropped) throws IOException {
    Files.writeString(
        folder.resolve("chapters"),
        ";FFMETADATA1\n"
            + chapters.replaceAll(
                "(\\d)-(\\d)-(\\w+) ?", "[CHAPTER]\nTIMEBASE=1/1\nSTART=$1\nEND=$2\ntitle=$3\n"));

    take("-i chapters -map 0 -map_chapters 1");

    assertThat(draft.about().songs()).isEqualTo(SetList.parse("0:01 A\n0:03 B\n0:05 C", 8));
    assertThat(warnings).hasSize(dropped).allMatch(it -> it.contains("its chapter '"));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 255})
  void letteringStandsOutFromAClearGround(int ink) throws IOException {
    Path png =
        TestFilms.make(
            folder.resolve("poster.png"),
            "-f lavfi -i color=s=64x32,format=rgba,geq=r=%1$d:g=%1$d:b=%1$d:a='255*lt(X,32)' -frames:v 1"
                .formatted(ink));

    Files.write(folder.resolve("poster.jpg"), Stills.poster(png));

    byte[] luma = TestFilms.luma(folder, "-i poster.jpg", "null");
    assertThat(Byte.toUnsignedInt(luma[8])).isBetween(ink - 20, ink + 20);
    assertThat(Byte.toUnsignedInt(luma[56])).isBetween(235 - ink, 275 - ink);
  }

  private void take(String options) throws IOException {
    Path film = TestFilms.make(folder.resolve("film.mkv"), PICTURE, options, TestFilms.H264);
    new FilmNotes(film, 8, warnings::add).addTo(draft);
  }

  private Captions captions(String language) {
    return Captions.parse(
        new String(
            draft.files().get(draft.about().captions().get(language)), StandardCharsets.UTF_8));
  }
}
