package com.lumendome.routing;

import com.lumendome.machine.PeerMachine;
import com.lumendome.machine.Peers;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutput;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one node's picture of every site. Four times a second it asks one partner for all that the
 * partner knows, and one site that it has no news of, which joins any parts that have lost touch.
 * So a node's work grows in step with the fleet, and none is special. News carries its age, so no
 * clocks need agree. One thread drives it, and any may read. See journal/front-door.md.
 *
 * <pre>
 * question  'F' | 0 | asked at i64 | count u16 | fingerprints of the held shows in hand i32...
 * answer    'F' | 1 | asked at i64 | to the end, for each site:
 *           id | age in ms i32 | open u8 | viewers i32 | price f32 | fingerprint i32
 *           | 1 and the held shows, or 0 if the asker has them
 * </pre>
 */
public final class FleetGossip implements PeerMachine {
  static final long ROUND_US = 250_000;

  private static final byte TAG = 'F';
  private static final byte QUESTION = 0;
  private static final byte ANSWER = 1;

  /** An origin has no neighbors, and takes so many sites as its partners. */
  private static final int ORIGINS_PARTNERS = 6;

  /**
   * Sites renew their lists of shows so seldom that a node gets about this many entries a second.
   */
  private static final long SHOWS_A_SECOND = 5_000;

  /** A node that starts lacks every list, and those of a large fleet would fit in no message. */
  private static final int MOST_SHOWS_AN_ANSWER = 125_000;

  /**
   * A site's last word.
   *
   * @param atUs when it was given, at the earliest
   */
  record News(SiteLoad load, HeldShows shows, long atUs) {}

  private final String self;
  private final Peers peers;
  private final long startedUs;
  private final Map<String, News> news = new ConcurrentHashMap<>();
  private volatile long silentAfterUs;
  private Set<String> sites = Set.of();
  private List<String> partners = List.of();

  /** A site that has asked, and whose news is old, as when most of its own partners have died. */
  private List<String> overlooked = List.of();

  private long turn;
  private long roundAtUs;
  private HeldShows ownShows = HeldShows.NONE;
  private long showsAtUs;

  public FleetGossip(String self, FleetMap map, Peers peers, long nowUs) {
    this.self = self;
    this.peers = peers;
    startedUs = nowUs;
    roundAtUs = nowUs;
    showsAtUs = nowUs;
    turn = new SplittableRandom(self.hashCode()).nextInt();
    follow(map);
  }

  /** A site's partners are among those to which it has a connection anyway. */
  public void follow(FleetMap map) {
    List<String> ids = new ArrayList<>(map.entries().stream().map(FleetMap.Entry::id).toList());
    sites = new LinkedHashSet<>(ids);
    news.keySet().retainAll(sites);
    // News reaches twice as many nodes in each round, and the last few take as long again.
    silentAfterUs = ROUND_US * (4 + 2L * (Integer.SIZE - Integer.numberOfLeadingZeros(ids.size())));
    if (sites.contains(self)) {
      ids.removeIf(id -> !map.beside(self).contains(id) && !map.refugesInALink(self).contains(id));
    }
    Collections.shuffle(ids, new SplittableRandom(self.hashCode()));
    partners = sites.contains(self) ? ids : ids.stream().limit(ORIGINS_PARTNERS).toList();
  }

  /** Runs beside a site, and tells the others of it. */
  public PeerMachine beside(
      PeerMachine site, LongFunction<SiteLoad> load, LongFunction<HeldShows> shows) {
    return new PeerMachine() {
      @Override
      public void receive(String from, byte[] message, long nowUs) {
        (isGossip(message) ? FleetGossip.this : site).receive(from, message, nowUs);
      }

      @Override
      public void tick(long nowUs) {
        site.tick(nowUs);
        if (nowUs >= roundAtUs) {
          if (nowUs >= showsAtUs) {
            ownShows = shows.apply(nowUs);
            showsAtUs = nowUs + 1_000_000L * ownShows.count() * sites.size() / SHOWS_A_SECOND;
          }
          news.put(self, new News(load.apply(nowUs), ownShows, nowUs));
          FleetGossip.this.tick(nowUs);
        }
      }
    };
  }

  @Override
  public void tick(long nowUs) {
    if (nowUs < roundAtUs) {
      return;
    }
    roundAtUs = nowUs + ROUND_US;
    turn++;
    List<String> unheard =
        sites.stream().filter(id -> !id.equals(self) && !isFresh(news.get(id), nowUs)).toList();
    List<String> heard = partners.stream().filter(id -> isFresh(news.get(id), nowUs)).toList();
    List<String> callers = overlooked;
    overlooked = List.of();
    Stream.of(heard.isEmpty() ? partners : heard, unheard, callers)
        .filter(ids -> !ids.isEmpty())
        .map(ids -> ids.get(Math.floorMod(turn, ids.size())))
        .distinct()
        .forEach(id -> peers.send(id, message(QUESTION, nowUs, this::writeQuestion)));
  }

