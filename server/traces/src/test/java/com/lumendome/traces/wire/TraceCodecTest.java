package com.lumendome.traces.wire;

import static com.lumendome.traces.Chunks.SHOW;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.lumendome.media.BadInputException;
import com.lumendome.traces.Chunks;
import com.lumendome.traces.UploadResult;
import com.lumendome.traces.wire.TraceMessage.Stamp;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class TraceCodecTest {
  static List<TraceMessage> messages() {
    MapWindow window = new MapWindow(SHOW, 449);
    List<Entry> entries = List.of(Chunks.of("zoë", 1), new Entry.Tombstone(SHOW, "bob"));
    return List.of(
        new TraceMessage.Upload(Chunks.of("ann", 0)),
        new TraceMessage.Upload(Chunks.of("ann", 0).inGeneration(3)),
        new TraceMessage.ShowGeneration(SHOW, 3),
        new TraceMessage.Outcome(UploadResult.REFUSED, List.of(SHOW, Chunks.OTHER_SHOW)),
        new TraceMessage.Forward(-5, 6, entries),
        new TraceMessage.Declined(entries),
        new TraceMessage.MembershipQuery(7),
        new TraceMessage.MembershipReply(7),
        new TraceMessage.Status(
            new Stamp(1, 2),
            new Stamp(3, 4),
            true,
            false,
            true,
            Map.of(-5L, 9L),
            new TraceMessage.Vote(
                -5,
                true,
                9,
                -8L,
                new TraceMessage.Standing(
                    1, -2, 3, new ClockReading(5, -7, 8, 4), 6, new TraceMessage.LogMark(77, 2)))),
        new TraceMessage.Status(
            new Stamp(1, 2),
            Stamp.NONE,
            false,
            true,
            false,
            Map.of(),
            new TraceMessage.Vote(
                6,
                false,
                0,
                0,
                new TraceMessage.Standing(
                    0, 0, 0, ClockReading.NONE, 0, TraceMessage.LogMark.START))),
        new TraceMessage.MapQuery(window, -1, -9L),
        new TraceMessage.MapReply(window, 8, -9L, List.of(new byte[] {1, 2})),
        new TraceMessage.MapReply(window, 8, 0, List.of(new byte[0], new byte[] {1, 2})),
        new TraceMessage.SampleQuery(window, 48),
        new TraceMessage.SampleReply(window, entries),
        new TraceMessage.TombstoneQuery());
  }

  @ParameterizedTest
  @MethodSource("messages")
  void aMessageComesBackTheSame(TraceMessage message) {
    assertThat(TraceCodec.decode(TraceCodec.encode(message)))
        .usingRecursiveComparison()
        .isEqualTo(message);
  }

  @ParameterizedTest
  @MethodSource("messages")
  void aCutOrChangedMessageIsAtWorstBadInput(TraceMessage message) {
    byte[] whole = TraceCodec.encode(message);
    Random random = new Random(1);
    for (int round = 0; round < 2_000; round++) {
      byte[] bytes = Arrays.copyOf(whole, 1 + random.nextInt(whole.length));
      bytes[random.nextInt(Math.min(bytes.length, 80))] = (byte) random.nextInt();
      assertThat(catchThrowable(() -> TraceCodec.decode(bytes)))
          .matches(failure -> failure == null || failure instanceof BadInputException);
    }
  }

  @Test
  void theMarkThatASiteOf061AddsToItsFirstUploadsIsPassedOver() {
    byte[] plain = TraceCodec.encode(new TraceMessage.Upload(Chunks.of("ann", 0)));
    byte[] first = Arrays.copyOf(plain, plain.length + 1);
    first[plain.length] = 1;
    assertThat(TraceCodec.encode(TraceCodec.decode(first))).isEqualTo(plain);
  }
}
