package com.lumendome.traces;

import static com.lumendome.traces.UploadResult.RETRY;
import static com.lumendome.traces.UploadResult.SAVED;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.media.Digest;
import com.lumendome.traces.wire.Entry;
import com.lumendome.traces.wire.TraceCodec;
import com.lumendome.traces.wire.TraceMessage;
import com.lumendome.traces.wire.TraceMessage.Outcome;
import com.lumendome.traces.wire.TraceMessage.ShowGeneration;
import com.lumendome.traces.wire.TraceMessage.Upload;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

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

  @Test
  void anUploadIsNotMovedPastAShowsDelete() {
    List<TraceMessage> sent = new ArrayList<>();
    TraceRelay site =
        new TraceRelay(
            List.of(List.of("a", "b", "c")), (_, bytes) -> sent.add(TraceCodec.decode(bytes)));
    site.upload(Chunks.of("ann", 0), results::add, 0);
    site.receive("a", TraceCodec.encode(new ShowGeneration(Chunks.SHOW, 1)), 0);
    LongStream.rangeClosed(1, 3).forEach(attempt -> site.tick(attempt * TraceRelay.ATTEMPT_US));
    assertThat(sent).hasSize(3).allMatch(it -> ((Upload) it).chunk().generation() == 0);
    assertThat(results).containsExactly(RETRY);
    assertThat(site.generation(Chunks.SHOW, "ann")).isOne();
  }

  private void upload(Entry.Chunk chunk) {
    relay.upload(chunk.show(), chunk.viewer(), chunk.bytes(), results::add, 0);
  }

  private void saved(Entry.Chunk chunk) {
    Digest id = Digest.of(TraceCodec.encode(new Upload(chunk)));
    relay.receive(
        asked.getFirst(),
        TraceCodec.encode(new Outcome(SAVED, List.of(id))),
        TraceRelay.ATTEMPT_US);
  }
}
