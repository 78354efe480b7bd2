// Where the time of this site's machines went. Each phase is a block of machines, the first to finish on top, so that a long tail
// is a ledge at its foot. Where they are too many to name, all but the last are drawn as one shape.

import { card, h, note } from './dom.js';
import { count, duration, time } from './format.js';

const MOST_LANES = 8;
const LONG_MILLIS = 20 * 60_000;
const TICKS = 6;
const PARTS = ['computing', 'sending', 'disk', 'waiting'];
const WAITS = { forTask: 'a task', forProcessor: 'a processor', forDriver: 'the driver', forOther: 'other things' };
const LEAST_WAIT_NAMED = 0.05;

const percent = (share) => `${Math.round(100 * share)}%`;

const seconds = (millis) => (millis > LONG_MILLIS ? duration(millis) : `${(millis / 1000).toFixed(millis < 10_000 ? 2 : 1)} s`);

function causeOf({ why, speedPercent, workPercent }, alone) {
  if (why === 'slower') return `slower: ${speedPercent}% of the usual speed`;
  if (why === 'more_work') return alone ? 'had all the work' : `more work: ${workPercent}% of the usual`;
  return why;
}

/** At round numbers of seconds, or of minutes. */
function axis(end) {
  const unit = end > LONG_MILLIS ? 60_000 : 1000;
  const power = unit * 10 ** Math.floor(Math.log10(end / TICKS / unit));
  const step = [1, 2, 5, 10].map((factor) => factor * power).find((each) => each * TICKS >= end);
  const ticks = Array.from({ length: Math.floor(end / step) + 1 }, (_, index) => index * step);
  return h('div.lane', h('span'), h('div.axis', ticks.map((at) =>
    h('span', { style: `left: ${(100 * at) / end}%` }, `${Number((at / unit).toFixed(3))} ${unit === 1000 ? 's' : 'min'}`))), h('span'));
}

function plot(phase, end, ...shapes) {
  const mark = (kind, at) => h(`span.mark.${kind}`, { style: `left: ${(100 * at) / end}%` });
  return h('div.plot', shapes, mark('half', phase.halfMillis), mark('ninety', phase.ninetyMillis));
}

function lane(phase, end, { machine, beganMillis, finishedMillis, tasks }) {
  const late = phase.lastMachines.find((each) => each.machine === machine && !each.inStep);
  const loud = late && ['slower', 'fault'].includes(late.why);
  return h('div.lane', { title: `${machine}: ${count(tasks, 'task')}, from ${seconds(beganMillis)} to ${seconds(finishedMillis)}` },
    h('span.name', machine),
    plot(phase, end, h(loud ? 'span.bar.loud' : 'span.bar',
      { style: `left: ${(100 * beganMillis) / end}%; width: ${(100 * (finishedMillis - beganMillis)) / end}%` })),
    h(loud ? 'span.cause.loud' : 'span.cause', late && causeOf(late, phase.machines.length === 1)));
}

function crowd(phase, end, machines) {
  const edge = (moment) => machines.flatMap((machine, index) =>
    [index, index + 1].map((row) => `${((100 * machine[moment]) / end).toFixed(2)}% ${((100 * row) / machines.length).toFixed(2)}%`));
  const outline = [...edge('beganMillis').reverse(), ...edge('finishedMillis').map((point) => point.replace(/^(\S+)/, 'calc($1 + 1px)'))];
  return h('div.lane.crowd',
    h('span.name', count(machines.length, 'machine')),
    plot(phase, end, h('span.bar', { role: 'img', 'aria-label': `They had finished by ${seconds(machines.at(-1).finishedMillis)}`, style: `clip-path: polygon(${outline})` })),
    h('span'));
}

function shares({ coreMicros }) {
  const all = Object.values(coreMicros).reduce((sum, micros) => sum + micros, 0);
  if (all === 0) return null;
  const waiting = Object.keys(WAITS).reduce((sum, name) => sum + coreMicros[name], 0);
  const shareOf = (name) => (coreMicros[name] ?? waiting) / all;
  const waits = Object.entries(WAITS).filter(([name]) => shareOf(name) >= LEAST_WAIT_NAMED).map(([name, what]) => `${percent(shareOf(name))} for ${what}`);
  return h('div.lane',
    h('div.split', PARTS.map((name) => h(`span.${name}`, { style: `width: ${100 * shareOf(name)}%` }))),
    h('span.shares', PARTS.map((name) => h('span', h(`span.swatch.${name}`), `${name} ${percent(shareOf(name))}`)), waits.length > 0 && `(${waits.join(', ')})`));
}

function block(phase, end) {
  const isNamed = ({ machine }) => phase.machines.length <= MOST_LANES || phase.lastMachines.some((late) => late.machine === machine && !late.inStep);
  const others = phase.machines.filter((machine) => !isNamed(machine));
  return h('div.phase',
    h('p', h('strong', phase.phase[0].toUpperCase() + phase.phase.slice(1), phase.running && ', so far'),
      h('span.note', `${count(phase.tasks, 'task')}. Began at ${seconds(phase.beganMillis)}; half had finished at ${seconds(phase.halfMillis)}, `
        + `90% at ${seconds(phase.ninetyMillis)} and the last at ${seconds(phase.lastMillis)}.`)),
    others.length > 0 && crowd(phase, end, others),
    phase.machines.filter(isNamed).map((machine) => lane(phase, end, machine)),
    shares(phase));
}

function drawing(phases, origin) {
  const end = Math.max(1, ...phases.map((phase) => phase.lastMillis));
  return [
    h('div.scrolls', h('div.phases', axis(end), phases.map((phase) => block(phase, end)))),
    note(`Times count from ${origin}. The dotted line marks when half of the machines had finished, and the solid one 90%. `,
      "The shares are of all of this site's cores, up to the 90%."),
  ];
}

export const phasesCard = ({ phases }) =>
  phases.length > 0 && card('phases', 'Where the time went at this site', drawing(phases, "the job's binding"));

export const preparationCard = ({ root, calledAt, phases }) =>
  phases.length > 0 && card('preparation', `Where the time went in preparing ${root}`, drawing(phases, `the latest call, at ${time(calledAt)}`));
