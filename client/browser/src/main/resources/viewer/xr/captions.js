import { axes, wrap } from '../sphere.js';
import { BOARD_WIDTH, Board } from './board.js';

/** @import { Eye } from '../scene.js' */
/** @import { Pose } from '../sphere.js' */
/** @import { View } from '../ui/view.js' */
/** @import { Pen } from './board.js' */

const [LINE, MOST_LINES, MARGIN] = [56, 4, 16];

/** Between the stage and the panel. */
const PITCH_DEG = -8;

/** They stay put until the head has turned so far, and then come up ahead of it again. */
const FOLLOW_DEG = 35;

/** Captions in a headset. */
export class Captions {
  #yaw = 0;
  #board;

  /** @param {View} view @param {WebGL2RenderingContext} gl */
  constructor(view, gl) {
    this.#board = new Board(view, gl, MOST_LINES * LINE);
  }

  /** @param {string} text @param {{at: number[], gaze: Pose}} head @param {(Eye & {at: number[]})[]} eyes */
  draw(text, { at, gaze }, eyes) {
    const board = this.#board;
    if (!board.anchor || Math.abs(wrap(gaze.yaw - this.#yaw)) > FOLLOW_DEG) {
      this.#yaw = gaze.yaw;
      board.anchor = { at, axes: axes({ yaw: gaze.yaw, pitch: PITCH_DEG }) };
    }
    if (text) board.draw(text, pen => paint(pen, text), eyes);
  }
}

/** @param {Pen} pen @param {string} text */
function paint(pen, text) {
  const most = BOARD_WIDTH - 2 * MARGIN;
  pen.font = '600 40px system-ui, sans-serif';
  const lines = text.split('\n').flatMap(line => broken(line, part => pen.measureText(part).width <= most)).slice(-MOST_LINES);
  for (const [i, line] of lines.entries()) {
    const [top, width] = [LINE * (MOST_LINES - lines.length + i), Math.min(most, pen.measureText(line).width) + 2 * MARGIN];
    Object.assign(pen, { fillStyle: '#000' }).fillRect((BOARD_WIDTH - width) / 2, top, width, LINE);
    Object.assign(pen, { fillStyle: '#fff' }).fillText(line, BOARD_WIDTH / 2, top + LINE / 2, most);
  }
}

/** @param {string} line @param {(part: string) => boolean} fits */
function broken(line, fits) {
  const parts = [''];
  for (const word of line.split(/(?<= )/)) {
    if (parts.at(-1) && !fits(parts.at(-1) + word)) parts.push('');
    parts[parts.length - 1] += word;
  }
  return parts;
}
