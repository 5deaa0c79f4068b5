package com.lumendome.storefront;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.lumendome.config.ClusterFile;
import com.lumendome.config.Member;
import com.lumendome.config.SiteSpec;
import com.lumendome.edge.viewings.archive.FoundViewings;
import com.lumendome.edge.viewings.archive.ViewingQuery;
import com.lumendome.edge.viewings.archive.ViewingQuery.Slice;
import com.lumendome.edge.viewings.archive.ViewingRecord;
import com.lumendome.media.BadInputException;
import com.lumendome.state.catalogue.ShowEntry;
import com.lumendome.state.catalogue.ShowNotes;
import com.lumendome.state.catalogue.Version;
import com.lumendome.transport.client.OperatorClient;
import com.lumendome.transport.http.Request;
import com.lumendome.transport.http.Response;
import com.lumendome.transport.http.Turns;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Gathers the sites' records of viewings, a page at a time, so that no audience fills the heap. */
final class ViewingReports {
  /** Of all sites together, which take about 40 MB. */
  static final int PAGE_LINES = 20_000;

  /** {@code missing} says why records may be, and {@code next} names the next page. */
  record Page(
      List<ViewingRecord> viewings,
      List<String> missing,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String next) {}

  interface Sites {
    /** Empty if they have more lines than a page holds. */
    Optional<FoundViewings> ask(ViewingQuery query);
  }

  private final Turns turns = new Turns(2, "reports");
  private final Inquiry inquiry;

  ViewingReports(Inquiry inquiry) {
    this.inquiry = inquiry;
  }

  Response page(Request request) throws IOException, InterruptedException {
    ViewingQuery query =
        ViewingQuery.of(request.takingOnly("viewer", "show", "since", "until", "page"));
    try (Closeable _ = turns.take()) {
      inquiry.catchUp();
      // A title stands for all its versions, and an AV1 id for all who got that show.
      Optional<Version> version =
          Optional.of(query.show())
              .filter(show -> !show.isEmpty())
              .map(inquiry::version)
              .filter(it -> it.show().id().equalsIgnoreCase(query.show()));
      ClusterFile cluster = inquiry.cluster();
      try (OperatorClient client = inquiry.clientFor(request, cluster, ViewingQuery.TIMEOUT)) {
        Sites all = sites(cluster, client);
        return Response.json(page(version.map(it -> only(it, all)).orElse(all), query));
      }
    }
  }

  Response plays(Request request) throws IOException, InterruptedException {
    ViewingQuery span = ViewingQuery.of(request.takingOnly("since", "until"));
    try (Closeable _ = turns.take()) {
      inquiry.catchUp();
      Version version = inquiry.version(request.path("show"));
      ShowEntry show = version.show();
      SongPlays plays =
          new SongPlays(show, inquiry.log().part(ShowNotes.KIND).of(show.id()).songs());
      ClusterFile cluster = inquiry.cluster();
      try (OperatorClient client = inquiry.clientFor(request, cluster, ViewingQuery.TIMEOUT)) {
        ViewingQuery query = new ViewingQuery("", show.id(), span.sinceMs(), span.untilMs());
        for (String next = Slice.ALL.toString(); next != null; ) {
          Page page = page(only(version, sites(cluster, client)), query.among(Slice.parse(next)));
          plays.add(page, span.sinceMs());
          next = page.next;
        }
      }
      return Response.json(plays.report());
    }
  }

  /** Narrows the query's slice of viewers until their lines fit. */
  static Page page(Sites sites, ViewingQuery query) {
    Slice slice = query.viewers();
    Optional<FoundViewings> found = sites.ask(query);
    while (found.isEmpty()) {
      slice =
          slice
              .firstQuarter()
              .filter(_ -> query.viewer().isEmpty())
              .orElseThrow(
                  () ->
                      new BadInputException(
                          "one viewer has over " + PAGE_LINES + " lines; name a shorter span"));
      found = sites.ask(query.among(slice));
    }
    return new Page(
        found.get().records(),
        found.get().failures(),
        slice.next().map(Slice::toString).orElse(null));
  }

  /** Answers with the viewings of this version's tickets, in either codec. */
  static Sites only(Version version, Sites sites) {
    return query -> {
      Optional<FoundViewings> all = Optional.of(new FoundViewings(List.of(), List.of()));
      for (String id : version.soldUnder()) {
        all = all.flatMap(some -> sites.ask(query.forShow(id)).map(it -> some.and(it.soldAs(id))));
      }
      return all;
    };
  }

  private Sites sites(ClusterFile cluster, OperatorClient client) {
    List<Member> sites = cluster.sites().stream().map(SiteSpec::member).toList();
    List<String> removed = new ArrayList<>(inquiry.access().state().usedSites());
    sites.forEach(site -> removed.remove(site.id()));
    FoundViewings gone =
        new FoundViewings(
            List.of(),
            removed.stream().map(id -> id + " has left the cluster with its records").toList());
    return query -> FoundViewings.ask(client, sites, query, PAGE_LINES).map(it -> it.and(gone));
  }
}
