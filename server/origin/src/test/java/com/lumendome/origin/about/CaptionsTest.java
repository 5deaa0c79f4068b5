package com.lumendome.origin.about;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lumendome.node.about.Captions;
import com.lumendome.state.catalogue.Song;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CaptionsTest {
  private static final String SRT =
      "1\r\n00:00:01,500 --> 00:00:03,000\r\n<i>WORDS</i> <3 & co\r\n\r\n2\r\n00:00:04,000 --> 00:00:05,25\r\n{\\an8}1979\r\n";

  @TempDir Path folder;
  private final List<String> notes = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({
    "UTF-8, false, en, Café, 0",
    "UTF-8, true, en, Café, 0",
    "UTF-16LE, true, ja, 歌, 0",
    "UTF-16BE, true, ja, 歌, 0",
    "UTF-16LE, false, en, Café, 0",
    "UTF-32LE, true, en, Café, 0",
    "windows-1252, false, fr, “Café”, 1",
    "windows-1251, false, ru, Песня, 1",
    "windows-1250, false, pl, Łódź, 1",
    "windows-1250, false, sr-Latn, Čačak, 1",
    "windows-1251, false, sr, Чачак, 1",
    "windows-31j, false, ja, 歌, 1"
  })
  void aFileIsReadAsItWasSaved(
      String charset, boolean marked, String language, String words, int guesses)
      throws IOException {
    byte[] bytes =
        ((marked ? "\uFEFF" : "") + SRT.replace("WORDS", words)).getBytes(Charset.forName(charset));

    String text =
        SavedText.read(
            Files.write(folder.resolve("a.srt"), bytes), Optional.empty(), language, notes::add);

    assertThat(Captions.parse(text).cues())
        .containsExactly(
            new Captions.Cue(1_500, 3_000, words + " <3 & co"),
            new Captions.Cue(4_000, 5_250, "1979"));
    assertThat(notes).hasSize(guesses);
  }

  @Test
  void aLineOfSpacesEndsNoCueAndJoinsNoName() {
    String file =
        "WEBVTT\n\n00:01.000 --> 00:02.000\n \none\n\n00:02.000 --> 00:03.000\ntwo\n \nverse\n00:03.000 --> 00:04.000\nthree\n \nfour\n";

    assertThat(Captions.parse(file).cues())
        .extracting("text")
        .containsExactly("one", "two", "three\nfour");
  }

  @Test
  void webVttLosesItsMarkupAndKeepsItsText() {
    Captions captions =
        Captions.parse(
            "WEBVTT x\n\nSTYLE\n::cue {}\n\nverse\n01:02.000 --> 01:03.000 line:0\n<v Ann>&lt;b&gt; --&gt;\n<00:01:02.500>&amp;lt;\n\nNOTE no caption\n");

    assertThat(captions.cues()).containsExactly(new Captions.Cue(62_000, 63_000, "<b> -->\n&lt;"));
    assertThat(Captions.parse(new String(captions.webVtt(), UTF_8))).isEqualTo(captions);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "00:00:02,000 --> 00:00:01,000|line 2: the caption ends before it begins",
        "00:00:01,000 -> 00:00:02,000|line 2: a caption's time is like",
        "00:00:61,000 --> 00:01:02,000|line 2: a caption's time is like",
        "Dialogue: 0,0:00:01.00,0:00:02.00|no captions in SRT or WebVTT"
      })
  void aBadFileSaysWhereAndWhy(String timing, String cause) {
    assertThatThrownBy(() -> Captions.parse("1\n" + timing + "\nLa\n")).hasMessageContaining(cause);
  }

  @Test
  void aLineMayEndInTwoReturns() {
    assertThat(Captions.parse(SRT.replace("\r", "\r\r"))).isEqualTo(Captions.parse(SRT));
  }

  @ParameterizedTest
  @ValueSource(strings = {"0:01 - 0:04 Intro", "0:01 — 0:04 — Intro", "0:01\t0:04\tIntro"})
  void aSongsRangeIsReadAsItIsTyped(String line) {
    assertThat(SetList.parse(line + "\n0:09 - 4:33", 300))
        .containsExactly(new Song("Intro", 1, 4), new Song("4:33", 9, 300));
  }

  @Test
  void aSetListTakesWhatItPrints() {
    List<Song> songs =
        SetList.parse("# Oslo\n0:05 - <b>Intro</b>\n\n4:10-8:45 1979\n1:00:00 Encore\n", 3_700);

    assertThat(songs)
        .containsExactly(
            new Song("<b>Intro</b>", 5, 250),
            new Song("1979", 250, 525),
            new Song("Encore", 3_600, 3_700));
    assertThat(
            SetList.parse(
                songs.stream().map(SetList::line).collect(Collectors.joining("\n")), 3_700))
        .isEqualTo(songs);
    assertThatThrownBy(() -> SetList.parse("2:00 B\n1:00 A", 300))
        .hasMessage("line 1: the next song begins at 0:01:00");
    assertThatThrownBy(() -> SetList.parse("1 Intro", 300)).hasMessageContaining("a song is like");
  }

  @Test
  void aSetListsFirstBadLineIsNamed() {
    assertThatThrownBy(() -> SetList.parse("0:00 A\nB\n0:10 C\nD", 300))
        .hasMessageStartingWith("line 2: a song is like");
    assertThatThrownBy(() -> SetList.parse("0:00 A\n\n6:00 B\n7:00 C", 300))
        .hasMessage("line 3: the show ends at 0:05:00");
  }

  @ParameterizedTest
  @ValueSource(strings = {"WEBVTT\n\n", "1\n"})
  void characterReferencesAreTheirCharacters(String head) {
    Captions captions =
        Captions.parse(
            head
                + "00:00:01.000 --> 00:00:02.000\n&#x266A; Caf&eacute;&hellip; &#127925;<br>R&B &amp;lt; rhythm&notes\n");

    assertThat(captions.cues())
        .extracting("text")
        .containsExactly("♪ Café… 🎵\nR&B &lt; rhythm&notes");
    assertThat(Captions.parse(new String(captions.webVtt(), UTF_8))).isEqualTo(captions);
  }

  @Test
  void theEscapesOfAssCountInSrtOnly() {
    String cue = "00:00:01.000 --> 00:00:02.000\nAC\\DC\\hlive\\NOslo\n";

    assertThat(Captions.parse(cue).cues().getFirst().text()).isEqualTo("AC\\DC\u00a0live\nOslo");
    assertThat(Captions.parse("WEBVTT\n\n" + cue).cues().getFirst().text())
        .isEqualTo("AC\\DC\\hlive\\NOslo");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "00:00:01,1000|2000",
        "00:00:02,250000|2250",
        "00:00:02.2500|2250",
        "-00:00:00,300|0",
        "00:00:60,000|60000"
      })
  void aTimeThatIsALittleOffTheFormIsRead(String time, long ms) {
    assertThat(Captions.parse("1\n" + time + " --> 00:02:00,000\nLa\n").cues())
        .containsExactly(new Captions.Cue(ms, 120_000, "La"));
  }
}
