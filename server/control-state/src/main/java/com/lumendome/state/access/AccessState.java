package com.lumendome.state.access;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.lumendome.control.ControlPart;
import com.lumendome.control.ControlView;
import com.lumendome.control.DenialHolder;
import com.lumendome.control.Format;
import com.lumendome.control.Outcome;
import com.lumendome.control.PartKind;
import com.lumendome.control.history.Ancestry;
import com.lumendome.host.Json;
import com.lumendome.keys.Ticket;
import com.lumendome.keys.TicketKeys;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.lumendome.state.access.AccessChange.HourPassed;
import com.lumendome.state.access.AccessChange.KeysRetired;
import com.lumendome.state.access.AccessChange.LostRevocation;
import com.lumendome.state.access.AccessChange.LostRevocations;
import com.lumendome.state.access.AccessChange.OldRevocations;
import com.lumendome.state.access.AccessChange.OlderKeysInForce;
import com.lumendome.state.access.AccessChange.RegistrarMerged;
import com.lumendome.state.access.AccessChange.Revocation;
import com.lumendome.state.access.AccessChange.Sales;
import com.lumendome.state.access.AccessChange.SalesMayBeLost;
import com.lumendome.state.access.AccessChange.SiteDisk;
import com.lumendome.state.access.RevocationTable.ShortDigest;
import com.lumendome.state.access.upgrade.OldKeyNotes;
import com.lumendome.state.access.upgrade.OldTickets;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The control log's part on who may watch: what a ticket's signature cannot tell. Any thread may
 * read it.
 */
public final class AccessState implements ControlPart, DenialHolder, Ancestry.Keeper {
  public static final PartKind<AccessState> KIND = new PartKind<>("access", AccessState::new);

  /** What fits in 67 MB of every node's memory. */
  static final int MAX_REVOCATIONS = 1_500_000;

  /**
   * The serials of earlier releases are wall clocks in milliseconds, and lie below this until the
   * year 37,000. So it does not matter when a node hands in its old ones.
   */
  private static final long FIRST_SERIAL = 1L << 50;

  /** Only a log that was rebuilt or restored skips so many, and it may have lost its last sales. */
  private static final long REBUILT_GAP = 1L << 32;

  /** Epochs take what room a ticket's ids leave of so many words, which are 1,000 characters. */
  public static final int WORDS_IN_TICKET = 72;

