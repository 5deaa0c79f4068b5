package com.lumendome.lab.viewer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.lab.link.LinkTrace;
import com.lumendome.lab.scenario.Scenario;
import com.lumendome.media.Decimals;
import com.lumendome.media.Digest;
import com.lumendome.media.Grid;
import com.lumendome.player.Frame;
import com.lumendome.player.Tile;
import com.lumendome.protocol.Hello;
import com.lumendome.protocol.SiteCodec;
import com.lumendome.protocol.SiteMessage;
import com.lumendome.protocol.SiteMessage.Beat;
import com.lumendome.protocol.ViewerMessage;
import com.lumendome.traces.StoreGroups;
import java.math.BigDecimal;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Writes one player's lines of lab/checker/README.md. */
final class ViewerRecord implements PlayerObserver {
  private static final int BLOCK_CHARS = 4_000;

  /** A link trace is recorded in steps no shorter than this. */
  private static final long RATE_US = 50_000;

  private static final HexFormat HEX = HexFormat.of();

  private final ViewerRecordWriter file;
  private final String player;
  private final StringBuilder lines = new StringBuilder();
  private final BitSet flowing = new BitSet();
  private final Map<Integer, List<Tile>> unplayedBases = new HashMap<>();
  private int lastBaseConnection;
  private @Nullable Frame onScreen;

  // Pieces of one grant that follow each other share a line.
  private int pieceConnection;
  private long pieceGrant;
  private long pieceUs;
  private long pieceBytes;

  /** Names the player {@code player}, which must be unique in the run. */
  ViewerRecord(
      ViewerRecordWriter file,
      String player,
      Scenario.Viewer viewer,
      Digest show,
      Scenario scenario) {
    this.file = file;
    this.player = name(player);
    String linkMbps = BigDecimal.valueOf(viewer.linkMbps()).toPlainString();
    lines.append("player ").append(name(viewer.id())).append(' ').append(show).append(' ');
    lines.append(linkMbps).append(' ').append(Math.ceilDiv(viewer.rttUs(), 1_000)).append(' ');
    lines.append(name(file.clock())).append('\n');
    long joinUs = viewer.joinUs();
    line("clock", joinUs).add(file.runUs(joinUs)).end();
    line("start", joinUs).add(scenario.startAtUs(viewer)).add(viewer.startUs()).end();
    scenario.showingAtUs(viewer).ifPresent(atUs -> line("showing", joinUs).add(atUs).end());
    StoreGroups groups = new StoreGroups(scenario.backend().traceStores());
    line("stores", joinUs).add(groups.forViewer(viewer.id()).getFirst()).end();
    LinkTrace trace = viewer.conditions().trace();
    if (trace != null) {
      for (LinkTrace.Step step : trace.steps(scenario.leaveUs(viewer) - joinUs, RATE_US)) {
        line("rate", joinUs + step.atUs()).add(Decimals.plain(step.mbps())).end();
      }
    }
  }

  @Override
  public void dialed(int connection, String site, Hello hello, long nowUs) {
    line("dial", nowUs).add(connection).add(name(site)).end();
  }

  @Override
  public void sent(int connection, ViewerMessage message, long nowUs) {
    if (message instanceof ViewerMessage.Bid bid) {
      line("bid", nowUs).add(connection).add(bid.number()).end();
    }
  }

