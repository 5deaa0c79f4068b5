package com.lumendome.origin;

import com.lumendome.media.BadInputException;
import com.lumendome.node.config.ClusterFile;
import com.lumendome.node.config.Member;
import com.lumendome.node.http.HttpError;
import com.lumendome.node.http.OperatorClient;
import com.lumendome.node.keys.Ticket;
import com.lumendome.node.ops.NodePoll;
import com.lumendome.node.tickets.AccessClient;
import com.lumendome.node.tickets.ReceiptLog;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The operator's view of all origins at once. Any one that is up will do. */
public record OriginClient(ClusterFile cluster, OperatorClient client) {
  /** An order of so many fits in a request, with the longest names and a receipt for each. */
  private static final int BATCH = 1_000;

  /** How an origin of version 0.4.0 or earlier refuses receipts. */
  private static final String KNOWS_NO_RECEIPTS = "Unrecognized property \"after\"";

  private record Attempt(String origin, TicketOffice.Order order) {}

  /** A show, and the origins that hold it. */
  public record Holding(FolderStorage.Show show, List<String> origins) {}

  /**
   * What the origins that answer hold, the newest first.
   *
   * @param silent why each of the others gave no list, by its id
   */
  public record Holdings(List<Holding> shows, Map<String, String> silent) {}

  public List<Holding> shows() throws IOException {
    return holdings().shows();
  }

  /**
   * What interrupted publishes have left.
   *
   * @param silent why each origin that gave no list did not, by its id
   */
  public record Unfinished(List<UnfinishedShow> shows, Map<String, String> silent) {}

  public Unfinished unfinished() {
    Set<UnfinishedShow> shows = new LinkedHashSet<>();
    Map<String, String> silent = new LinkedHashMap<>();
    for (NodePoll.Answer<UnfinishedShow[]> answer :
        NodePoll.ask(
            cluster.origins(),
            id -> client.get(id, OriginServer.UNFINISHED_PATH, UnfinishedShow[].class))) {
      if (answer.value() == null) {
        silent.put(answer.node().id(), String.valueOf(answer.failure()));
      } else {
        shows.addAll(List.of(answer.value()));
      }
    }
    return new Unfinished(List.copyOf(shows), silent);
  }

  /** Throws if no origin answers. */
  public Holdings holdings() throws IOException {
    List<NodePoll.Answer<FolderStorage.Show[]>> answers =
        NodePoll.ask(
            cluster.origins(),
            id -> client.get(id, OriginServer.SHOWS_PATH, FolderStorage.Show[].class));
    if (answers.stream().allMatch(answer -> answer.value() == null)) {
      throw new IOException(
          "no origin answers: "
              + answers.stream().map(NodePoll.Answer::failure).collect(Collectors.joining("; ")));
    }
    Map<String, Holding> byId = new LinkedHashMap<>();
    Map<String, String> silent = new LinkedHashMap<>();
    for (NodePoll.Answer<FolderStorage.Show[]> answer : answers) {
      if (answer.value() == null) {
        silent.put(answer.node().id(), String.valueOf(answer.failure()));
      }
      for (FolderStorage.Show show :
          Objects.requireNonNullElse(answer.value(), new FolderStorage.Show[0])) {
        Holding holding =
            byId.computeIfAbsent(show.id(), _ -> new Holding(show, new ArrayList<>()));
        holding.origins().add(answer.node().id());
        // Origins with folders of their own have a stamp each, and an unpublishing must pass all.
        if (Objects.requireNonNullElse(show.stamp(), 0L)
            > Objects.requireNonNullElse(holding.show().stamp(), 0L)) {
          byId.put(show.id(), new Holding(show, holding.origins()));
        }
      }
    }
    return new Holdings(
        byId.values().stream()
            .sorted(
                Comparator.comparing((Holding holding) -> holding.show().published()).reversed())
            .toList(),
        silent);
  }

  /** Until their next round of news, they would sell the version that this one replaces. */
  public void tellThoseThatLack(String showId, Holdings holdings) {
    List<Member> having =
        holdings.shows().stream()
            .filter(holding -> holding.show().id().equals(showId))
            .flatMap(holding -> holding.origins().stream())
            .map(cluster::member)
            .toList();
    List<Member> lacking =
        cluster.origins().stream()
            .filter(each -> !having.contains(each) && !holdings.silent().containsKey(each.id()))
            .toList();
    if (!lacking.isEmpty()) {
      new AccessClient(cluster, client).tellOriginsOfShow(showId, having, lacking);
    }
  }

  public Holding find(String idOrTitle) throws IOException {
    return find(shows(), idOrTitle);
  }

  public static Holding find(List<Holding> holdings, String idOrTitle) {
    List<FolderStorage.Show> shows = holdings.stream().map(Holding::show).toList();
    return FolderStorage.find(shows, idOrTitle)
        .map(show -> holdings.get(shows.indexOf(show)))
        .orElseThrow(() -> unknown(idOrTitle));
  }

