// The panel of figures, and the map of the sphere.

import { WebView } from '../core.js';
import { LEVEL_COLORS } from '../scene.js';
import { TILES, tileAt } from '../sphere.js';

/** @import { Look } from '../look.js' */
/** @import { Player } from '../player.js' */
/** @import { View } from './view.js' */

/** Less of the view than this is a sliver. */
const LEAST_SHARE = 0.001;

/** @param {HTMLElement} cell @param {number | undefined} level */
function showLevel(cell, level) {
  const text = String(level ?? '');
  if (cell.textContent === text) return;
  cell.textContent = text;
  cell.dataset.level = text;
  cell.style.background = level === undefined ? '' : LEVEL_COLORS[level];
}

const threeDigits = new Intl.NumberFormat('en', { maximumSignificantDigits: 3 });

/** @param {number | undefined} bytesPerSecond */
const mbps = bytesPerSecond => (bytesPerSecond ? `${threeDigits.format((bytesPerSecond * 8) / 1e6)} Mbps` : '–');

/** They are for whoever runs the service, and only in English. */
export class Figures {
  #view;
  #mapCells;

  /** @param {View} view */
  constructor(view) {
    const cellsIn = (/** @type {string} */ id, /** @type {number} */ length) => Array.from({ length }, () => view.byId(id).appendChild(document.createElement('b')));
    this.#view = view;
    this.#mapCells = cellsIn('map', TILES);
    cellsIn('ramp', LEVEL_COLORS.length).forEach(showLevel);
    view.listen(view.byId('show-figures'), 'click', () => {
      view.byId('figures').hidden = this.areOpen;
      view.byId('show-figures').setAttribute('aria-expanded', String(this.areOpen));
    });
  }

  get areOpen() {
    return !this.#view.byId('figures').hidden;
  }

  /** @param {Player} player @param {Look} look @param {Uint8Array | undefined} drawnLevels */
  show(player, { gaze, lens }, drawnLevels) {
    const { playhead, shown: { buffer }, trace, status, trouble, renewals } = player;
    const { site, lostChunks } = status;
    const levels = buffer.base(playhead.segment) && drawnLevels;
    const inView = new WebView().shares(gaze, lens);
    const centre = tileAt(gaze);
    for (const [tile, cell] of this.#mapCells.entries()) {
      showLevel(cell, levels?.[tile]);
      cell.classList.toggle('seen', inView[tile] > LEAST_SHARE);
      cell.classList.toggle('centre', tile === centre);
    }
    this.#view.byId('eye').style.left = `${(gaze.yaw + 180) / 3.6}%`;
    this.#view.byId('eye').style.top = `${(90 - gaze.pitch) / 1.8}%`;

    this.#view.fill({
      level: levels ? inView.reduce((sum, share, tile) => sum + share * levels[tile], 0).toFixed(1) : '–',
      buffer: `${(playhead.bufferedMs / 1000).toFixed(1)} s`,
      site: site ? `${site}${status.address === status.home ? '' : ' (away)'}` : '–',
      link: mbps(status.linkRate),
      'round-trip': status.roundTripMs ? `${Math.max(1, Math.round(status.roundTripMs))} ms` : '–',
      checked: buffer.checkedTiles,
      refused: status.rejected,
      stalls: status.stalls,
      moves: status.moves,
      saved: `${trace.saved} of ${trace.saved + trace.waiting + lostChunks}${lostChunks ? `, ${lostChunks} lost` : ''}`,
      renewals,
      trouble: trouble ? `A site was not believed: ${trouble.message}.` : '',
    });
  }
}
