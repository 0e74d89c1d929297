// Timers that can be given any wait, and a stopwatch for when they are late.

export type Timer = ReturnType<typeof setTimeout>;

/** `setTimeout` takes a wait of over 24 days, or `Infinity`, for none at all. This cuts it to those 24 days. */
export function after(ms: number, action: () => void): Timer {
  return setTimeout(action, Math.min(ms, 2 ** 31 - 1));
}

export function isWait(ms: unknown): boolean {
  return typeof ms === "number" && ms >= 0;
}

/** Returns what tells the milliseconds since. One clock stops while the machine sleeps, and the other may be put back. */
export function startStopwatch(): () => number {
  const [steadyMs, dateMs] = [performance.now(), Date.now()];
  return () => Math.max(performance.now() - steadyMs, Date.now() - dateMs);
}
