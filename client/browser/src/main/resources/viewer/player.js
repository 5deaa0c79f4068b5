import { MediaBuffer } from './buffer.js';
import { signed, unsigned } from './bytes.js';
import { WebPlayer } from './core.js';
import { refusal, ViewerError } from './error.js';
import { PlainStream } from './plain/stream.js';
import { Playhead } from './playhead.js';
import { Sockets } from './sockets.js';
import { Trace } from './trace.js';

/** @import { Bytes } from './bytes.js' */
/** @import { WebHost } from './core.js' */
/** @import { Viewing } from './memory.js' */
/** @import { Notes } from './notes.js' */
/** @import { Lens, Pose } from './sphere.js' */
/** @import { Decoders } from './video/decoders.js' */

/** After a longer gap between ticks, the page was held up, and what the sites have said meanwhile may be unread. */
const HELD_UP_MS = 300;
/** Several ticks have been missed. A hidden page's timers may fire only once a minute, but its sockets are not held back. */
const ASLEEP_MS = 100;
/** What a site has said or done explains a wait for this long. */
const EXPLAINS_MS = 5000;
/** For so long, a page that has stopped by itself tries to send its last report and the rest of its trace. */
const LEAVING_MS = 5000;
const SLOWNESSES = { 'short-of-cpu': 'is short of CPU', 'no-source': 'cannot reach the origins', 'sources-crowded': 'waits for busy origins' };

/** What has come of one camera. A synthetic show has no video. @typedef {{camera: number, buffer: MediaBuffer, video?: import('./video/format.js').VideoFormat}} Reel */

/** One sitting. It gives the Java player its sockets and its time, and keeps what that has found for the page. */
export class Player {
  /** The one that the playhead goes by. @type {Reel} */
  shown = { camera: 0, buffer: new MediaBuffer() };
  /** The same, but during a switch. */
  fetched = this.shown;
  /** When a camera was last refused. */
  refusedAtMs = -Infinity;
  title = '';
  renewals = 0;
  hasLeft = false;
  /** Why play has stopped for good. @type {ViewerError | undefined} */
  failure;
  /** The last false thing that a site sent. @type {ViewerError | undefined} */
  trouble;
  /** What a site last said or did that may explain a wait. @type {{error: ViewerError, atMs: number} | undefined} */
  #setback;
  /** It has taken over, in a browser that cannot decode the tiles. @type {PlainStream | undefined} */
  plain;
  #notes;
  #closeAtMs = Infinity;
  #skipped = false;
  #askedCamera;
  #tickedAtMs;
  #pass;
  #core;

