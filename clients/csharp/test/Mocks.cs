// Sockets that the test plays, and a clock that it moves.

using System;
using System.Collections.Generic;
using System.Linq;

namespace Unzoned.Tests
{
    sealed class MockSocket : ISocket
    {
        public readonly ISocketListener Listener;
        public readonly string Url;
        public readonly List<Value> Frames = new List<Value>();
        public bool IsClosed;

        public MockSocket(string url, ISocketListener listener) => (Url, Listener) = (url, listener);

        public void Send(Value frame) => Frames.Add(frame);

        public void Close() => IsClosed = true;

        public void Say(string json) => Listener.Received(Json.Parse(json.Replace('\'', '"')));
    }

    sealed class MockPlatform : IPlatform
    {
        public readonly List<MockSocket> Sockets = new List<MockSocket>();
        readonly List<Timer> timers = new List<Timer>();
        /// <summary>Time that no timer has noticed.</summary>
        public long StalledMs;
        long nowMs;

        public Func<TimeSpan> StartStopwatch()
        {
            long startMs = nowMs + StalledMs;
            return () => TimeSpan.FromMilliseconds(nowMs + StalledMs - startMs);
        }

        public IDisposable After(int ms, Action action)
        {
            Assert.True(ms >= 0, $"no timer can wait {ms} ms");
            timers.Add(new Timer { AtMs = nowMs + ms, Action = action });
            return timers[^1];
        }

        public ISocket Dial(string url, ISocketListener listener)
        {
            Sockets.Add(new MockSocket(url, listener));
            return Sockets[^1];
        }

        public void Advance(int ms)
        {
            nowMs += ms;
            timers.RemoveAll(timer => timer.Action == null);
            foreach (var timer in timers.Where(timer => timer.AtMs <= nowMs).OrderBy(timer => timer.AtMs).ToList()) timer.Action?.Invoke();
        }

        sealed class Timer : IDisposable
        {
            public long AtMs;
            public Action? Action;

            public void Dispose() => Action = null;
        }
    }
}
