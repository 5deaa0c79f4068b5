package com.lumendome.origin.publishing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lumendome.media.Catalog;
import com.lumendome.media.Digest;
import com.lumendome.origin.storage.ShowFolder;
import com.lumendome.origin.storage.UnfinishedShow;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A publish deletes only what it made. */
class DraftsTest {
  private static final int SECONDS = 3;

  @TempDir Path shows;

  private final List<String> notes = new ArrayList<>();
  private final List<Integer> segmentsFound = new ArrayList<>();

  @Test
  void anInterruptedPublishGoesOnAfterOthersHaveFinishedOrFailed() throws IOException {
    interrupt("opener", 1);
    interrupt("encore", 1);
    finish("encore", 2);
    assertThat(titles()).containsExactlyInAnyOrder("opener", "encore");
    assertThat(notes).hasSize(2).first().asString().contains("keeping", "'opener'", ".draft-");

    segmentsFound.clear();
    finish("opener", 1);
    finish("encore", 1);
    assertThat(segmentsFound).containsExactly(SECONDS, SECONDS);
    assertThat(titles()).isEmpty();
  }

  @Test
  void withdrawingATitleDeletesItsDraftsAndNoOthers() throws IOException {
    interrupt("encore", 1);
    interrupt("opener", 1);
    interrupt("encore", 2);

    publisher().discard(new UnfinishedShow("", "encore"));

    assertThat(titles()).containsExactly("opener");
  }

  private void interrupt(String title, long seed) {
    assertThatThrownBy(() -> publisher().publish(new CostlyShow(title, seed, true), _ -> {}))
        .hasMessage("interrupted");
  }

  private void finish(String title, long seed) throws IOException {
    publisher().publish(new CostlyShow(title, seed, false), _ -> {});
  }

  private List<String> titles() throws IOException {
    return publisher().drafts().stream().map(UnfinishedShow::title).toList();
  }

  private Publisher publisher() {
    return new Publisher(shows, notes::add);
  }

  /** Is worth resuming, as a film is, and may fail once its segments are written. */
  private final class CostlyShow implements ShowMaker {
    private final SyntheticShow show;
    private final boolean fails;

    CostlyShow(String title, long seed, boolean fails) {
      this.show = new SyntheticShow(title, seed, SECONDS, 0.01);
      this.fails = fails;
    }

    @Override
    public String title() {
      return show.title();
    }

    @Override
    public int seconds() {
      return SECONDS;
    }

    @Override
    public Digest recipe() {
      return show.recipe();
    }

    @Override
    public boolean isWorthResuming() {
      return true;
    }

    @Override
    public int write(ShowDraft draft) throws IOException {
      segmentsFound.add(draft.kept().size());
      return show.write(draft);
    }

    @Override
    public Catalog catalog(ShowFolder folder, int segments) throws IOException {
      if (fails) {
        throw new IOException("interrupted");
      }
      return show.catalog(folder, segments);
    }
  }
}
