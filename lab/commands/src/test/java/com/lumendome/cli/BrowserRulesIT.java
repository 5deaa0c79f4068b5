package com.lumendome.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.lumendome.node.http.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Parts of the browser viewer by themselves, in Chromium, with no site. */
class BrowserRulesIT {
  /** The Java player's. */
  private static final Path VECTORS =
      Path.of("../../client/player/src/test/resources/hedge-vectors.json");

  /**
   * The page's failover, 7 s into play at home with a standby at near. The test plays the sites.
   */
  private static final String PLAYING =
      """
      const { Failover } = await import('./failover/failover.js');
      const { Deadline } = await import('./failover/deadline.js');
      const { Connection } = await import('./connection.js');
      const { LinkMeter } = await import('./meter.js');
      const [HOME, NEAR] = ['wss://home', 'wss://near'];
      const [meter, dialed] = [new LinkMeter(), []];
      let now = 0;
      const deadline = new Deadline(meter, { segmentBytes: 0, heldBytes: 0 }, now);
      const failover = new Failover([HOME, NEAR], {
        hello: (counter, need, can) => ({ counter, need, can, playhead: {}, bytes: new Uint8Array(48) }),
        dial: (address, hello) => dialed[dialed.push(new Connection(address, hello, now)) - 1],
      }, deadline);
      const run = (forMs, each = () => {}) => {
        for (const untilMs = now + forMs; now < untilMs; now += 10) {
          each();
          deadline.tick(9000, now);
          failover.choose(now);
          failover.search(now);
        }
      };
      const hear = it => { it.heardAtMs = now; };
      const serve = it => { hear(it); failover.welcomed(it, now); Object.assign(it, { media: {}, site: it.address, delivered: true }); };
      const ready = it => { hear(it); failover.ready(it, { room: 9, hears: [it.address, HOME] }, now); };
      run(10);
      const [home] = dialed;
      serve(home);
      run(7000, () => { hear(home); if (dialed[1]) ready(dialed[1]); });
      const [, near] = dialed;
      """;

  @AutoClose private static IdleViewerPage page;

  @BeforeAll
  static void start(@TempDir Path folder) throws IOException {
    page = new IdleViewerPage(folder);
  }

  static Stream<Named<JsonNode>> vectors() {
    return Json.MAPPER
        .readTree(VECTORS)
        .valueStream()
        .map(vector -> Named.of(vector.get("name").asString(), vector));
  }

