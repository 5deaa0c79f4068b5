// Turns ambisonic sound with the head. It is the twin of SoundField.java.

import { RADIANS } from '../sphere.js';

/** @import { Pose } from '../sphere.js' */

/** A gain that jumped would click. */
const GLIDE_S = 0.01;

/** Mixes the stereo sound and its depth, four channels in all, into what two cardioid microphones hear that face out from the ears. */
export class Ears {
  /** By ear and channel. @type {GainNode[][]} */
  #gains;
  #facing = '';

  /** @param {AudioNode} output */
  constructor(output) {
    const { context } = output;
    const input = new ChannelSplitterNode(context, { numberOfOutputs: 4 });
    const both = new ChannelMergerNode(context, { numberOfInputs: 2 });
    this.input = input;
    this.#gains = [0, 1].map(ear =>
      [0, 1, 2, 3].map(channel => {
        const node = new GainNode(context, { gain: Number(ear === channel) });
        input.connect(node, channel).connect(both, 0, ear);
        return node;
      }),
    );
    both.connect(output);
  }

  /** @param {Pose} gaze @param {number} rollDeg */
  turn({ yaw, pitch }, rollDeg) {
    const angles = [yaw, pitch, rollDeg];
    if (angles.join() === this.#facing) return;
    this.#facing = angles.join();
    const [sinYaw, cosYaw, sinPitch, cosPitch, raised, level] = angles.flatMap(deg => [Math.sin(deg * RADIANS), Math.cos(deg * RADIANS)]);
    // Where the left ear points.
    const [left, up, ahead] = [level * cosYaw + raised * sinPitch * sinYaw, raised * cosPitch, level * sinYaw - raised * sinPitch * cosYaw];
    for (const [ear, sign] of [1, -1].entries()) {
      const weights = [(1 + sign * left) / 2, (1 - sign * left) / 2, sign * up, sign * ahead];
      for (const [channel, { gain, context }] of this.#gains[ear].entries()) gain.setTargetAtTime(weights[channel], context.currentTime, GLIDE_S);
    }
  }
}
