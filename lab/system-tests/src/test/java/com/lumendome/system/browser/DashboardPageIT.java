package com.lumendome.system.browser;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.edge.steering.Obstacle;
import com.lumendome.edge.steering.SteeringStatus.Dealings;
import com.lumendome.keys.Keys;
import com.lumendome.web.Dashboard;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.interactions.Actions;

/** The page in Chromium, in front of scripted sites. {@link DashboardIT} has real ones. */
@Timeout(120)
class DashboardPageIT {
  private static final String BANNER = "#banners p";
  private static final String NAMES = "#rows button";

  @AutoClose private Browser browser;
  @AutoClose private Dashboard dashboard;
  @AutoClose private ScriptedSites sites;

  @TempDir private Path folder;

  private void start(int count, String prefix) throws IOException {
    browser = new Browser();
    sites = new ScriptedSites(folder, count, prefix);
    dashboard = Dashboard.start(sites.clusterFile);
  }

  @Test
  void aFailoverAndAFireworkStandOutAmong120Sites() throws IOException {
    start(120, "s");
    sites.viewers.put("s77", 400);
    sites.viewers.put("s78", 1_800);
    sites.audiences.put("s77", () -> ScriptedSites.viewings(0, 400, 400));
    browser.open(dashboard.link());
    browser.awaitText("#totals [data-field=sites]", "120 / 120");
    assertThat(browser.driver.getCurrentUrl()).doesNotContain("key");
    assertThat(browser.texts("#mosaic .cell")).hasSize(120);
    assertThat(browser.overflows("#mosaic")).isFalse();
    assertThat(browser.overflows("html")).isFalse();

    browser.find("#mosaic [data-site=s78]").click();
    browser.awaitText("#site h2", "s78");
    browser.awaitText("#charts figcaption", "Viewers1,800 / 2,000");
    sites.crash("s77");
    browser.awaitText("#events li", "s77went silent, with 400 viewers");
    sites.viewers.put("s78", 2_200);
    sites.audiences.put("s78", () -> ScriptedSites.viewings(0, 2_200, 2_200));
    browser.awaitText(BANNER, "400 more viewers since s77 went silent");
    browser.await(
        () ->
            assertThat(String.join("\n", browser.texts("#rows tr").subList(0, 2)))
                .matches(
                    "s77 silent – – – – – – – – – 0\ns78 \\+400 – – 2,200 / 2,000 0 100% [0-9.]+ [MG] 90% 0.22 4.4 ms 7"));

    browser.find("#rows [data-site=s3]").click();
    browser.awaitText("#site h2", "s3");
    sites.sights.put("s3", 34);
    browser.awaitText(BANNER, "The crowd turned 1..° to the right");
    browser.await(
        () -> assertThat(browser.texts("#mosaic [data-tone=turning] span")).containsExactly("s3"));
    browser.await(
        () -> assertThat(browser.texts("#map .tile:nth-child(35) small")).containsExactly("3.5"));
    browser.screenshot("120-sites");

    browser.awaitText("#events li", "s3saw a firework");

    for (String direction : List.of("descending", "ascending")) {
      browser.find("[data-sort=clearing]").click();
      assertThat(browser.texts("[aria-sort=" + direction + "]")).containsExactly("Clearing");
      assertThat(browser.texts("#rows tr").getLast()).startsWith("s77");
    }
    assertThat(browser.errors()).isEmpty();
  }

  @Test
  void aStallThatOutlastsTheMinuteStillShows() throws IOException {
    start(1, "s");
    browser.open(dashboard.link());
    browser.awaitText("#totals [data-field=sites]", "1 / 1");
    sites.stalledS = 240;
    browser.awaitText("#totals [data-field=stalls]", "≥1, 240");
    browser.awaitText("#rows [data-field=stalls]", "≥1");
  }

