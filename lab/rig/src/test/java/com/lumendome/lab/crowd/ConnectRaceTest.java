package com.lumendome.lab.crowd;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.Test;

class ConnectRaceTest {
  @Test
  void aDialForWhichNoFileIsLeftFailsWithoutASocket() {
    var dial =
        ConnectRace.start(new EmbeddedChannel().eventLoop(), () -> false, () -> fail("dialed"));

    assertThat(dial.cause()).hasMessage("too many open files");
    assertThat(new CrowdSocket(dial, false).isOpen()).isFalse();
  }
}
