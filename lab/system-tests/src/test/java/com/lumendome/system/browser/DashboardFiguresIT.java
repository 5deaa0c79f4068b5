package com.lumendome.system.browser;

import static com.lumendome.system.browser.ScriptedSites.viewings;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.edge.steering.SteeringStatus.Dealings;
import com.lumendome.edge.viewings.PresentViewings;
import com.lumendome.host.files.AtomicFiles;
import com.lumendome.web.Dashboard;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** That the page's figures and events are true and can be seen, in front of scripted sites. */
@Timeout(120)
class DashboardFiguresIT {
  private static final String VIEWERS = "#totals [data-field=viewers]";
  private static final String SITES_UP = "#totals [data-field=sites]";

  @AutoClose private static Browser browser;
  @AutoClose private Dashboard dashboard;
  @AutoClose private ScriptedSites sites;

  @TempDir private Path folder;

  @BeforeAll
  static void startBrowser() throws IOException {
    browser = new Browser();
  }

  @AfterEach
  void leavePage() {
    browser.driver.get("about:blank");
    assertThat(browser.errors()).allMatch(error -> error.contains("Failed to load resource"));
  }

  @Test
  void whatASitesMachinesHandEachOtherIsNoUseOfItsFillLink() throws IOException {
    open(3, DashboardFiguresIT::twoMachinesInOslo);
    browser.awaitText("#rows [data-site=s1] [data-field=hits]", "90%");

    dashboard.close();
    long startMs = System.currentTimeMillis();
    for (String machine : List.of("s1", "s2")) {
      sites.edits.put(
          machine,
          detail ->
              detail
                  .putObject("fill")
                  .put("link_in_bytes", (System.currentTimeMillis() - startMs) * 28_000)
                  .put("link_out_bytes", 0));
    }
    dashboard = Dashboard.start(sites.clusterFile);
    browser.awaitText("#rows [data-site=s1] [data-field=fill]", "^4.%$");
  }

  @Test
  void aMachineIsBookedAgainstTheShareThatItHadThen() throws IOException {
    open(3, DashboardFiguresIT::twoMachinesInOslo);
    browser.find("#mosaic [data-site=s1]").click();
    browser.awaitText("#charts figcaption", "Booked1.72 / 9.3 Gbps");
    sites.edits.put(
        "s1",
        detail ->
            detail
                .put("link_rate", 5e7)
                .put("recent_link_rate", 6e7)
                .put("base_rate", 1e7)
                .put("granted_rate", 5e7));
    browser.awaitText("#charts figcaption", "Booked480 ");
    assertThat(browser.texts("#rows [data-site=s1] [data-field=booked]")).containsExactly("100%");

    // The limit is the only dashed line, and is level unless it follows the past.
    browser.driver.executeScript(
        """
        const { lineTo } = Path2D.prototype;
        Path2D.prototype.lineTo = function (x, y) {
          (this.heights ??= new Set()).add(y);
          lineTo.call(this, x, y);
        };
        const pen = charts.querySelectorAll('canvas')[1].getContext('2d');
        const { stroke } = pen;
        pen.stroke = (...path) => {
          if (pen.getLineDash().length && path[0]?.heights) window.limits = path[0].heights.size;
          stroke.apply(pen, path);
        };
        """);
    browser.awaitTrue("window.limits");
    browser.screenshot("machine-share");
    assertThat(browser.number("limits")).isEqualTo(2);
  }

  @Test
  void aMoveBetweenASitesMachinesMakesNoGuest() throws IOException {
    open(3, DashboardFiguresIT::twoMachinesInOslo);
    sites.viewers.put("s1", 50);
    sites.partners.put("s2", List.of(guests("s1", 40), guests("s3", 3)));
    browser.awaitText("#rows [data-site=s3] .badge", "3 away");
    assertThat(browser.texts("#rows [data-site=s2] [data-field=guests]")).containsExactly("3");
    assertThat(browser.texts("#rows [data-site=s1] .badge, #events li")).isEmpty();
  }

  @Test
  void eachTakeoverHasItsOwnCount() throws IOException {
    open(3, DashboardFiguresIT::twoMachinesInOslo);
    browser.find("#mosaic [data-site=s3]").click();
    sites.crash("s1");
    sites.crash("s2");
    sites.audiences.put("s3", () -> viewings(87, 300, 300));
    browser.awaitText("#rows [data-site=s3] .badge", "^\\+113$");
    browser.await(
        () ->
            assertThat(browser.texts("#banners p"))
                .containsExactly(
                    "It has taken in 13 more viewers since s1 went silent",
                    "It has taken in 100 more viewers since s2 went silent"));
  }

