import { decode } from './decode.js';
import { BUFFER_SEGMENTS, SPARE_SEGMENTS } from './encode.js';
import { refusal, ViewerError } from './error.js';
import { MediaChecker } from './media.js';
import { SEGMENT_MS } from './playhead.js';
import { checkedManifest } from './proofs.js';

/** @import { Bytes } from './bytes.js' */
/** @import { Connection } from './connection.js' */
/** @import { Message, SiteMessage } from './decode.js' */
/** @import { Player } from './player.js' */

/** Hands each message from a site to the part of the player that it concerns. */
export class Receiver {
  title = '';
  renewals = 0;

  /** A synthetic show has none. @type {import('./video/format.js').VideoFormat | undefined} */
  video;

  /** What a site last said or did that may explain a wait. @type {{error: ViewerError, atMs: number} | undefined} */
  setback;

  /** @type {ViewerError | undefined} the last false thing that a site sent */
  trouble;
  #player;
  #show;
  #twin;

  /** @param {Player} player @param {{show: string, twin?: string}} ids the twin is in AV1, and is preferred @param {string} pass the ticket, until a site renews it */
  constructor(player, { show, twin }, pass) {
    this.#twin = twin;
    this.#player = player;
    this.#show = show;
    this.pass = pass;
  }

  /** Once it has begun, it keeps to one of its ticket's two shows. */
  get prefersAv1() {
    return this.#twin !== undefined && this.video?.codec !== 'H.264';
  }

  /** Whether it has begun in AV1, with a ticket that is good for H.264 too. */
  get playsTwin() {
    return this.prefersAv1 && this.video !== undefined;
  }

  /** Returns whether the message may call for a decision at once. @param {Connection} from @param {Bytes} bytes @param {number} nowMs */
  take(from, bytes, nowMs) {
    from.received += bytes.length;
    try {
      const message = decode(bytes);
      from.heard(message, nowMs);
      return this.#dispatch(from, message, bytes.length, nowMs);
    } catch (error) {
      this.#distrust(from, error);
      return true;
    }
  }

  /** @param {Connection} from @param {SiteMessage} message @param {number} size @param {number} nowMs */
  #dispatch(from, message, size, nowMs) {
    const { failover, deadline } = this.#player;
    switch (message.type) {
      case 'neighbors':
      case 'refuges':
        failover.learn(from, message);
        return false;
      case 'your-turn':
        failover.sites.called(from.address);
        return true;
      case 'renewed':
        this.pass = message.ticket;
        this.renewals++;
        return false;
      case 'showing-start':
        this.#player.showing.take(from, failover.playing, message, nowMs);
        return true;
      case 'move-to':
        failover.moveTo(from, message.address, nowMs);
        return true;
      case 'pace':
        failover.paced(from, message, nowMs);
        return true;
      case 'ready':
        failover.ready(from, message, nowMs);
        return true;
      case 'goodbye':
        if (message.reason === 'full') this.setback = { error: new ViewerError('full', message.cause), atMs: nowMs };
        if (message.reason === 'bad-ticket') this.setback = { error: refusal(message.reason, message.cause), atMs: nowMs };
        if (message.reason === 'bad-ticket' && message.counter > 0 && !this.title) this.#player.playhead.opensAt(nowMs + message.counter);
        failover.goodbye(from, message, nowMs);
        return true;
      case 'report-taken':
        if (from.media) this.#stream(from, from.media, message, size, nowMs);
        this.#player.reporter.take(from, message);
        return false;
      case 'welcome':
        if (!from.media && failover.welcomed(from, nowMs)) this.#welcome(from, message);
        return true;
      default:
        if (message.type === 'beat') this.#player.showing.take(from, failover.playing, message, nowMs);
        if (from.media) this.#stream(from, from.media, message, size, nowMs);
        else if (message.type === 'base' || message.type === 'tile') deadline.linkBusy(nowMs);
        return message.type === 'base' && from !== failover.playing;
    }
  }

  /** No media counts until the manifest has passed its check. @param {Connection} from @param {Message<'welcome'>} welcome */
  #welcome(from, { site, manifest }) {
    const { playhead, buffer, partial } = this.#player;
    const checked = checkedManifest(manifest, [this.#show, this.#twin]).then(it => {
      this.video ??= it.video;
      if (this.video?.codec === it.video?.codec) return it;
      const cause = 'the show is no longer there in this codec; open it again';
      if (!from.closed) this.#player.failover.goodbye(from, { type: 'goodbye', reason: 'unknown-show', counter: 0, cause }, performance.now());
      throw refusal('unknown-show', cause);
    });
    from.site = site;
    from.media = new MediaChecker(checked, buffer, partial);
    // A site sends a segment even to a full buffer, if it fits in the spare ones.
    const { positionMs, baseFrom } = from.hello.playhead;
    from.delivered = baseFrom >= Math.floor(positionMs / SEGMENT_MS) + BUFFER_SEGMENTS + SPARE_SEGMENTS;
    this.#whenChecked(from, checked, ({ title, segments }) => {
      this.title = title;
      playhead.durationMs = segments * SEGMENT_MS;
    });
  }

  /** @param {Connection} from @param {MediaChecker} media @param {SiteMessage} message @param {number} size @param {number} nowMs */
  #stream(from, media, message, size, nowMs) {
    const { failover, meter, buffer, playhead, trace } = this.#player;
    const playing = from === failover.playing;
    meter.message(from.burst, size, message.type === 'base' || message.type === 'tile', from.address.startsWith('wss'), nowMs);
    switch (message.type) {
      case 'beat': {
        const roundTripMs = from.beat(message, nowMs);
        if (playing && roundTripMs !== undefined) meter.roundTrip(roundTripMs);
        if (playing) failover.rivalry.stands(message.standing, nowMs);
        return;
      }
      case 'head':
        from.sentBaseTo = message.segment + 1;
        return media.head(message);
      case 'base':
        from.delivered = true;
        if (message.segment <= buffer.awaitedBase) failover.fed(from, nowMs);
        return this.#whenChecked(from, media.base(message), sound => sound || playhead.epoch++); // The sites then send it whole.
      case 'tile':
        return this.#whenChecked(from, media.tile(message), sound => sound || from.badTiles++);
      case 'crowd-map':
        return this.#player.predictor.crowdMap(message.segment, message.bytes);
      case 'psnrs':
        return this.#player.reporter.take(from, message);
      case 'receipt':
        return trace.settle(message, nowMs);
    }
  }

  /** @template T @param {Connection} from @param {Promise<T>} check @param {(result: T) => unknown} use */
  #whenChecked(from, check, use) {
    check.then(use, error => this.#distrust(from, error));
  }

  /** @param {Connection} from @param {unknown} cause */
  #distrust(from, cause) {
    const { failover, partial } = this.#player;
    partial.forget(); // What was in hand may have been the cause, and must not fail the next site.
    const error = cause instanceof ViewerError ? cause : new ViewerError('bad-site', String(cause));
    if (error.kind === 'unsupported') failover.verdict = error;
    this.trouble = error;
    this.setback = { error, atMs: performance.now() };
    if (!from.closed) failover.failed(from, performance.now());
  }
}
