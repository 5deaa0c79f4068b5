import { linkProgram, SIGN_UNIT } from '../scene.js';
import { dot } from '../sphere.js';

/** @import { Eye } from '../scene.js' */
/** @import { View } from '../ui/view.js' */
/** @typedef {{at: number[], axes: number[][]}} Anchor where a head was, in metres, and its right, up and ahead when it faces the board */
/** @typedef {{at: number[], direction: number[]}} Ray */
/** @typedef {OffscreenCanvasRenderingContext2D} Pen */

export const BOARD_WIDTH = 1024;

/** Nearer than nearly all that a film in 3D shows, so that nothing seems to pass through it. */
const DISTANCE_M = 1.5;

/** A board is then 44 degrees wide. */
const METRES_PER_PIXEL = (0.8 * DISTANCE_M) / BOARD_WIDTH;

/** `from` is the eye, in the board's axes and pixels. */
const PIXELS = `#version 300 es
precision highp float;
in vec3 ray;
out vec4 color;
uniform mat3 axes;
uniform vec3 from;
uniform vec2 pointer;
uniform sampler2D face;
void main() {
  vec3 to = ray * axes;
  vec2 size = vec2(textureSize(face, 0));
  vec2 place = (from.xy - to.xy * from.z / to.z) * vec2(1, -1) + size / 2.;
  color = place == clamp(place, vec2(0), size) ? textureLod(face, place / size, 0.) : vec4(0);
  float gap = distance(place, pointer);
  if (gap < 13.) color = vec4(vec3(step(gap, 9.)), 1);
  if (to.z <= 0. || color.a < .5) discard;
}`;

/** A flat picture inside the sphere, since a headset shows nothing of the page. */
export class Board {
  /** It stays put, since one that follows the head is sickening. With none, the board is not shown. @type {Anchor | undefined} */
  anchor;

  /** @type {{program: WebGLProgram, texture: WebGLTexture, painted?: string} | undefined} */
  #gpu;
  #pen;
  #gl;

  /** @param {View} view @param {WebGL2RenderingContext} gl @param {number} height in pixels */
  constructor(view, gl, height) {
    this.#gl = gl;
    this.#pen = /** @type {Pen} */ (new OffscreenCanvas(BOARD_WIDTH, height).getContext('2d'));
    view.listen(gl.canvas, 'webglcontextrestored', () => {
      this.#gpu = undefined;
    });
  }

  /** The pixel at which the ray meets the board's plane. @param {Ray} ray */
  hit({ at, direction }) {
    if (!this.anchor) return undefined;
    const [[x, y, z], [right, up, ahead]] = [this.#local(this.anchor, at), this.anchor.axes.map(axis => dot(axis, direction))];
    return ahead > 0 ? [BOARD_WIDTH / 2 + x - (right * z) / ahead, this.#pen.canvas.height / 2 - y + (up * z) / ahead] : undefined;
  }

  /** Draws over the scene. @param {string} content it is painted again when this changes @param {(pen: Pen) => void} paint @param {(Eye & {at: number[]})[]} eyes @param {number[]} pointer a pixel to mark */
  draw(content, paint, eyes, pointer = [1e6, 1e6]) {
    const [gl, pen, { anchor }] = [this.#gl, this.#pen, this];
    if (!anchor || gl.isContextLost()) return;
    const scenes = gl.getParameter(gl.CURRENT_PROGRAM);
    gl.activeTexture(gl.TEXTURE0 + SIGN_UNIT);
    this.#gpu ??= this.#prepare();
    const { program, texture, painted } = this.#gpu;
    const uniform = (/** @type {string} */ name) => gl.getUniformLocation(program, name);
    gl.useProgram(program);
    gl.bindTexture(gl.TEXTURE_2D, texture);
    if (content !== painted) {
      pen.reset();
      Object.assign(pen, { textAlign: 'center', textBaseline: 'middle' });
      paint(pen);
      gl.texSubImage2D(gl.TEXTURE_2D, 0, 0, 0, gl.RGBA, gl.UNSIGNED_BYTE, pen.canvas);
      this.#gpu.painted = content;
    }
    gl.uniform1i(uniform('face'), SIGN_UNIT);
    gl.uniform2fv(uniform('pointer'), pointer);
    gl.uniformMatrix3fv(uniform('axes'), false, anchor.axes.flat());
    for (const { rays, viewport, at } of eyes) {
      gl.viewport(viewport.x, viewport.y, viewport.width, viewport.height);
      gl.uniform3fv(uniform('from'), this.#local(anchor, at));
      gl.uniformMatrix3fv(uniform('rays'), false, rays);
      gl.drawArrays(gl.TRIANGLES, 0, 3);
    }
    gl.useProgram(scenes);
  }

  /** From the board's middle, in its axes and pixels. @param {Anchor} anchor @param {number[]} point */
  #local({ at, axes }, point) {
    const offset = point.map((part, i) => part - at[i]);
    return axes.map((axis, i) => (dot(axis, offset) - (i === 2 ? DISTANCE_M : 0)) / METRES_PER_PIXEL);
  }

  #prepare() {
    const gl = this.#gl;
    const texture = gl.createTexture();
    gl.bindTexture(gl.TEXTURE_2D, texture);
    gl.texStorage2D(gl.TEXTURE_2D, 1, gl.RGBA8, BOARD_WIDTH, this.#pen.canvas.height);
    return { program: linkProgram(gl, PIXELS), texture };
  }
}