  @Override
  public void arrived(int connection, SiteMessage message, long nowUs) {
    switch (message) {
      case Beat beat -> {
        line("beat", nowUs).add(connection).add(beat.siteUs());
        add(beat.echo()).add(beat.echoAtUs()).end();
      }
      case SiteMessage.Welcome welcome -> {
        line("welcome", nowUs).add(connection).add(name(welcome.site()));
        add(Long.toHexString(welcome.incarnation())).end();
      }
      case SiteMessage.Grant grant -> {
        line("grant", nowUs).add(connection).add(grant.number());
        add(grant.fromUs()).add(grant.untilUs()).add(grant.bytes()).end();
      }
      case SiteMessage.TilePiece piece -> {
        if (connection != pieceConnection || piece.grant() != pieceGrant) {
          writePieces();
        }
        pieceConnection = connection;
        pieceGrant = piece.grant();
        pieceUs = nowUs;
        pieceBytes += SiteCodec.size(piece);
      }
      case SiteMessage.BasePiece _ -> {
        lastBaseConnection = connection;
        if (!flowing.get(connection)) {
          flowing.set(connection);
          line("flow", nowUs).add(connection).end();
        }
      }
      default -> {}
    }
  }

  @Override
  public void closed(int connection, long nowUs) {
    line("close", nowUs).add(connection).end();
  }

  @Override
  public void baseReady(List<Tile> tiles, long nowUs) {
    int segment = tiles.getFirst().segment();
    unplayedBases.put(segment, tiles);
    line("base", nowUs).add(lastBaseConnection).add(segment).end();
  }

  @Override
  public void saved(Digest chunk, long nowUs) {
    line("saved", nowUs).add(chunk).end();
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // The player keeps a list, or a tile, until it changes.
  public void displayed(@Nullable Frame frame, Gaze gaze, long nowUs) {
    if (frame == null || (onScreen != null && frame.tiles() == onScreen.tiles())) {
      return;
    }
    Frame before = onScreen != null && onScreen.segment() == frame.segment() ? onScreen : null;
    onScreen = frame;
    if (before == null) {
      line("play", nowUs).add(frame.segment()).add(frame.positionUs()).add(baseDigest(frame)).end();
    }
    for (int position = 0; position < Grid.TILES; position++) {
      Tile tile = frame.tiles().get(position);
      if ((before == null || tile != before.tiles().get(position))
          && tile.level() != Grid.BASE_LEVEL) {
        line("show", nowUs).add(frame.segment()).add(position).add(tile.level());
        add(tile.digest()).end();
      }
    }
  }

  @Override
  public void placed(long positionUs, long nowUs) {
    line("place", nowUs).add(positionUs).end();
  }

  @Override
  public void paused(boolean paused, long nowUs) {
    line(paused ? "pause" : "unpause", nowUs).end();
  }

  @Override
  public void left(long nowUs) {
    line("leave", nowUs).end();
    flush();
  }

  /** Where a sharp tile hides a base tile, the digest is that of the base tile that arrived. */
  private Digest baseDigest(Frame frame) {
    List<Tile> base =
        Objects.requireNonNullElse(unplayedBases.remove(frame.segment()), frame.tiles());
    List<Digest> digests = new ArrayList<>(Grid.TILES);
    for (int position = 0; position < Grid.TILES; position++) {
      Tile shown = frame.tiles().get(position);
      digests.add((shown.level() == Grid.BASE_LEVEL ? shown : base.get(position)).digest());
    }
    return Digest.of(digests);
  }

  private void writePieces() {
    long bytes = pieceBytes;
    if (bytes > 0) {
      pieceBytes = 0;
      line("piece", pieceUs).add(pieceConnection).add(pieceGrant).add(bytes).end();
    }
  }

  private static String name(String text) {
    return URLEncoder.encode(text, UTF_8);
  }

  private ViewerRecord line(String word, long nowUs) {
    writePieces();
    lines.append(word);
    return add(nowUs);
  }

  private ViewerRecord add(long field) {
    lines.append(' ').append(field);
    return this;
  }

  private ViewerRecord add(String field) {
    lines.append(' ').append(field);
    return this;
  }

  private ViewerRecord add(Digest digest) {
    return add(HEX.toHexDigits(digest.word0()));
  }

  private void end() {
    lines.append('\n');
    if (lines.length() >= BLOCK_CHARS) {
      flush();
    }
  }

  private void flush() {
    file.block(player, lines);
    lines.setLength(0);
  }
}
