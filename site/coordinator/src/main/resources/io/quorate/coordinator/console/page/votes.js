// Every task's votes, by site. A cell stands for as many tasks as it takes to fit, and shows the most notable
// of them, so that one dispute among 90,000 is still seen. A click on a cell zooms in on its tasks.

import { card, h, icon, note } from './dom.js';
import { count, number } from './format.js';

// In the order in which they win a cell.
const [AGREED, VOTED, NO_VOTE, RERUN, OUTVOTED, DISPUTED] = [0, 1, 2, 3, 4, 5];
const NAMES = ['agreed', 'voted, pending a second site', 'no vote', 'run again, then agreed', 'outvoted', 'in dispute'];
const SHORT_NAMES = ['agreed', 'pending', 'no vote', 'run again', 'outvoted', 'in dispute'];
const SMALL_CELL = 13;
const LARGE_CELL = 24;
const LINES = 4;
const ROLES = { active: 'active', standby: 'standby', takeover: 'took over' };

let shown = { id: null, rounds: [], stripes: 1, states: [], zooms: new Map() };

/** The API numbers tasks stripe by stripe. The picture shows them round by round, and within a round by stripe. */
function byRound(states, rounds, stripes) {
  const sorted = new Uint8Array(states.length);
  for (const { firstTask, tasks } of rounds) {
    for (let stripe = 0; stripe < stripes; stripe++) {
      const first = (stripe * states.length) / stripes + firstTask;
      sorted.set(states.subarray(first, first + tasks), firstTask * stripes + stripe * tasks);
    }
  }
  return sorted;
}

export function agreedIn({ agreed }, first, end) {
  let tasks = 0;
  for (let run = 0; run < agreed.length; run += 2) tasks += Math.max(0, Math.min(end, agreed[run + 1]) - Math.max(first, agreed[run]));
  return tasks;
}

function statesOf(site, votes, tasks) {
  const flags = new Uint8Array(tasks);
  [site.voted, votes.agreed, votes.disputed, site.outvoted, site.rerun].forEach((edges, bit) => {
    for (let run = 0; run < edges.length; run += 2) {
      for (let task = edges[run]; task < edges[run + 1]; task++) flags[task] |= 1 << bit;
    }
  });
  const byFlags = Uint8Array.from({ length: 32 }, (_, bits) => {
    const [voted, agreed, disputed, outvoted, rerun] = [1, 2, 4, 8, 16].map((mask) => bits & mask);
    if (!voted) return NO_VOTE;
    if (!agreed) return disputed ? DISPUTED : VOTED;
    if (rerun) return RERUN;
    return outvoted ? OUTVOTED : AGREED;
  });
  for (let task = 0; task < tasks; task++) flags[task] = byFlags[flags[task]];
  return flags;
}

function tally(states, first, end) {
  const counts = NAMES.map(() => 0);
  for (let task = first; task < end; task++) counts[states[task]]++;
  return counts;
}

function rangeOf(round) {
  const { firstTask, tasks } = shown.rounds[round];
  return shown.zooms.get(round) ?? { first: firstTask, end: firstTask + tasks };
}

function nameOf(round, first, end) {
  const { firstTask, tasks } = shown.rounds[round];
  const each = tasks / shown.stripes;
  const [from, to] = [first, end - 1].map((task) => number((task - firstTask) % each)
    + (shown.stripes > 1 ? ` of stripe ${Math.floor((task - firstTask) / each)}` : ''));
  const noun = round === 0 ? 'map' : 'reduce';
  return end - first === 1 ? `${noun} ${from}` : `${noun}s ${from} to ${to}`;
}

/** Cells run down and then across, so that a row fills from the left. */
function gridOf(canvas) {
  const { first, end } = rangeOf(Number(canvas.dataset.round));
  const tasks = end - first;
  const width = canvas.clientWidth;
  const size = tasks <= 2 * Math.floor(width / LARGE_CELL) ? LARGE_CELL : SMALL_CELL;
  const columns = Math.max(1, Math.floor(width / size));
  const lines = Math.min(LINES, Math.ceil(tasks / columns));
  const cells = Math.min(tasks, columns * lines);
  const edge = (cell) => first + Math.floor((cell * tasks) / cells);
  return { size, lines, cells, edge, top: Math.floor((canvas.clientHeight - lines * size) / 2) };
}

