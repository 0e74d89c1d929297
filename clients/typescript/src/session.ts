// One session, across all of its connections: when to connect, where, and when it is over.
//
//   down ──> connecting ── open, resume ──> logging in ── opened ──> open
//    ^───────────┴──── a close, `unavailable` or silence ──┴──────────┘
//
// While it is open, it may be moving to another node: see move.ts.

import { Rejection, SessionError } from "./errors.js";
import { Link, type LinkOwner, TICK_MS } from "./link.js";
import { Login } from "./login.js";
import { Move, destination } from "./move.js";
import { type Settings, type Status, tell } from "./options.js";
import { Outbox } from "./outbox.js";
import type { ServerMessage } from "./protocol.js";
import type { Timer } from "./time.js";

/** The pause after a lost connection. It doubles with each further loss. */
const MIN_BACKOFF_MS = 20;
const MAX_BACKOFF_MS = 1_000;
/** After this long the game's function is asked for a token again, and the first to come is used. */
const TOKEN_WAIT_MS = 10_000;
/** The longest frame, a megabyte of JSON, takes about this long at 8 kbit/s. */
const MAX_SLOW_FRAME_MS = 1_024_000;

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
  readonly login: Login;
  status: Status;
  #state: "down" | "connecting" | "logging in" | "open" | "ended" = "down";
  #link: Link | undefined;
  #node = -1;
  #url = "";
  #move: Move | undefined;
  #isLoggingOut = false;
  /** Connections lost, and nodes left for their silence or for answering no task, since the last answer. */
  #failures = 0;
  #silences = 0;
  #stalls = 0;
  /**
   * How long the next connection may be silent once it is open. A browser shows nothing of a frame until it is
   * whole, so a slow link looks like a dead node. This doubles with each that is left, until one has kept up.
   */
  #slowFrameMs = 0;
  /** While it is down: the end of the pause, or of the wait for a token. */
  #retry: Timer | undefined;

  constructor(
    private readonly settings: Settings,
    private readonly owner: SessionOwner,
  ) {
    this.outbox = new Outbox(
      (frame) => (this.#move?.isResuming ? this.#move.link.send(frame) : this.send(frame)),
      () => this.#actIfIdle(),
      settings.maxBacklog,
    );
    this.login = new Login(settings);
    this.status = { state: "reconnecting", url: settings.urls[0]!, reason: "no node has answered" };
    this.#retry = setTimeout(() => this.#connect(), 0);
  }

  /** Does nothing unless the session is open. What matters is sent again when it is. */
  send(frame: string): void {
    if (this.#state === "open") this.#link?.send(frame);
  }

  /** Like `send`. `onPong` is not called if the connection is lost first. */
  ping(onPong: () => void): void {
    if (this.#state === "open") this.#link?.ping(onPong);
  }

  /** Ends the session for good, once every task has its answer. */
  logOut(): void {
    if (this.#isLoggingOut) return;
    this.#isLoggingOut = true;
    if (!this.#move?.isResuming) this.#cancelMove();
    this.#actIfIdle();
  }

  end(code: string, message: string): void {
    if (this.#state === "ended") return;
    const error = new SessionError(code, message);
    this.#state = "ended";
    clearTimeout(this.#retry);
    this.#cancelMove();
    this.#link?.close();
    this.outbox.end(error);
    this.owner.ended(error);
    this.#report({ state: "ended", error });
  }

  get #silenceMs(): number {
    return Math.max(this.settings.silenceMs, 2 * TICK_MS) * 2 ** Math.min(this.#silences, 2);
  }

  #connect(): void {
    const { urls } = this.settings;
    this.#node = (this.#node + 1) % urls.length;
    // After a move, the next in turn may be the very node that has been lost.
    if (urls[this.#node] === this.#url) this.#node = (this.#node + 1) % urls.length;
    this.#url = urls[this.#node]!;
    const wait = (this.#retry = setTimeout(() => this.#goDown("no token has come"), TOKEN_WAIT_MS));
    this.login.fetchToken(
      (token) => this.#connectWith(token),
      (reason) => this.#state === "down" && this.#retry === wait && this.#goDown(reason),
    );
  }

  #connectWith(token: string): void {
    if (this.#state !== "down") return;
    clearTimeout(this.#retry);
    [this.#state, this.login.token] = ["connecting", token];
    try {
      this.#link = this.#dial(this.#url, this.#linkOwner);
    } catch (error) {
      this.#goDown(String(error));
    }
  }

  #dial(url: string, owner: LinkOwner): Link {
    return new Link(url, this.settings.WebSocket, this.#silenceMs, owner);
  }

  readonly #linkOwner: LinkOwner = {
    isWaiting: () => this.#state !== "open" || this.outbox.unanswered > 0 || this.#isLoggingOut,
    stalls: () => this.#stalls,
    connected: () => {
      this.#state = "logging in";
      this.#link?.send(this.login.next());
    },
    received: (message) => this.#receive(message),
    lost: (reason, how) => {
      this.#silences += Number(how === "silent");
      this.#stalls += Number(how === "stalled");
      if (how !== "closed" && this.#state === "open") {
        const waitedMs = Math.max(this.#slowFrameMs, this.settings.silenceMs);
        this.#slowFrameMs = Math.min(2 * waitedMs, MAX_SLOW_FRAME_MS);
      }
      if (this.#move?.isResuming) this.#hangUp();
      else this.#goDown(reason);
    },
  };

  #follow(address: string, cell: number): void {
    const [url, from] = [destination(this.settings.movesTo, address), this.#link];
    if (url === undefined) return;
    const begin = (token: string) => {
      if (this.#state !== "open" || this.#link !== from || this.#move || this.#isLoggingOut) return;
      this.login.token = token;
      try {
        const connect = (owner: LinkOwner) => this.#dial(url, owner);
        this.#move = new Move(connect, () => this.login.next(cell), this.#silenceMs, this.outbox, {
          arrived: (next) => this.#moved(url, next),
          failed: (code) => this.#stay(code),
        });
      } catch {
        // It was only a hint.
      }
    };
    if (this.login.token === undefined) this.login.fetchToken(begin, () => {});
    else begin(this.login.token);
  }

  #moved(url: string, next: number): void {
    if (!this.#agreesWith(next)) return;
    this.#hangUp();
    [this.#link, this.#url, this.#move] = [this.#move!.link, url, undefined];
    this.#link.owner = this.#linkOwner;
    this.owner.opened();
    this.outbox.resumed();
    this.#actIfIdle();
    this.#report({ state: "connected", url });
  }

  /** Even `bad_token` ends only the move: an expired token is no reason to leave a connection that it opened. */
  #stay(code: string | undefined): void {
    if (code === "bad_token") this.login.token = undefined;
    const wasResuming = this.#move?.isResuming;
    this.#cancelMove();
    if (!wasResuming) return;
    if (!this.#link) return this.#goDown("the connection was lost during a move");
    this.outbox.disconnected();
    this.outbox.opened(true);
    this.#actIfIdle();
  }

  #cancelMove(): void {
    this.#move?.cancel();
    this.#move = undefined;
  }

  #hangUp(): void {
    this.#link?.close();
    this.#link = undefined;
  }

  #receive(message: ServerMessage): void {
    // An earlier one may only have been ahead of the large frame, and a push shows nothing of a task's way to the node.
    const hasKeptUp = message.type === "pong" || "seq" in message || this.outbox.unanswered === 0;
    if (hasKeptUp && this.#link && this.#link.ageMs > this.#slowFrameMs) this.#slowFrameMs = 0;
    switch (message.type) {
      case "made":
        return this.#link?.send(this.login.confirm(message.session));
      case "opened":
        return this.#opened(message.session, message.next);
      case "committed":
        return this.#answered(message.seq, { reply: message.reply });
      case "rejected":
        return this.#answered(message.seq, new Rejection(message.code, message.message));
      case "move":
        return this.#follow(message.address, message.cell);
      case "busy":
        // Its tasks have gone to the spare connection, so this one has no say in when they are sent.
        if (this.#move?.isResuming) return;
        return this.outbox.busy(message.seq, message.retry_after_ms);
      case "logged_out":
        return this.end("logged_out", "the session was logged out");
      case "error":
        if (message.key != null) return this.owner.pushed(message);
        return this.#failed(message.code, message.message, BigInt(message.highest ?? 0));
      case "pong":
        this.#silences = 0;
        return;
      default:
        return this.owner.pushed(message);
    }
  }

  /** Ends the session unless the cluster's next task is one that it could be. */
  #agreesWith(next: number): boolean {
    const { ack, lastSent } = this.outbox;
    if (next > lastSent + 1) this.end("superseded", "somebody else has sent tasks in this session");
    else if (next <= ack)
      this.end("rolled_back", `task ${ack} was answered, but the cluster expects ${next}`);
    return this.#state !== "ended";
  }

  #opened(name: string, next: number): void {
    const isResume = this.login.session !== undefined;
    // A takeover goes on from wherever the other device had got.
    if (isResume && !this.login.hasOpened) this.outbox.ack = next - 1;
    if (!this.#agreesWith(next)) return;
    this.login.opened(name);
    this.#state = "open";
    this.#link?.progressed();
    if (this.#link) this.#link.leastWaitMs = this.#slowFrameMs;
    if (this.outbox.unanswered === 0) this.#failures = this.#silences = this.#stalls = 0;
    this.owner.opened();
    this.outbox.opened(isResume);
    this.#actIfIdle();
    this.#report({ state: "connected", url: this.#url });
  }

  #answered(seq: number, answer: { reply: unknown } | Rejection): void {
    if (!this.outbox.answered(seq, answer)) return;
    this.#failures = this.#silences = this.#stalls = 0;
    this.#link?.progressed();
    this.#actIfIdle();
  }

  #failed(code: string, message: string, highest: bigint): void {
    // Only of a task that was sent twice, and whose answer has come.
    if (code === "forgotten") return;
    // Most likely `superseded`, by that very resume.
    if (this.#move?.isResuming) return this.#hangUp();
    if (
      ["unavailable", "login_timeout", "too_many_connections"].includes(code) ||
      (code === "superseded" && this.login.mayResumeAgain(highest, this.#state === "logging in")) ||
      (code === "unknown_session" && this.login.mayOpenAnother()) ||
      (code === "bad_token" && this.login.mayTryAnotherToken())
    ) {
      return this.#goDown(message);
    }
    // The answer to an earlier `logout` was lost with its connection.
    if (code === "unknown_session" && this.#isLoggingOut && this.outbox.unanswered === 0) {
      return this.end("logged_out", "the session was logged out");
    }
    this.end(code, message);
  }

  /** Does what has been waiting for the last answer. */
  #actIfIdle(): void {
    this.#move?.resumeIfIdle();
    if (this.#isLoggingOut && this.outbox.unanswered === 0 && !this.#move) this.send('{"type":"logout"}');
  }

  #goDown(reason: string): void {
    this.#state = "down";
    this.#hangUp();
    this.#cancelMove();
    this.outbox.disconnected();
    const backoffMs = Math.min(MAX_BACKOFF_MS, MIN_BACKOFF_MS * 2 ** this.#failures++);
    clearTimeout(this.#retry);
    this.#retry = setTimeout(() => this.#connect(), (backoffMs * (1 + Math.random())) / 2);
    this.#report({ state: "reconnecting", url: this.#url, reason });
  }

  #report(status: Status): void {
    this.status = status;
    tell(this.settings.onStatus, status);
  }
}
