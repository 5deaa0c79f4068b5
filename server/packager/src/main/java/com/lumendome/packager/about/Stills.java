package com.lumendome.packager.about;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Chunks;
import com.lumendome.media.Manifest;
import com.lumendome.media.VideoCodec;
import com.lumendome.media.VideoFormat;
import com.lumendome.origin.about.AboutDraft;
import com.lumendome.origin.about.AboutFolder;
import com.lumendome.origin.storage.EachSegment;
import com.lumendome.origin.storage.StoredCopy;
import com.lumendome.packager.ffmpeg.Ffmpeg;
import com.lumendome.packager.ffmpeg.WorkFolder;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Makes a show's poster and thumbnails. */
public final class Stills {
  /** At 2 to 4 kB each, they fit in one file of the notes. */
  private static final int MAX_THUMBNAILS = 240;

  /** A multiple of every GOP that a publish chooses, so that a thumbnail is a key frame. */
  private static final int STEP_S = 4;

  /** JPEG's quantizers, which are tried in turn until the file is small enough. */
  private static final List<Integer> COARSENESS = List.of(4, 12, 31);

  /** A temporal delimiter, by which ffmpeg tells AV1's frames apart. */
  private static final byte[] AV1_DELIMITER = {0x12, 0};

  private Stills() {}

  /** From a JPEG, PNG or WebP file. */
  public static byte[] poster(Path picture) throws IOException {
    if (!Files.isRegularFile(picture)) {
      throw new BadInputException(Files.exists(picture) ? "it is not a file" : "no such file");
    }
    try (WorkFolder work = WorkFolder.create()) {
      // Without a name to go by, ffmpeg goes by the bytes.
      Path input =
          Files.createSymbolicLink(work.path().resolve("picture"), picture.toAbsolutePath());
      return poster(
          () -> Ffmpeg.ffmpeg().input(input, "jpeg_pipe,png_pipe,webp_pipe"), work.path());
    } catch (Ffmpeg.Failure e) {
      throw new BadInputException("it cannot be read as a JPEG, PNG or WebP picture", e);
    }
  }

  static byte[] poster(Supplier<Ffmpeg.Command> source, Path work) throws IOException {
    String ground = ground(source, work);
    return fitting(
        coarseness -> {
          source
              .get()
              .options(
                  "-vf %sscale=min(iw\\,1280):min(ih\\,1280):force_original_aspect_ratio=decrease",
                  ground)
              .options("-frames:v 1 -pix_fmt yuvj420p -q:v %d -f mjpeg poster", coarseness)
              .run(work);
          return Files.readAllBytes(work.resolve("poster"));
        });
  }

  /**
   * JPEG has no clear pixels. Gives filters that lay a dark picture on white and a light one on
   * black, or nothing for a picture that is opaque.
   */
  private static String ground(Supplier<Ffmpeg.Command> source, Path work) throws IOException {
    source
        .get()
        .options(
            "-vf format=rgba,scale=256:256:flags=neighbor -frames:v 1 -pix_fmt ya8 -f rawvideo sample")
        .run(work);
    byte[] pixels = Files.readAllBytes(work.resolve("sample"));
    boolean opaque = true;
    long aboveGrey = 0;
    for (int at = 0; at < pixels.length; at += 2) {
      int alpha = Byte.toUnsignedInt(pixels[at + 1]);
      opaque &= alpha == 255;
      aboveGrey += alpha * (Byte.toUnsignedLong(pixels[at]) - 128);
    }
    return opaque
        ? ""
        : "format=rgba,split[a][b];[a]lutrgb=r=%1$d:g=%1$d:b=%1$d:a=255[ground];[ground][b]overlay=format=rgb,"
            .formatted(aboveGrey > 0 ? 0 : 255);
  }

  /** The view ahead, from the key frames of a stored base layer. A synthetic show has none. */
  public static void addThumbnails(StoredCopy show, AboutDraft draft) throws IOException {
    Manifest manifest = show.manifest();
    VideoFormat format = manifest.video();
    if (format == null) {
      return;
    }
    int everyS = STEP_S * Math.ceilDiv(manifest.segments(), STEP_S * MAX_THUMBNAILS);
    int count = Math.ceilDiv(manifest.segments(), everyS);
    boolean av1 = format.codec() == VideoCodec.AV1;
    List<ByteBuffer> frames =
        EachSegment.map(
            count,
            _ -> {},
            number ->
                Chunks.split(
                        ByteBuffer.wrap(show.read(manifest.baseKeyOf(number * everyS) + "/0.pack")),
                        1)
                    .getFirst());
    try (WorkFolder work = WorkFolder.create()) {
      try (OutputStream keys = Files.newOutputStream(work.path().resolve("keys"))) {
        for (ByteBuffer frame : frames) {
          if (av1 && frame.get(0) != AV1_DELIMITER[0]) {
            keys.write(AV1_DELIMITER);
          }
          keys.write(frame.array(), frame.arrayOffset(), frame.remaining());
        }
      }
      draft.thumbnails(
          everyS, fitting(coarseness -> thumbnails(work.path(), av1, count, coarseness)));
    }
  }

  private static byte[] thumbnails(Path work, boolean av1, int count, int coarseness)
      throws IOException {
    Ffmpeg.ffmpeg()
        .options("-f %s -i keys -fps_mode passthrough", av1 ? "obu" : "h264")
        .options(
            "-vf setpts=N/TB,crop=iw:iw/2:0:0,v360=e:flat:h_fov=100:v_fov=68:w=480:h=270,scale=160:90:in_color_matrix=bt709:out_color_matrix=bt601")
        .options("-pix_fmt yuvj420p -q:v %d -start_number 0 %%d.jpg", coarseness)
        .run(work);
    List<ByteBuffer> pictures = new ArrayList<>();
    for (int number = 0; number < count; number++) {
      pictures.add(ByteBuffer.wrap(Files.readAllBytes(work.resolve(number + ".jpg"))));
    }
    return Chunks.join(pictures);
  }

  private interface Encoding {
    byte[] at(int coarseness) throws IOException;
  }

  private static byte[] fitting(Encoding encoding) throws IOException {
    for (int coarseness : COARSENESS) {
      byte[] bytes = encoding.at(coarseness);
      if (bytes.length <= AboutFolder.MAX_FILE_BYTES) {
        return bytes;
      }
    }
    throw new BadInputException("it does not fit in " + AboutFolder.MAX_FILE_BYTES + " bytes");
  }
}