  @Test
  void saysWhoSendsHowManyToWhomAndWhyMovesFail() throws IOException {
    start(4, "s");
    sites.viewers.putAll(Map.of("s1", 32, "s2", 50, "s3", 40));
    sites.partners.put("s2", List.of(new Dealings("s1", 40, 0, 40, 0, 0, null, null)));
    browser.open(dashboard.link());
    browser.awaitText("#totals [data-field=sites]", "4 / 4");
    // The event names the hosts that have answered by then, so they come one at a time.
    browser.awaitText("#events li", "s1is sending viewers to s2");
    sites.partners.put("s3", List.of(new Dealings("s1", 28, 0, 28, 0, 0, null, null)));
    browser.find("#mosaic [data-site=s1]").click();
    browser.awaitText("#steering p", "sent 68 of its viewers away: 40 to s2, 28 to s3");
    browser.awaitText("#rows [data-site=s1] .badge", "68 away");

    Obstacle unreached = Obstacle.NOT_REACHED;
    sites.partners.put(
        "s1", List.of(new Dealings("s4", 0, 9, 0, 9, 0, unreached.word(), unreached.sentence())));
    browser.awaitText(
        "#steering p", "Moves to s4 fail: viewers that were sent there did not arrive");
    browser.awaitText("#events li", "s1cannot send to s4");
    browser.screenshot("steering");
    browser.find("#mosaic [data-site=s2]").click();
    browser.awaitText("#steering p", "Guests are 40 of its 50 viewers: 40 from s1");
    assertThat(browser.errors()).isEmpty();
  }

  @Test
  void showsEveryNoticeOfASiteAndTheWarningsOfAllNodes() throws IOException {
    start(4, "s");
    browser.resize(1280, 800);
    sites.partners.put("s2", List.of(new Dealings("s1", 16, 0, 16, 0, 0, null, null)));
    sites.partners.put("s3", List.of(new Dealings("s2", 12, 0, 12, 0, 0, null, null)));
    sites.warnings.put("s2", List.of("no <b>registrar</b> answers", "it lacks a key"));
    sites.warnings.put("traces1", List.of("its log was damaged"));
    browser.open(dashboard.link());
    browser.awaitText("#totals [data-field=sites]", "4 / 4");
    browser.awaitText("#rows [data-site=s2] .badge", "12 away");
    browser.await(
        () ->
            assertThat(browser.texts("#rows [data-site=s2] .badge"))
                .containsExactly("warns", "12 away"));
    assertThat(browser.texts("#rows [data-site=s2] [data-field=guests]")).containsExactly("16");
    browser.await(() -> assertThat(browser.texts(NAMES)).startsWith("s2"));
    browser.awaitText("#backends [data-tone=warning]", "Trace stores3 / 31 warns");
    browser.find("#mosaic [data-site=s2]").click();
    browser.awaitText("#steering p", "Warning: no <b>registrar</b> answers");

    sites.uncertainStalls = 2;
    browser.awaitText("#totals [data-field=stalls]", "^0–8, ≤8.0 s$");
    browser.awaitText("#steering p", "stalled for up to 2.0 s in the last minute");
    browser.screenshot("notices");
    assertThat(browser.overflows("html, #fleet .scroll")).isFalse();
    assertThat(browser.errors()).isEmpty();
  }

  @Test
  void twoSitesKeepTheirChartOnALaptopHoweverManyNoticesTheyHave() throws IOException {
    start(2, "s");
    browser.resize(1280, 800);
    sites.partners.put("s2", List.of(new Dealings("s1", 16, 0, 16, 0, 0, null, null)));
    sites.warnings.put("s1", List.of("it lacks a key"));
    browser.open(dashboard.link());
    browser.awaitText("#rows [data-site=s1] .badge", "16 away");
    sites.uncertainStalls = 2;
    browser.await(() -> assertThat(browser.texts("#rows [data-site=s1] .badge")).hasSize(3));
    browser.await(
        () -> assertThat(browser.texts("#layers span")).containsExactlyInAnyOrder("s1", "s2"));
    assertThat(browser.overflows("html, #fleet .scroll")).isFalse();
  }

  @Test
  void showsNothingBeforeSignInKeepsTextAsTextAndOwnsUpToOldFigures() throws IOException {
    start(1, "s");
    sites.problems.put("s1", "<b id=bold>disk</b> & co");
    browser.open(dashboard.link().resolve("/"));
    browser.find("#token").sendKeys("wrong\n");
    browser.awaitText("#refused", "not accepted");
    assertThat(browser.texts(".cell")).isEmpty();
    browser.screenshot("sign-in");

    browser
        .find("#token")
        .sendKeys(new Keys(sites.cluster.settings().keys()).operatorToken() + "\n");
    browser.awaitText(BANNER, "not ready: <b id=bold>disk</b> & co");
    assertThat(browser.texts("#bold")).isEmpty();

    dashboard.close();
    browser.awaitText("#offline", "figures are old");
    dashboard = Dashboard.start(sites.clusterFile);
    browser.await(() -> assertThat(browser.texts("#offline")).isEmpty());

    browser.find("#sign-out").click();
    browser.awaitText("#sign-in", "Sign in");
    assertThat(browser.number("document.querySelectorAll('.cell').length")).isZero();
    dashboard.close();
    browser.find("#token").sendKeys("any\n");
    browser.awaitText("#unanswered", "server does not answer");
    assertThat(browser.texts("#offline, #refused")).isEmpty();
  }

