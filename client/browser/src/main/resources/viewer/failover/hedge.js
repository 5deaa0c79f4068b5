// The one rule of failover: whom to ask for base layer next, and when. It is "Whom to ask" in docs/reference/protocol.md,
// and passes the same vectors as the Java player's.

/** @typedef {'FEEDING' | 'ASKED' | 'DIALED_TO_ASK' | 'DIALED' | 'PINGED' | 'READY' | 'CLOSED'} Stage */
/** @typedef {'NONE' | 'SHORT_OF_CPU' | 'NO_SOURCE' | 'SOURCES_CROWDED'} Slowness */
/** @typedef {{stage: Stage, waitedMs: number, poor: boolean, says: Slowness}} Source */
/** @typedef {{slackMs: number, moving: boolean, fastLink: boolean, roundTripMs: number, lateMs: number, sources: Source[]}} Outlook the best source first */
/** @typedef {{action: 'NOTHING' | 'WAIT' | 'ASK' | 'DIAL', source: number, lastResort: boolean}} Step */

/** With more slack than this, a standby could fail to answer, and a dial after that would still be in time. */
export const HORIZON_MS = 2000;

/** What a site may take beyond the round trips: a tick, and one trip to a far origin. */
export const PATIENCE_MS = 250;

/** TCP, TLS 1.3 and the WebSocket request. */
const DIAL_ROUND_TRIPS = 3;

/** A late page has read its site's last word late, asks late, and reads the answer late. */
const LATE_TURNS = 3;

/** @type {Step} */
const NOTHING = { action: 'NOTHING', source: -1, lastResort: false };

/** How long a site at this stage is given. @param {Stage} stage @param {number} roundTripMs @param {number} lateMs */
export function expectedMs(stage, roundTripMs, lateMs) {
  const tripMs = roundTripMs + lateMs;
  // A site that is pinged has nothing to fetch, so a second round trip is enough.
  if (stage === 'PINGED') return Math.max(2 * tripMs, PATIENCE_MS);
  return (stage === 'DIALED' || stage === 'DIALED_TO_ASK' ? DIAL_ROUND_TRIPS : 1) * tripMs + PATIENCE_MS;
}

/** How many sites may be awaited once another has been dialed. @param {Source[]} slow @param {boolean} lastChance @param {number} lateMs */
function mostAwaited(slow, lastChance, lateMs) {
  const shortOfCpu = slow.filter(it => it.says === 'SHORT_OF_CPU').length;
  // What holds two sites up would most likely hold up a third, though it may have a fuller cache.
  if (slow.length >= 2) return shortOfCpu >= 2 ? 0 : 1;
  if (!lastChance) return 1;
  // Many handshakes are no cure for a want of CPU at either end, but a second one may be.
  return lateMs > 0 || shortOfCpu > 0 ? 2 : Infinity;
}

/** After an ask or a dial, the caller asks the rule again. @param {Outlook} outlook @returns {Step} */
export function nextStep({ slackMs, moving, fastLink, roundTripMs, lateMs, sources }) {
  const awaitedAt = (/** @type {Stage[]} */ ...stages) =>
    sources.filter(it => stages.includes(it.stage) && it.says !== 'NO_SOURCE' && it.waitedMs < expectedMs(it.stage, roundTripMs, lateMs)).length;
  if (!moving && slackMs > HORIZON_MS) return NOTHING;

  // The slack that it takes to ask a standby, and for TCP to open its window and repair a loss; and the same with a dial first.
  const lastAskMs = expectedMs('ASKED', roundTripMs, 0) + 2 * PATIENCE_MS;
  const lastChanceMs = expectedMs('DIALED', roundTripMs, 0) + lastAskMs;
  const lastChance = slackMs <= lastChanceMs;
  const feeding = awaitedAt('FEEDING');
  const slow = sources.filter(it => it.says !== 'NONE');
  // At the last chance, if the site that feeds stopped, there would be no time left to notice and ask another.
  if (feeding > 0 && !(lastChance && fastLink && slow.length === 0 && lateMs === 0)) return NOTHING;
  const asked = feeding + awaitedAt('ASKED', 'DIALED_TO_ASK');
  const awaited = asked + awaitedAt('DIALED', 'PINGED');
  // Sites that send at once share the viewer's link.
  const mayAsk = asked < (lastChance ? 2 : 1);
  // Sites share their sources, so a second fetch would only lengthen the queue in which the first one waits.
  // But a site whose requests are lost says the same, so it is not believed while one more ask could just prevent a stall.
  const crowded = slow.filter(it => it.says === 'SOURCES_CROWDED');
  const queued = !(slackMs > 0 && slackMs <= lastAskMs) && crowded.some(it => it.stage === 'FEEDING' || it.stage === 'ASKED');
  const ailing = slow.filter(it => it.says !== 'SOURCES_CROWDED');
  const mayDial = feeding === 0 && !(queued && crowded.length >= 2) && awaited < mostAwaited(ailing, lastChance, lateMs);
  const anyWillDo = awaited === 0 || slackMs - LATE_TURNS * lateMs <= lastChanceMs;
  // A site that has neither room nor CPU is no better than one that is only slow, and each refusal costs it CPU.
  const fedSlowly = !moving && slow.some(it => it.stage === 'FEEDING' && it.says === 'SHORT_OF_CPU');
  const mightHelp = (/** @type {Source} */ it) =>
    it.says !== 'NO_SOURCE' && !(queued && it.says === 'SOURCES_CROWDED') && !(fedSlowly && it.poor && it.says === 'SHORT_OF_CPU');
  for (const poor of [false, true]) {
    const ready = sources.findIndex(it => it.stage === 'READY' && it.poor === poor && mightHelp(it));
    const closed = sources.findIndex(it => it.stage === 'CLOSED' && it.poor === poor);
    if (ready >= 0 && mayAsk && (!poor || anyWillDo)) return { action: 'ASK', source: ready, lastResort: poor || lastChance };
    if (closed >= 0 && mayDial) return { action: 'DIAL', source: closed, lastResort: poor || lastChance };
  }
  return { action: 'WAIT', source: -1, lastResort: false };
}
