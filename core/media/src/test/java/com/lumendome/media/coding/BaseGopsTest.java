package com.lumendome.media.coding;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BaseGopsTest {
  @Test
  void theGopsStartAgainWithARepeatedFilm() {
    BaseGops gops = new BaseGops(4, 0, 6);
    assertThat(IntStream.range(0, 12).map(gops.repeatedAfter(5)::keyOf))
        .containsExactly(0, 0, 0, 0, 4, 5, 5, 5, 5, 9, 10, 10);
    assertThat(gops.repeatedAfter(8)).isEqualTo(gops);
  }

  /** A star marks a reference. */
  @ParameterizedTest
  @CsvSource({
    "1, 0* 1*, 0* 1*",
    "2, 0* 1* 3* 2, 1* 0 3* 2",
    "3, 0* 2* 1 5* 3 4, 2* 0 1 5* 3 4",
    "4, 0* 3* 1* 2 7* 5* 4 6, 3* 1* 0 2 7* 5* 4 6",
    "5, 0* 4* 1* 2 3 9* 6* 5 7 8, 4* 1* 0 2 3 9* 6* 5 7 8",
    "6, 0* 5* 2* 1 3 4 11* 8* 6 7 9 10, 5* 2* 0 1 3 4 11* 8* 6 7 9 10"
  })
  void eachGroupEndsInAPFrameThatIsDecodedFirst(int group, String ofKey, String ofOther) {
    BaseGops gops = new BaseGops(2, 0, group);
    assertThat(order(gops, 2)).isEqualTo(ofKey);
    assertThat(order(gops, 3)).isEqualTo(ofOther);
  }

  private static String order(BaseGops gops, int segment) {
    return IntStream.range(0, 2 * gops.group())
        .mapToObj(it -> gops.frame(segment, it) + (gops.isReference(segment, it) ? "*" : ""))
        .collect(Collectors.joining(" "));
  }
}
