package com.lumendome.edge.server.port;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.media.Digest;
import com.lumendome.node.config.LocalCluster;
import com.lumendome.node.keys.Keys;
import com.lumendome.node.keys.Ticket;
import com.lumendome.node.keys.TicketIssuer;
import com.lumendome.node.keys.Tickets;
import com.lumendome.node.tickets.AccessRules;
import com.lumendome.node.tickets.TicketJudge;
import com.lumendome.node.tickets.TicketJudge.Admitted;
import com.lumendome.protocol.SiteMessage.Goodbye;
import com.lumendome.protocol.SiteMessage.Reason;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One connection, whose ticket has a minute left, in virtual time. */
class TicketWatchTest {
  private static final Instant NOW = Instant.ofEpochSecond(1_800_000_000);
  private static final Duration LIFE = Duration.ofMinutes(1);

  private final List<String> handed = new ArrayList<>();
  private final List<Goodbye> goodbyes = new ArrayList<>();
  private Tickets tickets;
  private Admitted admitted;
  private AccessRules rules;
  private TicketWatch watch;
  private int renewals;
  private int failures;
  private long nowUs;

  @BeforeEach
  void admit(@TempDir Path folder) throws IOException {
    Keys keys = new Keys(LocalCluster.create(folder.resolve("cluster.yaml"), 1).settings().keys());
    TicketIssuer issuer = new TicketIssuer(keys, () -> NOW);
    tickets = new Tickets(keys, () -> NOW);
    rules = AccessRules.ofKeys(Map.of(issuer.keyId(), new AccessRules.KeyUse("0".repeat(64), 0)));
    admitted = judge().admit(issuer.issue("ann", Digest.ZERO, LIFE));
    watch =
        new TicketWatch(admitted, admitted.signed(), _ -> renew(), handed::add, goodbyes::add, 0);
  }

  @Test
  void aViewingGetsOnePassAsksNoOriginAndLastsToItsEnd() {
    assertThat(play(LIFE.plus(Ticket.VIEWING).toSeconds() - 1, false)).isTrue();
    assertThat(handed).singleElement().matches(text -> judge().admit(text).passed());
    assertThat(renewals).isZero();

    assertThat(play(1, false)).isFalse();
    assertThat(goodbyes).singleElement().extracting(Goodbye::cause).asString().contains("ended");
  }

  @Test
  void besideOldSitesATicketIsRenewedAgainAndAgainThoughARenewalFails() {
    failures = 1;
    play(90, true);
    assertThat(handed.stream().map(text -> judge().admit(text).passed()))
        .containsExactly(true, false, false);

    play(4, false);
    assertThat(judge().admit(handed.getLast()).passed()).as("after the upgrade").isTrue();
  }

  @Test
  void underOldOriginsATicketIsRenewedAndOutlivesThem() {
    rules = AccessRules.NONE;
    play(40, false);
    failures = Integer.MAX_VALUE;

    assertThat(play(600, false)).isTrue();
    assertThat(handed).containsExactly(admitted.signed());
  }

  @Test
  void aViewingThatTheSiteCannotJudgeIsSentOnAfterFiveSeconds() {
    Ticket.SaleDate sold = new Ticket.SaleDate(NOW.toEpochMilli(), 0);
    Ticket dated =
        new Ticket(
            "ann",
            Digest.ZERO,
            admitted.ticket().keyId(),
            "",
            Ticket.OPEN,
            NOW.plus(LIFE),
            0,
            0,
            false,
            "run",
            sold);
    watch =
        new TicketWatch(
            new Admitted(dated, "", false, LIFE), "", _ -> renew(), handed::add, goodbyes::add, 0);
    rules = rules.merge(AccessRules.ofViewer("ann", 1));

    assertThat(play(5, false)).isTrue();
    assertThat(play(1, false)).isFalse();
    assertThat(goodbyes).singleElement().extracting(Goodbye::reason).isEqualTo(Reason.FULL);
  }

  private boolean play(long seconds, boolean oldSites) {
    boolean goesOn = true;
    for (long left = seconds; left > 0 && goesOn; left--) {
      nowUs += 1_000_000;
      goesOn = watch.review(judge(), oldSites, nowUs);
    }
    return goesOn;
  }

  private CompletableFuture<Admitted> renew() {
    renewals++;
    return failures-- > 0 ? failedFuture(new IOException("no origin")) : completedFuture(admitted);
  }

  private TicketJudge judge() {
    return new TicketJudge(
        tickets, rules, _ -> Optional.empty(), Optional.empty(), _ -> List.of(), _ -> true);
  }
}
