package com.lumendome.system.browser;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.lumendome.config.ClusterFile;
import com.lumendome.system.cluster.InProcess;
import com.lumendome.system.cluster.Launched;
import com.lumendome.system.cluster.LiveCluster;
import com.lumendome.system.video.CellFilm;
import com.lumendome.system.video.FfmpegDecoder;
import com.lumendome.testing.KnownBug;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.Keys;
import org.openqa.selenium.interactions.Actions;

/** The player in the example shop's page, which has an origin and a strict policy of its own. */
@Timeout(120)
class BrowserEmbeddingIT {
  private static final String HELPERS =
      """
      window.inside = id => document.querySelector('#stage > div').shadowRoot.getElementById(id);
      window.watch = async (viewer, options, element = stage) => {
        const sale = await (await fetch('buy', { method: 'POST', body: viewer })).json();
        return (await import('/lumen.js')).mount(element, { ...sale, ...options });
      };
      window.sockets = [];
      window.WebSocket = class extends WebSocket {
        constructor(url) { super(url); sockets.push(this); }
      };
      """;

  @TempDir static Path folder;
  @AutoClose private static Browser browser;
  @AutoClose private static LiveCluster cluster;

  private static Process shop;
  private static URI address;

  @BeforeAll
  static void start() throws Exception {
    assumeTrue(Files.isExecutable(Path.of("/usr/bin/ffmpeg")), "needs ffmpeg");
    browser = new Browser("--enable-unsafe-swiftshader");
    browser.resize(640, 620);
    browser.beforeEachPage(HELPERS);
    cluster =
        LiveCluster.start(folder, 200, 1, file -> file.replace("security: tls", "security: plain"));
    new FfmpegDecoder(folder)
        .run("-f lavfi -i testsrc2=384x192:r=10:d=1 -f lavfi -i sine=d=1 -f mp4");
    CellFilm.publishDecoded(folder, "h264");
    ClusterFile file = ClusterFile.read(folder.resolve("cluster.yaml"));
    shop =
        new ProcessBuilder(
                "../../client/browser/example/shop.py",
                "http://" + file.origins().getFirst().address(),
                "film",
                "--keys=" + folder.resolve("keys"),
                "--web=../../client/browser/target/classes/viewer",
                "--port=0")
            .redirectError(folder.resolve("shop.log").toFile())
            .start();
    address = URI.create(shop.inputReader(UTF_8).readLine().replaceFirst(".* ", ""));
  }

  @AfterAll
  static void closeTheShop() {
    if (shop != null) {
      shop.destroy();
    }
  }

  @BeforeEach
  void enterTheShop() {
    browser.open(address);
  }

  @AfterEach
  void leave() {
    browser.open(URI.create("about:blank"));
    assertThat(browser.errors())
        .allMatch(error -> error.matches(Browser.FAILED_DIAL) || error.contains("favicon"));
  }

  @Test
  void theShopSellsPlaysInItsOwnWordsAndColorsAndShowsARefund() throws Exception {
    browser.find("input").sendKeys("<b>ann", Keys.ENTER);
    browser.awaitText("#status", "^film: (playing|ended) at [1-9]");
    browser.find("#again").click();
    browser.awaitTrue("/drawn at [1-9]/.test(inside('medium').textContent)");
    browser.screenshot("shop");

    assertThat(run("return inside('viewer').textContent")).isEqualTo("<b>ann");
    assertThat(run("return getComputedStyle(inside('seek')).backgroundImage"))
        .asString()
        .contains("rgb(249, 115, 22)");
    // Neither page's styles reach the other's heading, and the shop's history is its own.
    assertThat(
            run(
                "return [inside('title'), document.querySelector('h1')].map(it => getComputedStyle(it).color)"))
        .isEqualTo(List.of("rgb(255, 255, 255)", "rgb(194, 65, 12)"));
    assertThat(run("return [history.state === null, document.title, stage.offsetHeight]"))
        .isEqualTo(List.of(true, "Example shop", 342L));

    Launched.lumen(folder, "revoke", "cluster.yaml", "--viewer", "<b>ann").exitsWith(0);
    browser.awaitTrue("inside('error-heading').textContent === 'This order has been refunded'");
    browser.awaitText("#status", "stopped");
  }

