import { MOST_GAP_MS } from './bidder.js';
import { encodeBid } from './encode.js';
import { Burst } from './meter.js';

/** @import { Bytes } from './bytes.js' */
/** @import { Message, SiteMessage } from './decode.js' */
/** @import { Bid, PlayheadReport } from './encode.js' */
/** @import { MediaChecker } from './media.js' */
/** @import { LinkMeter } from './meter.js' */
/** @typedef {{counter: number, need: number, can: string[], playhead: PlayheadReport, bytes: Bytes}} Opening a hello */

const BIDS_REMEMBERED = 64;

const USUAL_BEAT_MS = 200;

/** With the usual beat this makes 350 ms, which is as long as neighbors take to miss a site. */
const SILENT_BEATS = 1.75;

/** What the player knows of one WebSocket to one site. */
export class Connection {
  /** Only `Connections` changes it. @type {'dialing' | 'standby' | 'asked' | 'resting'} */
  state = 'dialing';

  /** The site's id; empty until it has said. */
  site = '';

  /** @type {Omit<Message<'pace'>, 'type'>} */
  pace = { slowness: 'NONE', calmBidMs: 0, beatMs: USUAL_BEAT_MS };

  /** @type {string[]} addresses */
  neighbors = [];

  /** @type {string[]} addresses */
  refuges = [];

  /** Of a standby: the ids of the sites that it hears from. @type {string[]} */
  hears = [];

  /** And of those that it once heard from. @type {string[]} */
  lost = [];

  /** Present once the site has welcomed the latest ask. @type {MediaChecker | undefined} */
  media;

  /** Whether it has answered that ask with base layer, or the player could use none. */
  delivered = false;

  /** Whether that ask took the place of the connection that played at the same site. */
  rejoins = false;

  /** When it last came a step nearer to the base layer that the player needs next, and when it last sent a piece of that. */
  progressAtMs = 0;
  fedAtMs = -Infinity;

  /** When a standby last brought the news that it has lost this site. */
  missedAtMs = -Infinity;
  pingedAtMs = -Infinity;
  helloAtMs = 0;
  burst = new Burst(0);

  /** The playhead that it was last told without a bid. */
  told = { epoch: 0, baseFrom: 0, atMs: 0 };

  /** The segment after the last that it has begun to send. */
  sentBaseTo = 0;
  received = 0;
  badTiles = 0;
  leaving = false;
  cutOffSinceMs = Infinity;

  /** @type {WebSocket | undefined} */
  socket;
  #closer = new AbortController();
  #bids = 0;

  /** Whether its last beat showed that the player's bids no longer reach it. */
  #deaf = false;

  /** @type {number[]} by bid number, in a ring */
  #sentAtMs = [];

  /** @param {string} address @param {Opening} hello @param {number} nowMs */
  constructor(address, hello, nowMs) {
    this.address = address;
    this.hello = hello;
    this.heardAtMs = nowMs;
    this.greeted(hello, nowMs);
  }

  /** It is aborted when the player closes the connection. */
  get signal() {
    return this.#closer.signal;
  }

  get closed() {
    return this.signal.aborted;
  }

  /** Whether the site has been asked for base layer, or will be when the dial reaches it. */
  get asks() {
    return this.state === 'asked' || (this.state === 'dialing' && !this.hello.can.includes('standby'));
  }

  /** Whether it was dialed only to be at hand. */
  get isSpare() {
    return this.hello.counter === 0;
  }

  /** Whether the player came here because another site asked it to. */
  get invited() {
    return this.hello.can.includes('invited');
  }

  get silentFromMs() {
    return this.heardAtMs + SILENT_BEATS * this.pace.beatMs;
  }

  /** Whether it has lately been short of CPU, and so may be late with its neighbors too. */
  get isStrained() {
    return this.pace.beatMs > USUAL_BEAT_MS;
  }

  /**
   * Whether this standby would hear from that site if it were well, and does not.
   * Once it has been asked it says no more, so its word holds only for the present silence.
   * @param {Connection} other
   */
  hasLost(other) {
    const speaks = this.state === 'standby' || (this.helloAtMs > other.heardAtMs && this.hears.length > 0);
    return speaks && !this.hears.includes(other.site) && (this.lost.includes(other.site) || [...other.neighbors, ...other.refuges].includes(this.address));
  }

  /** Forgets what came of the last ask. @param {Opening} hello @param {number} nowMs */
  greeted(hello, nowMs) {
    this.hello = hello;
    this.told = { ...hello.playhead, atMs: nowMs };
    this.helloAtMs = this.progressAtMs = nowMs;
    this.delivered = this.leaving = this.#deaf = false;
    this.badTiles = 0;
    this.cutOffSinceMs = Infinity;
  }

  /** A site that does not hear will soon stop sending base layer, so it counts as silent. @param {SiteMessage} message @param {number} nowMs */
  heard(message, nowMs) {
    if (message.type === 'beat') {
      const { echo, timeUs, echoTimeUs } = message;
      const missed = echo > 0 && echo < this.#bids && (this.#bids - echo > BIDS_REMEMBERED || nowMs - this.#sentAtMs[(echo + 1) % BIDS_REMEMBERED] >= MOST_GAP_MS);
      this.#deaf = missed && !this.isStrained && Number(timeUs - echoTimeUs) / 1000 >= 2 * MOST_GAP_MS;
    }
    if (!this.#deaf || this.state !== 'asked') this.heardAtMs = nowMs;
  }

  /** @param {Bid} bid @param {LinkMeter} meter @param {number} nowMs */
  bid(bid, meter, nowMs) {
    this.#sentAtMs[++this.#bids % BIDS_REMEMBERED] = nowMs;
    this.send(encodeBid(this.#bids, bid, meter.report(this.received)));
  }

  /** Returns the round trip that the beat shows, if it echoes a recent bid. @param {Message<'beat'>} beat @param {number} nowMs */
  beat({ timeUs, echo, echoTimeUs, standing, leave }, nowMs) {
    this.burst = new Burst(nowMs);
    this.leaving = leave;
    this.cutOffSinceMs = standing === 'cut-off' ? Math.min(this.cutOffSinceMs, nowMs) : Infinity;
    const sentAtMs = echo > 0 ? this.sentAtMs(echo) : undefined;
    return sentAtMs === undefined ? undefined : nowMs - sentAtMs - Number(timeUs - echoTimeUs) / 1000;
  }

  /** When the bid that a beat echoes was sent, if that is remembered. Number 0 is the hello. @param {number} bid */
  sentAtMs(bid) {
    if (bid === 0) return this.helloAtMs;
    return bid <= this.#bids && this.#bids - bid < BIDS_REMEMBERED ? this.#sentAtMs[bid % BIDS_REMEMBERED] : undefined;
  }

  /** @param {Bytes} message */
  send(message) {
    if (this.socket?.readyState === WebSocket.OPEN) this.socket.send(message);
  }

  close() {
    this.#closer.abort();
  }
}
