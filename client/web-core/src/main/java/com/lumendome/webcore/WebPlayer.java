package com.lumendome.webcore;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.lumendome.media.Grid;
import com.lumendome.media.range.ShowRange;
import com.lumendome.player.Camera;
import com.lumendome.player.Dialer;
import com.lumendome.player.Player;
import com.lumendome.player.PlayerConfig;
import com.lumendome.player.decode.DecoderLimits;
import com.lumendome.player.predict.Predictor;
import com.lumendome.protocol.Ability;
import com.lumendome.protocol.Playhead;
import com.lumendome.protocol.SiteCodec;
import com.lumendome.protocol.SiteMessage;
import java.nio.ByteBuffer;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.teavm.jso.JSExport;
import org.teavm.jso.typedarrays.Int8Array;

/** A {@link Player} for the page, which calls it with the time of {@code performance.now()}. */
public final class WebPlayer {
  private final Predictor predictor = new FrugalPredictor();
  private final WebHost host;
  private final WebWiring wiring;
  private final Player player;
  private final WebStart start;
  private long nowUs;

  /** It dials at the first tick. */
  @JSExport
  public WebPlayer(WebSetup setup, WebHost host, double nowMs) {
    this.host = host;
    nowUs = (long) (nowMs * 1_000);
    start = new WebStart(nowUs);
    wiring = new WebWiring(host, start);
    long positionUs = positionUs(setup.getPositionMs());
    player =
        new Player(
            config(setup),
            predictor,
            wiring,
            wiring,
            new WebRandomness(),
            positionUs,
            start.atUs());
    player.recall(List.of(setup.getHeardOf()), setup.getLastSite());
    String[] ids = setup.getCameras();
    for (int at = 0; at < ids.length; at += 2) {
      player.addCameras(List.of(new Camera(Digest.parse(ids[at]), twin(ids[at + 1]))));
    }
    player.beginWith(setup.getCamera());
    if (setup.getUntilS() > 0) {
      player.limitTo(new ShowRange(setup.getFromS(), setup.getUntilS()));
    }
    if (setup.isInShowing()) {
      player.expectShowing(Long.MAX_VALUE / 2); // The page shows no stall time.
    }
  }

  @JSExport
  public void tick(double nowMs) {
    player.tick(at(nowMs));
  }

  /** Takes the level of each tile that is on screen too, or none if it is blank. */
  @JSExport
  public void pose(WebView.Gaze gaze, WebView.Shape shape, Int8Array drawnLevels, double nowMs) {
    predictor.lens(WebView.lens(shape));
    player.pose(WebView.pose(gaze), drawnLevels.toJavaArray(), at(nowMs));
  }

  /** The player keeps the bytes. */
  @JSExport
  public void receive(int socket, Int8Array bytes, double nowMs) {
    Dialer.Connection from = wiring.socket(socket);
    if (from == null) {
      return;
    }
    SiteMessage message;
    try {
      message = SiteCodec.decodeOrPad(ByteBuffer.wrap(bytes.toJavaArray()));
    } catch (BadInputException e) {
      host.distrusted("bad-site", String.valueOf(e.getMessage()));
      closed(socket, nowMs);
      return;
    }
    if (message instanceof SiteMessage.Goodbye goodbye) {
      host.dismissed(WebWiring.word(goodbye.reason()), goodbye.cause());
    }
    player.receive(from, message, at(nowMs));
  }

  @JSExport
  public void closed(int socket, double nowMs) {
    Dialer.Connection ended = wiring.socket(socket);
    if (ended != null) {
      player.closed(ended, at(nowMs));
      ended.close();
    }
  }

  @JSExport
  public WebStatus status(double nowMs) {
    return new WebStatus(player, at(nowMs));
  }

  @JSExport
  public void pause(boolean paused, double nowMs) {
    if (paused) {
      player.pause(at(nowMs));
    } else {
      player.resume(at(nowMs));
    }
  }

  @JSExport
  public void seen(boolean isSeen, double nowMs) {
    player.seen(isSeen, at(nowMs));
  }

  @JSExport
  public void seek(double positionMs, double nowMs) {
    player.seek(positionUs(positionMs), at(nowMs) + WebStart.LEAD_US, nowUs);
  }

  @JSExport
  public void switchCamera(int camera, double nowMs) {
    player.switchCamera(camera, at(nowMs));
  }

  @JSExport
  public void limitTiles(int count) {
    player.limitTiles(count);
  }

  /** Takes a chunk from the page's storage. One that is damaged could never be saved. */
  @JSExport
  public boolean restore(Int8Array chunk, int camera) {
    try {
      player.restore(chunk.toJavaArray(), camera);
      return true;
    } catch (BadInputException e) {
      return false;
    }
  }

  @JSExport
  public void prepareToEnd(double nowMs) {
    player.prepareToEnd(at(nowMs));
  }

  @JSExport
  public void leave(double nowMs) {
    player.leave(at(nowMs));
  }

  @JSExport
  public void close() {
    player.close();
  }

  /** The player's time never goes back, though a caller's reading may be a little old. */
  private long at(double nowMs) {
    nowUs = Math.max(nowUs, (long) (nowMs * 1_000));
    start.follow(player, nowUs);
    return nowUs;
  }

  private static long positionUs(double positionMs) {
    return Math.round(Math.max(0, Math.min(positionMs, Playhead.MAX_POSITION_MS)) * 1_000);
  }

  private static @Nullable Digest twin(String id) {
    return id.isEmpty() ? null : Digest.parse(id);
  }

  private static PlayerConfig config(WebSetup setup) {
    Set<Ability> abilities = EnumSet.noneOf(Ability.class);
    if (setup.isRouted()) {
      abilities.add(Ability.ROUTE);
    }
    if (setup.isInShowing()) {
      abilities.add(Ability.SHOWING);
    }
    return new PlayerConfig(
        setup.getPass(),
        Digest.parse(setup.getShow()),
        List.of(setup.getSites()),
        List.of(setup.getRefuges()),
        Grid.TOP_LEVEL,
        true,
        true,
        DecoderLimits.DEFAULT,
        twin(setup.getTwin()),
        abilities);
  }
}
