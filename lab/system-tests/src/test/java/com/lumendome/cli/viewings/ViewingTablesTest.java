package com.lumendome.cli.viewings;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.edge.viewings.archive.ViewingRecord;
import com.lumendome.host.Json;
import com.lumendome.media.Digest;
import java.util.List;
import org.junit.jupiter.api.Test;

class ViewingTablesTest {
  /** Two stalls came between two reports, and the line of the site that heard the third is lost. */
  @Test
  void theListOfStallsAddsUpToItsViewingsRow() {
    String line =
        """
        {"ts":9000,"started":0,"site":"s1","viewer":"ann","cid":"%s","title":"Encore","sn":3,
         "played_ms":5000,"bsa":4,"bsda":2000,"refusals":0,"pt":5000,"end":"left",
         "stalls":[{"at":1000,"ms":900,"cause":"link","bsa":2,"bsda":900},
                   {"at":8000,"ms":400,"cause":"site","bsa":4,"bsda":2000}]}
        """
            .formatted(Digest.ZERO);

    String text =
        ViewingTables.inFull(List.of(Json.read(line.getBytes(UTF_8), ViewingRecord.class)));

    assertThat(text.replaceAll(" +", " ").lines().map(String::strip))
        .endsWith(
            "1970-01-01T00:00:01Z Encore (00000000) 2 0.90 s link",
            "1970-01-01T00:00:08Z Encore (00000000) 1 0.40 s site",
            "- Encore (00000000) 1 0.70 s unknown");
  }
}
