package com.lumendome.s3;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lumendome.origin.storage.ShowStorage.Span;
import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class SpanRunTest {
  private static final int GAP = SpanRun.MOST_GAP_BYTES;

  @Test
  void aRequestCoversTheNearSpansThatFollowEachOtherInOneFile() {
    List<Span> spans =
        List.of(
            new Span("a", 0, 10),
            new Span("a", 10 + GAP, 10),
            new Span("a", 21 + 2 * GAP, 10),
            new Span("a", 5, 10),
            new Span("b", 15, 0),
            new Span("b", 20, 10));

    assertThat(SpanRun.of(spans))
        .map(run -> run.path() + " " + run.range())
        .containsExactly(
            "a bytes=0-" + (19 + GAP),
            "a bytes=" + (21 + 2 * GAP) + "-" + (30 + 2 * GAP),
            "a bytes=5-14",
            "b bytes=20-29");
  }

  @Test
  void theGapsAreLeftOutAndAShortFileIsNoticed() throws IOException {
    SpanRun run = new SpanRun(List.of(new Span("a", 100, 2), new Span("a", 105, 3)));

    assertThat(run.cutFrom(body("ab...cde"))).asString(US_ASCII).isEqualTo("abcde");
    assertThatThrownBy(() -> run.cutFrom(body("ab...cd"))).isInstanceOf(EOFException.class);
    assertThatThrownBy(() -> run.cutFrom(body("ab."))).isInstanceOf(EOFException.class);
  }

  private static ByteArrayInputStream body(String text) {
    return new ByteArrayInputStream(text.getBytes(US_ASCII));
  }
}
