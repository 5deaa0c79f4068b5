// Runs after drawn-frames.js, for a film whose V says the eye and the row. It counts what is drawn in each viewport.

/** How often each was drawn, as "VIEWPORT LAYER EYE". An eye of "?" means that the pixels were not all one eye's, in their rows. */
window.eyesDrawn = {};

/** Whether the sharp tiles are kept off the screen. */
window.baseOnly = false;

let layer;

const { texSubImage2D, drawArrays: drawAndKeep } = WebGL2RenderingContext.prototype;

/** The page says here which cells have a tile. The headset's panel, which opens when the film ends, comes as a canvas. */
WebGL2RenderingContext.prototype.texSubImage2D = function (...what) {
  const cells = what.at(-1);
  if (ArrayBuffer.isView(cells)) {
    if (baseOnly) cells.fill(0);
    layer = cells.some((detail, i) => i % 4 === 3 && detail > 0) ? 'tiles' : 'base';
  }
  texSubImage2D.apply(this, what);
};

WebGL2RenderingContext.prototype.drawArrays = function (...what) {
  drawAndKeep.apply(this, what);
  const [left] = this.getParameter(this.VIEWPORT);
  if (!drawn.has(left) || !this.getUniformLocation(this.getParameter(this.CURRENT_PROGRAM), 'baseLuma')) return;
  const { width, height, pixels } = drawn.get(left);
  const eyes = new Set();
  for (let i = 0; i < width * height; i++) {
    // The head is level, so rows 1 and 2 are above the middle, and 3 and 4 below. U is neutral.
    const middleRow = i < (width * height) / 2 ? 3.5 : 1.5;
    const atHorizon = Math.abs(i / width - height / 2) < 8;
    const offset = 128 + (pixels[4 * i] - pixels[4 * i + 1]) / 2.3256 - 8 * middleRow;
    if (!atHorizon) eyes.add(['left', 'right'].find((_, eye) => Math.abs(offset - 76 - 64 * eye) < 10) ?? '?');
  }
  const name = `${left > 0 ? 'second' : 'first'} ${layer} ${eyes.size === 1 ? [...eyes][0] : '?'}`;
  eyesDrawn[name] = (eyesDrawn[name] ?? 0) + 1;
};
