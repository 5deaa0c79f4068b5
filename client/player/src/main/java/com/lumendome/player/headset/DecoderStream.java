package com.lumendome.player.headset;

import com.lumendome.media.VideoFormat;
import com.lumendome.player.decode.DecodePlan;
import com.lumendome.player.decode.DecodeSchedule;
import com.lumendome.player.decode.DecoderInput;
import java.util.Optional;

/**
 * All that one video decoder is to decode, for as long as one camera is shown: one valid stream of
 * one picture size, which needs no flush at a seek. Any thread may call it.
 */
public final class DecoderStream {
  /** Also the lock of all of a player's streams. */
  private final DecodeSchedule<VideoClip> schedule;

  private final DecoderInput<VideoClip> input;
  private final String mimeType;
  private final int width;
  private final int height;

  DecoderStream(
      DecodeSchedule<VideoClip> schedule, DecodePlan plan, VideoFormat format, int decoder) {
    this.schedule = schedule;
    input = new DecoderInput<>(schedule, plan, decoder, VideoClip::codedFrames);
    width = plan.width(decoder);
    height = plan.height(decoder);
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
    return height;
  }

  /**
   * The next frame, if one is wanted now. Ask whenever the decoder has room, and at least once for
   * each frame that is drawn. A decoder that queues few frames follows a turn of the head sooner.
   */
  public Optional<CodedFrame> next() {
    synchronized (schedule) {
      // The base layer shows in place of a malformed tile.
      return Optional.ofNullable(input.next(System.nanoTime() / 1_000, malformed -> {}))
          .map(DecoderStream::frame);
    }
  }

  /** Begins again with a key frame, for a decoder that has been flushed or replaced. */
  public void restart() {
    synchronized (schedule) {
      input.restart();
    }
  }

  private static CodedFrame frame(DecoderInput.Unit<VideoClip> unit) {
    DecodeSchedule.Turn<VideoClip> turn = unit.turn();
    return new CodedFrame(
        unit.bytes().asReadOnlyBuffer(),
        unit.key(),
        unit.stampUs(),
        turn.clip(),
        turn.clip().timeUs(turn.frame()),
        turn.late());
  }
}
