package com.lumendome.edge.cache.machine;

import static com.lumendome.edge.cache.machine.CacheRig.ID;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.edge.cache.machine.peers.PeerReply;
import com.lumendome.edge.cache.machine.peers.PeerRequest;
import com.lumendome.edge.cache.machine.port.Answer;
import com.lumendome.edge.cache.machine.port.FeedingFleet;
import com.lumendome.edge.cache.machine.port.FleetEdge;
import com.lumendome.edge.cache.machine.port.Wanted;
import com.lumendome.edge.cache.machine.source.OwnerRank;
import com.lumendome.transport.pacing.FetchClass;
import com.lumendome.transport.pacing.SendQueue;
import com.lumendome.transport.pacing.SourceLoad;
import com.lumendome.transport.pacing.Urgency;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a site sends to others over the viewers' link. */
class PeerDeskTest {
  private static final Urgency BACKGROUND =
      new Urgency(FetchClass.BACKGROUND, 0, 0, OwnerRank.FLEET.number, false);
  private static final Urgency DUE =
      new Urgency(FetchClass.BASE_DUE, 0, 0, OwnerRank.FLEET.number, false);

  private final CacheRig rig = new CacheRig(true);

  private static final class Asker implements PeerReply {
    final List<Answer> answers = new ArrayList<>();
    long bytes;
    int reassurances;

    @Override
    public void stillWaits() {
      reassurances++;
    }

    @Override
    public void begin(Answer answer) {
      answers.add(answer);
    }

    @Override
    public void allow(long more) {
      bytes += more;
    }
  }

  PeerDeskTest() {
    rig.bothOrigins(origin -> origin.sampleMs = 0);
    rig.cache.useSites(new FeedingFleet(new FleetEdge("s1", "s1", "r", 1), false, List.of()));
  }

  private Asker ask(int segment, Urgency urgency) {
    Asker asker = new Asker();
    rig.cache.serve(new PeerRequest.ForHead(ID, segment, true), urgency, asker);
    rig.pass(30);
    return asker;
  }

  @Test
  void noByteLeavesBeforeATickHasBookedItAndWhatIsDueGoesFirst() {
    Asker later = ask(1, BACKGROUND);
    Asker due = ask(2, DUE);
    assertThat(due.bytes).isZero();

    assertThat(rig.cache.peerShare().takeBeforeSale(100_000)).isEqualTo(3_000);
    rig.pass(2);
    assertThat(due.bytes).isEqualTo(3_000 - SendQueue.HEAD_BYTES);
    assertThat(later.bytes).isZero();

    long booked = 3_000 + rig.cache.peerShare().takeUnsold(1_000_000);
    rig.pass(2);
    assertThat(due.bytes + later.bytes).isEqualTo(booked - 2 * SendQueue.HEAD_BYTES);
    assertThat(later.bytes).isEqualTo(later.answers.getFirst().bytes());
  }

  @Test
  void anAskerIsReassuredWhileItsAnswerLoadsAndWhileItWaitsForTheLink() {
    rig.diskDelayMs = 200;
    rig.bothOrigins(origin -> origin.readMs = () -> 200);
    Asker asker = ask(1, BACKGROUND);

    rig.pass(900);

    assertThat(asker.reassurances).isGreaterThanOrEqualTo(900 / 25);
  }

  @Test
  void aBaseLayerThatWasLetInDoesNotCrawlOnceViewersFillTheLink() {
    ask(2, DUE);
    assertThat(rig.cache.peerShare().takeBeforeSale(1_000)).isEqualTo(30);

    rig.pass(200);

    assertThat(rig.cache.peerShare().takeBeforeSale(1_000)).isEqualTo(400);
  }

  @Test
  void aSiteWhoseViewersLeaveTooLittleRefusesAtOnce() {
    for (int tick = 0; tick < 200; tick++, rig.pass(25)) {
      rig.cache.peerShare().takeBeforeSale(5_000);
    }

    assertThat(ask(1, DUE).answers).singleElement().asString().contains("REFUSED");
    assertThat(ask(1, BACKGROUND).answers).singleElement().asString().contains("CROWDED_OUT");
  }

  @Test
  void butNotABaseLayerThatNarrowOriginsWouldHaveToSend() {
    rig.bothOrigins(origin -> origin.load = new SourceLoad(1e6f, 1, 0));
    for (int tick = 0; tick < 200; tick++, rig.pass(25)) {
      rig.cache.peerShare().takeBeforeSale(5_000);
    }

    Asker due = ask(1, DUE);

    assertThat(rig.cache.peerShare().takeBeforeSale(5_000)).isEqualTo(2_000);
    rig.pass(2);
    assertThat(due.answers).singleElement().isInstanceOf(Answer.Head.class);
  }

  @Test
  void aSiteThatIsAskedByTheOwnerItWaitsForGoesToAnOrigin() {
    CacheRig cold = new CacheRig(false);
    cold.cache.useSites(
        new FeedingFleet(
            new FleetEdge("s1", "s1", "r", 1e3),
            true,
            List.of(new FleetEdge("s2", "s2", "r", 1e12))));
    cold.neighbor.hangsOn = _ -> true;
    cold.open().hasBase(7, 60_000_000);
    cold.pass(50);
    assertThat(cold.neighbor.asked).contains(new Wanted.Head(ID, 7));

    Asker owner = new Asker();
    cold.cache.serve(new PeerRequest.ForHead(ID, 7, true), BACKGROUND, owner);
    cold.pass(100);

    assertThat(owner.answers).singleElement().isInstanceOf(Answer.Head.class);
  }
}
