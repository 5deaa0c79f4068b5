// Paints the picture that stands in for video. Units are degrees: x is yaw, and y is pitch.

import { TILES } from './sphere.js';

/** @typedef {OffscreenCanvasRenderingContext2D} Brush */

const PIXELS_PER_DEG = 11;

/** Spreads points evenly, and the same at every visit. @param {number} i @param {number} salt */
const scatter = (i, salt) => Math.abs(Math.sin(i * 12.9898 + salt * 78.233) * 43758.5453) % 1;

// A tile is drawn in 10 blocks a side at level 0, and twice as many at each level above.
const SHADER = `
uniform sampler2D stadium;
vec3 picture(vec2 place, vec2 cell, float level) {
  float blocks = 10. * exp2(level);
  return textureLod(stadium, (floor(place * blocks) + .5) / blocks / GRID, 5. - level).rgb;
}`;

/** The surface of a synthetic show. A tile's detail is its level. */
export class Stadium {
  shader = SHADER;
  samplers = ['stadium'];

  /** @type {Uint8Array | undefined} */
  levels;
  drawnLevels = new Uint8Array(TILES);
  #drawn = '';

  /** @param {WebGL2RenderingContext} gl */
  prepare(gl) {
    const texture = gl.createTexture();
    gl.activeTexture(gl.TEXTURE0);
    gl.bindTexture(gl.TEXTURE_2D, texture);
    gl.texImage2D(gl.TEXTURE_2D, 0, gl.RGBA, gl.RGBA, gl.UNSIGNED_BYTE, paintStadium());
    gl.generateMipmap(gl.TEXTURE_2D);
    this.#drawn = '';
    return [texture];
  }

