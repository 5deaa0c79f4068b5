package com.lumendome.edge.site;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.auction.Auction;
import com.lumendome.edge.site.link.Sale;
import com.lumendome.media.Catalog;
import com.lumendome.media.Digest;
import com.lumendome.media.Grid;
import com.lumendome.media.VideoFormat;
import com.lumendome.media.coding.BaseGops;
import com.lumendome.media.range.ShowRange;
import com.lumendome.protocol.Ability;
import com.lumendome.protocol.Hello;
import com.lumendome.protocol.SiteMessage.BasePiece;
import com.lumendome.protocol.SiteMessage.TilePiece;
import java.util.Collections;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The viewer here ignores its ticket's range, and asks for whatever is at its playhead. */
class RangeTest {

  @Test
  void aViewerWhoPlaysThroughARangeGetsNothingAroundIt() {
    SiteRig rig = new SiteRig(new Auction());
    rig.sale = new Sale(Optional.empty(), new ShowRange(5, 9), "", "");
    SiteRig.Viewer ann = rig.join("ann", Hello.Need.NEWCOMER);

    rig.run(15_000);

    assertThat(ann.got(BasePiece.class).stream().map(BasePiece::segment).distinct())
        .containsExactly(5, 6, 7, 8);
    assertThat(ann.got(TilePiece.class).stream().map(TilePiece::segment).distinct())
        .containsExactlyInAnyOrder(5, 6, 7, 8);
  }

  @ParameterizedTest
  @CsvSource({"0, 8", "9, 8", "15, 12", "17, 16", "19, 16", "18, 16"})
  void aSeekBringsNoMoreThanTheFirstGop(int toS, int firstSent) {
    SiteRig rig = new SiteRig(new Auction());
    VideoFormat format =
        new VideoFormat(30, false, Collections.nCopies(6, 1_920), Collections.nCopies(6, 50), 150);
    rig.catalog =
        Catalog.of(
            "encore",
            format.with(new BaseGops(4, 0, 6)),
            Collections.nCopies(SiteRig.SEGMENTS, Digest.ZERO));
    rig.abilities = Set.of(Ability.VIDEO3);
    rig.sale = new Sale(Optional.empty(), new ShowRange(11, 18), "", "");
    rig.startsInUs = -toS * Grid.SEGMENT_US;
    SiteRig.Viewer ann = rig.join("ann", Hello.Need.NEWCOMER);

    rig.run(14_000);

    assertThat(ann.got(BasePiece.class).stream().map(BasePiece::segment).distinct())
        .containsExactlyElementsOf(IntStream.range(firstSent, 18).boxed().toList());
    assertThat(ann.got(TilePiece.class))
        .allSatisfy(tile -> assertThat(tile.segment()).isBetween(11, 17));
  }
}
