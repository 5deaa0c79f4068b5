package com.lumendome.player.decode;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Grid;
import com.lumendome.media.Lens;
import com.lumendome.media.Pose;
import com.lumendome.media.VideoFormat;
import com.lumendome.media.Viewport;
import com.lumendome.player.PlayerRig;
import com.lumendome.player.predict.NearbyTiles;
import com.lumendome.protocol.Ability;
import com.lumendome.protocol.Window;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DecodePlanTest {
  /** Levels 1 and 2 have tiles of 320 pixels, and the others of 640. */
  static final VideoFormat EIGHT_K =
      new VideoFormat(
          30,
          false,
          List.of(1_920, 3_840, 3_840, 7_680, 7_680, 7_680),
          Collections.nCopies(Grid.LEVELS, 1),
          1);

  @ParameterizedTest
  @CsvSource({"4999, true", "5000, false"})
  void onlyAPlayerWithSlowDecodersAsksForEarlyTiles(int framesPerSecond, boolean early) {
    DecoderLimits decoders = new DecoderLimits(3, framesPerSecond);
    PlayerRig rig = new PlayerRig(1, List.of("home"), List.of(), Set.of(), decoders);

    assertThat(rig.sockets.getFirst().hello.can(Ability.EARLY)).isEqualTo(early);
  }

  @ParameterizedTest
  @CsvSource({
    "1, 960, 1, 0",
    "2, 960, 2, 2",
    "3, 960, 3, 5",
    "99, 960, 5, 5",
    "3, 75, 3, 5",
    "3, 74, 1, 0"
  })
  void onlyLevelsThatHaveADecoderAreBought(int count, int framesPerSecond, int used, int level) {
    DecodePlan plan = new DecodePlan(new DecoderLimits(count, framesPerSecond), EIGHT_K);

    assertThat(plan.decoders()).isEqualTo(used);
    assertThat(plan.maxLevel()).isEqualTo(level);
  }

  @Test
  void eachSegmentKeepsTheTilesThatAreSeenMost() {
    DecodePlan plan = new DecodePlan(new DecoderLimits(3, 120), null);
    List<Window> bid =
        List.of(
            window(0, 100, 0.6f, 0.3f, 0.1f, 0),
            window(100, 900, 0, 0.5f, 0.4f, 0.01f),
            window(1_000, 1_000, 0.2f, 0.1f, 0.1f, 0.6f));

    BidLimit limit = new BidLimit();
    assertThat(plan.tilesAtOnce()).isEqualTo(2);
    assertThat(limit.apply(bid, plan.tilesAtOnce()).stream().map(DecodePlanTest::tiles))
        .containsExactly(List.of(1, 2), List.of(1, 2), List.of(0, 3));
    assertThat(new DecodePlan(DecoderLimits.DEFAULT, null).tilesAtOnce()).isEqualTo(Grid.TILES);
  }

  @Test
  void aTileThatMayHaveBeenBoughtGivesWayOnlyToAMuchBetterOne() {
    BidLimit limit = new BidLimit();

    assertThat(
            Stream.of(0.1f, 0.35f, 0.45f)
                .map(rival -> tiles(limit.apply(List.of(window(0, 1_000, 0.2f, rival)), 1).get(0))))
        .containsExactly(List.of(0), List.of(0), List.of(1));
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "10, 15", "-100, -40", "170, 20"})
  void withRoomForThreeTilesThoseThatAreLookedAtAreBoughtAndDecoded(double yaw, double pitch) {
    Pose pose = new Pose(yaw, pitch);
    NearbyTiles nearby = new NearbyTiles();
    float[] middle = new float[Grid.TILES];
    new Viewport(40, 40).shares(pose, middle);
    Window view = Window.of(0, 1_000, nearby.inView(pose, Lens.STANDARD));
    DecodeSchedule<Integer> schedule =
        new DecodeSchedule<>(new DecodePlan(DecoderLimits.DEFAULT, EIGHT_K));
    schedule.limitTiles(3);
    schedule.follow(0, nearby.coming(pose, Lens.STANDARD, 0), false);
    IntStream.range(0, Grid.TILES).forEach(tile -> schedule.add(0, tile, 1, tile));
    List<Integer> decoded =
        Stream.generate(() -> schedule.next(1, 0))
            .takeWhile(Objects::nonNull)
            .map(DecodeSchedule.Turn::clip)
            .distinct()
            .toList();

    List<Integer> bought = tiles(new BidLimit().apply(List.of(view), 3).getFirst());
    assertThat(bought.stream().mapToDouble(tile -> middle[tile]).sum()).isGreaterThan(0.7);
    assertThat(decoded).hasSize(3);
    assertThat(decoded.stream().mapToDouble(tile -> middle[tile]).sum()).isGreaterThan(0.7);
  }

  @ParameterizedTest
  @CsvSource({"937, 23", "938, 72"})
  void aDeviceThatCanPlayAWholeViewHasNoLimitOnItsTiles(int framesPerSecond, int tiles) {
    assertThat(DecodePlan.tilesAtOnce(framesPerSecond, 30)).isEqualTo(tiles);
  }

  @Test
  void aDeviceThatDecodesNothingIsRefused() {
    assertThatThrownBy(() -> new DecoderLimits(0, 960)).isInstanceOf(BadInputException.class);
    assertThatThrownBy(() -> new DecoderLimits(3, 0)).isInstanceOf(BadInputException.class);
  }

  private static Window window(int startMs, int lengthMs, float... shares) {
    return Window.of(startMs, lengthMs, Arrays.copyOf(shares, Grid.TILES));
  }

  private static List<Integer> tiles(Window window) {
    return IntStream.range(0, Grid.TILES).filter(tile -> window.share(tile) > 0).boxed().toList();
  }
}
