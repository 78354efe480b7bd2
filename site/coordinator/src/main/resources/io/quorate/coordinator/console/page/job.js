// One job: first whether it will make it and what to do, then the evidence.

import { adviceList, badge, card, facts, h, icon, note, table } from './dom.js';
import { between, bytes, count, duration, list, number, sentence, time } from './format.js';
import { phasesCard } from './phases.js';
import { agreedIn, votesCard } from './votes.js';

/** The tone, and the words for a table and for a headline. */
const VERDICTS = {
  stalled: ['bad', 'Stalled', 'Stalled: it needs you'],
  overdue: ['bad', 'Overdue', 'Past its deadline, and still running'],
  late: ['bad', 'Will be late', 'It will miss its deadline at this pace'],
  quiet: ['warn', 'No progress', 'Running, but nothing has moved for a while'],
  close: ['warn', 'May be late', 'It may miss its deadline: too close to call'],
  tight: ['warn', 'No slack', 'It will make it only if no site fails from now on'],
  unknown: ['idle', 'Unknown', 'This site does not know yet'],
  starting: ['busy', 'Starting', 'Running: too early for an estimate'],
  on_time: ['busy', 'On course', 'On course for its deadline'],
  running: ['busy', 'Running', 'Running'],
  queued: ['idle', 'Queued', 'Queued behind other jobs'],
  failed: ['bad', 'Failed', 'Failed: there is no result'],
  cancelled: ['idle', 'Cancelled', 'Cancelled: there is no result'],
  removed: ['idle', 'Output removed', 'Committed, but its output is gone'],
  committed_late: ['warn', 'Committed late', 'Committed, after its deadline'],
  committed: ['good', 'Committed', 'Committed: the result is certified'],
};
const TIMELINE_ICONS = { note: 'idle', task: 'task', takeover: 'takeover', outage: 'bad', return: 'good' };
const TASK_ENTRIES_SHOWN = 8;
const QUIET_MILLIS = 60_000;
const LONG_JOB_MILLIS = 20 * 60_000;

export const verdictOf = (job) => VERDICTS[job.verdict];

export const verdictBadge = (job) => badge(...verdictOf(job));

export const isOpen = (job) => job.state === 'running' || job.state === 'stalled';

export const jobLink = (id, text = id) => h('a', { href: `#/jobs/${encodeURIComponent(id)}` }, text);

const jobLinks = (ids) => ids.map((id, index) => [index > 0 && ', ', jobLink(id)]);

/** Nothing for a job that has nothing to do with a correction. */
export function standingOf({ id, standing: { supersedes, supersededBy, current } }) {
  if (current.length > 1) return ['No single result is current: ', jobLinks(current), ' are rivals until one job supersedes them all.'];
  if (supersededBy.length > 0) return ['Superseded by ', jobLinks(supersededBy), '.'];
  if (supersedes.length === 0) return false;
  if (current[0] === id) return ['The current result. It supersedes ', jobLinks(supersedes), '.'];
  return ['A correction of ', jobLinks(supersedes), '.', current.length > 0 && [' The current result is ', jobLinks(current), '.']];
}

const percent = (share) => `${Math.floor(100 * share + 1e-6)}%`;

/** Seconds would only be noise in the times of a night's job. */
const clockOf = (job) => (instant) =>
  time(instant, !(between(job.submittedAt, job.deadline ?? job.expectedAt ?? job.endedAt) > LONG_JOB_MILLIS));

function margin(job, finish) {
  if (!job.deadline) return '';
  const spare = between(finish, job.deadline);
  return `, ${duration(Math.abs(spare))} ${spare < 0 ? 'after' : 'before'} the deadline of ${clockOf(job)(job.deadline)}`;
}