  update() {
    if (String(this.levels) === this.#drawn) return undefined;
    this.#drawn = String(this.levels);
    if (this.levels) this.drawnLevels.set(this.levels);
    return this.levels;
  }
}

/** An equirectangular night at a stadium, with the stage at yaw 0. */
function paintStadium() {
  const canvas = new OffscreenCanvas(360 * PIXELS_PER_DEG, 180 * PIXELS_PER_DEG);
  const brush = /** @type {Brush} */ (canvas.getContext('2d'));
  brush.setTransform(PIXELS_PER_DEG, 0, 0, -PIXELS_PER_DEG, canvas.width / 2, canvas.height / 2);
  for (const paint of [sky, fireworks, stands, stage, crowd]) {
    brush.save();
    paint(brush);
    brush.restore();
  }
  return canvas;
}

/** @param {Brush} brush @param {string} color @param {number} x @param {number} y @param {number} radius */
function dot(brush, color, x, y, radius) {
  brush.fillStyle = color;
  brush.beginPath();
  brush.arc(x, y, radius, 0, 2 * Math.PI);
  brush.fill();
}

/** @param {Brush} brush @param {number} fromY @param {number} toY @param {string[]} colors */
function fade(brush, fromY, toY, ...colors) {
  const gradient = brush.createLinearGradient(0, fromY, 0, toY);
  for (const [i, color] of colors.entries()) gradient.addColorStop(i / (colors.length - 1), color);
  brush.fillStyle = gradient;
}

/** @param {Brush} brush */
function sky(brush) {
  fade(brush, 70, -50, '#04061a', '#0d1240', '#43206e', '#2a1250', '#07061a');
  brush.fillRect(-180, -90, 360, 180);
  for (let i = 0; i < 1800; i++) {
    dot(brush, '#dfe6ffb0', 360 * scatter(i, 1) - 180, 12 + 62 * scatter(i, 2), 0.04 + 0.1 * scatter(i, 3) ** 3);
  }
}

/** @param {Brush} brush */
function fireworks(brush) {
  for (const [i, yaw] of [-158, -118, -76, -39, 41, 72, 108, 150].entries()) {
    const [pitch, reach] = [22 + 14 * scatter(i, 4), 8 + 5 * scatter(i, 5)];
    for (let spark = 0; spark < 900; spark++) {
      const [ray, out] = [spark % 60, Math.floor(spark / 60) / 14];
      const [angle, radius] = [(ray * Math.PI) / 30, reach * (0.25 + 0.75 * out) * (0.55 + 0.45 * scatter(ray, i))];
      const color = `hsl(${i * 97 + 40 * out} 100% ${60 + 20 * out}% / ${0.2 + 0.8 * out})`;
      dot(brush, color, yaw + radius * Math.cos(angle), pitch + radius * Math.sin(angle) - out ** 2, 0.06 + 0.1 * out);
    }
  }
}

/** @param {Brush} brush */
function stands(brush) {
  for (const top of [10, 4, -2]) {
    fade(brush, top, top - 6, '#120d33', '#2b1a58');
    brush.fillRect(-180, top - 6, 360, 6);
    brush.fillStyle = '#4fd8ffb0';
    brush.fillRect(-180, top, 360, 0.16);
  }
  for (let i = 0; i < 16_000; i++) {
    const color = `hsl(${190 + 220 * scatter(i, 6)} 90% 75% / ${scatter(i, 7)})`;
    dot(brush, color, 360 * scatter(i, 8) - 180, 9.6 - 17 * scatter(i, 9), 0.11);
  }
}

/** @param {Brush} brush */
function stage(brush) {
  fade(brush, 14, -7, '#3a1c9e', '#e0389b', '#ffb45e');
  brush.beginPath();
  brush.ellipse(0, -7, 27, 22, 0, 0, Math.PI);
  brush.fill();
  for (let arch = 0; arch < 5; arch++) {
    for (let angle = 0; angle < Math.PI; angle += Math.PI / 64) {
      dot(brush, '#fff3d6d0', (27 - arch * 2.2) * Math.cos(angle), (22 - arch * 1.8) * Math.sin(angle) - 7, 0.2 - arch * 0.025);
    }
  }
  for (const yaw of [-11, -5, 0, 5.5, 11]) person(brush, '#140826', yaw, -3.2, 0.55);
  brush.fillRect(-29, -9, 58, 2.4);
  brush.globalCompositeOperation = 'lighter';
  for (let beam = -4.5; beam < 5; beam++) {
    fade(brush, -7, 48, `hsl(${250 + beam * 18} 100% 65% / .4)`, '#0000');
    brush.fill(new Path2D(`M${beam * 5.5} -6.6 L${beam * 14 - 3} 48 h6 z`));
  }
  brush.scale(0.1, -0.1);
  brush.font = '700 36px system-ui, sans-serif';
  brush.textAlign = 'center';
  brush.fillStyle = '#fff';
  brush.fillText('LUMEN DOME', 0, -5);
}

/** @param {Brush} brush */
function crowd(brush) {
  for (let pitch = -9, size = 0.3; pitch > -70; pitch -= size * 2.1, size *= 1.11) {
    for (let yaw = -180; yaw < 180; yaw += size * 3.1) {
      const [x, y] = [yaw + size * scatter(yaw, pitch), pitch - size * scatter(pitch, yaw)];
      dot(brush, `hsl(${285 + 50 * Math.sin(yaw / 19)} 80% 58% / .7)`, x, y + size * 0.14, size);
      person(brush, `hsl(255 55% ${5 + 4 / (size + 0.2) + 4 * scatter(x, y)}%)`, x, y, size);
      if (scatter(y, x) > 0.88) dot(brush, '#bff4ff', x + size * 1.3, y + size * 1.6, size * 0.2);
    }
  }
}

/** @param {Brush} brush @param {string} color @param {number} x @param {number} y @param {number} size */
function person(brush, color, x, y, size) {
  dot(brush, color, x, y, size);
  brush.beginPath();
  brush.roundRect(x - size * 1.5, y - size * 7, size * 3, size * 6, size);
  brush.fill();
}
