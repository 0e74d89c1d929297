// One connection to one node, and the judgement of whether that node is still there.

using System;
using System.Collections.Generic;

namespace Unzoned
{
    /// <summary>A node is <c>Stalled</c> if it was heard, but answered no task.</summary>
    internal enum Loss { Closed, Silent, Stalled }

    internal interface ILinkOwner
    {
        /// <summary>Whether the node owes a final answer. <c>busy</c> is none.</summary>
        bool IsWaiting { get; }

        /// <summary>Since the last answer. Each doubles the patience, since a resume starts a long task afresh.</summary>
        int Stalls { get; }

        void Connected();

        void Received(Message message);

        /// <summary>The last call.</summary>
        void Lost(string reason, Loss how);
    }

    internal sealed class Link : ISocketListener
    {
        /// <summary>Time is counted in these, so a game that was suspended does not wake to blame its node.</summary>
        public const int TickMs = 250;
        /// <summary>How long a node may be quiet before it is pinged, if it owes an answer and if it does not.</summary>
        const int PingWhenWaitingMs = 2 * TickMs, PingWhenIdleMs = 3_000;
        /// <summary>A node that is alive and answers no task is probably no slower than the next would be.</summary>
        const int PatienceMs = 10_000;

        public ILinkOwner Owner;
        /// <summary>Neither wait is shorter than this.</summary>
        public double LeastWaitMs;
        public double AgeMs;
        readonly Host host;
        readonly ISocket socket;
        readonly double silenceMs, patienceMs;
        /// <summary>One for each ping that is unanswered.</summary>
        readonly Queue<Action?> onPongs = new Queue<Action?>();
        Alarm ticker;
        double quietMs, stalledMs;
        /// <summary>Since the connection was asked for or a ping was sent, unless the node has been heard since.</summary>
        double? unheardMs = 0;
        bool isClosed;

        public Link(Host host, string url, double silenceMs, ILinkOwner owner)
        {
            (this.host, this.silenceMs, Owner) = (host, silenceMs, owner);
            // Up to twice as long, so that a crowd does not leave at once.
            patienceMs = PatienceMs * (1 + host.Random.NextDouble());
            ticker = host.After(TickMs, Tick);
            socket = host.Platform.Dial(url, this);
        }

        public void Send(Value frame) => socket.Send(frame);

        public void Ping(Action? onPong)
        {
            onPongs.Enqueue(onPong);
            Send(Protocol.Ping);
        }

        /// <summary>The node has paid something that it owed.</summary>
        public void Progressed() => stalledMs = 0;

        /// <summary>The owner hears nothing more.</summary>
        public void Close()
        {
            isClosed = true;
            ticker.Cancel();
            socket.Close();
        }

        void ISocketListener.Opened()
        {
            lock (host.Gate)
            {
                if (Hear()) Owner.Connected();
            }
        }

        void ISocketListener.ReceivedPart()
        {
            lock (host.Gate)
            {
                if (Hear()) Progressed();
            }
        }

        void ISocketListener.Received(Value frame)
        {
            var message = new Message(frame);
            lock (host.Gate)
            {
                if (!Hear()) return;
                if (message.Type == "pong" && onPongs.TryDequeue(out var onPong)) onPong?.Invoke();
                Owner.Received(message);
            }
        }

        void ISocketListener.Closed(string reason)
        {
            lock (host.Gate)
            {
                if (!isClosed) Lose(reason, Loss.Closed);
            }
        }

        bool Hear()
        {
            (quietMs, unheardMs) = (0, null);
            return !isClosed;
        }

        void Tick()
        {
            ticker = host.After(TickMs, Tick);
            AgeMs += TickMs;
            quietMs += TickMs;
            unheardMs += TickMs;
            stalledMs = Owner.IsWaiting ? stalledMs + TickMs : 0;
            if (stalledMs >= Math.Max(patienceMs * Math.Pow(2, Owner.Stalls), LeastWaitMs)) Lose("it answers no task", Loss.Stalled);
            else if (unheardMs >= Math.Max(silenceMs, LeastWaitMs)) Lose("it is silent", Loss.Silent);
            else if (unheardMs == null && quietMs >= (stalledMs >= PingWhenWaitingMs ? PingWhenWaitingMs : PingWhenIdleMs))
            {
                unheardMs = 0;
                Ping(null);
            }
        }

        void Lose(string reason, Loss how)
        {
            Close();
            Owner.Lost(reason, how);
        }
    }
}
