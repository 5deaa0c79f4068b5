package com.lumendome.cli.shows;

import com.lumendome.node.config.Member;
import com.lumendome.node.http.HttpError;
import com.lumendome.node.http.OperatorClient;
import com.lumendome.node.ops.NodePoll;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * What the sites say of an order to warm before it is given.
 *
 * @param shortages a sentence for each site that would leave this order unmet, or another for it
 */
record RoomForecast(List<String> shortages, boolean fitsNowhere) {
  /** A site that is silent, or too old to be asked, must not hold the order up. */
  private static final int PATIENCE_S = 3;

  static RoomForecast ask(OperatorClient client, List<Member> sites, String path) {
    Map<String, String> shortages = new ConcurrentSkipListMap<>();
    AtomicInteger refusals = new AtomicInteger();
    NodePoll.Question<Boolean> question =
        site -> {
          try {
            String[] unmet = client.get(site, path, String[].class);
            if (unmet.length > 0) {
              shortages.put(
                  site,
                  "%s has no room for both this show and %s. Raise cache_disk_mb, or cancel an order"
                      .formatted(site, String.join(", ", unmet)));
            }
          } catch (HttpError e) {
            if (e.status() == 507) {
              shortages.put(site, String.valueOf(e.getMessage()));
              refusals.incrementAndGet();
            }
          }
          return true;
        };
    CompletableFuture.supplyAsync(() -> NodePoll.ask(sites, question), Thread::startVirtualThread)
        .completeOnTimeout(List.of(), PATIENCE_S, TimeUnit.SECONDS)
        .join();
    boolean fitsNowhere = !sites.isEmpty() && refusals.get() == sites.size();
    return new RoomForecast(List.copyOf(shortages.values()), fitsNowhere);
  }
}
