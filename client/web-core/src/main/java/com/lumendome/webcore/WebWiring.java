package com.lumendome.webcore;

import com.lumendome.media.Bytes;
import com.lumendome.media.Digest;
import com.lumendome.media.Grid;
import com.lumendome.media.Manifest;
import com.lumendome.media.VideoFormat;
import com.lumendome.player.Dialer;
import com.lumendome.player.PlayerException;
import com.lumendome.player.PlayerListener;
import com.lumendome.player.Tile;
import com.lumendome.protocol.Ability;
import com.lumendome.protocol.Hello;
import com.lumendome.protocol.ViewerCodec;
import com.lumendome.protocol.ViewerMessage;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.teavm.jso.typedarrays.Int8Array;

/** Passes the player's dials and news on to the page. */
final class WebWiring implements Dialer, PlayerListener {
  private final WebHost host;
  private final Map<Integer, Connection> open = new HashMap<>();
  private int dials;
  private final WebStart start;

  WebWiring(WebHost host, WebStart start) {
    this.start = start;
    this.host = host;
  }

  /** Null once the player has closed it. */
  @Nullable Connection socket(int number) {
    return open.get(number);
  }

  @Override
  public Connection dial(String address, String ticket, Hello hello) {
    return dial(address, ticket, 0, hello);
  }

  @Override
  public Connection dial(String address, String ticket, int camera, Hello hello) {
    int number = dials++;
    Connection socket =
        new Connection() {
          @Override
          public void send(ViewerMessage message) {
            host.send(number, Int8Array.fromJavaArray(ViewerCodec.encode(message)));
          }

          @Override
          public void close() {
            open.remove(number);
            host.hangUp(number);
          }

          @Override
          public int recordBytes() {
            return address.startsWith("wss:") ? TLS_RECORD_BYTES : 0;
          }
        };
    open.put(number, socket);
    if (!hello.can(Ability.ROUTE)) {
      start.homeFound();
    }
    // A site can renew the ticket with any text, so the page escapes it.
    host.dial(number, address, ticket, ViewerCodec.target("", camera, hello));
    return socket;
  }

  @Override
  public Optional<String> whyUnplayable(Manifest manifest) {
    VideoFormat video = manifest.video();
    String why = video == null ? "" : host.whyUndecodable(WebFormat.of(video));
    return why.isEmpty() ? Optional.empty() : Optional.of(why);
  }

  @Override
  public void welcomed(Manifest manifest) {
    VideoFormat video = manifest.video();
    host.welcomed(
        manifest.title(),
        manifest.segments() * Grid.SEGMENT_MS,
        video == null ? null : WebFormat.of(video));
  }

  @Override
  public void fetching(int camera) {
    host.fetching(camera);
  }

  @Override
  public void showing(int camera) {
    host.showing(camera);
  }

  @Override
  public void cameraRefused(int camera, PlayerException why) {
    host.cameraRefused(camera);
  }

  @Override
  public void baseReady(List<Tile> tiles, long nowUs) {
    start.pictureCame();
    ByteBuffer joined =
        ByteBuffer.allocate(tiles.stream().mapToInt(cut -> bytes(cut).remaining()).sum());
    tiles.forEach(cut -> joined.put(bytes(cut).duplicate()));
    host.baseReady(tiles.get(0).segment(), Int8Array.fromJavaArray(joined.array()));
  }

  @Override
  public void tileReady(Tile tile, long nowUs) {
    ByteBuffer bytes = bytes(tile);
    Int8Array all = Int8Array.fromJavaArray(bytes.array());
    int from = all.getByteOffset() + bytes.arrayOffset() + bytes.position();
    Int8Array own = new Int8Array(all.getBuffer(), from, bytes.remaining());
    host.tileReady(tile.segment(), tile.position(), tile.level(), own);
  }

  @Override
  public void rejected(String cause, long nowUs) {
    host.distrusted("bad-media", cause);
  }

  @Override
  public void queued(Digest chunk, int camera, byte[] bytes) {
    host.chunkQueued(chunk.toString(), camera, Int8Array.fromJavaArray(bytes));
  }

  @Override
  public void refused(Digest chunk) {
    host.chunkSettled(chunk.toString(), false);
  }

  @Override
  public void saved(Digest chunk, long nowUs) {
    host.chunkSettled(chunk.toString(), true);
  }

  @Override
  public void failed(PlayerException error) {
    boolean unread = error.kind() == PlayerException.Kind.PROTOCOL;
    host.failed(unread ? "bad-message" : word(error.kind()), String.valueOf(error.getMessage()));
  }

  /** Such as {@code bad-ticket}. */
  static String word(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  /** {@link Tile#bytes} hides the array, which would cost a copy. */
  private static ByteBuffer bytes(Tile tile) {
    return ((Bytes) Objects.requireNonNull(tile.payload())).buffer();
  }
}
