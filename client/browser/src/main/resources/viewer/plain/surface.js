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

  /** An element says that it has data a moment before it has a picture, and gives black until then. */
  #presented = 0;
  #stream;

  /** @param {import('./stream.js').PlainStream} stream */
  constructor(stream) {
    const { video } = stream;
    this.#stream = stream;
    const count = () => {
      this.#presented++;
      video.requestVideoFrameCallback?.(count);
    };
    video.requestVideoFrameCallback?.(count);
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
    const { video, isPlaced } = this.#stream;
    const now = `${video.currentTime} ${this.#presented} ${video.readyState} ${video.src}`;
    // In a headset, a browser may not count frames for the page.
    const hasPlayed = video.played.length > 0 && video.played.end(0) - video.played.start(0) > 0.5;
    if (!isPlaced || !(this.#presented > 0 || hasPlayed) || video.readyState < video.HAVE_CURRENT_DATA || video.seeking || now === this.#held) return undefined;
    this.#held = now;
    gl.activeTexture(gl.TEXTURE0);
    gl.texImage2D(gl.TEXTURE_2D, 0, gl.RGBA, gl.RGBA, gl.UNSIGNED_BYTE, video);
    return this.drawnLevels;
  }
}
