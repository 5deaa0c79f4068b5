package com.lumendome.system.video;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.cli.Lumen;
import com.lumendome.media.Grid;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Crowds on a film whose GOPs of four seconds have 300 kB, the most that any show has. */
class SimulatedGopsTest {
  private static final String HELD = "Every promise held.";

  @TempDir Path folder;

  @BeforeEach
  void writeFilmAndTable() throws Exception {
    TinyFilms.make(folder, "-f lavfi -i testsrc2=192x96:r=30:d=4 film.mp4");
    writeTable(150_000, 50_000);
  }

  private void writeTable(int keyBytes, int laterBytes) throws IOException {
    StringBuilder table =
        new StringBuilder("second,level,tile,bytes,psnr_db,base_gop,base_group\n");
    for (int second = 0; second < 4; second++) {
      for (int level = 0; level < Grid.LEVELS; level++) {
        int bytes =
            level > Grid.BASE_LEVEL ? Grid.sphereBytes(level) : second > 0 ? laterBytes : keyBytes;
        for (int tile = 0; tile < Grid.TILES; tile++) {
          table.append(
              "%s,%s,%s,%s,%s,4,6\n"
                  .formatted(second, level, tile, bytes / Grid.TILES, 30 + 3 * level));
        }
      }
    }
    Files.writeString(folder.resolve("tiles.csv"), table);
  }

  /** The survivor has 1.5 Mbps for each, and all need the same key segments in the same seconds. */
  @Test
  void anAudienceInStepLosesASiteInMidGopAndNobodyStalls() throws IOException {
    String said =
        simulate(
            """
            generate: {site_viewers: [20, 20], site_link_mbps: [60, 60], timing: aligned,
              history: 0, video: film.mp4, tiles: tiles.csv}
            faults: [{at_s: 8.5, do: crash, target: s1}]
            """);
    assertThat(said).contains(HELD).containsPattern("resume +[12][0-9] +0 ");
  }

  @Test
  void aStartAtAGopsEndIsInTimeOnThreeMbps() throws IOException {
    assertThat(startAtAGopsEnd(3)).contains(HELD);
  }

  /** From a film whose seconds are all alike to a still and silent one. */
  @ParameterizedTest
  @ValueSource(ints = {42_500, 110_000, 167_000})
  void aStartAtTheEndOfTheLargestGopThatPublishMakesIsInTimeOnTheSlowestLink(int keyBytes)
      throws IOException {
    writeTable(keyBytes, (BaseGopsDecodingTest.MOST_GOP_BYTES - keyBytes) / 3);

    assertThat(startAtAGopsEnd(1.6)).contains(HELD);
  }

  private String startAtAGopsEnd(double mbps) throws IOException {
    Files.writeString(folder.resolve("head.csv"), "t_ms,yaw_deg,pitch_deg\n0,0,0\n30000,0,0\n");
    Files.writeString(
        folder.resolve("viewers.csv"),
        "viewer,site,show,join_s,start_s,watch_s,link_mbps,rtt_ms,trace\n"
            + "ann,s1,encore,1,7.9,10,%s,20,head.csv\n".formatted(mbps));
    return simulate(
        """
        shows: [{id: encore, seconds: 30, video: film.mp4, tiles: tiles.csv}]
        sites: [{id: s1, link_mbps: 100}]
        viewers: viewers.csv
        """);
  }

  private String simulate(String scenario) throws IOException {
    Path file = folder.resolve("s.yaml");
    Files.writeString(file, "name: s\nseed: 1\nduration_s: 18\n" + scenario);
    StringWriter said = new StringWriter();
    Lumen.commandLine()
        .setOut(new PrintWriter(said))
        .setErr(new PrintWriter(said))
        .execute("simulate", file.toString(), "--out", folder.resolve("out").toString());
    return said.toString();
  }
}
