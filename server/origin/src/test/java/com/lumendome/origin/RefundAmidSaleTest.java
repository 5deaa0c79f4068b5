package com.lumendome.origin;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.keys.Keys;
import com.lumendome.keys.Tickets;
import com.lumendome.origin.sales.TicketOffice;
import com.lumendome.state.access.AccessChange;
import com.lumendome.state.access.RevocationKey;
import java.io.IOException;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RefundAmidSaleTest {
  @Test
  void allTicketsOfOneSaleFollowTheSameRefundsOfItsOrder(@TempDir Path folder) throws IOException {
    try (OriginRig rig = new OriginRig(folder)) {
      OriginRig.publish(rig.shows, "encore", 1);
      rig.start("origin1");
      rig.sell("origin1", "encore");
      List<String> viewers = IntStream.range(0, 1_000).mapToObj(n -> "v" + n).toList();
      AccessChange refund = new AccessChange.Revocation(List.of(RevocationKey.ofOrder("A-1")));
      AtomicBoolean selling = new AtomicBoolean(true);
      CompletableFuture<Void> refunds =
          CompletableFuture.runAsync(
              () -> {
                while (selling.get()) {
                  refund.proposeTo(rig.log).join().orThrow();
                  LockSupport.parkNanos(1_000_000);
                }
              });

      TicketOffice.Issued sale;
      try {
        sale =
            rig.operator.post(
                "origin1",
                TicketOffice.ISSUE_PATH,
                Map.of("show", "encore", "viewers", viewers, "order", "A-1"),
                TicketOffice.Issued.class);
      } finally {
        selling.set(false);
        refunds.join();
      }

      Tickets checker =
          new Tickets(new Keys(rig.cluster.settings().keys()), InstantSource.system());
      assertThat(sale.tickets().stream().map(it -> checker.verify(it).follows()).distinct())
          .singleElement()
          .satisfies(follows -> assertThat(follows.ids()).isNotEmpty());
    }
  }
}
