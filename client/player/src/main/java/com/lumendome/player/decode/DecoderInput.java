package com.lumendome.player.decode;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Grid;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Makes one valid stream of the frames that the schedule gives a decoder. Its caller guards the
 * schedule.
 *
 * @param <T> what the caller keeps of a clip
 */
public final class DecoderInput<T> {
  private final DecodeSchedule<T> schedule;
  private final DecodePlan plan;
  private final int decoder;
  private final Function<T, List<ByteBuffer>> framesOf;

  /** Null if the clips go in as they are, one after another. */
  private @Nullable H264Turns turns;

  private boolean begun;
  private long stampUs;

  /**
   * What goes into one input buffer.
   *
   * @param key whether a decoder can begin here
   * @param stampUs rises from each to the next
   */
  public record Unit<T>(DecodeSchedule.Turn<T> turn, ByteBuffer bytes, boolean key, long stampUs) {}

  /** {@code framesOf} gives a clip's frames in decoding order. */
  public DecoderInput(
      DecodeSchedule<T> schedule,
      DecodePlan plan,
      int decoder,
      Function<T, List<ByteBuffer>> framesOf) {
    this.schedule = schedule;
    this.plan = plan;
    this.decoder = decoder;
    this.framesOf = framesOf;
    turns = plan.newTurns(decoder);
  }

  /** Null if no frame is wanted now. A malformed clip is left out, and reported. */
  public @Nullable Unit<T> next(long nowUs, Consumer<BadInputException> malformed) {
    if (turns != null && turns.isSpent()) {
      restart();
    }
    DecodeSchedule.Turn<T> turn;
    while ((turn = schedule.next(decoder, nowUs)) != null) {
      try {
        return unit(turn);
      } catch (BadInputException e) {
        schedule.skip(decoder, turn);
        malformed.accept(e);
      }
    }
    return null;
  }

  /** Begins again with a key frame. */
  public void restart() {
    schedule.restart(decoder);
    turns = plan.newTurns(decoder);
    begun = false;
  }

  private Unit<T> unit(DecodeSchedule.Turn<T> turn) {
    ByteBuffer own = framesOf.apply(turn.clip()).get(turn.chunk()).duplicate();
    ByteBuffer bytes = turns == null ? own : turns.join(own, turn.slot());
    boolean key = turns == null ? turn.chunk() == 0 : !begun;
    begun = true;
    stampUs += Grid.SEGMENT_US / plan.frameRate();
    return new Unit<>(turn, bytes, key, stampUs);
  }
}
