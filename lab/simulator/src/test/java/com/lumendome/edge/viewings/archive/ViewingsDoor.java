package com.lumendome.edge.viewings.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.edge.viewings.ViewingArchive;
import com.lumendome.media.Digest;
import com.lumendome.state.erasures.Ban;
import com.lumendome.transport.http.Request;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** Lets the fuzzer reach the parsers that are private to this package. */
public final class ViewingsDoor {

  private static final ViewingQuery ALL = new ViewingQuery("", "", 0, Long.MAX_VALUE);

  private ViewingsDoor() {}

  /** Whatever a site's file holds, a delete goes through, and leaves only whole records. */
  public static void file(Path folder, byte[] input) throws IOException {
    Path file = Files.write(folder.resolve("2027-01-01-000001.jsonl"), input);
    ViewingFiles files = new ViewingFiles(folder, ViewingArchive.MAX_BYTES);
    files.eraseSome(
        files.toErase(),
        record ->
            Ban.covering(record.viewer(), Digest.parse(record.cid()))
                .contains(Ban.of("ann", Digest.ZERO)));
    for (ViewingRecord record : files.read(file, ALL).toList()) {
      assertThat(List.of(record.site(), record.title(), record.end())).doesNotContainNull();
      assertThat(record.viewer()).isNotEqualTo("ann");
      assertThat(record.cid()).hasSize(64);
    }
  }

  /** A site understands a query as the command meant it. */
  public static void query(byte[] input) {
    String[] words = (new String(input, UTF_8) + "\n\n").split("\n", -1);
    ViewingQuery asked =
        ViewingQuery.of(
            request(
                Map.of(
                    "viewer",
                    List.of(words[0]),
                    "show",
                    List.of(words[1]),
                    "since",
                    List.of(words[2]))));
    assertThat(ViewingQuery.of(request(new QueryStringDecoder(asked.target()).parameters())))
        .isEqualTo(asked);
  }

  private static Request request(Map<String, List<String>> query) {
    return new Request(Map.of(), query, EmptyHttpHeaders.INSTANCE, new byte[0]);
  }
}