  /** A ticket for each viewer, all for one version of the show. */
  public List<String> tickets(String idOrTitle, List<String> viewers, @Nullable Integer lifeS)
      throws IOException {
    return tickets(idOrTitle, viewers, lifeS, null);
  }

  public List<String> tickets(
      String idOrTitle, List<String> viewers, @Nullable Integer lifeS, @Nullable Instant opens)
      throws IOException {
    viewers.forEach(Ticket::checkViewer);
    if (lifeS != null) {
      TicketOffice.checkLife(lifeS);
    }
    List<String> sellers = sellers(idOrTitle);
    String show = idOrTitle;
    List<String> tickets = new ArrayList<>();
    while (tickets.size() < viewers.size()) {
      int end = Math.min(viewers.size(), tickets.size() + BATCH);
      List<@Nullable String> batch = new ArrayList<>(viewers.subList(tickets.size(), end));
      Map<String, @Nullable String> after = receipts(viewers.subList(tickets.size(), end));
      TicketOffice.Issued issued =
          buy(sellers, new TicketOffice.Order(show, batch, lifeS, opens, after));
      show = issued.show();
      tickets.addAll(issued.tickets());
    }
    return tickets;
  }

  private Map<String, @Nullable String> receipts(List<String> viewers) {
    ReceiptLog log = ReceiptLog.of(cluster);
    Map<String, @Nullable String> texts = new LinkedHashMap<>();
    viewers.forEach(viewer -> log.latest(viewer).ifPresent(last -> texts.put(viewer, last.text())));
    return texts;
  }

  /**
   * The origins that hold the newest version that any lists. Each is still asked for the title,
   * since only it knows whether it has a version that it cannot read.
   */
  private List<String> sellers(String idOrTitle) throws IOException {
    try {
      Holdings holdings = holdings();
      if (FolderStorage.find(holdings.shows().stream().map(Holding::show).toList(), idOrTitle)
          .isPresent()) {
        return find(holdings.shows(), idOrTitle).origins();
      }
    } catch (IOException noneLists) {
      if (!idOrTitle.matches("[0-9a-fA-F]{64}")) {
        throw noneLists;
      }
    }
    return cluster.origins().stream().map(Member::id).toList();
  }

  /** From the first that sells it. One that knows no receipts is the last resort. */
  private TicketOffice.Issued buy(List<String> sellers, TicketOffice.Order order)
      throws IOException {
    List<String> failures = new ArrayList<>();
    boolean unknown = false;
    boolean unreadable = false;
    Queue<Attempt> attempts = new ArrayDeque<>();
    sellers.forEach(origin -> attempts.add(new Attempt(origin, order)));
    for (Attempt next; (next = attempts.poll()) != null; ) {
      try {
        return client.post(
            next.origin, TicketOffice.ISSUE_PATH, next.order, TicketOffice.Issued.class);
      } catch (HttpError e) {
        if (next.order.after() != null
            && String.valueOf(e.getMessage()).contains(KNOWS_NO_RECEIPTS)) {
          attempts.add(new Attempt(next.origin, order.withoutReceipts()));
          continue;
        }
        if (e.status() != 404 && e.status() != 503) {
          throw e;
        }
        unknown |= e.status() == 404;
        unreadable |= e.status() == 503;
        failures.add(e.getMessage());
      } catch (IOException e) {
        failures.add(e.getMessage());
      }
    }
    if (unknown && !unreadable) {
      throw unknown(String.valueOf(order.show()));
    }
    throw new IOException("no origin can sell the show now: " + String.join("; ", failures));
  }

  public static BadInputException unknown(String idOrTitle) {
    return new BadInputException(
        "no origin that answers has the show '" + idOrTitle + "'; see 'lumen shows'");
  }

  /**
   * What interrupted publishes have left on the origins' machines, by origin. An origin of version
   * 0.4.0 or earlier does not say.
   */
  public List<NodePoll.Answer<LocalLeftovers.Search>> drafts() {
    return askAboutDrafts(
        id -> client.get(id, OriginServer.DRAFTS_PATH, LocalLeftovers.Search.class));
  }

  /** Has each origin delete its {@link #drafts} of the show, and says which went. */
  public List<NodePoll.Answer<LocalLeftovers.Search>> discardDrafts(String idOrTitle) {
    return askAboutDrafts(
        id ->
            client.post(
                id,
                OriginServer.DISCARD_PATH,
                new OriginServer.Discard(idOrTitle),
                LocalLeftovers.Search.class));
  }

  private List<NodePoll.Answer<LocalLeftovers.Search>> askAboutDrafts(
      NodePoll.Question<LocalLeftovers.Search> question) {
    return NodePoll.ask(
        cluster.origins(),
        id -> {
          try {
            return question.ask(id);
          } catch (HttpError e) {
            if (e.status() == 404) {
              return new LocalLeftovers.Search(List.of(), List.of());
            }
            throw e;
          }
        });
  }
}
