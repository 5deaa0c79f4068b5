package com.lumendome.lab.crowd;

import com.lumendome.config.ClusterFile;
import com.lumendome.host.files.Folders;
import com.lumendome.lab.policy.Policy;
import com.lumendome.lab.scenario.Scenario;
import com.lumendome.lab.scenario.Scenario.Show;
import com.lumendome.lab.scenario.Scenario.Site;
import com.lumendome.lab.scenario.Scenario.Viewer;
import com.lumendome.media.Grid;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * An unscored show that a large crowd plays first, on a site that exists only for that. Real
 * headsets do not share one compiler; a cold crowd does, and is then seconds late for the first ten
 * seconds. The scenario's own sites see nothing of a rehearsal, and stay cold.
 */
public final class CrowdRehearsal {
  public static final String SITE = "crowd-rehearsal";

  private static final int FROM_VIEWERS = 300;
  private static final int VIEWERS = 900;
  private static final int MOST_VIEWERS = 4_500;

  /** They stay to the end, so that their buffers fill and the code for calm viewers runs too. */
  private static final int STAYING_VIEWERS = 20;

  private static final long JOIN_OVER_US = 5_000_000;
  private static final long WATCH_US = 3_200_000;
  private static final long FROM_END_US = 20_000_000;

  private CrowdRehearsal() {}

  /** The scenario with the site to rehearse on, if it has enough viewers to need one. */
  public static Scenario withSite(Scenario scenario) {
    return withSite(scenario, 1);
  }

  /** The same, where each viewer costs its crowd as much as {@code weight} usual ones. */
  public static Scenario withSite(Scenario scenario, int weight) {
    if (scenario.peakViewers() * weight < FROM_VIEWERS || models(scenario).isEmpty()) {
      return scenario;
    }
    List<Site> sites =
        Stream.concat(scenario.sites().stream(), Stream.of(site(SITE, Crowd.partsFor(scenario))))
            .toList();
    return recast(scenario, scenario.durationUs(), scenario.shows(), sites, scenario.viewers());
  }

  /** The scenario with a site for each crowd that needs one. A crowd is given by its home sites. */
  public static Scenario withSitesFor(Scenario scenario, Collection<List<String>> crowds) {
    if (crowds.contains(List.of())) {
      return withSite(scenario);
    }
    Stream<Site> added =
        crowds.stream()
            .filter(homes -> needsOwnSite(scenario.homeAt(homes)))
            .map(homes -> site(siteFor(homes), 1));
    List<Site> sites = Stream.concat(scenario.sites().stream(), added).toList();
    return recast(scenario, scenario.durationUs(), scenario.shows(), sites, scenario.viewers());
  }

  /** Where the crowd of these home sites rehearses. With none, it is where the parts of all do. */
  public static String siteFor(List<String> homes) {
    return homes.isEmpty() ? SITE : SITE + "-" + homes.getFirst();
  }

  public static boolean isItsSite(String id) {
    return id.startsWith(SITE);
  }

  private static boolean needsOwnSite(Scenario crowd) {
    return !Crowd.isLight(crowd) && !models(crowd).isEmpty();
  }

  /** Plays it, if the cluster has the site, and throws away what it wrote. */
  public static void play(
      Scenario scenario,
      ClusterFile cluster,
      String site,
      Policy policy,
      Crowd.Part part,
      int threads,
      Path out)
      throws IOException, InterruptedException {
    if (cluster.find(site).isPresent()) {
      Path scratch = out.resolve("data").resolve(part.name());
      new Crowd(of(scenario, site, part), cluster, policy, new Crowd.Part(1, 1))
          .play(Instant.now(), threads, scratch, _ -> {});
      Folders.delete(scratch);
    }
  }

  /** Viewers like the scenario's first ones come and go, so that joining and leaving warm too. */
  private static Scenario of(Scenario scenario, String site, Crowd.Part part) {
    List<Viewer> models = models(scenario);
    // Many crowds share the site's room.
    int room =
        site.equals(SITE)
            ? Math.min(MOST_VIEWERS, VIEWERS * Crowd.partsFor(scenario))
            : scenario.peakViewers();
    int count = Math.min(VIEWERS, Math.ceilDiv(room, part.of()));
    List<Viewer> viewers =
        IntStream.range(0, count)
            .mapToObj(i -> extra(scenario, models.get(i % models.size()), site, part, i, count))
            .toList();
    List<Show> shows =
        scenario.shows().stream().map(it -> it.withShowing(Optional.empty())).toList();
    return recast(scenario, JOIN_OVER_US + WATCH_US, shows, List.of(site(site, 1)), viewers);
  }

  /** The viewers whose shows suit the rehearsal's site, which is at the scenario's byte scale. */
  private static List<Viewer> models(Scenario scenario) {
    return scenario.viewers().stream().filter(v -> !scenario.show(v.show()).realSize()).toList();
  }

  /** It has room for all the viewers that are present at once. */
  private static Site site(String id, int crowds) {
    return new Site(id, 3_000.0 * crowds, List.of());
  }

  private static Scenario recast(
      Scenario scenario,
      long durationUs,
      List<Show> shows,
      List<Site> sites,
      List<Viewer> viewers) {
    return new Scenario(
        scenario.name(),
        scenario.seed(),
        durationUs,
        scenario.byteScale(),
        shows,
        sites,
        viewers,
        List.of(),
        scenario.backend(),
        scenario.steering(),
        scenario.headset());
  }

  private static Viewer extra(
      Scenario scenario, Viewer model, String site, Crowd.Part part, int number, int count) {
    // Its site fetches through the scenario's own, where a showing must find its start cold.
    long lastUs = scenario.show(model.show()).seconds() * Grid.SEGMENT_US - FROM_END_US;
    return new Viewer(
        site + "-" + part.number() + "-" + number,
        site,
        model.show(),
        JOIN_OVER_US * number / count,
        scenario.showingAtUs(model).isPresent() ? Math.max(0, lastUs) : model.startUs(),
        number < STAYING_VIEWERS ? JOIN_OVER_US + WATCH_US : WATCH_US,
        model.linkMbps(),
        model.rttUs(),
        model.trace());
  }
}
