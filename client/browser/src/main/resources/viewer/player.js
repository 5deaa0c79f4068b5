import { PartialBase } from './assembly.js';
import { Bidder } from './bidder.js';
import { MediaBuffer } from './buffer.js';
import { toBase64Url } from './bytes.js';
import { Connection } from './connection.js';
import { Dialer } from './dialer.js';
import { encodeHeldTiles, encodeHello } from './encode.js';
import { ViewerError } from './error.js';
import { Reporter } from './experience.js';
import { Deadline } from './failover/deadline.js';
import { Failover } from './failover/failover.js';
import { uploadLast } from './last-upload.js';
import { LinkMeter } from './meter.js';
import { Playhead, SEGMENT_MS } from './playhead.js';
import { Predictor } from './predict/predictor.js';
import { Receiver } from './receiver.js';
import { ShowingClock } from './showing.js';
import { Trace } from './trace.js';

/** @import { Opening } from './connection.js' */
/** @import { Viewing } from './memory.js' */
/** @import { Lens, Pose } from './sphere.js' */

/** After a longer gap between ticks, the page was held up, and what the sites have said meanwhile may be unread. */
const HELD_UP_MS = 300;

/** Several ticks have been missed. A hidden page's timers may fire only once a minute, but its sockets are not held back. */
const ASLEEP_MS = 100;

/** What a site has said or done explains a wait for this long. */
const EXPLAINS_MS = 5000;

/** One sitting: it joins the parts, and knows nothing of the page. */
export class Player {
  buffer = new MediaBuffer();
  partial = new PartialBase(this.buffer);
  meter = new LinkMeter();
  predictor = new Predictor();
  bidder = new Bidder(this.meter, this.predictor);
  #dialer = new Dialer();
  #abilities;
  #tickedAtMs;
  #skipped = false;
  #rested = false;

  /** As it was when the last frame was drawn. @type {Pose} */
  #gaze;

  /** @param {Viewing} viewing @param {number} nowMs */
  constructor({ show, twin, pass, sites, refuges = [], heardOf, lastSite = '', unsaved, inShowing, routed, positionMs, paused = false, gaze }, nowMs) {
    this.#gaze = gaze;
    this.#tickedAtMs = nowMs;
    this.trace = new Trace(unsaved);
    this.playhead = new Playhead(this.buffer, positionMs, nowMs);
    this.playhead.paused = paused;
    this.playhead.startUntold = this.playhead.unsteered = inShowing ?? false;
    this.#abilities = [...(inShowing ? ['showing'] : []), ...(routed ? ['routed'] : [])];
    this.showing = new ShowingClock(this.playhead);
    this.deadline = new Deadline(this.meter, this.partial, nowMs);
    this.failover = new Failover(sites, this, this.deadline, refuges);
    for (const address of heardOf) this.failover.sites.knows(address);
    this.failover.sites.returnTo(lastSite);
    this.receiver = new Receiver(this, { show, twin }, pass);
    this.reporter = new Reporter(this, nowMs);
  }

  /** Why play has stopped for good. */
  get failure() {
    const { verdict } = this.failover;
    return verdict?.kind === 'unknown-show' && this.receiver.playsTwin ? new ViewerError('av1-withdrawn', verdict.message) : verdict;
  }

  /** @param {number} nowMs */
  isInLobby(nowMs) {
    return !this.failure && this.receiver.title !== '' && this.showing.positionMs(nowMs) < 0;
  }

  /** What a later sitting needs to go on from here. After the end, it begins again. */
  get progress() {
    const { state, positionMs, paused } = this.playhead;
    return {
      pass: this.receiver.pass,
      heardOf: this.failover.sites.addresses,
      lastSite: this.failover.playing?.address ?? '',
      unsaved: this.trace.unsaved,
      positionMs: state === 'ended' ? 0 : Math.floor(positionMs),
      paused,
    };
  }

  /** The likeliest reason that base layer is missing. @param {boolean} online @param {number} nowMs */
  whyWaiting(online, nowMs) {
    const { setback } = this.receiver;
    const serving = this.failover.serving(nowMs);
    const slowed = serving.find(it => it.pace.slowness !== 'NONE');
    if (!online) return new ViewerError('offline', 'The device has no network.');
    if (slowed) return new ViewerError('site-slow', `${slowed.site} ${slowed.pace.slowness === 'NO_SOURCE' ? 'cannot reach the origins' : slowed.pace.slowness === 'SHORT_OF_CPU' ? 'is short of CPU' : 'waits for busy origins'}.`);
    const waitedAt = this.failover.connections.all.find(it => it.state === 'asked' && !it.media && !this.deadline.isSilent(it));
    if (setback && nowMs - setback.atMs < EXPLAINS_MS) return setback.error;
    if (serving.length > 0) return new ViewerError('slow', `The base layer from ${serving[0].site} is late.`);
    if (waitedAt) return new ViewerError('site-slow', `${waitedAt.address} does not have the show yet.`);
    // A page is not told why a connection failed.
    return new ViewerError('unreachable', 'No site answers. A certificate that this browser does not trust looks the same.');
  }

