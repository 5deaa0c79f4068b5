package com.lumendome.cli.shows;

import com.lumendome.config.ClusterFile;
import com.lumendome.media.VideoCodec;
import com.lumendome.origin.OriginClient;
import com.lumendome.origin.storage.FolderStorage;
import com.lumendome.origin.storage.FolderStorage.Show;
import com.lumendome.state.catalogue.CatalogueClient;
import com.lumendome.state.catalogue.ShowCatalogue;
import com.lumendome.state.catalogue.ShowEntry;
import com.lumendome.tickets.AccessClient;
import com.lumendome.transport.client.OperatorClient;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The shows that an id or a title stands for in {@code lumen warm}. */
record WarmTargets(
    ClusterFile cluster, OperatorClient client, CatalogueClient catalogue, Consumer<String> notes) {
  /** The newest version, and those that still have tickets, each in its codecs. */
  List<String> toWarm(String idOrTitle) throws IOException {
    CompletableFuture<AccessClient.Survey> survey =
        CompletableFuture.supplyAsync(
            new AccessClient(cluster, client)::survey, Thread::startVirtualThread);
    OriginClient.Holdings holdings = new OriginClient(cluster, client).holdings();
    Show found =
        FolderStorage.find(holdings.versions(), idOrTitle)
            .orElseThrow(() -> OriginClient.unknown(idOrTitle));
    Set<String> ids = new LinkedHashSet<>(List.of(found.id()));
    List<ShowEntry> sellable =
        (holdings.current() && !found.id().equalsIgnoreCase(idOrTitle))
            ? catalogue.named(idOrTitle).stream().filter(ShowEntry::sellable).toList()
            : List.of();
    if (!sellable.isEmpty()) {
      ShowEntry newest = sellable.getFirst();
      if (!newest.id().equals(found.id())) {
        throw new IOException("no origin lists the title's newest version, " + newest.id());
      }
      ids.addAll(ShowCatalogue.inOtherCodecs(newest, sellable));
    }
    for (SoldVersion sold : SoldVersion.among(holdings.versions(), survey.join())) {
      if (sold.title().equals(idOrTitle) && ids.add(sold.id())) {
        notes.accept(sold.notice() + ". It is warmed too");
        // Sales are noted only under the H.264 id, so any twin of the film may be on a ticket.
        sellable.stream()
            .filter(it -> it.id().equals(sold.id()))
            .flatMap(it -> ShowCatalogue.encodingsOf(it, VideoCodec.AV1, sellable))
            .forEach(twin -> ids.add(twin.id()));
      }
    }
    return List.copyOf(ids);
  }

  /** Any version may have an order, also one that is unpublished and might return. */
  List<String> toCancel(String idOrTitle) {
    List<String> ids =
        catalogue.named(idOrTitle).stream()
            .filter(it -> !it.title().isEmpty())
            .map(ShowEntry::id)
            .toList();
    if (ids.isEmpty()) {
      throw CatalogueClient.unknown(idOrTitle);
    }
    return ids;
  }
}
