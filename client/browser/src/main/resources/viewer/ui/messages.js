import { clock } from './view.js';

/** @import { ViewerError } from '../error.js' */
/** @import { Invitation } from '../invitation.js' */
/** @import { ErrorKind } from '../lumen.js' */
/** @import { View, Word } from './view.js' */

const DAY_MS = 86_400_000;

/** The messages with a button, which begins anew. @type {Partial<Record<ErrorKind, Word>>} */
const ACTIONS = { 'av1-withdrawn': 'reload', 'bad-message': 'reload', 'picture-lost': 'reload', 'no-script': 'reload', 'watching-elsewhere': 'watch-here' };

/** What the viewer is told. Each message says what has happened, and what to do next. */
export class Messages {
  /** The one that is shown. @type {ViewerError | undefined} */
  error;
  #view;

  /** @param {View} view @param {() => void} restart */
  constructor(view, restart) {
    this.#view = view;
    view.listen(view.byId('error-action'), 'click', restart);
  }

  /** @param {ViewerError | undefined} error none clears the message */
  show(error) {
    const view = this.#view;
    this.error = error;
    this.#showPanel(error !== undefined);
    if (!error) return;
    const { kind, message } = error;
    view.byId('error-details').hidden = false;
    const action = ACTIONS[kind];
    view.fill({ 'error-heading': view.say(kind), 'error-step': view.say(`${kind}-step`), 'error-action': action ? view.say(action) : '', countdown: '', 'error-kind': kind, 'error-cause': message });
  }

  /** @param {Invitation} invitation @param {number} leftMs until it opens @param {boolean} confirmed whether a site has just found the ticket good */
  showCountdown({ opensAtMs, startsAtMs }, leftMs, confirmed) {
    const step = this.#view.say(confirmed ? 'checked' : 'checking');
    if (startsAtMs) this.#count(this.#dated('starts', startsAtMs), `${this.#dated('lobby-opens', opensAtMs)} ${step}`, leftMs + startsAtMs - opensAtMs);
    else this.#count(this.#dated('opens', opensAtMs), step, leftMs);
  }

  /** @param {string} title @param {number} leftMs @param {ViewerError | undefined} trouble why no site serves the viewer */
  showLobby(title, leftMs, trouble) {
    const view = this.#view;
    this.error = trouble;
    // To wait for a place is part of a lobby.
    const heading = trouble && trouble.kind !== 'full' ? view.say(trouble.kind) : view.say('lobby', { title: `\u2068${title || view.say('untitled')}\u2069` });
    this.#count(heading, view.say(trouble ? `${trouble.kind}-step` : 'lobby-step'), leftMs);
  }

  /** One line over the picture. @param {Word | undefined} word @param {boolean} fades with the controls */
  showNotice(word, fades) {
    this.#view.fill({ notice: word ? this.#view.say(word) : '' });
    this.#view.byId('notice').classList.toggle('fades', fades);
  }

  /** What the page says now, for a viewer in a headset, who cannot see it. */
  get shownWords() {
    const view = this.#view;
    const faded = view.byId('notice').matches('.idle .fades');
    const ids = view.byId('error').hidden ? ['sound-trouble', ...(faded ? [] : ['notice'])] : ['error-heading', 'countdown'];
    return ids.map(id => view.byId(id)).flatMap(it => (it.hidden || !it.textContent ? [] : [it.textContent]));
  }

  /** @param {Word} word @param {number} atMs */
  #dated(word, atMs) {
    const year = new Date(atMs).getFullYear() === new Date().getFullYear() ? undefined : 'numeric';
    const time = new Date(atMs).toLocaleString(this.#view.locale, { weekday: 'long', year, month: 'long', day: 'numeric', hour: 'numeric', minute: '2-digit', timeZoneName: 'short' });
    return this.#view.say(word, { time });
  }

  /** On a small screen the panel would cover the button for the sound, so it takes that in. @param {boolean} shown */
  #showPanel(shown) {
    const view = this.#view;
    if (view.byId('error').hidden !== shown) return;
    view.byId('error').hidden = !shown;
    view.byId(shown ? 'error-details' : 'advice').before(view.byId('allow-sound'));
  }

  /** @param {string} heading @param {string} step @param {number} leftMs */
  #count(heading, step, leftMs) {
    const view = this.#view;
    const wholeMs = 1000 * Math.ceil(Math.max(0, leftMs) / 1000);
    const [count, rest] = [Math.floor(wholeMs / DAY_MS), clock(wholeMs % DAY_MS, wholeMs >= DAY_MS)];
    this.#showPanel(true);
    view.byId('error-details').hidden = true;
    view.fill({ 'error-heading': heading, 'error-step': step, 'error-action': '', countdown: count ? view.say(count === 1 ? 'day' : 'days', { count, clock: rest }) : rest });
  }
}
