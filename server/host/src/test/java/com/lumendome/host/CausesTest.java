package com.lumendome.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class CausesTest {
  @Test
  void aLibraryThatFailsToLoadSaysWhy() {
    Throwable failure =
        new UnsatisfiedLinkError("failed to load")
            .initCause(new ExceptionInInitializerError(new IOException("No space left on device")));

    assertThat(Causes.describe(failure))
        .isEqualTo("failed to load: a class failed to load: No space left on device");
  }
}
