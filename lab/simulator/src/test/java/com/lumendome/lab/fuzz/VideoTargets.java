package com.lumendome.lab.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.media.Chunks;
import com.lumendome.media.Digest;
import com.lumendome.media.Manifest;
import com.lumendome.media.VideoFormat;
import com.lumendome.packager.FfmpegOutputs;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;

/** A real show's manifest and tiles, and what the packager reads from ffmpeg. */
final class VideoTargets {
  private static final String STREAM =
      """
      {"index": 0, "width": 3840, "height": 3840, "sample_aspect_ratio": "1:1",
       "color_space": "bt2020nc", "color_transfer": "smpte2084", "field_order": "tt",
       "channels": 6, "channel_layout": "ambisonic 1+stereo",
       "side_data_list": [
         {"side_data_type": "Stereo 3D", "type": "top and bottom", "inverted": 0},
         {"side_data_type": "Display Matrix", "rotation": 180},
         {"side_data_type": "Spherical Mapping", "projection": "equirectangular", "roll": 9}]}
      """;
  private static final String PACKETS =
      """
      video,0,-0.033367,-0.066733,0.033367,KD
      audio,1,0.000000,0.000000,0.021333,K_
      video,0,0.033367,N/A,0.033367,__
      video,0,N/A,0.000000,N/A,__
      """;
  private static final String H264_CLIP =
      "0000000167640a0000000168ee0000010605ff000001658884000000014190";

  private VideoTargets() {}

  static List<Target> all() {
    VideoFormat format =
        new VideoFormat(30, true, Collections.nCopies(6, 1_920), Collections.nCopies(6, 150), 150);
    return List.of(
        new Target(
            "video-manifest",
            List.of(new Manifest("encore", 3, 1, Digest.ZERO, format).encode()),
            input -> assertThat(Manifest.decode(ByteBuffer.wrap(input)).encode()).isEqualTo(input)),
        new Target(
            "video-chunks",
            List.of(Chunks.join(List.of(ByteBuffer.allocate(5), ByteBuffer.allocate(20)))),
            input -> {
              byte[] joined = Chunks.join(Chunks.split(ByteBuffer.wrap(input), 2));
              assertThat(input).startsWith(joined);
            }),
        new Target("ffprobe-stream", List.of(STREAM.getBytes(UTF_8)), FfmpegOutputs::stream),
        new Target("ffprobe-packets", List.of(PACKETS.getBytes(UTF_8)), FfmpegOutputs::packets),
        new Target(
            "h264-stream",
            List.of(HexFormat.of().parseHex(H264_CLIP.repeat(2))),
            FfmpegOutputs::h264),
        new Target(
            "psnr-log",
            List.of("n:1 mse_y:4.54 psnr_y:41.56 \nn:2 mse_y:0.00 psnr_y:inf \n".getBytes(UTF_8)),
            FfmpegOutputs::psnrLog));
  }
}
