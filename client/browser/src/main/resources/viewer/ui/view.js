// All data reaches the page as text.

import { trusted } from '../trusted.js';
import WORDS from '../words.json' with { type: 'json' };
import styles from './player.css';
import markup from './player.html';

/** @import { Options, State } from '../lumen.js' */
/** @typedef {keyof typeof WORDS} Word */
/** @typedef {HTMLElementEventMap & WindowEventMap & DocumentEventMap & {webglcontextlost: Event, webglcontextrestored: Event, devicechange: Event}} Events */

/** The player's elements, in the host's words and colors. What listens or ticks through it ends with it. */
export class View {
  #closer = new AbortController();
  signal = this.#closer.signal;

  /** @type {Partial<Record<Word, string>>} */
  #words;
  #elements;

  /** Inside another page, a shadow root keeps each one's styles and ids from the other. @param {HTMLElement} element @param {Options} options */
  constructor(element, { words = {}, locale = 'en', colors = {}, logo, controls = true, figures = false }) {
    const frame = element === document.body ? undefined : element.appendChild(document.createElement('div'));
    const scope = frame?.attachShadow({ mode: 'open' }) ?? document;
    const root = frame ? scope.appendChild(Object.assign(document.createElement('div'), { tabIndex: 0 })) : element;
    const sheet = new CSSStyleSheet();
    sheet.replaceSync(styles);
    scope.adoptedStyleSheets = [...scope.adoptedStyleSheets, sheet];
    const parts = [...Object.assign(document.createElement('template'), { innerHTML: trusted.createHTML(markup) }).content.children];
    root.append(...parts);
    root.classList.add('lumen');
    root.classList.toggle('bare', !controls);
    root.lang = locale;
    this.signal.addEventListener('abort', () => {
      for (const part of frame ? [frame] : parts) part.remove();
      scope.adoptedStyleSheets = scope.adoptedStyleSheets.filter(it => it !== sheet);
    });

    this.root = root;
    this.locale = locale;
    this.#words = { 'part-ended': words.ended, ...words }; // A host's language comes before the finer word.
    this.#elements = new Map([...root.querySelectorAll('[id]')].map(it => [it.id, /** @type {HTMLElement} */ (it)]));
    for (const [name, color] of Object.entries(colors)) root.style.setProperty(`--lumen-${name}`, color ?? null);
    for (const it of root.querySelectorAll('[data-text]')) it.textContent = this.say(/** @type {Word} */ (it.getAttribute('data-text')));
    for (const it of root.querySelectorAll('[data-label]')) this.label(it.id, /** @type {Word} */ (it.getAttribute('data-label')));
    if (logo) Object.assign(this.byId('logo'), { src: logo, hidden: false });
    this.byId('show-figures').hidden = !figures;
    this.state = 'loading';
  }

  get state() {
    return /** @type {State} */ (this.root.dataset.state);
  }

  set state(state) {
    this.root.dataset.state = state;
  }

  /** @param {string} id */
  byId(id) {
    return /** @type {HTMLElement} */ (this.#elements.get(id));
  }

  /** @param {Record<string, string | number>} texts by element id */
  fill(texts) {
    for (const [id, text] of Object.entries(texts)) {
      if (this.byId(id).textContent !== String(text)) this.byId(id).textContent = String(text);
    }
  }

  /** @param {Word} word @param {Record<string, string | number>} values for its {names} */
  say(word, values = {}) {
    return (this.#words[word] ?? WORDS[word]).replace(/\{(\w+)\}/g, (all, name) => String(values[name] ?? all));
  }

  /** The word also chooses a button's icon. @param {string} id @param {Word} word */
  label(id, word) {
    this.byId(id).dataset.label = word;
    this.byId(id).setAttribute('aria-label', this.say(word));
  }

  /** @param {'accent' | 'text' | 'panel'} name */
  color(name) {
    return getComputedStyle(this.root).getPropertyValue(`--${name}`);
  }

  /** Gives the keys back to the picture. @param {HTMLElement | null} focused */
  release(focused) {
    focused?.blur();
    if (focused) this.root.focus({ preventScroll: true });
  }

  /** @template {keyof Events} T @param {EventTarget} target @param {T} type @param {(event: Events[T]) => unknown} listener @param {AddEventListenerOptions} options */
  listen(target, type, listener, options = {}) {
    target.addEventListener(type, /** @type {EventListener} */ (listener), { ...options, signal: this.signal });
  }

  /** @param {number} ms @param {() => void} task */
  every(ms, task) {
    const timer = setInterval(task, ms);
    this.signal.addEventListener('abort', () => clearInterval(timer));
  }

  close() {
    this.state = 'stopped';
    this.#closer.abort();
  }
}

/** @param {KeyboardEvent} event @param {string} letter */
export const isShortcut = ({ key, repeat, ctrlKey, metaKey, target }, letter) =>
  key.toLowerCase() === letter && !repeat && !ctrlKey && !metaKey && !(target instanceof HTMLSelectElement);

/** Such as 2:08 or 1:02:08. @param {number} ms @param {boolean} withHours even if there are none */
export function clock(ms, withHours = false) {
  if (!Number.isFinite(ms)) return '–';
  const [hours, minutes, seconds] = [ms / 3_600_000, (ms / 60_000) % 60, (ms / 1000) % 60].map(Math.floor);
  const pad = (/** @type {number} */ part) => String(part).padStart(2, '0');
  return `${hours || withHours ? `${hours}:${pad(minutes)}` : minutes}:${pad(seconds)}`;
}
