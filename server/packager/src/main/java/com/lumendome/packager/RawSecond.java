package com.lumendome.packager;

import static com.lumendome.media.Grid.ROWS;

import com.lumendome.node.files.Folders;
import java.nio.file.Path;

/**
 * One second of decoded frames, as a file for each row of tiles, so that six encoders can share it.
 * The files live for a few seconds, and so stay in the page cache.
 *
 * @param width of the sphere, in pixels
 */
record RawSecond(Path folder, int width, int frameRate) {
  /** Numbers the frames, so that none is dropped or repeated and streams pair frame by frame. */
  static final String RENUMBER = "settb=1/%s,setpts=N";

  /** One frame of one row, in 4:2:0. */
  static int stripBytes(int width) {
    return width * (width / 2 / ROWS) * 3 / 2;
  }

  Path file(int row) {
    return folder.resolve("row" + row);
  }

  /** The options that make one row an input of an ffmpeg that runs in the folder. */
  String input(int row) {
    return rawInput(width, width / 2 / ROWS, "row" + row);
  }

  String rawInput(int frameWidth, int frameHeight, String name) {
    return "-f rawvideo -pixel_format yuv420p -video_size %sx%s -framerate %s -i %s"
        .formatted(frameWidth, frameHeight, frameRate, name);
  }

  void delete() {
    Folders.delete(folder);
  }
}
