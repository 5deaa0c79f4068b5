import { Need } from '../encode.js';
import { refusal, ViewerError } from '../error.js';
import { DialBudget } from './budget.js';
import { Connections } from './connections.js';
import { SAFE_MS } from './deadline.js';
import { VoluntaryMoves } from './voluntary-moves.js';
import { Objections } from './objections.js';
import { MovePolicy } from './policy.js';
import { Rivalry } from './rivalry.js';
import { BaseSearch } from './search.js';
import { DEAD_MS, KnownSites } from './sites.js';
import { StandbyKeeper } from './standby.js';

/** @import { Connection } from '../connection.js' */
/** @import { Message } from '../decode.js' */
/** @import { Opener } from './connections.js' */
/** @import { Deadline } from './deadline.js' */

/** Keeps the player served. The search gets base layer from any site that can deliver it in time, and the policy chooses where to bid. */
export class Failover {
  moves = -1;

  rivalry = new Rivalry();

  /** Whether the player is paused or at the end, and needs nothing of a site. */
  content = false;

  /** @type {ViewerError | undefined} why play must stop for good */
  verdict;

  /** The site that has told the player of a rival that wins, if any. */
  supersededAt = '';
  #deadline;
  #voluntaryMoves;
  #policy;
  #search;
  #standby;
  #objections = new Objections();

  /** @param {string[]} addresses home first @param {Opener} opener @param {Deadline} deadline @param {string[]} refuges */
  constructor(addresses, opener, deadline, refuges = []) {
    const connections = new Connections(opener, addresses[0]);
    const sites = new KnownSites(addresses, refuges, address => connections.all.some(it => it.address === address));
    const [budget, voluntaryMoves] = [new DialBudget(), new VoluntaryMoves(sites)];
    const policy = new MovePolicy(connections, sites, deadline, voluntaryMoves);
    this.sites = sites;
    this.connections = connections;
    this.#deadline = deadline;
    this.#voluntaryMoves = voluntaryMoves;
    this.#policy = policy;
    this.#search = new BaseSearch({ connections, policy, sites, deadline, budget, voluntaryMoves });
    this.#standby = new StandbyKeeper({ connections, sites, deadline, budget });
  }

  /** The connection that the player bids on. */
  get playing() {
    return this.connections.playing;
  }

  /** The connections whose sites have welcomed the player, and still speak. @param {number} nowMs */
  serving(nowMs) {
    return this.connections.all.filter(it => it.media && nowMs - it.heardAtMs < SAFE_MS);
  }

  /** Chooses where to bid. @param {number} nowMs */
  choose(nowMs) {
    this.#policy.tick(nowMs);
    for (const other of this.connections.all) {
      if (other.media && !other.closed && other !== this.playing) this.#review(other, nowMs);
    }
  }

  /** Asks and dials. @param {number} nowMs */
  search(nowMs) {
    const deadline = this.#deadline;
    for (const it of this.connections.all) {
      const barren = it.media && !deadline.isSilent(it) && ['NONE', 'SOURCES_CROWDED'].includes(it.pace.slowness) && deadline.waitedMs(it) >= DEAD_MS;
      if (barren || nowMs - it.heardAtMs >= DEAD_MS) this.failed(it, nowMs);
    }
    this.verdict ??= this.#objections.verdict(this.serving(nowMs).length > 0, this.sites.addresses.length, nowMs);
    if (this.verdict || (this.content && this.rivalry.displaced)) return;
    this.#search.tick(nowMs);
    this.#standby.tick(!this.#policy.isInTrouble && this.#policy.motive === 'none' && deadline.isSafe, nowMs);
  }

  /** The lists that count are those of the site that plays or, while none does, those of home. @param {Connection} from @param {Message<'neighbors' | 'refuges'>} list */
  learn(from, { type, sites }) {
    from[type] = sites.map(({ address }) => address);
    if (this.playing ? from === this.playing : from.address === this.sites.home) this.sites.centerOn(from);
    this.sites.learn(sites);
  }

