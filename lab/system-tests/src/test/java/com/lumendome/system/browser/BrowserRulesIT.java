package com.lumendome.system.browser;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Parts of the browser viewer by themselves, in Chromium, with no site. */
class BrowserRulesIT {
  @AutoClose private static IdleViewerPage page;

  @BeforeAll
  static void start(@TempDir Path folder) throws IOException {
    page = new IdleViewerPage(folder);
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
        const tab = { get() {}, set() {} };
        const visit = () => recall(undefined, tab);
        const { pass, positionMs } = visit();
        remember(visit(), tab);
        const kept = visit().unsaved.sort();
        (await import('./unsaved.js')).dropChunk(visit(), 'first');
        const left = visit().unsaved;
        localStorage.clear();
        return [pass, positionMs, kept, left];
        """;
    assertThat(run(script, 0))
        .isEqualTo(List.of("pass-b", 2000L, List.of("first", "second"), List.of("second")));
  }

  @Test
  void aPlaceBelongsToThePartOfTheShowThatWasPlayed() {
    String script =
        """
        const { recall, remember } = await import('./memory.js');
        const tab = { get() {}, set() {} };
        const visit = (ticket, fromS, untilS) => recall({ ticket, viewer: 'ann', show: 'x', sites: [], fromS, untilS }, tab);
        remember(visit('whole', 0, 0), tab)({ positionMs: 102000 });
        remember(visit('preview', 0, 30), tab)({ positionMs: 12000 });
        const places = [visit('whole', 0, 0), visit('new', 0, 0), visit('new', 0, 30), visit('new', 100, 200)].map(it => it.positionMs);
        localStorage.clear();
        return places;
        """;
    assertThat(run(script, 0)).isEqualTo(List.of(102_000L, 102_000L, 12_000L, 0L));
  }

  /** Safari's usual session for Web Audio is muted by the ring switch. */
  @Test
  void theSoundAsksForAPlaybackSessionUnlessTheHostHasChosenOne() {
    String script =
        """
        const { Speaker } = await import('./video/speaker.js');
        return ['auto', 'ambient'].map(type => {
          Object.defineProperty(navigator, 'audioSession', { value: { type }, configurable: true });
          new Speaker().context.close();
          return navigator.audioSession.type;
        });
        """;
    assertThat(run(script, 0)).isEqualTo(List.of("playback", "ambient"));
  }

  @Test
  void aViewerWhoIsRefusedAPlaceBeforeAShowingIsToldSoAtOnce() {
    String script =
        """
        const { Status } = await import('./ui/status.js');
        const player = { isInLobby: true, isServed: false, playhead: {}, status: {}, whyWaiting: () => ({ kind: 'full' }) };
        let said;
        const messages = { showLobby: (title, leftMs, trouble) => { said = trouble?.kind ?? 'in the lobby'; }, showNotice() {} };
        new Status({ root: document.createElement('p'), fill() {} }, messages, player, {}).show('', performance.now());
        return said;
        """;
    assertThat(run(script, 0)).isEqualTo("full");
  }

  @Test
  void aListWithNothingChosenSaysWhatItIsFor() {
    String script =
        """
        const row = document.createElement('div');
        const choices = new (await import('./ui/choices.js')).Choices({ byId: () => row, say: () => 'Song' });
        let chosen;
        choices.add(() => ({ word: 'song', options: ['1. Oslo', '2. Bergen'], chosen }));
        return [-1, 0, -1].map(it => {
          chosen = it;
          choices.show();
          return row.firstChild.selectedOptions[0]?.text ?? '';
        });
        """;
    assertThat(run(script, 0)).isEqualTo(List.of("Song", "1. Oslo", "Song"));
  }

  /** The element has never loaded, so it waits, as it does when its segments are refused. */
  @Test
  void aPlainStreamThatWaitsAsksOfItsTicketBeforeTheWaitIsExplained() {
    String script =
        """
        const [{ PlainStream }, { refusal }, { EXPLAIN_WAIT_MS }] = await Promise.all(['./plain/stream.js', './error.js', './ui/status.js'].map(it => import(it)));
        let cause = new Error('no answer');
        const stream = new PlainStream({ ofCamera: async () => { throw cause; } }, { positionMs: 0 }, { camera: 0, paused: false });
        const turn = () => new Promise(wake => setTimeout(wake));
        const beganMs = performance.now();
        await turn();
        cause = refusal('bad-ticket', 'refunded');
        stream.tick(beganMs + EXPLAIN_WAIT_MS - 1);
        await turn();
        return stream.failure === cause;
        """;
    assertThat(run(script, 0)).isEqualTo(true);
  }

  /** Firefox connects one socket to an address at a time, whatever the name and the port. */
  @Test
  void aSocketThatWaitsBehindAStuckOneHasThatClosedIfItsOwnSiteAnswers() {
    String script =
        """
        const real = { WebSocket, fetch };
        window.WebSocket = class extends EventTarget {
          static CONNECTING = 0;
          readyState = 0;
          close() { this.readyState = 3; this.dispatchEvent(new Event('close')); }
        };
        window.fetch = address => new Promise(answer => address.includes('well') && answer({ status: 400 }));
        const dialer = new (await import('./dialer.js')).Dialer();
        const dial = host => dialer.open(new URL(`wss://${host}/v1/play`), new AbortController().signal);
        const sockets = [await dial('hung.test:1'), await dial('well.test:2'), await dial('hung.test:3')];
        await new Promise(closed => sockets[0].addEventListener('close', closed));
        Object.assign(window, real);
        return sockets.map(it => it.readyState);
        """;
    assertThat(run(script, 0)).isEqualTo(List.of(3L, 0L, 0L));
  }

  @Test
  void aLongUnsavedTraceIsNoPartOfWhatIsSavedEverySecond() {
    String script =
        """
        const [{ Trace }, { keptChunks }] = [await import('./trace.js'), await import('./unsaved.js')];
        const owner = { viewer: 'ann', show: 'x' };
        const trace = new Trace('ann', ['x']);
        for (let n = 0; n < 200; n++) trace.queued(String(n), 0, Uint8Array.of(n));
        trace.settled('7', true);
        const counts = [keptChunks(owner).length, trace.unstored.length];
        localStorage.clear();
        return counts;
        """;
    assertThat(run(script, 0)).isEqualTo(List.of(199L, 0L));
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
        worker.postMessage({ config: { ...config, colorSpace }, format: { line: 'video1 1 none 192,192,192,192,192,192 1,1,1,1,1,1 1' }, due: 0, shown: 0, shares: new Float32Array(72), news: [{ segment: 0, part: -1, level: 0, bytes }], spent: [] });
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

  private static @Nullable Object run(String script, Object argument) {
    return page.run(script, argument);
  }
}
