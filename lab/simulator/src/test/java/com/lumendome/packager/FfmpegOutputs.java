package com.lumendome.packager;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.media.BadInputException;
import com.lumendome.media.VideoCodec;
import com.lumendome.media.VideoFormat;
import com.lumendome.packager.container.Mp4Tags;
import com.lumendome.packager.container.PacketTimes;
import com.lumendome.packager.container.SphereTags;
import com.lumendome.packager.container.SphereTurn;
import com.lumendome.packager.container.TransportStream;
import com.lumendome.packager.encode.AccessUnits;
import com.lumendome.packager.encode.Distortion;
import com.lumendome.packager.encode.Edition;
import com.lumendome.packager.encode.FilmRates;
import com.lumendome.packager.encode.LadderCalibration;
import com.lumendome.packager.source.FilmLayout;
import com.lumendome.packager.source.SourcePicture;
import com.lumendome.packager.source.SourceSound;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectMapper;

/** Lets the fuzz targets reach the packager's parsers, and checks what they make of an input. */
public final class FfmpegOutputs {
  private static final ObjectMapper JSON = new ObjectMapper();

  private FfmpegOutputs() {}

  public static void stream(byte[] input) {
    JsonNode stream;
    try {
      stream = JSON.readTree(input);
    } catch (JacksonException e) {
      throw new BadInputException("not JSON", e);
    }
    // A file's tags must not be able to add an option or a filter.
    SphereTurn turn = SphereTurn.of(stream);
    assertThat(
            SourceSound.of(List.of(stream), "mov", Mp4Tags.NONE, turn.axes(), FilmLayout.AS_TAGGED)
                .mixes())
        .allMatch(mix -> mix.matches("[a-z0-9_=|*.+-]+|aresample=ochl=stereo:rematrix_maxval=1"));
    SourcePicture picture =
        SourcePicture.of(
            stream, stream, new SphereTags(stream.toString(), ""), FilmLayout.AS_TAGGED);
    int width =
        LadderCalibration.forSource(
                picture.detail(),
                picture.eyes(),
                picture.cover(),
                VideoCodec.H264,
                FilmRates.USUAL,
                Edition.CURRENT)
            .widths()
            .getLast();
    assertThat(width).isBetween(VideoFormat.WIDTH_STEP, VideoFormat.MAX_WIDTH);
    String filters = picture.filters(width).replaceAll(";?\\[(a|b|left|right)]", "");
    assertThat(picture.deinterlace() + filters).matches("[a-z0-9_=:,.+-]+");
  }

  public static void packets(byte[] input) {
    Stream<String> listing = new String(input, UTF_8).lines();
    PacketTimes times =
        input.length % 2 == 0
            ? TransportStream.times(listing, 0, List.of(1))
            : PacketTimes.read(listing, 0);
    assertThat(times.frameRate()).isBetween(1, VideoFormat.MAX_FRAME_RATE);
    assertThat(times.segments()).isPositive();
  }

  public static void h264(byte[] input) {
    try {
      assertThat(AccessUnits.split(input, 2, 2)).hasSize(2).allMatch(clip -> clip.size() == 2);
    } catch (IOException e) {
      throw new BadInputException(String.valueOf(e.getMessage()), e);
    }
  }

  public static void psnrLog(byte[] input) {
    try {
      double[] psnrsDb = Distortion.psnrsDb(new String(input, UTF_8), 2, 1, line -> line);
      assertThat(Arrays.stream(psnrsDb)).allMatch(db -> db >= 0 && db <= 60);
    } catch (IOException e) {
      throw new BadInputException(String.valueOf(e.getMessage()), e);
    }
  }
}
