package com.lumendome.system.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.assertj.core.api.Assertions.within;
import static org.awaitility.Awaitility.await;

import com.lumendome.media.Pose;
import com.lumendome.player.PlayerException;
import com.lumendome.player.headset.HeadsetPlayer;
import com.lumendome.player.headset.Viewing;
import com.lumendome.system.cluster.InProcess;
import com.lumendome.system.cluster.LiveCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The commands that give and take away access, against a running cluster and a real player. */
class AccessIT {
  private static final Duration WAIT = Duration.ofSeconds(60);

  @TempDir static Path folder;
  private static LiveCluster cluster;

  @BeforeAll
  static void start() throws Exception {
    cluster = LiveCluster.start(folder, 60);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void revokingEndsAViewingAndANewTicketPlays() {
    try (HeadsetPlayer player = playing(lumen(0, "ticket", "encore", "ann"))) {
      assertThat(lumen(0, "revoke", "--viewer", "Ann")).contains("Connections ended: 0.");
      assertThat(lumen(0, "revoke", "--viewer", "ann")).containsPattern("ended: [12]\\.");
      assertThat(failure(player)).hasMessageContaining("revoked");
    }
    playing(lumen(0, "ticket", "encore", "ann")).close();
  }

  @Test
  void unpublishingATitleTakesAllItsVersionsDownUntilOneIsPublishedAgain() {
    String first =
        lumen(0, "publish", "opener", "--seconds", "40", "--seed", "1").lines().toList().getLast();
    String second =
        lumen(0, "publish", "opener", "--seconds", "2", "--seed", "2").lines().toList().getLast();
    try (HeadsetPlayer player = playing(lumen(0, "ticket", first, "bob"))) {
      assertThat(lumen(0, "unpublish", "opener")).contains(first, second);
      assertThat(failure(player).kind()).isEqualTo(PlayerException.Kind.UNKNOWN_SHOW);
    }
    assertThat(lumen(0, "shows")).contains("encore").doesNotContain("opener");
    assertThat(lumen(2, "ticket", "opener", "bob")).contains("has the show 'opener'");
    assertThat(lumen(0, "unpublish", "opener")).contains(first);
    assertThat(lumen(2, "unpublish", "Opener")).contains("or title 'Opener'");

    lumen(0, "publish", "opener", "--seconds", "40", "--seed", "1");
    playing(lumen(0, "ticket", "opener", "bob")).close();
  }

  @Test
  void aTicketSoldInAdvanceWaitsAndKeepsItsKeyFromRetirement() {
    String opens = OffsetDateTime.now(ZoneOffset.UTC).plusDays(30).toString();
    String ticket = lumen(0, "ticket", "encore", "cy", "--opens", opens);
    assertThat(new Viewing(ticket, cluster.address("s1")).opensAt().orElseThrow())
        .isCloseTo(OffsetDateTime.parse(opens).toInstant(), within(1, ChronoUnit.SECONDS));
    try (HeadsetPlayer early = open(ticket)) {
      await().atMost(WAIT).until(() -> early.trouble().orElse("").contains("opens at"));
      assertThat(early.frame()).isEmpty();
      assertThat(early.show()).isEmpty();
    }
    lumen(0, "keys rotate-tickets", "--after-s", "0");
    await()
        .atMost(WAIT)
        .until(() -> lumen(0, "keys retire-tickets", "--idle-s", "1").contains("last until"));
  }

  @Test
  void aLinkKeepsThePathThatAProxyServesTheDashboardUnder() {
    for (String path : List.of("/lumen", "/lumen/", "/lumen/#key=1", "/lumen/viewer/")) {
      assertThat(lumen(0, "ticket", "encore", "di", "--link", "http://127.0.0.1:1" + path))
          .contains("http://127.0.0.1:1/lumen/viewer/#ticket=");
    }
  }

  private static HeadsetPlayer open(String ticket) {
    return new Viewing(ticket, cluster.address("s1")).trust(cluster.authority()).open();
  }

  private static HeadsetPlayer playing(String ticket) {
    HeadsetPlayer player = open(ticket);
    awaitPicture(player);
    return player;
  }

  static void awaitPicture(HeadsetPlayer player) {
    player.look(Pose.FRONT);
    await().pollInSameThread().atMost(WAIT).until(() -> player.frame().isPresent());
  }

  static PlayerException failure(HeadsetPlayer player) {
    return await()
        .pollInSameThread()
        .atMost(WAIT)
        .until(() -> catchThrowableOfType(PlayerException.class, player::frame), e -> e != null);
  }

  private static String lumen(int status, String command, String... arguments) {
    return InProcess.lumen(folder.resolve("cluster.yaml"), status, command, arguments);
  }
}
