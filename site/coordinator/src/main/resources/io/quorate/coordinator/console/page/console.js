// Asks the site for what the page shows, once a second while it is looked at.

import { deliveriesNote, deliveriesPage } from './deliveries.js';
import { badge, h, icon, patch } from './dom.js';
import { duration, time, zone } from './format.js';
import { jobPage, verdictOf } from './job.js';
import { auditPage, federationPage, jobsCard, overviewPage } from './pages.js';
import { preparationCard } from './phases.js';
import { drawVotes, onClick, onPointer } from './votes.js';

const INTERVAL_MILLIS = 1_000;
const HIDDEN_INTERVAL_MILLIS = 15_000;
const PATIENCE_MILLIS = 4_000;
const TABS = [['', 'Now'], ['jobs', 'Jobs'], ['deliveries', 'Deliveries'], ['federation', 'Federation'], ['audit', 'Audit trail']];

class Unknown extends Error {}

let latest = null;
let trouble = null;
let timer = 0;
let asked = 0;

async function get(path) {
  // By the origin, since a browser refuses to fetch from an address that has a password in it.
  const url = new URL(`api/v1/${path}`, location.origin + location.pathname);
  const reply = await fetch(url, { signal: AbortSignal.timeout(PATIENCE_MILLIS) });
  if (reply.status === 404) throw new Unknown();
  if (!reply.ok) throw new Error((await reply.json()).error);
  return reply.json();
}

const route = () => location.hash.split('/').slice(1);

/** Returns how to draw the page, and the job that it is about, if any. */
async function load(site, [tab, id, unfolded]) {
  if (tab === 'federation') return { content: () => federationPage(site) };
  if (tab === 'deliveries') return get('deliveries').then((deliveries) => ({ content: () => deliveriesPage(deliveries, site) }));
  if (tab === 'audit') return get('audit?limit=500').then((audit) => ({ content: () => auditPage(audit) }));
  if (tab === 'jobs' && !id) {
    const [jobs, preparation] = await Promise.all([get('jobs?limit=500'), get('preparation')]);
    return { content: () => [jobsCard(jobs, site.now), preparationCard(preparation)] };
  }
  if (tab === 'jobs') {
    return Promise.all([get(`jobs/${id}`), get(`jobs/${id}/time`)]).then(
      ([report, times]) => ({ job: report.job, content: () => jobPage(report, times, site, Boolean(unfolded)) }),
      (error) => {
        if (!(error instanceof Unknown)) throw error;
        return { content: () => h('section.card', `Site ${site.name} knows no job with that ID.`) };
      });
  }
  const jobs = await get('jobs?limit=8');
  const foremost = jobs.jobs.length > 0 ? await get(`jobs/${jobs.jobs[0].id}`) : null;
  const deliveries = await get('deliveries');
  return { job: foremost?.job, content: () => [deliveriesNote(deliveries), overviewPage(site, jobs, foremost)] };
}

function header(site) {
  const out = site.sites.filter((member) => member.absence).length;
  return h('header',
    h('span.brand', h('img', { src: 'icon.svg', alt: '' }), h('strong', 'Quorate'), `seen from site ${site.name}`),
    h('nav', TABS.map(([tab, name]) => h('a', { href: `#/${tab}`, 'aria-current': (route()[0] ?? '') === tab ? 'page' : null }, name))),
    trouble
      ? h('span.status', badge('bad', 'Not live'))
      : h('span.status',
        h('a', { href: '#/federation' }, badge(out > site.faults ? 'bad' : out > 0 ? 'warn' : 'good', `${site.sites.length - out} of ${site.sites.length} sites up`)),
        h('span', { id: 'clock' }, `Live, ${time(site.now)} ${zone()}`)));
}

/** An old "on course" is worse than no page, so what is stale is covered by this, and faded. */
function staleBanner() {
  const since = latest ? `What is below is from ${time(latest.site.now)}, ${duration(Date.now() - latest.atMillis)} ago. ` : '';
  return h('div.stale-banner', { role: 'alert', title: trouble }, icon('bad'),
    h('span', h('strong', `${latest ? `Site ${latest.site.name}` : 'The site'} does not answer. `), since,
      "Jobs do not depend on any one site: open another site's console, or run ", h('code', 'quorate jobs'), '. '));
}

function render() {
  const subject = latest?.job ? `${verdictOf(latest.job)[1]}: ${latest.job.id} · ` : '';
  document.title = `${trouble ? 'Not live · ' : subject}Quorate`;
  patch(document.getElementById('page'), h('div', { id: 'page' },
    latest ? header(latest.site) : h('header'),
    h('div', trouble && staleBanner()),
    h(trouble ? 'main.stale' : 'main', [latest?.content()]),
    h('footer', latest && `This is site ${latest.site.name}'s view, and a site can be wrong. Only a receipt proves a result: `,
      latest && h('code', 'quorate verify'))));
  drawVotes();
}

async function refresh() {
  clearTimeout(timer);
  const turn = ++asked;
  try {
    const site = await get('site');
    const page = await load(site, route());
    if (turn !== asked) return;
    latest = { site, atMillis: Date.now(), ...page };
    trouble = null;
  } catch (error) {
    if (turn !== asked) return;
    trouble = error.message;
  }
  timer = setTimeout(refresh, document.hidden ? HIDDEN_INTERVAL_MILLIS : INTERVAL_MILLIS);
  const startMillis = performance.now();
  try {
    render();
  } catch (error) {
    // A page that cannot be drawn must not go on saying that it is live.
    [latest, trouble] = [null, error.message];
    render();
    throw error;
  }
  performance.clearMeasures('render');
  performance.measure('render', { start: startMillis });
}

addEventListener('hashchange', refresh);
addEventListener('resize', drawVotes);
document.addEventListener('visibilitychange', refresh);
document.addEventListener('mousemove', onPointer);
document.addEventListener('click', (event) => onClick(event) && render());
matchMedia('(prefers-color-scheme: dark)').addEventListener('change', drawVotes);
refresh();
