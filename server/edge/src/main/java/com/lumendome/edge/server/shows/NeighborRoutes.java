package com.lumendome.edge.server.shows;

import static com.lumendome.edge.server.shows.Answers.await;
import static com.lumendome.node.MachineLoop.nowUs;

import com.lumendome.edge.cache.Cache;
import com.lumendome.edge.site.link.TokenBucket;
import com.lumendome.media.Catalog;
import com.lumendome.media.Digest;
import com.lumendome.media.Grid;
import com.lumendome.node.http.Access;
import com.lumendome.node.http.ByteRange;
import com.lumendome.node.http.HttpError;
import com.lumendome.node.http.Request;
import com.lumendome.node.http.Response;
import com.lumendome.node.http.Routes;
import java.nio.ByteBuffer;
import java.util.function.IntConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Serves the origins' URLs from the cache, to neighbors that cannot reach an origin. */
public final class NeighborRoutes {
  static final String SHOWS = "/v1/shows/";

  /**
   * Of the site's link, for neighbors' sharp tiles: enough for a full site's crowd, which needs
   * each tile once. The base layer is never refused.
   */
  private static final double SHARP_SHARE = 0.02;

  private static final Pattern PACK = Pattern.compile("([0-" + Grid.TOP_LEVEL + "])\\.pack");

  private final Cache cache;
  private final IntConsumer sent;
  private final TokenBucket sharpBytes; // guarded by this

  /** {@code sent} is told the length of each answer, for the site to book. */
  public NeighborRoutes(Cache cache, double wireBytesPerSecond, IntConsumer sent) {
    this.cache = cache;
    this.sent = sent;
    double perSecond = wireBytesPerSecond * SHARP_SHARE;
    sharpBytes = new TokenBucket(perSecond, perSecond, nowUs());
  }

  public void addTo(Routes routes) {
    routes
        .get(SHOWS + "{show}/manifest", Access.NODE, r -> whole(r, catalog(r).manifest().encode()))
        .get(SHOWS + "{show}/catalog", Access.NODE, r -> whole(r, catalog(r).encode()))
        .get(SHOWS + "{show}/{segment}/index", Access.NODE, this::index)
        .get(SHOWS + "{show}/{segment}/{pack}", Access.NODE, this::pack);
  }

  private Catalog catalog(Request request) {
    return await(cache.catalog(show(request)));
  }

  private Response index(Request request) {
    return whole(request, await(cache.index(show(request), request.pathInt("segment"))).encode());
  }

  private Response pack(Request request) {
    Matcher pack = PACK.matcher(request.path("pack"));
    if (!pack.matches()) {
      throw new HttpError(404, "no such file");
    }
    int level = Integer.parseInt(pack.group(1));
    int segment = request.pathInt("segment");
    int size = await(cache.index(show(request), segment)).packBytes(level);
    ByteRange range = ByteRange.of(request, size);
    int from = (int) range.start();
    int length = (int) range.length();
    if (level != Grid.BASE_LEVEL && !maySendSharp(length)) {
      throw new HttpError(503, "this site's link is for its own viewers");
    }
    byte[] bytes = await(cache.pack(show(request), segment, level, from, from + length));
    sent.accept(length);
    return Response.ranged(range, out -> out.write(bytes));
  }

  private synchronized boolean maySendSharp(int bytes) {
    return sharpBytes.take(bytes, nowUs());
  }

  private static Digest show(Request request) {
    return Digest.parse(request.path("show"));
  }

  private Response whole(Request request, byte[] file) {
    sent.accept(file.length);
    return Response.ranged(request, ByteBuffer.wrap(file));
  }
}
