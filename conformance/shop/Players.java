import com.lumendome.media.Pose;
import com.lumendome.player.Frame;
import com.lumendome.player.PlayerException;
import com.lumendome.player.Tile;
import com.lumendome.player.headset.CodedFrame;
import com.lumendome.player.headset.DecoderStream;
import com.lumendome.player.headset.HeadsetPlayer;
import com.lumendome.player.headset.Viewing;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;

/**
 * Plays with the product's library, and writes down all that it would display. Takes the CA's file,
 * a folder, and for each viewer "NAME TICKET START_MS SWITCH_MS SITE...". Ends with its input.
 */
final class Players {
  private static volatile boolean leaving;

  private final Path folder;
  private final String name;
  private final PrintWriter out;
  private final Tile[] shown = new Tile[72];
  private DecoderStream base;
  private FileChannel stream;
  private int streams;

  private Players(Path folder, String name) throws IOException {
    this.folder = folder;
    this.name = name;
    out = new PrintWriter(Files.newBufferedWriter(folder.resolve(name + ".shown")));
  }

  public static void main(String[] args) throws Exception {
    List<Thread> threads = new ArrayList<>();
    for (String role : List.of(args).subList(2, args.length)) {
      String[] words = role.split(" ");
      Players viewer = new Players(Path.of(args[1]), words[0]);
      threads.add(Thread.ofPlatform().start(() -> viewer.visit(Path.of(args[0]), words)));
    }
    System.in.read();
    leaving = true;
    for (Thread thread : threads) {
      thread.join();
    }
  }

  private void visit(Path authority, String[] words) {
    String[] sites = List.of(words).subList(4, words.length).toArray(String[]::new);
    Viewing viewing = new Viewing(words[1], sites).trust(authority);
    viewing.startAt(Duration.ofMillis(Long.parseLong(words[2])), Duration.ZERO);
    try (out;
        HeadsetPlayer player = viewing.prepare()) {
      try {
        watch(player, viewing.cameras(), Long.parseLong(words[3]) * 1000);
      } catch (PlayerException stop) {
        write("stopped", stop.kind(), stop.getMessage());
      }
      write("left", player.stats().stalledUs(), player.stats().moves(), player.stats().rejected());
    } catch (Exception trouble) {
      throw new IllegalStateException(trouble);
    }
  }

  private void watch(HeadsetPlayer player, int cameras, long switchUs) throws Exception {
    while (!player.isPrepared() && !leaving) {
      player.frame();
      Thread.sleep(10);
    }
    player.play();
    long switchAt = nowUs() + switchUs;
    int wanted = 0;
    while (!leaving && !player.ended()) {
      player.look(new Pose(player.stats().positionUs() / 1e5 % 120 - 60, 0));
      if (switchUs > 0 && nowUs() > switchAt) {
        switchAt = nowUs() + switchUs;
        wanted = (wanted + 1) % cameras;
        write("switch", wanted);
        player.switchCamera(wanted);
      }
      int camera = player.camera();
      Optional<Frame> frame = player.frame();
      List<DecoderStream> decoders = player.streams();
      if (camera == player.camera() && frame.isPresent()) {
        write("frame", camera, frame.get().positionUs(), player.stats().stalledUs());
        display(camera, frame.get());
        decode(camera, decoders);
      }
      Thread.sleep(25);
    }
  }

  private void display(int camera, Frame frame) throws Exception {
    for (Tile tile : frame.tiles()) {
      if (!tile.equals(shown[tile.position()]) || tile.segment() != frame.segment()) {
        shown[tile.position()] = tile;
        MessageDigest digest = MessageDigest.getInstance("SHA-256");
        digest.update(tile.bytes());
        String hex = HexFormat.of().formatHex(digest.digest());
        write("tile", camera, frame.segment(), tile.position(), tile.level(), hex);
      }
    }
  }

  /** Each stream of the base layer goes to a file, for the judge to decode. */
  private void decode(int camera, List<DecoderStream> decoders) throws IOException {
    if (decoders.getFirst() != base) {
      base = decoders.getFirst();
      if (stream != null) {
        stream.close();
      }
      Path file = folder.resolve(name + "." + ++streams + ".h264");
      stream = FileChannel.open(file, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
    }
    for (DecoderStream decoder : decoders) {
      for (Optional<CodedFrame> next; (next = decoder.next()).isPresent(); ) {
        if (decoder == base) {
          stream.write(next.get().bytes());
          write("picture", camera, streams, next.get().timeUs(), next.get().late());
        }
      }
    }
  }

  private void write(String kind, Object... fields) {
    StringBuilder line = new StringBuilder(kind + " " + nowUs());
    for (Object field : fields) {
      line.append(' ').append(field);
    }
    out.println(line);
  }

  private static long nowUs() {
    return System.nanoTime() / 1000;
  }
}
