// Messages from the site.

import { Reader } from './bytes.js';
import { TILES, TOP_LEVEL } from './sphere.js';

/** @import { Bytes } from './bytes.js' */
/** @typedef {ReturnType<typeof decode>} SiteMessage */
/** @template {SiteMessage['type']} T @typedef {Extract<SiteMessage, {type: T}>} Message */

const SEALS = 7;
const TILE_PROOF_DIGESTS = 7;
const STANDINGS = /** @type {const} */ (['waiting', 'seated', 'cut-off']);
const OUTCOMES = /** @type {const} */ (['saved', 'refused', 'retry']);
const SLOWNESSES = /** @type {const} */ (['NONE', 'SHORT_OF_CPU', 'NO_SOURCE', 'SOURCES_CROWDED']);
const REASONS = /** @type {const} */ (['full', 'bad-ticket', 'bad-message', 'unknown-show', 'superseded', 'idle']);

/** @param {Bytes} bytes @throws {RangeError} if the message is cut short */
export function decode(bytes) {
  const from = new Reader(bytes);
  const [u8, u16, u24, u32, u64] = [1, 2, 3, 4, 8].map(size => () => from.unsigned(size));
  const digests = (/** @type {number} */ count) => from.list(count, () => from.digest());
  const sites = () => from.list(u8(), () => ({ address: from.text(), room: u32() }));
  const texts = () => from.list(u8(), () => from.text());
  switch (u8()) {
    case 1:
      return message('welcome', { site: from.text(), incarnation: from.take(8), manifest: from.rest() });
    case 2:
      return message('beat', {
        timeUs: from.time(),
        echo: u32(),
        echoTimeUs: from.time(),
        standing: STANDINGS[u8()],
        leave: u8() === 1,
      });
    case 4:
      return message('head', {
        segment: u32(),
        seals: digests(SEALS),
        proof: digests(u8()),
        sizes: from.list(TILES, u24),
      });
    case 5:
      return message('base', { segment: u32(), offset: u32(), bytes: from.rest() });
    case 6: {
      const piece = { grant: u64(), segment: u32(), tile: u8(), level: u8(), size: u32(), offset: u32() };
      const proof = digests(piece.offset === 0 ? TILE_PROOF_DIGESTS : 0);
      return message('tile', { ...piece, proof, bytes: from.rest() });
    }
    case 7:
      return message('crowd-map', { segment: u32(), bytes: from.rest() });
    case 9:
      return message('neighbors', { sites: sites() });
    case 10:
      return message('receipt', { key: from.digest(), outcome: OUTCOMES[u8()] });
    case 11:
      return message('renewed', { ticket: from.text() });
    case 12:
      return message('goodbye', { reason: REASONS[u8()], counter: u64(), cause: from.text() });
    case 13:
      return message('ready', { room: u32(), hears: texts() });
    case 14:
      return message('pace', { slowness: SLOWNESSES[u8()], calmBidMs: u16(), beatMs: u16() });
    case 16:
      return message('move-to', { address: from.text() });
    case 17:
      return message('psnrs', { segment: u32(), quarterDbs: from.take((TOP_LEVEL + 1) * TILES) });
    case 18:
      return message('report-taken', { number: u32() });
    case 19:
      return message('refuges', { sites: sites() });
    case 20:
      return message('your-turn', {});
    case 21:
      return message('showing-start', { timeUs: from.time() });
    case 22:
      return message('directions', { sites: texts(), refuges: texts(), far: texts(), close: texts() });
    default:
      return message('unused', {}); // Grants.
  }
}

/** @template {string} T @template F @param {T} type @param {F} fields */
const message = (type, fields) => ({ type, ...fields });
