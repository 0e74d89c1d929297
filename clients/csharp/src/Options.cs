// Where a client connects, and how patient it is.

using System;
using System.Collections.Generic;
using System.Linq;
using System.Net.Security;
using System.Threading;
using System.Threading.Tasks;

namespace Unzoned
{
    /// <summary>How to reach a cluster. Changes after <see cref="Client.Connect(Options)"/> have no effect.</summary>
    public sealed class Options
    {
        /// <summary>Nodes, as <c>wss://host/play</c>. They are tried in turn from the first, so shuffle them to spread players.</summary>
        public IReadOnlyList<string> Urls { get; set; } = Array.Empty<string>();

        /// <summary>The nodes that the session moves to when it would be served sooner there. Null stands for <see cref="Urls"/>.</summary>
        public IReadOnlyList<string>? MovesTo { get; set; }

        /// <summary>What logs the player in. If tokens expire, give <see cref="GetToken"/> instead.</summary>
        public string? Token { get; set; }

        /// <summary>Called on the game's thread for each connection, and again if it fails or takes over 10 s. While that thread is busy, the last token is tried.</summary>
        public Func<Task<string>>? GetToken { get; set; }

        /// <summary>A session of the same account to take from the device that has it, in place of opening a new one.</summary>
        public string? TakeOver { get; set; }

        /// <summary>For showing the player what is going on. The client needs no help to recover.</summary>
        public Action<Status>? OnStatus { get; set; }

        /// <summary>Gets what callbacks throw, and what else has nowhere to go. By default that is thrown on the game's thread, where the engine logs it.</summary>
        public Action<Exception>? OnError { get; set; }

        /// <summary>Where callbacks run. Null stands for the context of the thread that connects. If that has none, they run one at a time on the thread pool.</summary>
        public SynchronizationContext? Context { get; set; }

        /// <summary>How long connecting may take. Once a session is open, the client never gives up.</summary>
        public TimeSpan OpenTimeout { get; set; } = TimeSpan.FromSeconds(30);

        /// <summary>How long a node may leave a connection or a ping unanswered. It doubles while no node does better.</summary>
        public TimeSpan Silence { get; set; } = TimeSpan.FromSeconds(2);

        /// <summary>With this many tasks unanswered, more are rejected as <c>backlog</c>.</summary>
        public int MaxBacklog { get; set; } = 65_536;

        /// <summary>Judges a node's certificate, in place of the system. It is called on the thread pool.</summary>
        public RemoteCertificateValidationCallback? CheckCertificate { get; set; }

        /// <summary>A copy that has been checked, with its defaults filled in.</summary>
        internal Options Checked()
        {
            var copy = (Options)MemberwiseClone();
            copy.Urls = Urls.ToArray();
            copy.MovesTo = (MovesTo ?? Urls).ToArray();
            copy.Context ??= SynchronizationContext.Current;
            (copy.OpenTimeout, copy.Silence) = (Checked(OpenTimeout, nameof(OpenTimeout)), Checked(Silence, nameof(Silence)));
            if (Urls.Count == 0) throw new ArgumentException("Urls lists one node or more, such as ws://localhost:7001/play");
            foreach (string url in copy.Urls.Concat(copy.MovesTo))
            {
                if (!Uri.TryCreate(url, UriKind.Absolute, out var uri) || (uri.Scheme != "ws" && uri.Scheme != "wss"))
                    throw new ArgumentException($"`{url}` is not a URL like ws://localhost:7001/play");
            }
            if ((Token == null) == (GetToken == null)) throw new ArgumentException("give either Token or GetToken");
            if (Token != null) Protocol.CheckLength(Token, Protocol.MaxTokenBytes, "a token");
            if (TakeOver != null) Protocol.CheckLength(TakeOver, Protocol.MaxNameBytes, "a session's name");
            if (MaxBacklog < 1) throw new ArgumentException("MaxBacklog is 1 or more");
            return copy;
        }

        internal static TimeSpan Checked(TimeSpan time, string name) =>
            time == Timeout.InfiniteTimeSpan ? TimeSpan.MaxValue
            : time >= TimeSpan.Zero ? time
            : throw new ArgumentException($"{name} is zero or more");
    }

    /// <summary>What can be said of a single task.</summary>
    public sealed class CallOptions
    {
        /// <summary>Your own name for the task. For one account it commits at most once, whatever the session.</summary>
        public string? Id { get; set; }

        /// <summary>After this long, the task is given up and rejected as <c>expired</c>, unless a node has taken it already.</summary>
        public TimeSpan? TimeToLive { get; set; }

        /// <summary>If an earlier task with the same slot has not been sent yet, that one is rejected as <c>replaced</c>.</summary>
        public string? Slot { get; set; }
    }

    /// <summary>Whether a session has a connection.</summary>
    public enum State
    {
        /// <summary>It is looking for a node. Tasks wait.</summary>
        Reconnecting,
        /// <summary>A node serves it.</summary>
        Connected,
        /// <summary>It is over.</summary>
        Ended,
    }

    /// <summary>Where a session is.</summary>
    public sealed class Status
    {
        internal Status(State state, string url, string reason) => (State, Url, Reason) = (state, url, reason);

        /// <summary>Whether it has a connection.</summary>
        public State State { get; }

        /// <summary>Its node, or the last that it tried.</summary>
        public string Url { get; }

        /// <summary>Why it is not connected, for people.</summary>
        public string Reason { get; }
    }
}
