// The objects that a client watches. A node forgets them with the connection, so each is asked for again.
//
// `changed` names only its key, so one of an earlier watch may still come when the key is watched again. A node answers
// `ping` in its turn, and so a `ping` between `unwatch` and `watch` puts a `pong` between their values.

using System;
using System.Collections.Generic;

namespace Unzoned
{
    internal sealed class Watches
    {
        /// <summary>A node may have no room for a fresh start, as for any new watch. For the older watchers' sake it is tried again.</summary>
        const int MaxRetries = 30, RetryMs = 1_000;

        readonly Host host;
        readonly Session session;
        readonly SortedDictionary<string, Watch> byKey = new SortedDictionary<string, Watch>(StringComparer.Ordinal);
        /// <summary>On the present connection.</summary>
        long pings, pongs;
        /// <summary>Since the last ping.</summary>
        bool hasUnwatched;

        public Watches(Host host, Session session) => (this.host, this.session) = (host, session);

        /// <summary><c>onEach</c> is called under the lock, for every value. The game's thread is told only of the latest.</summary>
        public IDisposable Add(string key, Action<Value> onValue, Action<RejectionException> onRefused, Action<Value>? onEach)
        {
            if (!byKey.TryGetValue(key, out var watch)) watch = new Watch(key);
            var watcher = new Watcher(this, watch, onValue, onRefused) { OnEach = onEach };
            watch.Newcomers.Add(watcher);
            if (byKey.TryAdd(key, watch)) Start(watch);
            else RestartOrStop(watch);
            return watcher;
        }

        public void Opened()
        {
            (pings, pongs, hasUnwatched) = (0, 0, false);
            foreach (var watch in byKey.Values)
            {
                foreach (var watcher in watch.Served) watcher.StartsAfter = 0;
                watch.Retry?.Cancel();
                Start(watch);
            }
        }

        /// <summary>A <c>changed</c>, or an error with a key.</summary>
        public void Received(Message message)
        {
            if (message.Key == null || !byKey.TryGetValue(message.Key, out var watch)) return;
            if (message.Type == "error" && message.Code == "too_many_watches" && watch.RetriesLeft > 0)
            {
                watch.RetriesLeft--;
                watch.Retry = host.After(RetryMs, () => Start(watch));
                return;
            }
            if (watch.StartsAfter <= pongs) (watch.StartsAfter, watch.RetriesLeft) = (null, 0);
            foreach (var watcher in watch.Served)
            {
                if (watcher.StartsAfter <= pongs) watcher.Show(message);
            }
            bool hasEnded = message.Type == "error" && watch.Served.RemoveAll(watcher => watcher.StartsAfter <= pongs) > 0;
            if (hasEnded && watch.Served.Count + watch.Newcomers.Count == 0) byKey.Remove(watch.Key);
            else RestartOrStop(watch);
        }

        void RestartOrStop(Watch watch)
        {
            if (watch.Served.Count > 0 && (watch.Newcomers.Count == 0 || watch.StartsAfter != null)) return;
            hasUnwatched = true;
            Send("unwatch", watch);
            watch.Retry?.Cancel();
            watch.RetriesLeft = watch.Served.Count > 0 ? MaxRetries : 0;
            if (watch.Newcomers.Count > 0) Start(watch);
            else byKey.Remove(watch.Key);
        }

        /// <summary>Fetches the newcomers' first value.</summary>
        void Start(Watch watch)
        {
            if (hasUnwatched)
            {
                hasUnwatched = false;
                pings++;
                session.Ping(() => pongs++);
            }
            Send("watch", watch);
            foreach (var watcher in watch.Newcomers) watcher.StartsAfter = pings;
            watch.Served.AddRange(watch.Newcomers);
            watch.Newcomers.Clear();
            watch.StartsAfter = pings;
        }

        void Send(string type, Watch watch) => session.Send(Protocol.Frame(type, 1).String("key").String(watch.Key).ToValue());

        sealed class Watch
        {
            public readonly string Key;
            public readonly List<Watcher> Served = new List<Watcher>();
            /// <summary>
            /// They need the watch to start afresh, which shows the others nothing for a while. So they wait until its last start
            /// has shown something, or a stream of them would starve all.
            /// </summary>
            public readonly List<Watcher> Newcomers = new List<Watcher>();
            /// <summary>Until then, how many pongs come before that.</summary>
            public long? StartsAfter;
            public int RetriesLeft;
            public Alarm? Retry;

            public Watch(string key) => Key = key;
        }

        sealed class Watcher : IDisposable
        {
            /// <summary>How many pongs must have come before anything is new enough for it.</summary>
            public long StartsAfter;
            public Action<Value>? OnEach;
            readonly Watches all;
            readonly Watch watch;
            readonly Action<Value> onValue;
            readonly Action<RejectionException> onRefused;
            /// <summary>What the game's thread has yet to take. Only the latest is kept, so a paused game piles nothing up.</summary>
            Value? untold;
            volatile bool isStopped;

            public Watcher(Watches all, Watch watch, Action<Value> onValue, Action<RejectionException> onRefused) =>
                (this.all, this.watch, this.onValue, this.onRefused) = (all, watch, onValue, onRefused);

            public void Show(Message message)
            {
                if (message.Type == "error")
                {
                    all.host.Tell(() =>
                    {
                        if (!isStopped) onRefused(new RejectionException(message.Code, message.Text));
                    });
                    return;
                }
                OnEach?.Invoke(message.Payload);
                if (untold == null) all.host.Tell(TellValue);
                untold = message.Payload;
            }

            public void Dispose()
            {
                isStopped = true;
                lock (all.host.Gate)
                {
                    if (watch.Served.Remove(this) || watch.Newcomers.Remove(this)) all.RestartOrStop(watch);
                }
            }

            void TellValue()
            {
                Value value;
                lock (all.host.Gate) (value, untold) = (untold!.Value, null);
                if (!isStopped) onValue(value);
            }
        }
    }
}
