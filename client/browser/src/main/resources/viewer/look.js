import { axes, clamp, pose, RADIANS, reach, spanDeg } from './sphere.js';

/** @import { Lens, Pose } from './sphere.js' */
/** @import { View } from './ui/view.js' */

/** The view is at most 100 x 90 degrees, like a headset's. */
const WIDEST = { across: reach(100), down: reach(90) };
const KEY_STEP_DEG = 5;
const MOST_ZOOM = 3;
const KEY_ZOOM = 1.25;

/** The player needs a tenth of a second for the tables of each new lens. So it hears of a zoom only in such steps, and never during a pinch. */
const LENS_STEP = 1.5;

/** @type {Record<string, [number, number] | undefined>} */
const ARROWS = { ArrowLeft: [-1, 0], ArrowRight: [1, 0], ArrowUp: [0, 1], ArrowDown: [0, -1] };

/** @type {Record<string, number | undefined>} */
const ZOOM_KEYS = { '+': KEY_ZOOM, '=': KEY_ZOOM, '-': 1 / KEY_ZOOM };

/** The head: turned by dragging the picture, by the arrow keys, by a phone or by a headset. A pinch zooms. */
export class Look {
  hasTurned = false;
  gaze = { yaw: 0, pitch: 0 };
  zoom = 1;
  #lensZoom = 1;

  /** A headset's. @type {Lens | undefined} */
  #worn;

  /** Where each finger is. @type {Map<number, PointerEvent>} */
  #held = new Map();

  /** How they were when one last came or went, and how far they have turned the view since. */
  #grip = { x: 0, y: 0, spread: 0, zoom: 1, rightDeg: 0, upDeg: 0 };
  #surface;

  /** @param {View} view */
  constructor(view) {
    const surface = view.byId('scene');
    this.#surface = surface;
    view.listen(surface, 'pointerdown', event => {
      if (event.button !== 0) return;
      surface.setPointerCapture(event.pointerId);
      this.#held.set(event.pointerId, event);
      this.#regrip();
    });
    for (const release of /** @type {const} */ (['pointerup', 'pointercancel', 'lostpointercapture'])) {
      view.listen(surface, release, event => this.#held.delete(event.pointerId) && this.#regrip());
    }
    view.listen(surface, 'pointermove', event => this.#held.has(event.pointerId) && this.#drag(event));
    // A pinch on a touchpad comes as a wheel with Control. The plain wheel is left to scroll a host's page.
    view.listen(surface, 'wheel', event => {
      if (!event.ctrlKey) return;
      event.preventDefault();
      this.aim({ zoom: this.zoom * Math.exp(-clamp(event.deltaY, -25, 25) / 100) });
    });
    view.listen(view.root, 'keydown', event => {
      const [arrow, closer] = [ARROWS[event.key], ZOOM_KEYS[event.key]];
      if (event.defaultPrevented || /** @type {Element} */ (event.target).matches('#volume, select') || event.altKey || event.metaKey) return;
      if (closer && !event.ctrlKey) this.aim({ zoom: this.zoom * closer });
      if (!arrow) return;
      event.preventDefault(); // Up and down would move the seek bar too.
      this.hasTurned = true;
      this.turn(arrow[0] * KEY_STEP_DEG, arrow[1] * KEY_STEP_DEG);
    });
  }

  /** It holds all that is seen, but during a pinch. @returns {Lens} */
  get lens() {
    const [widthDeg, heightDeg] = this.#edges(this.#lensZoom).map(spanDeg);
    return this.#worn ?? { widthDeg, heightDeg, rollDeg: 0 };
  }

  /** The screen's, as the scene takes them. */
  get rays() {
    const scales = [...this.#edges(this.zoom), 1];
    return axes(this.gaze).flatMap((axis, i) => axis.map(part => part * scales[i]));
  }

  /** @param {Partial<Pose> & {zoom?: number}} to */
  aim({ yaw = this.gaze.yaw, pitch = this.gaze.pitch, zoom = this.zoom }) {
    if (this.#worn) return;
    this.gaze = pose(yaw, pitch);
    this.zoom = clamp(zoom, 1, MOST_ZOOM);
    if (this.#held.size < 2) this.#lensZoom = LENS_STEP ** Math.floor(Math.log(this.zoom) / Math.log(LENS_STEP));
  }

  /** @param {number} rightDeg @param {number} upDeg */
  turn(rightDeg, upDeg) {
    this.aim({ yaw: this.gaze.yaw + rightDeg, pitch: this.gaze.pitch + upDeg });
  }

  /** @param {Pose} gaze @param {Lens} lens */
  wear(gaze, lens) {
    this.hasTurned = true;
    this.gaze = gaze;
    this.#worn = lens;
  }

  takeOff() {
    this.#worn = undefined;
  }

  /** How far the screen's side and top are from its middle, at a distance of 1. @param {number} zoom */
  #edges(zoom) {
    const aspect = this.#surface.clientWidth / this.#surface.clientHeight || 1;
    const across = Math.min(WIDEST.across, WIDEST.down * aspect) / zoom;
    return [across, across / aspect];
  }

  /** The fingers' middle, and their mean distance from it. */
  get #fingers() {
    const all = [...this.#held.values()];
    const mean = (/** @type {(finger: PointerEvent) => number} */ of) => all.reduce((sum, it) => sum + of(it), 0) / all.length;
    const [x, y] = [mean(it => it.x), mean(it => it.y)];
    return { x, y, spread: mean(it => Math.hypot(it.x - x, it.y - y)) };
  }

  #regrip() {
    this.#grip = { ...this.#fingers, zoom: this.zoom, rightDeg: 0, upDeg: 0 };
    this.aim({});
  }

  /** Fingers report one by one, so all is reckoned from the grip, and the order does not matter. @param {PointerEvent} event */
  #drag(event) {
    this.#held.set(event.pointerId, event);
    const [grip, { x, y, spread }] = [this.#grip, this.#fingers];
    if (grip.spread > 0) this.aim({ zoom: (grip.zoom * spread) / grip.spread });
    const degreesPerPixel = (2 * this.#edges(this.zoom)[0]) / this.#surface.clientWidth / RADIANS;
    const [rightDeg, upDeg] = [(grip.x - x) * degreesPerPixel, (y - grip.y) * degreesPerPixel];
    this.hasTurned = true;
    this.turn(rightDeg - grip.rightDeg, upDeg - grip.upDeg);
    Object.assign(grip, { rightDeg, upDeg });
  }
}
