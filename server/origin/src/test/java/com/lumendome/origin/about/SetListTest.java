package com.lumendome.origin.about;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lumendome.state.catalogue.Song;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SetListTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "AT | SONG",
        "AT • SONG",
        "(AT) SONG",
        "[AT] SONG",
        "1. AT SONG",
        "SONG AT",
        "2) SONG - AT",
        "SONG (AT)",
        "AT: SONG",
        "00:0AT.000 SONG",
        "AT,SONG",
        "AT, SONG",
        "AT\t\tSONG",
        "7\tSONG\tAT\ttraditional"
      })
  void aPastedListGivesItsTitlesAlone(String form) {
    String text =
        form.replace("AT", "0:00").replace("SONG", "Low Tide")
            + "\n"
            + form.replace("AT", "0:25").replace("SONG", "1979");

    assertThat(SetList.parse(text, 60))
        .containsExactly(new Song("Low Tide", 0, 25), new Song("1979", 25, 60));
  }

  @ParameterizedTest
  @ValueSource(strings = {",", ";", "\t"})
  void aSpreadsheetsRowsAreRead(String delimiter) {
    String rows =
        "0:00~0:20~\"Salt, \"\"smoke\"\"; sea\"~traditional\r\n~~~\r\n\"0:25\"~\"0:50\"~\"4:33\"~\r\n";
    String headed =
        "Start~End~Writer~Title\n0:00~0:20~Ann~\"Salt, \"\"smoke\"\"; sea\"\n0:25~0:50~~4:33";

    for (String text : List.of(rows, headed)) {
      assertThat(SetList.parse(text.replace("~", delimiter), 60))
          .containsExactly(new Song("Salt, \"smoke\"; sea", 0, 20), new Song("4:33", 25, 50));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Title,End,Start\nA,1:00,0:05",
        "Start time;Length;Song\n0:05;0:55;A",
        "Song,Length,From\nA,0:55,0:05"
      })
  void aHeadingSaysWhichTimeIsWhich(String text) {
    assertThat(SetList.parse(text, 60)).containsExactly(new Song("A", 5, 60));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      value = {
        "0:00\t0:20~has no title",
        "0:00,0:20,,traditional~has no title",
        "0:00,Hello, Goodbye~put the title in quotes",
        "00:00:25,000 Low Tide~decimals after a point",
        "Low Tide 0:45~may be its length",
        "0:00,\"Low Tide~a quote is misplaced"
      })
  void whatMayBeMeantInTwoWaysIsRefused(String line, String cause) {
    assertThatThrownBy(() -> SetList.parse(line, 60))
        .hasMessageStartingWith("line 1: ")
        .hasMessageContaining(cause);
  }

  @ParameterizedTest
  @ValueSource(strings = {"\"Heroes\" (live)", "A,1:00,B", "4:33", "...and on", "Hello, Goodbye"})
  void aTypedTitleStaysAsItIs(String title) {
    Song song = new Song(title, 5, 9);

    assertThat(SetList.parse(SetList.line(song), 60)).containsExactly(song);
    assertThat(SetList.parse("0:05\t0:09\t" + title, 60)).containsExactly(song);
  }
}
