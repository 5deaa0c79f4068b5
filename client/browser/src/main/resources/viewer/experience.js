// What the viewer has got, as "Reporting" in docs/reference/protocol.md lays it down.

import { encodeReport } from './encode.js';
import { BlurredView } from './predict/view.js';
import { TILES } from './sphere.js';

/** @import { Bytes } from './bytes.js' */
/** @import { Connection } from './connection.js' */
/** @import { Message } from './decode.js' */
/** @import { Experience } from './encode.js' */
/** @import { Player } from './player.js' */
/** @import { Pose } from './sphere.js' */

/** How often to report: news, as a rule, and to a site that is short of CPU. */
const [NEWS_MS, PERIOD_MS, SPARING_MS] = [500, 10_000, 30_000];

/** Several sites may keep a player waiting. The last report is confirmed well within this. */
const WAITING_GAP_MS = 1500;

/** The least and the most of the show that one pose stands for. */
const [SAMPLE_MS, MOST_SAMPLE_MS] = [60, 500];

/** Tells the playing site. Each report is whole, so any may be lost. */
export class Reporter {
  /** The hello of the last connection whose site has asked for reports. An older site would hang up on one. @type {object | undefined} */
  #taker;

  /** A connection whose site keeps the player waiting for a welcome, and has just asked. @type {Connection | undefined} */
  #asker;

  /** @type {Experience} */
  #confirmed = { startupMs: 0, playedMs: 0, stalls: 0, stalledMs: 0, moves: 0, scoredMs: 0, quality: 0 };
  #sent = { number: 0, atMs: -Infinity, news: '', total: this.#confirmed };

  /** The last two, which are as a rule those of this segment and the next. @type {Message<'psnrs'>[]} */
  #psnrs = [];
  #scored = { untilMs: 0, scoredMs: 0, quality: 0 };
  #startupMs = 0;
  #player;

  /** @param {Player} player @param {number} nowMs */
  constructor(player, nowMs) {
    this.#player = player;
    this.openedAtMs = nowMs;
  }

  /** @param {Connection} from @param {Message<'psnrs' | 'report-taken'>} message */
  take(from, message) {
    if (message.type === 'psnrs') this.#psnrs = [...this.#psnrs.slice(-1), message];
    else if (message.number === 0 && !from.media) this.#asker = from;
    else if (message.number === 0) this.#taker = from.hello;
    else if (message.number === this.#sent.number) this.#confirmed = this.#sent.total;
  }

  /** @param {Pose} gaze @param {number} nowMs */
  tick(gaze, nowMs) {
    const { playhead, buffer, failover } = this.#player;
    const levels = buffer.levels(playhead.segment);
    if (levels) {
      this.#startupMs ||= Math.ceil(nowMs - this.openedAtMs);
      this.#score(levels, gaze);
    }
    const [news, sinceMs] = [this.#news !== this.#sent.news, nowMs - this.#sent.atMs];
    const sparing = failover.playing?.pace.slowness === 'SHORT_OF_CPU';
    if (sparing ? Math.min(sinceMs, nowMs - this.openedAtMs) >= SPARING_MS : sinceMs >= (news ? NEWS_MS : PERIOD_MS)) this.report(false, nowMs);
    const served = failover.playing && nowMs < failover.playing.silentFromMs;
    if (this.#asker?.asks && !this.#asker.closed && !served && sinceMs >= WAITING_GAP_MS) this.#send(this.#asker, false, nowMs);
    this.#asker = undefined;
  }

  /** @param {boolean} leaving @param {number} nowMs */
  report(leaving, nowMs) {
    const { failover } = this.#player;
    if (!failover.playing || failover.playing.hello !== this.#taker) return;
    // A frozen site would count it on waking, after the next site has.
    if (!leaving && nowMs >= failover.playing.silentFromMs) return;
    this.#send(failover.playing, leaving, nowMs);
  }

  /** @param {Connection} to @param {boolean} leaving @param {number} nowMs */
  #send(to, leaving, nowMs) {
    const { playhead, failover, trace } = this.#player;
    const { scoredMs, quality } = this.#scored;
    const total = {
      startupMs: this.#startupMs,
      playedMs: Math.floor(playhead.playedMs),
      stalls: playhead.startUntold ? 0 : playhead.stalls + Number(playhead.startedLate),
      stalledMs: playhead.startUntold ? 0 : playhead.stalledMs,
      moves: Math.max(0, failover.moves),
      scoredMs,
      quality,
    };
    this.#sent = { number: this.#sent.number + 1, atMs: nowMs, news: this.#news, total };
    const head = { viewing: trace.viewing, number: this.#sent.number, ageMs: nowMs - this.openedAtMs, leaving, atEnd: playhead.state === 'ended' };
    to.send(encodeReport(head, total, this.#confirmed));
  }

  /** A change in this is told soon. */
  get #news() {
    const { playhead, failover } = this.#player;
    return `${failover.playing?.hello.counter} ${this.#startupMs} ${playhead.stalls} ${playhead.state}`;
  }

  /** Scores the time since the last sample. A segment with no PSNRs borrows the latest. @param {Bytes} levels @param {Pose} gaze */
  #score(levels, { yaw, pitch }) {
    const { playedMs, segment } = this.#player.playhead;
    const ms = Math.min(Math.floor(playedMs) - this.#scored.untilMs, MOST_SAMPLE_MS);
    if (ms < SAMPLE_MS) return;
    this.#scored.untilMs = Math.floor(playedMs);
    const psnrs = this.#psnrs.find(it => it.segment === segment) ?? this.#psnrs.at(-1);
    if (!psnrs) return;
    const noise = BlurredView.STANDARD.shares(yaw, pitch).reduce((sum, share, tile) => sum + share * 10 ** (-psnrs.quarterDbs[levels[tile] * TILES + tile] / 40), 0);
    this.#scored.scoredMs += ms;
    this.#scored.quality += ms * Math.max(0, Math.round(-1000 * Math.log10(noise)));
  }
}
