package com.lumendome.packager.source;

import static com.lumendome.media.Grid.ROWS;

import com.lumendome.host.files.Folders;
import com.lumendome.media.Digest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/**
 * One second of decoded frames, as a file for each row of tiles, so that six encoders can share it.
 * The files live for a few seconds, and so stay in the page cache.
 *
 * @param width of the sphere, in pixels
 * @param picture a row has its eyes side by side
 */
public record RawSecond(Path folder, int width, int frameRate, SourcePicture picture) {
  /** Numbers the frames, so that none is dropped or repeated and streams pair frame by frame. */
  public static final String RENUMBER = "settb=1/%s,setpts=N";

  /** One frame of one row of one eye, in 4:2:0. */
  public static int stripBytes(int width) {
    return width * (width / 2 / ROWS) * 3 / 2;
  }

  Path file(int row) {
    return folder.resolve("row" + row);
  }

  /** The options that make one row an input of an ffmpeg that runs in the folder. */
  public String input(int row) {
    return rawInput(eyes() * width, width / 2 / ROWS, "row" + row);
  }

  public String rawInput(int frameWidth, int frameHeight, String name) {
    return "-f rawvideo -pixel_format yuv420p -video_size %sx%s -framerate %s -i %s"
        .formatted(frameWidth, frameHeight, frameRate, name);
  }

  public int eyes() {
    return picture.eyes();
  }

  /** The filter that puts the left eye above any right one, as a show has them. */
  public String stackEyes() {
    return eyes() == 2 ? "stereo3d=sbsl:abl" : "null";
  }

  /** Of every pixel. */
  public Digest digest() throws IOException {
    List<Path> rows = IntStream.range(0, ROWS).mapToObj(this::file).toList();
    return FileStamp.digest("", rows);
  }

  public void delete() {
    Folders.delete(folder);
  }
}
