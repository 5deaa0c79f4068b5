/** @import { View, Word } from './view.js' */

/**
 * @typedef {object} Choice one thing that the viewer can choose, on the page and in a headset
 * @property {Word} word what it is called, which is also the id of its element
 * @property {string[]} options
 * @property {number} chosen -1 for none
 * @property {boolean} [disabled]
 * @property {(option: number) => void} choose
 */

/** The row of lists above the seek bar. */
export class Choices {
  /** @type {(() => Choice | undefined)[]} */
  #sources = [];
  #built = '';
  #view;

  /** @param {View} view */
  constructor(view) {
    this.#view = view;
  }

  /** @param {() => Choice | undefined} source gives the choice as it stands, if there is one */
  add(source) {
    this.#sources.push(source);
  }

  get all() {
    return this.#sources.flatMap(source => source() ?? []);
  }

  show() {
    const [{ all }, row] = [this, this.#view.byId('choices')];
    const shape = JSON.stringify(all.map(({ word, options, chosen }) => [word, options, chosen < 0]));
    if (shape !== this.#built) row.replaceChildren(...all.map(choice => this.#list(choice)));
    this.#built = shape;
    row.hidden = all.length === 0;
    for (const [i, { chosen, disabled = false }] of all.entries()) {
      const list = /** @type {HTMLSelectElement} */ (row.children[i]);
      list.disabled = disabled;
      // A list that is open shows what the pointer is on, and must not be set back.
      if (list.dataset.chosen !== String(chosen)) list.selectedIndex = chosen < 0 ? list.length - 1 : chosen;
      list.dataset.chosen = String(chosen);
    }
  }

  /** @param {Choice} choice */
  #list({ word, options, chosen, choose }) {
    const list = Object.assign(document.createElement('select'), { id: word, ariaLabel: this.#view.say(word) });
    list.append(...options.map(option => new Option(option)));
    if (chosen < 0) list.append(Object.assign(new Option(this.#view.say(word)), { hidden: true, disabled: true }));
    list.addEventListener('change', () => {
      list.dataset.chosen = '';
      choose(list.selectedIndex);
      if (!list.matches(':focus-visible') || list.matches(':hover')) this.#view.release(list);
    });
    return list;
  }
}