  @ParameterizedTest
  @MethodSource("vectors")
  void theRuleOfFailoverDoesAsTheVectorSays(JsonNode vector) {
    String script =
        """
        const { nextStep } = await import('./failover/hedge.js');
        const { slack = 0, moving = false, fastLink = false, roundTrip = 0, late = 0, sources } = JSON.parse(arguments[0]);
        return nextStep({
          slackMs: slack, moving, fastLink, roundTripMs: roundTrip, lateMs: late,
          sources: sources.map(({ stage, waited = 0, poor = false, says = 'NONE' }) => ({ stage, waitedMs: waited, poor, says })),
        });
        """;
    JsonNode step = vector.get("step");
    assertThat(run(script, vector.toString()))
        .isEqualTo(
            Map.of(
                "action", step.get("action").asString(),
                "source", step.path("source").asLong(-1),
                "lastResort", step.path("lastResort").asBoolean(false)));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void thePredictorBidsAsTheJavaPlayersDoes(int seed) {
    String script =
        """
        const predictor = new (await import('./predict/predictor.js')).Predictor();
        return JSON.stringify(JSON.parse(arguments[0]).map(step => {
          if (step.map) predictor.crowdMap(step.mapSegment, Uint8Array.fromBase64(step.map));
          predictor.observe(step.gaze, step.lens, step.positionMs, step.nowMs);
          predictor.roundTripMs = step.roundTripMs;
          const stale = predictor.isStale(step.sinceBidMs);
          const windows = step.bids ? predictor.windows(step.positionMs, step.waitMs) : [];
          return { stale, windows: windows.map(it => ({ ...it, shares: [...it.shares] })) };
        }));
        """;
    PredictionVector vector = PredictionVector.draw(seed);
    Object answers = run(script, Json.MAPPER.writeValueAsString(vector.steps()));
    vector.assertAnsweredBy(Json.MAPPER.readTree(String.valueOf(answers)));
  }

  /** The site's bursts are as long as the reported rate allows, and arrive in whole TLS records. */
  @ParameterizedTest
  @ValueSource(ints = {200_000, 500_000, 5_000_000})
  void aLinkIsMeasuredRightlyThroughTls(int bytesPerSecond) {
    String script =
        """
        const { Burst, LinkMeter } = await import('./meter.js');
        const meter = new LinkMeter();
        const arrivalMs = bytes => 1000 * bytes / arguments[0];
        for (let burst = 0, atMs = 0; burst < 30; burst++) {
          const bytes = Math.min(512_000, Math.max(24_000, meter.rate / 20));
          const timed = new Burst(atMs + arrivalMs(16_384));
          atMs += arrivalMs(bytes);
          meter.message(timed, bytes, true, true, atMs);
        }
        return meter.rate;
        """;
    assertThat(Double.parseDouble(String.valueOf(run(script, bytesPerSecond))))
        .isCloseTo(bytesPerSecond, withinPercentage(1));
  }

  @Test
  void aSecondSiteFinishesTheBaseLayerThatTheFirstBegan() {
    String script =
        """
        const { MediaChecker } = await import('./media.js');
        const { PartialBase } = await import('./assembly.js');
        const whole = [];
        const buffer = { baseFrom: 7, awaitedBase: 7, addBase: async (_, head, bytes) => !whole.push(...bytes) };
        const partial = new PartialBase(buffer);
        const [first, second] = [0, 1].map(() => new MediaChecker(undefined, buffer, partial));
        for (const site of [first, second]) site.head({ segment: 7, sizes: [2, 3] });
        await first.base({ segment: 7, offset: 0, bytes: Uint8Array.of(1, 2, 3) });
        const held = partial.heldBytes;
        const sound = await second.base({ segment: 7, offset: 2, bytes: Uint8Array.of(3, 4, 5) });
        return [held, whole.join(''), sound, partial.heldBytes];
        """;
    // The check fails here. Neither site is blamed, and nothing of that base layer is kept.
    assertThat(run(script, 0)).isEqualTo(List.of(3L, "12345", false, 0L));
  }

  @Test
  void theTraceThatAnEarlierReleaseLeftIsKeptUntilItIsSaved() {
    String script =
        """
        const { recall, remember } = await import('./memory.js');
        const entry = (ticket, savedAtMs, unsaved) => localStorage.setItem('lumen-viewing ' + ticket, JSON.stringify(
            { ticket, viewer: 'ann', show: 'x', pass: 'pass-' + ticket, heardOf: [], unsaved, positionMs: savedAtMs, savedAtMs }));
        entry('a', 1000, ['first']);
        entry('b', 2000, ['second']);
        const visit = () => { history.replaceState(null, ''); return recall(); };
        const { pass, positionMs } = visit();
        const note = remember(visit());
        const kept = visit().unsaved.sort();
        note({ unsaved: ['second'] });
        const left = visit().unsaved;
        localStorage.clear();
        return [pass, positionMs, kept, left];
        """;
    assertThat(run(script, 0))
        .isEqualTo(List.of("pass-b", 2000L, List.of("first", "second"), List.of("second")));
  }

  @Test
  void aSiteWhoseStandbyHasGoneHalfOpenIsDialedAnewInTimeToResume() {
    String script = "run(2000); return dialed.slice(2).some(it => it.address === NEAR);";
    assertThat(run(PLAYING + script, 0)).isEqualTo(true);
  }

  @Test
  void afterADropoutThePageRejoinsItsSiteThoughTheStandbyAnswersFirst() {
    String script =
        """
        run(2100);
        const fresh = dialed[2];
        ready(near);
        run(20);
        serve(near);
        run(50);
        ready(fresh);
        run(60, () => hear(near));
        serve(fresh);
        run(20);
        return [failover.playing === fresh, fresh.address, failover.moves];
        """;
    assertThat(run(PLAYING + script, 0)).isEqualTo(List.of(true, "wss://home", 1L));
  }

  @Test
  void aPageWhoseSiteAndStandbyAreBothSilentTurnsToItsRefuges() {
    String script =
        """
        const sites = (...names) => names.map(name => ({ address: `wss://${name}`, room: 9 }));
        failover.learn(home, { type: 'neighbors', sites: sites('near', 'near2', 'near3', 'near4') });
        failover.learn(home, { type: 'refuges', sites: sites(...[...'12345678'].map(n => `far${n}`)) });
        run(2400);
        return [dialed[2].address.includes('far'), dialed.filter(it => it.address.includes('far')).length >= 5];
        """;
    assertThat(run(PLAYING + script, 0)).isEqualTo(List.of(true, true));
  }

  @Test
  void aPageThatOpensTogetherWithItsRivalDoesNotFleeToAnotherRegion() {
    String script =
        """
        failover.learn(home, { type: 'refuges', sites: [{ address: 'wss://far', room: 9 }] });
        failover.connections.close(near);
        failover.rivalry.resumed();
        for (let round = 1; round <= 6; round++) {
          failover.goodbye(failover.playing, { reason: 'superseded', counter: round * 2 ** 40 }, now);
          run(10);
          if (!dialed.at(-1).closed) serve(dialed.at(-1));
          run(10);
        }
        run(1200, () => hear(dialed.at(-1)));
        return [...new Set(dialed.slice(2).map(it => it.address)), dialed.at(-1).closed];
        """;
    assertThat(run(PLAYING + script, 0)).isEqualTo(List.of("wss://home", false));
  }

  @Test
  void oneRefusalDoesNotStopAPageThatAnotherSiteFindsOnlyEarly() {
    String script =
        """
        const refuse = it => failover.goodbye(it, { reason: 'bad-ticket', cause: it.address === HOME ? 'unknown key' : 'the ticket opens at noon' }, now);
        run(20_000, () => failover.connections.all.forEach(refuse));
        return failover.verdict?.kind;
        """;
    assertThat(run(PLAYING + script, 0)).isNull();
  }

  @Test
  void fullSitesTakeTurnsAndOneThatCallsComesFirst() {
    String script =
        """
        const { KnownSites } = await import('./failover/sites.js');
        const sites = new KnownSites(['wss://a', 'wss://b', 'wss://c'], [], () => false);
        const asked = [1, 2, 3, 4, 5, 6].map(atMs => {
          const [best] = sites.ranked(atMs);
          sites.refused(best, atMs);
          return best;
        });
        sites.called(asked[5]);
        return [new Set(asked.slice(3)).size, sites.ranked(7)[0] === asked[5]];
        """;
    assertThat(run(script, 0)).isEqualTo(List.of(3L, true));
  }

  @Test
  void aSilentSiteStartsAfreshOnceItIsSaidToHaveRoomAgain() {
    String script =
        """
        const { KnownSites } = await import('./failover/sites.js');
        const address = 'wss://home';
        const sites = new KnownSites([address], [], () => false);
        sites.failed(address, 10_000);
        sites.ended({ address, state: 'dialing', helloAtMs: 0, heardAtMs: 0 }, 10_000);
        return [9, 0, 9].map(room => (sites.learn([{ address, room }]), sites.isBurdened(address)));
        """;
    assertThat(run(script, 0)).isEqualTo(List.of(true, true, false));
  }

  @Test
  void aPageIsNotSteeredBackToASiteThatItHasFled() {
    String script =
        """
        const { KnownSites } = await import('./failover/sites.js');
        const { VoluntaryMoves } = await import('./failover/voluntary-moves.js');
        const moves = new VoluntaryMoves(new KnownSites(['wss://home'], [], () => false));
        moves.fled('wss://host', 0);
        return [299_000, 300_000].map(atMs => (moves.invite('wss://host', atMs), moves.isUnderWay(atMs)));
        """;
    assertThat(run(script, 0)).isEqualTo(List.of(false, true));
  }

  @Test
  void aSiteThatBeatsButHearsNoBidIsLeftWithinThreeSeconds() {
    String script =
        """
        const echoTimeUs = BigInt(1000 * now);
        const bid = { urgent: false, playhead: { epoch: 0, positionMs: 0, waitMs: 0, baseFrom: 0 }, gaze: { yaw: 0, pitch: 0 }, windows: [] };
        for (let half = 0; half < 6; half++) {
          home.bid(bid, meter, now);
          run(490, () => {
            home.heard({ type: 'beat', echo: 1, echoTimeUs, timeUs: BigInt(1000 * now) }, now);
            if (near.state === 'standby' && near.pingedAtMs > near.heardAtMs) ready(near);
          });
        }
        return near.state;
        """;
    assertThat(run(PLAYING + script, 0)).isEqualTo("asked");
  }

  @Test
  void aPausedPageLeavesItsSiteToAnotherPausedOneUntilItNeedsIt() {
    String script =
        """
        failover.content = true;
        failover.goodbye(home, { reason: 'idle', counter: 2 ** 40, cause: '' }, now);
        run(20_000);
        const meanwhile = dialed.length;
        failover.content = false;
        run(10);
        return [meanwhile, dialed.length > meanwhile];
        """;
    assertThat(run(PLAYING + script, 0)).isEqualTo(List.of(2L, true));
  }

  @ParameterizedTest
  @ValueSource(ints = {2_790, 2_800})
  void aPageWithoutRegistrarsGivesWayOnlyOnceItIsNoLongerNew(int cutOffMs) {
    String script =
        """
        failover.rivalry.stands('cut-off', now - arguments[0]);
        failover.rivalry.stands('cut-off', now);
        failover.goodbye(home, { reason: 'superseded', counter: 2 ** 40, cause: '' }, now);
        return failover.verdict !== undefined;
        """;
    assertThat(run(PLAYING + script, cutOffMs)).isEqualTo(cutOffMs == 2_800);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, -1})
  void aPageWithoutRegistrarsGivesWayToAHigherRivalAtAnotherSite(int by) {
    String script =
        """
        failover.rivalry.stands('seated', now);
        home.cutOffSinceMs = now;
        run(900, () => hear(home));
        failover.goodbye(near, { reason: 'superseded', counter: home.hello.counter + arguments[0], cause: '' }, now);
        return [near.isSpare, failover.verdict !== undefined];
        """;
    assertThat(run(PLAYING + script, by)).isEqualTo(List.of(false, by > 0));
  }

