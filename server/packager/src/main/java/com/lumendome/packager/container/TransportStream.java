package com.lumendome.packager.container;

import com.lumendome.media.BadInputException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Reads the packets of a transport stream, whose clock may jump and whose streams may change. */
public final class TransportStream {
  public static final String CONTAINER = "mpegts";

  private final int picture;
  private final List<Integer> sound;
  private final DoubleStream.Builder framesShown = DoubleStream.builder();
  private final DoubleStream.Builder framesDecoded = DoubleStream.builder();
  private final DoubleStream.Builder samples = DoubleStream.builder();
  private final Handovers soundHandovers = new Handovers();
  private final IntStream.Builder framesBefore = IntStream.builder();
  private int latestFrame = -1;
  private double soundLeadS = Double.NaN;

  private TransportStream(int picture, List<Integer> sound) {
    this.picture = picture;
    this.sound = sound;
  }

  /** Refuses a file whose picture and sound cannot be followed to its end. */
  public static PacketTimes times(Stream<String> listing, int picture, List<Integer> sound) {
    TransportStream file = new TransportStream(picture, sound);
    Map<Integer, PacketTimes.Extent> streams = PacketTimes.extents(listing, file::take);
    file.soundHandovers.requireNone();
    ClockJumps jumps =
        ClockJumps.of(
            new Interleaving(
                file.framesDecoded.build().toArray(),
                file.samples.build().toArray(),
                file.framesBefore.build().toArray()));
    return PacketTimes.of(
        jumps.picture().apart(file.framesShown.build().toArray()), Optional.of(jumps), streams);
  }

  private void take(Packet packet) {
    if (packet.stream() == picture) {
      latestFrame++;
      framesShown.add(packet.shownS());
      framesDecoded.add(packet.decodedS());
    } else if (sound.contains(packet.stream())) {
      requireSteadyLead(packet);
      samples.add(packet.decodedS());
      framesBefore.add(latestFrame);
      soundHandovers.used();
    } else if (packet.type().equals("audio")) {
      soundHandovers.other(packet.stream(), packet.decodedS());
    }
  }

  /**
   * Sound is decoded in the order in which it is heard. ffmpeg would take a wrong time of decoding
   * for a jump of the clock, and move the time of hearing by as much.
   */
  private void requireSteadyLead(Packet packet) {
    double leadS = packet.shownS() - packet.decodedS();
    if (Math.abs(leadS - soundLeadS) > Interleaving.LEAST_CLOSED_S) {
      throw new BadInputException(
          "a timestamp of its sound is damaged, near frame %d, which would put the later sound out of step;"
                  .formatted(latestFrame + 1)
              + " export it again");
    }
    soundLeadS = leadS;
  }
}
