// Trace chunks that have no receipt yet. Each has a key of its own in local storage, so that no tab can write over another's.

import { stored, tryStoring } from './storage.js';

/** @typedef {{viewer: string, show: string}} Owner */

const PREFIX = 'lumen-chunk ';

/** So much of a chunk in base64 covers its sitting and its number. */
const HEAD_LETTERS = 18;

/** @param {Owner} owner */
const prefixOf = ({ viewer, show }) => PREFIX + JSON.stringify([viewer, show]);

/** @param {Owner} owner */
export const keptChunks = owner => stored(prefixOf(owner)).map(([, chunk]) => chunk);

/** @param {Owner} owner @param {string} chunk */
const keyOf = (owner, chunk) => prefixOf(owner) + chunk.slice(0, HEAD_LETTERS);

/** Returns whether storage has taken it. @param {Owner} owner @param {string} chunk */
export const keepChunk = (owner, chunk) =>
  tryStoring(() => {
    localStorage.setItem(keyOf(owner, chunk), chunk);
    return true;
  }) === true;

/** @param {Owner} owner @param {string} chunk */
export const dropChunk = (owner, chunk) => tryStoring(() => localStorage.removeItem(keyOf(owner, chunk)));

/** @param {Owner[]} owners those whose chunks stay */
export function dropOthersChunks(owners) {
  for (const [key] of stored(PREFIX)) {
    if (!owners.some(owner => key.startsWith(prefixOf(owner)))) localStorage.removeItem(key);
  }
}
