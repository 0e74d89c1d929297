// Blows a real overview up to the size of the largest cluster, with a rack down and much on the move.

const NODES = 400;
const CELLS = 4 * NODES;
const STEPS = 300;
export const SILENT = ["n41", "n42", "n43", "n217"];

/** From 0 to 1, and the same every time. */
const scatter = (n) => Math.abs(Math.sin(n * 12.9898) * 43758.5453) % 1;
const range = (length, make) => Array.from({ length }, (_, n) => make(n));

export function enlarge(real) {
  const cells = range(CELLS, (cell) => {
    const voters = [0, 133, 266].map((offset) => `n${((Math.floor(cell / 4) + offset) % NODES) + 1}`);
    const silent = voters.filter((name) => SILENT.includes(name));
    const leader = cell === 163 ? null : voters.find((name) => !silent.includes(name));
    const troubles = [...(leader ? [] : ["no leader"]), ...silent.map((name) => `no word from ${name}`)];
    const tasks_per_s = leader
      ? Math.round(2000 + 3000 * scatter(cell) + 9000 * scatter(cell + 0.5) ** 30)
      : 0;
    return { ...real.cells[0], cell, leader, voters, tasks_per_s, troubles };
  });
  const nodes = range(NODES, (n) => {
    const name = `n${n + 1}`;
    const led = cells.filter((cell) => cell.leader === name);
    const tasks_per_s = led.reduce((sum, cell) => sum + cell.tasks_per_s, 0);
    const node = { ...real.nodes[0], name, tasks_per_s, leads: led.length, replicas: 12, sessions: 1400 };
    if (n >= NODES - 6) return { ...node, state: "draining", troubles: [] };
    const silent = {
      state: "silent",
      troubles: ["down"],
      sessions: 0,
      rss_bytes: 0,
      cores: 0,
      p99_ms: null,
      replicas: 0,
      disk_free_bytes: null,
    };
    return SILENT.includes(name) ? { ...node, ...silent } : { ...node, state: "ready", troubles: [] };
  });
  const history = range(STEPS, (n) => {
    const wave = 1 + 0.1 * Math.sin(n / 30) + 0.03 * scatter(n);
    const stall = n === 240 ? 30 : 1;
    return {
      at_s: real.history.at(-1).at_s - 2 * (STEPS - 1 - n),
      nodes: NODES,
      per_s: { committed: 5.6e6 * wave, rejected: 9e4 * wave, loans: 1.1e6 * wave, keeps: 6e4 * wave },
      task_ms: [6 * wave, 21 * wave * stall],
      commit_ms: [2 * wave, 7 * wave],
      sync_ms: [wave, 3 * wave],
    };
  });
  const migrations = range(150, (n) => ({
    kind: "replica",
    subject: `cell ${160 + n}`,
    detail: `n41 → n${n + 50}`,
  }));
  return { ...real, nodes, cells, history, migrations };
}
