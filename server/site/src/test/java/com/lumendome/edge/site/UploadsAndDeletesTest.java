package com.lumendome.edge.site;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.auction.Auction;
import com.lumendome.media.Digest;
import com.lumendome.protocol.Ability;
import com.lumendome.protocol.SiteMessage.Receipt;
import com.lumendome.protocol.ViewerMessage;
import com.lumendome.state.MemoryLog;
import com.lumendome.state.erasures.ErasureChange.CloseGenerations;
import com.lumendome.state.erasures.Erasures;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class UploadsAndDeletesTest {
  private final SiteRig rig = new SiteRig(new Auction());
  private final MemoryLog log = new MemoryLog();

  @BeforeEach
  void followLog() {
    rig.site.followErasures(log);
  }

  /** The player has saved it through another site, and left this one. */
  @Test
  void anUploadThatTheNetworkDelaysPastAShowsDeleteIsNotSaved() {
    SiteRig.Viewer ann = rig.join(1).getFirst();
    rig.run(1_000);
    ann.bidding = false;
    rig.run(500);
    deleteShow();
    for (int copy = 0; copy < 2; copy++) {
      ann.bidFor(2);
      upload(ann);
    }
    rig.run(500);
    assertThat(rig.uploadsHeard).isZero();
    assertThat(ann.got(Receipt.class))
        .extracting(Receipt::outcome)
        .containsExactly(Receipt.Outcome.RETRY, Receipt.Outcome.RETRY);
  }

  @Test
  void aViewerWhoPlaysOnSavesAfterOneRetryAndANewOneAtOnce() {
    SiteRig.Viewer ann = rig.join(1).getFirst();
    rig.run(1_000);
    deleteShow();
    upload(ann);
    rig.run(500);
    upload(ann);
    SiteRig.Viewer bob = rig.join(1).getFirst();
    rig.run(500);
    upload(bob);
    rig.run(500);
    assertThat(ann.got(Receipt.class))
        .extracting(Receipt::outcome)
        .containsExactly(Receipt.Outcome.RETRY, Receipt.Outcome.SAVED);
    assertThat(bob.got(Receipt.class))
        .extracting(Receipt::outcome)
        .containsExactly(Receipt.Outcome.SAVED);
    assertThat(rig.lastUpload.generation())
        .isEqualTo(Erasures.in(log).generation(SiteRig.SHOW))
        .isNotZero();
  }

  @Test
  void aStandbyFromBeforeTheDeleteMustDialAgain() {
    rig.abilities = Set.of(Ability.STANDBY, Ability.UPLOAD);
    SiteRig.Viewer ann = rig.join(1).getFirst();
    deleteShow();
    upload(ann);
    assertThat(rig.uploadsHeard).isZero();
    assertThat(ann.closed).isTrue();
    upload(rig.join(1).getFirst());
    assertThat(rig.uploadsHeard).isOne();
  }

  @Test
  void soMustAClientThatCountsNoBytes() {
    SiteRig.Viewer ann = rig.join(1).getFirst();
    ann.bid(false);
    deleteShow();
    upload(ann);
    assertThat(rig.uploadsHeard).isZero();
    assertThat(ann.closed).isTrue();
  }

  @Test
  void theTraceOfAViewerWhoPlaysATwinIsSavedUnderTheTicketsShow() {
    Digest sold = Digest.of(new byte[1]);
    rig.sold = Optional.of(sold);
    SiteRig.Viewer ann = rig.join(1).getFirst();
    rig.run(500);
    upload(ann);
    assertThat(rig.lastUpload.show()).isEqualTo(sold);
  }

  private void deleteShow() {
    new CloseGenerations(SiteRig.SHOW.toString(), Set.of(), "next", 0)
        .proposeTo(log)
        .join()
        .orThrow();
  }

  private void upload(SiteRig.Viewer viewer) {
    rig.site.receive(viewer.session, new ViewerMessage.Upload(new byte[21]), rig.nowUs);
  }
}
