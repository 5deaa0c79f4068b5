package com.lumendome.system.traces;

import static com.lumendome.system.cluster.InProcessCluster.soon;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.config.Address;
import com.lumendome.config.ClusterFile;
import com.lumendome.config.Member;
import com.lumendome.config.Role;
import com.lumendome.keys.LocalCluster;
import com.lumendome.media.Digest;
import com.lumendome.media.Pose;
import com.lumendome.media.TraceChunk;
import com.lumendome.state.erasures.Ban;
import com.lumendome.state.erasures.ErasureChange.BanViewers;
import com.lumendome.state.erasures.ErasureChange.TakeOverStores;
import com.lumendome.system.cluster.InProcessCluster;
import com.lumendome.traces.Deletes;
import com.lumendome.traces.StoreGroups;
import com.lumendome.traces.disk.Ledger;
import com.lumendome.traces.disk.RocksStorage;
import com.lumendome.traces.operator.TraceClient;
import com.lumendome.traces.wire.Entry;
import com.lumendome.traces.wire.Entry.Tombstone;
import com.lumendome.traces.wire.ShowDelete;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two groups of stores, a site and a keys folder hold the deletes that release 0.6.1 gave them. */
class DeletesImportTest {
  private static final Digest SHOW = Digest.of(new byte[] {1});
  private static final Digest DISPUTED = Digest.of(new byte[] {2});
  private static final List<String> FIRST = List.of("traces1", "traces2", "traces3");
  private static final List<String> SECOND = List.of("t0", "t1", "t2");
  private static final String STOPPED = "--stopped=origin1,origin2,registrar3";

  @TempDir Path folder;

  @Test
  void theLogTakesOverEveryDeleteThatErasesNothingAndNamesTheOthers() throws IOException {
    try (InProcessCluster club = new InProcessCluster(folder, 1)) {
      addSecondGroup(club, member -> member);
      Entry everywhere = new ShowDelete(SHOW, 7).tombstone();
      Entry ann = new Tombstone(Tombstone.EVERY_SHOW, "ann");
      fill(
          club,
          FIRST,
          everywhere,
          ann,
          new ShowDelete(DISPUTED, 3).tombstone(),
          chunk(SHOW, "bob").inGeneration(7));
      fill(club, SECOND, everywhere, chunk(DISPUTED, "cyd"), chunk(SHOW, "dan").inGeneration(7));
      Path records = Files.createDirectories(club.cluster().dataFolder("s1").resolve("viewings"));
      Files.write(
          records.resolve("erased"),
          List.of(Ban.of("dan", Digest.ZERO).key(), Ban.of("eve", SHOW).key(), "receipt 1 2 3"));
      club.start(
          "registrar1", "registrar2", "s1", "traces1", "traces2", "traces3", "t0", "t1", "t2");

      soon(
          () ->
              assertThat(club.lumen(0, "upgrade finish", STOPPED, "--dry-run"))
                  .contains(
                      "2 deletes of viewers and 1 of shows",
                      "chunks of 'dan'",
                      "--show " + DISPUTED));
      assertThat(club.lumen(0, "upgrade finish", STOPPED, "--dry-run", "--json"))
          .containsPattern("\"dry_run\":true,\"notes\":\\[.*\"2 deletes of viewers");
      assertThat(club.lumen(3, "upgrade finish", STOPPED))
          .contains("chunks of 'dan'", "--show " + DISPUTED);
      club.lumen(0, "upgrade finish", STOPPED);
      assertThat(club.lumen(0, "control lost")).contains("chunks of 'dan'", "--show " + DISPUTED);
      assertThat(club.lumen(3, "traces export", "--out", folder + "/disputed"))
          .contains("--show " + DISPUTED);
      assertThat(held(club)).containsExactlyInAnyOrder("bob", "cyd", "dan");

      club.lumen(0, "traces delete", "--show", DISPUTED.toString());
      assertThat(club.lumen(0, "traces export", "--out", folder + "/whole")).contains("(2 chunks)");
      try (TraceClient client = new TraceClient(club.cluster())) {
        Deletes second = client.readGroup(SECOND).deletes();
        assertThat(Stream.of("ann", "eve", "dan").map(name -> second.bans(SHOW, name)))
            .containsExactly(true, true, false);
      }
    }
  }

