// Trace chunks that have no receipt yet. Each has a key of its own in local storage, so that no tab can write over another's.

import { stored } from './storage.js';

/** @typedef {{viewer: string, show: string}} Owner */

const PREFIX = 'lumen-chunk ';

/** So much of a chunk in base64 covers its sitting and its number. */
const HEAD_LETTERS = 18;

/** @param {Owner} owner */
const prefixOf = ({ viewer, show }) => PREFIX + JSON.stringify([viewer, show]);

/** @param {Owner} owner */
export const keptChunks = owner => stored(prefixOf(owner)).map(([, chunk]) => chunk);

/** Follows a change in the chunks that one tab holds. @param {Owner} owner @param {string[]} before @param {string[]} now */
export function keepChunks(owner, before, now) {
  const keyOf = (/** @type {string} */ chunk) => prefixOf(owner) + chunk.slice(0, HEAD_LETTERS);
  const [had, has] = [new Set(before), new Set(now)];
  for (const chunk of before.filter(it => !has.has(it))) localStorage.removeItem(keyOf(chunk));
  for (const chunk of now.filter(it => !had.has(it))) localStorage.setItem(keyOf(chunk), chunk);
}

/** @param {Owner[]} owners those whose chunks stay */
export function dropOthersChunks(owners) {
  for (const [key] of stored(PREFIX)) {
    if (!owners.some(owner => key.startsWith(prefixOf(owner)))) localStorage.removeItem(key);
  }
}
