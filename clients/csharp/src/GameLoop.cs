// The game's thread, for a program whose engine does not provide a SynchronizationContext.

using System;
using System.Collections.Generic;
using System.Runtime.CompilerServices;
using System.Threading;

namespace Unzoned
{
    /// <summary>Give this as <see cref="Options.Context"/>, and call <see cref="Poll"/> once a frame. Unity and Godot do not need it.</summary>
    public sealed class GameLoop : SynchronizationContext
    {
        readonly Queue<(SendOrPostCallback Run, object? State)> posted = new Queue<(SendOrPostCallback, object?)>();
        /// <summary>While this thread completes a task: for which loop, and what that has posted to it.</summary>
        [ThreadStatic] static (GameLoop? Loop, Action? Posted) completing;
        /// <summary>The threads that have polled. Not their ids, which new threads get when they have ended.</summary>
        readonly ConditionalWeakTable<Thread, object> pollers = new ConditionalWeakTable<Thread, object>();
        int pollerCount;

        internal static (Thread Thread, bool IsPooled) ThisThread => (Thread.CurrentThread, Thread.CurrentThread.IsThreadPoolThread);

        /// <inheritdoc/>
        public override void Post(SendOrPostCallback callback, object? state)
        {
            if (completing.Loop == this && Current == null)
            {
                completing.Posted += () => callback(state);
                return;
            }
            lock (posted)
            {
                posted.Enqueue((callback, state));
                Monitor.Pulse(posted);
            }
        }

        /// <summary>Runs the callbacks that are due, on this thread. If there are none, it first waits up to this long for one.</summary>
        /// <returns>Whether there were any.</returns>
        public bool Poll(TimeSpan wait = default)
        {
            int due;
            lock (posted)
            {
                if (posted.Count == 0 && wait != TimeSpan.Zero) Monitor.Wait(posted, wait);
                due = posted.Count;
                if (!pollers.TryGetValue(Thread.CurrentThread, out _))
                {
                    pollers.Add(Thread.CurrentThread, new object());
                    pollerCount++;
                }
            }
            var before = Current;
            SetSynchronizationContext(this);
            try
            {
                for (int left = due; left > 0 && Take(out var next); left--) next.Run(next.State);
            }
            finally
            {
                SetSynchronizationContext(before);
            }
            return due > 0;
        }

        /// <summary>During a poll: whether the game may have run on that thread. One that moves about the pool may have run on any of its threads.</summary>
        internal bool IsGames((Thread Thread, bool IsPooled) caller)
        {
            lock (posted) return pollers.TryGetValue(caller.Thread, out _) || caller.IsPooled && ThisThread.IsPooled && pollerCount > 1;
        }

        /// <summary>
        /// Completes a task so that all who await it go on at once, on this thread. An <c>await</c> that began outside a poll has no
        /// context, and .NET sends it to the thread pool if the completing thread has one. To leave the loop installed between polls
        /// would hang a game that awaits its next frame.
        /// </summary>
        internal void CompleteHere(Action complete)
        {
            var (context, outer) = (Current, completing);
            Action? awaiters;
            completing = (this, null);
            SetSynchronizationContext(null);
            try
            {
                complete();
            }
            finally
            {
                (awaiters, completing) = (completing.Posted, outer);
                SetSynchronizationContext(context);
            }
            awaiters?.Invoke();
        }

        bool Take(out (SendOrPostCallback Run, object? State) next)
        {
            lock (posted) return posted.TryDequeue(out next);
        }
    }
}
