package com.lumendome.player.headset;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lumendome.media.Pose;
import com.lumendome.player.PlayerException;
import java.util.Base64;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.DoubleRange;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("wiring")
class HeadsetInputTest {
  @Property
  void aQuaternionOfAnyLengthGivesItsYawAndPitch(
      @ForAll @DoubleRange(min = -180, max = 180) double yawDeg,
      @ForAll @DoubleRange(min = -90, max = 90) double pitchDeg) {
    // A turn to the right is negative about +Y, and a look up is positive about +X.
    double yaw = Math.toRadians(-yawDeg) / 2;
    double pitch = Math.toRadians(pitchDeg) / 2;
    Quaternion turned =
        new Quaternion(
            3 * Math.cos(yaw) * Math.sin(pitch),
            3 * Math.sin(yaw) * Math.cos(pitch),
            -3 * Math.sin(yaw) * Math.sin(pitch),
            3 * Math.cos(yaw) * Math.cos(pitch));
    assertThat(turned.pose().distanceDeg(new Pose(yawDeg, pitchDeg))).isLessThan(1e-4);
  }

  @Property
  void aQuaternionGivesTheRollOfAHeadThatLooksUp(
      @ForAll @DoubleRange(min = -80, max = 80) double pitchDeg,
      @ForAll @DoubleRange(min = -170, max = 170) double rollDeg) {
    // A lean to the right is negative about +Z.
    double pitch = Math.toRadians(pitchDeg) / 2;
    double roll = Math.toRadians(-rollDeg) / 2;
    Quaternion leaning =
        new Quaternion(
            2 * Math.sin(pitch) * Math.cos(roll),
            -2 * Math.sin(pitch) * Math.sin(roll),
            2 * Math.cos(pitch) * Math.sin(roll),
            2 * Math.cos(pitch) * Math.cos(roll));
    assertThat(leaning.pose().distanceDeg(new Pose(0, pitchDeg))).isLessThan(1e-4);
    assertThat(Math.abs(leaning.rollDeg() - rollDeg)).isLessThan(1e-6);
  }

  @Test
  void badInputNamesItsCause() {
    assertThatThrownBy(() -> new Quaternion(0, 0, 0, 0).pose()).hasMessageContaining("not zero");
    assertThatThrownBy(() -> new Viewing("a.b.c", "https://host/x"))
        .hasMessageContaining("wss://host:port");
    assertThatThrownBy(() -> new Viewing("nonsense", "wss://127.0.0.1:1").open())
        .isInstanceOfSatisfying(
            PlayerException.class,
            e -> assertThat(e.kind()).isEqualTo(PlayerException.Kind.BAD_TICKET));
  }

  @Test
  void aTicketGoesInTheClearOnlyOnLoopback() {
    assertThat(List.of("ws://localhost:1", "ws://127.8.0.1:1", "ws://[::1]:1", "wss://a.example:1"))
        .allMatch(Viewing::isPrivate);
    for (String host :
        List.of("a.example", "192.0.2.1", "127.0.0.1.a.example", "localhost.example")) {
      assertThatThrownBy(() -> new Viewing("a.b.c", "wss://a.example:1", "ws://" + host + ":1"))
          .hasMessageContaining("in the clear");
    }
  }

  @Test
  void aViewersNameCannotPoseAsTheShow() {
    String claims =
        "{\"sub\":\",\\\"show\\\":\\\"%s\\\"\",\"show\":\"%s\"}"
            .formatted("1".repeat(64), "2".repeat(64));
    String ticket =
        "h."
            + Base64.getUrlEncoder().withoutPadding().encodeToString(claims.getBytes(UTF_8))
            + ".s";
    assertThat(TicketText.show(ticket)).hasToString("2".repeat(64));
  }
}
