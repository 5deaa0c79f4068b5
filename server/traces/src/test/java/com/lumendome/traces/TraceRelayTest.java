package com.lumendome.traces;

import static com.lumendome.traces.UploadResult.RETRY;
import static com.lumendome.traces.UploadResult.SAVED;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.media.Digest;
import com.lumendome.traces.wire.Entry;
import com.lumendome.traces.wire.TraceCodec;
import com.lumendome.traces.wire.TraceMessage.Outcome;
import com.lumendome.traces.wire.TraceMessage.ShowGeneration;
import com.lumendome.traces.wire.TraceMessage.Upload;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TraceRelayTest {
  private final List<String> asked = new ArrayList<>();
  private final List<UploadResult> results = new ArrayList<>();
  private final TraceRelay relay =
      new TraceRelay(List.of(List.of("a", "b", "c")), (store, _) -> asked.add(store));

  @Test
  void eachSilentStoreGetsOneAttemptAndThenThePlayerHearsRetry() {
    upload(Chunks.of("ann", 0));
    relay.tick(TraceRelay.ATTEMPT_US - 1);
    assertThat(asked).hasSize(1);
    relay.tick(TraceRelay.ATTEMPT_US);
    relay.tick(2 * TraceRelay.ATTEMPT_US);
    assertThat(asked).containsExactlyInAnyOrder("a", "b", "c");
    assertThat(results).isEmpty();
    relay.tick(3 * TraceRelay.ATTEMPT_US);
    assertThat(results).containsExactly(RETRY);
    assertThat(relay.waiting()).isZero();
  }

  @Test
  void aLateAnswerCountsOnceAndOnlyForItsOwnChunk() {
    upload(Chunks.of("ann", 0));
    relay.tick(TraceRelay.ATTEMPT_US);
    saved(Chunks.of("ann", 1));
    saved(new Entry.Chunk(Chunks.SHOW, "bob", Chunks.of("ann", 0).bytes()));
    assertThat(results).isEmpty();
    saved(Chunks.of("ann", 0));
    saved(Chunks.of("ann", 0));
    assertThat(results).containsExactly(SAVED);
  }

  @Test
  void uploadsPastTheLimitHearRetryAtOnce() {
    for (int i = 0; i < TraceRelay.MAX_WAITING; i++) {
      upload(Chunks.of("ann", i % 2_000));
    }
    assertThat(results).isEmpty();
    upload(Chunks.of("bob", 0));
    assertThat(results).containsExactly(RETRY);
    assertThat(relay.turnedAway()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anUploadThatWaitedOutAPauseIsNotMovedPastAShowsDelete(boolean paused) {
    long nowUs = TraceRelay.PAUSE_US + (paused ? 1 : 0);
    relay.tick(0);
    relay.upload(Chunks.SHOW, "ann", Chunks.of("ann", 0).bytes(), results::add, nowUs);

    relay.receive(asked.getFirst(), TraceCodec.encode(new ShowGeneration(Chunks.SHOW, 1)), nowUs);

    assertThat(asked).hasSize(paused ? 1 : 2);
    assertThat(results).isEqualTo(paused ? List.of(RETRY) : List.of());
  }

  private void upload(Entry.Chunk chunk) {
    relay.upload(chunk.show(), chunk.viewer(), chunk.bytes(), results::add, 0);
  }

  private void saved(Entry.Chunk chunk) {
    Digest id = Digest.of(TraceCodec.encode(new Upload(chunk, true)));
    relay.receive(
        asked.getFirst(),
        TraceCodec.encode(new Outcome(SAVED, List.of(id))),
        TraceRelay.ATTEMPT_US);
  }
}
