package com.lumendome.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.lab.sim.engine.Engine;
import com.lumendome.machine.PeerMachine;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The link carries a megabyte a second, of which the wire's heads take 5%. */
class OriginUplinkTest {
  private static final int MEGABYTE = 1_000_000;

  private final Engine engine = new Engine(-Host.BOOT_US, 1_000, 1);
  private final Host host =
      new Host(
          "origin",
          engine.newLane(),
          new Cluster(SimulatedConditions.CALM),
          started -> new Idle(),
          List.of(),
          new SplittableRandom(1));
  private final OriginUplink link = new OriginUplink(host, 8, 20_000, new SplittableRandom(1));

  OriginUplinkTest() {
    host.bootAt(-Host.BOOT_US);
    engine.runUntil(0);
  }

  @Test
  void answersShareTheLinkAndAPingWaitsOnlyForItsQueue() {
    Site first = new Site(MEGABYTE, Long.MAX_VALUE);
    Site second = new Site(MEGABYTE, Long.MAX_VALUE);
    Site ping = new Site(0, Long.MAX_VALUE);
    engine.runUntil(5_000_000);

    assertThat(List.of(first.doneAtUs, second.doneAtUs))
        .allSatisfy(atUs -> assertThat(atUs).isBetween(1_900_000L, 2_100_000L));
    assertThat(ping.doneAtUs).isBetween(50_000L, 120_000L);
    assertThat(link.sentBytes()).isEqualTo(2 * MEGABYTE);
  }

  @Test
  void anAnswerWhoseSiteHasHungUpTakesNoMoreOfTheLink() {
    Site gone = new Site(100 * MEGABYTE, 500_000);
    Site waiting = new Site(MEGABYTE, Long.MAX_VALUE);
    engine.runUntil(5_000_000);

    assertThat(gone.doneAtUs).isZero();
    assertThat(waiting.doneAtUs).isBetween(1_300_000L, 1_500_000L);
    assertThat(link.sentBytes()).isBetween(1_250_000L, 1_400_000L);
  }

  /** The path holds two of these answers. */
  @ParameterizedTest
  @CsvSource({"2, false", "30, true"})
  void moreAnswersThanThePathHoldsMakePingsWaitForTcpsTimer(int answers, boolean lost) {
    List<Site> sites =
        Stream.generate(() -> new Site(100_000, Long.MAX_VALUE)).limit(answers).toList();
    List<Site> pings = Stream.generate(() -> new Site(0, Long.MAX_VALUE)).limit(20).toList();
    engine.runUntil(120_000_000);

    assertThat(pings.stream().anyMatch(ping -> ping.doneAtUs > 300_000)).isEqualTo(lost);
    assertThat(sites).allMatch(site -> site.doneAtUs > 0);
  }

  private final class Site implements OriginUplink.Receiver {
    private final long hangsUpAtUs;
    private long doneAtUs;

    Site(int bytes, long hangsUpAtUs) {
      this.hangsUpAtUs = hangsUpAtUs;
      host.later(0, () -> link.send(this, bytes, () -> doneAtUs = host.lane().nowUs()));
    }

    @Override
    public int connections() {
      return 1;
    }

    @Override
    public boolean hasHungUp() {
      return host.lane().nowUs() >= hangsUpAtUs;
    }

    @Override
    public void progress() {}

    @Override
    public void lost() {}
  }

  private static final class Idle implements PeerMachine {
    @Override
    public void receive(String from, byte[] message, long nowUs) {}

    @Override
    public void tick(long nowUs) {}
  }
}
