// A session's tasks, from `call` until their final answers: numbering, resending, and heeding `busy`.

import { Rejection } from "./errors.js";
import { stringify } from "./json.js";
import {
  MAX_DEPTH,
  MAX_EARLY_TASK_BYTES,
  MAX_FRAME_BYTES,
  MAX_NAME_BYTES,
  MAX_UNACKNOWLEDGED,
  byteLength,
} from "./protocol.js";

/** How many tasks are sent at first after `busy`, and after a resume. Each answer allows one more. */
const WINDOW_AFTER_BUSY = 1;
const WINDOW_AFTER_RESUME = 32;
/** Room in a frame for `type`, `seq` and `ack`. */
const HEADER_BYTES = 80;

interface Task {
  /** The frame's other fields. They are encoded once, since every copy of a task must be the same. */
  fields: string;
  resolve(reply: unknown): void;
  reject(error: Error): void;
  /** An answer that overtakes an earlier task's waits here. */
  answer?: { reply: unknown } | Rejection;
}

export class Outbox {
  /** Every task up to this one has been answered. */
  ack = 0;
  /** The last task that has ever been sent. */
  lastSent = 0;
  /** The tasks from `ack + 1` on. */
  readonly #tasks: Task[] = [];
  /** The next task to send on this connection, and how far beyond `ack` that may go. */
  #next = 1;
  #window = 0;
  #pause: ReturnType<typeof setTimeout> | undefined;
  /** Pauses since the last answer. */
  #pauses = 0;
  /** Tasks are being sent behind a resume that has not been answered. */
  #isEarly = false;

  constructor(
    private readonly send: (frame: string) => void,
    private readonly maxBacklog: number,
  ) {}

  get unanswered(): number {
    return this.#tasks.length;
  }

  submit(name: string, args: object, id: string | undefined): Promise<unknown> {
    return new Promise((resolve, reject) => {
      if (this.#tasks.length >= this.maxBacklog) {
        throw new Rejection("backlog", `${this.maxBacklog} tasks are unanswered: wait for some of them`);
      }
      this.#tasks.push({ fields: encode(name, args, id), resolve, reject });
      this.#flush();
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
    this.#pause = undefined;
    this.#window = this.#pauses = 0;
  }

  /** Returns whether this let any task finish. */
  answered(seq: number, answer: NonNullable<Task["answer"]>): boolean {
    if (seq <= this.ack || seq > this.lastSent) return false;
    this.#tasks[seq - this.ack - 1]!.answer = answer;
    const before = this.ack;
    for (let task; (task = this.#tasks[0])?.answer; this.#tasks.shift()) {
      if (task.answer instanceof Rejection) task.reject(task.answer);
      else task.resolve(task.answer.reply);
      this.ack += 1;
      this.#pauses = 0;
      this.#window = Math.min(MAX_UNACKNOWLEDGED, this.#window + 1);
    }
    this.#flush();
    return this.ack > before;
  }

  busy(seq: number, retryAfterMs: number): void {
    if (seq <= this.ack || seq >= this.#next) return;
    this.#next = seq;
    this.#window = WINDOW_AFTER_BUSY;
    // A node that asks for a long pause has done the backing off already.
    const backedOffMs = Math.min(retryAfterMs, 50) * 2 ** Math.min(this.#pauses, 3);
    const pauseMs = Math.max(Math.min(retryAfterMs, 60_000), backedOffMs) * (1 + Math.random() / 2);
    this.#pause ??= setTimeout(() => {
      this.#pause = undefined;
      this.#pauses += 1;
      this.#flush();
    }, pauseMs);
  }

  end(error: Error): void {
    this.disconnected();
    for (const { answer, resolve, reject } of this.#tasks.splice(0)) {
      if (!answer || answer instanceof Rejection) reject(answer ?? error);
      else resolve(answer.reply);
    }
  }

  #flush(): void {
    if (this.#pause !== undefined) return;
    const last = this.ack + Math.min(this.#window, this.#tasks.length);
    for (this.#next = Math.max(this.#next, this.ack + 1); this.#next <= last; this.#next += 1) {
      const { fields } = this.#tasks[this.#next - this.ack - 1]!;
      // It would get `busy`, which costs more than waiting.
      if (this.#isEarly && byteLength(fields) > MAX_EARLY_TASK_BYTES) return;
      this.lastSent = Math.max(this.lastSent, this.#next);
      this.send(`{"type":"task","seq":${this.#next},"ack":${this.ack},${fields}`);
    }
  }
}

/** A task that a node cannot read would never be answered, so it is rejected before it takes a number. */
function encode(name: string, args: object, id: string | undefined): string {
  const refuse = (problem: string) => new Rejection("bad_arguments", `cannot send \`${name}\`: ${problem}`);
  if (typeof name !== "string" || byteLength(name) > MAX_NAME_BYTES) {
    throw refuse(`a name is a string of up to ${MAX_NAME_BYTES} bytes`);
  }
  if (id === "" || byteLength(id ?? "") > MAX_NAME_BYTES) {
    throw refuse(`an id has 1 to ${MAX_NAME_BYTES} bytes`);
  }
  let fields;
  try {
    fields = stringify({ name, args, id }).slice(1);
  } catch (error) {
    throw refuse((error as Error).message);
  }
  if (byteLength(fields) + HEADER_BYTES > MAX_FRAME_BYTES) {
    throw new Rejection("too_large", `cannot send \`${name}\`: a task has at most ${MAX_FRAME_BYTES} bytes`);
  }
  if (depth(fields) > MAX_DEPTH) throw refuse(`arguments may nest at most ${MAX_DEPTH} deep`);
  return fields;
}

function depth(json: string): number {
  let [now, deepest] = [0, 0];
  for (const [token] of json.matchAll(/"[^"\\]*(?:\\.[^"\\]*)*"|[[\]{}]/g)) {
    if (token === "[" || token === "{") deepest = Math.max(deepest, ++now);
    else if (token === "]" || token === "}") now -= 1;
  }
  return deepest;
}
