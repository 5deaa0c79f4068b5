package com.lumendome.origin;

import com.lumendome.config.ClusterFile;
import com.lumendome.config.Member;
import com.lumendome.keys.Ticket;
import com.lumendome.media.BadInputException;
import com.lumendome.origin.publishing.LocalLeftovers;
import com.lumendome.origin.sales.TicketOffice;
import com.lumendome.origin.storage.FolderStorage;
import com.lumendome.origin.storage.UnfinishedShow;
import com.lumendome.state.catalogue.CatalogueChange.Copy;
import com.lumendome.transport.client.NodePoll;
import com.lumendome.transport.client.OperatorClient;
import com.lumendome.transport.http.HttpError;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The operator's view of all origins at once. Any one that is up will do. */
public record OriginClient(ClusterFile cluster, OperatorClient client) {
  /** An order of so many fits in a request, with the longest names. */
  private static final int BATCH = 1_000;

  /** A show, and the origins that hold it. */
  public record Holding(FolderStorage.Show show, List<String> origins) {}

  /**
   * What the origins that answer hold, the newest first.
   *
   * @param silent why each of the others gave no list, by its id
   * @param current false if no origin reaches the control log, and this is what they last knew
   */
  public record Holdings(List<Holding> shows, Map<String, String> silent, boolean current) {
    /** By its id, or the newest with that title. */
    public FolderStorage.Show find(String idOrTitle) {
      return versions().stream()
          .filter(it -> it.id().equalsIgnoreCase(idOrTitle) || it.title().equals(idOrTitle))
          .findFirst()
          .orElseThrow(() -> unknown(idOrTitle));
    }

    public List<FolderStorage.Show> versions() {
      return shows.stream().map(Holding::show).toList();
    }
  }

  /**
   * What the origins saw when they were asked to {@link #look}.
   *
   * @param silent why each of the others did not say, by its id
   */
  public record Sightings(List<OriginServer.Sighting> seen, Map<String, String> silent) {
    public List<Copy> whole() {
      return seen.stream().flatMap(each -> each.whole().stream()).distinct().toList();
    }

    /** What an unpublishing must name, since the catalogue may not know a copy's date. */
    public List<UnfinishedShow> remnants() {
      return Stream.concat(
              unfinished().stream(),
              whole().stream()
                  .map(
                      it ->
                          new UnfinishedShow(
                              it.id(), it.title(), it.folder(), it.date(), null, true, false)))
          .toList();
    }

    public List<UnfinishedShow> unfinished() {
      return seen.stream().flatMap(each -> each.unfinished().stream()).distinct().toList();
    }
  }

  public List<Holding> shows() throws IOException {
    return holdings().shows();
  }

  /** Has each origin list its storage, read this show again, and commit any requests. */
  public Sightings look(String idOrTitle) {
    OriginServer.Named show = new OriginServer.Named(idOrTitle);
    return sightings(
        id -> client.post(id, OriginServer.LOOK_PATH, show, OriginServer.Sighting.class));
  }

  /** The stored copies that are not on sale. */
  public Sightings unfinished() {
    return sightings(
        id ->
            new OriginServer.Sighting(
                List.of(),
                List.of(client.get(id, OriginServer.UNFINISHED_PATH, UnfinishedShow[].class))));
  }

  private Sightings sightings(NodePoll.Question<OriginServer.Sighting> question) {
    List<NodePoll.Answer<OriginServer.Sighting>> answers =
        NodePoll.ask(cluster.origins(), question);
    return new Sightings(
        answers.stream().flatMap(answer -> Stream.ofNullable(answer.value())).toList(),
        silent(answers));
  }

  /** Throws if no origin answers. */
  public Holdings holdings() throws IOException {
    Holdings holdings = holdings(true);
    if (holdings.silent().size() == cluster.origins().size()) {
      holdings = holdings(false);
    }
    if (holdings.silent().size() == cluster.origins().size()) {
      throw new IOException("no origin answers: " + String.join("; ", holdings.silent().values()));
    }
    return holdings;
  }

  private Holdings holdings(boolean current) {
    String path = OriginServer.SHOWS_PATH + (current ? "" : "?" + OriginServer.LAST_KNOWN + "=1");
    List<NodePoll.Answer<FolderStorage.Show[]>> answers =
        NodePoll.ask(cluster.origins(), id -> client.get(id, path, FolderStorage.Show[].class));
    Map<String, Holding> byId = new LinkedHashMap<>();
    for (NodePoll.Answer<FolderStorage.Show[]> answer : answers) {
      for (FolderStorage.Show show :
          Objects.requireNonNullElse(answer.value(), new FolderStorage.Show[0])) {
        byId.computeIfAbsent(show.id(), _ -> new Holding(show, new ArrayList<>()))
            .origins()
            .add(answer.node().id());
      }
    }
    return new Holdings(
        byId.values().stream()
            .sorted(
                Comparator.comparing((Holding holding) -> holding.show().published()).reversed())
            .toList(),
        silent(answers),
        current);
  }

