package com.lumendome.origin;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.lumendome.media.Grid;
import com.lumendome.node.Node;
import com.lumendome.node.http.Access;
import com.lumendome.node.http.ByteRange;
import com.lumendome.node.http.HttpError;
import com.lumendome.node.http.Request;
import com.lumendome.node.http.Response;
import com.lumendome.node.tickets.SharedAccess;
import com.lumendome.origin.ShowStorage.Span;
import io.micrometer.core.instrument.Counter;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;

/** Serves stored shows to the cluster's nodes, and tickets to its operator. */
public final class OriginServer {
  public static final String SHOWS_PATH = "/v1/shows";

  private record Start(ByteRange range, byte[] firstPiece) {}

  private final ShowStorage storage;
  private final StorageThreads threads;
  private final SharedAccess access;
  private final Counter sentBytes;
  private final Counter missing;

  private OriginServer(Node node, ShowStorage storage) {
    this.storage = storage;
    threads = node.own(new StorageThreads(node.metrics()));
    access = SharedAccess.install(node);
    sentBytes = node.metrics().counter("lumen.origin.sent.bytes");
    missing = node.metrics().counter("lumen.origin.missing");
  }

  /** Makes a node, which has not started yet, an origin of the shows in its folder. */
  public static void install(Node node) {
    install(node, new Shelf(node.dataFolder()));
  }

  public static void install(Node node, ShowStorage storage) {
    OriginServer server = new OriginServer(node, storage);
    Unpublisher unpublisher =
        node.own(new Unpublisher(server.storage, server.threads, server.access));
    unpublisher.start();
    ShowList shows = new ShowList(server.storage, server.threads, server.access, unpublisher);
    TicketOffice.install(node, shows, server.access);
    String show = SHOWS_PATH + "/{show}";
    node.routes()
        .get(SHOWS_PATH, Access.NODE_OR_OPERATOR, _ -> Response.json(shows.list()))
        .get(show + "/manifest", Access.NODE_OR_OPERATOR, r -> server.file(r, "manifest"))
        .get(show + "/catalog", Access.NODE_OR_OPERATOR, r -> server.file(r, "catalog"))
        .get(
            show + "/{segment}/index",
            Access.NODE_OR_OPERATOR,
            r -> server.file(r, r.pathInt("segment") + "/index"))
        .get(show + "/{segment}/ranges", Access.NODE, server::ranges);
    for (int level = 0; level < Grid.LEVELS; level++) {
      String pack = "/" + level + ".pack";
      node.routes()
          .get(
              show + "/{segment}" + pack,
              Access.NODE,
              r -> server.file(r, r.pathInt("segment") + pack));
    }
    node.describeWith(
        () -> Map.of("shows", shows.count(), "sent_bytes", (long) server.sentBytes.count()));
  }

  private String show(Request request) {
    String id = Digest.parse(request.path("show")).toString();
    if (access.rules().listing(id).unpublished()) {
      throw new HttpError(404, "the show has been unpublished");
    }
    return id;
  }

  private Response ranges(Request request) throws IOException {
    String show = show(request);
    List<Span> spans =
        new PackRanges(request.query("of").orElse("")).in(show + "/" + request.pathInt("segment"));
    return counted(
        Response.ranged(request, ByteBuffer.wrap(read(show, () -> storage.read(spans)))));
  }

  private Response file(Request request, String name) throws IOException {
    String show = show(request);
    String path = show + "/" + name;
    Start start =
        read(
            show,
            () -> {
              ByteRange range = ByteRange.of(request, storage.size(path));
              return new Start(range, piece(path, range, 0));
            });
    ByteRange range = start.range;
    return counted(
        Response.ranged(
            range,
            out -> {
              out.send(ByteBuffer.wrap(start.firstPiece));
              for (long at = start.firstPiece.length;
                  at < range.length();
                  at += storage.pieceBytes()) {
                long from = at;
                try {
                  out.send(ByteBuffer.wrap(threads.call(show, () -> piece(path, range, from))));
                } catch (HttpError slow) {
                  throw new IOException(slow);
                }
              }
            }));
  }

  private byte[] piece(String path, ByteRange range, long from) throws IOException {
    int length = (int) Math.min(storage.pieceBytes(), range.length() - from);
    return storage.read(List.of(new Span(path, range.start() + from, length)));
  }

  /** Status 404 ends viewings, so it is only for what is surely gone. */
  private <T> T read(String show, Callable<T> work) {
    try {
      return threads.call(show, work);
    } catch (NoSuchFileException e) {
      missing.increment();
      throw new HttpError(404, "this origin has no such show or segment");
    } catch (EOFException e) {
      throw new BadInputException("a range is outside its pack", e);
    } catch (IOException e) {
      throw new HttpError(503, "this origin cannot read the show: " + e);
    }
  }

  private Response counted(Response response) {
    sentBytes.increment((double) response.length());
    return response;
  }
}
