package com.lumendome.edge.site;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.auction.Auction;
import com.lumendome.edge.site.SiteRig.Viewer;
import com.lumendome.edge.site.link.PictureLimit;
import com.lumendome.protocol.Ability;
import com.lumendome.protocol.Experience;
import com.lumendome.protocol.Hello.Need;
import com.lumendome.protocol.SiteMessage.Psnrs;
import com.lumendome.protocol.SiteMessage.ReportTaken;
import com.lumendome.protocol.ViewerMessage.Report;
import com.lumendome.protocol.ViewerMessage.Rest;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ReportNoticesTest {
  private final SiteRig rig = new SiteRig(new Auction());

  @Test
  void aPlayingViewerGetsEachSegmentsTableOnce() {
    rig.abilities = Set.of(Ability.REPORT);
    Viewer viewer = rig.join(1).getFirst();

    rig.run(7_500);

    assertThat(viewer.got(Psnrs.class))
        .extracting(Psnrs::segment)
        .containsExactly(0, 1, 2, 3, 4, 5, 6);
  }

  @Test
  void furtherTablesWaitForMedia() {
    rig.abilities = Set.of(Ability.REPORT);
    Viewer viewer = rig.new Viewer("has all base layer", 1, Need.NEWCOMER, SiteRig.SEGMENTS);
    viewer.wantsSharp = false;

    rig.run(7_500);
    assertThat(viewer.got(Psnrs.class)).hasSize(1);

    viewer.wantsSharp = true;
    rig.run(3_000);
    assertThat(viewer.got(Psnrs.class).getLast().segment()).isEqualTo(9);
  }

  @Test
  void aReportJustBeforeAMoveIsConfirmed() {
    rig.abilities = Set.of(Ability.REPORT, Ability.HEDGE);
    Viewer viewer = rig.join(1).getFirst();
    rig.run(3_000);

    rig.site.receive(viewer.session, report(7), rig.nowUs);
    rig.site.receive(viewer.session, new Rest(), rig.nowUs);

    assertThat(viewer.got(ReportTaken.class)).extracting(ReportTaken::number).containsExactly(0, 7);
  }

  @Test
  void aReportJustBeforeAnotherConnectionComesIsConfirmed() {
    rig.abilities = Set.of(Ability.REPORT);
    Viewer viewer = rig.join("ann", Need.NEWCOMER);
    rig.run(3_000);

    rig.site.receive(viewer.session, report(7), rig.nowUs);
    rig.new Viewer("ann", 2, Need.DISPLACED);

    assertThat(viewer.got(ReportTaken.class)).extracting(ReportTaken::number).containsExactly(0, 7);
  }

  @Test
  void aFullLinkBlursOnlyAViewThatIsBelowTheTopLevel() {
    Set<PictureLimit> whileSharp = new HashSet<>();
    Set<PictureLimit> whileBlurred = new HashSet<>();
    for (int rate = 2_000; rate < 10_000_000; rate = rate * 3 / 2) {
      SiteRig site = new SiteRig(new Auction());
      Viewer viewer = site.join(1).getFirst();
      viewer.bytesPerSecond = rate;
      site.run(8_000);
      viewer.bid(false);
      (viewer.session.levelInView() > 4.9 ? whileSharp : whileBlurred).add(viewer.limit);
    }

    assertThat(whileSharp).containsExactly(PictureLimit.NONE);
    assertThat(whileBlurred).contains(PictureLimit.LINK);
  }

  private static Report report(int number) {
    return new Report(1, number, 3_000, false, false, Experience.NONE, Experience.NONE);
  }

  @Test
  void aViewerThatDoesNotReportGetsNone() {
    Viewer viewer = rig.join(1).getFirst();

    rig.run(4_000);

    assertThat(viewer.got(Psnrs.class)).isEmpty();
  }
}