  /** Each takes under 350 bytes of a change. */
  private static final int LOST_A_CHANGE = 700;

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
      @JsonInclude(JsonInclude.Include.NON_NULL) KeyLedger.@Nullable Saved keys) {}

  private final ControlView state;
  private final NavigableMap<String, KeyUse> uses = new TreeMap<>();
  private final Set<String> usedSites = new TreeSet<>();
  private final Set<String> mergedRegistrars = new TreeSet<>();
  private final Map<String, Long> oldRunStartsMs = new TreeMap<>();
  private final Ancestry ancestry = new Ancestry();

  private final KeyLedger keys = new KeyLedger();

  private final Revocations revocations = new Revocations();
  private TicketHorizon horizon = TicketHorizon.START;
  private long latestIndex;
  private long latestSerial;

  public AccessState(ControlView state) {
    this.state = state;
  }

  /** Of a revocation that is committed at this index, or of a sale that has read up to it. */
  public static long serialAt(long index) {
    return FIRST_SERIAL + index;
  }

  /** Whether a change of this part came before the gate, at whichever release's leader. */
  public static boolean cameBeforeGate(Outcome.Committed change) {
    return change.result().length == 0;
  }

  @Override
  public synchronized byte[] apply(long index, byte[] change) {
    switch (Json.read(change, AccessChange.class)) {
      case Revocation(List<String> revoked) -> revoke(revoked, index);
      case LostRevocations(List<LostRevocation> lost) -> {
        state.require(Format.OF_0_7, "a lost revocation");
        lost.forEach(each -> takeBack(each, index));
      }
      case KeysRetired(List<String> ids, boolean dropped) -> {
        state.require(Format.OF_0_7, "the retirement of a key");
        ids.forEach(id -> keys.retire(id, dropped));
      }
      case OlderKeysInForce(Set<String> ids) -> {
        state.require(Format.OF_0_7, "the list of older keys");
        keys.keepOnlyOlder(ids);
      }
      case SalesMayBeLost word -> {
        state.require(Format.OF_0_7, "the record of keys");
        keys.account(word);
      }
      case Sales(Map<String, KeyUse> sold, long hours) ->
          sold.forEach(
              (id, use) -> {
                OldKeyNotes.read(id, uses.merge(id, use, KeyUse::merge), keys);
                horizon = horizon.covering(hours, use.lastExpiryS());
              });
      case HourPassed(long hour, long wallS) -> countHour(hour, wallS);
      case SiteDisk(String site, boolean used) -> {
        boolean _ = used ? usedSites.add(site) : usedSites.remove(site);
      }
      case OldRevocations(Map<String, Long> serials, Map<String, Long> startsMs) -> {
        serials.forEach((key, serial) -> addOld(keyOf(key), Math.min(serial, FIRST_SERIAL)));
        startsMs.forEach((run, ms) -> oldRunStartsMs.merge(run, ms, Math::min));
      }
      case RegistrarMerged(String registrar) -> mergedRegistrars.add(registrar);
    }
    if (index - latestIndex > REBUILT_GAP) {
      horizon = horizon.covering(TicketHorizon.MOST_HOURS, 0);
    }
    latestIndex = index;
    return new byte[state.has(Format.OF_0_7) ? 1 : 0];
  }

  private void revoke(List<String> revoked, long index) {
    long added = revoked.stream().filter(key -> revocations.serial(keyOf(key)) == 0).count();
    if (added > 0 && revocations.size() + added > MAX_REVOCATIONS) {
      throw new BadInputException(
          "the cluster holds at most %d revocations whose tickets may still be in use"
              .formatted(MAX_REVOCATIONS));
    }
    for (String key : revoked.stream().distinct().toList()) {
      if (state.has(Format.OF_0_7)) {
        add(keyOf(key), index, List.of(idAt(index)));
      } else {
        addOld(keyOf(key), serialAt(index));
      }
      LOG.info("revoked {}", RevocationKey.describe(key));
    }
  }

  /**
   * It keeps its id only if it follows this log's latest. Otherwise a ticket that names it could
   * outlive that one, so it gets a fresh id, like a repeated revocation. Its date spares the
   * tickets that this log has sold since.
   */
  private void takeBack(LostRevocation lost, long index) {
    ShortDigest key = new ShortDigest(lost.word0(), lost.word1());
    List<Long> known = revocations.ids(key);
    if (!known.contains(lost.ids().getFirst())) {
      List<Long> ids = new ArrayList<>(lost.ids());
      if (!known.isEmpty() && !ids.contains(known.getFirst())) {
        ids.addFirst(idAt(index));
      }
      long date = revocations.date(key);
      add(key, index, ids);
      Ancestry.EntryName before = lost.before();
      if (before != null && state.has(Format.OF_0_8) && ancestry.has(before)) {
        revocations.backdate(key, Math.max(date, serialAt(before.index())));
      }
    }
  }

  private void add(ShortDigest key, long index, List<Long> ids) {
    revocations.add(key, serialAt(index), ids);
    latestSerial = serialAt(index);
  }

  private void addOld(ShortDigest key, long serial) {
    if (serial > horizon.floor()) {
      revocations.addFromBeforeGate(key, serial);
      latestSerial = Math.max(latestSerial, serial);
    }
  }

  private static ShortDigest keyOf(String key) {
    return ShortDigest.of(RevocationTable.digest(key));
  }

  @Override
  public synchronized List<Lost> missingFrom(ControlView log, long sharedUpTo) {
    AccessState present = log.part(KIND);
    List<AccessChange> changes = new ArrayList<>();
    revocations
        .keysAbove(serialAt(sharedUpTo))
        .filter(key -> !present.hasRevocation(key, revocations.id(key)))
        .map(key -> lostUnder(key, log, sharedUpTo))
        .gather(Gatherers.windowFixed(LOST_A_CHANGE))
        .forEach(some -> changes.add(new LostRevocations(some)));
    changes.addAll(keys.missingFrom(present.keys));
    return changes.stream().<Lost>map(change -> new Repeat(Json.write(change))).toList();
  }

  private LostRevocation lostUnder(ShortDigest key, ControlView log, long sharedUpTo) {
    AccessState present = log.part(KIND);
    // This copy may have forgotten the id of one that both have.
    List<Long> ids =
        Stream.concat(revocations.ids(key).stream(), present.latestUpTo(key, sharedUpTo).stream())
            .distinct()
            .toList();
    Ancestry.EntryName made = ancestry.nameOf(revocations.date(key) - FIRST_SERIAL);
    Optional<Ancestry.EntryName> before =
        log.has(Format.OF_0_8) ? present.ancestry.firstNoEarlierThan(made) : Optional.empty();
    return new LostRevocation(key.word0(), key.word1(), ids, before.orElse(null));
  }

  /** The id of the key's latest revocation, unless that came after this index. */
  private synchronized Optional<Long> latestUpTo(ShortDigest key, long index) {
    long serial = revocations.serial(key);
    return serial > 0 && serial <= serialAt(index)
        ? Optional.of(revocations.id(key))
        : Optional.empty();
  }

  private synchronized boolean hasRevocation(ShortDigest key, long id) {
    return revocations.ids(key).contains(id);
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
  public synchronized long revocationSerial(List<Digest> under) {
    return under.stream().map(ShortDigest::of).mapToLong(revocations::serial).max().orElse(0);
  }

  /** The serial of the latest revocation that ends this ticket, or 0. */
  public synchronized long revocationOf(Ticket ticket, List<Digest> under) {
    long ending = 0;
    for (Digest digest : under) {
      ShortDigest key = ShortDigest.of(digest);
      if (revocations.serial(key) > ending && !follows(ticket, key)) {
        ending = revocations.serial(key);
      }
    }
    return ending;
  }

  private boolean follows(Ticket ticket, ShortDigest key) {
    String cluster = state.clusterId();
    long revoked = revocations.serial(key);
    Ticket.Follows named = ticket.follows();
    if (named == null) {
      return revocations.isFromBeforeGate(key)
          && revoked <= OldTickets.precedingSerial(this, ticket, serialOf(ticket, cluster));
    }
    return ticket.cluster().equals(cluster)
        && (named.ids().contains(revocations.id(key))
            || revocations.date(key) <= precedingSerial(named));
  }

  /**
   * Up to which serial this copy's entries are known to have come before the sale. The floor counts
   * since the origin may have dropped a revocation, and a restore have brought it back.
   */
  private long precedingSerial(Ticket.Follows named) {
    return named.past().stream()
        .mapToLong(end -> sharedUpTo(end.epoch(), end.serial()))
        .reduce(Math.max(FIRST_SERIAL, sharedUpTo(named.floorEpoch(), named.floor())), Math::max);
  }

  /**
   * A ticket with an {@link Ticket.OldSale} follows a revocation only if its origin's clock says
   * so, and also those of the nodes that noted when that origin's process began.
   */
  public synchronized long serialOf(Ticket ticket, String cluster) {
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

  /**
   * What tickets follow that are sold at this instant. No revocation comes between two of them.
   *
   * @param tickets the {@link RevocationKey#covering keys} of each
   * @param alsoNamed ids that each is to name besides those of its revocations
   */
  public synchronized List<Ticket.Follows> followedNow(
      List<List<Digest>> tickets, List<Long> alsoNamed) {
    long floor = horizon.floor();
    long floorEpoch = epochOf(floor);
    List<Ticket.EpochEnd> past =
        ancestry.latestEnds(WORDS_IN_TICKET / 2).stream()
            .map(end -> new Ticket.EpochEnd(end.epoch(), serialAt(end.index())))
            .toList();
    List<Ticket.Follows> all = new ArrayList<>();
    for (List<Digest> keys : tickets) {
      List<Long> ids = new ArrayList<>();
      keys.forEach(key -> ids.addAll(revocations.ids(ShortDigest.of(key))));
      // Where ids were forgotten, earlier epochs tell a restored log what came before the sale.
      int epochs = ids.size() < Revocations.MOST_IDS ? 1 : (WORDS_IN_TICKET - ids.size()) / 2;
      ids.addAll(alsoNamed);
      all.add(
          new Ticket.Follows(
              ids, floorEpoch, floor, past.stream().limit(Math.max(1, epochs)).toList()));
    }
    return all;
  }

  /**
   * Names the entry at this index. Past the gate no other entry has that id, even in a log that a
   * restore has lost, since an epoch is random.
   */
  public long idAt(long index) {
    return state.isBefore(Format.OF_0_7, index) ? index : index + ancestry.nameOf(index).epoch();
  }

  public KeyLedger keys() {
    return keys;
  }

  public long epochOf(long serial) {
    return ancestry.nameOf(serial - FIRST_SERIAL).epoch();
  }

  /** Up to which serial this copy's entries are known to have come before that one, or to be it. */
  public long sharedUpTo(long epoch, long serial) {
    return serial <= FIRST_SERIAL
        ? serial
        : serialAt(ancestry.sharedUpTo(new Ancestry.EntryName(epoch, serial - FIRST_SERIAL)));
  }

  public synchronized int revocations() {
    return revocations.size();
  }

  public synchronized long latestSerial() {
    return latestSerial;
  }

  public synchronized TicketHorizon horizon() {
    return horizon;
  }

  public synchronized KeyUse use(String keyOrShow) {
    return uses.getOrDefault(keyOrShow, KeyUse.NONE);
  }

  /** The highest number that was {@link AccessChange#noting noted} under this name, or 0. */
  public long noted(String name) {
    return use(name).noted();
  }

  /** Of the names that begin so, the one with the highest {@link #noted} number. */
  public synchronized Optional<String> highestNoteUnder(String prefix) {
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

  public synchronized Set<String> mergedRegistrars() {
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
                state.has(Format.OF_0_7) ? keys.saved() : null));
    out.writeInt(head.length);
    out.write(head);
    revocations.writeTo(out, state);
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
    if (head.keys == null) {
      uses.forEach((name, use) -> OldKeyNotes.read(name, use, keys));
    } else {
      keys.load(head.keys);
    }
    revocations.readFrom(in, state);
  }
}
