// Runs before the viewer's page. It counts the worker's open decoders, and keeps the clips that go to it and the pictures that come back.

window.decoders = { most: 0, opened: 0 };
new BroadcastChannel('decoders').onmessage = ({ data: open }) => {
  decoders.most = Math.max(decoders.most, open);
  decoders.opened++;
};

const COUNTING = `
  const [all, channel] = [[], new BroadcastChannel('decoders')];
  self.VideoDecoder = class extends VideoDecoder {
    constructor(init) {
      super(init);
      all.push(this);
      channel.postMessage(all.filter(it => it.state !== 'closed').length);
    }
  };`;

const hash = planes => planes.reduce((sum, byte) => (Math.imul(sum, 31) + byte) | 0, 0);
const [sentClips, tilePictures] = [[], []];
let [setup, tileWorker] = [];

window.Worker = class extends Worker {
  constructor(url, options) {
    const counted = options.name === 'video';
    super(counted ? URL.createObjectURL(new Blob([`import '${url}';${COUNTING}`], { type: 'text/javascript' })) : url, options);
    if (!counted) return;
    tileWorker = this;
    this.addEventListener('message', ({ data: { part, frame } }) => part >= 0 && tilePictures.push(`${part} ${frame.number} ${hash(frame.planes)}`));
  }

  postMessage(order, transfer) {
    if (order.news) {
      setup = order;
      sentClips.push(...order.news.filter(({ part }) => part >= 0));
    }
    super.postMessage(order, transfer);
  }
};

/** The frames of a tile with B frames, as docs/reference/video.md lays them out. */
function shortFrames(bytes) {
  const frames = [];
  for (let at = 0; at < bytes.length; ) {
    let length = 0;
    do length = 128 * length + (bytes[at] % 128);
    while (bytes[at++] >= 128);
    frames.push(Uint8Array.from([0, 0, 0, 1, ...bytes.subarray(at, (at += length))]));
  }
  return frames;
}

window.tilePictureCount = () => tilePictures.length;

/** How many pictures of tiles the page was given, and those that differ from every clip of their tile, each decoded alone. */
window.checkTilePictures = async () => {
  window.requestAnimationFrame = () => {}; // A decoder waits for this thread after each frame, so drawing would slow the check.
  tileWorker.terminate(); // So would its further pictures.
  const [{ chunks }, { copyPlanes }] = await Promise.all(['format', 'planes'].map(name => import(new URL(`video/${name}.js`, location))));
  const [given, own, rate] = [[...tilePictures], new Set(), setup.format.frameRate];
  // A film in a loop sends the same clip again and again.
  const clips = new Map(sentClips.map(clip => [`${clip.segment} ${clip.part} ${clip.level}`, clip]));
  for (const { segment, part, bytes } of clips.values()) {
    const copies = [];
    const take = async (picture, number) => {
      const planes = new Uint8Array(1.5 * picture.visibleRect.width * picture.visibleRect.height);
      await copyPlanes(picture, planes);
      own.add(`${part} ${number} ${hash(planes)}`);
      picture.close();
    };
    const decoder = new VideoDecoder({ output: picture => copies.push(take(picture, segment * rate + copies.length)), error: reportError });
    decoder.configure({ ...setup.config, optimizeForLatency: false }); // It puts the pictures in their order itself.
    (setup.format.line.includes('group=') ? shortFrames(bytes) : chunks(bytes, rate)).forEach((data, frame) => decoder.decode(new EncodedVideoChunk({ type: frame ? 'delta' : 'key', timestamp: segment * rate + frame, data })));
    await decoder.flush();
    await Promise.all(copies);
    decoder.close();
  }
  return { given: given.length, wrong: given.filter(it => !own.has(it)) };
};