function explanation(job, now) {
  const clock = clockOf(job);
  if (job.state === 'stalled') {
    const left = between(now, job.deadline);
    const due = left < 0 ? `passed ${duration(-left)} ago` : `is in ${duration(left)}`;
    return [sentence(job.reason), job.deadline && [' The deadline ', h('strong', due), '.']];
  }
  if (job.reason) return sentence(job.reason);
  if (!isOpen(job)) return job.endedAt ? `At ${clock(job.endedAt)} (${duration(Math.max(0, between(job.endedAt, now)))} ago)${margin(job, job.endedAt)}.` : '';
  if (!job.expectedAt && between(job.lastVoteAt, now) >= QUIET_MILLIS) {
    return ['No site has voted for ', h('strong', duration(between(job.lastVoteAt, now))), ', so its end cannot be estimated.',
      job.deadline && ` Its deadline is ${clock(job.deadline)}.`];
  }
  if (!job.expectedAt) return job.deadline ? `It is due at ${clock(job.deadline)}.` : 'It has no deadline.';
  return ['Expected at about ', h('strong', clock(job.expectedAt)), `${margin(job, job.expectedAt)}.`, !job.deadline && ' It has no deadline.'];
}

function reassurance(job, now) {
  const slack = between(now, job.safeUntil) > 0;
  return { text: slack ? `Nothing. Even if a site fails as late as ${clockOf(job)(job.safeUntil)}, a standby has time to run it all.` : 'Nothing.' };
}

const segment = (kind, from, to) => h(`span.${kind}`, { style: `left: ${100 * from}%; width: ${100 * Math.max(0, to - from)}%` });

const meter = (name, text, ...segments) => h('div.meter', h('span', name), h('div.track', segments), h('span', text));

function meters(job, now) {
  const since = (instant) => (instant ? between(job.submittedAt, instant) : 0);
  const share = (instant) => since(instant) / Math.max(1, since(now), since(job.deadline), since(job.expectedAt));
  return h('div.meters',
    job.progress != null && meter('Work', `${percent(job.progress)} agreed`, segment('done', 0, job.progress)),
    job.deadline && meter('Time', `${duration(since(now))} of ${duration(since(job.deadline))} used`,
      segment('used', 0, share(now)),
      job.expectedAt && segment('ahead', share(now), share(job.expectedAt)),
      h('span.due', { style: `left: ${100 * share(job.deadline)}%` }, h('span', 'deadline'))));
}

export function verdictCard({ job, advice }, now, linked) {
  const [tone, , headline] = verdictOf(job);
  return h(`section.card.verdict.${tone}`, { id: 'verdict' },
    h('p.subject', h('strong', linked ? jobLink(job.id) : job.id), ` on dataset ${job.input}, submitted ${time(job.submittedAt)} by ${job.submittedBy}`),
    h('h1', { 'aria-live': 'polite' }, icon(tone), headline),
    h('p.explanation', explanation(job, now)),
    standingOf(job) && h('p.explanation', { id: 'standing' }, h('strong', standingOf(job))),
    isOpen(job) && meters(job, now),
    h('div.todo', h('h2', 'What to do'), adviceList(advice.length > 0 ? advice : [reassurance(job, now)])));
}

function failureCard({ failures }) {
  const accounts = new Map();
  for (const { site, input, log } of failures) {
    const same = JSON.stringify([input, log]);
    accounts.set(same, { input, log, sites: [...(accounts.get(same)?.sites ?? []), site] });
  }
  return failures.length > 0 && card('failure', "The failing task's log", [...accounts.values()].map(({ sites, input, log }) =>
    [note(`According to site${sites.length > 1 ? 's' : ''} ${list(sites)}`, input && `, on ${input}`), h('pre', log)]));
}

