import { RADIANS, wrap } from './sphere.js';

/** @import { Look } from './look.js' */
/** @import { View } from './ui/view.js' */
/** @typedef {{turn: number[], pitchDeg: number}} Attitude a quaternion, as w, x, y and z with z up, and the pitch of the device's back */

/** Turns the view as much as a phone turns. So the show begins at the stage however the phone is held, and a drag still works. */
export class Gyroscope {
  /** @type {Attitude | undefined} */
  #last;

  /** @param {View} view @param {Look} look */
  constructor(view, look) {
    const button = view.byId('motion');
    const Sensor = /** @type {{requestPermission?: () => Promise<string>} | undefined} */ (globalThis.DeviceOrientationEvent);
    // Safari gives no reading until the viewer has allowed it, which only a touch may ask for.
    let isOn = !matchMedia('(prefers-reduced-motion: reduce)').matches;
    button.hidden = !(Sensor?.requestPermission && navigator.maxTouchPoints > 0);
    view.listen(button, 'click', () => {
      isOn = button.getAttribute('aria-pressed') !== 'true';
      this.#last = undefined;
      if (isOn) Sensor?.requestPermission?.().catch(console.warn);
      button.setAttribute('aria-pressed', String(isOn));
    });
    view.listen(document, 'visibilitychange', () => {
      this.#last = undefined;
    });
    view.listen(window, 'deviceorientation', ({ alpha, beta, gamma }) => {
      if (alpha === null || beta === null || gamma === null) return;
      button.hidden = false;
      button.setAttribute('aria-pressed', String(isOn));
      if (isOn) this.#follow(attitude(alpha, beta, gamma), look);
    });
  }

  /** The twist about the vertical is the yaw, which holds even for a phone that lies flat. @param {Attitude} now @param {Look} look */
  #follow(now, look) {
    const last = this.#last ?? now;
    const [[w, x, y, z], [w0, x0, y0, z0]] = [now.turn, last.turn];
    const leftDeg = (2 * Math.atan2(z * w0 - w * z0 + y * x0 - x * y0, w * w0 + x * x0 + y * y0 + z * z0)) / RADIANS;
    look.turn(-wrap(leftDeg), now.pitchDeg - last.pitchDeg);
    this.#last = now;
  }
}

/** The angles are turns about z, then x, then y. @param {number} alpha @param {number} beta @param {number} gamma @returns {Attitude} */
function attitude(alpha, beta, gamma) {
  const [cz, sz, cx, sx, cy, sy] = [alpha, beta, gamma].flatMap(deg => [Math.cos((deg * RADIANS) / 2), Math.sin((deg * RADIANS) / 2)]);
  return {
    turn: [cx * cy * cz - sx * sy * sz, sx * cy * cz - cx * sy * sz, cx * sy * cz + sx * cy * sz, cx * cy * sz + sx * sy * cz],
    pitchDeg: -Math.asin(Math.cos(beta * RADIANS) * Math.cos(gamma * RADIANS)) / RADIANS,
  };
}