  private static <T> Map<String, String> silent(List<NodePoll.Answer<T>> answers) {
    Map<String, String> silent = new LinkedHashMap<>();
    answers.stream()
        .filter(answer -> answer.value() == null)
        .forEach(answer -> silent.put(answer.node().id(), String.valueOf(answer.failure())));
    return silent;
  }

  /** A ticket for each viewer, all for one version of the show. */
  public List<String> tickets(String idOrTitle, List<String> viewers, @Nullable Integer lifeS)
      throws IOException {
    return tickets(idOrTitle, viewers, lifeS, null);
  }

  public List<String> tickets(
      String idOrTitle, List<String> viewers, @Nullable Integer lifeS, @Nullable Instant opens)
      throws IOException {
    return buy(new TicketOffice.Order(
            idOrTitle, new ArrayList<>(viewers), lifeS, opens, null, null, null))
        .tickets();
  }

  /** Takes an order of any size. */
  public TicketOffice.Issued buy(TicketOffice.Order order) throws IOException {
    List<@Nullable String> viewers = Objects.requireNonNull(order.viewers());
    viewers.forEach(name -> Ticket.checkViewer(Objects.requireNonNull(name)));
    if (order.lifeS() != null) {
      TicketOffice.checkLife(order.lifeS());
    }

    BadInputException unknown =
        order.showing() == null
            ? unknown(String.valueOf(order.show()))
            : unknownShowing(order.showing());
    List<String> tickets = new ArrayList<>();
    List<List<String>> sites = new ArrayList<>();
    TicketOffice.Issued issued = null;
    do {
      int end = Math.min(viewers.size(), tickets.size() + BATCH);
      TicketOffice.Order batch = order.part(issued, viewers.subList(tickets.size(), end));
      issued =
          fromAny(
              "sell the show",
              unknown,
              id -> client.post(id, TicketOffice.ISSUE_PATH, batch, TicketOffice.Issued.class));

      tickets.addAll(issued.tickets());
      sites.addAll(
          Objects.requireNonNullElse(
              issued.sites(), Collections.nCopies(issued.tickets().size(), List.of())));
    } while (tickets.size() < viewers.size());
    return new TicketOffice.Issued(issued.show(), tickets, sites, issued.cameras());
  }

  /** One request to one origin. */
  public interface Call<T> {
    T at(String origin) throws IOException;
  }

  /**
   * The answer of the first origin that can give one.
   *
   * @param job what they are asked to do, for an error's message
   * @param unknown what to throw if they answer with status 404
   */
  public <T> T fromAny(String job, BadInputException unknown, Call<T> call) throws IOException {
    List<String> failures = new ArrayList<>();
    boolean missing = false;
    boolean unreadable = false;
    for (Member origin : answeringFirst()) {
      try {
        return call.at(origin.id());
      } catch (HttpError e) {
        if (e.status() != 404 && e.status() != 503) {
          throw e;
        }
        missing |= e.status() == 404;
        unreadable |= e.status() == 503;
        failures.add(e.getMessage());
      } catch (IOException e) {
        failures.add(e.getMessage());
      }
    }
    if (missing && !unreadable) {
      throw unknown;
    }
    throw new IOException("no origin can " + job + " now: " + String.join("; ", failures));
  }

  public static BadInputException unknownShowing(String name) {
    return new BadInputException(
        "there is no showing '" + name + "' of a published show; see 'lumen showing list'");
  }

  /** So that a silent origin costs no timeout while another answers. */
  private List<Member> answeringFirst() {
    Optional<Member> first = NodePoll.first(cluster.origins(), client::isReady);
    return Stream.concat(first.stream(), cluster.origins().stream()).distinct().toList();
  }

  public static BadInputException unknown(String idOrTitle) {
    return new BadInputException(
        "no origin that answers has the show '" + idOrTitle + "'; see 'lumen shows'");
  }

  /** What interrupted publishes have left on the origins' machines, by origin. */
  public List<NodePoll.Answer<LocalLeftovers.Search>> drafts() {
    return NodePoll.ask(
        cluster.origins(),
        id -> client.get(id, OriginServer.DRAFTS_PATH, LocalLeftovers.Search.class));
  }

  /** Has each origin delete its {@link #drafts} of the show, and says which went. */
  public List<NodePoll.Answer<LocalLeftovers.Search>> discardDrafts(String idOrTitle) {
    OriginServer.Named show = new OriginServer.Named(idOrTitle);
    return NodePoll.ask(
        cluster.origins(),
        id -> client.post(id, OriginServer.DISCARD_PATH, show, LocalLeftovers.Search.class));
  }
}
