package com.lumendome.system.runs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lumendome.host.files.Folders;
import com.lumendome.lab.report.ReportJson;
import com.lumendome.system.cluster.InProcess;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Who moves in the scenarios that the tests of real processes play, counted in virtual time. */
class CrashCountsTest {
  @TempDir Path folder;

  @Test
  void steeringEvensOutTwoAndFourBeforeTheCrash() throws IOException {
    JsonNode report = simulate(CrashScenarios.ONE_OF_EACH_ROLE_FAILS);

    assertThat(report.at("/failover/moved").asInt()).isEqualTo(3);
  }

  @Test
  void aFullSitesGuestsFailOverWithTheirHostsOwnViewer() throws IOException {
    JsonNode report = simulate(CrashScenarios.A_FULL_SITES_HOST_DIES);

    assertThat(report.at("/steering/moves").asInt()).isEqualTo(3);
    assertThat(report.at("/steering/home").asInt()).isZero();
    assertThat(report.at("/failover/moved").asInt()).isEqualTo(4);
  }

  /** The crash comes at each step of the first moves, from the offer to the first grant. */
  @Test
  void theyLoseNothingWheneverInTheirMovesItDies() throws IOException {
    simulate(CrashScenarios.A_FULL_SITES_HOST_DIES);
    long welcomeUs = CrashedSite.firstMoveUs(folder.resolve("out"), "s2");
    int amidMoves = 0;
    for (long atUs = welcomeUs - 150_000; atUs < welcomeUs + 250_000; atUs += 50_000) {
      Folders.delete(folder.resolve("out"));
      JsonNode report =
          simulate(CrashScenarios.A_FULL_SITES_HOST_DIES.replace("at_s: 7", "at_s: " + atUs / 1e6));

      assertThat(report.at("/quality/stall_s").doubleValue()).isZero();
      assertThat(report.at("/steering/viewers_at_end/s1").asInt()).isEqualTo(9);
      CrashedSite host = CrashedSite.read(folder.resolve("out"), "s2");
      amidMoves += host.perhaps() > host.surely() ? 1 : 0;
    }
    assertThat(amidMoves).isGreaterThan(4);
  }

  @Test
  void aSiteAtRealSizeTakesNoGuests() throws IOException {
    JsonNode report = simulate(CrashScenarios.ONE_SITE_AT_REAL_SIZE);

    assertThat(report.at("/failover/moved").asInt()).isEqualTo(2);
  }

  @Test
  void withoutSteeringASitesOwnViewersFailOver() throws IOException {
    assertThat(simulate(CrashScenarios.UNSTEERED).at("/failover/moved").asInt()).isEqualTo(3);
  }

  /** The last move, from 14 and 16, is not worth steering's margin of 8%. */
  @Test
  void theDemosQuietSiteHasNearlyHalfOfTheViewersWhenItCrashes() throws IOException {
    try (InputStream demo =
        getClass().getResourceAsStream("/com/lumendome/lab/commands/demo.yaml")) {
      JsonNode report = simulate(new String(demo.readAllBytes(), UTF_8));

      assertThat(report.at("/failover/moved").asInt()).isEqualTo(14);
    }
  }

  @Test
  void theRecordRefutesACountThatIsOneOff() throws IOException {
    simulate(CrashScenarios.ONE_OF_EACH_ROLE_FAILS);
    CrashedSite s1 = CrashedSite.read(folder.resolve("out"), "s1");

    s1.assertItsViewersNumber(3);
    assertThatThrownBy(() -> s1.assertItsViewersNumber(2)).isInstanceOf(AssertionError.class);
    assertThatThrownBy(() -> s1.assertItsViewersNumber(4)).isInstanceOf(AssertionError.class);
  }

  private JsonNode simulate(String scenario) throws IOException {
    Path file = Files.writeString(folder.resolve("scenario.yaml"), scenario);
    InProcess.lumen(file, 0, "simulate", "--out=" + folder.resolve("out"));
    return ReportJson.MAPPER.readTree(folder.resolve("out/report.json"));
  }
}
