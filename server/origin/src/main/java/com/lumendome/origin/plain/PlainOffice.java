package com.lumendome.origin.plain;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.lumendome.keys.Ticket;
import com.lumendome.media.range.ShowRange;
import com.lumendome.node.about.PlainAccess;
import com.lumendome.origin.storage.ShowList;
import com.lumendome.origin.storage.StorageThreads;
import com.lumendome.state.catalogue.ShowCatalogue;
import com.lumendome.state.catalogue.ShowNotes;
import com.lumendome.tickets.Denial;
import com.lumendome.tickets.NodeAccess;
import com.lumendome.tickets.TicketJudge;
import com.lumendome.transport.client.OperatorClient;
import com.lumendome.transport.http.Access;
import com.lumendome.transport.http.ByteRoom;
import com.lumendome.transport.http.HttpError;
import com.lumendome.transport.http.PacedLink;
import com.lumendome.transport.http.Request;
import com.lumendome.transport.http.Response;
import com.lumendome.transport.http.Routes;
import io.netty.handler.codec.DateFormatter;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.Date;
import java.util.HexFormat;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * Serves plain renditions as HLS, to anybody with a ticket. Every request for a playlist or a
 * segment names the ticket, and is judged here, so a revocation acts within a segment. The bytes
 * are behind a redirect, at a signed path that all viewers of that hour share, and that a CDN
 * keeps.
 */
public final class PlainOffice {
  private static final String MEDIA_PATH = "/v1/plain-media";
  private static final String PLAYLIST = "application/vnd.apple.mpegurl";

  /** A signed path is handed out for this long, and is good for as long again. */
  private static final long WINDOW_S = 3_600;

  /** Over a thousand of a show of two hours. */
  private static final int PLAYLISTS_BYTES = 64 << 20;

  private static final Pattern FILE =
      Pattern.compile("([0-9]{1,4})(?:(\\.m3u8)|-init\\.mp4|-(0|[1-9][0-9]{0,4})\\.m4s)");

  private final NodeAccess access;
  private final ShowList shows;
  private final PlainSender sender;
  private final ByteRoom playlists = new ByteRoom(PLAYLISTS_BYTES, "playlists wait to be read");

