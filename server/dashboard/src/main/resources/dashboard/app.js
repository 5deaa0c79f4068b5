// Signs in, asks for the fleet up to twice a second, and hands it to the panels.

import { byId, setQuery } from './dom.js';
import { showEvents } from './events.js';
import { addSiteFill } from './fill.js';
import { onSelect, showSites } from './fleet.js';
import { showHeader } from './header.js';
import { offerHeatMaps } from './heat.js';
import { showNeighborhood } from './neighborhood.js';
import { showSite } from './site.js';

const PERIOD_MS = 500;
const MOST_SITES_A_SECOND = 1200;
const TIMEOUT_MS = 3000;
const REPORT_TIMEOUT_MS = 30000;
let timer;
let latestRequest = 0;
let key = kept();

/** Takes the key out of the address, so that it is not bookmarked or seen on a shared screen. */
function takeKey() {
  const given = new URLSearchParams(location.hash.slice(1)).get('key');
  if (given) {
    keep(given);
    history.replaceState(null, '', location.pathname + location.search);
  }
}

function keep(newKey) {
  key = newKey;
  try {
    sessionStorage.setItem('key', key);
  } catch {
    // Storage is blocked, so a reload will ask again.
  }
}

function kept() {
  try {
    return sessionStorage.getItem('key') ?? '';
  } catch {
    return '';
  }
}

function askForKey(refused) {
  keep('');
  latestRequest++;
  byId('unanswered').hidden = true;
  byId('page').hidden = byId('offline').hidden = true;
  byId('sign-in').hidden = false;
  byId('refused').hidden = !refused;
}

const ask = (path, timeoutMs) => fetch(path, { headers: { authorization: `Bearer ${encodeURIComponent(key)}` }, signal: AbortSignal.timeout(timeoutMs) });

/** Resolves to the fleet, or else to an HTTP status, which is 0 if there was no answer. */
async function fetchFleet() {
  try {
    const response = await ask(`api/fleet${location.search}`, TIMEOUT_MS);
    return response.ok ? { fleet: await response.json() } : { status: response.status };
  } catch {
    return { status: 0 };
  }
}

async function refresh() {
  clearTimeout(timer);
  if (!key) return askForKey(false);
  const request = ++latestRequest;
  const { fleet, status } = await fetchFleet();
  if (request !== latestRequest) return;
  if (status === 401) return askForKey(true);
  const wanted = new URLSearchParams(location.search).get('site');
  if (status === 404 && wanted) return select('', `There is no site ${wanted}. This is the busiest one.`);
  timer = setTimeout(refresh, Math.max(PERIOD_MS, (1000 * (fleet?.sites.length ?? 0)) / MOST_SITES_A_SECOND));
  byId('refused').hidden = true;
  byId('offline').hidden = Boolean(fleet) || byId('page').hidden;
  byId('unanswered').hidden = Boolean(fleet) || !byId('page').hidden;
  if (!fleet) return;
  byId('sign-in').hidden = true;
  byId('page').hidden = false;
  addSiteFill(fleet.sites);
  for (const show of [showHeader, showSites, showSite, showNeighborhood, showEvents]) show(fleet);
}

byId('sign-in').addEventListener('submit', event => {
  event.preventDefault();
  keep(/** @type {HTMLInputElement} */ (byId('token')).value.trim());
  /** @type {HTMLFormElement} */ (event.target).reset();
  refresh();
});

byId('sign-out').addEventListener('click', () => {
  keep('');
  location.reload(); // No figure stays in the page.
});

/** With no site, the server chooses. */
function select(site, notice) {
  byId('no-site').textContent = notice;
  setQuery({ site });
  refresh();
}

onSelect(site => {
  select(site, '');
  // Where the panels are stacked, the site's is off the screen.
  if (byId('to-fleet').checkVisibility()) byId('site').scrollIntoView();
});

byId('to-fleet').addEventListener('click', () => byId('fleet').scrollIntoView());

offerHeatMaps(path => ask(path, REPORT_TIMEOUT_MS));

function start() {
  takeKey();
  refresh();
}

addEventListener('hashchange', start);
start();
