// A show's set list, captions, poster and thumbnails, which any site gives for the ticket. See docs/tasks/songs.md.

import { refusal } from './error.js';
import { isSafeAddress } from './invitation.js';

/** @import { Song } from './lumen.js' */
/** @typedef {{fromMs: number, untilMs: number, text: string}} Cue */
/**
 * @typedef {object} Index
 * @property {string} [title]
 * @property {string[]} [cameras]
 * @property {{title: string, from_s: number, until_s: number}[]} [songs]
 * @property {{language: string, path: string}[]} [captions]
 * @property {string} [poster]
 * @property {string} [plain]
 * @property {number} [plain_from_s]
 * @property {{every_s: number, path: string}} [thumbnails]
 */

const ANSWER_MS = 10_000;

/** It doubles with each failure, since a whole audience may be asking. */
const FIRST_REST_MS = 2000;

/** Something that is fetched when it is first wanted, and again after a rest if that fails. @template T */
class Fetched {
  /** @type {T | undefined} */
  #value;
  #tries = 0;
  #nextAtMs = 0;
  #load;

  /** @param {(tries: number) => Promise<T>} load */
  constructor(load) {
    this.#load = load;
  }

  get value() {
    return this.#value;
  }

  want() {
    if (performance.now() < this.#nextAtMs) return this.#value;
    this.#nextAtMs = Infinity;
    this.#load(this.#tries).then(
      value => {
        this.#value = value;
      },
      () => {
        this.#nextAtMs = performance.now() + FIRST_REST_MS * 2 ** this.#tries++ * (1 + Math.random());
      },
    );
    return undefined;
  }
}

/** The show plays without any of it, so each getter gives what has come so far. */
export class Notes {
  /** @type {Fetched<Index>} */
  #index = new Fetched(async tries => (await this.#get('/v1/about', {}, tries)).json());

  /** By path and query. @type {Map<string, Fetched<any>>} */
  #files = new Map();

  /** Of `ofCamera`, which stays with a site that answers. */
  #misses = 0;
  #access;
  #signal;

  /** @param {() => {pass: string, sites: string[]}} access the best site first @param {AbortSignal} signal */
  constructor(access, signal) {
    this.#access = access;
    this.#signal = signal;
  }

  want() {
    this.#index.want();
  }

  /** Asks anew, and throws a ViewerError if the ticket is refused. A site that has no notes gives none. @param {number} camera @returns {Promise<Index>} */
  async ofCamera(camera) {
    const answer = await this.#ask('/v1/about', { camera }, this.#misses++);
    if (answer.status === 403) throw refusal('bad-ticket', await answer.text());
    const index = answer.status === 404 ? {} : await answer.json();
    this.#misses--;
    return index;
  }

  get title() {
    return this.#index.value?.title;
  }

  get cameras() {
    return this.#index.value?.cameras ?? [];
  }

  /** @returns {Song[]} */
  get songs() {
    return (this.#index.value?.songs ?? []).map(({ title, from_s, until_s }) => ({ title, fromMs: 1000 * from_s, untilMs: 1000 * until_s }));
  }

  get languages() {
    return (this.#index.value?.captions ?? []).map(({ language }) => language);
  }

  /** Its place in the set list, or -1 between songs. @param {number} positionMs */
  songAt(positionMs) {
    return this.songs.findLastIndex(({ fromMs, untilMs }) => fromMs <= positionMs && positionMs < untilMs);
  }

  /**
   * The show's language that serves a tag, or '' if none does. Case does not count. A tag loses its last parts until one
   * fits, so 'en-US' finds 'en', and then takes any of its language in the same script, so 'pt' finds 'pt-BR'.
   * @param {string} tag
   */
  languageFor(tag) {
    const { languages } = this;
    for (const parts = tag.toLowerCase().split(/[-_]/); parts.length; parts.pop()) {
      const found = languages.find(it => it.toLowerCase() === parts.join('-'));
      if (found) return found;
    }
    return (tag && languages.find(it => writingOf(it) === writingOf(tag))) || '';
  }

  /** @param {string} tag @param {number} positionMs */
  captionAt(tag, positionMs) {
    const language = this.languageFor(tag);
    const path = this.#index.value?.captions?.find(it => it.language === language)?.path;
    const cues = this.#file(path, {}, async answer => readCues(await answer.text())) ?? [];
    return cues.flatMap(({ fromMs, untilMs, text }) => (fromMs <= positionMs && positionMs < untilMs ? [text] : [])).join('\n');
  }

  get poster() {
    return this.#file(this.#index.value?.poster, {}, readPicture);
  }

  /** @param {number} positionMs @param {number} camera */
  thumbnailAt(positionMs, camera) {
    const { every_s: everyS = 1, path } = this.#index.value?.thumbnails ?? {};
    return this.#file(path, { at_s: everyS * Math.floor(positionMs / 1000 / everyS), camera }, readPicture);
  }

  /** @template T @param {string | undefined} path @param {Record<string, number>} query @param {(answer: Response) => Promise<T>} read @returns {T | undefined} */
  #file(path, query, read) {
    if (!path) return undefined;
    const key = path + JSON.stringify(query);
    const file = this.#files.get(key) ?? new Fetched(async tries => read(await this.#get(path, query, tries)));
    this.#files.set(key, file);
    return file.want();
  }

  /** @param {string} path @param {Record<string, number>} query @param {number} tries */
  async #get(path, query, tries) {
    const answer = await this.#ask(path, query, tries);
    if (!answer.ok) throw new Error(`${path} has status ${answer.status}`);
    return answer;
  }

  /** Each try goes to the next site. @param {string} path @param {Record<string, number>} query @param {number} tries */
  #ask(path, query, tries) {
    const { pass, sites } = this.#access();
    const known = [...new Set(sites.filter(isSafeAddress))];
    const url = Object.assign(new URL(known[tries % known.length].replace('ws', 'http')), { pathname: path });
    for (const [name, value] of Object.entries({ ...query, ticket: pass })) url.searchParams.set(name, String(value));
    return fetch(url, { credentials: 'omit', signal: AbortSignal.any([this.#signal, AbortSignal.timeout(ANSWER_MS)]) });
  }
}

/** A picture that is fetched, and not linked, needs nothing more of a host's policy. @param {Response} answer */
const readPicture = async answer => createImageBitmap(await answer.blob());

/** @type {Record<string, string>} */
const ESCAPED = { amp: '&', lt: '<', gt: '>' };

/** Sites give WebVTT with no markup. @param {string} webVtt @returns {Cue[]} */
export function readCues(webVtt) {
  const ms = (/** @type {string} */ time) => Math.round(1000 * time.split(':').reduce((sum, part) => 60 * sum + Number(part), 0));
  return [...webVtt.matchAll(/^([\d:.]+) --> ([\d:.]+).*\n((?:.+\n?)+)/gm)].map(([, from, until, text]) => ({
    fromMs: ms(from),
    untilMs: ms(until),
    text: text.trimEnd().replace(/&(amp|lt|gt);/g, (_, name) => ESCAPED[name]),
  }));
}

/** A tag's language and its likely script, or the tag itself if it is ill-formed. @param {string} tag */
function writingOf(tag) {
  try {
    const { language, script } = new Intl.Locale(tag.replaceAll('_', '-')).maximize();
    return `${language}-${script}`;
  } catch {
    return tag;
  }
}
