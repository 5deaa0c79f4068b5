// The four checks that tie every byte to the show in the ticket.

import { concat, hex, Reader, utf8 } from './bytes.js';
import { ViewerError } from './error.js';
import { TILES } from './sphere.js';
import { readFormat } from './video/format.js';

/** @import { Bytes } from './bytes.js' */
/** @import { Message } from './decode.js' */
/** @typedef {{segments: number, root: Bytes, title: string, video?: import('./video/format.js').VideoFormat}} Manifest */

const MISSING_CHILD = new Uint8Array(32);

/** @param {Bytes[]} parts */
export const sha256 = async (...parts) => new Uint8Array(await crypto.subtle.digest('SHA-256', concat(...parts)));

/** @param {Bytes} bytes @param {(string | undefined)[]} shows the ids that it may have @returns {Promise<Manifest>} */
export async function checkedManifest(bytes, shows) {
  if (!shows.includes(hex(await sha256(bytes)))) throw new ViewerError('bad-media', "The manifest is not the ticket's show.");
  const from = new Reader(bytes);
  if (from.unsigned(1) !== 1) throw new ViewerError('unsupported', 'The manifest is of a newer version.');
  const segments = from.unsigned(4);
  from.take(8); // The byte scale.
  const root = from.digest();
  const [title, format] = utf8(from.rest()).split('\0');
  return { segments, root, title, video: format === undefined ? undefined : readFormat(format) };
}

/** @param {Manifest} manifest @param {Message<'head'>} head @param {Bytes} bytes the 72 tiles, end to end */
export async function isTrueBase(manifest, { segment, seals, proof, sizes }, bytes) {
  if (segment >= manifest.segments || proof.length !== Math.ceil(Math.log2(manifest.segments))) return false;
  const tiles = new Reader(bytes);
  const [headProven, root] = await Promise.all([
    proves(concat(...seals), segment, proof, manifest.root),
    Promise.all(sizes.map(size => sha256(tiles.take(size)))).then(rootOf),
  ]);
  return headProven && hex(root) === hex(seals[0]);
}

/** @param {Bytes[]} seals @param {Message<'tile'>} firstPiece @param {Bytes} bytes */
export const isTrueTile = async (seals, { tile, level, proof }, bytes) =>
  tile < TILES && level >= 1 && level < seals.length - 1 && proves(bytes, tile, proof, seals[level]);

/** @param {Bytes} content @param {number} position @param {Bytes[]} proof @param {Bytes} root */
async function proves(content, position, proof, root) {
  let node = await sha256(content);
  for (const [i, sibling] of proof.entries()) {
    node = await ((position >> i) & 1 ? sha256(sibling, node) : sha256(node, sibling));
  }
  return hex(node) === hex(root);
}

/** @param {Bytes[]} row @returns {Promise<Bytes>} */
async function rootOf(row) {
  if (row.length === 1) return row[0];
  const parents = Array.from({ length: Math.ceil(row.length / 2) }, (_, i) =>
    sha256(row[2 * i], row[2 * i + 1] ?? MISSING_CHILD),
  );
  return rootOf(await Promise.all(parents));
}