  /** Follows the playing site's advice, unless the player has other plans. @param {Connection} from @param {string} address empty for home @param {number} nowMs */
  moveTo(from, address, nowMs) {
    const target = address || this.sites.home;
    if (from === this.playing && from.address !== target && this.#policy.motive === 'none') this.#voluntaryMoves.invite(target, nowMs);
  }

  /**
   * A site that was late for want of CPU is not lost. The dials that went out meanwhile most likely wait in such queues too,
   * so all but the oldest are called off before they cost a handshake.
   * @param {Connection} connection @param {Message<'pace'>} pace @param {number} nowMs
   */
  paced(connection, pace, nowMs) {
    const { connections } = this;
    const news = pace.slowness !== connection.pace.slowness;
    connections.paced(connection, pace, nowMs);
    if (!news || !connection.asks || pace.slowness !== 'SHORT_OF_CPU') return;
    for (const dial of connections.all.filter(it => it.state === 'dialing').slice(1)) connections.close(dial);
  }

  /** @param {Connection} connection @param {Message<'ready'>} ready @param {number} nowMs */
  ready(connection, ready, nowMs) {
    this.connections.ready(connection, ready);
    this.sites.learn([{ address: connection.address, room: ready.room }]);
    if (this.connections.isTwin(connection) && !connection.asks && !this.#policy.isInTrouble) {
      this.#voluntaryMoves.alreadyAt(connection.address);
      this.sites.failed(connection.address, nowMs);
      this.connections.close(connection);
    }
  }

  /** Returns whether the player has asked for this. @param {Connection} connection @param {number} nowMs */
  welcomed(connection, nowMs) {
    if (connection.asks) this.connections.answered(connection, nowMs);
    return connection.asks;
  }

  /** The site has sent a piece of the base layer that the player needs next. @param {Connection} connection @param {number} nowMs */
  fed(connection, nowMs) {
    connection.fedAtMs = connection.progressAtMs = nowMs;
    if (connection === this.playing) this.#policy.starves = false;
  }

  /** @param {Connection} connection @param {Message<'goodbye'>} goodbye @param {number} nowMs */
  goodbye(connection, { reason, counter, cause }, nowMs) {
    if (reason === 'full') {
      // The site is well, so it may be asked as a last resort at once, unless this was that.
      if (connection.hello.need === Need.lastResort) this.sites.holdOff(connection.address, nowMs);
      this.sites.refused(connection.address, nowMs);
      this.#voluntaryMoves.turnedDown(connection.address);
      if (connection.state === 'asked' && !connection.media) {
        this.connections.refused(connection);
      } else {
        this.sites.ended(connection, nowMs);
        this.connections.close(connection);
      }
    } else if (reason === 'bad-ticket' || reason === 'bad-message' || reason === 'unknown-show') {
      const objection = refusal(reason, cause);
      // The sites' clock decides when a ticket opens, and it may be behind the one that the page counted down on.
      if (objection.kind === 'not-open') this.#objections.clear();
      else this.#objections.add(connection.address, objection, nowMs);
      this.failed(connection, nowMs);
    } else if (counter === 0 || connection.isSpare || this.connections.counters.isOwn(counter)) {
      this.#drop(connection, nowMs);
    } else if (reason === 'superseded') {
      this.#meetRival(connection, counter, nowMs);
    } else {
      this.rivalry.displaced ||= (this.playing ?? connection) === connection;
      this.#drop(connection, nowMs);
    }
  }

  /**
   * A player that has just started passes its predecessor. An established one gives way, unless it still bids at another site,
   * which will say so if the other player lasts. A site without registrars may never learn of that, so the player then compares the counters itself.
   * @param {Connection} loser @param {number} winningCounter @param {number} nowMs
   */
  #meetRival(loser, winningCounter, nowMs) {
    const playing = this.playing ?? loser;
    const beaten = playing === loser || (playing.cutOffSinceMs < nowMs && winningCounter > playing.hello.counter);
    if (this.rivalry.established && beaten) {
      this.verdict = new ViewerError('watching-elsewhere', "A newer player has this viewer's seat.");
      this.supersededAt = loser.address;
      this.connections.close(loser);
    } else if (!this.rivalry.established && winningCounter >= loser.hello.counter) {
      this.connections.counters.pass(winningCounter);
      this.#search.beginAgain();
      this.connections.close(loser);
    } else {
      this.#drop(loser, nowMs);
    }
  }

