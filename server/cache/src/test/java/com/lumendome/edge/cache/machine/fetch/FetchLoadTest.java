package com.lumendome.edge.cache.machine.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.edge.cache.machine.port.Answer;
import com.lumendome.edge.cache.machine.port.CacheTime;
import com.lumendome.edge.cache.machine.port.SourcePort;
import com.lumendome.edge.cache.machine.port.Stripes;
import com.lumendome.edge.cache.machine.port.Wanted;
import com.lumendome.transport.pacing.Urgency;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class FetchLoadTest {
  private record Late(long lateUs) implements SourcePort {
    @Override
    public void ask(
        String source, Wanted wanted, Stripes stripes, Urgency urgency, Consumer<Answer> reply) {}

    @Override
    public void ping(String source, boolean apart, Consumer<Answer> reply) {}

    @Override
    public void sample(String origin, Consumer<Boolean> reply) {}
  }

  @Test
  void aSiteThatIsShortOfCpuAsksForNoMoreThanItTakesInSoon() {
    FetchLoad load = at200MegabytesASecond(30_000);

    assertThat(load.hasRoom(19_000_000, 20)).isTrue();
    assertThat(load.hasRoom(21_000_000, 20)).isFalse();
    assertThat(load.hasRoom(70_000_000, 300)).as("from afar").isTrue();
    assertThat(load.mostQueuedBytes()).isBetween(15e6, 17e6);
  }

  @Test
  void oneWithCoresToSpareLeavesThatToItsWindow() {
    FetchLoad load = at200MegabytesASecond(5_000);

    assertThat(load.hasRoom(100_000_000, 20)).isTrue();
    assertThat(load.mostQueuedBytes()).isInfinite();
  }

  private static FetchLoad at200MegabytesASecond(long lateUs) {
    CacheTime time = new CacheTime(0);
    FetchLoad load = new FetchLoad(new Late(lateUs), time);
    for (long tick = 1; tick <= 400; tick++) {
      time.set(tick * 25_000);
      load.tick(tick * 5_000_000, true, 0);
    }
    return load;
  }
}
