import { axes, clamp } from '../sphere.js';
import { BOARD_WIDTH, Board } from './board.js';

/** @import { Parts } from '../display.js' */
/** @import { Eye } from '../scene.js' */
/** @import { Pose } from '../sphere.js' */
/** @import { Pen, Ray } from './board.js' */

/**
 * @typedef {object} Widget a button, a bar or, with no `act`, a label
 * @property {number} row
 * @property {number} left
 * @property {number} right
 * @property {string} [text]
 * @property {number} [filled] of a bar, from 0 to 1
 * @property {(part: number) => void} [act] takes how far along it the viewer has pointed
 */

const [ROW, MARGIN, MOST_ROWS] = [96, 24, 5];
const HEIGHT = MOST_ROWS * ROW + 2 * MARGIN;

/** Its middle is this far below the horizon, clear of the stage and of the sign. */
const PITCH_DEG = -24;

/** During play it closes after so long with no pointer on it. */
const IDLE_MS = 4000;

/** The controls in a headset. A controller points at them, and its trigger presses. */
export class Panel {
  #usedAtMs = 0;
  #board;
  #parts;
  #leave;

  /** @param {Parts} parts @param {() => void} leave */
  constructor(parts, leave) {
    this.#parts = parts;
    this.#leave = leave;
    this.#board = new Board(parts.view, parts.scene.gl, HEIGHT);
  }

  get isOpen() {
    return this.#board.anchor !== undefined;
  }

  /** @param {{at: number[], gaze: Pose}} head */
  open({ at, gaze }) {
    this.#board.anchor = { at, axes: axes({ yaw: gaze.yaw, pitch: PITCH_DEG }) };
    this.#usedAtMs = performance.now();
  }

  close() {
    this.#board.anchor = undefined;
  }

  /** Returns whether the ray is on the panel. @param {Ray} ray */
  press(ray) {
    const [widgets, place] = [this.#widgets(), this.#board.hit(ray)];
    if (!place || !covers(widgets, place)) return false;
    const widget = widgetAt(widgets, place);
    widget?.act?.((place[0] - widget.left) / (widget.right - widget.left));
    return true;
  }

  /** @param {Ray[]} rays the controllers' @param {(Eye & {at: number[]})[]} eyes */
  draw(rays, eyes) {
    const [widgets, places] = [this.#widgets(), rays.map(ray => this.#board.hit(ray))];
    const onIt = places.find(place => place && covers(widgets, place));
    if (onIt || this.#parts.view.state !== 'playing') this.#usedAtMs = performance.now();
    if (performance.now() - this.#usedAtMs > IDLE_MS) return this.close();
    const pointed = onIt && widgetAt(widgets, onIt);
    const content = JSON.stringify([pointed, widgets.map(({ text, filled = 0, act }) => [text, Math.round(BOARD_WIDTH * filled), !act])]);
    this.#board.draw(content, pen => this.#paint(pen, widgets, pointed), eyes, onIt ?? places.find(Boolean));
  }

  /** @returns {Widget[]} */
  #widgets() {
    const { view, player, controls, volume, choices } = this.#parts;
    const { playhead } = player;
    const seek = (/** @type {number} */ part) => playhead.seek(playhead.fromMs + part * (playhead.durationMs - playhead.fromMs), performance.now());
    const { volume: level, muted } = volume.loudness;
    const sound = [
      { row: 1, left: 440, right: 600, text: view.say(volume.action), act: () => volume.toggle() },
      { row: 1, left: 620, right: 820, filled: muted ? 0 : level, act: (/** @type {number} */ part) => volume.set({ volume: Math.round(20 * part) / 20, muted: false }) },
    ];
    return [
      { row: 0, left: 32, right: 992, filled: controls.partAt(playhead.positionMs), act: controls.canSeek ? seek : undefined },
      { row: 1, left: 32, right: 192, text: view.say(controls.action), act: () => controls.toggle() },
      { row: 1, left: 200, right: 432, text: controls.timeAt(playhead.positionMs) },
      ...(volume.hasSound ? sound : []),
      { row: 1, left: 840, right: 992, text: view.say('leave-headset'), act: this.#leave },
      ...choices.all.flatMap(({ word, options, chosen, disabled, choose }, i) => {
        const step = (/** @type {number} */ by) => (disabled ? undefined : () => choose((Math.max(chosen, -by) + by + options.length) % options.length));
        return [
          { row: 2 + i, left: 32, right: 192, text: view.say(word) },
          { row: 2 + i, left: 200, right: 300, text: '‹', act: step(-1) },
          { row: 2 + i, left: 308, right: 884, text: options[chosen] ?? '' },
          { row: 2 + i, left: 892, right: 992, text: '›', act: step(1) },
        ];
      }),
    ];
  }

  /** @param {Pen} pen @param {Widget[]} widgets @param {Widget | undefined} pointed */
  #paint(pen, widgets, pointed) {
    const [panel, text, accent] = /** @type {const} */ (['panel', 'text', 'accent']).map(name => this.#parts.view.color(name));
    const box = (/** @type {string} */ fillStyle, /** @type {number} */ globalAlpha, /** @type {number[]} */ [x, y, width, height]) => {
      Object.assign(pen, { fillStyle, globalAlpha }).beginPath();
      pen.roundRect(x, y, width, height, 16);
      pen.fill();
    };
    box(panel, 1, [0, 0, BOARD_WIDTH, heightOf(widgets)]);
    pen.font = '600 34px system-ui, sans-serif';
    for (const widget of widgets) {
      const { row, left, right, filled, act } = widget;
      const [middle, width, lit] = [MARGIN + (row + 0.5) * ROW, right - left, act && widget === pointed];
      if (filled === undefined) {
        if (act) box(lit ? accent : text, lit ? 1 : 0.16, [left, middle - 38, width, 76]);
        Object.assign(pen, { fillStyle: lit ? panel : text, globalAlpha: 1 }).fillText(widget.text ?? '', left + width / 2, middle, width - 16);
      } else {
        const thick = lit ? 28 : 16;
        box(text, 0.25, [left, middle - thick / 2, width, thick]);
        box(accent, 1, [left, middle - thick / 2, width * clamp(filled, 0, 1), thick]);
      }
    }
  }
}

/** @param {Widget[]} widgets */
const heightOf = widgets => 2 * MARGIN + ROW * (1 + Math.max(...widgets.map(({ row }) => row)));

/** @param {Widget[]} widgets @param {number[]} place */
const covers = (widgets, [x, y]) => x >= 0 && x <= BOARD_WIDTH && y >= 0 && y <= heightOf(widgets);

/** @param {Widget[]} widgets @param {number[]} place */
const widgetAt = (widgets, [x, y]) => widgets.find(({ row, left, right }) => row === Math.floor((y - MARGIN) / ROW) && x >= left && x <= right);
