package com.lumendome.edge.cache.machine.show;

import com.lumendome.edge.cache.machine.disk.DiskLedger;
import com.lumendome.edge.cache.machine.disk.DiskTier;
import com.lumendome.edge.cache.machine.fetch.Need;
import com.lumendome.edge.cache.machine.port.ExtentName;
import com.lumendome.edge.cache.machine.port.ListedShow;
import com.lumendome.edge.cache.machine.port.MirrorState;
import com.lumendome.edge.cache.machine.port.Waiter;
import com.lumendome.edge.cache.machine.port.Wanted;
import com.lumendome.edge.cache.machine.source.OwnerRank;
import com.lumendome.edge.cache.machine.source.Owners;
import com.lumendome.media.Bitrates;
import com.lumendome.media.Digest;
import com.lumendome.media.SegmentIndex;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Puts the base layer of every show on disk, so that no viewer waits for an origin, wherever a
 * failover takes it. It uses what viewers leave of the sources, and stops at its quota. See
 * journal/base-mirror.md.
 */
public final class BaseMirror {

  /** Of what pins leave of the disks. It is a little less than eviction spares for base layers. */
  public static final double DISK_SHARE = 0.8 * DiskLedger.BASE_SHARE;

  /** A site that has just started is taking its viewers back. */
  public static final long FIRST_PASS_MS = 60_000;

  /** A pass mends what was evicted since the last. */
  public static final long PASS_EVERY_MS = 3_600_000;

  /** After a pass that had work, some of which may have failed. It doubles each time. */
  private static final long AGAIN_MS = 5_000;

  private static final long PROBE_EVERY_MS = 1_000;
  private static final int MOST_AT_ONCE = 16;

  /**
   * If not all fits, an edge keeps first what its region counts on it for, then what its site does,
   * and then the rest.
   */
  private static final List<OwnerRank> IN_TURN =
      List.of(OwnerRank.REGION, OwnerRank.SITE, OwnerRank.NONE);

  /** The segments of a show that this edge owns in a rank, which is {@code share} more of it. */
  private record Portion(ListedShow listed, OwnerRank rank, double share) {}

  private final Queue<Portion> pass = new ArrayDeque<>();
  private final Queue<Runnable> fetches = new ArrayDeque<>();
  private final ShowTable shows;
  private final ShowLoader.Tools tools;
  private final BaseBackfill backfill;
  private final long firstPassAtMs;
  private volatile List<ListedShow> catalogue = List.of();
  private volatile boolean full;

  /** The shows for whose part of the site the last pass had no room. */
  private final Set<Digest> misfits = new HashSet<>();

  private long passAtMs;
  private long probeAtMs;
  private long againMs = AGAIN_MS;
  private boolean hadWork;
  private double roomBytes;
  private int underWay;
  private int showsHeld;
  private boolean opening;

  public BaseMirror(ShowTable shows, ShowLoader.Tools tools) {
    this.shows = shows;
    this.tools = tools;
    backfill = new BaseBackfill(tools, shows::loaders);
    firstPassAtMs = tools.time().nowMs() + FIRST_PASS_MS;
    passAtMs = firstPassAtMs;
  }

  /** What one segment's base layer takes on disk, with its index. */
  public static double storedBytes(Bitrates rates) {
    return SegmentIndex.FLAT_BYTES + rates.meanBaseBytes();
  }

  /** Takes the shows on sale, the most watched first. A new order waits for the next pass. */
  public void useCatalogue(List<ListedShow> latest) {
    if (!idsOf(latest).equals(idsOf(catalogue))) {
      passAtMs = firstPassAtMs;
    }
    catalogue = latest;
  }

  private static Set<Digest> idsOf(List<ListedShow> some) {
    return some.stream().map(ListedShow::show).collect(Collectors.toSet());
  }

  /** Any thread may ask. */
  public MirrorState state() {
    List<ListedShow> all = catalogue;
    Map<Digest, Double> held = tools.disk().heldShares();
    int whole = (int) all.stream().filter(it -> held.getOrDefault(it.show(), 0.0) >= 1).count();
    return new MirrorState(all.size(), whole, full && whole < all.size());
  }

  /** How much it has, from 0 to 1, of the base layers that this machine keeps for its site. */
  public double sitesShareOf(Digest show, int segments) {
    BitSet held = tools.disk().basesOf(show);
    return IntStream.range(0, segments)
        .filter(it -> tools.remotes().owners.owns(show, it, OwnerRank.SITE))
        .map(it -> held.get(it) ? 1 : 0)
        .average()
        .orElse(1);
  }

  /** Whether the base layers that this machine should keep of the show for its site do not fit. */
  public boolean lacksRoomFor(Digest show) {
    return misfits.contains(show) || tools.disk().unpinnedBytes() == 0;
  }

