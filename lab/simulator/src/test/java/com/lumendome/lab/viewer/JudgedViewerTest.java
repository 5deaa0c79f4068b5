package com.lumendome.lab.viewer;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.lab.report.Scores;
import com.lumendome.lab.scenario.Scenario;
import com.lumendome.lab.sim.Story;
import com.lumendome.media.Bytes;
import com.lumendome.media.Catalog;
import com.lumendome.media.Grid;
import com.lumendome.media.Pose;
import com.lumendome.media.SegmentIndex;
import com.lumendome.media.Trace;
import com.lumendome.player.Dialer;
import com.lumendome.player.predict.Predictor;
import com.lumendome.protocol.Hello;
import com.lumendome.protocol.LinkReport;
import com.lumendome.protocol.Playhead;
import com.lumendome.protocol.SiteMessage;
import com.lumendome.protocol.ViewerMessage;
import com.lumendome.protocol.Window;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A site sends one segment to a viewer that replays bids. Its frame is due at 2 s. */
class JudgedViewerTest implements Sockets, Dialer.Connection, Predictor {
  private static final int SIZE = 10;
  private static final SegmentIndex INDEX =
      new SegmentIndex(
          IntStream.range(0, Grid.LEVELS * Grid.TILES)
              .mapToObj(
                  i ->
                      new SegmentIndex.Entry(
                          SIZE, 30, tile(i % Grid.TILES, i / Grid.TILES).digest()))
              .toList());
  private static final Catalog CATALOG = Catalog.of("t", 1, List.of(INDEX.digest()));

  @TempDir Path folder;
  private final Scenario scenario = new Story(3).viewer("v", "A", 0).scenario();
  private Sockets.Receiver receiver;
  private int rejected;

  @Test
  void aWrongTileIsRejectedAndARightOneIsShown() throws IOException {
    List<String> record = play(100_000, piece(30, tile(30, 2)), piece(31, tile(32, 2)));

    assertThat(rejected).isOne();
    String digest = HexFormat.of().toHexDigits(tile(30, 2).digest().word0());
    assertThat(record)
        .filteredOn(it -> it.startsWith("show"))
        .singleElement()
        .asString()
        .endsWith(" 0 30 2 " + digest);
  }

  @Test
  void aBaseLayerIsRecordedWhenItCameAndPlaysNoSooner() throws IOException {
    List<String> record = play(2_400_000);

    assertThat(timeOf("base", record)).isBetween(2_400_000L, 2_420_000L);
    assertThat(timeOf("play", record)).isGreaterThan(2_400_000);
  }

  private static long timeOf(String word, List<String> record) {
    String line = record.stream().filter(it -> it.startsWith(word + " ")).findFirst().orElseThrow();
    return Long.parseLong(line.split(" ", -1)[1]);
  }

  private List<String> play(long baseAtUs, SiteMessage... later) throws IOException {
    Trace.Builder trace = new Trace.Builder();
    trace.add(0, Pose.FRONT);
    ViewerScript role =
        new ViewerScript(
            scenario.viewers().getFirst(),
            "v",
            "t",
            CATALOG.manifest().id(),
            _ -> INDEX,
            trace.build(),
            this);
    BidTape tape = new BidTape();
    Playhead playhead = new Playhead(0, 0, 0, 0);
    LinkReport link = new LinkReport(0, 0, 0);
    tape.dialed(0, "A", new Hello(1, 1, Hello.Need.NEWCOMER, 8, playhead, link), 0);
    tape.sent(
        0, new ViewerMessage.Bid(1, false, playhead, link, 5, Pose.FRONT, List.of()), 2_900_000);
    Path file = folder.resolve("log");
    try (ViewerRecordWriter record = new ViewerRecordWriter(folder, "crowd", "clock", 0)) {
      Stage stage = new Stage(scenario, new Scores(), record, id -> id, id -> id, 0);
      try (ArrivalLog log = new ArrivalLog(file)) {
        TapedViewer viewer = new TapedViewer(stage, role, this, tape, log.new Page(0));
        viewer.advance(60_000);
        receiver.received(new SiteMessage.Welcome("A", 1, CATALOG.manifest()), 60_000);
        sendBase(baseAtUs);
        List.of(later).forEach(message -> receiver.received(message, baseAtUs));
        viewer.advance(5_000_000);
      }
      rejected = JudgedViewer.judge(file, stage, List.of(role)).getFirst().rejected();
    }
    return Files.readAllLines(folder.resolve("record/crowd.viewers"));
  }

  private void sendBase(long atUs) {
    int[] sizes = IntStream.range(0, Grid.TILES).map(_ -> SIZE).toArray();
    receiver.received(new SiteMessage.SegmentHead(0, INDEX.seals(), CATALOG.proof(0), sizes), atUs);
    for (int tile = 0; tile < Grid.TILES; tile++) {
      receiver.received(new SiteMessage.BasePiece(0, tile * SIZE, tile(tile, 0)), atUs);
    }
  }

  private static SiteMessage piece(int tile, Bytes bytes) {
    return new SiteMessage.TilePiece(1, 0, tile, 2, SIZE, 0, INDEX.proof(tile, 2), bytes);
  }

  private static Bytes tile(int tile, int level) {
    return new Bytes(ByteBuffer.allocate(SIZE).putInt(0, tile).putInt(4, level));
  }

  @Override
  public Dialer.Connection dial(String address, String ticket, Hello hello, Sockets.Receiver to) {
    receiver = to;
    return this;
  }

  @Override
  public void send(ViewerMessage message) {}

  @Override
  public void close() {}

  @Override
  public void observe(long nowUs, long positionUs, Pose pose) {}

  @Override
  public List<Window> predict(long nowUs, long positionUs, long waitUs) {
    return List.of();
  }
}