  @Test
  void anAddressThatNamesASiteShowsOneOfItsMachinesAndAWrongOneSaysSo() throws IOException {
    open(3, DashboardFiguresIT::twoMachinesInOslo);
    sites.viewers.put("s3", 900);
    browser.awaitText("#site h2", "s3");

    browser.driver.executeScript("location.search = '?site=oslo'");
    browser.awaitText("#site [data-field=neighbors]", "oslo with s2; 200 viewers in all");
    assertThat(browser.texts("#site h2")).containsExactly("s1");

    browser.driver.executeScript("location.search = '?site=<b>olso'");
    browser.awaitText("#no-site", "There is no site <b>olso");
    browser.awaitText("#site h2", "s3");
  }

  @Test
  void aMachineWithItsSitesIdHasItsOwnPanel() throws IOException {
    open(3, text -> twoMachinesInOslo(text).replace("oslo", "s2"));
    browser.find("#rows [data-site=s3] button").click();
    browser.awaitText("#site h2", "s3");
    browser.find("#rows [data-site=s2] button").click();
    browser.awaitText("#site h2", "s[12]");
    assertThat(browser.texts("#site h2")).containsExactly("s2");
  }

  @Test
  void aMachinesWarningsAreWholeAndItsChartsStayInItsPanel() throws IOException {
    open(3, DashboardFiguresIT::twoMachinesInOslo);
    browser.resize(1280, 800);
    sites.warnings.put("s1", List.of("one thing ".repeat(25), "another ".repeat(30), "the last"));
    browser.driver.executeScript("location.search = '?site=s1'");
    browser.awaitText("#steering p", "the last");
    assertThat(browser.overflows("html, #steering")).isFalse();
    browser.driver.executeScript("site.scrollTop = site.scrollHeight");
    assertThat(browser.number("charts.getBoundingClientRect().bottom"))
        .isLessThan(browser.number("site.getBoundingClientRect().bottom"));
  }

  @Test
  void aHeatMapThatIsNotAnsweredNamesTheOrigins() throws IOException {
    open(1, text -> text);
    browser.driver.executeScript(
        """
        const real = fetch;
        window.fetch = (path, options) => path.includes('heat') ? Promise.reject(new DOMException('signal timed out', 'TimeoutError')) : real(path, options);
        """);
    browser.find("#open-heat").click();
    browser.find("#heat-show").sendKeys("encore\n");
    browser.awaitText("#heat-note", "signal|origin");
    assertThat(browser.texts("#heat-note").getFirst()).startsWith("No origin has answered");
  }

  @Test
  void movesThatFailDoNotBuryACrash() throws IOException {
    open(10, text -> text);
    sites.crash("s1");
    browser.awaitText("#events li", "s1went silent");
    Dealings failing = new Dealings("s1", 0, 1, 0, 1, 0, "unreached", "it does not answer");
    sites.cluster.sites().forEach(site -> sites.partners.put(site.id(), List.of(failing)));
    browser.await(() -> assertThat(browser.texts("#events li")).hasSize(10));
    assertThat(inSight("#events li")).anyMatch(line -> line.contains("s1went silent"));
  }

  @Test
  void aMachinesMapCanBeReadOnALaptopWhateverItWarnsOf() throws IOException {
    open(3, DashboardFiguresIT::twoMachinesInOslo);
    browser.resize(1280, 800);
    browser.find("#mosaic [data-site=s1]").click();
    sites.crash("s2");
    sites.warnings.put("s1", Collections.nCopies(8, "its sibling does not answer. ".repeat(5)));
    browser.awaitText("#steering p", "its sibling");
    browser.screenshot("warnings-on-a-laptop");
    assertThat(browser.number("map.clientHeight")).isGreaterThanOrEqualTo(180);
  }

  @Test
  void machinesWithFewViewersEachSeeTheirSitesFirework() throws IOException {
    open(3, DashboardFiguresIT::twoMachinesInOslo);
    List<String> machines = List.of("s1", "s2");
    machines.forEach(machine -> sites.viewers.put(machine, 6));
    browser.awaitText("#rows [data-site=s2] [data-field=viewers]", "^6\\b");
    // A turn is judged against the crowd of a few polls before.
    int polls = sites.polls.get();
    browser.await(
        () ->
            assertThat(sites.polls)
                .hasValueGreaterThan(polls + 5 * sites.cluster.members().size()));
    machines.forEach(machine -> sites.sights.put(machine, 34));
    browser.awaitText("#events li", "s1saw a firework");
  }

  @Test
  void oneDeadMachineIsNoSilentSite() throws IOException {
    open(3, DashboardFiguresIT::twoMachinesInOslo);
    browser.find("#mosaic [data-site=s2]").click();
    sites.crash("s2");
    browser.awaitText("#banners p", "is silent");
    assertThat(browser.texts("#banners p").getFirst()).startsWith("This machine of oslo is silent");
  }

