package com.lumendome.player.headset;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Grid;
import com.lumendome.media.VideoFormat;
import com.lumendome.player.decode.DecodePlan;
import com.lumendome.player.decode.DecodeSchedule;
import com.lumendome.player.decode.H264Turns;
import java.nio.ByteBuffer;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * All that one video decoder is to decode, for the whole viewing: one valid stream of one picture
 * size, which needs no flush at a seek. Any thread may call it.
 */
public final class DecoderStream {
  /** Also the lock of all of a player's streams. */
  private final DecodeSchedule<VideoClip> schedule;

  private final int decoder;
  private final String mimeType;
  private final int width;
  private final int eyes;
  private final long stampStepUs;

  /** Null if the clips go in as they are, one after another. */
  private @Nullable H264Turns turns;

  private boolean begun;
  private long stampUs;

  DecoderStream(
      DecodeSchedule<VideoClip> schedule, DecodePlan plan, VideoFormat format, int decoder) {
    this.schedule = schedule;
    this.decoder = decoder;
    eyes = format.eyes();
    width = decoder == 0 ? format.width(Grid.BASE_LEVEL) : plan.tileSide(decoder);
    stampStepUs = Grid.SEGMENT_US / format.frameRate();
    turns = decoder > 0 && plan.takesTurns() ? new H264Turns(width, eyes) : null;
    mimeType = format.codec().mimeType();
  }

  /** As Android's {@code MediaFormat} names it. */
  public String mimeType() {
    return mimeType;
  }

  /** In pixels. */
  public int width() {
    return width;
  }

  /** In pixels, of both eyes if the show has two. */
  public int height() {
    return eyes * (decoder == 0 ? width / 2 : width);
  }

  /**
   * The next frame, if one is wanted now. Ask whenever the decoder has room, and at least once for
   * each frame that is drawn. A decoder that queues few frames follows a turn of the head sooner.
   */
  public Optional<CodedFrame> next() {
    synchronized (schedule) {
      if (turns != null && turns.isSpent()) {
        restart();
      }
      DecodeSchedule.Turn<VideoClip> turn;
      while ((turn = schedule.next(decoder, System.nanoTime() / 1_000)) != null) {
        try {
          return Optional.of(frame(turn));
        } catch (BadInputException malformed) {
          schedule.skip(decoder, turn); // The base layer shows in its place.
        }
      }
      return Optional.empty();
    }
  }

  /** Begins again with a key frame, for a decoder that has been flushed or replaced. */
  public void restart() {
    synchronized (schedule) {
      schedule.restart(decoder);
      turns = turns == null ? null : new H264Turns(width, eyes);
      begun = false;
    }
  }

  private CodedFrame frame(DecodeSchedule.Turn<VideoClip> turn) {
    MediaSample own = turn.clip().frames().get(turn.frame());
    ByteBuffer bytes =
        turns == null ? own.bytes() : turns.join(own.bytes(), turn.slot()).asReadOnlyBuffer();
    boolean key = turns == null ? turn.frame() == 0 : !begun;
    begun = true;
    stampUs += stampStepUs;
    return new CodedFrame(bytes, key, stampUs, turn.clip(), own.timeUs(), turn.late());
  }
}
