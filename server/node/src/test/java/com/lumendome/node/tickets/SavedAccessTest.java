package com.lumendome.node.tickets;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.lumendome.node.tickets.AccessRules.KeyUse;
import com.lumendome.node.tickets.AccessRules.Listing;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SavedAccessTest {
  private static final SavedAccess SAVED =
      SavedAccess.of(
          AccessRules.ofViewer("ann", 1_000)
              .merge(AccessRules.ofShows(Map.of(Digest.ZERO.toString(), new Listing(2, true, "é"))))
              .merge(AccessRules.ofKeys(Map.of("1-0123abcd", new KeyUse("02".repeat(32), 4)))),
          true,
          Map.of(),
          Map.of(),
          null,
          null);

  @Test
  void noFlippedBitChangesARuleOrMakesTheFileWhole() {
    byte[] file = SAVED.toJson();
    assertThat(SavedAccess.parse(file)).isEqualTo(SAVED);

    for (int bit = 0; bit < 8 * file.length; bit++) {
      byte[] damaged = file.clone();
      damaged[bit / 8] ^= (byte) (1 << bit % 8);
      assertThat(parseOrElseSaved(damaged)).as("bit %d", bit).isEqualTo(SAVED);
    }
  }

  /** Another form of the rules' JSON would make every node discard its file. */
  @Test
  void theChecksumStaysAsItIsOnDisks() {
    assertThat(SAVED.toJson())
        .asString()
        .contains(
            "\"checksum\":\"182aa004bb8352d66e2fe6578afd7d9fe9bb1a4b3165deb9b5ee12e1f5221ad9\"");
  }

  @Test
  void theFloorsAreKeptButAreNoReasonToWrite() {
    SavedAccess saved = withClock(60_000, 5);

    assertThat(SavedAccess.parse(saved.toJson())).isEqualTo(saved);
    assertThat(saved.saysTheSameAs(withClock(60_000, 6))).isTrue();
    assertThat(saved.saysTheSameAs(withClock(120_000, 5))).isFalse();
    assertThat(saved.isAsGoodAs(withClock(120_000, 6))).isTrue();
  }

  private static SavedAccess withClock(long passedMs, long floorOffsetMs) {
    return SavedAccess.of(
        SAVED.rules(),
        false,
        Map.of("origin1", 0L),
        Map.of("origin1", passedMs),
        new RecalledClocks.Floors("boot", Map.of("origin1", floorOffsetMs)),
        null);
  }

  private static SavedAccess parseOrElseSaved(byte[] file) {
    try {
      return SavedAccess.parse(file);
    } catch (BadInputException refused) {
      return SAVED;
    }
  }
}