  /** The site broke the connection, or the player no longer trusts it. @param {Connection} connection @param {number} nowMs */
  failed(connection, nowMs) {
    this.#search.displaced();
    this.sites.failed(connection.address, nowMs);
    this.#drop(connection, nowMs);
  }

  /** @param {Connection} other it has welcomed the player, who bids elsewhere @param {number} nowMs */
  #review(other, nowMs) {
    const { connections, playing } = this;
    // The registrars would turn down its claim. It must be asked anew, once there is time.
    const outranked = connections.counters.isOutranked(other.hello.counter);
    // With no other site to give up, the seat may as well be claimed at the welcome.
    const first = !playing && other === connections.all.find(it => it.asks);
    // A move rests the playing site, whose first segment may be just behind the other's.
    const racing = playing && !playing.delivered && this.#deadline.awaits(other.hello.playhead.baseFrom);
    // A second welcome from the playing site means that it has ended the first connection.
    const wanted = connections.isTwin(other) || (other.delivered ? !racing && this.#policy.prefers(other) : first);
    // The site that has played is given its time to deliver on a fresh connection.
    const rejoining = !other.rejoins && connections.all.some(it => it.rejoins && it.asks && !this.#deadline.isOverdue(it) && !(it.delivered && it === playing));
    if (wanted && !outranked && !rejoining) {
      this.#play(other, nowMs);
    } else if (other.delivered && other.leaving && this.#policy.motive === 'drained') {
      this.sites.failed(other.address, nowMs);
      connections.withdraw(other);
    } else if ((outranked && this.#deadline.isSafe) || (playing && !this.#isNeeded(other, playing))) {
      connections.withdraw(other);
    }
  }

  /** A second site stays until play is safe, unless its bytes would hold up the playing one's. @param {Connection} other @param {Connection} playing */
  #isNeeded(other, playing) {
    const [deadline, moving] = [this.#deadline, this.#policy.motive !== 'none'];
    if (this.#policy.isLoss || deadline.isSilent(playing)) return true;
    if (deadline.isSafe) return moving && !other.delivered;
    // Until a whole segment has come, a slow link cannot be told from a new connection.
    const unproven = playing.fedAtMs < Math.max(other.helloAtMs, other.fedAtMs) || deadline.awaits(other.hello.playhead.baseFrom);
    return moving || unproven || deadline.isOverdue(playing) || deadline.linkCarriesTwo;
  }

  /** @param {Connection} connection @param {number} nowMs */
  #play(connection, nowMs) {
    const [policy, old] = [this.#policy, this.playing];
    if (old && (policy.motive !== 'voluntary' || policy.isInTrouble)) this.sites.failed(old.address, nowMs);
    if (old && policy.isBlamed && old.address !== connection.address) this.#voluntaryMoves.fled(old.address, nowMs);
    if (old && this.#deadline.isSilent(old) && this.#deadline.isSafe) this.connections.close(old);
    this.connections.play(connection);
    this.sites.centerOn(connection);
    this.#voluntaryMoves.moved(connection, nowMs);
    this.#standby.timer.restart(nowMs);
    policy.moved();
    policy.tick(nowMs);
    this.moves++;
    this.rivalry.displaced = false;
  }

  /** A site that drops each connection at once must not be dialed in a tight loop. @param {Connection} connection @param {number} nowMs */
  #drop(connection, nowMs) {
    this.sites.holdOff(connection.address, connection.helloAtMs);
    this.sites.ended(connection, nowMs);
    this.#voluntaryMoves.turnedDown(connection.address);
    this.connections.close(connection);
  }
}