  /** @param {ViewerError | undefined} reason why play must stop for good, if it must */
  stop(reason) {
    this.failover.verdict ??= reason;
  }

  /** Poses come with frames. Read on a timer of another period, a steady turn would seem to jerk. @param {Pose} gaze @param {Lens} lens @param {number} nowMs */
  observe(gaze, lens, nowMs) {
    this.#gaze = gaze;
    this.playhead.advance(nowMs);
    this.predictor.observe(gaze, lens, this.playhead.positionMs, nowMs);
  }

  /** @param {number} nowMs */
  tick(nowMs) {
    const { playhead, trace, failover } = this;
    if (this.failure) {
      trace.cut();
      if (!playhead.stopped && failover.supersededAt) uploadLast(trace, [failover.supersededAt, ...failover.sites.addresses], this.receiver.pass, this.#codecs);
      playhead.stopped = true;
      return failover.connections.close(...failover.connections.all);
    }
    playhead.siteIsShortOfCpu = failover.playing?.isStrained ?? false;
    playhead.paused &&= !this.isInLobby(nowMs); // The show starts for everybody.
    playhead.advance(nowMs);
    const jump = this.showing.steer(nowMs);
    if (jump) {
      playhead.jump(jump.toMs, jump.atMs);
      this.#moved(nowMs);
    }
    if (this.#rested && !playhead.resting) failover.rivalry.resumed();
    this.#rested = playhead.resting;
    if (playhead.state === 'playing') trace.record(playhead.positionMs, this.#gaze);
    else trace.cut();

    const complete = this.buffer.baseFrom * SEGMENT_MS >= playhead.durationMs;
    this.deadline.tick(complete ? Infinity : playhead.bufferedMs + Math.max(0, playhead.report(nowMs).waitMs), nowMs);
    this.#skipped = !this.#skipped && nowMs - this.#tickedAtMs > HELD_UP_MS && failover.playing !== undefined;
    this.#tickedAtMs = nowMs;
    if (!this.#skipped) this.#choose(nowMs);
    for (const connection of failover.connections.all.filter(it => it.media)) {
      connection.delivered ||= complete;
      if (connection === failover.playing) {
        this.bidder.bidIfDue(connection, playhead, this.#gaze, nowMs);
        trace.upload(connection, nowMs);
      } else {
        this.bidder.wantIfDue(connection, playhead, nowMs);
      }
    }
    this.reporter.tick(this.#gaze, nowMs);
    failover.content = playhead.resting && (complete || playhead.bufferedMs > 0) && trace.isSaved;
    if (!this.#skipped) failover.search(nowMs);
  }

  /** @param {number} positionMs @param {number} nowMs */
  seek(positionMs, nowMs) {
    if (this.showing.leads(nowMs)) return;
    this.playhead.seek(positionMs, nowMs);
    this.#moved(nowMs);
  }

  /** @param {number} nowMs */
  #moved(nowMs) {
    this.trace.cut();
    this.deadline.sought(nowMs);
    this.failover.rivalry.displaced = false;
  }

  /** @param {number} counter @param {number} need @param {string[]} can @returns {Opening} */
  hello(counter, need, can) {
    const playhead = this.playhead.report(performance.now());
    return { counter, need, can: [...can, ...this.#abilities, 'report', 'wait', 'refuges', 'queue', 'crowded', 'padding'], playhead, bytes: encodeHello(counter, need, playhead, this.meter.report(this.partial.heldBytes)) };
  }

  /** @param {string} address @param {Opening} hello @returns {Connection} */
  dial(address, hello) {
    const connection = new Connection(address, hello, performance.now());
    const { signal } = connection;
    const ended = () => {
      if (connection.closed) return;
      this.failover.failed(connection, performance.now());
      this.tick(performance.now());
    };
    const heard = (/** @type {MessageEvent} */ { data }) => {
      const nowMs = performance.now();
      if (this.receiver.take(connection, new Uint8Array(data), nowMs) || nowMs - this.#tickedAtMs >= ASLEEP_MS) this.tick(performance.now());
    };
    const can = [...hello.can, ...this.#codecs].join();
    const query = new URLSearchParams({ ticket: this.receiver.pass, hello: toBase64Url(hello.bytes), can });
    this.#dialer.open(new URL(`/v1/play?${query}`, address), signal).then(socket => {
      connection.socket = socket;
      socket.addEventListener('message', heard, { signal });
      socket.addEventListener('close', ended);
    }, ended);
    return connection;
  }

  get #codecs() {
    return this.receiver.prefersAv1 ? ['av1'] : [];
  }

  /** @param {number} nowMs */
  #choose(nowMs) {
    const { moves } = this.failover;
    this.failover.choose(nowMs);
    const { playing } = this.failover;
    if (!playing || this.failover.moves === moves) return;
    if (playing.invited) playing.send(encodeHeldTiles(this.playhead.segment, segment => this.buffer.levels(segment)));
  }
}
