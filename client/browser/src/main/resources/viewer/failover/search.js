import { Need } from '../encode.js';
import { DialBudget } from './budget.js';
import { expectedMs, HORIZON_MS, nextStep, PATIENCE_MS } from './hedge.js';
import { DEAD_MS, RETRY_MS } from './sites.js';

/** @import { Connection } from '../connection.js' */
/** @import { Connections, Plea } from './connections.js' */
/** @import { Deadline } from './deadline.js' */
/** @import { VoluntaryMoves } from './voluntary-moves.js' */
/** @import { Source } from './hedge.js' */
/** @import { Motive, MovePolicy } from './policy.js' */
/** @import { KnownSites } from './sites.js' */
/** @typedef {Source & {address: string, connection?: Connection}} Candidate */

/** The promise to resume makes a site's silence a deadline too. */
export const RESUME_MS = 3000;

/** Describes the player's sites to the rule in hedge.js, and does what it says. */
export class BaseSearch {
  /** Since when another site has been needed. */
  #sinceMs = Infinity;

  /** When the player last heard the site that served it. */
  #servedAtMs = Infinity;

  /** Whether a site has admitted the player, or has failed to answer it. */
  #displaced = false;
  #refugeBudget = new DialBudget();
  #parts;

  /** @param {{connections: Connections, policy: MovePolicy, sites: KnownSites, deadline: Deadline, budget: DialBudget, voluntaryMoves: VoluntaryMoves}} parts */
  constructor(parts) {
    this.#parts = parts;
  }

