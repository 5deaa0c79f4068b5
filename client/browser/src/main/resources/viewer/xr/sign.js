import { axes } from '../sphere.js';
import { BOARD_WIDTH, Board } from './board.js';

/** @import { Eye } from '../scene.js' */
/** @import { Pose } from '../sphere.js' */
/** @import { View } from '../ui/view.js' */

const [HEIGHT, LINE] = [256, 80];

/** The page's messages, in a headset. */
export class Sign {
  #board;
  #view;

  /** @param {View} view @param {WebGL2RenderingContext} gl */
  constructor(view, gl) {
    this.#view = view;
    this.#board = new Board(view, gl, HEIGHT);
  }

  /** New words come up where the viewer looks. @param {string[]} lines @param {{at: number[], gaze: Pose}} head @param {(Eye & {at: number[]})[]} eyes */
  draw(lines, { at, gaze }, eyes) {
    const board = this.#board;
    board.anchor = lines.length > 0 ? (board.anchor ?? { at, axes: axes({ yaw: gaze.yaw, pitch: 0 }) }) : undefined;
    board.draw(lines.join(), pen => this.#paint(pen, lines), eyes);
  }

  /** @param {import('./board.js').Pen} pen @param {string[]} lines */
  #paint(pen, lines) {
    Object.assign(pen, { fillStyle: this.#view.color('panel'), font: '600 56px system-ui, sans-serif' });
    pen.fillRect(0, 0, BOARD_WIDTH, HEIGHT);
    pen.fillStyle = this.#view.color('text');
    for (const [i, line] of lines.entries()) pen.fillText(line, BOARD_WIDTH / 2, HEIGHT / 2 + LINE * (i - (lines.length - 1) / 2), BOARD_WIDTH - LINE);
  }
}