/** Each state has a shape of its own, as well as a colour. */
function drawCell(pen, colours, state, left, top, size) {
  const side = size - 3;
  const [x, y] = [left + 1, top + 1];
  const path = (...points) => points.forEach(([across, down]) => pen.lineTo(x + across * side, y + down * side));
  pen.fillStyle = pen.strokeStyle = colours[state];
  pen.lineWidth = state === DISPUTED ? size / 5 : 1.5;
  pen.beginPath();
  if (state === AGREED) pen.roundRect(x, y, side, side, 2);
  if (state === VOTED) pen.roundRect(x + 0.75, y + 0.75, side - 1.5, side - 1.5, 2);
  if (state === NO_VOTE) pen.arc(x + side / 2, y + side / 2, 1.4, 0, 2 * Math.PI);
  if (state === RERUN) path([0.5, -0.1], [1.1, 0.5], [0.5, 1.1], [-0.1, 0.5]);
  if (state === OUTVOTED) path([-0.05, 0], [1.05, 0], [0.5, 1.05]);
  if (state === DISPUTED) {
    path([0.05, 0.05], [0.95, 0.95]);
    pen.moveTo(x + 0.95 * side, y + 0.05 * side);
    path([0.05, 0.95]);
  }
  if (state === VOTED || state === DISPUTED) pen.stroke();
  else pen.fill();
}

function penOf(canvas) {
  canvas.width = canvas.clientWidth * devicePixelRatio;
  canvas.height = canvas.clientHeight * devicePixelRatio;
  const pen = canvas.getContext('2d');
  pen.scale(devicePixelRatio, devicePixelRatio);
  return pen;
}

export function drawVotes() {
  const style = getComputedStyle(document.body);
  const colours = ['agreed', 'agreed', 'faint', 'warn', 'bad', 'bad'].map((name) => style.getPropertyValue(`--${name}`));
  for (const canvas of document.querySelectorAll('canvas.key')) {
    drawCell(penOf(canvas), colours, Number(canvas.dataset.state), 1, 1, SMALL_CELL);
  }
  for (const canvas of document.querySelectorAll('canvas.strip')) {
    const { size, lines, cells, edge, top } = gridOf(canvas);
    const pen = penOf(canvas);
    for (let cell = 0; cell < cells; cell++) {
      const counts = tally(shown.states[canvas.dataset.site], edge(cell), edge(cell + 1));
      const state = counts.findLastIndex((tasks) => tasks > 0);
      drawCell(pen, colours, state, Math.floor(cell / lines) * size, top + (cell % lines) * size, size);
    }
  }
}

function cellAt({ target, offsetX, offsetY }) {
  if (!target.matches('canvas.strip')) return null;
  const { size, lines, cells, edge, top } = gridOf(target);
  const line = Math.floor((offsetY - top) / size);
  const cell = Math.floor(offsetX / size) * lines + line;
  if (line < 0 || line >= lines || cell >= cells) return null;
  return { round: Number(target.dataset.round), first: edge(cell), end: edge(cell + 1) };
}

const inWords = (counts) =>
  counts.flatMap((tasks, state) => (tasks > 0 ? [`${number(tasks)} ${SHORT_NAMES[state]}`] : [])).join(', ');

export function onPointer(event) {
  const cell = cellAt(event);
  if (cell) {
    const counts = tally(shown.states[event.target.dataset.site], cell.first, cell.end);
    event.target.title = `${nameOf(cell.round, cell.first, cell.end)}: ${inWords(counts)}`;
  }
}

/** Returns whether the picture has to be made again. */
export function onClick(event) {
  const cell = cellAt(event);
  if (cell && cell.end - cell.first > 1) return Boolean(shown.zooms.set(cell.round, cell));
  return event.target.matches('button.unzoom') && shown.zooms.delete(Number(event.target.dataset.round));
}

