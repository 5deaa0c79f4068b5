package com.lumendome.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.control.Outcome;
import com.lumendome.control.PartKind;
import com.lumendome.control.Proposer;
import com.lumendome.control.history.ControlState;
import com.lumendome.control.history.LogChange;
import com.lumendome.control.history.LogFile;
import com.lumendome.control.history.LogHistory;
import com.lumendome.control.history.LogSnapshot;
import com.lumendome.control.history.LoggedChange;
import com.lumendome.control.history.SnapshotBytes;
import com.lumendome.media.Digest;
import com.lumendome.state.access.AccessChange.Revocation;
import com.lumendome.state.access.AccessState;
import com.lumendome.state.access.RevocationKey;
import com.lumendome.state.catalogue.About;
import com.lumendome.state.catalogue.CatalogueChange.Copy;
import com.lumendome.state.catalogue.CatalogueChange.Sell;
import com.lumendome.state.catalogue.ShowNotes;
import com.lumendome.state.catalogue.Showing;
import com.lumendome.state.catalogue.Showings;
import com.lumendome.state.catalogue.Song;
import com.lumendome.state.erasures.Ban;
import com.lumendome.state.erasures.ErasureChange.BanViewers;
import com.lumendome.state.erasures.Erasures;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The control state with every part as large as the manual allows. */
class ControlStateSizeTest {
  /** Each has a thousandth of every limit. */
  private static final int SHOWS = 1_000;

  @Test
  void changesAfterASnapshotWasTakenAreNotInIt() throws IOException {
    Log log = new Log();
    log.addShow(0);
    byte[] atOnce = log.state.snapshot().bytes().from(0).readAllBytes();
    LogSnapshot.Unwritten taken = log.state.freeze();
    log.addShow(1);

    assertThat(taken.writeTo(SnapshotBytes.Writer.onHeap()).bytes().from(0).readAllBytes())
        .isEqualTo(atOnce);
  }

  @Test
  void allLimitsAtOnceAreSavedAndLoadedWithinTheRoomOfOneAndAHalfStates(@TempDir Path folder)
      throws IOException, InterruptedException {
    Process child =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx512m",
                "-XX:+UseG1GC",
                "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn",
                "-cp",
                System.getProperty("java.class.path"),
                Log.class.getName(),
                folder.toString())
            .redirectErrorStream(true)
            .start();
    String output = new String(child.getInputStream().readAllBytes(), UTF_8);

    assertThat(child.waitFor()).as(output).isZero();
  }

  static final class Log implements Proposer {
    final LogHistory history = new LogHistory(LogSnapshot.NONE);
    final ControlState state = new ControlState(ControlParts.all(), LogSnapshot.NONE);

    Log() {
      apply(LogChange.newTerm(-1, List.of("r1", "r2", "r3")));
    }

    public static void main(String[] args) throws IOException {
      Path folder = Path.of(args[0]);
      new Log().fillUp(folder);
      try (LogFile file = new LogFile(folder, "o1")) {
        ControlState loaded = ControlState.after(ControlParts.all(), file.load().history());
        assertThat(Erasures.in(loaded).banCount()).isEqualTo(2_000_000);
        assertThat(loaded.part(AccessState.KIND).revocations()).isEqualTo(1_500_000);
        assertThat(loaded.part(Showings.KIND).named("%032d%032d".formatted(SHOWS - 1, 49)))
            .isPresent();
        assertThat(loaded.part(ShowNotes.KIND).of(idOf(SHOWS - 1)).songs()).hasSize(200);
      }
    }

    private void fillUp(Path folder) throws IOException {
      try (LogFile file = new LogFile(folder, "o1")) {
        for (int show = 0; show < SHOWS; show++) {
          addShow(show);
          if (state.isDueToBeSaved(history) || show == SHOWS - 1) {
            LogSnapshot.Unwritten taken = state.freeze();
            history.compact(taken.writeTo(file.newSnapshot(taken.at(), taken.members())));
            file.rewrite(history, 0);
          }
        }
      }
    }

    private static String idOf(int show) {
      return Digest.of(("show " + show).getBytes(UTF_8)).toString();
    }

    void addShow(int show) {
      String id = idOf(show);
      new Sell(new Copy(id, "concert " + show, 7_200, 1, Instant.EPOCH, id, null), false)
          .proposeTo(this);
      // One letter beyond Latin-1 doubles what a title takes on the heap.
      List<Song> songs =
          IntStream.range(0, About.MAX_SONGS)
              .mapToObj(n -> new Song("\u0100%0198d".formatted(n), n, n + 1))
              .toList();
      ShowNotes.edit(this, id, false, new About(songs, Map.of(), null, null, false));
      List<Ban> bans =
          IntStream.range(0, 2_000).mapToObj(n -> Ban.of(show + "/" + n, Digest.ZERO)).toList();
      BanViewers.inBatches(bans, false).forEach(batch -> batch.proposeTo(this));
      new Revocation(
              IntStream.range(0, 1_500)
                  .mapToObj(n -> RevocationKey.ofOrder(show + "/" + n))
                  .toList())
          .proposeTo(this);
      for (int n = 0; n < 50; n++) {
        String name = "%032d%032d".formatted(show, n);
        Showings.schedule(this, new Showing(name, id, 1L << 40, "o1", 0, n < 45), Instant.EPOCH);
      }
    }

    /** Throws unless the change is accepted. */
    @Override
    public CompletableFuture<Outcome> propose(PartKind<?> part, byte[] change) {
      long index = state.index();
      return completedFuture(
          apply(new LogChange(index, index, part.name(), change)).outcome().orThrow());
    }

    private ControlState.Applied apply(LogChange change) {
      LoggedChange entry = new LoggedChange(state.index() + 1, 1, change);
      history.put(entry);
      return state.apply(entry);
    }
  }
}