  /** @param {number} nowMs */
  tick(nowMs) {
    const { connections, policy, deadline } = this.#parts;
    const { playing } = connections;
    if (playing?.delivered) this.#servedAtMs = playing.heardAtMs;
    this.#displaced ||= playing !== undefined;
    this.#rejoin(nowMs);
    if (policy.motive === 'none' && deadline.slackMs > HORIZON_MS) {
      this.#sinceMs = Infinity;
      if (deadline.isSafe && !policy.isInTrouble) this.#parts.sites.atEase();
      return;
    }
    this.#sinceMs = Math.min(this.#sinceMs, nowMs);
    let step = this.#takeStep(nowMs);
    while (step.source >= 0) step = this.#takeStep(nowMs);
    if (step.action === 'NOTHING') {
      this.#sinceMs = Infinity;
      return;
    }
    for (const standby of connections.all.filter(it => this.#isUnproven(it, nowMs))) {
      // A site drops a question that comes too soon after the last, so it is repeated.
      if (standby.pingedAtMs < this.#sinceMs || nowMs - standby.pingedAtMs >= 2 * PATIENCE_MS) connections.ping(standby, nowMs);
    }
  }

  /** A site has broken a connection, or has let it run out of time. */
  displaced() {
    this.#displaced = true;
  }

  /** A rival has taken the site, which is well. So the player goes on as a newcomer would. */
  beginAgain() {
    this.#servedAtMs = Infinity;
  }

  /**
   * After a dropout, TCP may leave the old connection silent for seconds more. A fresh one that the site has answered takes its place,
   * even if another site feeds the player meanwhile.
   * @param {number} nowMs
   */
  #rejoin(nowMs) {
    const { connections, policy, deadline } = this.#parts;
    const { playing } = connections;
    if (!playing || !deadline.isSilent(playing) || policy.motive === 'lost') return;
    const twin = connections.all.find(it => it.state === 'standby' && connections.isTwin(it) && it.heardAtMs >= playing.silentFromMs);
    if (twin) connections.ask(twin, { need: Need.displaced, invited: false }, nowMs);
  }

  /** @param {number} nowMs */
  #takeStep(nowMs) {
    const { connections, policy, deadline, voluntaryMoves } = this.#parts;
    const slackMs = policy.isLoss ? Math.min(deadline.slackMs, this.#servedAtMs + RESUME_MS - nowMs) : deadline.slackMs;
    const motive = !policy.isLoss && slackMs <= HORIZON_MS ? 'none' : policy.motive; // A better place can wait.
    const { sites } = this.#parts;
    const unanswered = connections.all.filter(it => it.state === 'dialing' || it.heardAtMs < this.#sinceMs).map(it => it.address);
    const all = sites.ranked(nowMs, unanswered).flatMap(address => this.#candidates(address, motive, nowMs));
    // Burdened sites take turns, since nothing says which of them will come back first.
    const again = all.filter(it => !it.connection && this.#isBurdened(it.address)).sort((a, b) => sites.dialedAtMs(a.address) - sites.dialedAtMs(b.address));
    const sources = [...all.filter(it => !again.includes(it)), ...again.slice(0, 1)];
    const { roundTripMs, lateMs, linkCarriesTwo } = deadline;
    const step = nextStep({ slackMs, moving: motive !== 'none', fastLink: linkCarriesTwo, roundTripMs, lateMs, sources });
    if (step.source >= 0) {
      this.#displaced ||= connections.all.some(it => it.asks && deadline.isOverdue(it));
      const need = step.lastResort ? Need.lastResort : this.#displaced ? Need.displaced : Need.newcomer;
      const move = motive === 'voluntary' ? voluntaryMoves.current : undefined;
      this.#turnTo(sources[step.source], move ? { need: Need.newcomer, invited: move.invited } : { need, invited: false }, nowMs);
    }
    return step;
  }

  /** @param {Candidate} candidate @param {Plea} plea @param {number} nowMs */
  #turnTo({ address, connection }, plea, nowMs) {
    const { connections, sites, deadline } = this.#parts;
    const budget = this.#budgetFor(address);
    if (!connection) {
      budget.spend(this.#isBurdened(address) && budget.allows(true, nowMs), nowMs);
      sites.dialed(address, nowMs);
      connections.dial(address, plea, this.#mayAskInHello(address));
      return;
    }
    if (sites.wasTriedInVain(address)) budget.spend(false, nowMs);
    // A site that is a little late may still be the first, but a viewer must not hold many places.
    for (const other of connections.all.filter(it => it.media && it !== connections.playing)) {
      if (deadline.waitedMs(other) < RETRY_MS && other.pace.slowness !== 'NO_SOURCE') continue;
      sites.failed(other.address, nowMs);
      sites.holdOff(other.address, nowMs);
      connections.withdraw(other);
    }
    connections.ask(connection, plea, nowMs);
  }

  /**
   * That saves a round trip. But it could displace the player's own connection, or bring bytes that come meanwhile,
   * so all who have been asked must be other sites, and silent with time short.
   * @param {string} address
   */
  #mayAskInHello(address) {
    const { connections, deadline } = this.#parts;
    return connections.all.every(it => !it.asks || (deadline.slackMs <= HORIZON_MS && it.state === 'asked' && deadline.isSilent(it) && it.address !== address));
  }

  /** @param {string} address @param {Motive} motive @param {number} nowMs @returns {Candidate[]} */
  #candidates(address, motive, nowMs) {
    const { connections, policy, sites, deadline } = this.#parts;
    const budget = this.#budgetFor(address);
    const { playing } = connections;
    const poor = motive !== 'voluntary' && sites.isPoor(address, nowMs);
    const welcome = policy.wouldTry(address, motive, nowMs) && !sites.isHeldOff(address, nowMs);
    const mayTry = welcome && (!sites.wasTriedInVain(address) || budget.allows(false, nowMs));
    const open = connections.all.filter(it => it.address === address);
    const usable = open.filter(it => it.asks || (mayTry && (!playing || !connections.isTwin(it) || deadline.isSilent(playing))));
    const described = usable.map(connection => ({ ...this.#describe(connection, motive, nowMs), poor, address, connection }));

    const writtenOff = open.every(it => this.#isWrittenOff(it, nowMs));
    const burdened = this.#isBurdened(address);
    // A move that can wait is worth one handshake.
    const tried = motive === 'voluntary' && open.some(it => !it.isSpare);
    const affordable = burdened && this.#isLapsed(address, nowMs) ? budget.allows(false, nowMs) || budget.lends(nowMs) : budget.allows(burdened, nowMs);
    if (!welcome || !writtenOff || tried || !affordable) return described;
    return [...described, { stage: 'CLOSED', waitedMs: 0, says: 'NONE', poor: poor || burdened, address }];
  }

  /** A site that the player is leaving is not waited for. @param {Connection} it @param {Motive} motive @param {number} nowMs @returns {Omit<Source, 'poor'>} */
  #describe(it, motive, nowMs) {
    const { connections, deadline } = this.#parts;
    if (it.state === 'dialing') return { stage: it.asks ? 'DIALED_TO_ASK' : 'DIALED', waitedMs: nowMs - it.helloAtMs, says: 'NONE' };
    if (it.state === 'resting') return { stage: 'PINGED', waitedMs: nowMs - it.heardAtMs, says: 'NONE' };
    if (this.#isUnproven(it, nowMs)) return { stage: 'PINGED', waitedMs: nowMs - this.#sinceMs, says: 'NONE' };
    if (it.state === 'standby') return { stage: 'READY', waitedMs: 0, says: it.pace.slowness };
    const leaving = it === connections.playing && it.delivered && motive !== 'none';
    return {
      stage: it.delivered ? 'FEEDING' : 'ASKED',
      waitedMs: leaving ? Infinity : deadline.waitedMs(it),
      says: deadline.isSilent(it) ? 'NONE' : it.pace.slowness,
    };
  }

  /**
   * While there is slack, silence may be a dropout of the viewer's own link, which a standby's answer rules out.
   * No proof is needed once the fault is known, unless it has left a ping open.
   * @param {Connection} standby @param {number} nowMs
   */
  #isUnproven({ state, heardAtMs, pingedAtMs }, nowMs) {
    const { policy, deadline } = this.#parts;
    const overdue = pingedAtMs > heardAtMs && nowMs - this.#sinceMs >= expectedMs('PINGED', deadline.roundTripMs, deadline.lateMs);
    const inDoubt = policy.motive === 'in-doubt' && deadline.slackMs > HORIZON_MS;
    return state === 'standby' && heardAtMs < this.#sinceMs && (inDoubt || overdue);
  }

  /** Whether a fresh connection to its site might do better. @param {Connection} it @param {number} nowMs */
  #isWrittenOff(it, nowMs) {
    const longAgoMs = nowMs - this.#parts.deadline.lateMs - RETRY_MS;
    const awaited = it.state !== 'standby' || (this.#isUnproven(it, nowMs) && this.#sinceMs <= longAgoMs);
    return awaited && Math.max(it.heardAtMs, it.helloAtMs) <= longAgoMs;
  }

  /**
   * A dead region must not use up the dials that lead out of it. A newcomer has one budget for all,
   * since its sites are more often silent for a rush, which more dials would only spread.
   * @param {string} address
   */
  #budgetFor(address) {
    return this.#servedAtMs < Infinity && this.#parts.sites.isRefuge(address) ? this.#refugeBudget : this.#parts.budget;
  }

  /** Whether no dial can still be waiting there, to be answered when the site comes back. @param {string} address @param {number} nowMs */
  #isLapsed(address, nowMs) {
    return nowMs - this.#parts.sites.dialedAtMs(address) >= DEAD_MS;
  }

  /** @param {string} address */
  #isBurdened(address) {
    return this.#parts.sites.isBurdened(address) || this.#parts.connections.all.some(it => it.address === address);
  }
}
