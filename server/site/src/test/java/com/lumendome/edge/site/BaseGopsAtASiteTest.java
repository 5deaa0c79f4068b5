package com.lumendome.edge.site;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.auction.Allocator;
import com.lumendome.auction.Bidder;
import com.lumendome.auction.Market;
import com.lumendome.edge.site.SiteRig.Viewer;
import com.lumendome.media.Bitrates;
import com.lumendome.media.Catalog;
import com.lumendome.media.Digest;
import com.lumendome.media.VideoFormat;
import com.lumendome.media.coding.BaseGops;
import com.lumendome.protocol.Ability;
import com.lumendome.protocol.Hello;
import com.lumendome.protocol.SiteMessage.SegmentHead;
import com.lumendome.protocol.SiteMessage.Welcome;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A show with GOPs of 4 s, whose base layer takes 50 kB a second and 150 kB at its peak. */
class BaseGopsAtASiteTest {
  private double keptBytesPerSecond;
  private final SiteRig rig = rigWith(50);

  private final class Onlooker implements Allocator {
    @Override
    public void join(Bidder bidder) {}

    @Override
    public void leave(Bidder bidder) {}

    @Override
    public void clear(Market market) {
      keptBytesPerSecond = market.baseBytesPerSecond();
    }
  }

  private SiteRig rigWith(int meanKilobytes) {
    SiteRig rig = new SiteRig(new Onlooker());
    VideoFormat format =
        new VideoFormat(
            30, false, Collections.nCopies(6, 1_920), Collections.nCopies(6, meanKilobytes), 150);
    rig.catalog =
        Catalog.of(
            "encore",
            format.with(new BaseGops(4, 0, 6)),
            Collections.nCopies(SiteRig.SEGMENTS, Digest.ZERO));
    rig.abilities = Set.of(Ability.VIDEO3);
    return rig;
  }

  private Viewer joinAtSecond(int second) {
    rig.startsInUs = -second * 1_000_000L;
    Viewer viewer = rig.join(1).getFirst();
    viewer.bidding = false;
    return viewer;
  }

  private static List<Integer> heads(Viewer viewer) {
    return viewer.got(SegmentHead.class).stream().map(SegmentHead::segment).toList();
  }

  @Test
  void aNewcomerInMidGopIsSentItFromTheStart() {
    Viewer viewer = joinAtSecond(7);
    rig.run(25);
    assertThat(heads(viewer)).startsWith(4);
  }

  @Test
  void oneThatKnowsTheShowIsSentNothingThatItHas() {
    rig.abilities = Set.of(Ability.VIDEO3, Ability.GOPS);
    Viewer viewer = joinAtSecond(7);
    rig.run(25);
    assertThat(heads(viewer)).startsWith(7);
  }

  @Test
  void aColdSiteFetchesAllThatTheFirstPictureNeedsAtOnce() {
    Set<Integer> asked = new TreeSet<>();
    rig.fetched = (segment, slackUs) -> slackUs <= 0 && asked.add(segment) && asked.isEmpty();
    joinAtSecond(7);
    rig.run(25);
    assertThat(asked).containsExactly(4, 5, 6, 7);
  }

  @Test
  void itAdmitsNoMoreThanCanAllBeSentAKeySegmentInOneSecond() {
    assertThat(admitted(rig)).isEqualTo(admitted(rigWith(150))).isLessThan(50);
  }

  private static long admitted(SiteRig rig) {
    List<Viewer> all =
        IntStream.range(0, 50).mapToObj(i -> rig.join("v" + i, Hello.Need.LAST_RESORT)).toList();
    rig.run(25);
    return all.stream().filter(viewer -> !viewer.got(Welcome.class).isEmpty()).count();
  }

  @Test
  void butItKeepsOnlyTheMeanRateFromTheAuction() {
    joinAtSecond(0);
    rig.run(50);
    assertThat(keptBytesPerSecond).isEqualTo(BaseRates.nominal(new Bitrates(50_000, 50_000, 0)));
  }
}
