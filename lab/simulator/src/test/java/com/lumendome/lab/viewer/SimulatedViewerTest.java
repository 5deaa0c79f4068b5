package com.lumendome.lab.viewer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.lumendome.lab.report.Reports;
import com.lumendome.lab.report.Scores;
import com.lumendome.lab.scenario.Scenario;
import com.lumendome.lab.sim.Story;
import com.lumendome.media.Bytes;
import com.lumendome.media.Digest;
import com.lumendome.media.Pose;
import com.lumendome.media.Trace;
import com.lumendome.player.Dialer;
import com.lumendome.player.predict.Predictor;
import com.lumendome.protocol.Hello;
import com.lumendome.protocol.LinkReport;
import com.lumendome.protocol.Playhead;
import com.lumendome.protocol.SiteMessage;
import com.lumendome.protocol.ViewerMessage;
import com.lumendome.protocol.Window;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** One viewer, with a link of 8 Mbps and a round trip of 20 ms, whose site never answers. */
class SimulatedViewerTest implements Sockets, Dialer.Connection, Predictor {
  private static final Hello HELLO =
      new Hello(1, 1, Hello.Need.NEWCOMER, 8, new Playhead(0, 0, 0, 0), new LinkReport(0, 0, 0));

  private final Scenario scenario = new Story(6).viewer("v", "A", 1, 8).scenario();
  private final Scores scores = new Scores();
  private final Stage stage = new Stage(scenario, scores, null, id -> id, id -> id, 0);
  private final List<String> calls = new ArrayList<>();
  private final Set<Long> sittings = new HashSet<>();
  private final List<Pose> observed = new ArrayList<>();
  private boolean networkAppliesLink;

  @Test
  void aViewerForARealClusterNeverRepeatsAViewing() {
    Trace.Builder trace = new Trace.Builder();
    trace.add(0, Pose.FRONT);
    ViewerScript role =
        new ViewerScript(
            scenario.viewers().getFirst(), "v", "t", Digest.ZERO, _ -> null, trace.build(), this);
    List<SimulatedViewer> viewers =
        List.of(
            SimulatedViewer.withNewViewing(stage, role, this),
            SimulatedViewer.withNewViewing(stage, role, this));
    viewers.forEach(viewer -> viewer.advance(1_100_000));
    assertThat(sittings).hasSize(2);
  }

  @Test
  void framesThatAreNeverShownScoreTwentyAndTheTraceIsNotReadAhead() {
    Trace.Builder trace = new Trace.Builder();
    trace.add(0, Pose.FRONT);
    trace.add(1_000, new Pose(90, 0));
    ViewerScript role =
        new ViewerScript(
            scenario.viewers().getFirst(), "v", "t", Digest.ZERO, _ -> null, trace.build(), this);
    SimulatedViewer viewer = new SimulatedViewer(stage, role, this);

    assertThat(viewer.wakeAtUs()).isEqualTo(1_000_000);
    while (viewer.wakeAtUs() != SimulatedViewer.NEVER) {
      viewer.advance(viewer.wakeAtUs());
    }

    var report = Reports.of(scores);
    assertThat(report.quality()).as("a link under 10 Mbps is scored apart").isNull();
    assertThat(report.slowLinkQuality().view().meanDb()).isEqualTo(20);
    assertThat(report.slowLinkQuality().viewerSeconds()).isEqualTo(3);
    assertThat(report.slowLinkQuality().stallS()).isEqualTo(3);
    assertThat(observed).hasSize(5 * 30).containsOnly(Pose.FRONT);
  }

  @Test
  void aRequestReachesTheSiteAfterTwoAndAHalfRoundTrips() {
    EmulatedViewerLink link = link();
    link.dial("A", "t", HELLO);

    link.release(49_999);
    assertThat(calls).isEmpty();
    link.release(50_000);
    assertThat(calls).containsExactly("dial");
  }

  @Test
  void anAttemptThatIsGivenUpInTheHandshakeNeverReachesTheSite() {
    EmulatedViewerLink link = link();
    link.dial("A", "t", HELLO).close();
    link.release(1_000_000);

    assertThat(calls).isEmpty();
  }

  @Test
  void connectionsShareTheLinksRateAndPayForItsOverhead() {
    EmulatedViewerLink link = link();
    SiteMessage piece = new SiteMessage.BasePiece(0, 0, new Bytes(ByteBuffer.allocate(100_000)));
    link.dial("A", "t", HELLO).received(piece, 0);
    link.dial("B", "t", HELLO).received(piece, 0);

    // A byte takes a microsecond, and the wire adds 4.7%.
    assertThat(link.poll(114_000)).isNull();
    assertThat(link.poll(999_999).atUs()).isCloseTo(10_000 + 104_700, within(50L));
    assertThat(link.poll(999_999).atUs()).isCloseTo(10_000 + 209_400, within(50L));
  }

  @Test
  void aPlayerLearnsOfRecordsOnlyWhereTheNetworkAppliesItsLink() {
    EmulatedViewerLink link = link();
    Dialer.Connection connection = link.dial("A", "t", HELLO);
    link.release(1_000_000);

    assertThat(connection.recordBytes()).isZero();
    networkAppliesLink = true;
    assertThat(connection.recordBytes()).isEqualTo(Dialer.TLS_RECORD_BYTES);
  }

  @Override
  public boolean includeOwnLink() {
    return networkAppliesLink;
  }

  @Override
  public int recordBytes() {
    return Dialer.TLS_RECORD_BYTES;
  }

  private EmulatedViewerLink link() {
    return new EmulatedViewerLink(
        stage, scenario.viewers().getFirst(), this, new PlayerObserver() {});
  }

  @Override
  public Dialer.Connection dial(String address, String ticket, Hello hello, Receiver receiver) {
    calls.add("dial");
    sittings.add(hello.nonce());
    return this;
  }

  @Override
  public void send(ViewerMessage message) {
    calls.add("send");
  }

  @Override
  public void close() {
    calls.add("close");
  }

  @Override
  public void observe(long nowUs, long positionUs, Pose pose) {
    observed.add(pose);
  }

  @Override
  public List<Window> predict(long nowUs, long positionUs, long waitUs) {
    return List.of();
  }
}
