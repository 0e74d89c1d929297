// Sockets that the test plays, and a clock that it moves.

import type { TestContext } from "node:test";

export class Socket {
  onopen?: (() => void) | null;
  onclose?: (() => void) | null;
  onmessage?: ((event: { data: string }) => void) | null;
  sent: any[] = [];
  /** The same, as they were written. */
  frames: string[] = [];
  isClosed = false;

  constructor(readonly url: string) {}

  send(frame: string) {
    this.frames.push(frame);
    this.sent.push(JSON.parse(frame));
  }

  close() {
    this.isClosed = true;
  }

  say(type: string, fields = {}) {
    this.onmessage?.({ data: JSON.stringify({ type, ...fields }) });
  }

  /** What has been sent since the last look, with each task as its number. */
  take() {
    return this.sent.splice(0).map((message) => message.seq ?? message.type);
  }
}

export function mockSockets() {
  const sockets: Socket[] = [];
  const WebSocket = class extends Socket {
    constructor(url: string) {
      super(url);
      sockets.push(this);
    }
  };
  return { sockets, WebSocket };
}

/** Returns the function that moves it, 10 ms at a time. In a stall only the date moves, as when a machine sleeps. */
export function mockClock(t: TestContext) {
  t.mock.timers.enable({ apis: ["setTimeout", "setInterval"] });
  // Node 20's mock goes on with an interval that is cleared by its own callback.
  const [clear, cleared] = [clearInterval, [] as NodeJS.Timeout[]];
  globalThis.clearInterval = (interval) => void cleared.push(interval as NodeJS.Timeout);
  let [awakeMs, stalledMs] = [0, 0];
  t.mock.method(performance, "now", () => awakeMs);
  t.mock.method(Date, "now", () => awakeMs + stalledMs);
  return async (ms: number, isStall = false) => {
    if (isStall) return void (stalledMs += ms);
    for (let passed = 0; passed < ms; passed += 10) {
      cleared.splice(0).forEach((interval) => clear(interval));
      awakeMs += 10;
      t.mock.timers.tick(10);
      await new Promise(setImmediate);
    }
  };
}
