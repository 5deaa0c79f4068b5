package com.lumendome.transport.pacing;

import static com.lumendome.transport.pacing.FetchClass.BACKGROUND;
import static com.lumendome.transport.pacing.FetchClass.BASE_AHEAD;
import static com.lumendome.transport.pacing.FetchClass.BASE_DUE;
import static com.lumendome.transport.pacing.FetchClass.SHARP;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lumendome.media.BadInputException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The link carries a kilobyte each millisecond. */
class SendQueueTest {
  private final SendQueue queue = new SendQueue(1e6);
  private final List<String> started = new ArrayList<>();
  private final List<String> refused = new ArrayList<>();
  private final List<String> reassured = new ArrayList<>();
  private final Set<String> gone = new HashSet<>();
  private long startedBytes;
  private long nowUs;

  @Test
  void answersLeaveByClassAndThenByDeadline() {
    ask("copy", BACKGROUND, 0, 0, 20);
    ask("later tile", SHARP, 900, 0, 20);
    ask("tile", SHARP, 100, 0, 20);
    ask("ahead", BASE_AHEAD, 4_000, 0, 20);
    ask("due", BASE_DUE, 500, 0, 20);
    ask("its index", BASE_DUE, 500, 0, 2);
    pass(200);
    assertThat(started).containsExactly("its index", "due", "ahead", "tile", "later tile", "copy");
  }

  @Test
  void theLinkIsFilledAndNeverOverfilledEvenAfterARest() {
    pass(5_000);
    for (int i = 0; i < 1_000; i++) {
      ask("base", BASE_DUE, 0, 0, 5);
    }
    pass(1_000);
    assertThat(startedBytes).isBetween(1_000_000L, 1_015_000L);
  }

  @Test
  void aBaseLayerWaitsHoweverLongAndItsSiteIsToldSo() {
    ask("long", BASE_DUE, 0, 0, 3_000);
    pass(1);
    ask("base", BASE_DUE, 0, 0, 1);
    ask("tile", SHARP, 1_000, 0, 1);
    ask("copy", BACKGROUND, 0, 0, 1);
    pass(30);
    assertThat(refused).containsExactly("tile", "copy");
    pass(3_000);
    assertThat(started).containsExactly("long", "base");
    assertThat(reassured).hasSize(5).containsOnly("base");
  }

  @Test
  void whatWasBoughtCheapestMakesRoomForWhatWouldBeLate() {
    ask("cheap", SHARP, 0, 1, 300);
    ask("dear", SHARP, 10, 3, 300);
    ask("last", SHARP, 20, 2, 300);
    pass(1_000);
    assertThat(refused).containsExactly("cheap");
    assertThat(started).containsExactly("dear", "last");
  }

  @Test
  void nothingIsSentToOneWhoHasHungUp() {
    ask("base", BASE_DUE, 0, 0, 1);
    gone.add("base");
    pass(100);
    assertThat(started).isEmpty();
    assertThat(queue.load(nowUs).backlogMs()).isZero();
  }

  @Test
  void aFullQueueRefusesTheLastInLine() {
    ask("last", BASE_AHEAD, 5_000, 0, 1);
    for (int i = 0; i < SendQueue.MOST_WAITING; i++) {
      ask("base", BASE_DUE, 0, 0, 1);
    }
    assertThat(refused).containsExactly("last");
  }

  /** The sites are more or less elastic than is assumed, and hear the price five times a second. */
  @ParameterizedTest
  @ValueSource(doubles = {0.4, 0.55, 0.8})
  void thePriceSettlesWhereSitesBuyWhatTheLinkCarriesAndEndsWithThem(double elasticity) {
    float price = 0;
    for (int step = 0; step < 1_500; step++, pass(10)) {
      if (step == 1_000) {
        startedBytes = 0;
        refused.clear();
      }
      price = step % 20 == 0 ? queue.load(nowUs).price() : price;
      ask("base", BASE_AHEAD, 4_000, 0, 3);
      ask("tile", SHARP, 800, price, Math.min(60, 20 * Math.pow(price, -elasticity)));
    }
    // The last answer counts whole as soon as it starts.
    assertThat(startedBytes / 5e6).isBetween(0.95, 1.01);
    assertThat(refused).isEmpty();
    pass(10_000);
    assertThat(queue.load(nowUs).price()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "sharp 1", "soon 1 1", "sharp x 1", "sharp 1 NaN", "sharp 1 -1"})
  void aMalformedUrgencyIsRefused(String header) {
    assertThatThrownBy(() -> Urgency.parse(header)).isInstanceOf(BadInputException.class);
  }

  @Test
  void whatSitesAndSourcesTellEachOtherSurvivesTheWire() {
    Urgency urgency = new Urgency(BASE_AHEAD, -7, 1e-5f);
    assertThat(Urgency.parse(urgency.header() + " 0 more")).isEqualTo(urgency);
    SourceLoad load = new SourceLoad(1e9f, 2.5f, 40);
    assertThat(SourceLoad.decode(load.encode())).isEqualTo(load);
    assertThat(SourceLoad.decode(new SourceLoad(1, Float.NaN, 0).encode()))
        .isEqualTo(SourceLoad.UNKNOWN);
  }

  private void ask(String name, FetchClass kind, int slackMs, float price, double kilobytes) {
    long bytes = (long) (kilobytes * 1_000);
    SendQueue.Asker asker =
        new SendQueue.Asker() {
          @Override
          public boolean hasHungUp() {
            return gone.contains(name);
          }

          @Override
          public void start() {
            started.add(name);
            startedBytes += bytes;
          }

          @Override
          public void refuse() {
            refused.add(name);
          }

          @Override
          public void reassure() {
            reassured.add(name);
          }
        };
    queue.add(new Urgency(kind, slackMs, price), bytes, asker, nowUs);
  }

  private void pass(int ms) {
    for (int i = 0; i < ms; i++, nowUs += 1_000) {
      queue.advance(nowUs);
    }
  }
}
