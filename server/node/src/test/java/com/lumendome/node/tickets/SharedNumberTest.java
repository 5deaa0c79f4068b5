package com.lumendome.node.tickets;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.node.http.Json;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SharedNumberTest {
  @ParameterizedTest
  @CsvSource({
    "SHOW_DATE_MS, published/a, true",
    "COPY_ON_SALE, stamp/a, false",
    "COPY_UNPUBLISHED, unpublished/a, true",
    "RUN_START_NEGATED_MS, run-start/a, false",
    "SITE_USED, site-used/a, false",
    "SITE_ERASED, site-erased/a, true"
  })
  void eachIsStoredAsEarlierVersionsStoreIt(SharedNumber kind, String key, boolean fromOperator) {
    String stored =
        "{\"viewers\":{},\"shows\":{},\"keys\":{\"%s\":{\"pass_secret\":\"\",\"last_expiry_s\":7}}}"
            .formatted(key);
    AccessRules rules = Json.read(stored.getBytes(UTF_8), AccessRules.class);

    assertThat(kind.raise("a", 7).merge(kind.raise("a", 6))).isEqualTo(rules);
    assertThat(kind.of(rules, "a")).isEqualTo(7);
    for (SharedNumber each : SharedNumber.values()) {
      assertThat(each.all(rules)).isEqualTo(each == kind ? Map.of("a", 7L) : Map.of());
    }
    assertThat(SharedNumber.isFromOperator(key)).isEqualTo(fromOperator);
  }
}