  @Test
  void rowsHoldStillUnderThePointerAndTheSortOutlivesAReload() throws IOException {
    start(10, "s");
    browser.open(dashboard.link());
    browser.awaitText("#totals [data-field=sites]", "10 / 10");
    browser.find("[data-sort=clearing]").click();
    List<String> order = browser.texts(NAMES);
    browser.find("#rows [data-site=s2] button").click();
    sites.viewers.put("s2", 5_000);
    browser.awaitText("#rows [data-site=s2]", "10.0 ms");
    assertThat(browser.texts(NAMES)).isEqualTo(order);

    new Actions(browser.driver).moveToLocation(5, 5).perform();
    browser.awaitText("#rows tr:first-child :focus", "^s2$");
    sites.viewers.put("s2", 0);
    browser.awaitText("#rows tr:last-child", "^s2 .* – [0-9,]+$");

    browser.find("[data-sort=site]").click();
    browser.find("[data-sort=site]").click();
    browser.driver.navigate().refresh();
    browser.awaitText("#site h2", "s2");
    browser.await(() -> assertThat(browser.texts(NAMES)).startsWith("s10", "s9"));
  }

  @Test
  void eightLongNamesFitALaptopAndAPhone() throws IOException {
    start(8, "stockholm-");
    browser.resize(1280, 800);
    browser.open(dashboard.link());
    browser.awaitText("#totals [data-field=sites]", "8 / 8");
    browser.screenshot("laptop");
    assertThat(browser.overflows("html, #fleet .scroll, #mosaic, .cell, .cell span, td button"))
        .isFalse();

    browser.resize(390, 844);
    browser.awaitTrue("charts.offsetHeight > 600");
    browser.screenshot("phone");
    assertThat(browser.number("document.documentElement.scrollWidth")).isLessThanOrEqualTo(390);
    assertThat(browser.overflows("#fleet .scroll, .cell, td, figcaption, figcaption span"))
        .isFalse();
    dashboard.close();
    browser.awaitText("#offline", "figures are old");
    browser.driver.executeScript("scrollTo(0, 1100)");
    browser.screenshot("phone-stale");
    assertThat(browser.number("offline.getBoundingClientRect().top")).isZero();
  }

  @Test
  void aLargeFleetShowsItsRegionsAndPutsAFreshCrashBeforeAnOldOne() throws IOException {
    browser = new Browser();
    sites =
        new ScriptedSites(
            folder,
            240,
            text ->
                text.replaceAll(
                        "(?m)^- id: s\\d*(\\d)$", "$0\n  region: coast-$1\n  fill_mbps: 1000")
                    .replaceAll("\\bs(?=[0-9]+\\b)", "stockholm-kista-pop"));
    sites.viewers.put("stockholm-kista-pop213", 2_000);
    dashboard = Dashboard.start(sites.clusterFile);
    browser.open(dashboard.link());
    browser.awaitText("#totals [data-field=sites]", "240 / 240");
    assertThat(browser.texts("#regions .cell")).hasSize(10);
    for (String site : List.of("stockholm-kista-pop11", "stockholm-kista-pop207")) {
      sites.crash(site);
      browser.awaitText("#rows tr:first-child", site + " silent");
    }
    browser.await(
        () ->
            assertThat(browser.texts("#regions .cell")).startsWith("coast-723/24", "coast-123/24"));
    browser.screenshot("240-sites");
    browser.find("#regions [data-region=coast-3]").click();
    browser.await(() -> assertThat(browser.texts(NAMES)).hasSize(24));
    assertThat(browser.overflows("html, .cell, td button")).isFalse();
    browser.screenshot("region");

    browser.find("#search").clear();
    browser.find("#search").sendKeys("COAST pop213\t");
    browser.awaitText(":focus", "^Site$");
    browser.awaitText("#rows", "^stockholm-kista-pop213 [^s]* 100% 9[0-9]% 90% [^s]* ms 0$");
    browser.resize(390, 844);
    browser.screenshot("phone-search");
    browser.find(NAMES).click();
    browser.awaitText("#site [data-field=fill]", "Fill link of 1 Gbps: 9.. Mbps in.* hits: 90%");
    browser.awaitTrue("Math.abs(site.getBoundingClientRect().top) < 2");
    browser.screenshot("phone-site");
    assertThat(sites.polls.get() / sites.askedForReports.get()).as("in a round").isLessThan(200);
    assertThat(browser.errors()).isEmpty();
  }
}
