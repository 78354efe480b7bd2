// Text only ever becomes a text node or an attribute's value, so nothing from a job or a peer can become markup.

const SVG = 'http://www.w3.org/2000/svg';

// Each tone has its own outline, so that none depends on its colour.
const CIRCLE = 'M12 2.5a9.5 9.5 0 1 0 0 19 9.5 9.5 0 0 0 0-19z';
const ICONS = {
  good: CIRCLE + 'M7.5 12.3l3 3 6-6.3',
  warn: 'M12 3l10 17.5H2zM12 10v4.5M12 17.5v.1',
  bad: 'M8 2.5h8L21.5 8v8L16 21.5H8L2.5 16V8zM8.7 8.7l6.6 6.6M15.3 8.7l-6.6 6.6',
  busy: CIRCLE + 'M12 7v5l3.5 2',
  idle: CIRCLE + 'M8 12h8',
  takeover: 'M3 8h17M16 4l4 4-4 4M21 16H4M8 12l-4 4 4 4',
  task: 'M12 10a2 2 0 1 0 0 4 2 2 0 0 0 0-4z',
};

/** Makes an element from 'tag.class.class', optional attributes, and children. Children that are false or null are left out. */
export function h(selector, ...children) {
  const [tag, ...classes] = selector.split('.');
  const element = document.createElement(tag);
  if (classes.length > 0) element.className = classes.join(' ');
  for (const [name, value] of Object.entries(children[0]?.constructor === Object ? children.shift() : {})) {
    // The content security policy allows styles through the object model only.
    if (name === 'style') element.style.cssText = value;
    else if (value != null) element.setAttribute(name, value);
  }
  element.append(...children.flat(Infinity).filter((child) => child != null && child !== false));
  return element;
}

export function icon(name) {
  const svg = document.createElementNS(SVG, 'svg');
  svg.setAttribute('viewBox', '0 0 24 24');
  svg.setAttribute('class', `icon ${name}`);
  svg.setAttribute('aria-hidden', 'true');
  svg.appendChild(document.createElementNS(SVG, 'path')).setAttribute('d', ICONS[name]);
  return svg;
}

export const badge = (tone, text) => h(`span.badge.${tone}`, icon(tone), text);

export const card = (name, title, ...children) => h('section.card', { id: name }, h('h2', title), children);

export const note = (...text) => h('p.note', text);

export const facts = (...pairs) =>
  h('dl.facts', pairs.filter(Boolean).map(([name, ...value]) => h('div', h('dt', name), h('dd', value))));

export const table = (headings, rows) =>
  h('div.scrolls', h('table',
    h('thead', h('tr', headings.map((heading) => h('th', { scope: 'col' }, heading)))),
    h('tbody', rows.map((cells) => h('tr', cells.map((cell) => h('td', [cell])))))));

export const adviceList = (items) =>
  h('ul.advice', items.map(({ text, command }) => h('li', h('span', text), command && h('code.command', command))));

/** Changes only what differs, so that an update keeps the reader's selection, focus and place. */
export function patch(old, fresh) {
  if (old.isEqualNode(fresh)) return;
  if (old.nodeName !== fresh.nodeName || old.nodeType === Node.TEXT_NODE) {
    old.replaceWith(fresh);
    return;
  }
  if (old.nodeName !== 'CANVAS') {
    old.getAttributeNames().filter((name) => !fresh.hasAttribute(name)).forEach((name) => old.removeAttribute(name));
  }
  for (const { name, value } of fresh.attributes) {
    if (name === 'style') old.style.cssText = value;
    else if (old.getAttribute(name) !== value) old.setAttribute(name, value);
  }
  const olds = [...old.childNodes];
  const freshes = [...fresh.childNodes];
  freshes.forEach((child, index) => (index < olds.length ? patch(olds[index], child) : old.append(child)));
  olds.slice(freshes.length).forEach((child) => child.remove());
}
