const MINUTE = 60_000;
const HOUR = 60 * MINUTE;
const DAY = 24 * HOUR;

export const number = (value) => value.toLocaleString('en');

export const count = (value, noun) => `${number(value)} ${noun}${value === 1 ? '' : 's'}`;

export const between = (earlier, later) => Date.parse(later) - Date.parse(earlier);

export const sentence = (words) => words[0].toUpperCase() + words.slice(1) + (words.endsWith('.') ? '' : '.');

export const list = (names) => new Intl.ListFormat('en-GB').format(names);

export function duration(millis) {
  const whole = (unit, within = Infinity) => Math.floor((millis % within) / unit);
  if (millis < 10_000) return `${(millis / 1000).toFixed(1)} s`;
  if (millis < MINUTE) return `${whole(1000)} s`;
  if (millis < 10 * MINUTE) return `${whole(MINUTE)} min ${whole(1000, MINUTE)} s`.replace(' 0 s', '');
  if (millis < HOUR) return `${whole(MINUTE)} min`;
  if (millis < 2 * DAY) return `${whole(HOUR)} h ${whole(MINUTE, HOUR)} min`.replace(' 0 min', '');
  return `${whole(DAY)} days`;
}

/** In the reader's zone. It names the day unless that is today: yesterday's 03:12 must not pass for tonight's. */
export function time(instant, withSeconds = true) {
  if (instant == null) return 'unknown';
  const date = new Date(instant);
  const clock = date.toLocaleTimeString('en-GB', { hour: '2-digit', minute: '2-digit', second: withSeconds ? '2-digit' : undefined });
  const today = date.toDateString() === new Date().toDateString();
  return today ? clock : `${date.toLocaleDateString('en-GB', { weekday: 'short', day: 'numeric', month: 'short' })}, ${clock}`;
}

export const zone = () =>
  new Intl.DateTimeFormat('en-GB', { timeZoneName: 'short' }).formatToParts().find(({ type }) => type === 'timeZoneName').value;

export function bytes(value) {
  const power = Math.min(5, Math.floor(Math.log2(Math.max(1, value)) / 10));
  return power === 0 ? `${value} B` : `${(value / 1024 ** power).toFixed(1)} ${'KMGTP'[power - 1]}iB`;
}
