package com.lumendome.sample;

import com.lumendome.media.Grid;
import com.lumendome.media.Pose;
import com.lumendome.media.VideoCodec;
import com.lumendome.media.VideoFormat;
import com.lumendome.player.Frame;
import com.lumendome.player.headset.DecoderStream;
import com.lumendome.player.headset.HeadsetPlayer;
import com.lumendome.player.headset.SegmentMedia;
import com.lumendome.player.headset.ShowInfo;
import com.lumendome.player.headset.VideoClip;
import com.lumendome.player.headset.Viewing;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * Watches a real show through three decoders while turning to the right, and writes what its left
 * eye sees as a film, with what it hears in a WAV file beside it. Takes a ticket, a site, the CA's
 * file and the film's name. It needs ffmpeg.
 */
public final class RecordView {
  public static final double TURN_DEG_PER_S = 20;

  private final HeadsetPlayer player;
  private final List<PipedDecoder> decoders = new ArrayList<>();

  /** What has been decoded and not yet drawn, by its time. */
  private final ConcurrentSkipListMap<Long, Map<VideoClip.Area, DecodedPicture>> pictures =
      new ConcurrentSkipListMap<>();

  private final HeardSound sound = new HeardSound();
  private int heardSeconds;

  private RecordView(HeadsetPlayer player) {
    this.player = player;
  }

  public static void main(String[] args) throws IOException, InterruptedException {
    Viewing viewing = new Viewing(args[0], args[1]).trust(Path.of(args[2]));
    viewing.codecs(VideoCodec.values()).twoEyes();
    viewing.decoders(3, 960); // A Snapdragon 865's frames.
    try (HeadsetPlayer player = viewing.prepare()) {
      new RecordView(player).writeTo(Path.of(args[3]));
      System.out.println(player.stats());
    }
  }

  private void writeTo(Path file) throws IOException, InterruptedException {
    while (player.show().isEmpty()) {
      step();
      Thread.sleep(4);
    }
    ShowInfo show = player.show().orElseThrow();
    VideoFormat video = show.video().orElseThrow(() -> new IOException("the show has no picture"));
    try (ViewFilm film = new ViewFilm(file, video.frameRate())) {
      for (DecoderStream stream : player.streams()) {
        decoders.add(new PipedDecoder(stream, this::keep));
      }
      System.out.println("Recording '" + show.title() + "' with " + decoders.size() + " decoders");
      while (!player.isPrepared()) {
        step();
        Thread.sleep(4);
      }
      player.play();
      int sharpFrames = 0;

      for (long frame = 0; frame < show.length().toSeconds() * video.frameRate(); frame++) {
        long timeUs = frame * Grid.SEGMENT_US / video.frameRate();
        while (step() < timeUs) {
          Thread.sleep(4);
        }
        List<DecodedPicture> due = List.copyOf(pictures.getOrDefault(timeUs, Map.of()).values());
        film.add(due, yawDeg(timeUs));
        sharpFrames += due.size() > 1 ? 1 : 0;
        pictures.headMap(timeUs, true).clear();
      }

      sound.write(Path.of(file + ".wav"));
      System.out.println(sharpFrames + " frames have sharp tiles");
    } finally {
      decoders.forEach(PipedDecoder::close);
    }
  }

  /** Tells the player where the head points, and returns the time that is due on screen. */
  private long step() throws IOException {
    Optional<SegmentMedia> next = player.media(heardSeconds);
    if (next.isPresent()) {
      sound.add(next.get(), timeUs -> new Pose(yawDeg(timeUs), 0));
      heardSeconds++;
    }
    for (PipedDecoder decoder : decoders) {
      decoder.requireAlive();
    }
    player.look(new Pose(yawDeg(player.stats().positionUs()), 0));
    return player.ended() ? Long.MAX_VALUE : player.frame().map(Frame::positionUs).orElse(-1L);
  }

  private void keep(DecodedPicture picture) {
    pictures
        .computeIfAbsent(picture.timeUs(), time -> new ConcurrentHashMap<>())
        .put(picture.clip().area(), picture);
  }

  private static double yawDeg(long timeUs) {
    return TURN_DEG_PER_S * timeUs / Grid.SEGMENT_US;
  }
}