  @Test
  void aHostDrivesThePlayerHearsItsEventsAndTakesItAway() {
    run(
        """
        window.player = await watch('bob', { paused: true, startMs: 2000, muted: true, controls: false });
        window.heard = [];
        for (const [name, read] of [['statechange', () => player.state], ['lookchange', () => player.gaze.yaw], ['volumechange', () => player.volume]]) {
          player.addEventListener(name, () => heard.push(`${name} ${read()}`));
        }
        player.seek(3000); // Before any site has answered.
        """);
    browser.awaitTrue("player.state === 'paused' && player.durationMs === 8000");
    assertThat(run("return [player.positionMs, player.muted, inside('play').checkVisibility()]"))
        .isEqualTo(List.of(3_000L, true, false));

    // Keys are the shop's until the player has the focus.
    new Actions(browser.driver).sendKeys(Keys.ARROW_RIGHT).perform();
    run("player.look({ yaw: player.gaze.yaw + 400 }); player.volume = 0.5; player.play()");
    browser.awaitTrue("player.state === 'ended'");
    browser.find("#stage").click();
    new Actions(browser.driver).sendKeys(Keys.ARROW_RIGHT).perform();
    browser.await(
        () ->
            assertThat(browser.strings("return heard"))
                .contains("lookchange 40", "volumechange 0.5")
                .containsSubsequence("statechange playing", "statechange ended", "lookchange 45"));
    assertThat(run("return inside('notice').textContent")).asString().contains("has ended");

    run("player.play(); player.pause(); player.seek(5000); player.destroy()");
    browser.awaitTrue("sockets.every(it => it.readyState === WebSocket.CLOSED)");
    assertThat(run("return stage.children.length")).isEqualTo(0L);
    assertThat(run("return (await watch('bob', { paused: true })).positionMs")).isEqualTo(5_000L);
  }

  @Test
  void aPlayerThatHasGivenWayGoesOnWithoutReloadingTheShop() throws Exception {
    // A replay would make a player the newer one, so these play a longer show than the shop's.
    run("window.longer = { ticket: '" + cluster.ticket("cy") + "' }");
    run("window.first = await watch('cy', longer)");
    browser.awaitTrue("first.positionMs > 1000");
    run("window.second = await watch('cy', longer, document.getElementById('status'))");
    browser.awaitTrue("first.error?.kind === 'watching-elsewhere' && first.state === 'stopped'");

    run("inside('error-action').click()");
    browser.awaitTrue("first.state === 'playing' && second.error?.kind === 'watching-elsewhere'");
  }

  @Test
  void aTicketForAPartPlaysAndCountsOnlyThat() throws Exception {
    String ticket =
        Launched.lumen(folder, "ticket", "cluster.yaml", "film", "di", "--from-s=3", "--until-s=6")
            .exitsWith(0);
    run("window.player = await watch('di', { paused: true, ticket: '" + ticket.strip() + "' })");
    browser.awaitTrue("player.positionMs === 3000 && inside('time').textContent === '0:00 / 0:03'");
    run("player.play()");
    browser.awaitTrue("player.state === 'ended' && inside('time').textContent === '0:03 / 0:03'");
    assertThat(run("return inside('notice').textContent")).asString().startsWith("This part");
    assertThat(run("player.play(); return [player.positionMs, player.durationMs]"))
        .isEqualTo(List.of(3_000L, 6_000L));
  }

