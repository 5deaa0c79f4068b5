package com.lumendome.state.catalogue;

import com.lumendome.control.ControlPart;
import com.lumendome.control.ControlView;
import com.lumendome.control.Format;
import com.lumendome.control.Outcome;
import com.lumendome.control.PartKind;
import com.lumendome.control.Proposer;
import com.lumendome.control.StateImage;
import com.lumendome.host.Json;
import com.lumendome.media.BadInputException;
import com.lumendome.media.VideoCodec;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The {@link About} of each show on sale. What a film brought lies under what an operator has set,
 * so the two may come in either order, and publishing again undoes no edit. Any thread may read it.
 */
public final class ShowNotes implements ControlPart {
  public static final PartKind<ShowNotes> KIND =
      PartKind.since(Format.OF_0_7, "notes", ShowNotes::new);

  record Change(String show, About about, boolean fromFilm) {}

  private record Saved(Map<String, About> shows) {}

  private final Map<String, About> shows = new ConcurrentHashMap<>();
  private final ControlView state;

  ShowNotes(ControlView state) {
    this.state = state;
  }

  /** Replaces all that {@code edit} sets. */
  public static CompletableFuture<Outcome> edit(Proposer log, String show, About edit) {
    return log.propose(KIND, Json.write(new Change(show, edit, false)));
  }

  /** Fills in what has never been set. */
  public static CompletableFuture<Outcome> offer(Proposer log, String show, About ofFilm) {
    return log.propose(KIND, Json.write(new Change(show, ofFilm, true)));
  }

  public About of(String show) {
    return shows.getOrDefault(ownerOf(show), About.NONE);
  }

  /** The show in whose folder the files lie. A twin has the notes of its film in H.264. */
  public String ownerOf(String show) {
    ShowCatalogue catalogue = state.part(ShowCatalogue.KIND);
    return catalogue.listing(show).isIn(VideoCodec.AV1)
        ? catalogue.onSale(show).map(ShowEntry::id).orElse(show)
        : show;
  }

  /** The catalogue calls it as it unpublishes the show. */
  void forget(String show) {
    shows.remove(show);
  }

  @Override
  public byte[] apply(long index, byte[] bytes) {
    Change change = Json.read(bytes, Change.class);
    if (!state.part(ShowCatalogue.KIND).listing(change.show).sellable()) {
      throw new BadInputException("the show is not on sale");
    }
    About before = shows.getOrDefault(change.show, About.NONE);
    shows.put(change.show, change.fromFilm ? before.over(change.about) : change.about.over(before));
    return new byte[0];
  }

  @Override
  public void save(DataOutput out) throws IOException {
    StateImage.saveLater(new Saved(new TreeMap<>(shows)), out);
  }

  @Override
  public void load(DataInput in) throws IOException {
    shows.putAll(Json.load(in, Saved.class).shows);
  }
}
