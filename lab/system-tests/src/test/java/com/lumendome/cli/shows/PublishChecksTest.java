package com.lumendome.cli.shows;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lumendome.media.BadInputException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class PublishChecksTest {
  @Test
  void rootDoesNotPublishIntoAnotherUsersFolder() {
    Path shows = Path.of("shows");
    PublishChecks.checkOwner(shows, "root", "root");
    PublishChecks.checkOwner(shows, "root", "lumen");

    assertThatThrownBy(() -> PublishChecks.checkOwner(shows, "lumen", "root"))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("sudo -u lumen");
  }
}