  public void tick() {
    backfill.tick();
    full |= tools.disk().unpinnedBytes() == 0;
    // With no viewer, only these fetches can show that failing sources are well again.
    boolean probes = tools.remotes().isCutOff() && tools.time().nowMs() >= probeAtMs;
    if (!backfill.isDone()
        || !tools.disk().takesBackfill()
        || !(probes || tools.fetcher().hasTimeToSpare())) {
      return;
    }
    probeAtMs = tools.time().nowMs() + PROBE_EVERY_MS;
    if (fetches.isEmpty() && !opening) {
      // A disk that was emptied or has failed must not wait for the hourly pass.
      if (tools.disk().heldShares().size() < showsHeld) {
        passAgain();
      }
      showsHeld = tools.disk().heldShares().size();
      if (tools.time().nowMs() >= Math.max(firstPassAtMs, passAtMs)
          && pass.isEmpty()
          && underWay == 0) {
        planPass();
      }
      if (!pass.isEmpty()) {
        look(pass.remove());
      }
    }
    for (int left = (probes ? 1 : MOST_AT_ONCE) - underWay;
        left > 0 && !fetches.isEmpty();
        left--) {
      fetches.remove().run();
    }
  }

  /** Whether it has nothing to fetch, or to look at. */
  public boolean isDone() {
    return pass.isEmpty() && fetches.isEmpty() && !opening && underWay == 0;
  }

  private void planPass() {
    passAtMs = tools.time().nowMs() + PASS_EVERY_MS;
    againMs = hadWork ? Math.min(PASS_EVERY_MS, 2 * againMs) : AGAIN_MS;
    hadWork = false;
    roomBytes = DISK_SHARE * tools.disk().unpinnedBytes() - backfill.plannedBytes();
    // Sharp tiles keep half of the extents.
    int extents = DiskTier.MOST_EXTENTS / 2;
    misfits.clear();
    List<ListedShow> fitting = new ArrayList<>();
    for (ListedShow listed : catalogue) {
      extents -= Math.ceilDiv(listed.segments(), ExtentName.SEGMENTS);
      if (extents >= 0) {
        fitting.add(listed);
      } else {
        misfits.add(listed.show());
      }
    }
    full = extents < 0;
    double before = 0;
    for (OwnerRank rank : IN_TURN) {
      double share = tools.remotes().owners.shareOwned(rank) - before;
      before += share;
      if (share > 0) {
        fitting.forEach(it -> pass.add(new Portion(it, rank, share)));
      }
    }
  }

  /** Only a show that lacks something is opened, since each takes its catalog's size in memory. */
  private void look(Portion portion) {
    Digest show = portion.listed.show();
    int segments = portion.listed.segments();
    Owners owners = tools.remotes().owners;
    BitSet held = tools.disk().basesOf(show);
    List<Integer> lacking =
        owners.inOwnOrder(
            show,
            IntStream.range(0, segments)
                .filter(it -> !held.get(it) && owners.owns(show, it, portion.rank)));
    if (lacking.isEmpty() && tools.disk().mayHold(new Wanted.ShowFiles(show))) {
      takeRoom(portion, (double) tools.disk().baseBytesOf(show) / Math.max(1, held.cardinality()));
      return;
    }
    opening = true;
    shows
        .loader(show)
        .open(
            Need.FOR_DISK,
            new Waiter<>(
                opened -> {
                  opening = false;
                  if (takeRoom(portion, storedBytes(opened.catalog().manifest().bitrates()))) {
                    tools.disk().store(opened.catalog());
                    lacking.forEach(it -> fetches.add(() -> fetch(show, it)));
                  }
                },
                _ -> {
                  opening = false;
                  passAgain();
                }));
  }

  /** What lies ahead of the show's playheads has had its room. The first misfit ends the pass. */
  private boolean takeRoom(Portion portion, double segmentBytes) {
    double showBytes = portion.listed.segments() * segmentBytes;
    roomBytes -=
        portion.share * Math.max(0, showBytes - backfill.plannedBytes(portion.listed.show()));
    if (roomBytes < 0) {
      full = true;
      Stream.concat(Stream.of(portion), pass.stream())
          .filter(it -> it.rank != OwnerRank.NONE)
          .forEach(it -> misfits.add(it.listed.show()));
      pass.clear();
    }
    return roomBytes >= 0;
  }

  private void fetch(Digest show, int segment) {
    underWay++;
    shows
        .loader(show)
        .storeBase(
            segment,
            () -> {
              underWay--;
              passAgain();
            });
  }

  private void passAgain() {
    hadWork = true;
    passAtMs = Math.min(passAtMs, tools.time().nowMs() + againMs);
  }
}
