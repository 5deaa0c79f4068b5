package com.lumendome.player.headset;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Pose;
import com.lumendome.player.PlaybackState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An application's calls to a player whose site never answers. */
class HeadsetCallsTest implements Transport.Socket {
  private static final String CLAIMS = "{\"sub\":\"ann\",\"show\":\"" + "2".repeat(64) + "\"}";
  private static final String TICKET =
      "h." + Base64.getUrlEncoder().withoutPadding().encodeToString(CLAIMS.getBytes(UTF_8)) + ".s";

  private final Viewing viewing = new Viewing(TICKET, "wss://127.0.0.1:1");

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
