package com.lumendome.origin.about;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lumendome.node.about.Captions;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class GivenCaptionsTest {
  private final List<String> notes = new ArrayList<>();

  @Test
  void captionsThatCountFromAnEditorsHourAreRefusedInALongShowToo() {
    assertThatThrownBy(() -> fit(3_600, 7_200, 3_720))
        .hasMessageContaining("count their times from 0");
  }

  @Test
  void thoseThatFitButBeginLateAreTakenWithANote() {
    assertThat(fit(3_600, 3_700, 3_720).cues()).hasSize(2);
    assertThat(notes).singleElement().asString().contains("first caption comes at 1:00:00");
  }

  @Test
  void thoseThatBeginInTheFirstHourAreCutToTheShow() {
    assertThat(fit(3_599, 7_200, 3_720).cues()).hasSize(1);
    assertThat(notes).singleElement().asString().endsWith("are dropped");
  }

  private Captions fit(long firstS, long lastS, int seconds) {
    return GivenCaptions.fit(new Captions(List.of(cue(firstS), cue(lastS))), seconds, notes::add);
  }

  private static Captions.Cue cue(long atS) {
    return new Captions.Cue(1_000 * atS, 1_000 * atS + 500, "La");
  }
}
