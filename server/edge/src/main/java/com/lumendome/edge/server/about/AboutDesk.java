package com.lumendome.edge.server.about;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.github.benmanes.caffeine.cache.AsyncLoadingCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.lumendome.control.ControlView;
import com.lumendome.host.Json;
import com.lumendome.keys.Terms;
import com.lumendome.keys.Ticket;
import com.lumendome.media.Chunks;
import com.lumendome.media.range.ShowRange;
import com.lumendome.node.Node;
import com.lumendome.node.about.AboutFetch;
import com.lumendome.node.about.Captions;
import com.lumendome.node.about.PlainAccess;
import com.lumendome.state.catalogue.About;
import com.lumendome.state.catalogue.ShowCatalogue;
import com.lumendome.state.catalogue.ShowEntry;
import com.lumendome.state.catalogue.ShowNotes;
import com.lumendome.state.catalogue.Song;
import com.lumendome.transport.http.HttpError;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Answers a player's plain requests for a show's notes, cut to its ticket's range. The log has the
 * set list, and files come from an origin once. Any thread may call it, and calls block.
 */
public final class AboutDesk {
  public static final String PATH = "/v1/about";

  private static final String CAPTIONS = PATH + "/captions/";
  private static final String POSTER = PATH + "/poster";
  private static final String THUMBNAIL = PATH + "/thumbnail";

  /** The notes of about 20 shows. */
  private static final int CACHE_BYTES = 16 << 20;

  private static final int ENTRY_BYTES = 400;

  /** These bytes are outside the auction. A page that loads everything takes a quarter of it. */
  private static final int VIEWER_BYTES_A_MINUTE = 8_000_000;

  /** What an answer counts as at least, for its handshake. */
  private static final int LEAST_BYTES = 16_000;

  /** A successful answer. */
  @SuppressWarnings("ArrayRecordComponent") // Nobody compares them.
  public record Page(String type, byte[] body) {}

  /**
   * A request whose ticket has been judged.
   *
   * @param ticket as it was sold
   * @param open false before the ticket opens, when only the index and the poster are given
   * @param atS the second of which a thumbnail is wanted
   */
  public record Question(
      String path, String signed, Ticket ticket, boolean open, int camera, int atS) {}

  @JsonInclude(JsonInclude.Include.NON_NULL)
  private record Index(
      String title,
      int seconds,
      List<String> cameras,
      List<Song> songs,
      List<Language> captions,
      @Nullable String poster,
      @Nullable Stills thumbnails,
      @Nullable String plain,
      @Nullable Integer plainFromS) {}

  private record Language(String language, String path) {}

  private record Stills(int everyS, String path) {}

  /** With a range, it stands for that part of the captions, which takes 60 ms to cut. */
  private record FileOf(String show, String name, ShowRange range) {}

  private final Node node;
  private final ControlView log;
  private final AsyncLoadingCache<FileOf, byte[]> files;
  private final LoadingCache<String, AtomicLong> spent =
      Caffeine.newBuilder()
          .maximumSize(100_000)
          .expireAfterWrite(Duration.ofMinutes(1))
          .build(_ -> new AtomicLong());

  public AboutDesk(Node node, ControlView log) {
    this.node = node;
    this.log = log;
    files =
        Caffeine.newBuilder()
            .maximumWeight(CACHE_BYTES)
            .weigher((FileOf _, byte[] bytes) -> ENTRY_BYTES + bytes.length)
            .executor(Thread::startVirtualThread)
            .buildAsync(this::load);
  }

  /** Throws {@link HttpError}. */
  public Page answer(Question question) {
    AtomicLong bytes = spent.get(question.ticket.viewer());
    if (bytes.addAndGet(LEAST_BYTES) > VIEWER_BYTES_A_MINUTE) {
      throw new HttpError(429, "this viewer has asked for too much; wait a minute");
    }
    Page page = page(question).orElseThrow(() -> new HttpError(404, "the show has no such thing"));
    bytes.addAndGet(page.body.length);
    return page;
  }

