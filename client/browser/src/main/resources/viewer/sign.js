import { linkProgram, SIGN_UNIT } from './scene.js';

/** @import { Eye } from './scene.js' */

const [WIDTH, HEIGHT, LINE] = [1024, 256, 80];

/** The sign is 44 degrees wide, and upright. */
const PIXELS = `#version 300 es
precision highp float;
in vec3 ray;
out vec4 color;
uniform mat3 axes;
uniform sampler2D words;
void main() {
  vec3 to = ray * axes;
  vec2 place = to.xy / to.z / vec2(.8, -.2) + .5;
  if (to.z <= 0. || place != clamp(place, 0., 1.)) discard;
  color = textureLod(words, place, 0.);
}`;

/** The page's words inside the sphere, since a headset shows nothing of the page. */
export class Sign {
  #pen = /** @type {OffscreenCanvasRenderingContext2D} */ (new OffscreenCanvas(WIDTH, HEIGHT).getContext('2d'));

  /** @type {WebGLProgram | null} */
  #program = null;
  #written = '';
  #gl;

  /** @param {WebGL2RenderingContext} gl */
  constructor(gl) {
    this.#gl = gl;
    gl.canvas.addEventListener('webglcontextrestored', () => {
      [this.#program, this.#written] = [null, ''];
    });
  }

  /** Draws over the scene. @param {string[]} lines @param {number[][]} axes right, up and ahead, of one who faces the sign @param {Eye[]} eyes */
  draw(lines, axes, eyes) {
    const gl = this.#gl;
    if (gl.isContextLost()) return;
    const scenes = gl.getParameter(gl.CURRENT_PROGRAM);
    gl.activeTexture(gl.TEXTURE0 + SIGN_UNIT);
    this.#program ??= this.#prepare();
    gl.useProgram(this.#program);
    if (lines.join() !== this.#written) this.#write(lines);
    gl.uniform1i(gl.getUniformLocation(this.#program, 'words'), SIGN_UNIT);
    gl.uniformMatrix3fv(gl.getUniformLocation(this.#program, 'axes'), false, axes.flat());
    for (const { rays, viewport } of eyes) {
      gl.viewport(viewport.x, viewport.y, viewport.width, viewport.height);
      gl.uniformMatrix3fv(gl.getUniformLocation(this.#program, 'rays'), false, rays);
      gl.drawArrays(gl.TRIANGLES, 0, 3);
    }
    gl.useProgram(scenes);
  }

  #prepare() {
    const gl = this.#gl;
    gl.bindTexture(gl.TEXTURE_2D, gl.createTexture());
    gl.texStorage2D(gl.TEXTURE_2D, 1, gl.RGBA8, WIDTH, HEIGHT);
    return linkProgram(gl, PIXELS);
  }

  /** @param {string[]} lines */
  #write(lines) {
    const [gl, pen] = [this.#gl, this.#pen];
    Object.assign(pen, { fillStyle: '#0b1020', font: '600 56px system-ui, sans-serif', textAlign: 'center', textBaseline: 'middle' });
    pen.fillRect(0, 0, WIDTH, HEIGHT);
    pen.fillStyle = '#e8edf7';
    for (const [i, line] of lines.entries()) pen.fillText(line, WIDTH / 2, HEIGHT / 2 + LINE * (i - (lines.length - 1) / 2), WIDTH - LINE);
    gl.texSubImage2D(gl.TEXTURE_2D, 0, 0, 0, gl.RGBA, gl.UNSIGNED_BYTE, pen.canvas);
    this.#written = lines.join();
  }
}
