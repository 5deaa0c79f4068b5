// Opens the link, and keeps the player and the page going.

import { Controls } from './controls.js';
import { Display } from './display.js';
import { byId, fill } from './dom.js';
import { ViewerError } from './error.js';
import { showFigures } from './figures.js';
import { Look } from './look.js';
import { recall, remember } from './memory.js';
import { showMessage } from './messages.js';
import { untilOpen } from './opening.js';
import { Player } from './player.js';
import { Scene } from './scene.js';
import { Status } from './status.js';
import { Decoders } from './video/decoders.js';

/** @import { Progress, Viewing } from './memory.js' */

const TICK_MS = 20;
const PAGE_MS = 100;
const REMEMBER_MS = 1000;

/** Saves what has changed of the viewing. */
let save = () => {};

async function start() {
  const viewing = recall();
  if (!isSecureContext) throw new ViewerError('insecure', 'Checking tiles needs a page from HTTPS or loopback.');
  const note = remember(viewing);
  history.replaceState(history.state, '', location.pathname + location.search); // The ticket should not be shared by accident.
  fill({ viewer: viewing.viewer });
  const canvas = /** @type {HTMLCanvasElement} */ (document.querySelector('canvas'));
  const finding = Decoders.find();
  const scene = new Scene(canvas);
  if (viewing.opensAtMs && viewing.pass === viewing.ticket) await untilOpen(viewing);
  document.body.dataset.state = 'loading';
  document.body.classList.add('waiting');
  const decoders = await finding;
  const twin = viewing.twin && (await decoders.prefersAv1()) ? viewing.twin : undefined;
  play({ ...viewing, twin }, decoders, scene, new Look(canvas, viewing.gaze), note);
}

/** @param {Viewing} viewing @param {Decoders} decoders @param {Scene} scene @param {Look} look @param {(progress: Partial<Progress>) => void} note */
function play(viewing, decoders, scene, look, note) {
  const player = new Player(viewing, decoders, document.hidden, performance.now());
  const { playhead } = player;
  const controls = new Controls(player, look);
  const display = new Display({ player, decoders, scene, look, controls, loudness: viewing.loudness });
  const status = new Status(player, scene);
  let { paused } = playhead;

  function tick() {
    const nowMs = performance.now();
    // Nobody looks at a hidden tab, so it should neither take a site's link nor add to the trace.
    playhead.see(!display.isUnseen, nowMs);
    player.tick(nowMs);
    display.follow(nowMs);
  }

  function show() {
    const nowMs = performance.now();
    // A reload keeps the history entry as it was before the page's last events.
    if (playhead.paused !== paused) save();
    paused = playhead.paused;
    status.show(nowMs);
    controls.show(nowMs);
    showFigures(player, look, scene.drawnLevels);
    if (display.playback) fill({ medium: display.playback.description });
  }

  // A tab that has stopped must not undo the place or the pass of the one that plays.
  save = () => {
    const progress = { ...player.progress, gaze: look.gaze, loudness: display.playback?.volume?.loudness ?? viewing.loudness };
    if (player.title) note(player.failure ? { unsaved: progress.unsaved, paused: false } : progress);
    else if (!player.failure) note({ pass: progress.pass });
  };

  // This is also the last event of a page that is closed, reloaded or left.
  document.addEventListener('visibilitychange', () => {
    // A page that is reloading must not bid as a hidden one, or its site would keep no place for it.
    setTimeout(tick);
    playhead.see(!display.isUnseen, performance.now());
    display.follow(performance.now());
    save();
  });
  addEventListener('pagehide', () => {
    player.prepareToEnd();
    save();
  });
  setInterval(tick, TICK_MS);
  setInterval(show, PAGE_MS);
  setInterval(save, REMEMBER_MS);
  tick();
  show();
}

byId('not-loaded').remove();

// A link that is opened in this tab changes only the fragment, and Back and Forward between two links not even that.
addEventListener('popstate', () => {
  save();
  location.reload();
});
start().catch(error => {
  showMessage(error instanceof ViewerError ? error : new ViewerError('unsupported', String(error)));
  document.body.dataset.state = 'stopped';
});

// Tests watch the running page through this.
export { Playhead } from './playhead.js';
