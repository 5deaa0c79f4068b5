package com.lumendome.origin;

import com.lumendome.host.Causes;
import com.lumendome.host.Json;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.lumendome.media.Grid;
import com.lumendome.node.Node;
import com.lumendome.node.door.FrontDoor;
import com.lumendome.origin.about.AboutOffice;
import com.lumendome.origin.plain.PlainOffice;
import com.lumendome.origin.publishing.LocalLeftovers;
import com.lumendome.origin.publishing.Unpublisher;
import com.lumendome.origin.sales.ShowingOffice;
import com.lumendome.origin.sales.TicketOffice;
import com.lumendome.origin.storage.CheckedFolders;
import com.lumendome.origin.storage.FolderPatrol;
import com.lumendome.origin.storage.FolderStorage;
import com.lumendome.origin.storage.KeptPacks;
import com.lumendome.origin.storage.ShowList;
import com.lumendome.origin.storage.ShowReader;
import com.lumendome.origin.storage.ShowStorage;
import com.lumendome.origin.storage.ShowStorage.OpenRange;
import com.lumendome.origin.storage.ShowStorage.Span;
import com.lumendome.origin.storage.StorageThreads;
import com.lumendome.origin.storage.StorageWatch;
import com.lumendome.origin.storage.StoredCopy;
import com.lumendome.origin.storage.StoredShows;
import com.lumendome.origin.storage.UnfinishedShow;
import com.lumendome.state.catalogue.CatalogueChange.Copy;
import com.lumendome.state.catalogue.ShowEntry;
import com.lumendome.tickets.NodeAccess;
import com.lumendome.tickets.SaleOrder;
import com.lumendome.transport.MachineLoop;
import com.lumendome.transport.http.Access;
import com.lumendome.transport.http.BodyStream;
import com.lumendome.transport.http.BundleRoute;
import com.lumendome.transport.http.ByteRange;
import com.lumendome.transport.http.HttpError;
import com.lumendome.transport.http.PacedLink;
import com.lumendome.transport.http.Request;
import com.lumendome.transport.http.Response;
import com.lumendome.transport.http.Turns;
import com.lumendome.transport.pacing.SendQueue;
import com.lumendome.transport.pacing.SourceLoad;
import com.lumendome.transport.pacing.Urgency;
import io.micrometer.core.instrument.Counter;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** Serves stored shows to the cluster's nodes, and tickets to its operator. */
public final class OriginServer {
  /** Begins the one remark on an unpublishing that leaves the cluster nothing to delete. */
  public static final String ONLY_A_LINK = "deleted only a link; the files stay in ";

  public static final String SHOWS_PATH = "/v1/shows";

  static final String UNFINISHED_PATH = "/v1/unfinished-shows";

  static final String LOOK_PATH = "/v1/look";

  /** The query that makes do with this origin's copy of the control log. */
  static final String LAST_KNOWN = "last-known";

  /**
   * For the operator's commands. GET lists what interrupted publishes left on this machine: {@code
   * found}, each with its folder and show, and {@code unreadable}. A POST to {@code /discard} below
   * it, with a show's id or title, deletes that show's and lists them in the same way.
   */
  static final String DRAFTS_PATH = "/v1/drafts";

  static final String DISCARD_PATH = DRAFTS_PATH + "/discard";

  /** The operator's command waits 15 s. */
  private static final int DISCARD_WAIT_MS = 12_000;

  private static final long GOSSIP_TICK_US = 25_000;

  /** A show, by its id or title. */
  record Named(String show) {
    Named {
      Json.requirePresent(show);
    }
  }

  /** The origin's whole copies of the show that was named, and all that is not on sale. */
  public record Sighting(List<Copy> whole, List<UnfinishedShow> unfinished) {
    public Sighting {
      whole = Objects.requireNonNullElse(whole, List.of());
    }
  }

