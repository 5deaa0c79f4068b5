import { ViewerError } from './error.js';
import { COLUMNS, ROWS, TILES } from './sphere.js';

/**
 * @typedef {object} Surface what the sphere shows
 * @property {string} shader GLSL that defines `vec3 picture(vec2 place, vec2 cell, float detail)`, where a tile is a unit square. `eye` is 1 for a right eye, and else 0
 * @property {string[]} samplers its uniforms, by texture unit
 * @property {Uint8Array<ArrayBuffer>} drawnLevels of each tile, as of the last update
 * @property {(gl: WebGL2RenderingContext) => WebGLTexture[]} prepare makes its textures
 * @property {(gl: WebGL2RenderingContext) => Uint8Array | undefined} update refills them, and returns each tile's detail if the picture has changed
 */

/**
 * @typedef {object} Eye
 * @property {number[]} rays a matrix, by columns, from a point (x, y, 1) of the viewport to its direction: right, up and ahead
 * @property {{x: number, y: number, width: number, height: number}} viewport
 * @property {boolean} [isRight]
 */

/** The dashboard's colours for levels 0 to 5. */
export const LEVEL_COLORS = ['#5b2f9e', '#4a63e7', '#1fa2e0', '#1fcbb0', '#8be36f', '#f7e85a'];

/** These come after those of any surface. */
const TILES_UNIT = 7;
export const SIGN_UNIT = 8;

const VERTICES = `#version 300 es
uniform mat3 rays;
out vec3 ray;
void main() {
  vec2 point = vec2(gl_VertexID & 1, gl_VertexID >> 1) * 4. - 1.;
  ray = rays * vec3(point, 1);
  gl_Position = vec4(point, 0, 1);
}`;

/** There is no mesh, and so no crack: each pixel finds its own place on the sphere. @param {Surface} surface */
const pixels = ({ shader }) => `#version 300 es
precision highp float;
in vec3 ray;
out vec4 color;
uniform float frameWidth, eye;
uniform sampler2D tiles;
const float PI = 3.14159265;
const vec2 GRID = vec2(${COLUMNS}, ${ROWS});
${shader}
void main() {
  float pitch = atan(ray.y, length(ray.xz));
  vec2 place = vec2(fract(atan(ray.x, ray.z) / (2. * PI) + .5), .5 - pitch / PI) * GRID;
  vec2 cell = clamp(floor(place), vec2(0), GRID - 1.);
  vec4 tile = texelFetch(tiles, ivec2(cell), 0);
  color = vec4(picture(place, cell, round(tile.a * 255.)), 1);
  if (frameWidth > 0.) {
    vec2 gaps = (.5 - abs(fract(place) - .5)) * vec2(cos(pitch), 1) * PI / 6.;
    float inset = min(gaps.x, gaps.y) / frameWidth;
    color.rgb = mix(color.rgb, tile.rgb, .6 * (1. - smoothstep(.4, 1.4, inset)) + .14 * exp(-inset / 12.));
  }
}`;

/** A program that runs this shader for each pixel's ray. @param {WebGL2RenderingContext} gl @param {string} pixelShader */
export function linkProgram(gl, pixelShader) {
  const program = gl.createProgram();
  for (const [type, source] of /** @type {const} */ ([[gl.VERTEX_SHADER, VERTICES], [gl.FRAGMENT_SHADER, pixelShader]])) {
    const shader = /** @type {WebGLShader} */ (gl.createShader(type));
    gl.shaderSource(shader, source);
    gl.compileShader(shader);
    gl.attachShader(program, shader);
  }
  gl.linkProgram(program);
  return program;
}

/** Draws the sphere from inside. The last picture stays while the next is missing. */
export class Scene {
  /** What the canvas shows, apart from the picture. */
  #drawn = '';

  /** @type {WebGLProgram | null} */
  #program = null;

  /** @type {WebGLTexture[]} */
  #textures = [];

  /** @type {Uint8Array | undefined} */
  #details;
  /** There is none until a site has said what the show is. @type {Surface | undefined} */
  #surface;
  #canvas;