  private Optional<Page> page(Question question) {
    Ticket ticket = question.ticket;
    String show = ticket.show().toString();
    About about = notesOf(show);
    ShowRange range = ticket.terms().range();
    if (question.path.equals(PATH)) {
      return Optional.of(new Page("application/json", Json.write(index(question, about))));
    } else if (question.path.equals(POSTER)) {
      return about.posterFile().map(name -> new Page("image/jpeg", file(show, name)));
    } else if (!question.open) {
      throw new HttpError(403, "the ticket is not open yet");
    } else if (question.path.startsWith(CAPTIONS)) {
      return about
          .captionsIn(question.path.substring(CAPTIONS.length()))
          .map(name -> file(show, name, range))
          .map(text -> new Page("text/vtt; charset=utf-8", text));
    }
    return question.path.equals(THUMBNAIL)
        ? thumbnail(cameraOf(question), range, question.atS)
        : Optional.empty();
  }

  private Index index(Question question, About about) {
    ShowCatalogue catalogue = log.part(ShowCatalogue.KIND);
    ShowEntry show = catalogue.listing(question.ticket.show().toString());
    ShowRange range = question.ticket.terms().range();
    About ofCamera = notesOf(cameraOf(question));
    About.Thumbnails stills = ofCamera.thumbnails();
    int cameraS = catalogue.listing(cameraOf(question)).seconds();
    boolean plain = ofCamera.plain() && PlainAccess.refusal(question.ticket, cameraS).isEmpty();
    return new Index(
        show.title(),
        show.seconds(),
        question.ticket.cameras().stream()
            .map(it -> catalogue.listing(it.show().toString()).title())
            .toList(),
        about.songs().stream()
            .filter(song -> range.overlaps(song.fromS(), song.untilS()))
            .map(
                song ->
                    new Song(
                        song.title(),
                        Math.max(song.fromS(), range.fromS()),
                        Math.min(song.untilS(), range.untilS())))
            .toList(),
        about.languages().stream().map(it -> new Language(it, CAPTIONS + it)).toList(),
        about.posterFile().map(_ -> POSTER).orElse(null),
        stills == null ? null : new Stills(stills.everyS(), THUMBNAIL),
        plain ? PlainAccess.url(node.cluster(), question.signed, question.camera) : null,
        plain ? PlainAccess.SEGMENT_S * PlainAccess.segments(range, cameraS).getFirst() : null);
  }

  /** The last that lies in the range and is no later, or else the first in the range. */
  private Optional<Page> thumbnail(String show, ShowRange range, int atS) {
    About.Thumbnails stills = notesOf(show).thumbnails();
    if (stills == null) {
      return Optional.empty();
    }
    int untilS = Math.min(range.untilS(), log.part(ShowCatalogue.KIND).listing(show).seconds());
    int number = Math.max(atS / stills.everyS(), Math.ceilDiv(range.fromS(), stills.everyS()));
    if (atS >= untilS || number * stills.everyS() >= untilS) {
      return Optional.empty();
    }
    ByteBuffer chunk =
        Chunks.split(ByteBuffer.wrap(file(show, stills.file())), number + 1).getLast();
    byte[] jpeg = new byte[chunk.remaining()];
    chunk.get(jpeg);
    return Optional.of(new Page("image/jpeg", jpeg));
  }

  private static String cameraOf(Question question) {
    List<Terms.Camera> cameras = question.ticket.cameras();
    if (question.camera >= cameras.size()) {
      throw new HttpError(404, "the ticket has no such camera");
    }
    return cameras.get(question.camera).show().toString();
  }

  private About notesOf(String show) {
    return log.part(ShowNotes.KIND).of(show);
  }

  private byte[] load(FileOf file) throws IOException {
    return file.range.isWhole()
        ? AboutFetch.from(node, file.show, file.name)
        : Captions.parse(new String(file(file.show, file.name), UTF_8))
            .within(file.range, file.range.fromS())
            .webVtt();
  }

  private byte[] file(String show, String name) {
    return file(show, name, ShowRange.WHOLE);
  }

  private byte[] file(String show, String name, ShowRange range) {
    try {
      return files.get(new FileOf(log.part(ShowNotes.KIND).ownerOf(show), name, range)).join();
    } catch (CompletionException e) {
      throw new HttpError(503, "no origin gives this file now");
    }
  }
}
