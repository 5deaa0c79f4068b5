package com.lumendome.cli.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.keys.Keys;
import com.lumendome.keys.TicketKeys;
import com.lumendome.keys.Tickets;
import com.lumendome.state.MemoryLog;
import com.lumendome.state.access.AccessChange;
import com.lumendome.state.access.AccessState;
import com.lumendome.state.access.KeyUse;
import com.lumendome.system.cluster.InProcessCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** With every holder of a new key stopped, only the log can tell that a keys folder is old. */
class TicketKeysStepTest {
  @Test
  void aFolderFromBeforeARotationIsOldUnlessTheNewKeyWasDropped(@TempDir Path folder)
      throws IOException {
    InProcessCluster.madeByInit(folder, 1).close();
    Keys keys = new Keys(folder.resolve("keys"));
    Tickets before = new Tickets(keys, InstantSource.system());
    String added = new TicketKeys(keys, InstantSource.system()).add(Duration.ZERO);
    MemoryLog log = new MemoryLog();
    new AccessChange.Sales(Map.of(added, new KeyUse("", 1)), 1).proposeTo(log).join().orThrow();
    AccessState access = log.part(AccessState.KIND);

    assertThat(TicketKeysStep.laterKey(access, before)).contains(added);
    assertThat(TicketKeysStep.laterKey(access, new Tickets(keys, InstantSource.system())))
        .isEmpty();

    new AccessChange.KeysRetired(List.of(added), true).proposeTo(log).join().orThrow();
    assertThat(TicketKeysStep.laterKey(access, before)).isEmpty();
  }
}
