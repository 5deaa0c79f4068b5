// The selected site's last minute, with the crowd's turns and the site's silences marked.

import { byId, fill, stamp } from './dom.js';
import { bookedRate, count, ms, rateOf, rateUnit, short } from './format.js';
import { color, roundTop, secondsAgo, timeline } from './timeline.js';

let samples = [];

/**
 * `lines` gives each line's colour and its value at a point, `limit` is drawn dashed, and `value` is
 * the caption.
 */
const CHARTS = [
  {
    title: 'Where the crowd looks',
    lines: [],
    paint: paintGaze,
    axis: { values: (_, splits) => splits.map(yaw => `${yaw}°`) },
    range: [-180, 180],
  },
  {
    title: 'Booked',
    lines: [['grants', bookedRate], ['base', point => point.base_rate]],
    limit: point => point.link_rate,
    value: now => rateOf(bookedRate(now), now.link_rate),
    axis: { values: (_, splits) => splits.map(rateUnit(splits.at(-1)).of) },
  },
  {
    title: 'Viewers',
    lines: [['takeover', point => point.viewers]],
    limit: point => point.capacity,
    value: now => `${count(now.viewers)} / ${count(now.capacity)}`,
  },
  {
    title: 'Auction, MSE·s/MB',
    lines: [['turning', point => point.price]],
    range: roundTop(0),
    value: now => short(now.price),
  },
  {
    title: 'Longest clearing',
    lines: [['base', point => point.clearing_ms]],
    range: roundTop(5),
    value: now => ms(now.clearing_ms),
  },
  {
    title: 'Misses so far',
    lines: [['bad', point => point.base_misses]],
    range: roundTop(2),
    value: (_, site) => count(site.base_misses),
  },
].map(build);

export function showCharts({ figures, history }, site, nowMs) {
  samples = history;
  for (const { figure, draw, lines, limit, value } of CHARTS) {
    if (value) fill(figure, { value: figures ? value(figures, site) : '–' });
    const series = [limit ?? (() => null), ...lines.map(([, at]) => at)];
    draw(secondsAgo(history, nowMs), series.map(at => history.map(({ point }) => point && at(point))));
  }
}

function build(chart) {
  const figure = byId('charts').appendChild(stamp('chart'));
  fill(figure, { title: chart.title });
  const draw = timeline(figure.querySelector('.plot'), {
    series: [
      { stroke: color('hint'), width: 1, dash: [4, 4] },
      ...chart.lines.map(([name]) => ({ stroke: color(name), fill: `${color(name)}33` })),
    ],
    range: chart.range ?? ((_chart, _min, max) => [0, max || 1]),
    axis: chart.axis,
    paint(plot) {
      (chart.paint ?? paintTurns)(plot);
      paintSilence(plot);
    },
  });
  return { ...chart, figure, draw };
}

/** Calls `paint` with each sample and the stretch of the canvas since the one before it. */
function eachStretch(plot, paint) {
  const x = i => Math.round(plot.valToPos(plot.data[0][i], 'x', true));
  plot.ctx.save();
  for (const [i, sample] of samples.slice(1).entries()) paint(sample, x(i), x(i + 1) - x(i));
  plot.ctx.restore();
}

function shade(plot, style, when) {
  eachStretch(plot, (sample, x, width) => {
    plot.ctx.fillStyle = style;
    if (when(sample)) plot.ctx.fillRect(x, plot.bbox.top, width, plot.bbox.height);
  });
}

function paintTurns(plot) {
  shade(plot, `${color('turning')}1c`, sample => sample.turn_deg !== 0 || sample.rise_deg !== 0);
}

function paintSilence(plot) {
  shade(plot, `${color('bad')}30`, sample => !sample.point);
}

function paintGaze(plot) {
  const { ctx, bbox } = plot;
  eachStretch(plot, ({ point, turn_deg: turnDeg, rise_deg: riseDeg }, x, width) => {
    const columns = point?.gaze_by_column ?? [];
    const most = Math.max(1, ...columns);
    const y = column => Math.round(bbox.top + bbox.height * (1 - column / columns.length));
    ctx.fillStyle = turnDeg || riseDeg ? color('turning') : color('text');
    columns.forEach((viewers, column) => {
      ctx.globalAlpha = viewers / most;
      ctx.fillRect(x, y(column + 1), width, y(column) - y(column + 1));
    });
  });
}
