// One session, across all of its connections: when to connect, where, and when it is over. All of it runs under the lock.
//
//   Down ──> Connecting ── open, resume ──> LoggingIn ── opened ──> Open
//    ^───────────┴──── a close, `unavailable` or silence ──┴─────────┘
//
// While it is open, it may be moving to another node: see Move.cs.

using System;
using System.Linq;

namespace Unzoned
{
    internal interface ISessionOwner
    {
        /// <summary>The session has been opened or resumed.</summary>
        void Opened();

        /// <summary>A message that is about neither tasks nor the session.</summary>
        void Pushed(Message message);

        /// <summary>The last call.</summary>
        void Ended(SessionException error);
    }

    internal sealed class Session : ILinkOwner
    {
        /// <summary>The pause after a lost connection. It doubles with each further loss.</summary>
        const double MinBackoffMs = 20, MaxBackoffMs = 1_000;
        /// <summary>The longest frame takes about this long at 2 kbit/s.</summary>
        const double MaxSlowFrameMs = 1_024_000;

        enum Phase { Down, Connecting, LoggingIn, Open, Ended }

        public readonly Outbox Outbox;
        public readonly Login Login;
        public Status Status;
        public SessionException? Ending;
        public bool IsLoggingOut;
        readonly Host host;
        readonly ISessionOwner owner;
        Phase phase;
        Link? link;
        Move? move;
        int node = -1;
        string url = "";
        /// <summary>Connections lost, and nodes left for their silence or for answering no task, since the last answer.</summary>
        int failures, silences, stalls;
        /// <summary>
        /// How long the next connection may be silent once it is open. Nothing shows how far a large task has got, so a slow link
        /// looks like a dead node. This doubles with each that is left, until one has kept up.
        /// </summary>
        double slowFrameMs;
        /// <summary>While it is down: the end of the pause, or of the wait for a token.</summary>
        Alarm? retry;

        public Session(Host host, ISessionOwner owner)
        {
            (this.host, this.owner, Login) = (host, owner, new Login(host));
            Outbox = new Outbox(host, frame => (IsResumingOnSpare ? move!.Link : link)?.Send(frame), ActIfIdle);
            Status = new Status(State.Reconnecting, host.Options.Urls[0], "no node has answered");
        }

        public double SilenceMs => Math.Max(host.Options.Silence.TotalMilliseconds, 2 * Link.TickMs) * (1 << Math.Min(silences, 2));

        bool IsResumingOnSpare => move != null && move.IsResuming;

        bool ILinkOwner.IsWaiting => phase != Phase.Open || Outbox.Unanswered > 0 || IsLoggingOut;

        int ILinkOwner.Stalls => stalls;

        /// <summary>Does nothing unless the session is open. What matters is sent again when it is.</summary>
        public void Send(Value frame)
        {
            if (phase == Phase.Open) link?.Send(frame);
        }

        /// <summary>Like <see cref="Send"/>. Nothing is called if the connection is lost first.</summary>
        public void Ping(Action onPong)
        {
            if (phase == Phase.Open) link?.Ping(onPong);
        }

        /// <summary>Ends the session for good, once every task has its answer.</summary>
        public void LogOut()
        {
            if (IsLoggingOut) return;
            IsLoggingOut = true;
            if (!IsResumingOnSpare) CancelMove();
            ActIfIdle();
        }

        public void End(string code, string message)
        {
            if (phase == Phase.Ended) return;
            (phase, Ending) = (Phase.Ended, new SessionException(code, message));
            retry?.Cancel();
            CancelMove();
            HangUp();
            Outbox.End(Ending);
            Report(State.Ended, message);
            owner.Ended(Ending);
        }

        public void Connect()
        {
            var urls = host.Options.Urls;
            node = (node + 1) % urls.Count;
            // After a move, the next in turn may be the very node that has been lost.
            if (urls[node] == url) node = (node + 1) % urls.Count;
            url = urls[node];
            var wait = retry = host.After(Login.TokenWaitMs, () => GoDown("no token has come"));
            Login.FetchToken(
                token =>
                {
                    if (phase != Phase.Down) return;
                    retry.Cancel();
                    (phase, Login.Token) = (Phase.Connecting, token);
                    link = new Link(host, url, SilenceMs, this);
                },
                reason =>
                {
                    if (phase == Phase.Down && retry == wait) GoDown(reason);
                });
        }

        /// <summary>The spare connection has the session.</summary>
        public void Moved(ulong next)
        {
            if (!AgreesWith(next)) return;
            HangUp();
            (link, url, move) = (move!.Link, move.Url, null);
            link.Owner = this;
            owner.Opened();
            Outbox.Resumed();
            ActIfIdle();
            Report(State.Connected, "");
        }

        /// <summary>The move has failed. Even <c>bad_token</c> ends no more: a token is checked only at a login.</summary>
        public void Stay(string? code)
        {
            if (code == "bad_token") Login.Token = null;
            bool wasResuming = IsResumingOnSpare;
            CancelMove();
            if (!wasResuming) return;
            if (link == null) GoDown("the connection was lost during a move");
            else Outbox.Restart(isResume: true);
            ActIfIdle();
        }

        void ILinkOwner.Connected()
        {
            phase = Phase.LoggingIn;
            link!.Send(Login.Next(null));
        }

