package com.lumendome.origin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.lumendome.control.Format;
import com.lumendome.control.FormatGate;
import com.lumendome.origin.sales.TicketOffice;
import com.lumendome.state.MemoryLog;
import com.lumendome.state.catalogue.CatalogueChange;
import com.lumendome.transport.http.HttpError;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TermsAtTheGateTest {
  @Test
  void aRangeIsSoldOnlyOnceEverySiteKnowsRanges(@TempDir Path folder) throws IOException {
    try (OriginRig rig = new OriginRig(folder, new MemoryLog().beginIn(Format.OF_0_6))) {
      rig.catalogue.commit(
          new CatalogueChange.Publish(OriginRig.store(rig.shows, "encore", 1), false));
      rig.start("origin1");
      await()
          .atMost(OriginRig.WAIT)
          .ignoreExceptions()
          .until(() -> rig.sell("origin1", "encore") != null);
      Map<String, Object> order = Map.of("show", "encore", "viewers", List.of("ann"), "until_s", 1);
      Callable<TicketOffice.Issued> sale =
          () ->
              rig.operator.post(
                  "origin1", TicketOffice.ISSUE_PATH, order, TicketOffice.Issued.class);

      assertThatThrownBy(sale::call)
          .isInstanceOfSatisfying(
              HttpError.class, error -> assertThat(error.status()).isEqualTo(409))
          .hasMessageContaining("lumen upgrade finish");

      FormatGate.pass(rig.log).join().orThrow();
      await()
          .atMost(OriginRig.WAIT)
          .ignoreExceptions()
          .until(sale, sold -> sold.tickets().size() == 1);
    }
  }
}
