package com.lumendome.seats;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.machine.Peers;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** No registrar answers, and the sites a and b hear only c. */
class ClaimExchangeTest {
  private static final SeatMap MAP = new SeatMap(List.of(List.of("r1")), SeatMap.MAX_LEASE_US);
  private static final List<String> SITES = List.of("a", "b", "c");

  private final Map<String, ClaimExchange> exchanges = new TreeMap<>();
  private final SeatKeeper a = site("a");
  private final SeatKeeper b = site("b");
  private long nowUs;

  ClaimExchangeTest() {
    site("c");
  }

  @Test
  void aSiteThatHearsBothEndsTheOlderPlayersSession() {
    Seat older = a.claim("ann", 1, 0, nowUs);
    Seat bystander = a.claim("bob", 1, 0, nowUs);
    run(3_000);
    Seat newer = b.claim("ann", 9, 0, nowUs);
    run(2_250);

    assertThat(older.supersededBy()).isEqualTo(9);
    assertThat(List.of(newer, bystander)).allMatch(seat -> seat.supersededBy() < 0);
  }

  @Test
  void aClaimThatDoesNotLastEndsNothing() {
    Seat older = a.claim("ann", 1, 0, nowUs);
    run(3_000);
    b.claim("ann", 9, 0, nowUs).watchedUntil(nowUs + 1_400_000);
    run(5_000);

    assertThat(older.isOutlasted()).isFalse();
  }

  private SeatKeeper site(String id) {
    Peers peers =
        (to, message) -> {
          if (exchanges.containsKey(to) && (id.equals("c") || to.equals("c"))) {
            exchanges.get(to).receive(id, message, nowUs);
          }
        };
    List<String> others = SITES.stream().filter(it -> !it.equals(id)).toList();
    SeatKeeper keeper = new SeatKeeper(id, 1, MAP, peers, 0);
    exchanges.put(id, new ClaimExchange(keeper, peers, () -> others, () -> others));
    return keeper;
  }

  private void run(int ms) {
    for (long untilUs = nowUs + ms * 1_000L; nowUs < untilUs; nowUs += 25_000) {
      a.tick(nowUs);
      b.tick(nowUs);
      exchanges.values().forEach(exchange -> exchange.tick(nowUs));
    }
  }
}
