// Numbers, for people.

export const count = (number) => Number(number).toLocaleString("en");

export const compact = (number) => number.toLocaleString("en", { notation: "compact", maximumSignificantDigits: 3 });

export const percent = (part, whole) => `${((100 * part) / whole).toFixed(1)}%`;

export const plural = (number, noun) => `${count(number)} ${noun}${number === 1 ? "" : "s"}`;

export function bytes(number) {
  const power = Math.min(4, Math.floor(Math.log10(Math.max(1, number)) / 3));
  return `${Number((number / 1000 ** power).toPrecision(3))} ${["B", "kB", "MB", "GB", "TB"][power]}`;
}

export function duration(seconds) {
  if (seconds < 90) return `${seconds.toFixed(seconds < 10 ? 1 : 0)} s`;
  return seconds < 5400 ? `${Math.round(seconds / 60)} min` : `${(seconds / 3600).toFixed(1)} h`;
}

export const shorten = (text, length) => (text.length > length ? `${text.slice(0, length - 1)}…` : text);

/** Values with commas between them. One that has a comma or a quote is in double quotes, as in CSV. */
export const listText = (values) => values.map((it) => (/[,"]|^\s|\s$/.test(it) ? `"${it.replaceAll('"', '""')}"` : it)).join(", ");

export const listValues = (text) =>
  [...text.matchAll(/\s*"((?:[^"]|"")*)"\s*(?=,|$)|[^,]+/g)].map(([plain, quoted]) => quoted?.replaceAll('""', '"') ?? plain.trim()).filter(Boolean);
