import { byId } from './dom.js';
import { shownWords } from './messages.js';
import { Sign } from './sign.js';
import { axes, pose, RADIANS, spanDeg } from './sphere.js';

/** @import { Look } from './look.js' */
/** @import { Scene } from './scene.js' */

/** Shows the sphere in a headset, by WebXR. The head then turns the view, and a controller's trigger pauses. */
export class Headset {
  /** @type {XRSession | undefined} */
  #session;
  #scene;
  #sign;
  #look;
  #page;

  /** @param {Scene} scene @param {Look} look @param {{select: () => void, beforeDraw: () => void}} page */
  constructor(scene, look, page) {
    this.#scene = scene;
    this.#sign = new Sign(scene.gl);
    this.#look = look;
    this.#page = page;
    const offer = async () => {
      byId('headset').hidden = !(await navigator.xr?.isSessionSupported('immersive-vr').catch(() => false));
    };
    navigator.xr?.addEventListener('devicechange', offer);
    offer();
    byId('headset').addEventListener('click', () => (this.#session ? this.leave() : this.#enter().catch(error => this.#fail(error))));
  }

  get isOn() {
    return this.#session !== undefined;
  }

  /** Whether nobody sees the picture. In a headset the page itself may count as hidden. */
  get isUnseen() {
    return this.#session ? this.#session.visibilityState === 'hidden' : document.hidden;
  }

  leave() {
    this.#session?.end();
    this.#ended();
  }

  async #enter() {
    byId('headset-trouble').textContent = '';
    const session = await /** @type {XRSystem} */ (navigator.xr).requestSession('immersive-vr');
    this.#session = session;
    byId('headset').setAttribute('aria-pressed', 'true');
    session.addEventListener('end', () => session === this.#session && this.#ended());
    session.addEventListener('select', this.#page.select);
    await this.#scene.gl.makeXRCompatible();
    const layer = new XRWebGLLayer(session, this.#scene.gl, { antialias: false, depth: false });
    session.updateRenderState({ baseLayer: layer });
    const space = await session.requestReferenceSpace('local');
    const front = axes({ yaw: this.#look.gaze.yaw, pitch: 0 }); // What was on the screen is straight ahead.

    /** @type {number[][] | undefined} */
    let signAxes;

    /** @type {XRFrameRequestCallback} */
    const draw = (_, frame) => {
      if (session !== this.#session) return;
      session.requestAnimationFrame(draw);
      const head = frame.getViewerPose(space);
      if (!head) return;
      this.#follow(head, front);
      this.#page.beforeDraw();
      const eyes = head.views.map(view => ({ rays: rays(view, front), isRight: view.eye === 'right', viewport: /** @type {XRViewport} */ (layer.getViewport(view)) }));
      this.#scene.drawEyes(layer.framebuffer, eyes);
      const words = shownWords();
      // New words come up where the viewer looks, and then stay put, since a sign that follows the head is sickening.
      signAxes = words.length > 0 ? (signAxes ?? axes({ yaw: this.#look.gaze.yaw, pitch: 0 })) : undefined;
      if (signAxes) this.#sign.draw(words, signAxes, eyes);
    };
    session.requestAnimationFrame(draw);
  }

  /** The lens holds what either eye sees. @param {XRViewerPose} head @param {number[][]} front */
  #follow({ transform, views }, front) {
    const [right, , ahead] = axesOf(transform, front);
    const gaze = pose(Math.atan2(ahead[0], ahead[2]) / RADIANS, Math.atan2(ahead[1], Math.hypot(ahead[0], ahead[2])) / RADIANS);
    const [levelRight, levelUp] = axes(gaze);
    const span = (/** @type {number} */ axis) => Math.max(...views.map(({ projectionMatrix: it }) => spanDeg((1 + Math.abs(it[8 + axis])) / it[5 * axis])));
    this.#look.wear(gaze, { widthDeg: span(0), heightDeg: span(1), rollDeg: Math.atan2(-dot(right, levelUp), dot(right, levelRight)) / RADIANS });
  }

  #ended() {
    this.#session = undefined;
    this.#look.takeOff();
    byId('headset').setAttribute('aria-pressed', 'false');
  }

  /** @param {unknown} error */
  #fail(error) {
    console.warn(error);
    this.leave();
    byId('headset-trouble').textContent = 'The headset did not start. Check that it is on, and that this page may use it.';
  }
}

/** @param {number[]} a @param {number[]} b */
const dot = (a, b) => a[0] * b[0] + a[1] * b[1] + a[2] * b[2];

/** @param {number[][]} directions three @param {number[]} weights */
const blend = (directions, weights) => [0, 1, 2].map(axis => dot(directions.map(it => it[axis]), weights));

/** WebXR's third axis points backwards. @param {XRRigidTransform} transform @param {number[][]} front */
const axesOf = ({ matrix }, front) => [1, 1, -1].map((sign, i) => blend(front, [sign * matrix[4 * i], sign * matrix[4 * i + 1], -sign * matrix[4 * i + 2]]));

/** An eye sees further to one side than to the other. @param {XRView} view @param {number[][]} front */
function rays({ transform, projectionMatrix: it }, front) {
  const eye = axesOf(transform, front);
  return [[1 / it[0], 0, 0], [0, 1 / it[5], 0], [it[8] / it[0], it[9] / it[5], 1]].flatMap(weights => blend(eye, weights));
}