  /** Stays in a core's cache between the read and TLS. */
  private static final int PIECE_BYTES = 256 << 10;

  private static final long UNKNOWN_FILE_BYTES = 16 << 10;

  /** Of a segment's files. */
  private static final List<String> NEEDED_TO_PLAY = List.of("index", Grid.BASE_LEVEL + ".pack");

  private final ShowStorage storage;
  private final ShowReader reader;
  private final StorageThreads threads;
  private final NodeAccess access;
  private final StoredShows stored;
  private final ShowList shows;
  private final StorageWatch watch;
  private final PacedLink link;

  /** Each reads every show of a folder, on many threads. */
  private final Turns listings = new Turns(4, "listings");

  /**
   * The size of the last file of each name, such as "index". The next is queued before it is
   * opened.
   */
  private final Map<String, Long> usualBytes = new ConcurrentHashMap<>();

  private final Counter sentBytes;
  private final Counter missing;

  private OriginServer(Node node, ShowStorage storage, NodeAccess access) {
    this.storage = storage;
    this.access = access;
    threads = node.own(new StorageThreads(storage.readsAtOnce(), node.metrics()));
    reader =
        storage.isBucket()
            ? new KeptPacks(storage, KeptPacks.USUAL_LIMIT_BYTES, threads, MachineLoop::nowUs)
            : storage;
    stored =
        new StoredShows(
            storage, ownFolder(node), threads, access.log(), access::informed, node.parts());
    Unpublisher unpublisher = node.own(new Unpublisher(storage, threads, stored, node.parts()));
    access.reportWorkLeftWith(unpublisher::workLeft);
    watch = node.own(new StorageWatch(storage, threads, stored, unpublisher, node.parts()));
    shows = new ShowList(storage, stored, watch::awaitFirstScan);
    link =
        node.pacedLink(
            () ->
                SendQueue.usableBytesPerSecond(
                    node.membership().self().linkMbps() * node.cluster().settings().byteScale()));
    sentBytes = node.metrics().counter("lumen.origin.sent.bytes");
    missing = node.metrics().counter("lumen.origin.missing");
  }

  /** Makes a node, which has not started yet, an origin of the shows in its folder. */
  public static NodeAccess install(Node node) {
    return install(node, new FolderStorage(node.dataFolder()));
  }

  public static NodeAccess install(Node node, ShowStorage storage) {

    CheckedFolders.prepare(ownFolder(node));
    NodeAccess access = NodeAccess.install(node);
    install(node, storage, access);
    return access;
  }

  private static Path ownFolder(Node node) {
    return node.cluster().settings().data().resolve(node.id());
  }