  @Test
  void aSiteThatIsKilledDuringItsDrainHasNotStoppedAfterIt() throws IOException {
    open(2, text -> text);
    drain("s1");
    sites.crash("s1");
    browser.awaitText("#rows [data-site=s1] .badge", "silent");
    assertThat(browser.texts("#events li").getFirst()).endsWith("s1went silent, with 100 viewers");
  }

  @Test
  void aDrainedSitesLinkLeavesTheTotal() throws IOException {
    open(2, text -> text);
    sites.viewers.put("s1", 0);
    drain("s1");
    browser.awaitText("#mosaic [data-site=s1] b", "^0$");
    assertThat(browser.texts("#totals [data-field=booked]")).containsExactly("1.72 / 9.3 Gbps");
  }

  @Test
  void aSiteThatIsRemovedOrAddedIsAnEvent() throws IOException {
    open(2, text -> text);
    String both = Files.readString(sites.clusterFile);
    String first = both.substring(0, both.indexOf("  neighbors:"));
    AtomicFiles.write(sites.clusterFile, first.getBytes(UTF_8));
    browser.awaitText(SITES_UP, "1 / 1");
    assertThat(browser.texts("#events li")).anyMatch(line -> line.contains("s2was removed"));
    AtomicFiles.write(sites.clusterFile, both.getBytes(UTF_8));
    browser.awaitText("#events li", "s2was added");
  }

  @Test
  void noMoreAreTakenInThanWereLostAndThatEndsThoughTheSiteComesBackDrained() throws IOException {
    open(2, text -> text);
    sites.crash("s1");
    browser.awaitText("#events li", "s1went silent, with 100 viewers");
    sites.edits.put("s2", detail -> detail.put("viewers", 218));
    sites.audiences.put("s2", () -> viewings(0, 218, 218));
    assertThat(browser.find("#rows .badge[data-tone=takeover]").getText()).isEqualTo("+100");
    sites.edits.put("s1", detail -> detail.put("draining", true).put("viewers", 0));
    sites.audiences.remove("s1");
    sites.start("s1");
    browser.awaitGone("#rows .badge[data-tone=takeover]");
  }

  @Test
  void theTotalStandsWhileABatchOfViewersMoves() throws IOException {
    open(2, text -> text);
    browser.awaitText(VIEWERS, "^200$");
    Supplier<List<String>> totals = browser.watch(VIEWERS);
    PresentViewings.Snapshot settled = viewings(100, 200, 200);
    PresentViewings.Snapshot atNeither = viewings(100, 186, 200);
    PresentViewings.Snapshot atBoth = viewings(86, 200, 200);
    Queue<PresentViewings.Snapshot> answers =
        new ConcurrentLinkedQueue<>(
            List.of(settled, atNeither, atNeither, settled, atBoth, atBoth, settled, settled));
    sites.audiences.put("s2", () -> Objects.requireNonNullElse(answers.poll(), settled));
    browser.await(() -> assertThat(answers).isEmpty());
    assertThat(totals.get()).containsExactly("200");
  }

  @Test
  void aDashboardThatHasJustStartedCallsNoNodeDown() throws IOException {
    open(2, text -> text);
    Supplier<List<String>> alarms = browser.watch("#totals .bad, #page [data-tone=silent]");
    Supplier<List<String>> counts = browser.watch(SITES_UP + ", #backends [data-field=count]");
    dashboard.close();
    CompletableFuture<Void> shown = new CompletableFuture<>();
    sites.cluster.members().forEach(node -> sites.edits.put(node.id(), _ -> shown.join()));
    try {
      dashboard = Dashboard.start(sites.clusterFile);
      browser.awaitText("#rows .badge", "asking");
    } finally {
      shown.complete(null);
    }
    browser.awaitText(SITES_UP, "2 / 2");
    assertThat(alarms.get()).isEmpty();
    assertThat(counts.get()).isSubsetOf("2 / 2", "3 / 3", "– / 2", "– / 3");
  }

  @Test
  void whatAnOriginOrARegistrarSaysIsOnThePage() throws IOException {
    open(2, text -> text);
    sites.warnings.put("origin1", List.of("its <b>bucket</b> is slow"));
    sites.problems.put("registrar2", "it has no log");
    browser.awaitText("#backends", "1 warnsRegistrars2 / 3");
    assertThat(browser.texts("header p"))
        .containsExactly(
            "registrar2 is not ready: it has no log", "origin1 warns: its <b>bucket</b> is slow");
  }

