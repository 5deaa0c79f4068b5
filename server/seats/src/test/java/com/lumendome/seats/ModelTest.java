package com.lumendome.seats;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.testing.Spin;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Has spin search every state of {@code seats.pml}. */
class ModelTest {
  @TempDir Path folder;

  @Test
  void noStateHasTwoHolders() throws Exception {
    assertThat(search("SOUND", "-O1"))
        .contains("errors: 0")
        .doesNotContain("Search not completed", "too small");
  }

  /** Restarts add nothing new to a move onward, and make the search four times as long. */
  @Test
  void noStateHasTwoHoldersWhenGuestsMoveOn() throws Exception {
    assertThat(search("ONWARD -DRESTARTS=" + Integer.getInteger("model.restarts", 0), "-O2"))
        .contains("errors: 0")
        .doesNotContain("Search not completed", "too small");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "NO_SILENCE",
        "NO_NUMBERS",
        "TIMED_FROM_REPLY",
        "NO_MARGIN",
        "RELEASE",
        "MINORITY",
        "BEFORE_GRANT_ENDS",
        "KEEPS_YESES",
        "HEARS_OLD_REPLIES",
        "UNNUMBERED",
        "LAST_HEARD_NUMBER",
        "ANY_HOLDER",
        "ONWARD -DRESTARTS=0 -DUNNUMBERED",
        "ONWARD -DRESTARTS=0 -DANY_HOLDER"
      })
  void everyRuleIsNeeded(String broken) throws Exception {
    assertThat(search(broken, "-O0")).contains("assertion violated", "errors: 1");
  }

  private String search(String variant, String optimization) throws Exception {
    return new Spin("seats.pml", folder).search(variant, optimization);
  }
}
