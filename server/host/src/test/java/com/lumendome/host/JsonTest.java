package com.lumendome.host;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lumendome.media.BadInputException;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class JsonTest {
  record Order(Instant opens, Integer lifeS) {}

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'2027-03-01T19:30+01:00'",
        "'2027-03-02T00:00:00+0530'",
        "'2027-03-01 19:30:00 +01'",
        "'2027-03-01t18:30:00.000z'",
        "1803925800"
      })
  void aRequestsTimeMayBeWrittenInAnyUsualWay(String time) {
    assertThat(read("{'opens': " + time + "}").opens()).isEqualTo("2027-03-01T18:30:00Z");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " ", "2027-03-01T19:30", "2027-02-30T19:30Z"})
  void whatIsNoTimeIsRefusedWithAnExample(String time) {
    assertThatThrownBy(() -> read("{'opens': '" + time + "'}"))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("such as 2027-");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'opens': 1900000000000} | not of milliseconds
          {'opens': true}          | opens: a time is a text
          {'life_s': 1.5}          | life_s needs a whole number
          {'life_s': 1e999999999}  | life_s needs a whole number
          {'life': 1}              | Unrecognized property "life"
          """)
  void aRefusalNamesTheFieldAndNoClass(String json, String cause) {
    assertThatThrownBy(() -> read(json))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining(cause)
        .hasMessageNotContainingAny("java.", "lumendome");
  }

  @ParameterizedTest
  @ValueSource(strings = {"600", "600.0", "6e2"})
  void aWholeNumberMayHaveAPoint(String number) {
    assertThat(read("{'life_s': " + number + "}").lifeS()).isEqualTo(600);
  }

  @Test
  void anEmptyTextIsNoNumber() {
    assertThatThrownBy(() -> read("{'life_s': ''}")).isInstanceOf(BadInputException.class);
    assertThat(read("{'life_s': null, 'opens': null}")).isEqualTo(new Order(null, null));
  }

  private static Order read(String json) {
    return Json.readStrictly(json.replace('\'', '"').getBytes(UTF_8), Order.class);
  }
}
