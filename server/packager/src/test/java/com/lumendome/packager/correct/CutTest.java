package com.lumendome.packager.correct;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lumendome.media.BadInputException;
import com.lumendome.media.coding.BaseGops;
import com.lumendome.node.about.Captions;
import com.lumendome.state.catalogue.Song;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CutTest {
  private static final BaseGops FOURS = new BaseGops(4, 0, 6);

  @Test
  void songsAndCaptionsMoveWithTheirSeconds() {
    Cut cut = Cut.parse("4-8,8-12,0:20-", 30);

    assertThat(
            cut.of(
                List.of(
                    new Song("gone", 0, 4), new Song("split", 10, 22), new Song("last", 22, 30))))
        .containsExactly(new Song("split", 6, 10), new Song("last", 10, 18));
    assertThat(
            cut.of(
                    new Captions(
                        List.of(
                            new Captions.Cue(11_500, 13_000, "a"),
                            new Captions.Cue(13_000, 20_000, "b"))))
                .cues())
        .containsExactly(new Captions.Cue(7_500, 8_000, "a"));
    assertThat(IntStream.rangeClosed(0, 18).filter(cut::hasSeamAt)).containsExactly(0, 8);
  }

  @Test
  void aCutLeavesNoGopWithoutItsKeyFrame() {
    assertThat(Cut.parse("4-12,20-27", 30).gopsAfter(FOURS)).isEqualTo(FOURS);
    assertThatThrownBy(() -> Cut.parse("0-10,18-27", 30).gopsAfter(FOURS))
        .hasMessageEndingWith("--keep-seconds 0-8,20-27");
    assertThatThrownBy(() -> Cut.parse("0-10,20-27", 30).gopsAfter(FOURS))
        .hasMessageContaining("every 4 s");
    assertThatThrownBy(() -> Cut.parse("4-20", 30).gopsAfter(FOURS.repeatedAfter(10)))
        .hasMessageContaining("multiples");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "5", "5-5", "10-20,0-5", "0-31", "1.5-3", "0-5,"})
  void aCutThatMakesNoSenseIsRefused(String text) {
    assertThatThrownBy(() -> Cut.parse(text, 30)).isInstanceOf(BadInputException.class);
  }
}
