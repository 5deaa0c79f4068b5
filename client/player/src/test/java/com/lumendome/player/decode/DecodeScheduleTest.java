package com.lumendome.player.decode;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.media.Grid;
import com.lumendome.media.VideoCodec;
import com.lumendome.media.VideoFormat;
import com.lumendome.media.frames.FrameOrder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Plays an 8K show of 30 frames a second, in virtual time, to decoders that are never busy. */
class DecodeScheduleTest {
  private static final int RATE = 30;
  private static final int STEP_US = 4_000;
  private static final int SMALL = 1;
  private static final int LARGE = 3;

  private record Clip(int segment, int tile, int level) {}

  private record Picture(Clip clip, int frame) {}

  private final float[] shares = new float[Grid.TILES];
  private final List<Long> fedAtUs = new ArrayList<>();
  private final Set<Picture> inTime = new HashSet<>();

  /** What each slot of each decoder last had. */
  private final Map<List<Integer>, Picture> references = new HashMap<>();

  /** What each decoder last had. */
  private final Map<Integer, DecodeSchedule.Turn<Clip>> lastTurns = new HashMap<>();

  private final List<Integer> tileFrames = new ArrayList<>();
  private int group = 1;
  private DecodePlan plan;
  private DecodeSchedule<Clip> schedule;
  private long nowUs;
  private long positionUs;

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void aViewWithMoreTilesThanSlotsHasEveryFrameInTimeAndOnce(int frames) {
    group = frames;
    open(3, 100_000);
    see(0, 24);
    IntStream.range(0, 3).forEach(segment -> arrive(segment, 0, 24, LARGE));
    play(3_000);

    assertThat(inTime).hasSize(3 * RATE * (1 + 24));
    assertThat(fedAtUs).hasSameSizeAs(inTime);
  }

  @Test
  void tilesThatHaveArrivedAndFindNoDecoderDoNotCountAsDecoded() {
    open(3, 150);
    see(0, 24);
    arrive(0, 0, 24, LARGE);
    assertThat(schedule.isInUse()).isFalse();
    play(900);

    byte[] levels = schedule.decodedLevels();
    assertThat(schedule.isInUse()).isTrue();
    assertThat(IntStream.range(0, Grid.TILES).map(tile -> levels[tile]).filter(it -> it > 0))
        .containsExactly(LARGE, LARGE, LARGE);
  }

  @Test
  void av1TilesGoThroughTheirDecodersOneAfterAnotherAndStartASecondAhead() {
    VideoFormat h264 = DecodePlanTest.EIGHT_K;
    VideoFormat av1 =
        new VideoFormat(RATE, false, h264.widths(), h264.meanKilobytes(), 1, VideoCodec.AV1, 1);
    plan = new DecodePlan(new DecoderLimits(3, 960), av1);
    schedule = new DecodeSchedule<>(plan);
    see(0, 20);
    arrive(1, 0, 20, LARGE);
    play(2_000);

    assertThat(references.keySet()).containsExactlyInAnyOrder(List.of(0, 0), List.of(2, 0));
    assertThat(inTime).hasSize(RATE * (1 + 20));
    assertWithin(960);
  }

  @Test
  void tilesThatHaveSlotsAreDecodedOnlyALittleAhead() {
    open(3, 100_000);
    see(0, 16);
    arrive(0, 0, 16, LARGE);
    play(4);

    assertThat(inTime).hasSize(6 * (1 + 16));
  }

  @Test
  void aTileThatComesInMidSegmentCatchesUpWhileTheOthersPlayOn() {
    open(3, 960);
    see(0, 13);
    arrive(0, 0, 12, SMALL);
    play(500);
    arrive(0, 12, 13, SMALL);
    play(500);

    assertThat(framesInTime(12)).contains(16).doesNotContain(14).hasSizeGreaterThanOrEqualTo(14);
    IntStream.range(0, 12).forEach(tile -> assertThat(framesInTime(tile)).hasSize(RATE));
  }

  @Test
  void aSlowDeviceKeepsToItsFramesAndSpendsThemOnWhatIsSeenMost() {
    open(3, 300);
    see(0, 24);
    IntStream.range(0, 3).forEach(segment -> arrive(segment, 0, 24, SMALL));
    play(3_000);

    assertWithin(300);
    assertThat(inTime.stream().map(picture -> picture.clip().tile()).distinct())
        .containsExactlyInAnyOrder(0, 1, 2, 3, 4, 5, 6);
    assertThat(framesInTime(0)).hasSize(3 * RATE);
  }

  @Test
  void aTileBesideTheViewWaitsUntilThoseInItAreAhead() {
    open(3, 100_000);
    see(0, 2);
    shares[1] = 0.001f;
    arrive(0, 0, 2, SMALL);
    play(4);

    assertThat(tileFrames).containsExactly(0, 1, 2, 3, 4, 5, 0, 1, 2, 3, 4, 5);
  }

  @Test
  void aHeldPictureGetsAllItsTilesHoweverSlowTheDevice() {
    open(3, 300);
    see(0, 24);
    arrive(0, 0, 24, SMALL);
    positionUs = 500_000;
    run(3_000, true);

    IntStream.range(0, 24).forEach(tile -> assertThat(framesInTime(tile)).contains(15));
  }

