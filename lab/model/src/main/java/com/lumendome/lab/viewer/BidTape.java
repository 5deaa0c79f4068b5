package com.lumendome.lab.viewer;

import com.lumendome.media.BadInputException;
import com.lumendome.player.Frame;
import com.lumendome.protocol.Ability;
import com.lumendome.protocol.Hello;
import com.lumendome.protocol.ViewerCodec;
import com.lumendome.protocol.ViewerMessage;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What one player sent to its home site in a simulation, for a {@link TapedViewer} to send again.
 * Its reports are left out, since they tell of what it saw there.
 */
public final class BidTape implements PlayerObserver {
  /** An encoded message, and when the player made it. */
  record Sent(long atUs, byte[] message) {}

  private final List<Sent> sent = new ArrayList<>();
  private @Nullable Hello hello;
  private boolean uneventful = true;

  @Override
  public void dialed(int connection, String site, Hello first, long nowUs) {
    hello = hello == null ? first : hello;
  }

  @Override
  public void sent(int connection, ViewerMessage message, long nowUs) {
    if (message instanceof ViewerMessage.Bid || message instanceof ViewerMessage.Upload) {
      uneventful &= connection == 0;
      sent.add(new Sent(nowUs, ViewerCodec.encode(message)));
    }
  }

  @Override
  public void displayed(@Nullable Frame frame, Gaze gaze, long nowUs) {
    uneventful &= frame != null;
  }

  Hello hello() {
    return Objects.requireNonNull(hello);
  }

  List<Sent> messages() {
    return sent;
  }

  /** Refuses the tape of a viewer that stalled or moved, which no other run would repeat. */
  public static void write(Map<String, BidTape> byViewer, Path file) throws IOException {
    try (var out = new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(file)))) {
      out.writeInt(byViewer.size());
      for (Map.Entry<String, BidTape> entry : byViewer.entrySet()) {
        BidTape tape = entry.getValue();
        if (!tape.uneventful) {
          throw new BadInputException(
              "the bids of "
                  + entry.getKey()
                  + " cannot be replayed: it stalls or moves in the simulation");
        }
        out.writeUTF(entry.getKey());
        out.writeUTF(ViewerCodec.encodeHello(tape.hello()));
        out.writeUTF(Ability.words(tape.hello().abilities()));
        out.writeInt(tape.sent.size());
        for (Sent each : tape.sent) {
          out.writeLong(each.atUs());
          out.writeChar(each.message().length);
          out.write(each.message());
        }
      }
    }
  }

  public static Map<String, BidTape> read(Path file, Set<String> viewers) throws IOException {
    Map<String, BidTape> byViewer = new HashMap<>();
    try (var in = new DataInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
      for (int left = in.readInt(); left > 0; left--) {
        String viewer = in.readUTF();
        BidTape tape = new BidTape();
        tape.hello = ViewerCodec.decodeHello(in.readUTF()).with(Ability.parse(in.readUTF()));
        for (int messages = in.readInt(); messages > 0; messages--) {
          tape.sent.add(new Sent(in.readLong(), in.readNBytes(in.readChar())));
        }
        if (viewers.contains(viewer)) {
          byViewer.put(viewer, tape);
        }
      }
    }
    return byViewer;
  }
}
