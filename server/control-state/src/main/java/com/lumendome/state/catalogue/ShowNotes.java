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
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The {@link About} of each show on sale. What a film brought lies under what an operator has set,
 * so the two may come in either order, and publishing again undoes no edit. All encodings of a
 * title's film have the same {@link About#shared} notes. Any thread may read it.
 */
public final class ShowNotes implements ControlPart {
  public static final PartKind<ShowNotes> KIND =
      PartKind.since(Format.OF_0_7, "notes", ShowNotes::new);

  /** {@code byTitle} says that the operator meant whichever version the show's title sells. */
  record Change(String show, About about, boolean fromFilm, @Nullable Boolean byTitle) {}

  private record Saved(Map<String, About> shows) {}

  private final Map<String, About> shows = new ConcurrentHashMap<>();
  private final ControlView state;

  ShowNotes(ControlView state) {
    this.state = state;
  }

  /** Replaces all that {@code edit} sets. */
  public static CompletableFuture<Outcome> edit(
      Proposer log, String show, boolean byTitle, About edit) {
    return log.propose(KIND, Json.write(new Change(show, edit, false, byTitle)));
  }

  /** Fills in what has never been set. */
  public static CompletableFuture<Outcome> offer(Proposer log, String show, About ofFilm) {
    return log.propose(KIND, Json.write(new Change(show, ofFilm, true, false)));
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

  /** Sets what has never been set for this show. */
  void fill(String show, About more) {
    shows.put(show, shows.getOrDefault(show, About.NONE).over(more));
  }

  /** Replaces what the edit sets, in every encoding of the show's film. */
  void share(String show, About edit) {
    replace(state.part(ShowCatalogue.KIND).version(show).orElseThrow().sellable(), edit);
  }

  /** In all or none, since one may have no room for another language. */
  private void replace(List<ShowEntry> all, About edit) {
    shows.putAll(
        all.stream()
            .map(ShowEntry::id)
            .collect(
                Collectors.toMap(id -> id, id -> edit.over(shows.getOrDefault(id, About.NONE)))));
  }

  @Override
  public byte[] apply(long index, byte[] bytes) {
    Change change = Json.read(bytes, Change.class);
    ShowCatalogue catalogue = state.part(ShowCatalogue.KIND);
    ShowEntry show = catalogue.listing(change.show);
    if (!show.sellable()) {
      throw new BadInputException("the show is not on sale");
    }
    boolean shares = state.has(Format.OF_0_8);
    if (shares && Boolean.TRUE.equals(change.byTitle) && !catalogue.sells(show.title(), show)) {
      throw new BadInputException(
          "nothing was changed, since another version of the title has just gone on sale");
    }
    if (change.fromFilm) {
      fill(show.id(), change.about);
    } else if (shares) {
      share(show.id(), change.about);
    } else {
      replace(List.of(show), change.about);
    }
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
