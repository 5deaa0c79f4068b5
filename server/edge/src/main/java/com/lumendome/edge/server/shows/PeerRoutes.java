package com.lumendome.edge.server.shows;

import com.lumendome.edge.cache.Cache;
import com.lumendome.edge.cache.machine.peers.PeerRequest;
import com.lumendome.edge.cache.machine.port.Answer;
import com.lumendome.edge.cache.machine.port.Pieces;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Bytes;
import com.lumendome.media.Catalog;
import com.lumendome.media.Digest;
import com.lumendome.media.Grid;
import com.lumendome.media.Payload;
import com.lumendome.media.SegmentIndex;
import com.lumendome.node.fill.SourceLoad;
import com.lumendome.node.http.Access;
import com.lumendome.node.http.ByteRange;
import com.lumendome.node.http.HttpError;
import com.lumendome.node.http.PacedLink;
import com.lumendome.node.http.Request;
import com.lumendome.node.http.Response;
import com.lumendome.node.http.Routes;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Serves other sites from the cache: the origins' files, and lists of tiles. */
public final class PeerRoutes {
  static final String SHOWS = "/v1/shows/";

  private static final Pattern PACK = Pattern.compile("([0-" + Grid.TOP_LEVEL + "])\\.pack");
  private static final Pattern PIECE = Pattern.compile("[0-9]{1,3}");

  private final Cache cache;

  public PeerRoutes(Cache cache) {
    this.cache = cache;
  }

  public void addTo(Routes routes) {
    routes
        .get(
            PacedLink.LOAD_PATH,
            Access.NODE,
            r -> Response.ranged(r, ByteBuffer.wrap(SourceLoad.UNKNOWN.encode())))
        .get(SHOWS + "{show}/manifest", Access.NODE, r -> showFile(r, it -> it.manifest().encode()))
        .get(SHOWS + "{show}/catalog", Access.NODE, r -> showFile(r, Catalog::encode))
        .get(SHOWS + "{show}/{segment}/index", Access.NODE, this::index)
        .get(SHOWS + "{show}/{segment}/tiles", Access.NODE, this::tiles)
        .get(SHOWS + "{show}/{segment}/{pack}", Access.NODE, this::pack);
  }

  private Response showFile(Request request, Function<Catalog, byte[]> file) {
    PeerResponse response =
        new PeerResponse(cache, request, new PeerRequest.ForShowFiles(show(request)));
    return response.send(file.apply(response.await(Answer.ShowFiles.class).catalog()));
  }

  private Response index(Request request) {
    PeerResponse response = head(request, false);
    return response.send(response.await(Answer.Head.class).index().encode());
  }

  private PeerResponse head(Request request, boolean withBase) {
    return new PeerResponse(
        cache,
        request,
        new PeerRequest.ForHead(show(request), request.pathInt("segment"), withBase));
  }

  private Response tiles(Request request) {
    String[] words = request.query("of").orElse("").split(",", Pieces.IN_SEGMENT);
    int[] numbers = new int[words.length];
    for (int i = 0; i < words.length; i++) {
      numbers[i] = PIECE.matcher(words[i]).matches() ? Integer.parseInt(words[i]) : Pieces.BASE;
      if (numbers[i] <= (i == 0 ? Pieces.BASE : numbers[i - 1])
          || numbers[i] >= Pieces.IN_SEGMENT) {
        throw new BadInputException(
            "'of' takes rising numbers from 1 to " + (Pieces.IN_SEGMENT - 1));
      }
    }
    int bytes =
        request
            .query("bytes")
            .filter(text -> text.matches("[0-9]{1,8}"))
            .map(Integer::parseInt)
            .orElseThrow(() -> new BadInputException("'bytes' takes the length of the tiles"));
    PeerResponse response = pieces(request, new Pieces(numbers), bytes);
    return response.send(joined(response.await(Answer.Tiles.class).pieces()));
  }

  private Response pack(Request request) {
    Matcher pack = PACK.matcher(request.path("pack"));
    if (!pack.matches()) {
      throw new HttpError(404, "no such file");
    }
    int level = Integer.parseInt(pack.group(1));
    if (level == Grid.BASE_LEVEL) {
      PeerResponse response = head(request, true);
      return response.send(
          joined(List.of(Objects.requireNonNull(response.await(Answer.Head.class).base()))));
    }
    SegmentIndex index = head(request, false).await(Answer.Head.class).index();
    ByteRange range = ByteRange.of(request, index.packBytes(level));
    int from = (int) range.start();
    int length = (int) range.length();
    int first = Pieces.holding(index, level, from);
    Pieces which = Pieces.between(first, Pieces.holding(index, level, from + length - 1));
    PeerResponse response = pieces(request, which, which.bytes(index));
    return response.send(
        range,
        joined(response.await(Answer.Tiles.class).pieces()),
        from - Pieces.offset(index, first));
  }

  private PeerResponse pieces(Request request, Pieces which, int bytes) {
    return new PeerResponse(
        cache,
        request,
        new PeerRequest.ForPieces(show(request), request.pathInt("segment"), which, bytes));
  }

  private static byte[] joined(List<Payload> pieces) {
    ByteBuffer all = ByteBuffer.allocate((int) Pieces.bytes(pieces));
    pieces.forEach(piece -> all.put(((Bytes) piece).buffer()));
    return all.array();
  }

  private static Digest show(Request request) {
    return Digest.parse(request.path("show"));
  }
}
