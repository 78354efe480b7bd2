// The pages that are about more than one job.

import { adviceList, badge, card, h, icon, note, table } from './dom.js';
import { between, bytes, count, duration, number, sentence, time } from './format.js';
import { isOpen, jobLink, standingOf, verdictBadge, verdictCard } from './job.js';
import { votesCard } from './votes.js';

const ACTIONS = {
  download: 'downloaded',
  refused: 'was refused',
  submit_job: 'submitted job',
  cancel_job: 'cancelled job',
  bind_dataset: 'added dataset',
  remove_dataset: 'removed dataset',
  remove_output: 'removed the output of',
  remove_night: 'removed',
  release_machine: 'released machine',
};

// After this, a green "Committed" on top would be last night's, and hide that tonight's job was never submitted.
const OLD_NEWS_MILLIS = 12 * 3_600_000;

const concernsCard = ({ concerns }) =>
  concerns.length > 0 && h('section.card.warn', { id: 'concerns' }, h('h2', icon('warn'), 'The federation needs attention'), adviceList(concerns));

/** Not among the concerns: beside a command that would release it, a bad machine reads as tonight's problem. */
function quarantineNote({ machines }) {
  const held = machines.filter((machine) => machine.quarantineReason).length;
  return held > 0 && h('p.card', h('span', h('strong', 'For the morning: '),
    h('a', { href: '#/federation' }, `${count(held, 'machine')} in quarantine`), ' at this site. Jobs go on with the others.'));
}

function siteState({ silent, absence }) {
  if (silent) return badge('bad', 'Silent');
  return absence ? badge('warn', 'Cannot compute') : badge('good', 'Up');
}

const more = (shown, total, page) =>
  shown < total && note(`The newest ${number(shown)} of ${number(total)}. `, page && h('a', { href: page }, 'Show more'));

export function jobsCard({ jobs, total }, now, morePage) {
  const took = (job) => (job.submittedAt && (job.endedAt || isOpen(job)) ? duration(Math.max(0, between(job.submittedAt, job.endedAt ?? now))) : '');
  return card('jobs', 'Jobs',
    table(['Job', 'State', 'Submitted', 'Time taken', 'Deadline', 'Input', 'By'], jobs.map((job) => [
      jobLink(job.id), [verdictBadge(job), standingOf(job) && note(standingOf(job))], time(job.submittedAt), [took(job), isOpen(job) && ' so far'],
      job.deadline ? time(job.deadline) : 'none', job.input, job.submittedBy,
    ])),
    more(jobs.length, total, morePage));
}

export function overviewPage(site, jobs, foremost) {
  const others = jobs.jobs.filter(isOpen).length - 1;
  if (foremost && between(foremost.job.endedAt, site.now) > OLD_NEWS_MILLIS) {
    return [
      h('section.card.verdict.idle', { id: 'verdict' }, h('h1', icon('idle'), 'No job is running'),
        h('p.explanation', `The last one ended ${duration(between(foremost.job.endedAt, site.now))} ago. If one is due, check what submits it.`)),
      concernsCard(site),
      quarantineNote(site),
      jobsCard(jobs, site.now, '#/jobs'),
    ];
  }
  if (!foremost) {
    return [
      h('section.card.verdict.idle', { id: 'verdict' }, h('h1', icon('idle'), 'No job has been submitted'),
        h('div.todo', h('h2', 'What to do'),
          adviceList([{ text: 'Submit one, and it appears here.', command: 'quorate submit ID --input DATASET --job settlement --deadline 4h' }]))),
      concernsCard(site),
    ];
  }
  return [
    h('p.lead', isOpen(foremost.job)
      ? others > 0 && `The most pressing of ${others + 1} open jobs:`
      : [h('strong', 'No job is running.'), ' The last one to end:']),
    verdictCard(foremost, site.now, true),
    concernsCard(site),
    isOpen(foremost.job) && votesCard(foremost, site.name),
    quarantineNote(site),
    jobsCard(jobs, site.now, '#/jobs'),
  ];
}

function trustIn(member, self) {
  if (member.name === self) return h('span.note', 'Judged by the others');
  return member.demerits === 0 ? 'Nothing against it' : `Lowered by ${count(member.demerits, 'demerit')}. The last: ${member.lastDemerit}`;
}

function machinesCard({ name, machines, sparkUi }) {
  const held = machines.filter((machine) => machine.quarantineReason);
  const used = machines.filter((machine) => machine.alive && !machine.quarantineReason && !machine.problem);
  return card('machines', `Machines at site ${name}`,
    h('p', `${number(used.length)} in use, and ${held.length === 0 ? 'none' : number(held.length)} in quarantine. `,
      sparkUi && h('a', { href: sparkUi, rel: 'noreferrer' }, "Spark's own page has their load and logs.")),
    held.length > 0 && table(['Machine', 'State', 'Why'], held.map((machine) =>
      [machine.name, badge('warn', machine.alive ? 'In quarantine' : 'In quarantine, and down'), sentence(machine.quarantineReason)])),
    note("Each site's console shows its own machines.",
      held.length > 0 && [' Release one only once its hardware is checked: ', h('code', 'quorate sites release MACHINE')]));
}

export function federationPage(site) {
  const holding = (dataset, { name, silent }) => {
    if (!dataset.holders.includes(name)) return badge('warn', 'Lacks it');
    return silent ? badge('idle', 'Had it; silent') : badge('good', 'Has it');
  };
  return [
    concernsCard(site),
    card('sites', 'Sites',
      table(['Site', 'State', `Trust, as site ${site.name} sees it`], site.sites.map((member) => [
        [h('strong', member.name), member.name === site.name && h('span.note', ' this site')],
        [siteState(member), member.absence && !member.silent && note(sentence(member.absence))],
        trustIn(member, site.name),
      ])),
      note(`Any ${site.faults} may fail or lie, and ${site.quorum} must be up. Trust only changes who works first, and returns with later jobs.`)),
    machinesCard(site),
    card('datasets', 'Datasets', site.datasets.length === 0 ? note('None.') : table(
      ['Dataset', 'Size', ...site.sites.map(({ name }) => `Site ${name}`)],
      site.datasets.map((dataset) => [
        [dataset.name, dataset.problem && note(sentence(dataset.problem))],
        `${bytes(dataset.bytes)} in ${count(dataset.files, 'file')}`,
        ...site.sites.map((member) => holding(dataset, member)),
      ]))),
    card('outputs', 'Outputs short of copies', site.shortOutputs.length === 0
      ? note(`None: by the sites' last word, every part is at ${count(site.faults + 1, 'site')} or more.`)
      : table(['Job', 'Parts', 'Fewest copies', 'At this site'], site.shortOutputs.map((output) =>
        [jobLink(output.job), number(output.parts), `${output.copies} of ${site.faults + 1}`, output.restoring ? 'Being restored' : '']))),
  ];
}

export const auditPage = ({ entries, total }) => [
  card('audit', 'Audit trail',
    table(['When', 'Who', 'What'], entries.map(({ at, client, action, kind, subject, folder }) =>
      [time(at), client, [ACTIONS[action] ?? action.replaceAll('_', ' '), ' ', kind === 'job' && action !== 'refused' ? jobLink(subject) : h('strong', subject), folder ? `, folder ${folder}` : '']])),
    more(entries.length, total),
    note("Every site keeps each of these requests with its client's signature; downloads, refusals and a machine's release are this site's own record. The time is when this site learned of it.")),
];
