package com.lumendome.player.headset;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Pose;
import com.lumendome.media.VideoCodec;
import com.lumendome.player.PlaybackState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An application's calls to a player whose site never answers. */
@Tag("wiring")
class HeadsetCallsTest implements Transport.Socket {
  private final Viewing viewing = new Viewing(ticket(""), "wss://127.0.0.1:1");

  private static String ticket(String moreClaims) {
    String claims = "{\"sub\":\"ann\",\"show\":\"" + "2".repeat(64) + "\"" + moreClaims + "}";
    return "h."
        + Base64.getUrlEncoder().withoutPadding().encodeToString(claims.getBytes(UTF_8))
        + ".s";
  }

  @Test
  void aTicketIsReplacedOnlyByOneForTheSameShowing() {
    String gala = ",\"showing\":\"gala\"";
    try (HeadsetPlayer player =
        new Viewing(ticket(gala), "wss://127.0.0.1:1").transport((_, _) -> this).open()) {
      player.replaceTicket(ticket(gala + ",\"exp\":9"));
      for (String other : List.of("", gala.replace("gala", "matinee"))) {
        assertThatThrownBy(() -> player.replaceTicket(ticket(other)))
            .isInstanceOf(BadInputException.class)
            .hasMessageContaining("another showing");
      }
    }
  }

  @Test
  void aPreparedPlayerDialsAtOnceAndItsWaitIsAStallOnlyFromPlay() throws InterruptedException {
    CountDownLatch dials = new CountDownLatch(2);
    viewing.startAt(Duration.ZERO, Duration.ofHours(1));
    viewing.transport(
        (_, _) -> {
          dials.countDown();
          return this;
        });
    try (HeadsetPlayer player = viewing.prepare()) {
      assertThat(dials.await(60, SECONDS)).isTrue();
      assertThat(player.stats().stalledUs()).isZero();
      assertThat(player.state()).isEqualTo(PlaybackState.PAUSED);
      assertThat(player.isPrepared()).isFalse();

      player.play();
      await().until(() -> player.stats().stalledUs() > 0);
    }
  }

  @Test
  void theWaitForAShowIsAStall() throws InterruptedException {
    assertThat(stalledUsBySecondDial(ticket(""))).isPositive();
  }

  @Test
  void theWaitForAShowingThatHasStartedIsAStall() throws InterruptedException {
    String gala = ",\"showing\":\"gala\",\"start_ms\":" + System.currentTimeMillis();
    assertThat(stalledUsBySecondDial(ticket(gala))).as("stall since the start").isPositive();
  }

  @Test
  void theWaitForAShowingThatIsStillToComeIsNone() throws InterruptedException {
    String gala = ",\"showing\":\"gala\",\"start_ms\":" + (System.currentTimeMillis() + 600_000);
    assertThat(stalledUsBySecondDial(ticket(gala))).isZero();
  }

  private long stalledUsBySecondDial(String ticket) throws InterruptedException {
    CountDownLatch dials = new CountDownLatch(2);
    Viewing unanswered =
        new Viewing(ticket, "wss://127.0.0.1:1")
            .startAt(Duration.ZERO, Duration.ZERO)
            .transport(
                (_, _) -> {
                  dials.countDown();
                  return this;
                });
    try (HeadsetPlayer player = unanswered.open()) {
      assertThat(dials.await(60, SECONDS)).isTrue();
      return player.stats().stalledUs();
    }
  }

  @Test
  void aPlayerThatPrefersAv1RefusesATicketWithoutItsTwin() {
    String twin = ",\"twin\":\"" + "3".repeat(64) + "\"";
    Viewing both = new Viewing(ticket(twin), "wss://127.0.0.1:1").transport((_, _) -> this);
    try (HeadsetPlayer inH264 = both.open()) {
      inH264.replaceTicket(ticket(""));
    }
    try (HeadsetPlayer player = both.codecs(VideoCodec.AV1).open()) {
      player.replaceTicket(ticket(twin + ",\"exp\":9"));
      for (String other : List.of("", twin.replace('3', '4'))) {
        assertThatThrownBy(() -> player.replaceTicket(ticket(other)))
            .isInstanceOf(BadInputException.class)
            .hasMessageContaining("AV1");
      }
    }
  }

  @Test
  void norOneThatLacksTheTwinOfAFurtherCamera() {
    String camera = ",\"cameras\":[{\"id\":\"" + "5".repeat(64) + "\"%s}]";
    String withTwin = camera.formatted(",\"av1\":\"" + "6".repeat(64) + "\"");
    Viewing both = new Viewing(ticket(withTwin), "wss://127.0.0.1:1").transport((_, _) -> this);
    try (HeadsetPlayer player = both.codecs(VideoCodec.AV1).open()) {
      player.replaceTicket(ticket(withTwin + ",\"exp\":9"));
      assertThatThrownBy(() -> player.replaceTicket(ticket(camera.formatted(""))))
          .isInstanceOf(BadInputException.class)
          .hasMessageContaining("AV1");
    }
  }

  @Test
  void aLatecomerIsAtItsPositionFromTheFirstWithNoStall() throws Exception {
    CompletableFuture<Void> dialed = new CompletableFuture<>();
    viewing.startAt(Duration.ofSeconds(2), Duration.ofSeconds(-5));
    HeadsetPlayer player =
        viewing
            .transport(
                (_, _) -> {
                  dialed.complete(null);
                  return this;
                })
            .open();
    try (player) {
      assertThat(player.stats().positionUs()).isEqualTo(7_000_000);
      dialed.get(60, SECONDS);
    }

    assertThat(player.stats().stalledUs()).isZero();
  }

  @Test
  void closeInAListenerDoesItsWorkEvenIfTheExecutorRunsTasksAtOnce() throws Exception {
    CompletableFuture<HeadsetPlayer> opened = new CompletableFuture<>();
    CompletableFuture<PlaybackState> afterClose = new CompletableFuture<>();
    HeadsetListener closer =
        new HeadsetListener() {
          @Override
          public void stateChanged(PlaybackState state) {
            opened.join().close();
            afterClose.complete(opened.join().state());
          }
        };
    opened.complete(viewing.transport((_, _) -> this).listener(closer, Runnable::run).open());

    assertThat(afterClose.get(60, SECONDS)).isEqualTo(PlaybackState.STOPPED);
  }

  @Test
  @SuppressWarnings("NullAway") // An application need not be checked for nulls.
  void aMissingPoseIsRefusedByTheCall() {
    try (HeadsetPlayer player = viewing.transport((_, _) -> this).open()) {
      assertThatThrownBy(() -> player.look((Pose) null)).isInstanceOf(BadInputException.class);
    }
  }

  @Test
  void aFileWithNoCertificateIsRefused(@TempDir Path folder) throws IOException {
    Path empty = Files.createFile(folder.resolve("ca.pem"));

    assertThatThrownBy(() -> viewing.trust(empty))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("no certificate");
  }

  @Override
  public void send(byte[] message) {}

  @Override
  public void close() {}
}
