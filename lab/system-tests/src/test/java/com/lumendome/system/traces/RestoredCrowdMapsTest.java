package com.lumendome.system.traces;

import static com.lumendome.system.cluster.InProcessCluster.soon;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.media.Digest;
import com.lumendome.media.Pose;
import com.lumendome.media.TraceChunk;
import com.lumendome.system.cluster.InProcessCluster;
import com.lumendome.traces.disk.Ledger;
import com.lumendome.traces.disk.RocksStorage;
import com.lumendome.traces.server.TraceServer;
import com.lumendome.traces.wire.Entry;
import com.lumendome.traces.wire.MapWindow;
import com.lumendome.transport.client.OperatorClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

public class RestoredCrowdMapsTest {
  private static final String[] STORES = {"traces1", "traces2", "traces3"};
  private static final Digest SHOW = Digest.of(new byte[] {1});

  @TempDir Path folder;

  @Test
  void chunksThatWereLeftOutStayOutThroughTwoRestoresUnderAWiderSetting() throws IOException {
    try (InProcessCluster club = new InProcessCluster(folder, 1)) {
      String wide = Files.readString(club.file());
      Files.writeString(club.file(), wide.replaceFirst("(crowd_map_viewers:).*", "$1 agreed-"));
      club.start("registrar1", "registrar2");
      club.start(STORES);
      save(club, SHOW, "ann", 0);
      save(club, SHOW, "agreed-bob", 0);
      club.stop(STORES);
      Files.writeString(club.file(), wide);
      club.start(STORES);
      save(club, SHOW, "ann", 1);

      for (int round = 0; round < 2; round++) {
        soon(() -> assertThat(club.lumen(3, "status")).containsPattern("(?s)(traces +ready.*){3}"));
        String backup = folder.resolve("backup" + round).toString();
        club.lumen(0, "traces backup", "--out", backup);
        club.stop(STORES);
        for (String store : STORES) {
          PathUtils.deleteDirectory(club.cluster().dataFolder(store));
        }
        club.start(STORES);
        soon(() -> club.lumen(0, "traces restore", backup));
      }
      club.stop(STORES);

      assertThat(onAnyDisk(club, ledger -> ledger.page(null, 1 << 20, false)))
          .containsOnly("ann 0", "agreed-bob 0", "ann 1");
      assertThat(onAnyDisk(club, it -> it.index().sample(new MapWindow(SHOW, 0), 48, 1 << 20)))
          .containsOnly("agreed-bob 0", "ann 1");
    }
  }

  public static void save(InProcessCluster club, Digest show, String viewer, int number) {
    TraceChunk.Sample sample = new TraceChunk.Sample(number * 1_000, new Pose(0, 0));
    Entry chunk =
        new Entry.Chunk(show, viewer, new TraceChunk(7, number, List.of(sample)).encode());
    try (OperatorClient client = new OperatorClient(club.cluster(), Duration.ofSeconds(10))) {
      soon(() -> client.call("traces1", "POST", TraceServer.RESTORE_PATH, chunk.encode()));
    }
  }

  private static List<String> onAnyDisk(InProcessCluster club, Function<Ledger, List<Entry>> read)
      throws IOException {
    List<String> found = new ArrayList<>();
    for (String store : STORES) {
      try (RocksStorage disk = new RocksStorage(club.cluster().dataFolder(store), 0)) {
        for (Entry entry : read.apply(new Ledger(disk, 1, ""))) {
          found.add(
              entry.viewer() + " " + TraceChunk.decode(((Entry.Chunk) entry).bytes()).number());
        }
      }
    }
    return found;
  }
}
