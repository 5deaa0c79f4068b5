// The sphere's tiles, and directions on it. A direction is a vector: right, up and ahead.

/** @typedef {{yaw: number, pitch: number}} Pose in degrees, positive to the right and up */
/** @typedef {{widthDeg: number, heightDeg: number, rollDeg: number}} Lens the shape of a view; its roll is positive when the head leans right */

export const TILES = 72;
export const COLUMNS = 12;
export const ROWS = 6;
export const TILE_DEG = 30;
export const SEGMENT_MS = 1000;
export const RADIANS = Math.PI / 180;

/** @param {number} value @param {number} least @param {number} most */
export const clamp = (value, least, most) => Math.max(least, Math.min(most, value));

/** @param {number} degrees */
export const wrap = degrees => ((((degrees + 180) % 360) + 360) % 360) - 180;

/** @param {number} yaw @param {number} pitch @returns {Pose} */
export const pose = (yaw, pitch) => ({ yaw: wrap(yaw), pitch: clamp(pitch, -90, 90) });

/** The tile at the middle of a view. @param {Pose} gaze */
export const tileAt = ({ yaw, pitch }) => Math.min(ROWS - 1, Math.floor((90 - pitch) / TILE_DEG)) * COLUMNS + Math.floor((yaw + 180) / TILE_DEG);

/** The directions to the right of a level head, above it, and ahead of it. @param {Pose} gaze */
export function axes({ yaw, pitch }) {
  const [sinYaw, cosYaw, sin, cos] = [yaw, pitch].flatMap(deg => [Math.sin(deg * RADIANS), Math.cos(deg * RADIANS)]);
  return [[cosYaw, 0, -sinYaw], [-sin * sinYaw, cos, -sin * cosYaw], [cos * sinYaw, sin, cos * cosYaw]];
}

/** @param {number[]} a @param {number[]} b */
export const dot = (a, b) => a[0] * b[0] + a[1] * b[1] + a[2] * b[2];

/** How far the edge of a flat picture is from its middle, at a distance of 1. @param {number} spanDeg */
export const reach = spanDeg => Math.tan((spanDeg / 2) * RADIANS);

/** @param {number} edge the inverse of `reach` */
export const spanDeg = edge => (2 * Math.atan(edge)) / RADIANS;
