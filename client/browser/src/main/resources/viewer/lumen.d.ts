// The types of lumen.js, the Lumen Dome player for any web page. See docs/tasks/embedding.md.

/** A direction in degrees. Yaw is positive to the right, and 0 at the middle of the film. Pitch is positive up. */
export interface Gaze {
  yaw: number;
  pitch: number;
}

/** `early` is before the ticket opens, `lobby` before a showing starts, and `held` ahead of one. After `stopped`, see `error`. */
export type State = 'early' | 'loading' | 'lobby' | 'held' | 'playing' | 'paused' | 'stalled' | 'ended' | 'stopped';

/** Each is a key of words.json. */
export type ErrorKind =
  | 'no-link' | 'bad-link' | 'bad-ticket' | 'not-open' | 'expired' | 'revoked' | 'showing-cancelled' | 'bad-message' | 'unknown-show' | 'av1-withdrawn'
  | 'watching-elsewhere' | 'unsupported' | 'no-codec' | 'insecure' | 'picture-lost' | 'offline' | 'unreachable' | 'full' | 'slow' | 'site-slow'
  | 'bad-media' | 'bad-site' | 'no-script' | 'wrong-country';

export interface PlayerError {
  kind: ErrorKind;
  /** For support. It may hold a site's words, so show it as text. */
  message: string;
}

export interface Song {
  title: string;
  fromMs: number;
  untilMs: number;
}

/** Holds one value for this tab, through a reload. */
export interface TabState {
  get(): unknown;
  set(state: unknown): void;
}

export interface Options {
  /** From a sale, with its `sites`. */
  ticket?: string;
  /** WebSocket addresses, home first. */
  sites?: string[];
  /** Sites in other regions, for when all of those are down. */
  refuges?: string[];
  /** Whether to ask those sites first where to play. */
  route?: boolean;
  /** A watch link, in place of the four above. One with no fragment stands for what this browser last watched. */
  link?: string;

  /** These default to how this viewer left this show. */
  startMs?: number;
  gaze?: Gaze;
  paused?: boolean;
  volume?: number;
  muted?: boolean;
  /** From 0. One that the ticket lacks counts as 0. */
  camera?: number;
  /** A language, or '' for none. */
  captions?: string;

  /** In place of the show's own. */
  title?: string;
  /** The address of a picture, for beside the title. */
  logo?: string;
  /** False leaves out the title and the buttons, for a page that has its own. Messages stay. */
  controls?: boolean;
  /** True adds the button for the tiles' levels, the buffer and the site. */
  figures?: boolean;
  /** Any keys of words.json. */
  words?: Record<string, string>;
  /** For dates, such as `de`. The default is `en`. */
  locale?: string;
  /** CSS colors. */
  colors?: { accent?: string; text?: string; panel?: string; page?: string };
  /** The default is `sessionStorage`. */
  tabState?: TabState;
}

/** Each says that the property of its name has changed: `timeupdate` the position, `noteschange` the lists of cameras, songs and languages, and `restart` none. */
export type EventName =
  | 'statechange' | 'timeupdate' | 'titlechange' | 'lookchange' | 'volumechange' | 'camerachange' | 'noteschange' | 'songchange' | 'captionchange' | 'error' | 'restart';

export interface Player extends EventTarget {
  readonly state: State;
  /** Why play has stopped, or while the state is another, why it waits. */
  readonly error: PlayerError | undefined;
  readonly title: string;
  readonly positionMs: number;
  /** Where the show, or the ticket's part of it, ends. NaN until a site has said. */
  readonly durationMs: number;
  readonly gaze: Gaze;
  /** From 1, the widest, to 3. */
  readonly zoom: number;
  /** From 0 to 1. */
  volume: number;
  muted: boolean;
  /** The titles of the ticket's cameras. */
  readonly cameras: string[];
  /** The one on screen, from 0. */
  readonly camera: number;
  /** The set list, and the song that plays. */
  readonly songs: Song[];
  readonly song: Song | undefined;
  /** Those that the show has captions in, such as `en`. */
  readonly languages: string[];
  /** One of them, or '' for none. */
  captions: string;
  /** The words on screen. Show them as text. */
  readonly caption: string;

  /** At the end, it plays again from the start. */
  play(): void;
  pause(): void;
  /** It does nothing during a showing. */
  seek(positionMs: number): void;
  /** What is left out stays as it is. In a headset, the head decides. */
  look(to: Partial<Gaze> & { zoom?: number }): void;
  /** The present camera plays until that one can go on from the same frame. */
  switchCamera(camera: number): void;
  /** Begins anew where the viewer was, as the button of a message does. A listener of `restart` can prevent that. */
  restart(): void;
  /** Ends the viewing, and takes the player out of its element. */
  destroy(): void;

  addEventListener(type: EventName, listener: EventListenerOrEventListenerObject | null, options?: AddEventListenerOptions | boolean): void;
}

/**
 * Puts a player into the element. It is as wide as that, and as high, or else 16:9. In `document.body` it is the whole page.
 * Throws a TypeError for an option that is unknown or of the wrong kind. A bad ticket is an `error` event.
 */
export function mount(element: HTMLElement, options: Options): Player;
