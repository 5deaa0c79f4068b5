package com.lumendome.origin.sales;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.lumendome.control.ChangeId;
import com.lumendome.keys.Keys;
import com.lumendome.keys.Tickets;
import com.lumendome.origin.OriginRig;
import com.lumendome.state.catalogue.Showing;
import com.lumendome.state.catalogue.Showings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShowingOfficeTest {
  private OriginRig rig;
  private String show;
  private long lastId;

  @BeforeEach
  void startOrigins(@TempDir Path folder) throws IOException {
    rig = new OriginRig(folder);
    show = OriginRig.publish(rig.shows, "encore", 1);
    rig.start("origin1");
    rig.start("origin2");
  }

  @AfterEach
  void stopOrigins() {
    rig.close();
  }

  @Test
  void everyTryOfACancelSucceedsAndNoneEndsTheNextShowing() throws IOException {
    schedule("origin1", newCommand(), 900, null);
    String command = newCommand();
    cancel("origin1", command);
    cancel("origin2", command);
    Showing next = schedule("origin2", newCommand(), 500, null);
    cancel("origin1", command);

    assertThat(rig.log.part(Showings.KIND).named("gala")).contains(next);
  }

  @Test
  void aLateTryOfACancelThatFoundNothingEndsNothing() throws IOException {
    String refused = newCommand();
    String unanswered = newCommand();
    assertThatThrownBy(() -> cancel("origin1", refused)).hasMessageContaining("no showing");
    schedule("origin1", newCommand(), 900, null);

    for (String late : List.of(refused, unanswered)) {
      assertThatThrownBy(() -> cancel("origin2", late)).hasMessageContaining("no showing");
    }
  }

  @Test
  void aSecondScheduleIsNoRepeatAndALateTryUndoesNoCancel() throws IOException {
    String command = newCommand();
    Showing first = schedule("origin1", command, 900, null);
    assertThat(schedule("origin2", command, 900, null)).isEqualTo(first);
    assertThatThrownBy(() -> schedule("origin1", newCommand(), 930, null))
        .hasMessageContaining("already another showing");

    cancel("origin1", newCommand());
    schedule("origin2", command, 900, null);
    assertThat(rig.log.part(Showings.KIND).named("gala")).isEmpty();
  }

  @Test
  void aPrivateShowingMayBeAskedForAgainAfterItsTitleHasANewVersion() throws IOException {
    Instant start = Instant.now().plusSeconds(900);
    Showing first = schedulePrivate("encore", start);
    String newer = OriginRig.publish(rig.shows, "encore", 2);
    Map<String, Object> unnamed = Map.of("show", "encore", "in_s", 60);
    await()
        .until(
            () ->
                rig.operator
                    .post("origin1", ShowingOffice.PRIVATE_PATH, unnamed, Showing.class)
                    .show()
                    .equals(newer));

    assertThat(schedulePrivate("encore", start)).isEqualTo(first);
    assertThatThrownBy(() -> schedulePrivate(newer, start)).hasMessageContaining("already another");
    assertThatThrownBy(() -> schedulePrivate("encore", start.plusSeconds(1)))
        .hasMessageContaining("already another");
  }

  @Test
  void aRepeatDoesNotConfirmAPrivateShowingWhoseShowIsUnpublished() throws IOException {
    Instant start = Instant.now().plusSeconds(900);
    schedulePrivate("encore", start);
    rig.unpublish(show);

    assertThatThrownBy(() -> schedulePrivate("encore", start)).hasMessageContaining("no show has");
  }

  @Test
  void aLobbyLeavesTimeToDial() throws IOException {
    assertThatThrownBy(() -> schedule("origin1", "", 900, 4)).hasMessageContaining("5 to 7200 s");
    assertThat(schedule("origin1", "", 900, 5).lobbyS()).isEqualTo(5);
  }

  @Test
  void aShowingsTicketsGoByItsClockWhoeverSellsThem() throws IOException {
    schedule("origin1", "", 900, null);
    Map<String, Object> order = Map.of("showing", "gala", "viewers", List.of("ann"));
    String ticket =
        rig.operator
            .post("origin2", TicketOffice.ISSUE_PATH, order, TicketOffice.Issued.class)
            .tickets()
            .getFirst();

    Tickets checker = new Tickets(new Keys(rig.cluster.settings().keys()), InstantSource.system());
    assertThat(checker.verifySignature(ticket).issuer()).isEqualTo("origin1");
  }

  @Test
  void privateShowingsThatAreNotOverLeaveRoomForTheOperators() throws IOException {
    Instant now = Instant.now();
    for (int i = 0; i < 45_000; i++) {
      long startMs = i == 0 ? 0 : now.toEpochMilli();
      Showings.schedule(rig.log, new Showing("p" + i, show, startMs, "origin1", 5, true), now)
          .join()
          .orThrow();
    }
    Map<String, Object> plan = Map.of("show", show, "in_s", 60);
    rig.operator.post("origin1", ShowingOffice.PRIVATE_PATH, plan, Showing.class);

    assertThatThrownBy(
            () -> rig.operator.post("origin1", ShowingOffice.PRIVATE_PATH, plan, Showing.class))
        .hasMessageContaining("at most 45000 private");
    assertThat(schedule("origin1", "", 900, null).name()).isEqualTo("gala");
  }

  private String newCommand() {
    return new ChangeId(++lastId, rig.log.index()).asQuery();
  }

  private Showing schedule(String origin, String command, int inS, @Nullable Integer lobbyS)
      throws IOException {
    ShowingOffice.Plan plan = new ShowingOffice.Plan("encore", "gala", null, inS, lobbyS);
    return rig.operator.post(origin, ShowingOffice.PATH + command, plan, Showing.class);
  }

  private Showing schedulePrivate(String named, Instant start) throws IOException {
    ShowingOffice.Plan plan = new ShowingOffice.Plan(named, "party", start, null, null);
    return rig.operator.post("origin1", ShowingOffice.PRIVATE_PATH, plan, Showing.class);
  }

  private void cancel(String origin, String command) throws IOException {
    rig.operator.call(origin, "DELETE", ShowingOffice.PATH + "/gala" + command, new byte[0]);
  }
}