  @Test
  void fireworksDoNotBuryACrash() throws IOException {
    open(10, text -> text);
    sites.crash("origin2");
    browser.awaitText("#events li", "origin2(went|was found) silent");
    sites.cluster.sites().forEach(site -> sites.sights.put(site.id(), 34));
    browser.await(() -> assertThat(browser.texts("#events li")).hasSizeGreaterThan(10));
    browser.screenshot("fireworks");
    assertThat(inSight("#events li")).anyMatch(line -> line.contains("origin2"));
  }

  @ParameterizedTest
  @ValueSource(ints = {9, 40})
  void cellsHaveNamesThatDiffer(int count) throws IOException {
    open(count, text -> text.replaceAll("\\bs([0-9]+)\\b", "europe-town$1-edge"));
    browser.screenshot("names-of-" + count);
    assertThat(inSight("#mosaic .cell span")).hasSize(count).doesNotHaveDuplicates();
    assertThat(browser.overflows("#mosaic .cell span")).isFalse();
  }

  @Test
  void theSearchKnowsTheStatesByTheLegendsWords() throws IOException {
    open(3, text -> text);
    sites.partners.put("s2", List.of(guests("s1", 40)));
    sites.crash("s3");
    browser.awaitText("#rows .badge", "40 away");
    browser.awaitText("#rows .badge", "silent");
    assertThat(search("up")).containsExactlyInAnyOrder("s1", "s2");
    assertThat(search("sends")).containsExactly("s1");
    assertThat(search("has guests")).containsExactly("s2");
    assertThat(search("down")).containsExactly("s3");
    assertThat(search("s1")).containsExactly("s1");
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 4, 8})
  void theTableCanBeReadOnALaptopThoughEachSiteHasARegion(int count) throws IOException {
    open(
        count,
        text ->
            text.replaceAll("(?m)^- id: s(\\d)$", "$0\n  region: coast-$1")
                .replaceAll("\\bs(?=\\d\\b)", "stockholm-kista-"));
    sites.warnings.put("origin1", List.of("its bucket is slow"));
    browser.awaitText("#backends", "1 warns");
    for (int[] screen :
        new int[][] {{1280, 720}, {1366, 650}, {1536, 730}, {1280, 800}, {1440, 900}}) {
      browser.resize(screen[0], screen[1]);
      browser.screenshot("%d-regions-at-%d".formatted(count, screen[1]));
      assertThat(inSight("#rows tr"))
          .as("%d high", screen[1])
          .hasSizeGreaterThanOrEqualTo(count > 4 ? 3 : count);
      assertThat(browser.overflows("aside, #fleet")).isFalse();
    }
  }

  /** Each site has 100 viewers. */
  private void open(int count, UnaryOperator<String> edit) throws IOException {
    sites =
        new ScriptedSites(
            folder, count, text -> edit.apply(text).replace("security: tls", "security: plain"));
    sites.viewers.replaceAll((_, _) -> 100);
    for (int nth = 0; nth < count; nth++) {
      PresentViewings.Snapshot own = viewings(100 * nth, 100 * nth + 100, 100 * nth + 100);
      sites.audiences.put(sites.cluster.sites().get(nth).id(), () -> own);
    }
    dashboard = Dashboard.start(sites.clusterFile);
    browser.resize(1440, 900);
    browser.open(dashboard.link());
    browser.awaitText(VIEWERS, "^%,d$".formatted(100 * count));
  }

  private static String twoMachinesInOslo(String text) {
    return text.replaceAll(
            "(?m)^- id: (s\\d)\n  address: (.*)\n  viewer_address: (.*)\n(  .*\n)*",
            "{id: $1, address: $2, viewer_address: $3}\n")
        .replaceAll(
            "(?m)^(\\{.*)\n(.*)\n(.*)}",
            """
            - {id: oslo, link_mbps: 10000, fill_mbps: 1000, neighbors: [s3], edges: [$1, $2]}
            - $3, link_mbps: 10000, neighbors: [oslo]}\
            """);
  }

  private static Dealings guests(String home, int count) {
    return new Dealings(home, count, 0, count, 0, 0, null, null);
  }

  private void drain(String site) {
    sites.edits.put(site, detail -> detail.put("draining", true));
    browser.awaitText("#events li", site + "is draining");
  }

  private static List<String> search(String words) {
    browser.find("#search").clear();
    browser.find("#search").sendKeys(words);
    return browser.texts("#rows button");
  }

  /** The texts of the matches that can be seen from top to bottom, without scrolling. */
  private static List<String> inSight(String selector) {
    String script =
        """
        return [...document.querySelectorAll(arguments[0])].filter(e => {
          const { left, top, bottom } = e.getBoundingClientRect();
          return [top + 2, bottom - 2].every(y => e.contains(document.elementFromPoint(left + 2, y)));
        }).map(e => e.textContent);
        """;
    return browser.strings(script, selector);
  }
}