  @Test
  void aHostFollowsCamerasSongsAndCaptions() throws Exception {
    Files.writeString(folder.resolve("songs"), "0:00 Intro\n0:04 Oslo");
    Files.writeString(folder.resolve("srt"), "1\n00:00:04,000 --> 00:00:06,000\nHei\n");
    lumen("publish", "drums", "--from=film");
    lumen(
        "about",
        "film",
        "--songs=" + folder.resolve("songs"),
        "--captions=no=" + folder.resolve("srt"));
    run(
        """
        window.player = await watch('eve', { ticket: '%s', paused: true, captions: 'no', camera: 1 });
        window.heard = [];
        const reads = { noteschange: () => player.cameras, songchange: () => player.song.title, captionchange: () => player.caption, camerachange: () => player.camera };
        for (const [name, read] of Object.entries(reads)) player.addEventListener(name, () => heard.push(String(read())));
        """
            .formatted(lumen("ticket", "film", "eve", "--camera=drums")));
    browser.awaitTrue("heard.includes('film,drums') && heard.includes('Intro')");
    assertThat(run("return [player.camera, player.languages]"))
        .isEqualTo(List.of(1L, List.of("no")));

    run("player.seek(player.songs[1].fromMs); player.switchCamera(0)");
    browser.await(() -> assertThat(browser.strings("return heard")).contains("Oslo", "Hei", "0"));

    for (String tag : List.of("NO", "no-NO")) {
      run("player.captions = 'de'");
      browser.awaitTrue("player.caption === ''");
      run("player.captions = '" + tag + "'");
      browser.awaitTrue("player.caption === 'Hei'");
    }
  }

  @Test
  @KnownBug(journal = "camera-chosen-at-the-end", failsWith = "the camera on screen")
  void aCameraThatIsChosenAtTheEndIsShown() {
    lumen("publish", "pit", "--from=film");
    run(
        "window.player = await watch('lea', { ticket: '%s', startMs: 7000 })"
            .formatted(lumen("ticket", "film", "lea", "--camera=pit").strip()));
    browser.awaitTrue("player.state === 'ended' && /drawn at/.test(inside('medium').textContent)");
    String script =
        """
        player.switchCamera(1);
        await new Promise(done => { player.addEventListener('camerachange', done); setTimeout(done, 4000); });
        return player.camera;
        """;
    assertThat(run(script)).as("the camera on screen").isEqualTo(1L);
  }

  @Test
  void aHostsMistakeIsNamedAndABadTicketIsAnEvent() {
    String script =
        """
        const { mount } = await import('/lumen.js');
        const said = [{}, { tiket: 'x' }, { ticket: 'x', volume: 2 }, { ticket: 'x', words: { plai: 'y' } }].map(options => {
          try { mount(stage, options); } catch (error) { return error.message; }
        });
        const player = mount(stage, { ticket: 'x', sites: ['wss://a.invalid'] });
        await new Promise(heard => player.addEventListener('error', heard));
        return [...said, player.error.kind, stage.children.length];
        """;
    assertThat(run(script))
        .isEqualTo(
            List.of(
                "The Lumen player needs either 'ticket' and 'sites', or 'link'.",
                "The Lumen player has no option 'tiket'.",
                "The option 'volume' must be a number from 0 to 1.",
                "The Lumen player has no word 'plai'.",
                "bad-ticket",
                1L));
  }

  @Test
  void aPressOnTheSeekBarGoesToTheTimeThatItsPreviewNames() throws Exception {
    run(
        "window.player = await watch('flo', { paused: true, ticket: '%s' })"
            .formatted(cluster.ticket("flo")));
    browser.awaitTrue("player.state === 'paused' && !inside('seek').disabled");
    for (String x : List.of("left + 9", "right - 30")) {
      String box = "inside('seek').getBoundingClientRect().";
      new Actions(browser.driver)
          .moveToLocation((int) browser.number(box + x), (int) browser.number(box + "top + 20"))
          .click()
          .perform();
      assertThat(
              browser.strings(
                  """
                  player.pause(); // It redraws.
                  return ['preview-time', 'time'].map(id => inside(id).textContent.split(' ')[0]);
                  """))
          .map(
              time ->
                  60 * Integer.parseInt(time.split(":", 2)[0])
                      + Integer.parseInt(time.split(":", 2)[1]))
          .satisfies(times -> assertThat(times.getFirst()).isCloseTo(times.getLast(), within(1)));
    }
  }

  @Test
  void aPlayerKeepsItsPositionWhenItIsDestroyed() {
    run("window.player = await watch('gil', {})");
    browser.awaitTrue("player.positionMs > 0");
    assertThat(
            run(
                "const { positionMs } = player; player.destroy(); return player.positionMs - positionMs"))
        .isEqualTo(0L);
  }

