package com.lumendome.edge.server.tick;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.auction.Auction;
import com.lumendome.edge.server.port.SiteInbox.Visit;
import com.lumendome.edge.server.write.WriteDispatcher;
import com.lumendome.edge.site.Site;
import com.lumendome.edge.site.SiteConfig;
import com.lumendome.edge.site.SiteLog;
import com.lumendome.edge.site.link.ViewerLink;
import com.lumendome.edge.site.session.TileSource;
import com.lumendome.media.Bitrates;
import com.lumendome.media.Digest;
import com.lumendome.media.Pose;
import com.lumendome.protocol.Hello;
import com.lumendome.protocol.LinkReport;
import com.lumendome.protocol.Playhead;
import com.lumendome.protocol.SiteMessage;
import com.lumendome.protocol.ViewerMessage.Bid;
import com.lumendome.protocol.ViewerMessage.Upload;
import com.lumendome.seats.SeatMap;
import com.lumendome.state.MemoryLog;
import com.lumendome.state.erasures.ErasureChange.CloseGenerations;
import com.lumendome.state.erasures.Erasures;
import com.lumendome.traces.wire.Entry;
import com.lumendome.traces.wire.TraceCodec;
import com.lumendome.traces.wire.TraceMessage;
import com.lumendome.transport.MachineLoop;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Uploads wait in several places on their way to the site. Their player may save them through
 * another site meanwhile, and a delete then erases those copies. Stores refuse a chunk of an erased
 * generation, so none of these may reach them in the new one.
 */
class IntakeTest {
  private static final Digest SHOW = Digest.of(new byte[1]);
  private static final Playhead PLAYHEAD = new Playhead(0, 0, 0, 0);
  private static final int CHUNK_BYTES = 4_000;
  private static final long BYTES_SENT_LATER = 1_000_000;

  private final MemoryLog log = new MemoryLog();
  private final List<Entry.Chunk> atStores = new ArrayList<>();
  private Intake intake;
  private int bids;

  @BeforeEach
  void openSite() {
    SiteConfig config =
        new SiteConfig(
            "s1",
            1,
            1e9,
            Bitrates.FULL_SIZE,
            100,
            Map.of(),
            new SeatMap(List.of(List.of("r1")), SeatMap.MAX_LEASE_US),
            List.of(List.of("t1", "t2", "t3")));
    Site.Ports ports = new Site.Ports(new NoShows(), this::send, new SiteLog() {}, new Auction());
    Site site = new Site(config, ports, MachineLoop.nowUs());
    site.followErasures(log);
    MeterRegistry meters = new SimpleMeterRegistry();
    WriteDispatcher outbox = new WriteDispatcher(1e9);
    intake = new Intake(site, new MachineLoop(meters), outbox, new ShardThreads(1, outbox), meters);
  }

  @Test
  void anUploadThatWaitsForItsTurnDoesNotCrossADelete() {
    Visit ann = enter("ann");
    upload(ann, 1);
    upload(ann, 2);
    for (int other = 0; other < UploadTurns.A_TICK * 1_000 / CHUNK_BYTES; other++) {
      upload(enter("v" + other), 9);
    }
    intake.takeIn();
    deleteShow();
    tick();
    bid(ann, BYTES_SENT_LATER);
    tick();
    assertThat(savedAfterDelete()).isEmpty();

    upload(ann, 3);
    bid(ann, 2 * BYTES_SENT_LATER);
    upload(ann, 4);
    tick();
    assertThat(savedAfterDelete()).containsExactly(4);
  }

  @Test
  void aBidDoesNotVouchForAnUploadThatCameBeforeIt() {
    Visit ann = enter("ann");
    tick();
    deleteShow();
    upload(ann, 1);
    tick();
    bid(ann, 0);
    upload(ann, 2);
    bid(ann, BYTES_SENT_LATER);
    upload(ann, 3);
    tick();
    assertThat(savedAfterDelete()).containsExactly(3);
  }

  @Test
  void anUploadWhoseConnectionWaitsToBeOpenedDoesNotCrossADelete() {
    upload(enter("ann"), 1);
    deleteShow();
    upload(enter("bob"), 2);
    tick();
    assertThat(savedAfterDelete()).containsExactly(2);
  }

  private Visit enter(String viewer) {
    Hello hello = new Hello(1, 1, Hello.Need.NEWCOMER, 10, PLAYHEAD, new LinkReport(0, 0, 0));
    return intake.enter(new Unread(), viewer, SHOW, hello, intake.fenceFor(viewer, SHOW));
  }

  private static void upload(Visit from, int mark) {
    byte[] chunk = new byte[CHUNK_BYTES];
    Arrays.fill(chunk, (byte) mark);
    from.receive(new Upload(chunk));
  }

  private void bid(Visit from, long receivedBytes) {
    LinkReport link = new LinkReport(0, 0, receivedBytes);
    from.receive(new Bid(++bids, false, PLAYHEAD, link, 5, Pose.FRONT, List.of()));
  }

  private void tick() {
    intake.takeIn();
    intake.takeWaitingUploads();
  }

  private void deleteShow() {
    new CloseGenerations(SHOW.toString(), Set.of(), "next", 0).proposeTo(log).join().orThrow();
  }

  private List<Integer> savedAfterDelete() {
    return atStores.stream()
        .filter(chunk -> chunk.generation() >= Erasures.FIRST_GENERATION)
        .map(chunk -> (int) chunk.bytes()[0])
        .toList();
  }

  private void send(String to, byte[] message) {
    if (to.startsWith("t")
        && TraceCodec.decode(message) instanceof TraceMessage.Upload(Entry.Chunk chunk)) {
      atStores.add(chunk);
    }
  }

  private static final class NoShows implements TileSource {
    @Override
    public @Nullable Show show(Digest id) {
      return null;
    }

    @Override
    public boolean unknown(Digest id) {
      return false;
    }
  }

  private static final class Unread implements ViewerLink {
    @Override
    public void send(List<SiteMessage> burst) {}

    @Override
    public boolean writable() {
      return true;
    }

    @Override
    public void close() {}
  }
}
