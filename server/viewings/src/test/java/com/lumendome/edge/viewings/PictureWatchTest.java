package com.lumendome.edge.viewings;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.edge.site.link.PictureLimit;
import com.lumendome.edge.viewings.archive.FoundViewings;
import com.lumendome.edge.viewings.archive.PlayedSeconds.Part;
import com.lumendome.edge.viewings.archive.ViewingRecord;
import com.lumendome.host.Json;
import com.lumendome.media.Digest;
import com.lumendome.media.Grid;
import com.lumendome.media.Pose;
import com.lumendome.protocol.Ability;
import com.lumendome.protocol.Experience;
import com.lumendome.protocol.Hello;
import com.lumendome.protocol.LinkReport;
import com.lumendome.protocol.PlayedParts;
import com.lumendome.protocol.Playhead;
import com.lumendome.protocol.ViewerMessage.Bid;
import com.lumendome.protocol.ViewerMessage.Report;
import com.lumendome.protocol.Window;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PictureWatchTest {
  private static final LinkReport LINK = new LinkReport(1_000_000, 20, 0);

  private long nowUs;
  private int epoch;
  private int positionMs;
  private int reports;
  private PictureLimit ofSite = PictureLimit.NONE;
  private Viewings site = open("s1");
  private ViewingTap tap = connect();

  @ParameterizedTest
  @CsvSource({
    "NONE, 1, 5, ''",
    "PRICE, 1, 5, price",
    "SOURCES, 1, 5, sources",
    "LINK, 1, 5, link",
    "CPU, 1, 5, cpu",
    "SEAT, 0.5, 5, seat",
    "LINK, 0.5, 5, decoders",
    "NONE, 1, 3, decoders",
    "PRICE, 1, 3, price"
  })
  void theTimePlayedGoesToWhatLimitsThePicture(
      PictureLimit limit, float viewShare, int maxLevel, String cause) {
    ofSite = limit;
    play(20, viewShare, maxLevel);

    assertThat(record().blurredMs()).isEqualTo(cause.isEmpty() ? Map.of() : Map.of(cause, 20_000L));
    assertThat(site.totals().blurredSeconds())
        .isEqualTo(cause.isEmpty() ? Map.of() : Map.of(cause, 20.0));
  }

  @Test
  void aViewingHasThePartsAndTheBlurOfAllItsSitesAndNoneThatItSkipped() {
    ofSite = PictureLimit.PRICE;
    play(10, 1, 5);
    seek(100);
    play(10, 1, 5);
    ViewingRecord first = record();
    site = open("s2");
    tap = connect();
    play(5, 1, 5);
    ofSite = PictureLimit.SEAT;
    seek(4);
    play(8, 1, 5);
    byte[] second = Json.write(record());

    ViewingRecord whole =
        FoundViewings.join(List.of(first, Json.read(second, ViewingRecord.class))).getFirst();
    assertThat(whole.played()).containsExactly(new Part(0, 12), new Part(100, 115));
    assertThat(new String(Json.write(whole), UTF_8))
        .contains("\"blurred_ms\":{\"price\":25000,\"seat\":8000},\"played\":[[0,12],[100,115]]");
  }

  @Test
  void endlessSeekingKeepsARecordShortAndItsLongestPart() {
    play(30, 1, 5);
    for (int n = 1; n <= 500; n++) {
      seek(100 * n);
      play(2, 1, 5);
    }

    assertThat(record().played()).hasSize(256).startsWith(new Part(0, 30));
  }

  @Test
  void aLongPartGrowsFromShortStaysThoughTheRecordIsFull() {
    for (int n = 0; n < PlayedParts.MOST; n++) {
      seek(10 * n);
      play(5, 1, 5);
    }
    seek(5_000);
    for (int stay = 0; stay < 20; stay++) {
      play(2, 1, 5);
      tap.received(new Report(42, ++reports, 0, false, false, Experience.NONE, Experience.NONE));
      tap = connect();
    }
    play(2, 1, 5);

    assertThat(record().played()).endsWith(new Part(5_000, 5_042));
  }

  @Test
  void aSecondThatNoBidHasShownBetweenTwoSitesCounts() {
    play(10, 1, 5);
    ViewingRecord first = record();
    positionMs += 1_000;
    site = open("s2");
    tap = connect();
    play(5, 1, 5);

    assertThat(FoundViewings.join(List.of(first, record())).getFirst().played())
        .containsExactly(new Part(0, 16));
  }

  private Viewings open(String id) {
    return new Viewings(
        id,
        _ -> "Encore",
        () -> Instant.ofEpochMilli(nowUs / 1_000),
        () -> nowUs,
        new SimpleMeterRegistry());
  }

  private ViewingTap connect() {
    Hello hello =
        new Hello(1, 1, Hello.Need.NEWCOMER, 10, playhead(), LINK, Set.of(Ability.REPORT));
    ViewingTap opened = site.tap("ann", Digest.ZERO, hello);
    opened.explainBlurWith(() -> ofSite);
    return opened;
  }

  private void play(int seconds, float viewShare, int maxLevel) {
    float[] shares = new float[Grid.TILES];
    shares[30] = viewShare;
    for (int step = 0; step < 2 * seconds; step++) {
      nowUs += 500_000;
      positionMs += 500;
      List<Window> windows = List.of(Window.of(positionMs, 500, shares));
      tap.received(new Bid(1, false, playhead(), LINK, maxLevel, Pose.FRONT, windows));
    }
  }

  private void seek(int toS) {
    epoch++;
    positionMs = toS * 1_000;
    tap.received(new Bid(1, false, playhead(), LINK, 5, Pose.FRONT, List.of()));
  }

  private Playhead playhead() {
    return new Playhead(epoch, positionMs, 0, positionMs / 1_000 + 3);
  }

  private ViewingRecord record() {
    tap.received(new Report(42, ++reports, 0, true, false, Experience.NONE, Experience.NONE));
    return site.takeEnded().getFirst();
  }
}
