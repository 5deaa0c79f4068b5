package com.lumendome.edge.server.rehearsal;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.auction.Auction;
import com.lumendome.edge.site.SiteStatus;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RehearsalTest {
  /** Stand-ins that the site refused or never sold to would leave its hot code cold, unnoticed. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theStandInsAreSeatedAndBuyTiles(boolean sharded, @TempDir Path folder) throws Exception {
    AtomicInteger tickets = new AtomicInteger();

    SiteStatus status =
        Rehearsal.play(
            new Auction(),
            sharded,
            Optional.empty(),
            tickets::incrementAndGet,
            folder,
            () -> false);

    assertThat(status.refused()).isZero();
    assertThat(status.seated()).isPositive();
    assertThat(status.grantedRate()).isPositive();
    assertThat(tickets).as("some come and go").hasValueGreaterThan(status.viewers());
    assertThat(folder).isEmptyDirectory();
  }

  @Test
  void noStandInJoinsOnceItIsOver(@TempDir Path folder) throws Exception {
    AtomicInteger steps = new AtomicInteger();

    SiteStatus status =
        Rehearsal.play(
            new Auction(),
            false,
            Optional.empty(),
            () -> {},
            folder,
            () -> steps.incrementAndGet() > 3);

    assertThat(status.viewers()).isLessThanOrEqualTo(3);
  }
}