  /** @param {Viewing} viewing with no twins unless the device prefers them @param {Decoders} decoders @param {Notes} notes @param {boolean} unseen @param {number} nowMs */
  constructor({ viewer, show, twin = '', cameras = [], camera = 0, pass, sites, refuges = [], heardOf, lastSite = '', unsaved, inShowing = false, routed = false, fromS = 0, untilS = 0, positionMs, paused = false }, decoders, notes, unseen, nowMs) {
    this.#notes = notes;
    const sockets = new Sockets({
      heard: (socket, bytes) => {
        const atMs = performance.now();
        this.#core.receive(socket, bytes, atMs);
        if (atMs - this.#tickedAtMs >= ASLEEP_MS) this.tick(atMs);
      },
      ended: socket => this.#core.closed(socket, performance.now()),
    });
    const setup = { pass, show, twin, sites, refuges, heardOf, lastSite, inShowing, routed, positionMs, fromS, untilS, camera, cameras: cameras.flatMap(({ id, av1 = '' }) => [id, av1]) };
    this.cameras = 1 + cameras.length;
    this.playsPart = fromS > 0 || untilS > 0;
    this.#askedCamera = camera;
    this.#core = new WebPlayer(setup, this.#host(sockets, decoders, twin !== '', 1000 * untilS || Infinity), nowMs);
    this.#tickedAtMs = nowMs;
    this.#pass = pass;
    this.trace = new Trace(viewer, [show, ...cameras.map(({ id }) => id)]);
    this.trace.restore(unsaved, (chunk, of) => this.#core.restore(signed(chunk), of));
    this.playhead = new Playhead(this.#core, 1000 * fromS, nowMs);
    this.playhead.see(!unseen, nowMs);
    if (paused) this.playhead.pause(true, nowMs);
    this.tick(nowMs);
  }

  get status() {
    return this.playhead.status;
  }

  get chosenCamera() {
    return (this.plain ?? this.fetched).camera;
  }

  /** @param {number} camera */
  switchCamera(camera) {
    this.#askedCamera = camera;
    (this.plain ?? this.#core).switchCamera(camera, performance.now());
  }

  get isInLobby() {
    return !this.failure && this.status.untilStartMs > 0;
  }

  /** Whether some site has welcomed the player, and still speaks. */
  get isServed() {
    return this.status.holdup[0] === 'served';
  }

  /** What a later sitting needs to go on from here. After the end, it begins again. */
  get progress() {
    const { state, positionMs, paused } = this.playhead;
    const { pass, heardOf, address } = this.status;
    return { camera: this.chosenCamera, pass, heardOf, lastSite: address, unsaved: this.trace.unstored, positionMs: state === 'ended' ? 0 : Math.floor(positionMs), paused };
  }

  /** The likeliest reason that base layer is missing. @param {boolean} online @param {number} nowMs */
  whyWaiting(online, nowMs) {
    const [reached, site, slowness] = this.status.holdup;
    const setback = this.#setback && nowMs - this.#setback.atMs < EXPLAINS_MS ? this.#setback.error : undefined;
    if (!online && !setback) return new ViewerError('offline', 'The device has no network.');
    if (slowness !== 'none') return new ViewerError('site-slow', `${site} ${SLOWNESSES[slowness]}.`);
    if (setback) return setback;
    if (reached === 'served') return new ViewerError('slow', `The video from ${site} is late.`);
    if (reached === 'unwelcomed') return new ViewerError('site-slow', `${site} does not have the show yet.`);
    // A page is not told why a connection failed.
    return new ViewerError('unreachable', 'No site answers. A certificate that this browser does not trust looks the same.');
  }

  /** @param {ViewerError | undefined} reason why play must stop for good, if it must */
  stop(reason) {
    if (this.failure || !reason) return;
    this.failure = reason;
    this.#fallBack();
    if (this.failure) this.leave();
  }

  /** Sends the last report and the rest of the trace. It needs ticks until `hasLeft`. */
  leave() {
    if (this.#closeAtMs < Infinity) return;
    this.#closeAtMs = performance.now() + LEAVING_MS;
    this.#core.leave(performance.now());
    this.plain?.close();
  }

  /**
   * Poses come with frames. Read on a timer of another period, a steady turn would seem to jerk.
   * @param {Pose} gaze @param {Lens} lens @param {Bytes | undefined} drawnLevels of each tile, if anything is on screen @param {number} nowMs
   */
  observe(gaze, lens, drawnLevels, nowMs) {
    this.#turn(nowMs, () => this.#core.pose(gaze, lens, signed(drawnLevels ?? new Uint8Array()), nowMs));
  }

  /** @param {number} nowMs */
  tick(nowMs) {
    this.#turn(nowMs, () => this.#core.tick(nowMs));
    this.#fallBack();
    if (this.plain) this.#followPlain(this.plain, nowMs);
    if (this.playhead.paused && this.isInLobby) this.playhead.pause(false, nowMs); // The show starts for everybody.
    this.hasLeft = this.#closeAtMs < Infinity && (this.status.done || nowMs >= this.#closeAtMs);
    if (this.hasLeft) this.#core.close();
  }

  /** @param {number} count that the decoders can play at once */
  limitTiles(count) {
    this.#core.limitTiles(count);
  }

  /** The page may get no other turn. */
  prepareToEnd() {
    this.#core.prepareToEnd(performance.now());
  }

  /** Only a site can say whether the show has a plain rendition. If not, the failure comes back. */
  #fallBack() {
    const { failure, playhead } = this;
    if (failure?.kind !== 'no-codec' || this.plain || this.#closeAtMs < Infinity || !PlainStream.isSupported) return;
    // A player that could decode nothing has given up the viewer's camera for the first.
    const camera = this.shown.video ? this.chosenCamera : this.#askedCamera;
    this.plain = new PlainStream(this.#notes, this.status, { camera, paused: playhead.paused }, failure);
    this.prepareToEnd();
    this.#core.close();
    this.failure = undefined;
    playhead.core = this.plain;
    playhead.see(!playhead.unseen, performance.now());
  }

  /** @param {PlainStream} plain @param {number} nowMs */
  #followPlain(plain, nowMs) {
    plain.tick(nowMs);
    this.failure ??= plain.failure;
    this.refusedAtMs = plain.refusedAtMs;
    if (plain.untilMs === Infinity) return;
    this.title ||= this.#notes.title ?? '';
    Object.assign(this.playhead, { fromMs: plain.fromMs, durationMs: plain.untilMs });
  }

  /** @param {number} nowMs @param {() => void} decide */
  #turn(nowMs, decide) {
    this.#skipped = !this.#skipped && nowMs - this.#tickedAtMs > HELD_UP_MS && this.status.site !== '' && !this.playhead.unseen;
    this.#tickedAtMs = nowMs;
    if (!this.#skipped) decide();
    this.playhead.advance(nowMs);
    for (const { buffer, video } of [this.shown, this.fetched]) buffer.moveTo(this.playhead.segment, video?.baseGop);
    if (this.status.pass !== this.#pass) this.renewals++;
    this.#pass = this.status.pass;
  }

  /** @param {Sockets} sockets @param {Decoders} decoders @param {boolean} prefersAv1 @param {number} untilMs @returns {WebHost} */
  #host(sockets, decoders, prefersAv1, untilMs) {
    const setBack = (/** @type {ViewerError} */ error) => {
      this.#setback = { error, atMs: performance.now() };
    };
    return {
      dial: (socket, address, ticket, target) => sockets.dial(socket, address, ticket, target),
      send: (socket, message) => sockets.send(socket, unsigned(message)),
      hangUp: socket => sockets.close(socket),
      whyUndecodable: video => decoders.whyNot(video),
      welcomed: (title, durationMs, video) => {
        if (!this.title || this.fetched.camera === 0) this.title = title;
        this.playhead.durationMs = Math.min(durationMs, untilMs);
        this.fetched.video ??= video ?? undefined;
      },
      fetching: camera => {
        this.fetched = camera === this.shown.camera ? this.shown : { camera, buffer: new MediaBuffer() };
      },
      showing: () => {
        this.shown = this.fetched;
      },
      cameraRefused: () => {
        this.refusedAtMs = performance.now();
      },
      baseReady: (segment, bytes) => this.fetched.buffer.addBase(segment, unsigned(bytes)),
      tileReady: (segment, tile, level, bytes) => this.fetched.buffer.addTile(segment, tile, level, unsigned(bytes)),
      dismissed: (reason, cause) => (reason === 'full' || reason === 'bad-ticket') && setBack(refusal(reason, cause)),
      distrusted: (kind, cause) => {
        // Only a newer release can have made a show whose manifest or video is not known.
        this.trouble = new ViewerError(/is not known/.test(cause) ? 'unsupported' : kind, cause);
        setBack(this.trouble);
      },
      chunkQueued: (key, camera, bytes) => this.trace.queued(key, camera, unsigned(bytes)),
      chunkSettled: (key, saved) => this.trace.settled(key, saved),
      failed: (reason, cause) => {
        if (reason === 'superseded') this.failure = new ViewerError('watching-elsewhere', cause);
        else if (reason === 'unsupported-codec') this.failure = new ViewerError('no-codec', cause);
        else if (reason === 'unknown-show' && prefersAv1 && this.fetched.video?.codec === 'AV1') this.failure = new ViewerError('av1-withdrawn', cause);
        else this.failure = refusal(reason, cause);
      },
    };
  }
}