  static void install(Node node, ShowStorage storage, NodeAccess access) {
    OriginServer server = new OriginServer(node, storage, access);
    ShowList shows = server.shows;
    server.watch.start();
    if (!storage.isBucket()) {
      node.own(new FolderPatrol(server.stored, server.threads)).start();
    }
    node.readyUnless(() -> server.watch.notYetLooked().or(access::notYetUpgraded));
    FrontDoor door = new FrontDoor(node);
    node.loop().start(door.gossip(), GOSSIP_TICK_US);
    new ShowingOffice(node.id(), access, shows::find).addTo(node.routes());
    TicketOffice.install(node, access, door, shows);
    new AboutOffice(node, access, shows, server.threads).install();
    new PlainOffice(access, shows, server.threads, server.link).addTo(node.routes());
    BundleRoute.addTo(node.routes());
    String show = SHOWS_PATH + "/{show}";
    node.routes()
        .get(SHOWS_PATH, Access.NODE_OR_TICKETS, server::list)
        .get(
            PacedLink.SAMPLE_PATH,
            Access.NODE,
            r -> Response.ranged(r, ByteBuffer.allocate(SourceLoad.SAMPLE_BYTES)))
        .post(
            LOOK_PATH,
            Access.OPERATOR,
            r -> {
              String named = r.json(Named.class).show();
              new SaleOrder(access).catchUp();
              return Response.json(shows.lookFor(named));
            })
        .get(UNFINISHED_PATH, Access.OPERATOR, _ -> Response.json(shows.unfinished()))
        .get(
            DRAFTS_PATH,
            Access.OPERATOR,
            server.threads,
            _ -> Response.json(new LocalLeftovers(node.cluster()).find()))
        .post(
            DISCARD_PATH,
            Access.OPERATOR,
            r -> {
              String named = r.json(Named.class).show();
              return Response.json(
                  server.threads.call(
                      DRAFTS_PATH,
                      DISCARD_WAIT_MS,
                      () -> new LocalLeftovers(node.cluster()).discard(named)));
            })
        .get(
            show + "/manifest",
            Access.NODE_OR_OPERATOR,
            server.threads,
            r -> server.file(r, "manifest"))
        .get(
            show + "/catalog",
            Access.NODE_OR_OPERATOR,
            server.threads,
            r -> server.file(r, "catalog"))
        .get(
            show + "/{segment}/index",
            Access.NODE_OR_OPERATOR,
            server.threads,
            r -> server.file(r, r.pathInt("segment") + "/index"))
        .get(show + "/{segment}/ranges", Access.NODE, server.threads, server::ranges);
    for (int level = 0; level < Grid.LEVELS; level++) {
      String pack = "/" + level + ".pack";
      node.routes()
          .get(
              show + "/{segment}" + pack,
              Access.NODE,
              server.threads,
              r -> server.file(r, r.pathInt("segment") + pack));
    }
    node.describeWith(
        () ->
            Map.of(
                "shows",
                server.stored.listed().size(),
                "sent_bytes",
                (long) server.sentBytes.count()));
  }

  private Response list(Request request) throws IOException, InterruptedException {
    boolean current = request.query(LAST_KNOWN).isEmpty();
    if (current) {
      new SaleOrder(access).catchUp();
    }
    try (Closeable _ = listings.take()) {
      return Response.json(shows.list(current));
    }
  }

  /** The folder of the show that the request names. */
  private String show(Request request) {
    String named = request.path("show");
    String id = stored.listed().containsKey(named) ? named : Digest.parse(named).toString();
    ShowEntry show = stored.catalogue().listing(id);
    return stored.folderOf(show.unpublished() ? checkedIfBack(id) : show);
  }

  /** Status 404 ends viewings, and a site may have heard of the show's return before this has. */
  private ShowEntry checkedIfBack(String id) {
    new SaleOrder(access).catchUp();
    ShowEntry show = stored.catalogue().listing(id);
    if (show.unpublished()) {
      throw new HttpError(404, "the show has been unpublished");
    }
    return show;
  }

  /** Likewise, a show in a bucket may have returned under another prefix. */
  private void checkNotMoved(String folder) {
    if (storage.isBucket()) {
      new SaleOrder(access).catchUp();
      if (!stored.folderOf(stored.catalogue().listing(StoredCopy.idOf(folder))).equals(folder)) {
        throw new HttpError(503, "the show has moved; ask again");
      }
    }
  }

  private Response ranges(Request request) {
    String show = show(request);
    PackRanges ranges = new PackRanges(request.query("of").orElse(""));
    List<Span> spans = ranges.in(show + "/" + request.pathInt("segment"));
    int length = ranges.bytes();
    return inTurn(request, length, () -> readRanges(request, show, spans, length));
  }

  /** Operators and sites of version 0.5.0 state no urgency, and would not wait for a turn. */
  private Response inTurn(Request request, long bytes, Supplier<Response> answer) {
    return request.header(Urgency.HEADER).isPresent()
        ? link.send(request, bytes, answer::get)
        : answer.get();
  }