  @Override
  public void receive(String from, byte[] message, long nowUs) {
    if (!isGossip(message)) {
      return;
    }
    try (DataInputStream in =
        new DataInputStream(new ByteArrayInputStream(message, 1, message.length))) {
      byte kind = in.readByte();
      long askedUs = in.readLong();
      if (kind == QUESTION) {
        if (sites.contains(from)
            && !isFresh(news.get(from), nowUs + silentAfterUs - 4 * ROUND_US)) {
          overlooked = List.of(from);
        }
        Set<Integer> inHand = new HashSet<>();
        for (int left = in.readChar(); left > 0; left--) {
          inHand.add(in.readInt());
        }
        peers.send(from, message(ANSWER, askedUs, out -> writeAnswer(out, inHand, nowUs)));
      } else if (kind == ANSWER && askedUs >= startedUs && askedUs <= nowUs) {
        readAnswer(in, askedUs);
      }
    } catch (IOException e) {
      throw new BadInputException("news of the fleet is malformed", e);
    }
  }

  /**
   * Null for a site that has fallen silent. A node that has just started takes each to be empty.
   */
  @Nullable News of(String site, long nowUs) {
    News last = news.get(site);
    News assumed =
        last != null ? last : new News(new SiteLoad(true, 0, 0), HeldShows.NONE, startedUs);
    return isFresh(assumed, nowUs) ? assumed : null;
  }

  /** The share of a show's base layer that an edge has last said it has on its disk. */
  public double baseShareOnDisk(String edge, Digest show) {
    News last = news.get(edge);
    return last == null ? 0 : last.shows.baseShareOnDisk(show);
  }

  String self() {
    return self;
  }

  /** Leaves out those that have fallen silent. */
  public List<HeardSite> heard(long nowUs) {
    List<HeardSite> heard = new ArrayList<>();
    news.forEach(
        (id, it) -> {
          if (isFresh(it, nowUs)) {
            heard.add(
                new HeardSite(id, (nowUs - it.atUs) / 1_000, it.load.open(), it.load.viewers()));
          }
        });
    return heard;
  }

  private boolean isFresh(@Nullable News it, long nowUs) {
    return it != null && nowUs - it.atUs <= silentAfterUs;
  }

  private static boolean isGossip(byte[] message) {
    return message.length > 0 && message[0] == TAG;
  }

  private Map<Integer, HeldShows> showsInHand() {
    Map<Integer, HeldShows> byFingerprint = new HashMap<>();
    news.values().forEach(it -> byFingerprint.put(it.shows.fingerprint(), it.shows));
    return byFingerprint;
  }

  private void writeQuestion(DataOutput out) throws IOException {
    Set<Integer> inHand = showsInHand().keySet();
    out.writeChar(inHand.size());
    for (int fingerprint : inHand) {
      out.writeInt(fingerprint);
    }
  }

  private void writeAnswer(DataOutput out, Set<Integer> inHand, long nowUs) throws IOException {
    int room = MOST_SHOWS_AN_ANSWER;
    for (Map.Entry<String, News> entry : news.entrySet()) {
      News it = entry.getValue();
      if (isFresh(it, nowUs) && (room > 0 || inHand.contains(it.shows.fingerprint()))) {
        out.writeUTF(entry.getKey());
        out.writeInt((int) Math.ceilDiv(Math.max(0, nowUs - it.atUs), 1_000));
        out.writeBoolean(it.load.open());
        out.writeInt(it.load.viewers());
        out.writeFloat((float) it.load.price());
        out.writeInt(it.shows.fingerprint());
        boolean lacks = inHand.add(it.shows.fingerprint());
        out.writeBoolean(lacks);
        if (lacks) {
          it.shows.write(out);
          room -= it.shows.count();
        }
      }
    }
  }

  /** Ages count from the question, so that news which goes round never comes back looking new. */
  private void readAnswer(DataInputStream in, long askedUs) throws IOException {
    Map<Integer, HeldShows> inHand = showsInHand();
    while (in.available() > 0) {
      String site = in.readUTF();
      long atUs = askedUs - 1_000L * in.readInt();
      SiteLoad load = new SiteLoad(in.readBoolean(), in.readInt(), in.readFloat());
      int fingerprint = in.readInt();
      if (in.readBoolean()) {
        inHand.put(fingerprint, HeldShows.read(in));
      }
      News old = news.get(site);
      if (sites.contains(site) && !site.equals(self) && (old == null || old.atUs < atUs)) {
        HeldShows before = old == null ? HeldShows.NONE : old.shows;
        news.put(site, new News(load, inHand.getOrDefault(fingerprint, before), atUs));
      }
    }
  }

  private interface Body {
    void write(DataOutput out) throws IOException;
  }

  private static byte[] message(byte kind, long askedUs, Body body) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (DataOutputStream out = new DataOutputStream(bytes)) {
      out.writeByte(TAG);
      out.writeByte(kind);
      out.writeLong(askedUs);
      body.write(out);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }
}
