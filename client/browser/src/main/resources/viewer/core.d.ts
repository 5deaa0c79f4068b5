// The Java player, as client/web-core exports it. The build makes core.js of that, and its classes have the comments.
import type { Lens, Pose } from './sphere.js';
import type { VideoFormat } from './video/format.js';

type Signed = Int8Array<ArrayBuffer>;
export type Reason = 'full' | 'bad-ticket' | 'bad-message' | 'unknown-show' | 'superseded' | 'idle';
export type Slowness = 'none' | 'short-of-cpu' | 'no-source' | 'sources-crowded';

export interface WebSetup {
  pass: string;
  show: string;
  twin: string;
  sites: string[];
  refuges: string[];
  heardOf: string[];
  lastSite: string;
  inShowing: boolean;
  routed: boolean;
  positionMs: number;
  cameras: string[];
  camera: number;
  fromS: number;
  untilS: number;
}

export interface WebHost {
  dial(socket: number, address: string, ticket: string, target: string): void;
  send(socket: number, message: Signed): void;
  hangUp(socket: number): void;
  whyUndecodable(video: VideoFormat): string;
  welcomed(title: string, durationMs: number, video: VideoFormat | null): void;
  fetching(camera: number): void;
  showing(camera: number): void;
  cameraRefused(camera: number): void;
  baseReady(segment: number, bytes: Signed): void;
  tileReady(segment: number, position: number, level: number, bytes: Signed): void;
  dismissed(reason: Reason, cause: string): void;
  distrusted(kind: 'bad-media' | 'bad-site', cause: string): void;
  chunkQueued(key: string, camera: number, bytes: Signed): void;
  chunkSettled(key: string, saved: boolean): void;
  failed(reason: 'bad-ticket' | 'bad-message' | 'unknown-show' | 'superseded' | 'unsupported-codec', cause: string): void;
}

export interface WebStatus {
  readonly state: 'loading' | 'held' | 'playing' | 'paused' | 'stalled' | 'ended';
  readonly positionMs: number;
  readonly bufferedMs: number;
  readonly stalls: number;
  readonly untilStartMs: number;
  readonly ledByShowing: boolean;
  readonly showingOver: boolean;
  readonly pass: string;
  readonly site: string;
  readonly address: string;
  readonly home: string;
  readonly heardOf: string[];
  readonly moves: number;
  readonly linkRate: number;
  readonly roundTripMs: number;
  readonly rejected: number;
  readonly lostChunks: number;
  readonly done: boolean;
  readonly holdup: ['unanswered' | 'unwelcomed' | 'served', string, Slowness];
}

export class WebPlayer {
  constructor(setup: WebSetup, host: WebHost, nowMs: number);
  tick(nowMs: number): void;
  pose(gaze: Pose, lens: Lens, drawnLevels: Signed, nowMs: number): void;
  receive(socket: number, bytes: Signed, nowMs: number): void;
  closed(socket: number, nowMs: number): void;
  status(nowMs: number): WebStatus;
  pause(paused: boolean, nowMs: number): void;
  seen(isSeen: boolean, nowMs: number): void;
  seek(positionMs: number, nowMs: number): void;
  switchCamera(camera: number, nowMs: number): void;
  limitTiles(count: number): void;
  restore(chunk: Signed, camera: number): boolean;
  prepareToEnd(nowMs: number): void;
  leave(nowMs: number): void;
  close(): void;
}

export const WebEnquiry: {
  target(): string;
  read(bytes: Signed): { reason: Reason | 'ready'; cause: string; untilOpenMs: number } | null;
};

export class WebView {
  shares(gaze: Pose, lens: Lens): Float32Array;
  coming(gaze: Pose, lens: Lens, nowMs: number): Float32Array;
}
