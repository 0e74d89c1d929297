// Numbers, as people like to read them. What is unknown is a dash.

const whole = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });
const threeDigits = new Intl.NumberFormat("en", { maximumSignificantDigits: 3 });
const compact = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });
const clock = new Intl.DateTimeFormat(undefined, { timeStyle: "medium", hourCycle: "h23" });

const known = (format) => (value) => (value === null || value === undefined ? "–" : format(value));

export const count = known(whole.format);
export const short = known(compact.format);
export const tenths = known((value) => value.toFixed(1));
export const percent = known((share) => `${whole.format(100 * share)}%`);
export const finePercent = known((share) => `${(100 * share).toFixed(1)}%`);
export const time = known(clock.format);

export const ms = known((value) =>
  value < 1000 ? `${threeDigits.format(value)} ms` : `${threeDigits.format(value / 1000)} s`,
);

export const bytes = known((value) => {
  const power = Math.min(4, Math.floor(Math.log2(Math.max(value, 1)) / 10));
  return `${threeDigits.format(value / 1024 ** power)} ${["B", "KiB", "MiB", "GiB", "TiB"][power]}`;
});

/** The first few, and how many more. */
export function some(names, most = 4) {
  const more = names.length - most;
  return names.slice(0, most).join(", ") + (more > 0 ? ` and ${count(more)} more` : "");
}
