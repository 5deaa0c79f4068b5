// The Java player's schedule and streams, as client/web-core exports them. The build makes decoding.js of WebDecoding, which has the comments.

/** Which tile a picture is, at which level, and which frame of the show. */
export interface Place {
  part: number;
  level: number;
  number: number;
}

export class WebDecoding {
  constructor(line: string);
  decoders(): number;
  add(segment: number, part: number, level: number, bytes: Int8Array<ArrayBuffer>): void;
  keepTo(framesPerSecond: number): number;
  follow(due: number, shares: Float32Array, still: boolean): void;
  next(decoder: number, nowMs: number, malformed: (cause: string) => void): { place: Place; chunk: EncodedVideoChunkInit } | null;
  restart(decoder: number): void;
}
