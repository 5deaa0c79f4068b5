// The workers' scripts travel inside the page's. So they are of its release, need no server later, and may come from another origin.

import { trusted } from '../trusted.js';
import sound from './sound-worker.txt';
import video from './worker.txt';

const addressOf = (/** @type {string} */ script) => URL.createObjectURL(new Blob([script], { type: 'text/javascript' }));

/** @type {Record<string, string>} */
const addresses = {};

/** @param {'sound' | 'video'} name */
export function startWorker(name) {
  addresses[name] ??= addressOf({ sound, video }[name]);
  return new Worker(trusted.createScriptURL(addresses[name]), { type: 'module', name });
}
