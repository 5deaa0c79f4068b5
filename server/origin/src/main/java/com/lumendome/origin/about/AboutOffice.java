package com.lumendome.origin.about;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.lumendome.control.Format;
import com.lumendome.control.LogUnavailableException;
import com.lumendome.host.Background;
import com.lumendome.host.Causes;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.lumendome.node.Node;
import com.lumendome.node.about.AboutFetch;
import com.lumendome.origin.storage.ShowList;
import com.lumendome.origin.storage.StorageThreads;
import com.lumendome.origin.storage.StoredCopy;
import com.lumendome.state.catalogue.About;
import com.lumendome.state.catalogue.ShowCatalogue;
import com.lumendome.state.catalogue.ShowEntry;
import com.lumendome.state.catalogue.ShowNotes;
import com.lumendome.state.catalogue.Song;
import com.lumendome.tickets.NodeAccess;
import com.lumendome.tickets.SaleOrder;
import com.lumendome.transport.http.Access;
import com.lumendome.transport.http.HttpError;
import com.lumendome.transport.http.Request;
import com.lumendome.transport.http.Response;
import com.lumendome.transport.http.Turns;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * An origin's part in the shows' notes. It serves and takes their files, offers to the log what a
 * publisher has left, and fetches from other encodings and origins the files that it lacks.
 */
public final class AboutOffice {
  private static final int STORAGE_WAIT_MS = 8_000;

  /** Each is on the heap, and takes up to {@link AboutFolder#MAX_FILE_BYTES}. */
  private static final int FILES_AT_ONCE = 64;

  /**
   * A show's notes, for a storefront.
   *
   * @param captions each language's path at this origin, as {@code poster} is
   */
  public record Described(
      String show,
      String title,
      int seconds,
      List<Song> songs,
      Map<String, String> captions,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String poster,
      boolean plain) {
    public static Described of(ShowEntry show, About about) {
      Map<String, String> captions = new TreeMap<>();
      about
          .languages()
          .forEach(
              it ->
                  captions.put(it, AboutFetch.path(show.id(), about.captionsIn(it).orElseThrow())));
      return new Described(
          show.id(),
          show.title(),
          show.seconds(),
          about.songs(),
          captions,
          about.posterFile().map(it -> AboutFetch.path(show.id(), it)).orElse(null),
          about.plain());
    }
  }

  private record Seen(List<Instant> copies, About about) {}

  private final Node node;
  private final NodeAccess access;
  private final ShowList shows;
  private final StorageThreads threads;

  /** By show, what this origin had no work left for. */
  private final Map<String, Seen> settled = new ConcurrentHashMap<>();

  public AboutOffice(Node node, NodeAccess access, ShowList shows, StorageThreads threads) {
    this.node = node;
    this.access = access;
    this.shows = shows;
    this.threads = threads;
  }

  public void install() {
    String file = AboutFetch.path("{show}", "{file}");
    node.routes()
        .get("/v1/shows/{show}/about", Access.TICKETS, this::describe)
        .get(
            file,
            Access.NODE_OR_TICKETS,
            new Turns(FILES_AT_ONCE, "fetches of notes").around(this::give))
        .post(file, Access.OPERATOR, this::take);
    ScheduledExecutorService timer = Background.timer("show-notes");
    node.own(timer::shutdownNow);
    long periodMs = Node.REFRESH_PERIOD.toMillis();
    var _ = timer.scheduleWithFixedDelay(this::keepUp, periodMs, periodMs, TimeUnit.MILLISECONDS);
  }

  private Response describe(Request request) {
    new SaleOrder(access).catchUp();
    ShowEntry show =
        catalogue()
            .onSale(request.path("show"))
            .orElseThrow(() -> new HttpError(404, "no show has this id or title"));
    return Response.json(Described.of(show, notes().of(show.id())));
  }