  @ParameterizedTest
  @CsvSource({"true, 700, loading", "true, 600, playing", "false, 700, playing"})
  void anOverdueStartAtASiteThatIsShortOfCpuWaitsForItsSecondSegment(
      boolean shortOfCpu, int firstAtMs, String state) {
    String script =
        """
        const [shortOfCpu, firstAtMs] = arguments[0];
        const buffer = { baseFrom: 0, moveTo() {} };
        const playhead = new (await import('./playhead.js')).Playhead(buffer, 0, 0);
        playhead.siteIsShortOfCpu = shortOfCpu;
        return [firstAtMs, firstAtMs + 20, firstAtMs + 40].map(nowMs => {
          playhead.advance(nowMs);
          buffer.baseFrom++;
          return playhead.state;
        });
        """;
    assertThat(run(script, List.of(shortOfCpu, firstAtMs)))
        .isEqualTo(List.of("loading", state, "playing"));
  }

  /** Chromium gives I444 for this stream, and the worker passes on 4:2:0. */
  @Test
  void aDecoderThatGivesNeitherI420NorNv12HasItsFramesShown() {
    String script =
        """
        const [side, config] = [32, { codec: 'vp09.01.10.08.03', optimizeForLatency: true }];
        const colorSpace = { matrix: 'bt709', primaries: 'bt709', transfer: 'bt709', fullRange: false };
        const pixels = Uint8Array.from({ length: 3 * side * side }, (_, at) => [120, 90, 170][Math.floor(at / side / side)]);
        const chunk = await new Promise((output, error) => {
          const encoder = new VideoEncoder({ output, error });
          encoder.configure({ ...config, width: side, height: side });
          encoder.encode(new VideoFrame(pixels, { format: 'I444', codedWidth: side, codedHeight: side, timestamp: 0, colorSpace }));
          encoder.flush();
        });
        const bytes = new Uint8Array(4 + chunk.byteLength);
        new DataView(bytes.buffer).setUint32(0, chunk.byteLength);
        chunk.copyTo(bytes.subarray(4));
        const worker = new Worker('video/worker.js', { type: 'module' });
        worker.postMessage({ config: { ...config, colorSpace }, format: { frameRate: 1, widths: [192, 192] }, due: 0, shown: 0, shares: [], news: [{ segment: 0, part: -1, side: 0, bytes }], spent: [] });
        const { frame, error } = await new Promise(heard => { worker.onmessage = ({ data }) => heard(data); });
        worker.terminate();
        return error ?? [frame.planes.length, Math.max(...frame.planes.map((it, at) => Math.abs(it - (at < 1024 ? 120 : at < 1280 ? 90 : 170)))) <= 3];
        """;
    assertThat(run(script, 0)).isEqualTo(List.of(1_536L, true));
  }

