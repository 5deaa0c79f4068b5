package com.lumendome.node.tickets;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.lumendome.node.control.ControlPart;
import com.lumendome.node.control.PartKind;
import com.lumendome.node.control.history.Ancestry;
import com.lumendome.node.http.Json;
import com.lumendome.node.keys.Ticket;
import com.lumendome.node.keys.TicketKeys;
import com.lumendome.node.tickets.AccessChange.HourPassed;
import com.lumendome.node.tickets.AccessChange.OldRevocations;
import com.lumendome.node.tickets.AccessChange.RegistrarMerged;
import com.lumendome.node.tickets.AccessChange.Revocation;
import com.lumendome.node.tickets.AccessChange.Sales;
import com.lumendome.node.tickets.AccessChange.SiteDisk;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The control log's part on who may watch: what a ticket's signature cannot tell. Any thread may
 * read it.
 */
public final class AccessState implements ControlPart, Ancestry.Keeper {
  public static final PartKind<AccessState> KIND = new PartKind<>("access", _ -> new AccessState());

  /** What fits in 50 MB of every node's memory. */
  static final int MAX_REVOCATIONS = 1_500_000;

  /**
   * The serials of earlier releases are wall clocks in milliseconds, and lie below this until the
   * year 37,000. So it does not matter when a node hands in its old ones.
   */
  private static final long FIRST_SERIAL = 1L << 50;

  /** Only a log that was rebuilt or restored skips so many, and it may have lost its last sales. */
  private static final long REBUILT_GAP = 1L << 32;

  /** As many as the longest ticket has room to name. */
  private static final int MOST_OVERWRITTEN = 8;

  private static final Logger LOG = LoggerFactory.getLogger(AccessState.class);

  /** All that is small, as a snapshot holds it. */
  private record Head(
      long latestIndex,
      long latestSerial,
      TicketHorizon horizon,
      Map<String, KeyUse> uses,
      Set<String> usedSites,
      Set<String> mergedRegistrars,
      Map<String, Long> oldRunStartsMs,
      @Nullable List<Ancestry.EpochSpan> epochs,
      @Nullable Set<Long> overwritten) {}

  private final NavigableMap<String, KeyUse> uses = new TreeMap<>();
  private final Set<String> usedSites = new TreeSet<>();
  private final Set<String> mergedRegistrars = new TreeSet<>();
  private final Map<String, Long> oldRunStartsMs = new TreeMap<>();
  private final Ancestry ancestry = new Ancestry();

  /** A serial from each of the last epochs with a revocation that a later epoch has repeated. */
  private final NavigableSet<Long> overwritten = new TreeSet<>();

  private RevocationTable revocations = new RevocationTable();
  private TicketHorizon horizon = TicketHorizon.START;
  private long latestIndex;
  private long latestSerial;

  /** Of a revocation that is committed at this index, or of a sale that has read up to it. */
  public static long serialAt(long index) {
    return FIRST_SERIAL + index;
  }

  @Override
  public synchronized byte[] apply(long index, byte[] change) {
    switch (Json.read(change, AccessChange.class)) {
      case Revocation(List<String> keys) -> revoke(keys, serialAt(index));
      case Sales(Map<String, KeyUse> sold, long hours) ->
          sold.forEach(
              (id, use) -> {
                uses.merge(id, use, KeyUse::merge);
                horizon = horizon.covering(hours, use.lastExpiryS());
              });
      case HourPassed(long hour, long wallS) -> countHour(hour, wallS);
      case SiteDisk(String site, boolean used) -> {
        boolean _ = used ? usedSites.add(site) : usedSites.remove(site);
      }
      case OldRevocations(Map<String, Long> serials, Map<String, Long> startsMs) -> {
        serials.forEach((key, serial) -> raise(key, Math.min(serial, FIRST_SERIAL)));
        startsMs.forEach((run, ms) -> oldRunStartsMs.merge(run, ms, Math::min));
      }
      case RegistrarMerged(String registrar) -> mergedRegistrars.add(registrar);
    }
    if (index - latestIndex > REBUILT_GAP) {
      horizon = horizon.covering(TicketHorizon.MOST_HOURS, 0);
    }
    latestIndex = index;
    return new byte[0];
  }

  private void revoke(List<String> keys, long serial) {
    long added =
        keys.stream().filter(key -> revocations.serial(RevocationTable.digest(key)) == 0).count();
    if (added > 0 && revocations.size() + added > MAX_REVOCATIONS) {
      throw new BadInputException(
          "the cluster holds at most %d revocations whose tickets may still be in use"
              .formatted(MAX_REVOCATIONS));
    }
    for (String key : keys) {
      raise(key, serial);
      LOG.info("revoked {}", RevocationKey.describe(key));
    }
  }

  private void raise(String key, long serial) {
    if (serial > horizon.floor()) {
      noteOverwritten(revocations.serial(RevocationTable.digest(key)), serial);
      revocations.raise(key, serial);
      latestSerial = Math.max(latestSerial, serial);
    }
  }

  private void noteOverwritten(long earlier, long later) {
    if (earlier <= FIRST_SERIAL) {
      return;
    }
    long epoch = epochOf(earlier);
    if (epoch != epochOf(later) && overwritten.stream().noneMatch(it -> epochOf(it) == epoch)) {
      overwritten.add(earlier);
      if (overwritten.size() > MOST_OVERWRITTEN) {
        overwritten.removeFirst();
      }
    }
  }