  /** Threads are served in order, so a sale would otherwise wait for a whole rush's signatures. */
  private final Semaphore judging =
      new Semaphore(Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 2), true);

  /** By folder, and without their sums. A rendition that is made again may be another. */
  private final Cache<String, PlainLadder> ladders =
      Caffeine.newBuilder().expireAfterWrite(Duration.ofMinutes(1)).build();

  public PlainOffice(NodeAccess access, ShowList shows, StorageThreads threads, PacedLink link) {
    this.access = access;
    this.shows = shows;
    sender = new PlainSender(threads, link);
  }

  public void addTo(Routes routes) {
    Map<String, Routes.Handler> handlers =
        Map.of(
            PlainAccess.PATH + "/{ticket}/{camera}/{file}", this::direct,
            MEDIA_PATH + "/{show}/{key}/{until}/{signature}/{file}", this::media);
    handlers.forEach(
        (path, handler) ->
            routes
                .get(path, Access.PUBLIC, forPages(handler))
                .options(path, Access.PUBLIC, forPages(PlainOffice::preflight)));
  }

  /** A browser asks this before it lets a player add a header of its own. */
  private static Response preflight(Request request) {
    return Response.text("any page may read this")
        .withHeader("access-control-allow-methods", "GET, HEAD")
        // The star does not stand for this one.
        .withHeader("access-control-allow-headers", "*, authorization")
        .withHeader("access-control-max-age", String.valueOf(2 * WINDOW_S));
  }

  /** Pages of any origin may read every answer, and no cache keeps one that does not say so. */
  private Routes.Handler forPages(Routes.Handler handler) {
    return request -> {
      Response response;
      try {
        response = handler.handle(request);
      } catch (HttpError e) {
        response = Response.text(e.status(), String.valueOf(e.getMessage()));
      }
      return response
          .withHeader("access-control-allow-origin", "*")
          .withHeader("access-control-expose-headers", "*")
          .withHeader("date", DateFormatter.format(Date.from(access.now())))
          .withHeader(
              "cache-control", response.headers().getOrDefault("cache-control", "no-store"));
    };
  }

  private Response direct(Request request) {
    int camera = request.pathInt("camera");
    TicketJudge judge = judge();
    TicketJudge.Admitted admitted = admit(judge, request, camera);
    Ticket ticket = admitted.ticket();
    String show = access.log().part(ShowNotes.KIND).ownerOf(ticket.show().toString());
    PlainLadder ladder = ladderOf(request, show);
    Optional<String> refusal = PlainAccess.refusal(ticket, ladder.seconds());
    if (refusal.isPresent()) {
      throw new HttpError(403, refusal.get());
    }
    String file = request.path("file");
    ShowRange range = ticket.terms().range();
    if (file.equals(PlainAccess.MASTER)) {
      // With a pass, the viewing outlasts its ticket, as at a site.
      String pass =
          judge.pass(admitted).orElseThrow(() -> new HttpError(503, "no pass can be made yet"));
      return Response.bytes(
          PLAYLIST, ladder.masterPlaylist("../../" + pass + "/" + camera + "/").getBytes(UTF_8));
    }
    Matcher name = FILE.matcher(file);
    if (!name.matches() || !ladder.hasRung(Integer.parseInt(name.group(1)))) {
      throw new HttpError(404, "the plain rendition has no such file");
    }
    if (name.group(2) != null) {
      String playlist = ladder.playlist(Integer.parseInt(name.group(1)), range);
      return playlists.admit(Response.bytes(PLAYLIST, playlist.getBytes(UTF_8)));
    }
    if (name.group(3) != null
        && !PlainAccess.segments(range, ladder.seconds())
            .contains(Integer.parseInt(name.group(3)))) {
      throw new HttpError(403, "the ticket does not cover this segment");
    }
    long until = access.now().getEpochSecond() / WINDOW_S + 2;
    String signed =
        "%s/%s/%s/%s/%s/%s"
            .formatted(
                MEDIA_PATH,
                show,
                OperatorClient.escape(ticket.keyId()),
                until,
                signature(ticket.keyId(), show, until, file),
                file);
    // It is relative, so that it keeps whatever a CDN has put before the path.
    return Response.text(302, "see the signed path").withHeader("location", "../../../.." + signed);
  }

  private TicketJudge judge() {
    if (!access.informed()) {
      throw new HttpError(503, "this origin has not caught up with the control log");
    }
    return access.judge();
  }

  private TicketJudge.Admitted admit(TicketJudge judge, Request request, int camera) {
    judging.acquireUninterruptibly();
    try {
      request.requireCaller();
      return judge.admit(request.path("ticket"), camera, false);
    } catch (Denial denial) {
      throw denial.overHttp();
    } finally {
      judging.release();
    }
  }

  private Response media(Request request) {
    String show = request.path("show");
    String file = request.path("file");
    int until = request.pathInt("until");
    long leftS = until * WINDOW_S - access.now().getEpochSecond();
    byte[] right = signature(request.path("key"), show, until, file).getBytes(UTF_8);
    if (leftS <= 0 || !MessageDigest.isEqual(right, request.path("signature").getBytes(UTF_8))) {
      throw new HttpError(403, "this path has expired, or was never signed");
    }
    Response answer = sender.send(request, folderOf(show), file);
    return answer.status() == 503
        ? answer
        : answer.withHeader("cache-control", "public, immutable, max-age=" + leftS);
  }

  /** Every origin has the secret of a key that has sold a ticket. */
  private String signature(String keyId, String show, long until, String file) {
    String secret = access.state().use(keyId).passSecret();
    if (judge().hasEnded(keyId) || secret.isEmpty()) {
      throw new HttpError(403, "this path's key is retired or unknown");
    }
    try {
      Mac mac = Mac.getInstance("HmacSHA256");
      mac.init(new SecretKeySpec(secret.getBytes(UTF_8), mac.getAlgorithm()));
      return HexFormat.of()
          .formatHex(
              mac.doFinal(String.join("\0", "plain", show, "" + until, file).getBytes(UTF_8)),
              0,
              16);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot sign a path", e);
    }
  }

  private PlainLadder ladderOf(Request request, String show) {
    if (!access.log().part(ShowNotes.KIND).of(show).plain()) {
      throw new HttpError(404, "the show has no plain rendition");
    }
    PlainFolder folder = folderOf(show);
    PlainLadder ladder = ladders.getIfPresent(folder.copy().folder());
    if (ladder == null) {
      ladder =
          sender
              .read(request, show, folder::ladder)
              .orElseThrow(() -> new HttpError(503, "this origin lacks the plain rendition"))
              .with(null);
      ladders.put(folder.copy().folder(), ladder);
    }
    return ladder;
  }

  private PlainFolder folderOf(String show) {
    boolean gone = access.log().part(ShowCatalogue.KIND).listing(show).unpublished();
    return new PlainFolder(
        shows
            .copyOf(show)
            .orElseThrow(
                () ->
                    new HttpError(gone ? 403 : 503, "this origin does not have the show on sale")));
  }
}
