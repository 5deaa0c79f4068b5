// Runs before the viewer's page. It keeps what was last drawn in each viewport, and what the left loudspeaker was playing then.

const drawn = new Map();
let [ear, playhead] = [];

const { connect } = AudioNode.prototype;
AudioNode.prototype.connect = function (target, ...rest) {
  if (target instanceof AudioDestinationNode) {
    ear = new AnalyserNode(this.context, { fftSize: 2048 });
    connect.call(connect.call(this, new ChannelSplitterNode(this.context)), ear);
  }
  return connect.call(this, target, ...rest);
};

/** The sources that have been started, and have neither ended nor been stopped. */
window.sounding = new Set();
const { start, stop } = AudioBufferSourceNode.prototype;
AudioBufferSourceNode.prototype.start = function (...when) {
  sounding.add(this);
  this.addEventListener('ended', () => sounding.delete(this));
  start.apply(this, when);
};
AudioBufferSourceNode.prototype.stop = function () {
  sounding.delete(this);
  stop.call(this);
};

function lastSamples() {
  const samples = new Float32Array(2048);
  ear?.getFloatTimeDomainData(samples);
  return samples;
}

window.loudness = () => Math.max(...lastSamples());

/** The pitch of the samples that were last made, and how long ago their middle was heard. That is negative while they are on their way. */
function tone() {
  if (!ear) return {};
  const { context } = ear;
  const [madeS, samples] = [context.currentTime, lastSamples()];
  const rises = [...samples.keys()].filter(i => samples[i - 1] < 0 && samples[i] >= 0).map(i => i - samples[i] / (samples[i] - samples[i - 1]));
  if (context.currentTime !== madeS || !(rises[0] < 200 && rises.at(-1) > 1848)) return {};
  const { contextTime, performanceTime } = context.getOutputTimestamp();
  const heardS = contextTime + (performance.now() - performanceTime) / 1000;
  return { hertz: (context.sampleRate * (rises.length - 1)) / (rises.at(-1) - rises[0]), agoS: heardS - madeS + 1024 / context.sampleRate };
}

addEventListener('DOMContentLoaded', async () => {
  if (location.pathname !== '/viewer/') return;
  const { Playhead } = await import(document.querySelector('script').src);
  const { advance } = Playhead.prototype;
  Playhead.prototype.advance = function (nowMs) {
    playhead = this;
    advance.call(this, nowMs);
  };
});

const { drawArrays } = WebGL2RenderingContext.prototype;
WebGL2RenderingContext.prototype.drawArrays = function (...what) {
  drawArrays.apply(this, what);
  const sound = tone();
  const [x, y, width, height] = this.getParameter(this.VIEWPORT);
  const pixels = new Uint8Array(4 * width * height);
  this.readPixels(x, y, width, height, this.RGBA, this.UNSIGNED_BYTE, pixels);
  if (playhead) drawn.set(x, { width, height, pixels, playheadS: playhead.positionMs / 1000, ...sound });
};

/** As JSON, or nothing. The viewport begins at this column. */
window.drawnAt = x => drawn.has(x) && JSON.stringify({ ...drawn.get(x), pixels: drawn.get(x).pixels.toBase64() });
window.forgetDrawn = () => drawn.clear();
