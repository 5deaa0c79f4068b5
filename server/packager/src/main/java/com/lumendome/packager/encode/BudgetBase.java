package com.lumendome.packager.encode;

import com.lumendome.media.Chunks;
import com.lumendome.packager.ffmpeg.Ffmpeg;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.util.List;

/**
 * The base layer of AV1, and of H.264 before release 0.7.0. Every second stands alone, and is
 * encoded again until it fits a fixed budget and uses most of it.
 */
record BudgetBase(ClipEncoder encoder, LadderCalibration ladder) implements BaseEncoder {
  /** A base layer of this part of the budget is not worth another try. */
  private static final double ENOUGH = 0.88;

  /** What the usual sound takes of a codec's budget, with its chunks' lengths. */
  private static final int USUAL_SOUND_BYTES = 20_200;

  private static final double AIM = 0.95;
  private static final int TRIES_TO_GROW = 3;
  private static final double FIRST_CRF = 36;

  @Override
  public int width() {
    return ladder.widths().getFirst();
  }

  @Override
  public int gopSeconds() {
    return 1;
  }

  @Override
  public List<List<ByteBuffer>> encode(List<BasePicture> seconds, int soundBytes)
      throws IOException {
    int budget = soundBytes + pictureBytes(soundBytes) * ladder.cover().shape / 2;
    double crf = FIRST_CRF;
    for (int tries = 1; ; tries++) {
      List<ByteBuffer> frames = encode(seconds.getFirst(), crf);
      int bytes = Chunks.join(frames).length + soundBytes;
      boolean done =
          bytes > budget
              ? crf == encoder.maxCrf()
              : bytes >= ENOUGH * budget || crf == MIN_CRF || tries >= TRIES_TO_GROW;
      if (done) {
        return List.of(frames);
      }
      double halvings = Math.log(bytes / (AIM * budget)) / Math.log(2);
      crf = Math.clamp(crf + 6 * halvings, MIN_CRF, encoder.maxCrf());
    }
  }

  /** The same in every run, as the notes of a resumed one need. */
  @Override
  public String toString() {
    return "budget";
  }

  /** Of a whole sphere. Earlier releases took the sound out of the picture's budget. */
  private int pictureBytes(int soundBytes) {
    return ladder.earlier()
        ? encoder.baseBytes() - soundBytes
        : ladder.rates().baseKbps().stream()
            .map(FilmRates::bytes)
            .findAny()
            .orElse(encoder.baseBytes() - USUAL_SOUND_BYTES);
  }

  private List<ByteBuffer> encode(BasePicture picture, double crf) throws IOException {
    int frameRate = picture.second().frameRate();
    Ffmpeg.ffmpeg()
        .options(picture.input(picture.file()))
        .options(encoder.baseOutput(crf, frameRate, BasePicture.STREAM))
        .run(picture.folder());
    byte[] stream = Files.readAllBytes(picture.folder().resolve(BasePicture.STREAM));
    return encoder.split(stream, 1, frameRate).getFirst();
  }
}
