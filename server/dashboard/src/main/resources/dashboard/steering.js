// Who sends how many viewers to whom, and why moves fail, in words.

const count = value => value.toLocaleString('en');
const total = parts => parts.reduce((sum, part) => sum + part.count, 0);
const each = (parts, word) => parts.map(part => `${count(part.count)} ${word} ${part.site}`).join(', ');

/** As `notices` in format.js: each a colour's name, a label and a sentence, the gravest first. */
export function steeringNotices({ now, away }) {
  if (!now) return [];
  const { guests, homes, failures } = now.steering;
  const joining = now.trying > 0 ? `, counting ${count(now.trying)} still joining` : '';
  return [
    ...failures.map(({ site, why }) => ({
      tone: 'failing',
      label: 'moves fail',
      sentence: `Moves to ${site} fail: ${why}`,
    })),
    away.length > 0 && {
      tone: 'sending',
      label: `${count(total(away))} away`,
      sentence: `It has sent ${count(total(away))} of its viewers away: ${each(away, 'to')}`,
    },
    guests > 0 && {
      tone: 'hosting',
      label: `${count(guests)} ${guests === 1 ? 'guest' : 'guests'}`,
      sentence: `Guests are ${count(guests)} of its ${count(now.viewers + now.trying)} viewers${joining}${homes.length ? `: ${each(homes, 'from')}` : ''}`,
    },
  ].filter(Boolean);
}
