// What has become of the latest sealed nights, and of the deliveries that `quorate expect` announced.

import { adviceList, badge, card, h, note, table } from './dom.js';
import { bytes, count, number, time } from './format.js';
import { jobLink } from './job.js';

// The most pressing first: a tone, a name, and what to do.
const STATES = {
  after_close: ['bad', 'After the close', 'The newest dataset lacks it. Add it with quorate dataset derive, and supersede the job.'],
  refused: ['bad', 'Refused', 'It would stop the job, and quorate prepare says why. Have it sent again.'],
  unknown: ['warn', 'Unknown', 'It came late, or was corrected: this site lacks the adopted dataset. Look at another site, or at quorate dataset files.'],
  late: ['warn', 'Late'],
  awaited: ['idle', 'Awaited'],
  in: ['good', 'In'],
};

const SEALED = 'quorate-deliveries/';

const nightOf = (root) => root.startsWith(SEALED) && root.slice(SEALED.length);

const tally = (deliveries) => Object.entries(STATES)
  .map(([state, [, name]]) => [deliveries.filter((delivery) => delivery.state === state).length, name.toLowerCase()])
  .filter(([amount]) => amount > 0)
  .map(([amount, name]) => `${number(amount)} ${name}`)
  .join(', ');

const needsAttention = ({ problem, deliveries }) => problem || deliveries.some(({ state }) => state !== 'in' && state !== 'awaited');

export const deliveriesNote = ({ roots }) => roots.filter(needsAttention).map(({ root, deliveries }) =>
  h('p.card.warn', h('span', h('strong', nightOf(root) ? `Night ${nightOf(root)}: ` : `Deliveries under ${root}: `), h('a', { href: '#/deliveries' }, tally(deliveries) || 'unknown'), '.')));

function rootCard({ root, lookedAt, due, dataset, result, problem, deliveries }, site) {
  const night = nightOf(root);
  return card(null, night ? `Night ${night}` : root,
    problem ? h('p', badge('bad', 'Unknown'), ` The deliveries cannot be judged: ${problem}`) : h('p',
      deliveries.length > 0 && h('strong', `${tally(deliveries)}. `),
      due && `Due ${time(due)}. `,
      dataset && `Closed as dataset ${dataset}. `,
      result && ['Its result is ', jobLink(result), '.']),
    deliveries.length > 0 && table([night ? 'Bank' : 'Expected', 'State', 'Arrived', 'Files at fault'], deliveries.map((delivery) => {
      const [tone, name, advice] = STATES[delivery.state];
      return [
        delivery.expected || h('span.note', 'Other files'),
        badge(tone, night && delivery.state === 'in' ? 'Closed' : name),
        delivery.files > 0 ? `${bytes(delivery.bytes)} in ${count(delivery.files, 'file')}` : '',
        [
          advice && [delivery.examples.join(', '), note(advice)],
          Object.entries(delivery.lacking).map(([lacker, paths]) => h('div', `Site ${lacker} lacks ${paths.join(', ')}`)),
        ],
      ];
    })),
    night && note(`A bank is awaited until it has closed. quorate deliveries ${night} names every file, and prepare or adopt fills the holes.`),
    note(`In the store of site ${site.name}, at ${time(lookedAt)}.`));
}

export const deliveriesPage = ({ roots }, site) => (roots.length > 0
  ? roots.map((root) => rootCard(root, site))
  : card('deliveries', 'No deliveries are expected',
    adviceList([{ text: 'Say what a night must have, and it appears here.', command: 'quorate expect --delivered NIGHT --due 2027-01-05T01:00' }])));
