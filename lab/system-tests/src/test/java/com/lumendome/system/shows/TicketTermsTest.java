package com.lumendome.system.shows;

import static com.lumendome.system.cluster.InProcessCluster.soon;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.config.ClusterFile;
import com.lumendome.media.range.ShowRange;
import com.lumendome.player.Frame;
import com.lumendome.player.PlaybackState;
import com.lumendome.player.PlayerException;
import com.lumendome.player.headset.HeadsetListener;
import com.lumendome.player.headset.HeadsetPlayer;
import com.lumendome.player.headset.Viewing;
import com.lumendome.system.cluster.InProcessCluster;
import com.lumendome.system.cluster.Origins;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A shop's terms, from the sale to a player that changes sites. */
class TicketTermsTest {
  @TempDir static Path folder;
  private static InProcessCluster club;

  @BeforeAll
  static void start() throws Exception {
    club = InProcessCluster.madeByInit(folder, 2);
    Files.writeString(folder.resolve("ranges.csv"), "127.0.0.0/8,,no\n192.0.2.0/24,s1,SE\n");
    Files.writeString(club.file(), "\naddress_ranges: ranges.csv\n", StandardOpenOption.APPEND);
    club.lumen(0, "publish", "stage", "--seconds=40");
    club.lumen(0, "publish", "drums", "--seconds=39");
    club.lumen(0, "publish", "short", "--seconds=5");
    club.start("registrar1", "registrar2", "registrar3", "origin1", "s1", "s2");
    Origins.awaitCatalogue(club.node("origin1"));
  }

  @AfterAll
  static void stop() {
    club.close();
  }

  @Test
  void aPlayerBeginsSeeksAndEndsWithinItsRange() {
    String ticket =
        club.lumen(0, "ticket", "stage", "ann", "--from-s=20", "--until-s=22", "--order=0042");

    try (HeadsetPlayer player = viewing(ticket, "s1").open()) {
      soon(() -> assertThat(player.state()).isEqualTo(PlaybackState.ENDED));
      assertThat(player.stats().positionUs()).isEqualTo(22_000_000);

      player.pause();
      player.seek(Duration.ZERO);
      soon(() -> assertThat(player.frame().map(Frame::segment)).contains(20));
    }
  }

  @Test
  void aViewingEndsOnTimeAtASiteThatSawOnlyItsPass() throws Exception {
    Instant ends = Instant.now().plusSeconds(12).truncatedTo(ChronoUnit.SECONDS);
    String ticket = club.lumen(0, "ticket", "stage", "bob", "--ends=" + ends, "--countries=se,NO");
    String pass;
    try (HeadsetPlayer player = viewing(ticket, "s1").open()) {
      soon(() -> assertThat(player.ticket()).isNotEqualTo(ticket));
      pass = player.ticket();
    }

    assertThat(refusalOf(viewing(pass, "s2"))).contains("the ticket's viewing", "ended");
    assertThat(Instant.now()).isAfter(ends.minusSeconds(1));
  }

  @Test
  void aRangeHoldsAfterAFailover() throws Exception {
    String ticket = club.lumen(0, "ticket", "stage", "fay", "--from-s=2", "--until-s=30");
    try (HeadsetPlayer player = viewing(ticket, "s2").open()) {
      soon(() -> assertThat(player.ticket()).isNotEqualTo(ticket));
      assertThat(viewing(player.ticket(), "s1").range()).isEqualTo(new ShowRange(2, 30));

      club.stop("s2");
      player.seek(Duration.ofSeconds(28));

      soon(() -> assertThat(player.state()).isEqualTo(PlaybackState.ENDED));
      assertThat(player.stats().positionUs()).isEqualTo(30_000_000);
      assertThat(player.stats().site()).isEqualTo("s1");
    } finally {
      club.start("s2");
    }
  }

  @Test
  void aTicketHoldsOnlyInItsCountries() throws Exception {
    String ticket = club.lumen(0, "ticket", "stage", "cat", "--countries=SE");

    assertThat(refusalOf(viewing(ticket, "s1"))).contains("does not hold in NO");
  }

  @Test
  void camerasEndWithTheShortest() {
    String ticket = club.lumen(0, "ticket", "stage", "dan", "--camera=drums");

    assertThat(viewing(ticket, "s1").range()).isEqualTo(new ShowRange(0, 39));
  }

  @ParameterizedTest
  @CsvSource({
    "--camera=short, share one clock",
    "--camera=stage, named twice",
    "--camera=bass, is no show's id or title",
    "--until-s=41, lasts 40 s",
    "--from-s=-1, cannot run from -1 s",
    "--ends=2020-01-01T00:00:00Z, before they open",
    "--countries=UK, ISO 3166",
    "--order=, an order's number"
  })
  void aBadOrderSaysWhy(String option, String cause) {
    assertThat(club.lumen(2, "ticket", "stage", "eve", option)).contains(cause);
  }

  private static Viewing viewing(String ticket, String site) {
    ClusterFile cluster = club.cluster();
    return new Viewing(ticket, cluster.viewerUrl(cluster.edgesCalled(site).getFirst()))
        .trust(folder.resolve("keys/public/ca.pem"))
        .uploadTrace(false);
  }

  private static String refusalOf(Viewing viewing) throws Exception {
    CompletableFuture<PlayerException> failure = new CompletableFuture<>();
    HeadsetListener listener =
        new HeadsetListener() {
          @Override
          public void failed(PlayerException error) {
            failure.complete(error);
          }
        };
    try (HeadsetPlayer _ = viewing.listener(listener).open()) {
      return String.valueOf(failure.get(60, TimeUnit.SECONDS).getMessage());
    }
  }
}
