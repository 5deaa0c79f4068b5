import { ASK, encodeStart, Need, REST } from '../encode.js';
import { Counters } from './counters.js';

/** @import { Connection, Opening } from '../connection.js' */
/** @import { Message } from '../decode.js' */

/**
 * @typedef {object} Opener makes connections, with the player's present state in their hellos
 * @property {(counter: number, need: number, can: string[]) => Opening} hello
 * @property {(address: string, hello: Opening) => Connection} dial
 */

/** @typedef {{need: number, invited: boolean}} Plea on what ground the player turns to a site */

/**
 * The open connections, and each change of their states. The player bids on one that has been asked, which is the one that plays.
 *
 *     dialing -- ready --> standby -- start --> asked -- rest, or a refusal --> resting -- ready --> standby
 */
export class Connections {
  /** The oldest first. It is replaced, not changed, so one may be closed during a walk. @type {Connection[]} */
  all = [];

  /** @type {Connection | undefined} */
  playing;
  counters = new Counters();
  #opener;
  #home;

  /** @param {Opener} opener @param {string} home */
  constructor(opener, home) {
    this.#opener = opener;
    this.#home = home;
  }

  /** Whether it is a second connection to the playing site, by whatever address. @param {Connection} connection */
  isTwin(connection) {
    return this.playing !== connection && this.playing?.site === connection.site;
  }

  /** A dial whose hello does not ask for base layer makes a standby. @param {string} address @param {Plea} plea @param {boolean} asks */
  dial(address, plea, asks) {
    this.all = [...this.all, this.#opener.dial(address, this.#hello(address, plea, !asks))];
  }

  /** Its counter of 0 displaces nobody. @param {string} address */
  dialSpare(address) {
    this.all = [...this.all, this.#opener.dial(address, this.#opener.hello(0, Need.newcomer, ['standby', 'hedge']))];
  }

  /** A site keeps only a viewer's newest session. @param {Connection} standby @param {Plea} plea @param {number} nowMs */
  ask(standby, plea, nowMs) {
    standby.rejoins = this.isTwin(standby);
    this.close(...this.all.filter(it => it.asks && (it.site === standby.site || it.address === standby.address)));
    standby.greeted(this.#hello(standby.address, plea, false), nowMs);
    standby.state = 'asked';
    standby.send(encodeStart(standby.hello.bytes, standby.hello.can));
  }

  /** @param {Connection} standby @param {number} nowMs */
  ping(standby, nowMs) {
    standby.pingedAtMs = nowMs;
    standby.send(ASK);
  }

  /** @param {Connection} connection @param {Message<'pace'>} pace @param {number} nowMs */
  paced(connection, pace, nowMs) {
    connection.pace = pace;
    if (connection.state === 'dialing' && connection.asks) this.answered(connection, nowMs);
  }

  /** @param {Connection} connection @param {number} nowMs */
  answered(connection, nowMs) {
    connection.state = 'asked';
    connection.progressAtMs = nowMs;
  }

  /** One that has crossed an ask changes nothing. @param {Connection} connection @param {Message<'ready'>} ready */
  ready(connection, { hears }) {
    if (connection.asks) return;
    const { playing } = this;
    if (playing && connection.hears.includes(playing.site) && !hears.includes(playing.site)) playing.missedAtMs = connection.heardAtMs;
    connection.state = 'standby';
    connection.site = hears.at(0) ?? connection.site;
    connection.lost = [...connection.hears, ...connection.lost].filter(site => !hears.includes(site)).slice(0, 255);
    connection.hears = hears;
  }

  /** A site keeps the connection after it has refused an ask. @param {Connection} connection */
  refused(connection) {
    connection.state = 'resting';
  }

  /** Takes an ask back, and keeps the connection if the site has welcomed it. @param {Connection} connection */
  withdraw(connection) {
    if (!connection.media) return this.close(connection);
    connection.send(REST);
    connection.state = 'resting';
    connection.media = undefined;
    if (connection === this.playing) this.playing = undefined;
  }

  /** @param {Connection} connection */
  play(connection) {
    if (this.playing) this.withdraw(this.playing);
    this.counters.claimed(connection.hello.counter);
    this.playing = connection;
  }

  /** @param {Connection[]} connections */
  close(...connections) {
    for (const connection of connections) connection.close();
    this.all = this.all.filter(it => !it.closed);
    if (this.playing?.closed) this.playing = undefined;
  }

  /** @param {string} address @param {Plea} plea @param {boolean} standby */
  #hello(address, { need, invited }, standby) {
    const steer = address === this.#home;
    const can = Object.entries({ hedge: true, steer, invited, roam: steer || invited, standby });
    return this.#opener.hello(this.counters.next(), need, can.flatMap(([word, named]) => (named ? [word] : [])));
  }
}