  @Test
  void aStepBackAndARestartBringThePicturesAgain() {
    open(3, 100_000);
    see(0, 4);
    arrive(0, 0, 4, SMALL);
    play(1_100);
    inTime.clear();
    positionUs = 100_000;
    play(4);
    assertThat(framesInTime(2)).contains(3);

    inTime.clear();
    restart(1);
    play(4);
    assertThat(framesInTime(2)).contains(3);
  }

  @Test
  void aLateTileLeavesOutTheBFramesOfItsPast() {
    group = 4;
    open(3, 100_000);
    see(0, 1);
    positionUs = 500_000;
    arrive(0, 0, 1, SMALL);
    play(4);

    assertThat(tileFrames).containsExactly(0, 4, 8, 12, 16, 14, 15, 20, 18, 17, 19);
    assertThat(framesInTime(0)).containsExactlyInAnyOrder(15, 16, 17, 18, 19, 20);
  }

  /** Every turn is checked for its order and its decoder as it is taken. */
  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void anyTurnsSeeksAndArrivalsGiveValidStreamsWithinTheLimit(int frames) {
    group = frames;
    SplittableRandom random = new SplittableRandom(7);
    open(3, 960);
    for (int step = 0; step < 2_000; step++) {
      int first = random.nextInt(40);
      switch (random.nextInt(40)) {
        case 0 -> positionUs = random.nextLong(8_000_000);
        case 1 -> restart(1 + random.nextInt(2));
        case 2, 3, 4 -> see(first, first + 32);
        default ->
            arrive(
                (int) (positionUs / Grid.SEGMENT_US) + random.nextInt(2),
                first,
                first + 8,
                1 + random.nextInt(5));
      }
      play(random.nextInt(60));
    }

    assertThat(fedAtUs).hasSizeGreaterThan(30_000);
    assertWithin(960 + RATE); // After a seek, the base layer catches up without waiting.
  }

  private void open(int decoders, int framesPerSecond) {
    VideoFormat format = DecodePlanTest.EIGHT_K.with(VideoFormat.Feature.GROUP, group);
    plan = new DecodePlan(new DecoderLimits(decoders, framesPerSecond), format);
    schedule = new DecodeSchedule<>(plan);
  }

  /** The first is seen most. */
  private void see(int from, int until) {
    for (int tile = 0; tile < Grid.TILES; tile++) {
      shares[tile] = tile >= from && tile < until ? 0.1f - 0.001f * tile : 0;
    }
  }

  private void arrive(int segment, int from, int until, int level) {
    schedule.add(segment, 0, 0, new Clip(segment, 0, 0));
    IntStream.range(from, until)
        .forEach(tile -> schedule.add(segment, tile, level, new Clip(segment, tile, level)));
  }

  private void restart(int decoder) {
    schedule.restart(decoder);
    references.keySet().removeIf(slot -> slot.getFirst() == decoder);
  }

  private void play(int ms) {
    run(ms, false);
  }

  private void run(int ms, boolean still) {
    for (long untilUs = nowUs + 1_000L * ms; nowUs < untilUs; nowUs += STEP_US) {
      schedule.follow(positionUs, shares, still);
      for (int before = -1; before < fedAtUs.size(); ) {
        before = fedAtUs.size();
        IntStream.range(0, plan.decoders()).forEach(this::feed);
      }
      positionUs += still ? 0 : STEP_US;
    }
  }

  private void feed(int decoder) {
    DecodeSchedule.Turn<Clip> turn = schedule.next(decoder, nowUs);
    if (turn != null) {
      Clip clip = turn.clip();
      Picture picture = new Picture(clip, turn.frame());
      assertThat(decoder).isEqualTo(clip.level() == 0 ? 0 : clip.level() < LARGE ? 1 : 2);
      FrameOrder order = new FrameOrder(RATE, clip.level() == 0 ? 1 : group);
      assertThat(turn.slot()).isLessThan(H264Turns.mostSlots(group > 1));
      assertThat(turn.frame()).isEqualTo(order.frameAt(turn.chunk()));
      DecodeSchedule.Turn<Clip> last = lastTurns.put(decoder, turn);
      if (order.opensGroup(turn.chunk())) {
        Picture before = references.put(List.of(decoder, turn.slot()), picture);
        if (turn.chunk() > 0) {
          assertThat(before).isEqualTo(new Picture(clip, turn.chunk() - 1));
        }
      } else {
        // It follows its group's P frame, or the middle, or a B frame that followed that.
        assertThat(last.clip()).isEqualTo(clip);
        assertThat(turn.chunk() - last.chunk())
            .isBetween(1, order.opensGroup(last.chunk()) ? 1 : 2);
      }
      if (decoder > 0) {
        tileFrames.add(turn.frame());
      }
      fedAtUs.add(nowUs);
      if (!turn.late()) {
        inTime.add(picture);
      }
    }
  }

  private List<Integer> framesInTime(int tile) {
    return inTime.stream()
        .filter(picture -> picture.clip().tile() == tile && picture.clip().level() > 0)
        .map(picture -> picture.clip().segment() * RATE + picture.frame())
        .toList();
  }

  private void assertWithin(int framesPerSecond) {
    for (int first = 0; first + framesPerSecond < fedAtUs.size(); first++) {
      assertThat(fedAtUs.get(first + framesPerSecond) - fedAtUs.get(first))
          .isGreaterThanOrEqualTo(Grid.SEGMENT_US);
    }
  }
}
