package com.lumendome.edge.viewings.archive;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.edge.viewings.archive.ViewingQuery.Slice;
import com.lumendome.transport.http.Request;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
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
  void aLineIsReadForItsOwnSliceAloneHoweverItsFileChanges(String viewer, @TempDir Path folder)
      throws IOException {
    ViewingFiles files = new ViewingFiles(folder, 1 << 20);
    files.append(List.of(line("first"), line(viewer)), LocalDate.EPOCH);
    assertThat(viewersBySlice(files)).containsExactlyInAnyOrder("first", viewer);

    files.append(List.of(line("later")), LocalDate.EPOCH);
    assertThat(viewersBySlice(files)).containsExactlyInAnyOrder("first", viewer, "later");

    files.eraseSome(files.toErase(), it -> it.viewer().equals("first"));
    assertThat(viewersBySlice(files)).containsExactlyInAnyOrder(viewer, "later");
    assertThat(files.read(files.list().getFirst(), new ViewingQuery(viewer, "", 0, 1)))
        .containsExactly(line(viewer));
  }

  private static List<String> viewersBySlice(ViewingFiles files) throws IOException {
    List<String> viewers = new ArrayList<>();
    for (long n = 0; n < 16; n++) {
      Slice slice = new Slice(n << 28, (n + 1) << 28);
      for (ViewingRecord line :
          files.read(files.list().getFirst(), new ViewingQuery("", "", 0, 1, slice)).toList()) {
        assertThat(slice.has(line.viewer())).isTrue();
        viewers.add(line.viewer());
      }
    }
    return viewers;
  }

  private static ViewingRecord line(String viewer) {
    return FoundViewingsTest.line(viewer, "s1", 0, 0);
  }
}
