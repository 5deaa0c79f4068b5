package com.lumendome.edge.site;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.lumendome.auction.Auction;
import com.lumendome.edge.site.SiteRig.Tick;
import com.lumendome.edge.site.SiteRig.Viewer;
import com.lumendome.edge.site.link.LinkBudget;
import com.lumendome.protocol.Hello;
import com.lumendome.protocol.SiteMessage.Grant;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShardsTest {
  private static final int VIEWERS = 60;
  private static final double LINK_BYTES_PER_SECOND =
      SiteRig.WIRE_BYTES_PER_SECOND * VIEWERS / 10 * LinkBudget.PAYLOAD_SHARE;

  private record AllAtOnce(int width) implements ShardRunner {
    @Override
    public void run(int shards, IntConsumer work) {
      IntStream.range(0, shards).parallel().forEach(shard -> work.accept(shards - 1 - shard));
    }
  }

  /** The first of two shards has a thread that is so late. */
  private static final class OneLate implements ShardRunner {
    long lateUs;

    @Override
    public int width() {
      return 2;
    }

    @Override
    public void run(int shards, IntConsumer work) {
      IntStream.range(0, shards).forEach(work);
    }

    @Override
    public long behindUs(int shard) {
      return shard == 0 ? lateUs : 0;
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 7, 64})
  void shardsFillTheLinkAndNoTickOverbooksIt(int shards) {
    SiteRig rig = new SiteRig(new Auction(), VIEWERS, ShardRunner.inTurn(shards));
    List<Viewer> viewers = rig.join(VIEWERS);
    rig.run(15_000);

    assertThat(rig.ticks)
        .allMatch(
            tick -> tick.bytes() <= LINK_BYTES_PER_SECOND * (tick.untilUs() - tick.fromUs()) / 1e6);
    assertThat(sentShare(rig)).isGreaterThan(0.97);
    assertThat(rig.site.status().baseMisses()).isZero();
    assertThat(viewers.stream().flatMap(it -> it.got(Grant.class).stream()).map(Grant::number))
        .doesNotHaveDuplicates();
  }

  @Test
  void aViewerGetsAsMuchInACrowdedShardAsInANearlyEmptyOne() {
    SiteRig rig = new SiteRig(new Auction(), VIEWERS, ShardRunner.inTurn(2));
    List<Viewer> crowded = joinShard(rig, 0, VIEWERS - 6);
    List<Viewer> few = joinShard(rig, 1, 6);
    rig.run(30_000);

    assertThat(meanGrantedBytes(few)).isCloseTo(meanGrantedBytes(crowded), withinPercentage(10));
    assertThat(sentShare(rig)).isGreaterThan(0.97);
  }

  @ParameterizedTest(name = "with {0} viewers in the other shard")
  @ValueSource(ints = {VIEWERS / 2, 1})
  void aShardWhoseThreadIsLateSellsNextToNothingUntilItHasCaughtUp(int others) {
    OneLate runner = new OneLate();
    SiteRig rig = new SiteRig(new Auction(), VIEWERS, runner);
    List<Viewer> late = joinShard(rig, 0, VIEWERS / 2);
    List<Viewer> punctual = joinShard(rig, 1, others);
    rig.run(15_000);
    double usualBytes = grantedBytesIn(1_000, rig, late);

    runner.lateUs = 200_000;
    rig.run(50);
    double punctualBytes = meanGrantedBytes(punctual);
    assertThat(grantedBytesIn(1_000, rig, late)).isLessThan(usualBytes / 10);
    assertThat(meanGrantedBytes(punctual) - punctualBytes).isGreaterThan(usualBytes / 4);
    assertThat(rig.site.status().baseMisses()).isZero();

    runner.lateUs = 0;
    rig.run(7_000); // The price rose for what it could not buy.
    assertThat(grantedBytesIn(1_000, rig, late)).isGreaterThan(usualBytes * 0.9);
  }

  @Test
  void grantsDoNotDependOnWhichShardRunsWhenOrOnWhichThread() {
    assertThat(grantsWith(new AllAtOnce(4)))
        .isEqualTo(grantsWith(ShardRunner.inTurn(4)))
        .noneMatch(List::isEmpty);
  }

  @Test
  void onlyASiteOfOver2500ViewersHasSeveral() {
    assertThat(Shards.suit(2_500)).isFalse();
    assertThat(Shards.suit(2_501)).isTrue();
  }

  private static List<List<Grant>> grantsWith(ShardRunner runner) {
    SiteRig rig = new SiteRig(new Auction(), VIEWERS, runner);
    List<Viewer> viewers = rig.join(VIEWERS);
    rig.run(8_000);
    return viewers.stream().map(viewer -> viewer.got(Grant.class)).toList();
  }

  private static List<Viewer> joinShard(SiteRig rig, int shard, int count) {
    return IntStream.iterate(0, number -> number + 1)
        .mapToObj(number -> "v" + number)
        .filter(name -> Math.floorMod(name.hashCode(), 2) == shard)
        .limit(count)
        .map(name -> rig.join(name, Hello.Need.NEWCOMER))
        .toList();
  }

  private static double grantedBytesIn(int ms, SiteRig rig, List<Viewer> viewers) {
    double before = meanGrantedBytes(viewers);
    rig.run(ms);
    return meanGrantedBytes(viewers) - before;
  }

  private static double meanGrantedBytes(List<Viewer> viewers) {
    return viewers.stream()
            .flatMap(it -> it.got(Grant.class).stream())
            .mapToDouble(Grant::bytes)
            .sum()
        / viewers.size();
  }

  /** Of the link, over five more seconds. */
  private static double sentShare(SiteRig rig) {
    rig.ticks.clear();
    rig.run(5_000);
    return rig.ticks.stream().mapToDouble(Tick::bytes).sum() / 5 / LINK_BYTES_PER_SECOND;
  }
}
