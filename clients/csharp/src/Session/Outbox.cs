// A session's tasks: numbering, resending, heeding `busy`, and giving up those that are no longer wanted.
//
// A task takes its number when it is first sent. Until then it can simply be dropped.

using System;
using System.Collections.Generic;

namespace Unzoned
{
    internal sealed class Outbox
    {
        /// <summary>How many tasks are sent at first after <c>busy</c>, and after a resume.</summary>
        const ulong WindowAfterBusy = 1, WindowAfterResume = 32;

        /// <summary>Every task up to this one has been answered.</summary>
        public ulong Ack;
        readonly Host host;
        readonly Action<Value> send;
        readonly Action onExpired;
        /// <summary>The tasks from <c>Ack + 1</c> on, by their numbers.</summary>
        readonly Dictionary<ulong, Call> sent = new Dictionary<ulong, Call>();
        readonly LinkedList<Call> unsent = new LinkedList<Call>();
        readonly Dictionary<string, Call> unsentBySlot = new Dictionary<string, Call>();
        /// <summary>The next task to send on this connection, and how far beyond <c>Ack</c> that may go.</summary>
        ulong next = 1, window;
        /// <summary>Answers since the window last grew. After <c>busy</c> it grows by one for each windowful, and not for each answer.</summary>
        ulong? answersSinceGrowth;
        Alarm? pause;
        /// <summary>Pauses since the last answer.</summary>
        int pauses;
        /// <summary>Tasks are being sent behind a resume that has not been answered.</summary>
        bool isEarly;

        public Outbox(Host host, Action<Value> send, Action onExpired) => (this.host, this.send, this.onExpired) = (host, send, onExpired);

        public int Unanswered => sent.Count + unsent.Count;

        public ulong LastSent => Ack + (ulong)sent.Count;

        public void Submit(Call call)
        {
            if (Unanswered >= host.Options.MaxBacklog)
                throw new RejectionException("backlog", $"{Unanswered} tasks are unanswered: wait for some of them");
            if (call.Slot != null)
            {
                if (unsentBySlot.TryGetValue(call.Slot, out var older))
                    Dequeue(older).Finish(new RejectionException("replaced", "a newer task took its slot before it was sent"));
                unsentBySlot[call.Slot] = call;
            }
            call.Place = unsent.AddLast(call);
            // However short its time, it has this one chance.
            Flush();
            if (call.TimeToLive is TimeSpan time)
                (call.Age, call.Expiry) = (host.Platform.StartStopwatch(), host.After(time.TotalMilliseconds, () => Expire(call)));
        }

        /// <summary>Starts again from the first unanswered task. One that has finished is sent like the others, since that fetches its answer.</summary>
        public void Restart(bool isResume, bool isEarly = false)
        {
            Disconnected();
            (this.isEarly, next, window) = (isEarly, Ack + 1, isResume ? WindowAfterResume : Protocol.MaxUnacknowledged);
            Flush();
        }

        /// <summary>The resume that tasks were sent behind has been answered.</summary>
        public void Resumed()
        {
            isEarly = false;
            Flush();
        }

        public void Disconnected()
        {
            pause?.Cancel();
            (pause, answersSinceGrowth, window, pauses) = (null, null, 0, 0);
        }

        /// <summary>Returns whether this let any task finish.</summary>
        public bool Answered(Message answer)
        {
            if (!sent.TryGetValue(answer.Seq, out var call)) return false;
            call.Answer = answer;
            ulong before = Ack;
            while (sent.TryGetValue(Ack + 1, out call) && call.Answer != null)
            {
                sent.Remove(++Ack);
                call.Finish(null);
                pauses = 0;
                if (answersSinceGrowth is ulong answers) answersSinceGrowth = (answers + 1) % window;
                if ((answersSinceGrowth ?? 0) == 0) window = Math.Min(Protocol.MaxUnacknowledged, window + 1);
            }
            Flush();
            return Ack > before;
        }

        public void Busy(Message busy)
        {
            if (busy.Seq <= Ack || busy.Seq >= next) return;
            (next, window, answersSinceGrowth) = (busy.Seq, WindowAfterBusy, 0);
            // A node that asks for a long pause has done the backing off already.
            ulong backedOffMs = Math.Min(busy.RetryAfterMs, 50) << Math.Min(pauses, 3);
            pause ??= host.After(Math.Max(Math.Min(busy.RetryAfterMs, 60_000), backedOffMs) * (1 + host.Random.NextDouble() / 2), () =>
            {
                pause = null;
                pauses++;
                int before = Unanswered;
                Flush();
                if (Unanswered < before) onExpired();
            });
        }

        public void End(SessionException error)
        {
            Disconnected();
            for (ulong seq = Ack + 1; sent.Remove(seq, out var call); seq++) call.Finish(error);
            while (unsent.First != null) Dequeue(unsent.First.Value).Finish(error);
        }

        void Expire(Call call)
        {
            call.IsExpired = true;
            if (call.Place == null) return;
            Dequeue(call).Finish(call.Expired());
            onExpired();
        }

        Call Dequeue(Call call)
        {
            unsent.Remove(call.Place!);
            call.Place = null;
            if (call.Slot != null) unsentBySlot.Remove(call.Slot);
            return call;
        }

        /// <summary>Gives up those before it whose time has run out.</summary>
        Call? OldestUnsent()
        {
            while (unsent.First?.Value.CheckClock() is { IsExpired: true } late) Dequeue(late).Finish(late.Expired());
            return unsent.First?.Value;
        }

        void Flush()
        {
            if (pause != null) return;
            for (next = Math.Max(next, Ack + 1); next <= Ack + window; next++)
            {
                var call = next <= LastSent ? sent[next].CheckClock() : OldestUnsent();
                // A large one would get `busy` behind a resume, which costs more than waiting.
                if (call == null || (isEarly && !call.MayGoEarly)) return;
                if (call.Place != null) sent[next] = Dequeue(call);
                send(call.Frame(next, Ack));
            }
        }
    }
}
