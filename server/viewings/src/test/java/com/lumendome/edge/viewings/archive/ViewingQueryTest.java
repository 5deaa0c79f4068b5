package com.lumendome.edge.viewings.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.edge.viewings.archive.ViewingQuery.Slice;
import com.lumendome.host.Json;
import com.lumendome.transport.http.Request;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ViewingQueryTest {
  @Test
  void aBoundMayBeEmptyOrATime() {
    Map<String, List<String>> query =
        new QueryStringDecoder("?viewer=&show=&since=2027-03-01T19:30+01:00&until=").parameters();

    assertThat(
            ViewingQuery.of(new Request(Map.of(), query, EmptyHttpHeaders.INSTANCE, new byte[0])))
        .isEqualTo(new ViewingQuery("", "", 1_803_925_800_000L, Long.MAX_VALUE));
  }

  @ParameterizedTest
  @ValueSource(strings = {"ann", "zoë", "a\"b", "a\\", "\"viewer\":\"x\"", "🎸"})
  void noLineIsRuledOutOfItsOwnSliceUnparsed(String viewer) {
    String line = new String(Json.write(Map.of("viewer", viewer)), UTF_8);
    List<Slice> slices =
        LongStream.range(0, 16).mapToObj(n -> new Slice(n << 28, (n + 1) << 28)).toList();

    assertThat(slices)
        .filteredOn(slice -> slice.has(viewer))
        .singleElement()
        .matches(slice -> new ViewingQuery("", "", 0, 1, slice).mayMatch().test(line));
  }
}
