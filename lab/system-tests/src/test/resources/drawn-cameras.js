// Runs before the viewer's page, for films whose Y counts the frames and whose V says the camera. It notes each picture and each sound.

window.pictures = [];
const { drawArrays } = WebGL2RenderingContext.prototype;
WebGL2RenderingContext.prototype.drawArrays = function (...what) {
  drawArrays.apply(this, what);
  if (window.device?.activeSession) return;
  const [x, y, width, height] = this.getParameter(this.VIEWPORT);
  const pixels = new Uint8Array(4 * width * height);
  this.readPixels(x, y, width, height, this.RGBA, this.UNSIGNED_BYTE, pixels);
  const cameras = new Set();
  let luma = 0;
  for (let at = 0; at < pixels.length; at += 4) {
    cameras.add(Number(pixels[at] < pixels[at + 1]));
    luma += 16 + (0.2126 * pixels[at] + 0.7152 * pixels[at + 1] + 0.0722 * pixels[at + 2]) / 1.1644;
  }
  pictures.push({ camera: [...cameras].join('+'), frame: Math.round((luma / width / height - 70) / 6) });
};

/** The pictures before and after each change of camera. */
window.cuts = () => pictures.flatMap((it, i) => (i > 0 && it.camera !== pictures[i - 1].camera ? [[pictures[i - 1], it]] : []));

/** Each sound's start and planned stop, and the node that it plays into. */
window.sounds = [];
const { start, stop, connect } = AudioBufferSourceNode.prototype;
Object.assign(AudioBufferSourceNode.prototype, {
  connect(target) {
    sounds.push(Object.assign(this, { target }));
    return connect.call(this, target);
  },
  start(atS, offsetS) {
    Object.assign(this, { fromS: atS, untilS: atS + this.buffer.duration - offsetS });
    start.call(this, atS, offsetS);
  },
  stop(atS) {
    Object.assign(this, { fadedAtS: atS, untilS: Math.min(this.untilS, atS ?? this.context.currentTime) });
    stop.call(this, atS);
  },
});

/** For each sound that was faded out, whether another camera's had begun by the start of the fade. */
window.handovers = () =>
  sounds
    .filter(old => old.fadedAtS > old.fromS && old.fadedAtS <= old.untilS)
    .map(old => sounds.some(it => it.target !== old.target && it.fromS <= old.fadedAtS - 0.039 && it.untilS > old.fadedAtS - 0.04));
