// The textures take Y, U and V in 4:2:0, by BT.709 in limited range. A decoder may give any format that it likes.

/** @import { Bytes } from '../bytes.js' */

/** @type {OffscreenCanvasRenderingContext2D | undefined} */
let canvas;

/** With no GPU, handing a picture to WebGL takes twenty times as long as copying its planes. @param {VideoFrame} picture @param {Bytes} planes 1.5 bytes a pixel */
export async function copyPlanes(picture, planes) {
  const { width, height } = /** @type {DOMRectReadOnly} */ (picture.visibleRect);
  const { format } = picture;
  if (format !== 'I420' && format !== 'NV12') return fromRgba(drawn(picture, width, height), planes);
  await picture.copyTo(planes);
  if (format === 'NV12') separate(planes.subarray(width * height));
}

/** Hardware decoders alternate U and V. @param {Bytes} chroma */
function separate(chroma) {
  const [pairs, half] = [chroma.slice(), chroma.length / 2];
  for (let i = 0; i < half; i++) {
    chroma[i] = pairs[2 * i];
    chroma[half + i] = pairs[2 * i + 1];
  }
}

/** A canvas takes every frame, even one that has no format to copy. @param {VideoFrame} picture @param {number} width @param {number} height */
function drawn(picture, width, height) {
  if (!canvas || canvas.canvas.width < width || canvas.canvas.height < height) {
    const room = new OffscreenCanvas(Math.max(width, canvas?.canvas.width ?? 0), Math.max(height, canvas?.canvas.height ?? 0));
    canvas = /** @type {OffscreenCanvasRenderingContext2D} */ (room.getContext('2d', { willReadFrequently: true }));
  }
  canvas.drawImage(picture, 0, 0, width, height);
  return canvas.getImageData(0, 0, width, height);
}

/** The weights are in units of 1 / 65,536. Each U and V stands for four pixels. @param {ImageData} image @param {Bytes} planes */
function fromRgba({ data, width, height }, planes) {
  const [pixels, row] = [width * height, 4 * width];
  for (let i = 0, at = 0; i < pixels; i++, at += 4) {
    planes[i] = 16 + ((11_966 * data[at] + 40_254 * data[at + 1] + 4064 * data[at + 2] + 32_768) >> 16);
  }
  const sum = (/** @type {number} */ at) => data[at] + data[at + 4] + data[at + row] + data[at + row + 4];
  for (let y = 0, u = pixels, v = pixels + pixels / 4; y < height; y += 2) {
    for (let at = y * row; at < (y + 1) * row; at += 8) {
      const red = sum(at);
      const green = sum(at + 1);
      const blue = sum(at + 2);
      planes[u++] = 128 + ((28_784 * blue - 6596 * red - 22_188 * green + 131_072) >> 18);
      planes[v++] = 128 + ((28_784 * red - 26_145 * green - 2639 * blue + 131_072) >> 18);
    }
  }
}
