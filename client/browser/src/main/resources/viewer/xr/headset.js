import { axes, dot, pose, RADIANS, spanDeg } from '../sphere.js';
import { EXPLAIN_WAIT_MS } from '../ui/status.js';
import { Captions } from './captions.js';
import { Panel } from './panel.js';
import { Sign } from './sign.js';

/** @import { Parts } from '../display.js' */

/** Shows the sphere in a headset, by WebXR. The head then turns the view. A trigger pauses, which opens the panel, as a squeeze does too. */
export class Headset {
  /** @type {XRSession | undefined} */
  #session;

  /** There is none while the graphics are lost. @type {XRWebGLLayer | undefined} */
  #layer;

  /** Where it is, in metres. */
  #at = [0, 0, 0];
  #parts;
  #beforeDraw;
  #sign;
  #captions;
  #panel;

  /** @param {Parts} parts @param {() => void} beforeDraw */
  constructor(parts, beforeDraw) {
    const { view, scene } = parts;
    this.#parts = parts;
    this.#beforeDraw = beforeDraw;
    this.#sign = new Sign(view, scene.gl);
    this.#captions = new Captions(view, scene.gl);
    this.#panel = new Panel(parts, () => this.leave());
    const offer = async () => {
      view.byId('headset').hidden = !(await navigator.xr?.isSessionSupported('immersive-vr').catch(() => false));
    };
    if (navigator.xr) view.listen(navigator.xr, 'devicechange', offer);
    offer();
    view.listen(view.byId('headset'), 'click', () => (this.#session ? this.leave() : this.#enter().catch(error => this.#fail(error))));
    // A loss voids the layer. If it lasts, only the page can say so.
    view.listen(scene.gl.canvas, 'webglcontextlost', () => {
      this.#layer = undefined;
      setTimeout(() => scene.isLost && this.leave(), EXPLAIN_WAIT_MS);
    });
    view.listen(scene.gl.canvas, 'webglcontextrestored', () => this.#session && this.#addLayer(this.#session).catch(error => this.#fail(error)));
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

  get #head() {
    return { at: this.#at, gaze: this.#parts.look.gaze };
  }

  async #enter() {
    const { view, look } = this.#parts;
    view.fill({ 'headset-trouble': '' });
    const session = await /** @type {XRSystem} */ (navigator.xr).requestSession('immersive-vr');
    this.#session = session;
    view.byId('headset').setAttribute('aria-pressed', 'true');
    session.addEventListener('end', () => session === this.#session && this.#ended());
    await this.#addLayer(session);
    const space = await session.requestReferenceSpace('local');
    const front = axes({ yaw: look.gaze.yaw, pitch: 0 }); // What was on the screen is straight ahead.

    const raysOf = (/** @type {XRFrame} */ frame, /** @type {Iterable<XRInputSource>} */ sources) =>
      [...sources].flatMap(({ targetRaySpace }) => {
        const transform = frame.getPose(targetRaySpace, space)?.transform;
        return transform ? [{ at: placeOf(transform, front), direction: axesOf(transform, front)[2] }] : [];
      });
    session.addEventListener('select', ({ frame, inputSource }) => this.#select(raysOf(frame, [inputSource])));
    session.addEventListener('squeeze', () => (this.#panel.isOpen ? this.#panel.close() : this.#panel.open(this.#head)));

    /** @type {XRFrameRequestCallback} */
    const draw = (_, frame) => {
      if (session !== this.#session) return;
      session.requestAnimationFrame(draw);
      const [head, layer] = [frame.getViewerPose(space), this.#layer];
      if (!head || !layer || layer !== session.renderState.baseLayer) return;
      this.#follow(head, front);
      this.#beforeDraw();
      const eyes = head.views.map(it => ({ rays: rays(it, front), at: placeOf(it.transform, front), isRight: it.eye === 'right', viewport: /** @type {XRViewport} */ (layer.getViewport(it)) }));
      this.#parts.scene.drawEyes(layer.framebuffer, eyes);
      this.#captions.draw(this.#parts.programme.caption, this.#head, eyes);
      if (this.#panel.isOpen) this.#panel.draw(raysOf(frame, session.inputSources), eyes);
      this.#sign.draw(this.#parts.messages.shownWords, this.#head, eyes);
    };
    session.requestAnimationFrame(draw);
  }

  /** @param {XRSession} session */
  async #addLayer(session) {
    const { gl } = this.#parts.scene;
    await gl.makeXRCompatible();
    this.#layer = new XRWebGLLayer(session, gl, { antialias: false, depth: false });
    session.updateRenderState({ baseLayer: this.#layer });
  }

  /** @param {import('./board.js').Ray[]} rays */
  #select(rays) {
    const { controls, volume } = this.#parts;
    if (!rays.some(ray => this.#panel.press(ray))) {
      controls.toggle();
      if (controls.action === 'play') this.#panel.open(this.#head);
      else this.#panel.close();
    }
    volume.unblock();
  }

  /** The lens holds what either eye sees. @param {XRViewerPose} head @param {number[][]} front */
  #follow({ transform, views }, front) {
    const [right, , ahead] = axesOf(transform, front);
    const gaze = pose(Math.atan2(ahead[0], ahead[2]) / RADIANS, Math.atan2(ahead[1], Math.hypot(ahead[0], ahead[2])) / RADIANS);
    const [levelRight, levelUp] = axes(gaze);
    const span = (/** @type {number} */ axis) => Math.max(...views.map(({ projectionMatrix: it }) => spanDeg((1 + Math.abs(it[8 + axis])) / it[5 * axis])));
    this.#parts.look.wear(gaze, { widthDeg: span(0), heightDeg: span(1), rollDeg: Math.atan2(-dot(right, levelUp), dot(right, levelRight)) / RADIANS });
    this.#at = placeOf(transform, front);
  }

  #ended() {
    this.#session = undefined;
    this.#panel.close();
    this.#parts.look.takeOff();
    this.#parts.view.byId('headset').setAttribute('aria-pressed', 'false');
  }

  /** @param {unknown} error */
  #fail(error) {
    const { view } = this.#parts;
    console.warn(error);
    this.leave();
    view.fill({ 'headset-trouble': view.say('no-headset') });
  }
}

/** @param {number[][]} directions three @param {number[]} weights */
const blend = (directions, weights) => [0, 1, 2].map(axis => dot(directions.map(it => it[axis]), weights));

/** WebXR's third axis points backwards. @param {XRRigidTransform} transform @param {number[][]} front */
const axesOf = ({ matrix }, front) => [1, 1, -1].map((sign, i) => blend(front, [sign * matrix[4 * i], sign * matrix[4 * i + 1], -sign * matrix[4 * i + 2]]));

/** @param {XRRigidTransform} transform @param {number[][]} front */
const placeOf = ({ matrix }, front) => blend(front, [matrix[12], matrix[13], -matrix[14]]);

/** An eye sees further to one side than to the other. @param {XRView} view @param {number[][]} front */
function rays({ transform, projectionMatrix: it }, front) {
  const eye = axesOf(transform, front);
  return [[1 / it[0], 0, 0], [0, 1 / it[5], 0], [it[8] / it[0], it[9] / it[5], 1]].flatMap(weights => blend(eye, weights));
}
