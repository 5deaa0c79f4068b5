package com.lumendome.origin.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.host.files.Folders;
import com.lumendome.keys.Keys;
import com.lumendome.keys.TicketKeys;
import com.lumendome.keys.Tickets;
import com.lumendome.origin.OriginRig;
import com.lumendome.state.access.AccessChange;
import com.lumendome.state.access.KeyUse;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An origin's files say less than the control log does. */
class OriginRestartTest {
  @TempDir Path folder;
  private OriginRig rig;
  private String id;

  @BeforeEach
  void publish() throws IOException {
    rig = new OriginRig(folder);
    id = OriginRig.publish(rig.shows, "encore", 1);
  }

  @AfterEach
  void stop() {
    rig.close();
  }

  @Test
  void aTitleThatItWhollyLacksIsNotCalledUnknown() throws IOException {
    startAndSell();
    Folders.delete(rig.shows.resolve(id));

    rig.start("origin1");

    assertThat(rig.refusal("origin1", "other").status()).isEqualTo(404);
    for (String show : List.of("encore", id)) {
      assertThat(rig.refusal("origin1", show).status()).isEqualTo(503);
      assertThat(rig.refusal("origin1", show)).hasMessageContaining("this origin lacks");
    }
  }

  @Test
  void itStopsSellingItsVersionOnceAnotherOriginHasPublishedANewerOne() throws IOException {
    Path own = Files.createDirectory(folder.resolve("own"));
    rig.start("origin1");
    rig.start("origin2", new FolderStorage(own));
    rig.sell("origin1", "encore");

    String newer = OriginRig.publish(own, "encore", 2);
    rig.origins.look(newer);

    assertThat(rig.refusal("origin1", "encore"))
        .hasMessageContaining("lacks the title's newest version, " + newer);
    assertThat(rig.sell("origin1", id).show()).isEqualTo(id);
  }

  @Test
  void aKeyThatHasSignedIsNotDelayedAgainThoughItsFileIsNew() throws IOException {
    Keys keys = new Keys(rig.cluster.settings().keys());
    String next = new TicketKeys(keys, InstantSource.system()).add(Duration.ofHours(1));
    Tickets reader = new Tickets(keys, InstantSource.system());
    assertThat(reader.verify(startAndSell()).keyId()).isNotEqualTo(next);
    new AccessChange.Sales(Map.of(next, new KeyUse("", 1)), 0).proposeTo(rig.log).join().orThrow();

    assertThat(reader.verify(startAndSell()).keyId()).isEqualTo(next);
  }

  private String startAndSell() throws IOException {
    rig.start("origin1");
    String ticket = rig.sell("origin1", "encore").tickets().getFirst();
    rig.stop("origin1");
    return ticket;
  }
}