  private void countHour(long hour, long wallS) {
    if (hour == horizon.hour()) {
      long floor = horizon.floor();
      horizon = horizon.nextHour(latestSerial, wallS);
      if (horizon.floor() > floor) {
        revocations.dropUpTo(horizon.floor());
      }
    }
  }

  /** Of the latest revocation under any of these keys, or 0. */
  synchronized long revocationSerial(List<Digest> keys) {
    long serial = 0;
    for (Digest key : keys) {
      serial = Math.max(serial, revocations.serial(key));
    }
    return serial;
  }

  /**
   * A ticket with an {@link Ticket.OldSale} follows a revocation only if its origin's clock says
   * so, and also those of the nodes that noted when that origin's process began.
   */
  synchronized long serialOf(Ticket ticket, String cluster) {
    if (!ticket.cluster().isEmpty()) {
      // Another log's indexes say nothing here, and that log ended before this one began.
      return ticket.cluster().equals(cluster) ? ticket.viewerSerial() : 0;
    }
    Ticket.OldSale sale = ticket.oldSale();
    Long startMs = sale == null ? null : oldRunStartsMs.get(sale.run());
    long soldMs =
        sale == null || startMs == null ? 0 : Math.min(sale.wallMs(), startMs + sale.uptimeMs());
    return Math.min(Math.max(ticket.viewerSerial(), soldMs), FIRST_SERIAL);
  }

  @Override
  public Ancestry ancestry() {
    return ancestry;
  }

  /** The serials of the revocations that a ticket under these keys follows. */
  synchronized List<Long> revocationsBefore(List<Digest> keys) {
    List<Long> serials = new ArrayList<>();
    keys.stream().map(revocations::serial).filter(serial -> serial > 0).forEach(serials::add);
    if (!serials.isEmpty()) {
      serials.addAll(overwritten);
    }
    serials.add(horizon.floor());
    return serials;
  }

  long epochOf(long serial) {
    return ancestry.nameOf(serial - FIRST_SERIAL).epoch();
  }

  /** Up to which serial this copy's entries are known to have come before that one, or to be it. */
  long sharedUpTo(long epoch, long serial) {
    return serial <= FIRST_SERIAL
        ? serial
        : serialAt(ancestry.sharedUpTo(new Ancestry.EntryName(epoch, serial - FIRST_SERIAL)));
  }

  public synchronized int revocations() {
    return revocations.size();
  }

  synchronized long latestSerial() {
    return latestSerial;
  }

  synchronized TicketHorizon horizon() {
    return horizon;
  }

  public synchronized KeyUse use(String keyOrShow) {
    return uses.getOrDefault(keyOrShow, KeyUse.NONE);
  }

  /** The highest number that was {@link AccessChange#noting noted} under this name, or 0. */
  long noted(String name) {
    return use(name).noted();
  }

  /** Of the names that begin so, the one with the highest {@link #noted} number. */
  synchronized Optional<String> highestNoteUnder(String prefix) {
    return uses.subMap(prefix, prefix + Character.MAX_VALUE).keySet().stream()
        .max(Comparator.comparingLong(this::noted));
  }

  /** By the id of a ticket key, or of a show. */
  public synchronized Map<String, Long> lastExpiriesS() {
    Map<String, Long> expiries = new TreeMap<>();
    uses.forEach((id, use) -> expiries.put(id, use.lastExpiryS()));
    return expiries;
  }

  /** The numbered keys that origins have told the cluster of. */
  public synchronized List<String> ticketKeyIds() {
    return uses.keySet().stream().filter(id -> TicketKeys.number(id) > 0).toList();
  }

  /** Those whose disks may hold viewing records, even if the cluster file has dropped them. */
  public synchronized Set<String> usedSites() {
    return Set.copyOf(usedSites);
  }

  synchronized Set<String> mergedRegistrars() {
    return Set.copyOf(mergedRegistrars);
  }

  /**
   * Takes no lock, since nothing is applied meanwhile, and a slow disk must not hold up readers.
   */
  @Override
  public void save(DataOutput out) throws IOException {
    byte[] head =
        Json.write(
            new Head(
                latestIndex,
                latestSerial,
                horizon,
                uses,
                usedSites,
                mergedRegistrars,
                oldRunStartsMs,
                ancestry.spans(),
                overwritten));
    out.writeInt(head.length);
    out.write(head);
    revocations.writeTo(out);
  }

  @Override
  public synchronized void load(DataInput in) throws IOException {
    byte[] json = new byte[in.readInt()];
    in.readFully(json);
    Head head = Json.read(json, Head.class);
    latestIndex = head.latestIndex;
    latestSerial = head.latestSerial;
    horizon = head.horizon;
    uses.putAll(head.uses);
    usedSites.addAll(head.usedSites);
    mergedRegistrars.addAll(head.mergedRegistrars);
    oldRunStartsMs.putAll(head.oldRunStartsMs);
    ancestry.addAll(Objects.requireNonNullElse(head.epochs, List.of()));
    overwritten.addAll(Objects.requireNonNullElse(head.overwritten, Set.of()));
    revocations = RevocationTable.readFrom(in);
  }
}