  @Test
  void aDeleteThatANodeHasHandedBackIsNotNotedAsLost() throws IOException {
    try (InProcessCluster club = new InProcessCluster(folder, 1)) {
      fill(club, FIRST, chunk(SHOW, "ann"), chunk(SHOW, "bob"));
      String ann = Ban.of("ann", Digest.ZERO).key();
      Path records = Files.createDirectories(club.cluster().dataFolder("s1").resolve("viewings"));
      Files.writeString(records.resolve("erased"), ann);
      club.start("registrar1", "registrar2", "s1", "traces1", "traces2", "traces3");
      soon(
          () ->
              assertThat(club.lumen(0, "upgrade finish", STOPPED, "--dry-run")).contains("'ann'"));
      try (TraceClient client = new TraceClient(club.cluster())) {
        client.erasures().commit(new BanViewers(List.of(ann), true));
      }

      club.lumen(0, "upgrade finish", STOPPED);

      assertThat(club.lumen(0, "control lost")).doesNotContain("'ann'");
      assertThat(club.lumen(0, "traces export", "--out", folder + "/out")).contains("(1 chunks)");
    }
  }

  /** Release 0.7.0 left a group out if the operator's file lacked it. */
  @ParameterizedTest
  @ValueSource(ints = {7, 6})
  void aGroupThatWasShutOutIsTakenOverUnlessThatErasesItsChunks(int generation) throws IOException {
    try (InProcessCluster club = new InProcessCluster(folder, 1)) {
      addSecondGroup(club, member -> member);
      fill(club, FIRST, new ShowDelete(SHOW, 7).tombstone(), chunk(SHOW, "ann").inGeneration(7));
      fill(
          club,
          SECOND,
          new ShowDelete(SHOW, generation).tombstone(),
          chunk(SHOW, "bob").inGeneration(generation));
      club.start(
          "registrar1", "registrar2", "s1", "traces1", "traces2", "traces3", "t0", "t1", "t2");
      try (TraceClient client = new TraceClient(club.cluster())) {
        var first = new TakeOverStores(Set.of((long) FIRST.hashCode()), Map.of(SHOW.toString(), 7));
        soon(() -> client.erasures().commit(first));
      }
      soon(() -> assertThat(club.lumen(3, "status")).containsPattern("(?s)(--take-over.*){3}"));

      if (generation == 7) {
        club.lumen(0, "upgrade finish", STOPPED, "--take-over=t0");
        soon(() -> assertThat(club.lumen(3, "status")).containsPattern("(?s)(traces +ready.*){6}"));
        assertThat(club.lumen(0, "traces export", "--out", folder + "/out")).contains("(2 chunks)");
      } else {
        assertThat(club.lumen(3, "upgrade finish", STOPPED, "--take-over=t0"))
            .contains("nothing was changed", SHOW.toString());
      }
    }
  }

  private static List<String> held(InProcessCluster club) throws IOException {
    List<String> viewers = new ArrayList<>();
    try (TraceClient client = new TraceClient(club.cluster())) {
      for (String store : List.of("traces1", "t0")) {
        soon(() -> client.readStore(store, chunk -> viewers.add(chunk.viewer())));
      }
    }
    return viewers;
  }

  private static void fill(InProcessCluster club, List<String> group, Entry... entries) {
    for (String store : group) {
      try (RocksStorage disk = new RocksStorage(club.cluster().dataFolder(store), 0)) {
        Ledger ledger = new Ledger(disk, group.hashCode(), "");
        List.of(entries).forEach(ledger::add);
        ledger.recordGroup(StoreGroups.name(group));
        ledger.recordLineage(group.hashCode());
        ledger.sync();
      }
    }
  }

  private static Entry.Chunk chunk(Digest show, String viewer) {
    return new Entry.Chunk(
        show, viewer, new TraceChunk(7, 0, List.of(new TraceChunk.Sample(0, Pose.FRONT))).encode());
  }

  static void addSecondGroup(InProcessCluster club, UnaryOperator<Member> change)
      throws IOException {
    ClusterFile one = club.cluster();
    int port = LocalCluster.freePorts(3);
    List<Member> second =
        IntStream.range(0, 3)
            .mapToObj(i -> new Member("t" + i, Role.TRACES, Address.loopback(port + i)))
            .map(change)
            .toList();
    new ClusterFile(
            one.settings(),
            one.origins(),
            one.registrarGroups(),
            List.of(one.traceGroups().getFirst(), second),
            one.sites())
        .write(club.file());
    club.lumen(0, "keys issue");
  }
}
