package com.lumendome.edge.steering;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.config.SteeringMode;
import java.util.List;
import java.util.OptionalInt;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Oslo has two machines, and Bergen has one. */
class SiblingsSteeringTest {
  private final Region region = new Region(SteeringMode.PRICE);
  private final Region.Place first = region.site("oslo-1", "oslo-2", "bergen");
  private final Region.Place second = region.site("oslo-2", "oslo-1", "bergen");
  private final Region.Place bergen = region.site("bergen", "oslo-1", "oslo-2");

  private void limitGuestsTo(int most) {
    first.siblings = List.of(second.id);
    second.siblings = List.of(first.id);
    List.of(first, second, bergen)
        .forEach(it -> it.configure(SteeringMode.PRICE, OptionalInt.of(most)));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 4, 7})
  void theMachinesShareMaxGuests(int most) {
    limitGuestsTo(most);
    bergen.join(200);
    region.run(20);

    assertThat(first.viewers.size() + second.viewers.size()).isEqualTo(most);
  }

  @Test
  void aSiteThatTakesNoGuestsStillEvensItsMachinesOut() {
    limitGuestsTo(0);
    first.join(200);
    region.run(30);

    assertThat(second.viewers).hasSizeBetween(85, 100);
    assertThat(region.moves()).isEqualTo(second.viewers.size());
    assertThat(second.steering.status().guests()).isZero();
  }

  @Test
  void anUnconfirmedViewerIsSteeredOnlyToAnotherSite() {
    limitGuestsTo(20);
    first.join(200).forEach(viewer -> viewer.unconfirmed = true);

    region.run(30);

    assertThat(second.viewers).isEmpty();
    assertThat(bergen.viewers).hasSize(20);
  }
}