  @Test
  void theShopSellsOneTicketForADoubleClickAndSaysWhenItCannotBeReached() {
    browser.open(address.resolve("/?from=mail"));
    String script =
        """
        let orders = 0;
        window.fetch = () => new Promise((_, fail) => { orders++; setTimeout(fail, 0, new TypeError('offline')); });
        order.viewer.value = 'hal';
        order.querySelector('button').click();
        order.querySelector('button').click();
        return orders;
        """;
    assertThat(run(script)).isEqualTo(1L);
    browser.awaitText("#status", "cannot be reached");
    browser.awaitTrue("!order.querySelector('button').disabled");
  }

  @Test
  void aSmallPlayerHasRoomForWhatItSays() {
    String script =
        """
        stage.style = 'width: 358px; height: 201px';
        (await import('/lumen.js')).mount(stage, { ticket: 'x', sites: ['wss://a.invalid'] });
        const lost = ids => ids.filter(id => {
          const { left, width, top, bottom } = inside(id).getBoundingClientRect();
          return [top + 1, bottom - 1].some(y => !inside(id).contains(inside(id).getRootNode().elementFromPoint(left + width / 2, y)));
        });
        const fill = texts => Object.entries(texts).forEach(([id, textContent]) => Object.assign(inside(id), { textContent, hidden: false }).style.pointerEvents = 'auto');

        fill({ 'error-heading': 'You are watching somewhere else', 'error-action': 'Watch here' });
        const found = lost(['error-heading', 'error-step', 'error-action']);
        fill({ 'error-heading': 'A long title '.repeat(30), 'error-action': '', countdown: '5:00' });
        found.push(...lost(['countdown']));

        inside('error').hidden = true;
        inside('error').parentNode.dataset.state = 'paused';
        inside('advice').before(inside('allow-sound'));
        fill({ notice: 'The show has ended. You can replay it.', 'allow-sound': 'Turn the sound on', caption: 'One line\\nand another', choices: '' });
        const lists = ['Stage', 'A long song '.repeat(9), 'Norwegian'].map(text => {
          const list = inside('choices').appendChild(document.createElement('select'));
          list.add(new Option(text));
          return list;
        });
        inside('error').parentNode.classList.add('idle');
        found.push(...lost(['allow-sound']));
        inside('error').parentNode.classList.remove('idle');
        return [...found, ...lost(['notice', 'allow-sound', 'caption']), ...lists.filter(it => it.offsetWidth < 70).map(it => it.value)];
        """;
    assertThat(run(script)).isEqualTo(List.of());
  }

  @Test
  void aCountdownOfDaysNamesItsHoursAndNeedsNoFileButTheScript() {
    String opens = Instant.now().plus(Duration.ofDays(2).plusMinutes(30)).toString();
    run(
        "await watch('ida', { ticket: '%s' })"
            .formatted(lumen("ticket", "film", "ida", "--opens=" + opens).strip()));
    browser.awaitTrue("inside('countdown').textContent");
    assertThat(run("return inside('countdown').textContent")).asString().matches("2 days, 0:..:..");
    assertThat(
            browser.strings("return performance.getEntriesByType('resource').map(it => it.name)"))
        .noneMatch(name -> name.endsWith(".svg"));
  }

  @Test
  void aPageThatRequiresTrustedTypesPlays() {
    run(
        """
        document.head.append(Object.assign(document.createElement('meta'), { httpEquiv: 'Content-Security-Policy', content: "require-trusted-types-for 'script'; trusted-types lumen" }));
        window.player = await watch('jo', {});
        """);
    browser.awaitTrue("/drawn at [1-9]/.test(inside('medium').textContent)");
  }

  @Test
  void anElementOfAnotherFrameIsRefusedAsThat() {
    String script =
        """
        const { body } = stage.appendChild(document.createElement('iframe')).contentDocument;
        return watch('kim', {}, body).catch(error => error.message);
        """;
    assertThat(run(script)).asString().contains("another frame");
  }

  private static String lumen(String command, String... arguments) {
    return InProcess.lumen(folder.resolve("cluster.yaml"), 0, command, arguments);
  }

  private static @Nullable Object run(String script) {
    return browser.driver.executeScript("return (async () => {" + script + "})()");
  }
}
