package com.lumendome.lab.plays;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.edge.viewings.archive.ViewingRecord;
import com.lumendome.testing.KnownBug;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Viewers play, seek, sleep, drop out and fail over, and their records have what was drawn. */
class RandomPlaysTest {
  private static final long FIRST = Long.getLong("plays.seed", 0);
  private static final long SEQUENCES = Long.getLong("plays.sequences", 200);

  @Test
  void aRecordHasExactlyTheSecondsThatWereDrawnAndOneStart() {
    LongStream.range(FIRST, FIRST + SEQUENCES).parallel().forEach(RandomPlaysTest::play);
  }

  @Test
  void aSkipOfOneSecondAtASiteThatGetsNoReportIsNotPlayed() {
    play(4_081);
  }

  /** As with a player or a site of 0.7.0. */
  @Test
  void bidsAloneGiveThePartsOfAViewingWithNoDropout() {
    for (long seed = 0; seed < 20; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      Sitting sitting = new Sitting(seed);
      for (RecordingSite site : sitting.sites) {
        site.asksForParts = false;
        site.shortOfCpu = seed % 2 == 0;
      }
      for (int part = 0; part < 8; part++) {
        sitting.seek(part * 20_000);
        sitting.run(random.nextInt(2_000, 8_000));
        sitting.replaceTicket();
        sitting.run(random.nextInt(2_000, 8_000));
        sitting.pause(500);
      }
      sitting.leave();

      assertThat(sitting.records(0))
          .as("seed %d", seed)
          .map(RandomPlaysTest::secondsOf)
          .containsExactly(sitting.drawnSeconds());
    }
  }

  /** A player of 0.7.0 is never asked for its parts. */
  @Test
  @KnownBug(journal = "older-player-loses-dropout-from-plays", failsWith = "seconds from bids")
  void bidsAloneGiveWhatWasDrawnInADropout() {
    Sitting sitting = new Sitting(0);
    sitting.sites.forEach(site -> site.asksForParts = false);
    sitting.run(15_000);
    sitting.dropOut(() -> sitting.run(9_000));
    sitting.run(15_000);
    sitting.leave();

    assertThat(sitting.records(0)).hasSize(1);
    assertThat(secondsOf(sitting.records(0).getFirst()))
        .as("seconds from bids")
        .containsExactlyElementsOf(sitting.drawnSeconds());
  }

  private static void play(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Sitting sitting = new Sitting(seed);
    sitting.sites.forEach(site -> site.shortOfCpu = random.nextInt(3) == 0);
    List<String> story = new ArrayList<>();
    sitting.run(3_000);
    for (int left = random.nextInt(3, 12); left > 0; left--) {
      story.add(act(sitting, random));
      sitting.run(random.nextInt(8_000));
    }
    // A site can only hear from a player that reaches it again.
    sitting.sites.forEach(RecordingSite::start);
    sitting.run(12_000);
    long lastStayMs = sitting.wallMs;
    if (random.nextInt(4) == 0) {
      story.add(refund(sitting, random));
    }
    sitting.leave();

    String replay = "%s; replay with -Dplays.seed=%d -Dplays.sequences=1".formatted(story, seed);
    for (long sinceMs : new long[] {0, lastStayMs}) {
      List<ViewingRecord> records = sitting.records(sinceMs);
      assertThat(records)
          .as(replay)
          .map(RandomPlaysTest::secondsOf)
          .containsExactly(sitting.drawnSeconds());
      assertThat(records.getFirst().started() - Sitting.OPENED_MS)
          .as(replay)
          .isBetween(-100L, 100L);
    }
  }

  private static String act(Sitting sitting, SplittableRandom random) {
    int ms = random.nextInt(500, 15_000);
    int toMs = random.nextInt(BareShow.SECONDS * 1_000);
    RecordingSite site = sitting.sites.get(random.nextInt(2));
    String action =
        List.of(
                "seek",
                "seek",
                "pause",
                "dropout",
                "lost seek",
                "sleep",
                "crash",
                "start",
                "ticket")
            .get(random.nextInt(9));
    switch (action) {
      case "seek" -> sitting.seek(toMs);
      case "pause" -> sitting.pause(ms);
      case "dropout" -> sitting.dropOut(() -> sitting.run(ms));
      case "lost seek" ->
          sitting.dropOut(
              () -> {
                sitting.run(ms / 2);
                sitting.seek(toMs);
              });
      case "sleep" -> sitting.sleep(ms * 3_000L);
      case "crash" -> site.crash();
      case "start" -> site.start();
      default -> sitting.replaceTicket();
    }
    return action;
  }

  /** With a site down, the player plays on while it waits for that one's word. */
  private static String refund(Sitting sitting, SplittableRandom random) {
    sitting.sites.get(random.nextInt(2)).crash();
    sitting.run(6_000);
    sitting.sites.forEach(site -> site.refusesTicket = true);
    sitting.run(random.nextInt(200, 6_000));
    return "refund";
  }

  private static List<Integer> secondsOf(ViewingRecord record) {
    return record.played().stream()
        .flatMap(part -> IntStream.range(part.fromS(), part.untilS()).boxed())
        .toList();
  }
}
