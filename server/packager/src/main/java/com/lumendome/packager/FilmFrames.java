package com.lumendome.packager;

import com.lumendome.media.Grid;
import com.lumendome.packager.encode.Distortion;
import com.lumendome.packager.encode.LadderCalibration;
import com.lumendome.packager.ffmpeg.Ffmpeg;
import com.lumendome.packager.source.SourceDecoder;
import com.lumendome.packager.source.SourcePicture;
import com.lumendome.packager.source.SourceVideo;
import java.io.IOException;
import java.nio.file.Path;

/** The frames that a show's tiles are made of, for a run of ffmpeg that measures against them. */
public final class FilmFrames {
  private final SourceVideo video;
  private final int width;

  FilmFrames(SourceVideo video, LadderCalibration ladder) {
    this.video = video;
    width = ladder.widths().get(Grid.TOP_LEVEL);
  }

  SourceVideo video() {
    return video;
  }

  /** Of one eye's sphere. */
  int width() {
    return width;
  }

  /** A run in that folder, with the film as its first input. */
  public Ffmpeg.Command open(Path work) throws IOException {
    video.picture().writeTables(work);
    Ffmpeg.Command ffmpeg = video.openWith(Ffmpeg.ffmpeg().options("-reinit_filter:v 0"));
    video.sound().ifPresent(sound -> sound.streams().forEach(it -> video.keepInStep(ffmpeg, it)));
    return ffmpeg;
  }

  /** The start of a filter graph that gives exactly so many seconds, at the top level's size. */
  public String filters(int seconds) {
    SourcePicture picture = video.picture();
    return "[0:%s]%s%s,%s,tpad=stop=-1:stop_mode=clone,trim=end_frame=%s,%s"
        .formatted(
            picture.stream(),
            picture.deinterlace(),
            SourceDecoder.timing(video, 0),
            picture.filters(width),
            seconds * video.frameRate(),
            Distortion.prepare(video.frameRate()));
  }
}
