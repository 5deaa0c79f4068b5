package com.lumendome.cli.shows;

import com.lumendome.config.ClusterFile;
import com.lumendome.config.SiteSpec;
import com.lumendome.edge.server.warming.MirroredShow;
import com.lumendome.transport.client.NodePoll;
import com.lumendome.transport.client.OperatorClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Which sites hold a show's base layer, by their ids.
 *
 * @param full those that lack it, and have no room for it
 * @param dropped those that have stopped, since the show has been replaced or unpublished
 * @param silent those with a machine that did not answer
 */
record MirrorSurvey(
    List<String> holding,
    List<String> fetching,
    List<String> full,
    List<String> dropped,
    List<String> silent) {

  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  static MirrorSurvey of(ClusterFile cluster, String show) {
    Map<String, MirroredShow> answers = new HashMap<>();
    try (OperatorClient client = new OperatorClient(cluster, TIMEOUT)) {
      for (NodePoll.Answer<MirroredShow> answer :
          NodePoll.ask(
              cluster.sites().stream().map(SiteSpec::member).toList(),
              id -> client.get(id, MirroredShow.PATH + show, MirroredShow.class))) {
        if (answer.value() != null) {
          answers.put(answer.node().id(), answer.value());
        }
      }
    }
    MirrorSurvey survey =
        new MirrorSurvey(
            new ArrayList<>(),
            new ArrayList<>(),
            new ArrayList<>(),
            new ArrayList<>(),
            new ArrayList<>());
    for (SiteSpec site : cluster.wholeSites()) {
      List<String> machines = site.machines().ids();
      List<MirroredShow> lacking =
          machines.stream()
              .map(answers::get)
              .filter(Objects::nonNull)
              .filter(it -> it.share() < 1)
              .toList();
      if (!answers.keySet().containsAll(machines)) {
        survey.silent.add(site.id());
      } else if (lacking.isEmpty()) {
        survey.holding.add(site.id());
      } else if (!lacking.stream().allMatch(MirroredShow::isWanted)) {
        survey.dropped.add(site.id());
      } else {
        (lacking.stream().anyMatch(MirroredShow::isFull) ? survey.full : survey.fetching)
            .add(site.id());
      }
    }
    return survey;
  }

  int sites() {
    return holding.size() + fetching.size() + full.size() + dropped.size() + silent.size();
  }

  String text() {
    return "%d of %d sites hold the base layer".formatted(holding.size(), sites())
        + named("Fetching it", fetching)
        + named("Short of cache_disk_mb", full)
        + named("Stopped, since it is no longer the version on sale", dropped)
        + named("Not answering", silent);
  }

  private static String named(String state, List<String> sites) {
    return sites.isEmpty()
        ? ""
        : ". %s: %s"
            .formatted(
                state, sites.size() > 5 ? sites.size() + " sites" : String.join(", ", sites));
  }
}
