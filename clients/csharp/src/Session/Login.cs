// The first message of each connection: its token, the session's name, and the number of its resume.

using System;
using System.Linq;
using System.Threading.Tasks;

namespace Unzoned
{
    internal sealed class Login
    {
        /// <summary>So many tokens in a row, which is about 20 s of trying, show that the game's function has no better.</summary>
        const int MaxRefusedTokens = 30;
        /// <summary>After this long the game's function is asked for a token again, and the first to come is used.</summary>
        public const double TokenWaitMs = 10_000;
        /// <summary>A game's thread that runs no callback for this long is busy with more than a frame.</summary>
        const double BusyAfterMs = 250;

        public string? Session;
        /// <summary>Whether any node has let this client in.</summary>
        public bool HasOpened;
        /// <summary>The last that was fetched, unless it has been refused since.</summary>
        public string? Token;
        readonly Host host;
        /// <summary>With one address, which may be a load balancer's, there is nowhere to move to.</summary>
        readonly bool mayMove;
        /// <summary>The session that it has confirmed, until that is open. Its login may be under way, so no other is opened.</summary>
        string? made;
        /// <summary>Of the last resume. Each is higher than the one before, so that none can undo a later one.</summary>
        ulong number;
        int refusedTokens;

        public Login(Host host)
        {
            var options = host.Options;
            (this.host, Session) = (host, options.TakeOver);
            mayMove = options.MovesTo!.Any(url => options.Urls.Count > 1 || url != options.Urls[0]);
            if (Session != null) number = Protocol.TakeoverStep - 1;
        }

        /// <summary>
        /// Calls one of these under the lock, perhaps at once. If the game's function hangs, it calls neither. If the game's thread is
        /// busy, it gives the last token, and the function's outcome may still follow.
        /// </summary>
        public void FetchToken(Action<string> onToken, Action<string> onFailure)
        {
            if (host.Options.GetToken == null)
            {
                onToken(host.Options.Token!);
                return;
            }
            bool isOver = false;
            host.Tell(() =>
            {
                lock (host.Gate)
                {
                    if (isOver) return;
                }
                _ = Ask(token => End(onToken, token), reason => End(onFailure, reason));
            });
            if (HasOpened) WatchThread(TokenWaitMs);

            void End(Action<string> tell, string outcome)
            {
                isOver = true;
                tell(outcome);
            }

            void WatchThread(double leftMs)
            {
                bool isBusy = true;
                host.Tell(() =>
                {
                    lock (host.Gate) isBusy = false;
                });
                host.After(BusyAfterMs, () =>
                {
                    if (isOver) return;
                    if (isBusy && Token != null) End(onToken, Token);
                    else if (leftMs > BusyAfterMs) WatchThread(leftMs - BusyAfterMs);
                });
            }
        }

        public Value Next(ulong? cell)
        {
            string? session = Session ?? made;
            int fields = 1 + (session == null ? 1 : 2) + (mayMove ? 1 : 0) + (cell == null ? 0 : 1);
            var frame = Protocol.Frame(session == null ? "open" : "resume", fields).String("token").String(Token!);
            if (session == null) frame.String("confirms").Bool(true);
            else frame.String("session").String(session).String("number").UInt(++number);
            if (mayMove) frame.String("moves").Bool(true);
            if (cell != null) frame.String("cell").UInt(cell.Value);
            return frame.ToValue();
        }

        /// <summary>The answer to <c>made</c>.</summary>
        public Value Confirm(string session)
        {
            made = session;
            return Protocol.Confirm;
        }

        public void Opened(string session) => (Session, made, HasOpened, refusedTokens) = (session, null, true, 0);

        /// <summary>After <c>unknown_session</c>. Nothing is lost with a session that was never open.</summary>
        public bool MayOpenAnother()
        {
            if (made == null) return false;
            (made, number) = (null, 0);
            return true;
        }

        /// <summary>After <c>bad_token</c>. A login service that is failing may give an error page for a token.</summary>
        public bool MayTryAnotherToken() => HasOpened && host.Options.GetToken != null && ++refusedTokens < MaxRefusedTokens;

        /// <summary>After <c>superseded</c>. Only a takeover may go above a number that is somebody else's.</summary>
        public bool MayResumeAgain(ulong highest, bool wasLoggingIn)
        {
            if (HasOpened || made != null) return wasLoggingIn ? highest < number : highest <= number;
            if (Session == null || highest > ulong.MaxValue - 2 * Protocol.TakeoverStep) return false;
            number = highest + Protocol.TakeoverStep - 1;
            return true;
        }

        async Task Ask(Action<string> onToken, Action<string> onFailure)
        {
            string token;
            try
            {
                token = await host.Options.GetToken!();
                Protocol.CheckLength(token, Protocol.MaxTokenBytes, "a token");
            }
            catch (Exception error)
            {
                lock (host.Gate) onFailure($"there is no token: {error.Message}");
                return;
            }
            lock (host.Gate) onToken(token);
        }
    }
}