/** Outages and takeovers are always listed. Single tasks, of which there may be dozens, are folded away. */
function timelineCard({ job, timeline }, unfolded) {
  let tasks = 0;
  const listed = timeline.filter(({ kind }) => unfolded || kind !== 'task' || tasks++ < TASK_ENTRIES_SHOWN);
  return card('timeline', 'What happened',
    timeline.length === 0 && note('This site has seen no dispute, outage or takeover.'),
    h('ol.timeline', listed.map(({ afterMillis, kind, text }) => h('li',
      h('span.when', { title: `${duration(afterMillis)} into the job` },
        job.submittedAt ? time(Date.parse(job.submittedAt) + afterMillis) : `+${duration(afterMillis)}`),
      icon(TIMELINE_ICONS[kind]),
      h('span', text)))),
    listed.length < timeline.length &&
      h('a', { href: `#/jobs/${encodeURIComponent(job.id)}/all` }, `Show ${timeline.length - listed.length} more about single tasks`));
}

/** A site knows why it took a stripe over itself. Of the others it knows that they did. */
function stripesCard({ job, rounds, stripes, votes, timeline }) {
  const tasks = rounds.reduce((sum, round) => sum + round.tasks, 0);
  const rows = stripes.map(({ owners, takenOverBy, certified }, index) => {
    const agreed = votes && `, ${number(agreedIn(votes, index * tasks, (index + 1) * tasks))} of ${count(tasks, 'task')} agreed`;
    const reasons = timeline.filter(({ kind, stripe }) => kind === 'takeover' && stripe === index);
    return [
      `Stripe ${index}`,
      certified ? badge('good', 'Certified') : [isOpen(job) ? badge('busy', 'Running') : badge('idle', 'Unfinished'), agreed],
      list(owners),
      [takenOverBy.length > 0 ? h('strong', list(takenOverBy)) : 'Nobody', reasons.map(({ text }) => note(text))],
    ];
  });
  return rows.length > 0 && card('stripes', `Stripes: ${stripes.filter(({ certified }) => certified).length} of ${stripes.length} certified`,
    table(['Stripe', 'State', 'Owned by', 'Taken over by'], rows),
    note('Each stripe is run and certified on its own. When a site fails, only its unfinished stripes are run again.'));
}

function trafficCard({ job, traffic }) {
  if (!traffic) return null;
  const { sentBytes, shareBytes, boundBytes, intermediateBytes } = traffic;
  const floor = boundBytes > intermediateBytes / 100 + 1;
  return card('traffic', 'Traffic between sites',
    h('p', `This site sent ${bytes(sentBytes)}: ${percent(sentBytes / shareBytes)} of its share of the budget.`),
    h('div.track', segment('done', 0, Math.min(1, sentBytes / shareBytes))),
    facts(['Its share', bytes(shareBytes)], ['Budget, all sites', bytes(boundBytes)], ['Intermediate data', bytes(intermediateBytes)]),
    note(floor ? 'The budget is 1% of the intermediate data, but never less than this floor.' : 'The budget is 1% of the intermediate data.',
      isOpen(job) && ' It grows as maps are agreed.'));
}

function receiptCard({ job, receipt }) {
  if (isOpen(job)) return card('receipt', 'Receipt', note('None yet. Nothing is published without one.'));
  return card('receipt', 'Receipt',
    receipt
      ? [facts(['Computed by', list(receipt.witnesses)], ['Signed by', list(receipt.signers)], ['Output', `${bytes(receipt.bytes)} in ${count(receipt.parts, 'part')}`]),
        facts(['Result digest', h('code.digest', receipt.resultDigest)])]
      : h('p', `It proves that the job ${job.state === 'failed' ? 'failed' : 'was cancelled'}.`),
    h('a', { href: `api/v1/jobs/${encodeURIComponent(job.id)}/receipt`, download: `${job.id}.receipt` }, 'Download the receipt'));
}

function countersCard({ counters }) {
  const rows = Object.entries(counters).map(([name, value]) => [name, number(value)]);
  return rows.length > 0 && card('counters', "The job's counters", table(['Name', 'Total'], rows));
}

export const jobPage = (report, times, site, unfolded) => [
  verdictCard(report, site.now, false),
  failureCard(report),
  stripesCard(report),
  votesCard(report, site.name),
  phasesCard(times),
  h('div.columns', timelineCard(report, unfolded), h('div.stack', receiptCard(report), trafficCard(report), countersCard(report))),
];
