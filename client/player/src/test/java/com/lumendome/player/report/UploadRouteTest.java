package com.lumendome.player.report;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.media.Digest;
import com.lumendome.player.PlayerRig;
import com.lumendome.player.PlayerRig.Socket;
import com.lumendome.protocol.SiteMessage;
import com.lumendome.protocol.SiteMessage.Neighbor;
import com.lumendome.protocol.SiteMessage.Outcome;
import com.lumendome.protocol.SiteMessage.Receipt;
import com.lumendome.protocol.ViewerMessage.Upload;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A viewer watches 40 s at home, whose neighbors are a and b. */
class UploadRouteTest {
  private final PlayerRig rig = PlayerRig.playing(1, new Neighbor("a", 9), new Neighbor("b", 9));
  private final Socket home = rig.last();
  private final Map<Socket, Integer> answered = new HashMap<>();

  @Test
  void aViewerWhoseSiteCannotSaveUsesItsStandby() {
    watch(socket -> socket.equals(home) ? Outcome.RETRY : Outcome.SAVED);

    assertAllSavedAtHome();
    assertThat(rig.standbys).hasSize(1);
  }

  @Test
  void orAThirdSiteIfThatCannotEither() {
    watch(
        socket ->
            socket.equals(home) || socket.equals(rig.standbys.getFirst())
                ? Outcome.RETRY
                : Outcome.SAVED);

    assertAllSavedAtHome();
    assertThat(rig.standbys).hasSize(2).allMatch(it -> it.open);
  }

  @Test
  void orTheFarthestIfManyNearOnesCannot() {
    home.say(
        new SiteMessage.Neighbors(
            Stream.of("a", "b", "c", "d", "e", "f").map(it -> new Neighbor(it, 9)).toList()));
    home.say(new SiteMessage.Refuges(List.of(new Neighbor("far", 9))));

    watch(socket -> socket.address.equals("far") ? Outcome.SAVED : Outcome.RETRY);

    assertAllSavedAtHome();
  }

  @Test
  void whileNoSiteCanSaveItSeldomDials() {
    watch(socket -> Outcome.RETRY);

    assertThat(rig.standbys).as("the standby, and one dial in each of two rounds").hasSize(3);
    assertThat(rig.player.stats().lostChunks()).isZero();
  }

  @Test
  void aSiteThatIsOnlySlowIsNotLeft() {
    watch(socket -> null);

    assertThat(rig.standbys).singleElement().matches(it -> it.sent(Upload.class).isEmpty());
  }

  private void assertAllSavedAtHome() {
    assertThat(rig.player.uploadsPending()).isZero();
    assertThat(rig.saved).hasSizeGreaterThanOrEqualTo(8);
    assertThat(rig.sockets).containsExactly(home);
  }

  private void watch(Function<Socket, @Nullable Outcome> outcomeAt) {
    for (int ms = 3_100; ms <= 50_000; ms += 100) {
      if (ms % 1_000 == 0 && ms / 1_000 + 6 < 40) {
        home.base(ms / 1_000 + 6, ms / 1_000 + 7);
      }
      rig.runTo(ms);
      List.copyOf(rig.standbys).stream()
          .filter(it -> it.ready == null)
          .forEach(it -> it.standBy("home"));
      for (Socket socket : Stream.concat(Stream.of(home), rig.standbys.stream()).toList()) {
        List<Upload> uploads = socket.sent(Upload.class);
        int from = answered.getOrDefault(socket, 0);
        answered.put(socket, uploads.size());
        for (Upload upload : uploads.subList(from, uploads.size())) {
          Outcome outcome = outcomeAt.apply(socket);
          if (outcome != null && socket.open) {
            socket.say(new Receipt(Digest.of(upload.chunk()), outcome));
          }
        }
      }
    }
  }
}
