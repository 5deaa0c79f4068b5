package com.lumendome.edge.cache.machine;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.edge.cache.machine.disk.DiskTier;
import com.lumendome.edge.cache.machine.fetch.Fetch;
import com.lumendome.edge.cache.machine.fetch.Fetcher;
import com.lumendome.edge.cache.machine.fetch.Need;
import com.lumendome.edge.cache.machine.port.Answer;
import com.lumendome.edge.cache.machine.port.CacheLimits;
import com.lumendome.edge.cache.machine.port.CacheTime;
import com.lumendome.edge.cache.machine.port.Wanted;
import com.lumendome.edge.cache.machine.source.Remotes;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LongDiskQueueTest {
  /** Nearly all that the queue takes. Started within each other, they overflow the stack. */
  private static final int FETCHES = 16_000;

  private static final CacheLimits LIMITS = new CacheLimits(0, 0, 1 << 30, 2_000, 1.25e9);

  private final CacheRig rig = new CacheRig(true);
  private final CacheTime time = new CacheTime(0);
  private final Remotes remotes = new Remotes(rig.ports, time);
  private final DiskTier disk =
      new DiskTier(
          LIMITS,
          rig.ports.disks(),
          new DiskTier.Tools(time, rig.ports.inbox(), rig, new SimpleMeterRegistry()),
          () -> 0);
  private final Fetcher fetcher = new Fetcher(LIMITS, rig.ports, remotes, disk, time);

  @Test
  void allThatWaitsForADiskGoesToTheOriginsWhenItHangs() {
    remotes.useOrigins(List.of("o1", "o2"));
    pass(1_000);
    rig.diskDelayMs = CacheRig.HUNG;
    List<Answer> answers = new ArrayList<>();

    for (int i = 0; i < FETCHES; i++) {
      Fetch<?> fetch =
          new Fetch<>(new Wanted.Head(CacheRig.ID, 0), 1, Need.by(time.nowMs() + 5_000));
      fetch.ended = answers::add;
      fetcher.submit(fetch);
    }
    pass(2_000);

    assertThat(answers.stream().filter(Answer.Head.class::isInstance).count()).isEqualTo(FETCHES);
  }

  private void pass(long ms) {
    for (long endMs = rig.nowMs + ms; rig.nowMs < endMs; ) {
      rig.pass(25);
      time.set(rig.nowMs * 1_000);
      time.tick();
      disk.tick();
      fetcher.tick(0);
    }
  }
}
