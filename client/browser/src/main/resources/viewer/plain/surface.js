import { TILES } from '../sphere.js';

/** The surface of a video element that holds the whole sphere. */
export class PlainSurface {
  shader = `
uniform sampler2D sphere;
vec3 picture(vec2 place, vec2 cell, float detail) {
  return textureLod(sphere, place / GRID, 0.).rgb;
}`;
  samplers = ['sphere'];
  drawnLevels = new Uint8Array(TILES);

  /** Which picture the texture holds. */
  #held = '';
  #video;

  /** @param {HTMLVideoElement} video */
  constructor(video) {
    this.#video = video;
  }

  /** @param {WebGL2RenderingContext} gl */
  prepare(gl) {
    const texture = gl.createTexture();
    gl.activeTexture(gl.TEXTURE0);
    gl.bindTexture(gl.TEXTURE_2D, texture);
    gl.texParameteri(gl.TEXTURE_2D, gl.TEXTURE_MIN_FILTER, gl.LINEAR);
    gl.texParameteri(gl.TEXTURE_2D, gl.TEXTURE_WRAP_T, gl.CLAMP_TO_EDGE);
    this.#held = '';
    return [texture];
  }

  /** @param {WebGL2RenderingContext} gl */
  update(gl) {
    const video = this.#video;
    const now = `${video.currentTime} ${video.readyState} ${video.src}`;
    if (video.readyState < video.HAVE_CURRENT_DATA || video.seeking || now === this.#held) return undefined;
    this.#held = now;
    gl.activeTexture(gl.TEXTURE0);
    gl.texImage2D(gl.TEXTURE_2D, 0, gl.RGBA, gl.RGBA, gl.UNSIGNED_BYTE, video);
    return this.drawnLevels;
  }
}
