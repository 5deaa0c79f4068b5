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
import com.lumendome.transport.http.ByteRoom;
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

  /** A usual line has 550 bytes, and one with all its parts and stalls 10,000. */
  private static final int PAGE_BYTES = 16 << 20;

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
  private final ByteRoom answers = new ByteRoom(3 * PAGE_BYTES, "pages of viewings are being sent");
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
        Sites all = sites(request, cluster, client);
        return answers.admit(
            Response.json(page(version.map(it -> only(it, all)).orElse(all), query)));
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
        count(only(version, sites(request, cluster, client)), query, plays);
      }
      return Response.json(plays.report());
    }
  }

  /** Splits the query until the lines of each part fit. */
  static void count(Sites sites, ViewingQuery query, SongPlays plays) {
    sites
        .ask(query)
        .ifPresentOrElse(
            found -> plays.add(found, query.sinceMs()),
            () -> {
              List<ViewingQuery> parts = query.split();
              if (parts.isEmpty()) {
                throw tooManyLines();
              }
              parts.forEach(part -> count(sites, part, plays));
            });
  }

  /** Narrows the query's slice of viewers until their lines fit. A thin page widens the next. */
  static Page page(Sites sites, ViewingQuery query) {
    Slice slice = query.viewers();
    Optional<FoundViewings> found = sites.ask(query);
    while (found.isEmpty()) {
      if (slice.quarters().isEmpty() || !query.viewer().isEmpty()) {
        throw tooManyLines();
      }
      slice = slice.quarters().getFirst();
      found = sites.ask(query.among(slice));
    }
    boolean thin = found.get().records().size() < PAGE_LINES / 4;
    return new Page(
        found.get().records(),
        found.get().failures(),
        slice.next(thin ? 2 : 1).map(Slice::toString).orElse(null));
  }

  private static BadInputException tooManyLines() {
    return new BadInputException(
        "one viewer has over %d lines or %d MiB; name a shorter span"
            .formatted(PAGE_LINES, PAGE_BYTES >> 20));
  }

  /** Answers with the viewings of this version's tickets, in either codec. */
  static Sites only(Version version, Sites sites) {
    return query -> {
      Optional<FoundViewings> all = Optional.of(new FoundViewings(List.of(), List.of()));
      for (String id : version.soldUnder()) {
        all = all.flatMap(some -> sites.ask(query.forShow(id)).map(it -> some.and(it.soldAs(id))));
      }
      return all.filter(it -> it.records().size() <= PAGE_LINES);
    };
  }

  private Sites sites(Request asked, ClusterFile cluster, OperatorClient client) {
    List<Member> sites = cluster.sites().stream().map(SiteSpec::member).toList();
    List<String> removed = new ArrayList<>(inquiry.access().state().usedSites());
    sites.forEach(site -> removed.remove(site.id()));
    FoundViewings gone =
        new FoundViewings(
            List.of(),
            removed.stream().map(id -> id + " has left the cluster with its records").toList());
    FoundViewings.Most most = new FoundViewings.Most(PAGE_LINES, PAGE_BYTES);
    return query -> {
      asked.requireCaller();
      return FoundViewings.ask(client, sites, query, most).map(it -> it.and(gone));
    };
  }
}
