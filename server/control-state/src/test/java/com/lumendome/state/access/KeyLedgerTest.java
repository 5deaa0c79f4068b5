package com.lumendome.state.access;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.host.Json;
import java.util.Set;
import org.junit.jupiter.api.Test;

class KeyLedgerTest {
  @Test
  void theListOfOlderKeysOutlivesASnapshotAndIsHandedBackToALogThatAllowsMore() {
    KeyLedger listed = new KeyLedger();
    listed.keepOnlyOlder(Set.of("2-0000000b"));
    KeyLedger loaded = new KeyLedger();
    loaded.load(Json.read(Json.write(listed.saved()), KeyLedger.Saved.class));
    AccessChange list = new AccessChange.OlderKeysInForce(Set.of("2-0000000b"));

    KeyLedger restored = new KeyLedger();
    assertThat(loaded.missingFrom(restored)).containsExactly(list);
    restored.keepOnlyOlder(Set.of("1-0000000a", "2-0000000b"));
    assertThat(loaded.missingFrom(restored)).containsExactly(list);
    assertThat(restored.missingFrom(loaded)).isEmpty();
  }
}
