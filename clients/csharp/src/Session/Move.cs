// Following a node's hint to another node, without giving up the old connection until the new one works.
//
//   move ──> Connecting ──> Connected ── no task is out: resume ──> Resuming ── opened ──> the spare takes over
//                └──────────────┴────────── a close, an error or silence ─┴──> the old connection carries on
//
// Tasks use the old connection until the resume is sent, and then follow right behind it. Pushes come from the old
// connection until `opened`.

using System;

namespace Unzoned
{
    internal sealed class Move : ILinkOwner
    {
        /// <summary>A session that always has tasks out moves after this long all the same, and sends them again.</summary>
        const int WaitForALullMs = 500;

        enum Step { Connecting, Connected, Resuming }

        public readonly Link Link;
        public readonly string Url;
        readonly Host host;
        readonly Session session;
        readonly ulong cell;
        Step step;
        Alarm? deadline;

        public Move(Host host, Session session, string url, ulong cell)
        {
            (this.host, this.session, Url, this.cell) = (host, session, url, cell);
            Link = new Link(host, url, session.SilenceMs, this);
        }

        /// <summary>If so, tasks go to the spare connection.</summary>
        public bool IsResuming => step == Step.Resuming;

        bool ILinkOwner.IsWaiting => IsResuming;

        int ILinkOwner.Stalls => 0;

        /// <summary>Whether this URL is at this <c>host:port</c>.</summary>
        public static bool IsAt(string url, string address)
        {
            string authority = url.Split('/', '?')[2];
            string withUsualPort = authority + (new Uri(url).Scheme == "wss" ? ":443" : ":80");
            return address.Equals(authority, StringComparison.OrdinalIgnoreCase) || address.Equals(withUsualPort, StringComparison.OrdinalIgnoreCase);
        }

        public void ResumeIfIdle()
        {
            if (step == Step.Connected && session.Outbox.Unanswered == 0) Resume();
        }

        /// <summary>The session hears nothing more.</summary>
        public void Cancel()
        {
            deadline?.Cancel();
            Link.Close();
        }

        void ILinkOwner.Connected()
        {
            step = Step.Connected;
            deadline = host.After(WaitForALullMs, Resume);
            ResumeIfIdle();
        }

        void ILinkOwner.Received(Message message)
        {
            if (message.Type == "error") session.Stay(message.Code);
            else if (IsResuming && message.Type == "busy") session.Outbox.Busy(message);
            else if (IsResuming && message.Type == "opened")
            {
                deadline?.Cancel();
                session.Moved(message.Next);
            }
        }

        void ILinkOwner.Lost(string reason, Loss how) => session.Stay(null);

        void Resume()
        {
            deadline?.Cancel();
            deadline = host.After(session.SilenceMs, () => session.Stay(null));
            step = Step.Resuming;
            Link.Send(session.Login.Next(cell));
            session.Outbox.Restart(isResume: true, isEarly: true);
        }
    }
}
