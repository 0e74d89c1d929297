// One session, across all of its connections: when to connect, where, and when it is over.
//
//   down ──> connecting ── open, resume ──> logging in ── opened ──> open
//    ^───────────┴──── a close, `unavailable` or silence ──┴──────────┘

import { Rejection, SessionError } from "./errors.js";
import { Link } from "./link.js";
import { type Options, type Status, tell } from "./options.js";
import { Outbox } from "./outbox.js";
import type { ServerMessage } from "./protocol.js";

/** The pause after a lost connection. It doubles with each further loss. */
const MIN_BACKOFF_MS = 20;
const MAX_BACKOFF_MS = 1_000;
/** How many copies of one `resume` may still be on their way through the cluster. */
const COPIES_OF_A_RESUME = 4;

export interface SessionOwner {
  /** The session has been opened or resumed. */
  opened(): void;
  /** A message that is about neither tasks nor the session. */
  pushed(message: ServerMessage): void;
  /** The last call. */
  ended(error: SessionError): void;
}

export class Session {
  readonly outbox: Outbox;
  name: string | undefined;
  status: Status;
  #state: "down" | "connecting" | "logging in" | "open" | "ended" = "down";
  #link: Link | undefined;
  #node = -1;
  #hasResumed = false;
  #isLoggingOut = false;
  /** Connections lost, and nodes left for their silence, since the last answer. */
  #failures = 0;
  #silences = 0;
  /**
   * A `resume` from a connection that was given up may run late, and supersede the present one. This is how
   * many more times that could be the reason.
   */
  #strayResumes = 0;
  #backoff: ReturnType<typeof setTimeout> | undefined;

  constructor(
    private readonly options: Options,
    private readonly owner: SessionOwner,
  ) {
    this.outbox = new Outbox((frame) => this.send(frame), options.maxBacklog ?? 65_536);
    this.status = { state: "reconnecting", url: options.urls[0]!, reason: "no node has answered" };
    this.#backoff = setTimeout(() => this.#connect(), 0);
  }

  /** Does nothing unless the session is open. What matters is sent again when it is. */
  send(frame: string): void {
    if (this.#state === "open") this.#link?.send(frame);
  }

  /** Ends the session for good, once every task has its answer. */
  logOut(): void {
    if (this.#isLoggingOut) return;
    this.#isLoggingOut = true;
    this.#logOutIfDone();
  }

  end(code: string, message: string): void {
    if (this.#state === "ended") return;
    const error = new SessionError(code, message);
    this.#state = "ended";
    clearTimeout(this.#backoff);
    this.#link?.close();
    this.outbox.end(error);
    this.owner.ended(error);
    this.#report({ state: "ended", error });
  }

  get #url(): string {
    return this.options.urls[this.#node]!;
  }

  async #connect(): Promise<void> {
    const { urls, token: source, silenceMs = 2_000, WebSocket = globalThis.WebSocket } = this.options;
    this.#node = (this.#node + 1) % urls.length;
    try {
      const token = typeof source === "string" ? source : await source();
      if (this.#state !== "down") return;
      this.#state = "connecting";
      this.#link = new Link(this.#url, WebSocket, silenceMs * 2 ** Math.min(this.#silences, 2), {
        isWaiting: () => this.#state !== "open" || this.outbox.unanswered > 0 || this.#isLoggingOut,
        connected: () => this.#logIn(token),
        received: (message) => this.#receive(message),
        lost: (reason, wasSilent) => {
          this.#silences += Number(wasSilent);
          this.#leave(reason);
        },
      });
    } catch (error) {
      if (this.#state !== "ended") this.#goDown(String(error));
    }
  }

  #logIn(token: string): void {
    this.#state = "logging in";
    this.#hasResumed = this.name !== undefined;
    this.#link?.send(
      JSON.stringify({ type: this.#hasResumed ? "resume" : "open", token, session: this.name }),
    );
  }

  #receive(message: ServerMessage): void {
    switch (message.type) {
      case "opened":
        return this.#opened(message.session, message.next);
      case "committed":
        return this.#answered(message.seq, { reply: message.reply });
      case "rejected":
        return this.#answered(message.seq, new Rejection(message.code, message.message));
      case "busy":
        return this.outbox.busy(message.seq, message.retry_after_ms);
      case "logged_out":
        return this.end("logged_out", "the session was logged out");
      case "error":
        if (message.key != null) return this.owner.pushed(message);
        return this.#failed(message.code, message.message);
      case "pong":
        this.#silences = 0;
        return;
      default:
        return this.owner.pushed(message);
    }
  }

  #opened(name: string, next: number): void {
    const { ack, lastSent, unanswered } = this.outbox;
    if (next > lastSent + 1) return this.end("superseded", "somebody else has sent tasks in this session");
    if (next <= ack)
      return this.end("rolled_back", `task ${ack} was answered, but the cluster expects ${next}`);
    this.name = name;
    this.#state = "open";
    this.#link?.progressed();
    if (unanswered === 0) this.#failures = this.#silences = 0;
    this.owner.opened();
    this.outbox.opened(this.#hasResumed);
    this.#logOutIfDone();
    this.#report({ state: "connected", url: this.#url });
  }

  #answered(seq: number, answer: { reply: unknown } | Rejection): void {
    if (!this.outbox.answered(seq, answer)) return;
    this.#failures = this.#silences = 0;
    this.#link?.progressed();
    this.#logOutIfDone();
  }

  #failed(code: string, message: string): void {
    // Only of a task that was sent twice, and whose answer has come.
    if (code === "forgotten") return;
    if (["unavailable", "login_timeout", "too_many_connections"].includes(code)) return this.#leave(message);
    if (code === "superseded" && this.#strayResumes > 0) {
      this.#strayResumes -= 1;
      return this.#goDown(message);
    }
    // The answer to an earlier `logout` was lost with its connection.
    if (code === "unknown_session" && this.#isLoggingOut && this.outbox.unanswered === 0) {
      return this.end("logged_out", "the session was logged out");
    }
    this.end(code, message);
  }

  #logOutIfDone(): void {
    if (this.#isLoggingOut && this.outbox.unanswered === 0) this.send('{"type":"logout"}');
  }

  #leave(reason: string): void {
    // Where a game has login hooks, the node finishes an `open` with a resume.
    if (this.name !== undefined && this.#state !== "connecting") this.#strayResumes += COPIES_OF_A_RESUME;
    this.#goDown(reason);
  }

  #goDown(reason: string): void {
    this.#state = "down";
    this.#link?.close();
    this.#link = undefined;
    this.outbox.disconnected();
    const backoffMs = Math.min(MAX_BACKOFF_MS, MIN_BACKOFF_MS * 2 ** this.#failures++);
    this.#backoff = setTimeout(() => this.#connect(), (backoffMs * (1 + Math.random())) / 2);
    this.#report({ state: "reconnecting", url: this.#url, reason });
  }

  #report(status: Status): void {
    this.status = status;
    tell(this.options.onStatus, status);
  }
}