const key = (state) => h('canvas.key', { 'data-state': state, 'aria-hidden': 'true' });

function roundHeading(votes, round) {
  const { firstTask, tasks } = shown.rounds[round];
  let agreed = 0;
  for (let stripe = 0; stripe < shown.stripes; stripe++) {
    const first = (stripe * shown.states[0].length + firstTask) / shown.stripes;
    agreed += agreedIn(votes, first, first + tasks / shown.stripes);
  }
  const zoom = shown.zooms.get(round);
  return h('div.round',
    h('strong', round === 0 ? 'Maps' : `Reduce round ${round}`),
    h('span', `${number(agreed)} of ${number(tasks)} agreed`),
    zoom && h('span', `Showing ${nameOf(round, zoom.first, zoom.end)} `, h('button.unzoom', { 'data-round': round }, 'Show all')));
}

function siteRow(site, index, ended, self) {
  const counts = tally(shown.states[index], 0, shown.states[index].length);
  const idle = site.role === 'standby' && site.voted.length === 0;
  const label = h('div.site',
    h('strong', `Site ${site.name}`), ' ', h('span', ROLES[site.role], site.name === self && ', this site',
      site.reusedMaps > 0 && `, reused ${site.reusedMaps} kept maps`),
    site.absence && h('span.absent', icon('bad'), ended ? 'was out at the end' : site.absence));
  if (idle) {
    const why = ended ? 'Was not needed.' : 'Runs nothing unless the active sites disagree or one fails.';
    return h('div.row', label, h('div.idle', site.absence && !ended ? 'Cannot stand in now.' : why));
  }
  return h('div.row', label,
    shown.rounds.map(({ firstTask, tasks }, round) => h('canvas.strip', {
      'data-site': index,
      'data-round': round,
      role: 'img',
      'aria-label': `${nameOf(round, firstTask, firstTask + tasks)}: ${inWords(tally(shown.states[index], firstTask, firstTask + tasks))}`,
    })),
    h('ul.counts', counts.map((tasks, state) =>
      tasks > 0 && state !== NO_VOTE && h('li', key(state), `${number(tasks)} ${ended && state === VOTED ? 'never agreed' : SHORT_NAMES[state]}`))));
}

export function votesCard({ job, rounds, stripeCount, votes }, self) {
  if (!votes) return card('votes', 'Votes by site', note(job.verdict === 'queued' ? 'None yet.' : 'This site has not seen the votes: it was away, or is catching up.'));
  const tasks = stripeCount * rounds.reduce((sum, round) => sum + round.tasks, 0);
  shown = {
    id: job.id,
    rounds: rounds.map((round) => ({ firstTask: round.firstTask * stripeCount, tasks: round.tasks * stripeCount })),
    stripes: stripeCount,
    states: votes.sites.map((site) => byRound(statesOf(site, votes, tasks), rounds, stripeCount)),
    zooms: shown.id === job.id ? shown.zooms : new Map(),
  };
  // By the logarithm, or 90,000 maps would leave no room for the one last reduce.
  const columns = shown.rounds.map((round) => `minmax(8rem, ${(1 + Math.log2(round.tasks)) ** 2}fr)`).join(' ');
  const ended = !['running', 'stalled'].includes(job.state);
  return card('votes', 'Votes by site',
    h('div.scrolls', h('div.votes', { style: `grid-template-columns: 9.5rem ${columns} 9.5rem` },
      h('div.row', h('div'), rounds.map((_, round) => roundHeading(votes, round)), h('div.round', h('span', count(tasks, 'task')))),
      votes.sites.map((site, index) => siteRow(site, index, ended, self)))),
    h('ul.legend', NAMES.map((name, state) => h('li', key(state), name))),
    stripeCount > 1 && note('Each round shows its stripes from left to right. A site votes on the stripes that it runs.'),
    shown.rounds.some((round) => round.tasks > 64) &&
      note('Where a cell stands for several tasks it shows the worst of them, so judge amounts by the counts. Click a cell to zoom in.'));
}
