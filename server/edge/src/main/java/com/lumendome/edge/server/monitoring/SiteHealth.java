package com.lumendome.edge.server.monitoring;

import com.lumendome.edge.site.Fitness;
import com.lumendome.edge.site.Site;
import com.lumendome.edge.site.UploadCounts;
import com.lumendome.host.Background;
import com.lumendome.keys.TicketKeys;
import com.lumendome.keys.Tickets;
import com.lumendome.node.Node;
import com.lumendome.tickets.NodeAccess;
import com.lumendome.transport.MachineLoop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Says when a site lacks the registrars, a sibling or the ticket key that it needs to serve
 * viewers.
 */
public final class SiteHealth implements AutoCloseable {
  /** It looks once a second. A key that is being rolled out, or a short pause, is no news. */
  static final int LASTING_LOOKS = 3;

  private static final String KEYS = "the file of ticket keys";
  private static final String SIBLINGS = "the rest of its site";
  private static final String NEWS = "the news of revocations";
  private static final String CLOCK = "the clock for new tickets";

  private static final String STORES = "the saving of head traces";

  /** Players take their chunks elsewhere, so a site may not learn that the stores are back. */
  private static final long UNSAVED_US = 120_000_000;

  /** The other nodes may be starting too. */
  private static final long START_US = 8_000_000;

  /** Viewers who come sooner wait for a site that is about to catch up. */
  private static final long FIT_AT_FIRST_MS = 2_000;

  private static final long FITNESS_MS = 100;

  private record Contact(
      List<List<String>> unreachable,
      boolean othersMayDoBetter,
      List<String> silentSiblings,
      UploadCounts uploads,
      long atUs) {}

  private final Node node;
  private final NodeAccess access;
  private final CacheHealth cache;
  private final long judgedFromUs;
  private final ScheduledExecutorService timer = Background.timer("health");

  // The timer's.
  private final Map<String, Integer> badLooks = new HashMap<>();
  private boolean hasHadRegistrars;
  private UploadCounts uploads = new UploadCounts(0, 0, 0);
  private long unsavedUntilUs = Long.MIN_VALUE;

  /** For a site whose loop runs. */
  @SuppressWarnings("FutureReturnValueIgnored") // It ends with the timer.
  public SiteHealth(Node node, Site site, NodeAccess access, CacheHealth cache) {
    this.cache = cache;
    this.node = node;
    this.access = access;
    // No group counts as unreachable in a site's first lease.
    judgedFromUs = MachineLoop.nowUs() + node.cluster().settings().leaseUs();
    timer.scheduleWithFixedDelay(
        () ->
            node.loop()
                .call(
                    nowUs ->
                        new Contact(
                            site.unreachableRegistrars(nowUs),
                            site.othersMayDoBetter(),
                            site.silentSiblings(),
                            site.uploads(),
                            nowUs))
                .thenAccept(contact -> timer.execute(() -> look(contact))),
        1,
        1,
        TimeUnit.SECONDS);
    timer.scheduleWithFixedDelay(
        () -> {
          Fitness fitness = fitness();
          node.loop().execute(_ -> site.fitness(fitness));
        },
        FIT_AT_FIRST_MS,
        FITNESS_MS,
        TimeUnit.MILLISECONDS);
  }

  private Fitness fitness() {
    if (!access.informed()) {
      return Fitness.FOR_NOBODY;
    }
    return node.parts().problem().isEmpty() && !cache.lacksPart() && access.hasHeardAnOrigin()
        ? Fitness.FIT
        : Fitness.NOT_FOR_NEWCOMERS;
  }

  @Override
  public void close() {
    timer.shutdownNow();
  }

  private void look(Contact contact) {
    lookAtKeys();
    cache.look(contact.othersMayDoBetter());
    lookAtUploads(contact.uploads(), contact.atUs());
    lookAtAccess(contact.atUs());
    List<List<String>> groups = node.cluster().registrarIds();
    lookAtSiblings(contact.silentSiblings());
    boolean lacksAll = contact.unreachable().size() == groups.size();
    hasHadRegistrars |= contact.atUs() > judgedFromUs && !lacksAll;
    for (List<String> group : groups) {
      String part = "the registrar group " + String.join(", ", group);
      if (!failsLong(part, contact.unreachable().contains(group))) {
        continue;
      }
      String why =
          "no majority answers, so %s viewers get only base layer"
              .formatted(lacksAll ? "all" : "some");
      // If the registrars themselves are down, a balancer must still have a site to send viewers
      // to.
      if (lacksAll && hasHadRegistrars && contact.othersMayDoBetter()) {
        node.parts().isSilentAndStopsNode(part, why);
      } else {
        node.parts().isSilent(part, why);
      }
    }
  }

  private void lookAtSiblings(List<String> silent) {
    if (failsLong(SIBLINGS, !silent.isEmpty())) {
      String why =
          "it does not hear %s, whose part of the link stays set aside"
              .formatted(String.join(", ", silent));
      node.parts().isSilent(SIBLINGS, why);
    }
  }

  /**
   * Without a clock it stays ready: viewers who hold passes need a site, and all sites may be in
   * this state.
   */
  private void lookAtAccess(long nowUs) {
    boolean starting = nowUs - judgedFromUs < START_US;
    if (starting || access.informed()) {
      node.parts().works(NEWS);
    } else {
      node.parts()
          .isSilentAndStopsNode(NEWS, "it has not caught up since it started, and admits nobody");
    }
    if (starting || access.hasHeardAnOrigin()) {
      node.parts().works(CLOCK);
    } else {
      node.parts()
          .isSilent(
              CLOCK, "it has heard no origin's clock since it started, and admits only passes");
    }
  }

  /** It stays ready, since players save through another site. */
  private void lookAtUploads(UploadCounts latest, long nowUs) {
    if (latest.saved() > uploads.saved()) {
      unsavedUntilUs = Long.MIN_VALUE;
    } else if (latest.deferred() > uploads.deferred()) {
      unsavedUntilUs = nowUs + UNSAVED_US;
    }
    uploads = latest;
    if (failsLong(STORES, nowUs < unsavedUntilUs)) {
      node.parts().fails(STORES, "no trace store has saved its viewers' latest chunks");
    }
  }

  /** It goes by what origins have told the cluster, since anybody can name a key in a ticket. */
  private void lookAtKeys() {
    Tickets held = node.tickets();
    Map<String, Long> expiriesS = access.state().lastExpiriesS();
    List<String> ids = access.state().ticketKeyIds();
    long nowS = held.now().getEpochSecond();
    Optional<String> lacking =
        ids.stream()
            .filter(id -> held.isNewer(id) && expiriesS.getOrDefault(id, 0L) > nowS)
            .findAny();
    if (failsLong(KEYS, lacking.isPresent())) {
      String why = "it lacks the key " + lacking.orElseThrow() + ", whose tickets it must refuse";
      if (TicketKeys.areOfOneSeries(ids)) {
        node.parts().failsAndStopsNode(KEYS, why);
      } else {
        node.parts().fails(KEYS, why);
      }
    }
  }

  /** Also says so if the part works. */
  private boolean failsLong(String part, boolean failsNow) {
    if (!failsNow) {
      badLooks.remove(part);
      node.parts().works(part);
      return false;
    }
    return badLooks.merge(part, 1, (before, one) -> Math.min(LASTING_LOOKS, before + one))
        == LASTING_LOOKS;
  }
}