  /** @param {HTMLCanvasElement} canvas */
  constructor(canvas) {
    const gl = canvas.getContext('webgl2', { antialias: false, alpha: false, depth: false });
    if (!gl) throw new ViewerError('unsupported', 'The viewer needs WebGL 2, which this browser has turned off or lacks.');
    this.gl = gl;
    this.#canvas = canvas;
    canvas.addEventListener('webglcontextlost', event => event.preventDefault()); // This asks for it back.
    canvas.addEventListener('webglcontextrestored', () => {
      [this.#textures, this.#program] = [[], null];
      if (this.#surface) this.show(this.#surface);
    });
  }

  /** Whether the browser has taken the GPU away, as after a reset or under pressure on a phone. */
  get isLost() {
    return this.gl.isContextLost();
  }

  /** Each tile's level on screen, unless that is blank. A tile that has arrived, and was not decoded in time, has 0. */
  get drawnLevels() {
    return this.#details && this.#surface?.drawnLevels;
  }

  /** A page may hold only a few contexts. */
  close() {
    this.gl.getExtension('WEBGL_lose_context')?.loseContext();
  }

  /** @param {Surface} surface */
  show(surface) {
    this.#surface = surface;
    if (this.isLost) return;
    for (const texture of this.#textures) this.gl.deleteTexture(texture);
    this.gl.deleteProgram(this.#program);
    this.#prepare(surface);
  }

  /** Draws on the canvas, if anything has changed. @param {number[]} rays @param {boolean} framed whether each tile is framed in its level's colour */
  draw(rays, framed) {
    if (this.isLost || !this.#surface) return;
    const [gl, canvas] = [this.gl, this.#canvas];
    const [width, height] = [canvas.clientWidth, canvas.clientHeight].map(size => Math.round(size * devicePixelRatio));
    const view = `${framed} ${rays} ${width} ${height}`;
    if (!this.#update() && view === this.#drawn) return;
    this.#drawn = view;
    if (canvas.width !== width || canvas.height !== height) Object.assign(canvas, { width, height });
    gl.bindFramebuffer(gl.FRAMEBUFFER, null);
    gl.uniform1f(this.#uniform('frameWidth'), framed ? (2 * Math.hypot(...rays.slice(0, 3))) / canvas.clientWidth : 0);
    this.#paint([{ rays, viewport: { x: 0, y: 0, width, height } }]);
  }

  /** @param {WebGLFramebuffer | null} framebuffer a headset's @param {Eye[]} eyes */
  drawEyes(framebuffer, eyes) {
    if (this.isLost) return;
    this.#update();
    this.#drawn = '';
    this.gl.bindFramebuffer(this.gl.FRAMEBUFFER, framebuffer);
    if (this.#surface) this.gl.uniform1f(this.#uniform('frameWidth'), 0);
    this.#paint(eyes);
  }

  #update() {
    const details = this.#surface?.update(this.gl);
    this.#details = details ?? this.#details;
    return details !== undefined;
  }

  /** @param {Eye[]} eyes */
  #paint(eyes) {
    const { gl } = this;
    if (!this.#details) return gl.clear(gl.COLOR_BUFFER_BIT);
    const texels = new Uint8Array(4 * TILES);
    for (const [tile, detail] of this.#details.entries()) {
      const rgb = Number.parseInt(LEVEL_COLORS[this.drawnLevels?.[tile] ?? 0].slice(1), 16);
      texels.set([rgb >> 16, rgb >> 8, rgb, detail], 4 * tile);
    }
    gl.activeTexture(gl.TEXTURE0 + TILES_UNIT);
    gl.texSubImage2D(gl.TEXTURE_2D, 0, 0, 0, COLUMNS, ROWS, gl.RGBA, gl.UNSIGNED_BYTE, texels);
    for (const { rays, viewport, isRight } of eyes) {
      gl.uniform1f(this.#uniform('eye'), isRight ? 1 : 0);
      gl.viewport(viewport.x, viewport.y, viewport.width, viewport.height);
      gl.uniformMatrix3fv(this.#uniform('rays'), false, rays);
      gl.drawArrays(gl.TRIANGLES, 0, 3);
    }
  }

  /** @param {Surface} surface */
  #prepare(surface) {
    const { gl } = this;
    this.#drawn = '';
    this.#details = undefined;
    this.#program = linkProgram(gl, pixels(surface));
    gl.useProgram(this.#program);
    for (const [unit, name] of surface.samplers.entries()) gl.uniform1i(this.#uniform(name), unit);
    gl.uniform1i(this.#uniform('tiles'), TILES_UNIT);

    const tiles = gl.createTexture();
    gl.activeTexture(gl.TEXTURE0 + TILES_UNIT);
    gl.bindTexture(gl.TEXTURE_2D, tiles);
    gl.texStorage2D(gl.TEXTURE_2D, 1, gl.RGBA8, COLUMNS, ROWS);
    this.#textures = [tiles, ...surface.prepare(gl)];
  }

  /** @param {string} name */
  #uniform(name) {
    return this.gl.getUniformLocation(/** @type {WebGLProgram} */ (this.#program), name);
  }
}
