import { mount } from './lumen.js';

const byId = id => document.getElementById(id);

byId('order').addEventListener('submit', async event => {
  event.preventDefault();
  const button = event.target.querySelector('button');
  button.disabled = true; // A second click would buy a second ticket.
  try {
    watch(await buy(new FormData(event.target).get('viewer')));
  } catch (error) {
    byId('status').textContent = error.message;
  }
  button.disabled = false;
});

async function buy(viewer) {
  const answer = await fetch('buy', { method: 'POST', body: viewer }).catch(() => {
    throw new Error('The shop cannot be reached. Check your connection.');
  });
  if (!answer.ok) throw new Error(await answer.text());
  return answer.json();
}

function watch({ ticket, sites }) {
  const player = mount(byId('stage'), {
    ticket,
    sites,
    colors: { accent: '#f97316' },
    words: { revoked: 'This order has been refunded', 'revoked-step': 'We hope to see you at another concert.' },
  });
  const report = () => {
    byId('status').textContent = `${player.title}: ${player.state} at ${Math.floor(player.positionMs / 1000)} s`;
  };
  player.addEventListener('statechange', report);
  player.addEventListener('timeupdate', report);

  const showPlayer = shown => {
    byId('order').hidden = shown;
    byId('remote').hidden = !shown;
  };
  byId('again').onclick = () => player.seek(0);
  byId('crowd').onclick = () => player.look({ yaw: 180, pitch: -10 });
  byId('close').onclick = () => {
    player.destroy();
    showPlayer(false);
  };
  showPlayer(true);
}