        void ILinkOwner.Lost(string reason, Loss how)
        {
            if (how == Loss.Silent) silences++;
            if (how == Loss.Stalled) stalls++;
            if (how != Loss.Closed && phase == Phase.Open)
                slowFrameMs = Math.Min(2 * Math.Max(slowFrameMs, host.Options.Silence.TotalMilliseconds), MaxSlowFrameMs);
            if (IsResumingOnSpare) HangUp();
            else GoDown(reason);
        }

        void ILinkOwner.Received(Message message)
        {
            // An earlier one may only have been ahead of the large frame, and a push shows nothing of a task's way to the node.
            if ((message.Type == "pong" || message.Seq > 0 || Outbox.Unanswered == 0) && link!.AgeMs > slowFrameMs) slowFrameMs = 0;
            switch (message.Type)
            {
                case "made": link!.Send(Login.Confirm(message.Session)); break;
                case "opened": Opened(message); break;
                case "committed" or "rejected": Answered(message); break;
                case "move": Follow(message); break;
                // If its tasks have gone to the spare connection, this one has no say in when they are sent.
                case "busy" when !IsResumingOnSpare: Outbox.Busy(message); break;
                case "logged_out": End("logged_out", "the session was logged out"); break;
                case "error" when message.Key == null: Failed(message); break;
                case "pong": silences = 0; break;
                default: owner.Pushed(message); break;
            }
        }

        void Opened(Message opened)
        {
            if (phase != Phase.LoggingIn) return;
            bool isResume = Login.Session != null;
            // A takeover goes on from wherever the other device had got.
            if (isResume && !Login.HasOpened) Outbox.Ack = opened.Next - 1;
            if (!AgreesWith(opened.Next)) return;
            Login.Opened(opened.Session);
            phase = Phase.Open;
            link!.Progressed();
            link.LeastWaitMs = slowFrameMs;
            if (Outbox.Unanswered == 0) failures = silences = stalls = 0;
            Report(State.Connected, "");
            owner.Opened();
            Outbox.Restart(isResume);
            ActIfIdle();
        }

        /// <summary>Ends the session unless the cluster's next task is one that it could be.</summary>
        bool AgreesWith(ulong next)
        {
            if (next > Outbox.LastSent + 1) End("superseded", "somebody else has sent tasks in this session");
            else if (next <= Outbox.Ack) End("rolled_back", $"task {Outbox.Ack} was answered, but the cluster expects {next}");
            return phase != Phase.Ended;
        }

        void Answered(Message answer)
        {
            if (!Outbox.Answered(answer)) return;
            failures = silences = stalls = 0;
            link!.Progressed();
            ActIfIdle();
        }

        void Failed(Message error)
        {
            // Only of a task that was sent twice, and whose answer has come.
            if (error.Code == "forgotten") return;
            if (error.Code == "bad_token") Login.Token = null;
            bool mayGoOn = error.Code switch
            {
                "unavailable" or "login_timeout" or "too_many_connections" => true,
                "superseded" => Login.MayResumeAgain(error.Highest, phase == Phase.LoggingIn),
                "unknown_session" => Login.MayOpenAnother(),
                "bad_token" => Login.MayTryAnotherToken(),
                _ => false,
            };
            // Most likely `superseded`, by that very resume.
            if (IsResumingOnSpare) HangUp();
            else if (mayGoOn) GoDown(error.Text);
            // The answer to an earlier `logout` was lost with its connection.
            else if (error.Code == "unknown_session" && IsLoggingOut && Outbox.Unanswered == 0) End("logged_out", "the session was logged out");
            else End(error.Code, error.Text);
        }

        /// <summary>A token is sent only to a node that the game has listed.</summary>
        void Follow(Message hint)
        {
            var (to, from) = (host.Options.MovesTo!.FirstOrDefault(it => Move.IsAt(it, hint.Address)), link);
            if (to == null) return;
            if (Login.Token == null) Login.FetchToken(Begin, _ => { });
            else Begin(Login.Token);

            void Begin(string token)
            {
                if (phase != Phase.Open || link != from || move != null || IsLoggingOut) return;
                Login.Token = token;
                move = new Move(host, this, to, hint.Cell);
            }
        }

        /// <summary>Does what has been waiting for the last answer.</summary>
        void ActIfIdle()
        {
            move?.ResumeIfIdle();
            if (IsLoggingOut && Outbox.Unanswered == 0 && move == null) Send(Protocol.Logout);
        }

        void CancelMove()
        {
            move?.Cancel();
            move = null;
        }

        void HangUp()
        {
            link?.Close();
            link = null;
        }

        void GoDown(string reason)
        {
            phase = Phase.Down;
            HangUp();
            CancelMove();
            Outbox.Disconnected();
            double backoffMs = Math.Min(MaxBackoffMs, MinBackoffMs * Math.Pow(2, failures++));
            retry?.Cancel();
            retry = host.After(backoffMs * (1 + host.Random.NextDouble()) / 2, Connect);
            Report(State.Reconnecting, reason);
        }

        void Report(State state, string reason)
        {
            var status = Status = new Status(state, url, reason);
            if (host.Options.OnStatus is { } onStatus) host.Tell(() => onStatus(status));
        }
    }
}