  private Response readRanges(Request request, String show, List<Span> spans, int length) {
    ByteRange range = ByteRange.of(request, length);
    ByteBuf bytes = PooledByteBufAllocator.DEFAULT.directBuffer(length);
    try {
      read(show, spans.getFirst().path(), () -> fill(spans, bytes.nioBuffer(0, length).slice()));
      return counted(spans, Response.ranged(range, bytes));
    } finally {
      bytes.release();
    }
  }

  private Response file(Request request, String name) {
    String show = show(request);
    String path = show + "/" + name;
    long bytes =
        ByteRange.lengthWithin(
            request, usualBytes.getOrDefault(lastName(path), UNKNOWN_FILE_BYTES));
    return inTurn(request, bytes, () -> openFile(request, show, path));
  }

  private static String lastName(String path) {
    return path.substring(path.lastIndexOf('/') + 1);
  }

  private Response openFile(Request request, String show, String path) {
    OpenRange open = read(show, path, () -> openAndInspect(request, show, path));
    usualBytes.put(lastName(path), open.range().total());
    Span span = new Span(path, open.range().start(), (int) open.range().length());
    return counted(List.of(span), Response.ranged(open.range(), new FileBody(show, path, open)));
  }

  /**
   * A file that is asked for as a whole gives no error if it is short, and only the site sees it.
   */
  private OpenRange openAndInspect(Request request, String show, String path) throws IOException {
    if (NEEDED_TO_PLAY.contains(lastName(path))) {
      stored.checks().inspectBases(show, request.pathInt("segment"), 1);
    }
    return reader.open(path, ByteRange.asked(request));
  }

  private ByteBuffer fill(List<Span> spans, ByteBuffer buffer) throws IOException {
    reader.read(spans, buffer);
    return buffer;
  }

  /** Status 404 ends viewings, so it is only for what is surely gone. */
  private <T> T read(String show, String path, StorageThreads.Work<T> work) {
    try {
      return threads.callHere(show, work);
    } catch (NoSuchFileException e) {
      suspect(show, path);
      checkNotMoved(show);
      missing.increment();
      throw new HttpError(404, "this origin has no such show or segment");
    } catch (EOFException e) {
      suspect(show, path);
      throw new BadInputException("a range is outside its pack", e);
    } catch (IOException e) {
      watch.readFailed(path, e);
      throw new HttpError(503, "this origin cannot read the show: " + Causes.describe(e));
    } catch (HttpError e) {
      if (e.status() == 503) {
        watch.readFailed(path, e);
      } else {
        suspect(show, path);
      }
      throw e;
    }
  }

  /** A file is missing, or shorter than its reader thought. */
  private void suspect(String show, String path) {
    String[] names = path.split("/", -1);
    stored.checks().suspect(show, names.length > 2 ? Math.max(0, Integer.parseInt(names[1])) : 0);
  }

  private Response counted(List<Span> spans, Response response) {
    SentLog.write(spans);
    sentBytes.increment((double) response.length());
    return response;
  }

  /** Passes a file on as it is read, so that a slow reader costs little memory. */
  private final class FileBody implements Response.Body {
    private final String show;
    private final String path;
    private final OpenRange open;

    FileBody(String show, String path, OpenRange open) {
      this.show = show;
      this.path = path;
      this.open = open;
    }

    @Override
    public void writeTo(BodyStream out) throws IOException {
      for (long left = open.range().length(); left > 0; left -= PIECE_BYTES) {
        try {
          out.send((int) Math.min(PIECE_BYTES, left), piece -> read(show, path, () -> fill(piece)));
        } catch (HttpError afterTheStatusWent) {
          throw new IOException(afterTheStatusWent);
        }
      }
    }

    @Override
    public void release() throws IOException {
      open.bytes().close();
    }

    private ByteBuffer fill(ByteBuffer piece) throws IOException {
      while (piece.hasRemaining()) {
        if (open.bytes().read(piece) < 0) {
          throw new IOException("the file ends early");
        }
      }
      return piece;
    }
  }
}
