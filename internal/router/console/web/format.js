// Figures as people read them.

const compact = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

export const count = n => Math.round(n).toLocaleString("en");

export const short = n => compact.format(n);

export const millis = ms => (ms < 10 ? ms.toFixed(1) : count(ms));

export const percent = (part, whole) => (whole ? `${Math.round((100 * part) / whole)}%` : "–");

export const clock = seconds => new Date(seconds * 1000).toLocaleTimeString("en-GB");

export function moment(seconds) {
  const date = new Date(seconds * 1000);
  return date.toDateString() === new Date().toDateString() ? clock(seconds) : `${date.toLocaleDateString("sv")} ${clock(seconds)}`;
}

export function bytes(n) {
  const power = Math.min(5, Math.floor(Math.log2(Math.max(1, n)) / 10));
  return `${(n / 1024 ** power).toFixed(power ? 1 : 0)} ${["B", "KiB", "MiB", "GiB", "TiB", "PiB"][power]}`;
}

export const range = ({ FirstHash, LastHash }) =>
  FirstHash === LastHash ? `${FirstHash.slice(0, 6)}, one key` : `${FirstHash.slice(0, 6)}–${LastHash.slice(0, 6)}`;

// place is how far a hash lies along the hash space, from 0 to 1.
export const place = hash => parseInt(hash.slice(0, 12), 16) / 16 ** 12;

export const sum = (items, of) => items.reduce((total, item) => total + of(item), 0);

export const announced = ({ From, Until, Summary }) => `prepared for an event from ${moment(From)} until ${moment(Until)}: ${Summary}`;
