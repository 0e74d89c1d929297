// A session's tasks: numbering, resending, heeding `busy`, and giving up those that are no longer wanted.
//
// A task takes its number when it is first sent. Until then it can simply be dropped.

import { Rejection } from "./errors.js";
import type { CallOptions } from "./game.js";
import { MAX_UNACKNOWLEDGED } from "./protocol.js";
import { type Answer, Task } from "./task.js";
import type { Timer } from "./time.js";

/** How many tasks are sent at first after `busy`, and after a resume. */
const WINDOW_AFTER_BUSY = 1;
const WINDOW_AFTER_RESUME = 32;

export class Outbox {
  /** Every task up to this one has been answered. */
  ack = 0;
  /** The tasks from `ack + 1` on. */
  readonly #sent: Task[] = [];
  /** By their tickets, which count the calls. None is below `#oldest`. */
  readonly #unsent = new Map<number, Task>();
  readonly #ticketsBySlot = new Map<string, number>();
  #calls = 0;
  #oldest = 1;
  /** The next task to send on this connection, and how far beyond `ack` that may go. */
  #next = 1;
  #window = 0;
  /** Answers since the window last grew. After `busy` it grows by one for each windowful, and not for each answer. */
  #answersSinceGrowth: number | undefined;
  #pause: Timer | undefined;
  /** Pauses since the last answer. */
  #pauses = 0;
  /** Tasks are being sent behind a resume that has not been answered. */
  #isEarly = false;

  constructor(
    private readonly send: (frame: string) => void,
    private readonly onExpired: () => void,
    private readonly maxBacklog: number,
  ) {}

  get unanswered(): number {
    return this.#sent.length + this.#unsent.size;
  }

  get lastSent(): number {
    return this.ack + this.#sent.length;
  }

  submit(name: string, args: object, options: CallOptions): Promise<unknown> {
    return new Promise((resolve, reject) => {
      if (this.unanswered >= this.maxBacklog) {
        throw new Rejection("backlog", `${this.maxBacklog} tasks are unanswered: wait for some of them`);
      }
      const [task, ticket] = [new Task(name, args, options, resolve, reject), ++this.#calls];
      if (task.slot !== undefined) {
        const older = this.#dequeue(this.#ticketsBySlot.get(task.slot) ?? 0);
        older?.finish(new Rejection("replaced", "a newer task took its slot before it was sent"));
        this.#ticketsBySlot.set(task.slot, ticket);
      }
      this.#unsent.set(ticket, task);
      // However short its time, it has this one chance.
      this.#flush();
      const { timeToLiveMs } = options;
      if (timeToLiveMs != null) task.expireAfter(timeToLiveMs, () => this.#expire(task, ticket));
    });
  }

  /** Tasks that have finished are sent again like the others, since that fetches their answers. */
  opened(isResume: boolean, isEarly = false): void {
    this.#isEarly = isEarly;
    this.#next = this.ack + 1;
    this.#window = isResume ? WINDOW_AFTER_RESUME : MAX_UNACKNOWLEDGED;
    this.#flush();
  }

  /** Starts again on a connection whose resume has only just been sent. */
  resuming(): void {
    this.disconnected();
    this.opened(true, true);
  }

  /** That resume has been answered. */
  resumed(): void {
    this.#isEarly = false;
    this.#flush();
  }

  disconnected(): void {
    clearTimeout(this.#pause);
    this.#pause = this.#answersSinceGrowth = undefined;
    this.#window = this.#pauses = 0;
  }

  /** Returns whether this let any task finish. */
  answered(seq: number, answer: Answer): boolean {
    if (seq <= this.ack || seq > this.lastSent) return false;
    this.#sent[seq - this.ack - 1]!.answer = answer;
    const before = this.ack;
    for (let task; (task = this.#sent[0])?.answer; this.#sent.shift()) {
      task.finish();
      this.ack += 1;
      this.#pauses = 0;
      if (this.#answersSinceGrowth !== undefined) {
        this.#answersSinceGrowth = (this.#answersSinceGrowth + 1) % this.#window;
      }
      if (!this.#answersSinceGrowth) this.#window = Math.min(MAX_UNACKNOWLEDGED, this.#window + 1);
    }
    this.#flush();
    return this.ack > before;
  }

  busy(seq: number, retryAfterMs: number): void {
    if (seq <= this.ack || seq >= this.#next) return;
    this.#next = seq;
    this.#window = WINDOW_AFTER_BUSY;
    this.#answersSinceGrowth = 0;
    // A node that asks for a long pause has done the backing off already.
    const backedOffMs = Math.min(retryAfterMs, 50) * 2 ** Math.min(this.#pauses, 3);
    const pauseMs = Math.max(Math.min(retryAfterMs, 60_000), backedOffMs) * (1 + Math.random() / 2);
    this.#pause ??= setTimeout(() => {
      this.#pause = undefined;
      this.#pauses += 1;
      const before = this.unanswered;
      this.#flush();
      if (this.unanswered < before) this.onExpired();
    }, pauseMs);
  }

  end(error: Error): void {
    this.disconnected();
    for (const task of this.#sent.splice(0)) task.finish(error);
    for (const ticket of this.#unsent.keys()) this.#dequeue(ticket)!.finish(error);
  }

  #expire(task: Task, ticket: number): void {
    task.isExpired = true;
    if (!this.#dequeue(ticket)) return;
    task.finish(task.expired());
    this.onExpired();
  }

  #dequeue(ticket: number): Task | undefined {
    const task = this.#unsent.get(ticket);
    this.#unsent.delete(ticket);
    if (task?.slot !== undefined) this.#ticketsBySlot.delete(task.slot);
    return task;
  }

  #flush(): void {
    if (this.#pause !== undefined) return;
    for (
      this.#next = Math.max(this.#next, this.ack + 1);
      this.#next <= this.ack + this.#window;
      this.#next += 1
    ) {
      const sent = this.#sent[this.#next - this.ack - 1];
      sent?.checkClock();
      const task = sent ?? this.#oldestUnsent();
      // A large one would get `busy` behind a resume, which costs more than waiting.
      if (!task || (this.#isEarly && !task.mayGoEarly)) return;
      if (this.#next > this.lastSent) this.#sent.push(this.#dequeue(this.#oldest)!);
      this.send(task.frame(this.#next, this.ack));
    }
  }

  /** Gives up those before it whose time has run out. */
  #oldestUnsent(): Task | undefined {
    for (; this.#oldest <= this.#calls; this.#oldest += 1) {
      const task = this.#unsent.get(this.#oldest);
      if (!task) continue;
      task.checkClock();
      if (!task.isExpired) return task;
      this.#dequeue(this.#oldest)!.finish(task.expired());
    }
    return undefined;
  }
}
