package com.lumendome.edge.viewings.archive;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.transport.http.Request;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ViewingQueryTest {
  @Test
  void aBoundMayBeEmptyOrATime() {
    Map<String, List<String>> query =
        new QueryStringDecoder("?viewer=&show=&since=2027-03-01T19:30+01:00&until=").parameters();

    assertThat(
            ViewingQuery.of(new Request(Map.of(), query, EmptyHttpHeaders.INSTANCE, new byte[0])))
        .isEqualTo(new ViewingQuery("", "", 1_803_925_800_000L, Long.MAX_VALUE));
  }
}