  private Response give(Request request) {
    String show = request.path("show");
    String file = Digest.parse(request.path("file")).toString();
    Optional<byte[]> bytes = inFolder(show, folder -> folder.file(file));
    if (bytes.isEmpty()) {
      settled.remove(show);
      throw new HttpError(404, "this origin lacks that file");
    }
    About about = notes().of(show);
    return Response.bytes(
        file.equals(about.poster())
            ? "image/jpeg"
            : about.captions().containsValue(file)
                ? "text/vtt; charset=utf-8"
                : "application/octet-stream",
        bytes.get());
  }

  private Response take(Request request) {
    if (!Digest.of(request.body()).toString().equals(request.path("file"))) {
      throw new BadInputException("a file is named by its SHA-256");
    }
    new SaleOrder(access).catchUp();
    store(request.path("show"), request.body());
    for (StoredCopy other : shows.copiesBeside(request.path("show"))) {
      store(StoredCopy.idOf(other.folder()), request.body());
    }
    return Response.json(true);
  }

  private void store(String show, byte[] bytes) {
    inFolder(
        show,
        folder -> {
          folder.add(bytes);
          StoredCopy copy = folder.copy();
          // A bucket takes a file under a prefix that has just been emptied, and never used again.
          return copy.storage().isBucket() && catalogue().listing(show).unpublished()
              ? copy.storage().remove(copy.folder(), _ -> true)
              : Optional.empty();
        });
  }

  private void keepUp() {
    if (!access.informed() || !access.log().has(Format.OF_0_7)) {
      return;
    }
    for (ShowEntry show : catalogue().all()) {
      String id = show.id();
      Seen now = new Seen(show.copies(), notes().of(id));
      boolean mayHaveNotes = show.film() != null || !now.about.equals(About.NONE);
      if (now.equals(settled.get(id))) {
        continue;
      }
      String part = "the notes of show " + id;
      try {
        if (mayHaveNotes && shows.copyOf(id).isPresent() && notes().ownerOf(id).equals(id)) {
          settle(id, now.about);
          settled.put(id, now);
        }
        node.parts().works(part);
      } catch (IOException | HttpError | BadInputException | LogUnavailableException e) {
        node.parts().fails(part, Causes.describe(e));
      }
    }
  }

  private void settle(String show, About about) throws IOException {
    About offer = inFolder(show, AboutFolder::offer);
    if (!about.over(offer).equals(about)) {
      ShowNotes.offer(access.log(), show, offer).join().orThrow();
    }
    List<StoredCopy> beside = shows.copiesBeside(show);
    boolean inBucket = inFolder(show, it -> it.copy().storage().isBucket());
    List<String> lost = new ArrayList<>();
    // All origins share a bucket, so only another encoding can have what a show lacks there.
    for (String file : inBucket && beside.isEmpty() ? List.<String>of() : about.files()) {
      if (inFolder(show, it -> it.file(file).isEmpty())) {
        Optional<byte[]> near = inFolder(show, _ -> AboutFolder.find(file, beside));
        try {
          store(show, near.isPresent() ? near.get() : AboutFetch.from(node, show, file));
        } catch (IOException | HttpError e) {
          lost.add(Causes.describe(e));
        }
      }
    }
    if (!lost.isEmpty()) {
      throw new IOException(lost.getFirst());
    }
  }

  private interface FolderWork<T> {
    T on(AboutFolder folder) throws IOException;
  }

  private <T> T inFolder(String show, FolderWork<T> work) {
    StoredCopy copy =
        shows
            .copyOf(show)
            .orElseThrow(() -> new HttpError(404, "this origin has no such show on sale"));
    try {
      return threads.call(show, STORAGE_WAIT_MS, () -> work.on(new AboutFolder(copy)));
    } catch (IOException e) {
      throw new HttpError(503, "this origin cannot use the show's folder: " + Causes.describe(e));
    }
  }

  private ShowCatalogue catalogue() {
    return access.log().part(ShowCatalogue.KIND);
  }

  private ShowNotes notes() {
    return access.log().part(ShowNotes.KIND);
  }
}
