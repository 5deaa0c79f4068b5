/** @import { Notes } from '../notes.js' */
/** @import { Player } from '../player.js' */
/** @import { Choices } from './choices.js' */
/** @import { Controls } from './controls.js' */
/** @import { View } from './view.js' */

/** What a concert has beside its picture: cameras, songs and captions to choose from, and a preview over the seek bar. */
export class Programme {
  /** Of the captions; empty for none. */
  language = '';

  /** The words that are due. */
  caption = '';

  /** By element. @type {Record<string, ImageBitmap | undefined>} */
  #painted = {};
  #view;
  #notes;

  /** @param {View} view @param {Notes} notes */
  constructor(view, notes) {
    this.#view = view;
    this.#notes = notes;
  }

  /** @param {number} count the ticket's */
  cameraNames(count) {
    return Array.from({ length: count }, (_, i) => this.#notes.cameras[i] ?? this.#view.say('numbered-camera', { number: i + 1 }));
  }

  /** @param {Choices} choices @param {Player} player @param {Controls} controls */
  offer(choices, player, controls) {
    const [view, notes, { playhead }] = [this.#view, this.#notes, player];
    const names = new Intl.DisplayNames(view.locale, { type: 'language' });
    const nameOf = (/** @type {string} */ tag) => {
      try {
        const [language, track] = tag.split('-x-');
        return (names.of(language) ?? language) + (track ? ` (${track})` : '');
      } catch {
        return tag;
      }
    };
    choices.add(() =>
      player.cameras > 1 ? { word: 'camera', options: this.cameraNames(player.cameras), chosen: player.chosenCamera, choose: camera => player.switchCamera(camera) } : undefined,
    );
    choices.add(() => {
      const { songs } = notes;
      const choose = (/** @type {number} */ song) => playhead.seek(songs[song].fromMs, performance.now());
      const chosen = songs.findLastIndex(({ fromMs }) => fromMs <= playhead.positionMs);
      return songs.length > 1 ? { word: 'song', options: songs.map(({ title }, i) => `${i + 1}. ${title}`), chosen, disabled: !controls.canSeek, choose } : undefined;
    });
    choices.add(() => {
      const tags = ['', ...notes.languages];
      const choose = (/** @type {number} */ option) => {
        this.language = tags[option];
      };
      const options = tags.map(tag => (tag ? nameOf(tag) : view.say('no-captions')));
      return tags.length > 1 ? { word: 'captions', options, chosen: Math.max(0, tags.indexOf(notes.languageFor(this.language))), choose } : undefined;
    });
  }

  /** @param {boolean} wanted while the show is awaited */
  showPoster(wanted) {
    this.#paint('poster', wanted ? this.#notes.poster : undefined);
  }

  /** @param {Player} player @param {Controls} controls */
  show(player, controls) {
    const [view, notes, { aimedMs }] = [this.#view, this.#notes, controls];
    this.caption = player.isInLobby || player.failure ? '' : notes.captionAt(this.language, player.playhead.positionMs);
    view.fill({ caption: this.caption });
    const gaps = notes.songs.map(({ fromMs }) => 100 * controls.partAt(fromMs)).filter(at => at > 0);
    const marks = gaps.map(at => `#0000 calc(${at}% - 1px), #000 0 calc(${at}% + 1px), #0000 0`);
    view.byId('seek').style.setProperty('--marks', `linear-gradient(to right, ${['#0000 0', ...marks, '#0000 100%']})`);

    const preview = view.byId('preview');
    preview.hidden = aimedMs === undefined;
    if (aimedMs === undefined) return;
    const thumbnail = notes.thumbnailAt(aimedMs, player.chosenCamera);
    if (thumbnail) this.#paint('thumbnail', thumbnail); // The last one stays until the next has come.
    view.fill({ 'preview-song': notes.songs[notes.songAt(aimedMs)]?.title ?? '', 'preview-time': controls.timeAt(aimedMs).split(' ')[0] });
    const bar = view.byId('seek');
    preview.style.setProperty('--at', `${controls.pixelsAt(aimedMs)}px`);
    preview.style.setProperty('--above', `${view.byId('controls').offsetHeight - bar.offsetTop}px`);
  }

  /** @param {string} id @param {ImageBitmap | undefined} picture */
  #paint(id, picture) {
    const canvas = /** @type {HTMLCanvasElement} */ (this.#view.byId(id));
    canvas.hidden = !picture;
    if (!picture || picture === this.#painted[id]) return;
    this.#painted[id] = picture;
    Object.assign(canvas, { width: picture.width, height: picture.height }).getContext('2d')?.drawImage(picture, 0, 0);
  }
}
