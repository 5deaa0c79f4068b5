package com.lumendome.control;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.testing.Spin;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Has spin search every state of {@code start.pml}. */
class StartModelTest {
  @TempDir Path folder;

  @Test
  void noStartLosesADenialThatAnyDiskHolds() throws Exception {
    assertThat(new Spin("start.pml", folder).search("SOUND", "-O0"))
        .contains("errors: 0")
        .doesNotContain("Search not completed", "too small");
  }

  @ParameterizedTest
  @ValueSource(strings = {"NO_HALT", "TWO_MEMBERS -DRESTORES=1"})
  void theHaltAndTheThirdMemberAreNeeded(String broken) throws Exception {
    assertThat(new Spin("start.pml", folder).search(broken, "-O0"))
        .contains("assertion violated", "errors: 1");
  }
}