  /** Red is at the top left, and then come green, blue and white. The figures are BT.709's. */
  @ParameterizedTest
  @ValueSource(strings = {"BGRX", "BGRA", "RGBX", "RGBA"})
  void framesInRgbBecomePlanes(String format) {
    String script =
        """
        const { copyPlanes } = await import('./video/planes.js');
        const colors = [[255, 0, 0], [0, 255, 0], [0, 0, 255], [255, 255, 255]].map(it => [...(arguments[0][0] === 'B' ? it.reverse() : it), 255]);
        const pixels = Uint8Array.from([0, 0, 1, 1, 0, 0, 1, 1, 2, 2, 3, 3, 2, 2, 3, 3].flatMap(it => colors[it]));
        const planes = new Uint8Array(24);
        await copyPlanes(new VideoFrame(pixels, { format: arguments[0], codedWidth: 4, codedHeight: 4, timestamp: 0 }), planes);
        return planes.join(' ');
        """;
    assertThat(run(script, format))
        .isEqualTo(
            "63 63 173 173 63 63 173 173 32 32 235 235 32 32 235 235 102 42 240 128 240 26 118 128");
  }

  @Test
  void aRateThatWasOnlyProbedJustifiesNoSecondCopy() {
    String script =
        """
        const { Burst, LinkMeter } = await import('./meter.js');
        const { Deadline } = await import('./failover/deadline.js');
        const meter = new LinkMeter();
        meter.message(new Burst(0), 150_000, true, true, 535);
        for (let atMs = 600; atMs < 30_000; atMs += 50) meter.message(new Burst(atMs), 12_000, true, true, atMs);
        return [meter.rate > 2.5e6, new Deadline(meter, { segmentBytes: 160_000 }, 0).linkCarriesTwo];
        """;
    assertThat(run(script, 0)).isEqualTo(List.of(true, false));
  }

  private static @Nullable Object run(String script, Object argument) {
    return page.run(script, argument);
  }
}
