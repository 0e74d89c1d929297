// The two ways in which a call fails. They differ in what is known of the task.

/** The task changed nothing, and never will. */
export class Rejection extends Error {
  override name = "Rejection";

  /**
   * `code` is `rejected` if the handler refused, `over_quota` if the account has too many timers or ids, and
   * `unsettled` if the handler has a bug. The protocol lists the others.
   */
  constructor(
    readonly code: string,
    message: string,
  ) {
    super(message);
  }
}

/** The session is over, or never began. A task that was waiting for its answer may or may not have run. */
export class SessionError extends Error {
  override name = "SessionError";

  /**
   * `code` is the server's, such as `bad_token` or `unknown_session`, or `closed` or `unreachable`. After
   * `over_quota`, wait before connecting again: the account has opened too many sessions.
   */
  constructor(
    readonly code: string,
    message: string,
  ) {
    super(message);
  }
}
