import { TILES } from '../sphere.js';

/** @import { Picture } from './film.js' */
/** @import { VideoFormat } from './format.js' */
/** @import { Frame } from './worker.js' */

// Each picture is one layer of two textures: its luma, and its U above its V. A tile may fill only a corner of its layer.
// Sampling stops half a texel inside a tile, or it would blend with what is beside it there, and draw a seam. So it does within an eye's half.
const shader = (/** @type {number} */ eyes) => `
const float EYES = ${eyes}.;
uniform mediump sampler2DArray baseLuma, baseChroma, tileLuma, tileChroma;
vec3 yuv(mediump sampler2DArray luma, mediump sampler2DArray chroma, float layer, vec2 part, vec2 size, vec2 inset) {
  vec2 room = vec2(textureSize(luma, 0).xy);
  vec2 own = size / vec2(1, EYES);
  vec2 corner = vec2(0, min(eye, EYES - 1.) * own.y);
  vec2 y = (corner + clamp(part * own, inset, own - inset)) / room;
  vec2 u = (corner / 2. + clamp(part * own / 2. + vec2(.25, 0), inset, own / 2. - inset)) * vec2(2, 1) / room;
  return vec3(
    textureLod(luma, vec3(y, layer), 0.).r,
    textureLod(chroma, vec3(u, layer), 0.).r,
    textureLod(chroma, vec3(u + vec2(0, size.y / 2. / room.y), layer), 0.).r);
}
vec3 picture(vec2 place, vec2 cell, float detail) {
  vec3 found = detail > 0.
    ? yuv(tileLuma, tileChroma, cell.y * GRID.x + cell.x, place - cell, 16. * detail * vec2(1, EYES), vec2(.5))
    : yuv(baseLuma, baseChroma, 0., place / GRID, vec2(textureSize(baseLuma, 0).xy), vec2(-1, .5)); // It wraps around in yaw.
  // BT.709, in limited range.
  return mat3(1.1644, 1.1644, 1.1644, 0, -.2132, 2.1124, 1.7927, -.5329, 0) * (found - vec3(16, 128, 128) / 255.);
}`;

/** The textures of a real show. A tile's detail is its side in units of 16 pixels, or 0 for the base layer. */
export class VideoSurface {
  samplers = ['baseLuma', 'baseChroma', 'tileLuma', 'tileChroma'];

  /** How many different frames it has been given. */
  frames = 0;
  drawnLevels = new Uint8Array(TILES);

  /** What the textures hold. @type {Picture | undefined} */
  #held;
  #widths;
  #eyes;
  #film;

  /** @param {VideoFormat} format @param {{picture: Picture | undefined}} film */
  constructor({ widths, eyes }, film) {
    this.shader = shader(eyes);
    this.#eyes = eyes;
    this.#widths = widths;
    this.#film = film;
  }

  /** @param {WebGL2RenderingContext} gl */
  prepare(gl) {
    const [width, side] = [this.#widths[0], Math.max(...this.#widths.slice(1)) / 12];
    const sizes = [[width, width / 2, 1], [width / 2, width / 2, 1], [side, side, TILES], [side / 2, side, TILES]];
    this.#held = undefined;
    return sizes.map(([across, down, layers], unit) => {
      const texture = gl.createTexture();
      gl.activeTexture(gl.TEXTURE0 + unit);
      gl.bindTexture(gl.TEXTURE_2D_ARRAY, texture);
      gl.texStorage3D(gl.TEXTURE_2D_ARRAY, 1, gl.R8, across, this.#eyes * down, layers);
      gl.texParameteri(gl.TEXTURE_2D_ARRAY, gl.TEXTURE_MIN_FILTER, gl.LINEAR);
      return texture;
    });
  }

  /** @param {WebGL2RenderingContext} gl */
  update(gl) {
    const [picture, held] = [this.#film.picture, this.#held];
    if (!picture || (picture.base === held?.base && picture.tiles.every((frame, tile) => frame === held.tiles[tile]))) return undefined;
    if (picture.base !== held?.base) {
      upload(gl, 0, 0, picture.base);
      this.frames++;
    }
    for (const [tile, frame] of picture.tiles.entries()) {
      if (frame && frame !== held?.tiles[tile]) upload(gl, 2, tile, frame);
    }
    this.#held = picture;
    this.drawnLevels = Uint8Array.from(picture.tiles, frame => frame?.level ?? 0);
    return Uint8Array.from(picture.tiles, frame => (frame?.width ?? 0) / 16);
  }
}

/** @param {WebGL2RenderingContext} gl @param {number} unit the luma's @param {number} layer @param {Frame} frame */
function upload(gl, unit, layer, { width, height, planes }) {
  gl.activeTexture(gl.TEXTURE0 + unit);
  gl.texSubImage3D(gl.TEXTURE_2D_ARRAY, 0, 0, 0, layer, width, height, 1, gl.RED, gl.UNSIGNED_BYTE, planes, 0);
  gl.activeTexture(gl.TEXTURE0 + unit + 1);
  gl.texSubImage3D(gl.TEXTURE_2D_ARRAY, 0, 0, 0, layer, width / 2, height, 1, gl.RED, gl.UNSIGNED_BYTE, planes, width * height);
}
