// A session's threads and time.
//
// Sockets and timers run on the thread pool, and change the session while they hold its one lock. So it recovers from a
// lost node while the game is loading a scene. The game's code never runs under that lock: it is queued here, and runs in
// order on the game's thread.

using System;
using System.Collections.Generic;
using System.Runtime.ExceptionServices;
using System.Threading;

namespace Unzoned
{
    /// <summary>The world outside, which a test replaces.</summary>
    internal interface IPlatform
    {
        IDisposable After(int ms, Action action);

        /// <summary>Returns what tells the time since, which counts a sleep of the machine.</summary>
        Func<TimeSpan> StartStopwatch();

        /// <summary>The listener is not called before this returns.</summary>
        ISocket Dial(string url, ISocketListener listener);
    }

    /// <summary>Something that is to happen later, under the lock.</summary>
    internal sealed class Alarm
    {
        public IDisposable? Timer;

        public void Cancel()
        {
            Timer?.Dispose();
            Timer = null;
        }
    }

    internal sealed class Host
    {
        public readonly object Gate = new object();
        public readonly Options Options;
        public readonly IPlatform Platform;
        /// <summary>Seeded, since Mono's default is the time, which a crowd of bots would share.</summary>
        public readonly Random Random = new Random(Guid.NewGuid().GetHashCode());
        List<Action> callbacks = new List<Action>();
        bool isScheduled;

        public Host(Options options, IPlatform platform) => (Options, Platform) = (options, platform);

        /// <summary>Call it under the lock. A wait that no timer can hold, over 24 days, is cut to that.</summary>
        public Alarm After(double ms, Action action)
        {
            var alarm = new Alarm();
            alarm.Timer = Platform.After((int)Math.Min(Math.Ceiling(ms), int.MaxValue), () =>
            {
                lock (Gate)
                {
                    if (alarm.Timer == null) return;
                    alarm.Cancel();
                    action();
                }
            });
            return alarm;
        }

        /// <summary>Queues code for the game's thread. Call it under the lock.</summary>
        public void Tell(Action callback)
        {
            callbacks.Add(callback);
            if (!isScheduled) Schedule();
        }

        void Schedule()
        {
            isScheduled = true;
            if (Options.Context == null) ThreadPool.QueueUserWorkItem(RunCallbacks);
            else Options.Context.Post(RunCallbacks, null);
        }

        /// <summary>Only those that are due, so that a busy connection cannot hold up a frame for ever.</summary>
        void RunCallbacks(object? _)
        {
            List<Action> due;
            lock (Gate) (due, callbacks) = (callbacks, new List<Action>());
            foreach (var callback in due) Guard(callback, Options.OnError);
            lock (Gate)
            {
                if (callbacks.Count > 0) Schedule();
                else isScheduled = false;
            }
        }

        void Guard(Action callback, Action<Exception>? onError)
        {
            try
            {
                callback();
            }
            catch (Exception error)
            {
                if (onError != null) Guard(() => onError(error), null);
                else if (Options.Context == null) Console.Error.WriteLine(error);
                else Options.Context.Post(_ => ExceptionDispatchInfo.Capture(error).Throw(), null);
            }
        }
    }
}
