// A host's mistake is refused at once, and by name.

import WORDS from './words.json' with { type: 'json' };

/** @import { Options } from './lumen.js' */
/** @typedef {[string, (value: any) => boolean]} Rule what a value must be, in words and as a test */

/** @type {Rule} */
export const TEXT = ['a string', it => typeof it === 'string'];
/** @type {Rule} */
const TEXTS = ['an array of strings', it => Array.isArray(it) && it.every(TEXT[1])];
/** @type {Rule} */
export const FLAG = ['true or false', it => typeof it === 'boolean'];
/** @type {Rule} */
export const NUMBER = ['a finite number', Number.isFinite];
/** @type {Rule} */
export const SHARE = ['a number from 0 to 1', it => Number.isFinite(it) && it >= 0 && it <= 1];
/** @type {Rule} */
const CAMERA = ['a whole number from 0', it => Number.isInteger(it) && it >= 0];
/** @type {Rule} */
const OBJECT = ['an object', it => typeof it === 'object' && it !== null];
/** @type {Rule} */
const COLOR = ['a CSS color', it => CSS.supports('color', it)];

/** @type {Record<keyof Options, Rule>} */
const OPTIONS = {
  ticket: TEXT, sites: TEXTS, refuges: TEXTS, route: FLAG, link: TEXT,
  startMs: NUMBER, paused: FLAG, volume: SHARE, muted: FLAG, camera: CAMERA, captions: TEXT,
  gaze: ['{yaw, pitch}', it => [it?.yaw, it?.pitch].every(Number.isFinite)],
  title: TEXT, logo: TEXT, controls: FLAG, figures: FLAG, words: OBJECT, colors: OBJECT,
  locale: ['a language tag', it => typeof it === 'string' && /^[a-z]{2,3}(-[a-z\d]{2,8})*$/i.test(it)],
  tabState: ['{get, set}', it => [it?.get, it?.set].every(part => typeof part === 'function')],
};

/** A value that is undefined counts as left out. @param {string} what @param {object} given @param {Record<string, Rule>} rules */
export function checkFields(what, given, rules) {
  for (const [name, value] of Object.entries(given)) {
    if (!Object.hasOwn(rules, name)) throw new TypeError(`The Lumen player has no ${what} '${name}'.`);
    if (value !== undefined) check(`The ${what} '${name}'`, value, rules[name]);
  }
}

/** @param {string} what @param {unknown} value @param {Rule} rule */
export function check(what, value, [kind, holds]) {
  if (!holds(value)) throw new TypeError(`${what} must be ${kind}.`);
}

/** @param {HTMLElement} element @param {Options} options */
export function checkOptions(element, options) {
  check('What the player is mounted in', element, ['an element', it => it?.nodeType === Node.ELEMENT_NODE && it.namespaceURI === document.documentElement.namespaceURI]);
  check('That element', element, ['of the document that imported the player, and not of another frame', it => (it.ownerDocument.defaultView ?? window) === window]);
  check('The options', options, OBJECT);
  checkFields('option', options, OPTIONS);
  checkFields('word', options.words ?? {}, Object.fromEntries(Object.keys(WORDS).map(key => [key, TEXT])));
  checkFields('color', options.colors ?? {}, { accent: COLOR, text: COLOR, panel: COLOR, page: COLOR });
  if ((options.link === undefined) === (options.ticket === undefined)) throw new TypeError("The Lumen player needs either 'ticket' and 'sites', or 'link'.");
}
