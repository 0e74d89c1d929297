// The first message of each connection: its token, the session's name, and the number of its resume.

import { stringify } from "./json.js";
import type { Settings } from "./options.js";
import { MAX_TOKEN_BYTES, TAKEOVER_STEP, byteLength } from "./protocol.js";

/** So many tokens in a row, which is about 20 s of trying, show that the game's function has no better. */
const MAX_REFUSED_TOKENS = 30;

export class Login {
  session: string | undefined;
  /** Whether any node has let this client in. */
  hasOpened = false;
  /** The last that was fetched, unless it has been refused since. */
  token: string | undefined;
  /** The session that it has confirmed, until that is open. Its login may be under way, so no other is opened. */
  #made: string | undefined;
  /** Of the last resume. Each is higher than the one before, so that none can undo a later one. */
  #number: bigint;
  #refusedTokens = 0;

  constructor(private readonly settings: Settings) {
    this.session = settings.takeOver;
    this.#number = this.session === undefined ? 0n : TAKEOVER_STEP - 1n;
  }

  /** Calls one of these, perhaps at once. If the game's function hangs, it calls neither. */
  fetchToken(onToken: (token: string) => void, onFailure: (reason: string) => void): void {
    const { token: source } = this.settings;
    if (typeof source === "string") return onToken(source);
    const ask = async () => {
      const token = await source();
      if (typeof token === "string" && byteLength(token) <= MAX_TOKEN_BYTES) return token;
      throw new TypeError(`a token is a string of up to ${MAX_TOKEN_BYTES} bytes`);
    };
    ask().then(onToken, (error) => onFailure(`there is no token: ${error}`));
  }

  next(cell?: number): string {
    const { urls, movesTo } = this.settings;
    // With one address, which may be a load balancer's, there is nowhere to go.
    const moves = movesTo.some((url) => urls.length > 1 || url !== urls[0]) || undefined;
    const [token, session] = [this.token, this.session ?? this.#made];
    if (session === undefined) return stringify({ type: "open", token, moves, confirms: true });
    return stringify({ type: "resume", token, session, moves, cell, number: ++this.#number });
  }

  /** The answer to `made`. */
  confirm(session: string): string {
    this.#made = session;
    return '{"type":"confirm"}';
  }

  /** After `unknown_session`. Nothing is lost with a session that was never open. */
  mayOpenAnother(): boolean {
    if (this.#made === undefined) return false;
    [this.#made, this.#number] = [undefined, 0n];
    return true;
  }

  opened(session: string): void {
    [this.session, this.#made, this.hasOpened, this.#refusedTokens] = [session, undefined, true, 0];
  }

  /** After `bad_token`. A login service that is failing may give an error page for a token. */
  mayTryAnotherToken(): boolean {
    const canAsk = this.hasOpened && typeof this.settings.token !== "string";
    return canAsk && ++this.#refusedTokens < MAX_REFUSED_TOKENS;
  }

  /** After `superseded`. Only a takeover may go above a number that is somebody else's. */
  mayResumeAgain(highest: bigint, wasLoggingIn: boolean): boolean {
    if (this.hasOpened || this.#made !== undefined)
      return wasLoggingIn ? highest < this.#number : highest <= this.#number;
    if (this.session === undefined || highest + 2n * TAKEOVER_STEP >= 2n ** 64n) return false;
    this.#number = highest + TAKEOVER_STEP - 1n;
    return true;
  }
}
