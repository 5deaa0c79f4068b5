// Where earlier viewers looked in a show, second by second. It is fetched a stretch at a time.

import { byId, fill, list } from './dom.js';
import { percent } from './format.js';

const STRETCH_S = 900;
const TILES = 72;

const dialog = /** @type {HTMLDialogElement} */ (byId('heat'));
const name = /** @type {HTMLInputElement} */ (byId('heat-show'));
const time = /** @type {HTMLInputElement} */ (byId('heat-time'));

/** Promises of the chosen show's stretches, by their first second. */
let stretches = new Map();
let chosen = '';
let latest = 0;

const clock = s => `${Math.floor(s / 60)}:${String(s % 60).padStart(2, '0')}`;

/** @param {(path: string) => Promise<Response>} ask */
export function offerHeatMaps(ask) {
  byId('open-heat').addEventListener('click', () => dialog.showModal());
  byId('close-heat').addEventListener('click', () => dialog.close());
  byId('heat-form').addEventListener('submit', event => {
    event.preventDefault();
    chosen = name.value;
    stretches = new Map();
    time.value = '0';
    show(ask);
  });
  time.addEventListener('input', () => show(ask));
  draw(undefined);
}

async function stretch(ask, fromS) {
  const response = await ask(`api/heat?${new URLSearchParams({ show: chosen, from_s: fromS })}`).catch(error => {
    throw new Error(error.name === 'TimeoutError' ? 'No origin has answered in time. The header says which are up.' : "The dashboard's server does not answer.");
  });
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

async function show(ask) {
  const request = ++latest;
  const atS = Number(time.value);
  const fromS = atS - (atS % STRETCH_S);
  if (!stretches.has(fromS)) {
    byId('heat-note').textContent = 'Asking…';
    stretches.set(fromS, stretch(ask, fromS));
  }
  const heat = await stretches.get(fromS).catch(error => ({ error }));
  if (request !== latest) return;
  const map = heat.maps?.find(it => it.at_s === atS);
  draw(map?.shares);
  if (heat.error) {
    stretches.delete(fromS);
    byId('heat-note').textContent = heat.error.message;
  } else {
    time.max = String(heat.seconds - 1);
    byId('heat-note').textContent = `${heat.title} at ${clock(atS)}${map ? '' : ': fewer than five viewers have a trace here'}`;
  }
}

function draw(shares = Array(TILES).fill(0)) {
  const most = Math.max(...shares);
  list(byId('heat-map'), 'tile', shares, (tile, share) => {
    fill(tile, { level: share >= 0.005 ? percent(share) : '' });
    tile.style.backgroundColor = share > 0 ? `color-mix(in oklab, var(--turning) ${(100 * share) / most}%, var(--well))` : '';
    tile.classList.toggle('bright', share > 0.6 * most);
  });
}
