package com.lumendome.tickets.upgrade;

import com.lumendome.host.Json;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.lumendome.state.access.AccessChange;
import com.lumendome.state.access.AccessChange.OldRevocations;
import com.lumendome.state.access.AccessChange.Sales;
import com.lumendome.state.access.AccessChange.SiteDisk;
import com.lumendome.state.access.KeyUse;
import com.lumendome.state.access.TicketHorizon;
import com.lumendome.state.catalogue.CatalogueChange;
import com.lumendome.state.catalogue.CatalogueChange.OldListing;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The {@code access.json} in which each node of versions 0.3.0 to 0.5.0 kept revocations and shows.
 * The changes that it makes may be committed in any order, and more than once.
 *
 * @param viewers serials by {@code RevocationKey}
 * @param keys by a ticket key's or a show's id. A name with a slash holds some other number
 */
record OldAccessFile(
    Map<String, Long> viewers,
    Map<String, OldListing> shows,
    Map<String, KeyUse> keys,
    @Nullable Boolean partial,
    @Nullable String checksum) {
  /** So many make a change of at most 150 kB. */
  private static final int BATCH = 1_000;

  /** What the checksum covers, beside {@code partial}. */
  private record Rules(
      Map<String, Long> viewers, Map<String, OldListing> shows, Map<String, KeyUse> keys) {}

  OldAccessFile {
    viewers = new TreeMap<>(Map.copyOf(viewers));
    shows = new TreeMap<>(Map.copyOf(shows));
    keys = new TreeMap<>(Map.copyOf(keys));
    shows.keySet().forEach(Digest::parse);
  }

  /** Throws {@link BadInputException} if it is damaged. */
  static OldAccessFile parse(byte[] json) {
    OldAccessFile file = Json.read(json, OldAccessFile.class);
    Rules rules = new Rules(file.viewers, file.shows, file.keys);
    Digest right = Digest.of(Json.write(List.of(rules, !Boolean.TRUE.equals(file.partial))));
    if (file.checksum != null && !file.checksum.equals(right.toString())) {
      throw new BadInputException("its checksum is wrong");
    }
    return file;
  }

  /** Those of the cluster that wrote it, which are all that tells whose it is. */
  Map<String, KeyUse> ticketKeys() {
    Map<String, KeyUse> uses = new TreeMap<>(keys);
    uses.values().removeIf(use -> use.passSecret().isEmpty());
    return uses;
  }

  List<AccessChange> accessChanges() {
    // The keys first, so that the log knows whose file this is if the rest must be sent again.
    List<AccessChange> changes =
        new ArrayList<>(List.of(new Sales(ticketKeys(), TicketHorizon.MOST_HOURS)));
    Map<String, KeyUse> ofShows = new TreeMap<>(keys);
    ofShows.keySet().retainAll(shows.keySet());
    batches(ofShows).forEach(uses -> changes.add(new Sales(uses, TicketHorizon.MOST_HOURS)));
    batches(runStartsMs()).forEach(runs -> changes.add(new OldRevocations(Map.of(), runs)));
    batches(viewers).forEach(serials -> changes.add(new OldRevocations(serials, Map.of())));
    Map<String, Long> erased = numbers("site-erased/");
    numbers("site-used/").entrySet().stream()
        .filter(site -> site.getValue() > erased.getOrDefault(site.getKey(), 0L))
        .forEach(site -> changes.add(new SiteDisk(site.getKey(), true)));
    return changes;
  }

  List<CatalogueChange> catalogueChanges() {
    return CatalogueChange.imports(shows, numbers(""));
  }

  /** Each witness noted a run's start, negated. Of three or more, the earliest was passed over. */
  private Map<String, Long> runStartsMs() {
    Map<String, List<Long>> noted = new HashMap<>();
    numbers("run-start/")
        .forEach(
            (name, negatedMs) ->
                noted
                    .computeIfAbsent(name.split("/", -1)[0], _ -> new ArrayList<>())
                    .add(-negatedMs));
    Map<String, Long> startsMs = new TreeMap<>();
    noted.forEach(
        (run, ms) -> startsMs.put(run, ms.stream().sorted().toList().get(ms.size() < 3 ? 0 : 1)));
    return startsMs;
  }

  private Map<String, Long> numbers(String prefix) {
    return keys.entrySet().stream()
        .filter(key -> key.getKey().startsWith(prefix))
        .collect(
            Collectors.toMap(
                key -> key.getKey().substring(prefix.length()),
                key -> key.getValue().lastExpiryS()));
  }

  private static <T> Stream<Map<String, T>> batches(Map<String, T> all) {
    return all.entrySet().stream()
        .gather(Gatherers.windowFixed(BATCH))
        .map(
            some ->
                some.stream().collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)));
  }
}
