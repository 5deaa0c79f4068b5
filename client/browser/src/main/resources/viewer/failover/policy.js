import { SAFE_MS } from './deadline.js';
import { HORIZON_MS } from './hedge.js';

/** @import { Connection } from '../connection.js' */
/** @import { Connections } from './connections.js' */
/** @import { Deadline } from './deadline.js' */
/** @import { VoluntaryMoves } from './voluntary-moves.js' */
/** @import { KnownSites } from './sites.js' */
/** @typedef {'none' | 'in-doubt' | 'lost' | 'drained' | 'no-sharp-tiles' | 'voluntary'} Motive why the player wants another site */

/** More than TCP's backoff adds to a dropout of 600 ms. Blame fades slower than it grows, so that short silences add up. */
const [MOST_BLAME_MS, FADING] = [1500, 4];

/** Long enough for the site to hear whether its neighbors are cut off too, and say so. */
const CUT_OFF_MS = 800;
const MOST_BAD_TILES = 8;

/** Decides where to bid, by "Where to bid" in docs/reference/protocol.md. That can wait, since base layer comes from anywhere meanwhile. */
export class MovePolicy {
  /** @type {Motive} */
  motive = 'lost';

  /** The playing site has spoken and sent no base layer when that was due, and none since. */
  starves = false;
  #tickedAtMs = 0;
  #blameMs = 0;

  /** Whether the playing site has long kept the player short, though nobody says that it is dead. */
  isBlamed = false;
  #connections;
  #sites;
  #deadline;
  #voluntaryMoves;

  /** @param {Connections} connections @param {KnownSites} sites @param {Deadline} deadline @param {VoluntaryMoves} voluntaryMoves */
  constructor(connections, sites, deadline, voluntaryMoves) {
    this.#connections = connections;
    this.#sites = sites;
    this.#deadline = deadline;
    this.#voluntaryMoves = voluntaryMoves;
  }

  get isLoss() {
    return this.motive === 'in-doubt' || this.motive === 'lost';
  }

  /** Whether the playing site is not to be relied on, though it may be the viewer's link. */
  get isInTrouble() {
    const { playing } = this.#connections;
    return !playing || this.isLoss || this.starves || this.#deadline.isSilent(playing);
  }

  /** @param {number} nowMs */
  tick(nowMs) {
    const { playing } = this.#connections;
    this.motive = playing ? this.#judge(playing, nowMs) : 'lost';
    if (this.motive !== 'voluntary' && this.motive !== 'none') this.#voluntaryMoves.current = undefined;
    this.#tickedAtMs = nowMs;
  }

  /** Whether a site is worth a try. @param {string} address @param {Motive} motive @param {number} nowMs */
  wouldTry(address, motive, nowMs) {
    if (motive === 'drained') return !this.#sites.hasFailed(address, nowMs);
    if (motive === 'no-sharp-tiles') return !this.#sites.isPoor(address, nowMs);
    return motive !== 'voluntary' || address === this.#voluntaryMoves.current?.address;
  }

  /** Whether to bid from now on at a site that has delivered. @param {Connection} other */
  prefers(other) {
    if (!this.#connections.playing?.delivered) return true;
    if (this.motive === 'drained') return !other.leaving;
    const move = this.#voluntaryMoves.current;
    if (this.motive === 'voluntary') return other.address === move?.address && other.invited === move.invited;
    return this.motive === 'lost' || this.motive === 'no-sharp-tiles';
  }

  moved() {
    this.#blameMs = 0;
    this.isBlamed = this.starves = false;
  }

  /** @param {Connection} playing @param {number} nowMs @returns {Motive} */
  #judge(playing, nowMs) {
    const { all } = this.#connections;
    const silent = this.#deadline.isSilent(playing);
    this.starves ||= !silent && this.#deadline.isOverdue(playing);
    // Sources that all sites share are nobody's fault.
    this.starves &&= playing.pace.slowness !== 'SOURCES_CROWDED';
    const lost = silent && all.some(it => it.hasLost(playing));
    const heardSince = all.filter(it => it.state !== 'dialing' && it.heardAtMs >= playing.silentFromMs);
    // A site that has crashed and restarted is vouched for too, so the word leaves time to resume.
    const vouched = nowMs - playing.heardAtMs < HORIZON_MS && heardSince.some(it => it.state === 'standby' && it.hears.includes(playing.site));

    // Time for which the page itself was held up counts against nobody.
    const sinceMs = Math.min(nowMs - this.#tickedAtMs, MOST_BLAME_MS / FADING);
    if (silent ? lost || heardSince.length > 0 : this.starves) this.#blameMs = Math.min(MOST_BLAME_MS, this.#blameMs + sinceMs);
    else if (!silent) this.#blameMs = Math.max(0, this.#blameMs - sinceMs / FADING);
    // A site that flaps speaks now and then, which must not call the search off.
    this.isBlamed = this.isBlamed ? this.#blameMs > MOST_BLAME_MS / 2 : this.#blameMs === MOST_BLAME_MS;

    if ((lost && !playing.isStrained) || this.isBlamed || (silent && playing.leaving)) return 'lost';
    if (!playing.delivered || (silent ? !vouched : this.#deadline.isMissed(playing))) return 'in-doubt';
    if (playing.leaving) return 'drained';
    if (nowMs - playing.cutOffSinceMs >= CUT_OFF_MS || playing.badTiles >= MOST_BAD_TILES) return 'no-sharp-tiles';
    return this.#voluntaryMoves.isUnderWay(nowMs) && this.#deadline.inHandMs >= SAFE_MS ? 'voluntary' : 'none';
  }
}
