package com.lumendome.edge.server.port;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.keys.Keys;
import com.lumendome.keys.LocalCluster;
import com.lumendome.keys.Ticket;
import com.lumendome.keys.TicketIssuer;
import com.lumendome.keys.Tickets;
import com.lumendome.media.Digest;
import com.lumendome.protocol.SiteMessage;
import com.lumendome.protocol.SiteMessage.Goodbye;
import com.lumendome.state.MemoryLog;
import com.lumendome.state.access.AccessChange.Sales;
import com.lumendome.state.access.KeyUse;
import com.lumendome.tickets.TicketJudge;
import com.lumendome.tickets.TicketJudge.Admitted;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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
  private final MemoryLog log = new MemoryLog();
  private TicketWatch watch;
  private long nowUs;

  @BeforeEach
  void admit(@TempDir Path folder) throws IOException {
    Keys keys = new Keys(LocalCluster.create(folder.resolve("cluster.yaml"), 1).settings().keys());
    TicketIssuer issuer = new TicketIssuer(keys, () -> NOW);
    tickets = new Tickets(keys, () -> NOW);
    admitted = judge().admit(issuer.issue("ann", Digest.ZERO, LIFE));
    watch =
        new TicketWatch(
            admitted, pass -> handed.add(((SiteMessage.Renewed) pass).ticket()), goodbyes::add, 0);
  }

  @Test
  void aViewingGetsOnePassAndLastsToItsEnd() {
    shareSecret();
    assertThat(play(LIFE.plus(Ticket.VIEWING).toSeconds() - 1)).isTrue();
    assertThat(handed).singleElement().matches(text -> judge().admit(text).passed());

    assertThat(play(1)).isFalse();
    assertThat(goodbyes).singleElement().extracting(Goodbye::cause).asString().contains("ended");
  }

  @Test
  void aViewingOutlivesItsTicketWhileTheSecretIsLateAndThenGetsItsPass() {
    assertThat(play(600)).isTrue();
    assertThat(handed).isEmpty();

    shareSecret();
    play(1);
    assertThat(handed).singleElement().matches(text -> judge().admit(text).passed());
  }

  private void shareSecret() {
    KeyUse use = new KeyUse("0".repeat(64), 0);
    new Sales(Map.of(admitted.ticket().keyId(), use), 0).proposeTo(log).join();
  }

  private boolean play(long seconds) {
    boolean goesOn = true;
    for (long left = seconds; left > 0 && goesOn; left--) {
      nowUs += 1_000_000;
      goesOn = watch.review(judge(), nowUs).isEmpty();
    }
    return goesOn;
  }

  private TicketJudge judge() {
    return new TicketJudge(tickets, log, _ -> Optional.empty(), Optional.of(tickets.now()));
  }
}
