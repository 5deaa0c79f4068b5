// The page that a watch link opens. It is the player, mounted as any other page would mount it.

import { mount } from './mount.js';

document.getElementById('not-loaded')?.remove();

const player = mount(document.body, {
  link: location.href,
  logo: 'icon.svg',
  figures: true,
  tabState: { get: () => history.state, set: state => history.replaceState(state, '') },
});
if (!player.error) history.replaceState(history.state, '', location.pathname + location.search); // The ticket should not be shared by accident.

player.addEventListener('titlechange', () => {
  document.title = player.title;
});
// A reload also fetches a newer page.
player.addEventListener('restart', event => {
  event.preventDefault();
  location.reload();
});
// A link that is opened in this tab changes only the fragment, and Back and Forward between two links not even that.
addEventListener('popstate', () => location.reload());

// Tests watch the running page through this.
export { Playhead } from './playhead.js';
