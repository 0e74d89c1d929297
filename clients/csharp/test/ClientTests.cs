// What is this client's own: the game's thread, its options, and its sockets.

using System;
using System.Collections.Generic;
using System.Linq;
using System.Net;
using System.Net.Sockets;
using System.Threading;
using System.Threading.Tasks;
using Sampler;

namespace Unzoned.Tests
{
    sealed class ClientTests
    {
        readonly MockPlatform platform = new MockPlatform();
        /// <summary>Nothing runs on it until the test says so, as in a game that is loading a scene.</summary>
        readonly GameLoop loop = new GameLoop();
        readonly List<string> seen = new List<string>();
        readonly ThreadLocal<bool> isInFrame = new ThreadLocal<bool>();
        readonly Client client;

        ClientTests(int maxBacklog = 65_536, Func<Task<string>>? getToken = null)
        {
            var options = new Options
            {
                Urls = new[] { "ws://a", "ws://b" }, Token = getToken == null ? "t" : null, GetToken = getToken,
                Context = loop, OnError = error => seen.Add(error.GetType().Name),
                MaxBacklog = maxBacklog, OpenTimeout = Timeout.InfiniteTimeSpan, Silence = TimeSpan.MaxValue,
            };
            var connecting = Client.Connect(options, platform);
            loop.Poll();
            Accept();
            loop.Poll();
            client = connecting.Result;
        }

        MockSocket Node => platform.Sockets[^1];

        void Accept()
        {
            Node.Listener.Opened();
            Node.Say("{'type': 'opened', 'session': 's', 'next': 1}");
        }

        void Pass(int ms)
        {
            for (; ms > 0; ms -= 10) platform.Advance(10);
        }

        /// <summary>Answers these tasks, and polls.</summary>
        void Frame(params int[] answered)
        {
            foreach (int seq in answered) Node.Say($"{{'type': 'committed', 'seq': {seq}, 'reply': 0}}");
            isInFrame.Value = true;
            loop.Poll();
            isInFrame.Value = false;
        }

        async Task<bool> GoesOnInFrame(Task task)
        {
            await task;
            return isInFrame.Value;
        }

        static void OnNewThread(Action action)
        {
            var thread = new Thread(() => action());
            thread.Start();
            thread.Join();
        }

        static string Refusal(Task call) => ((RejectionException)call.Exception!.InnerException!).Code;

        public static Suite All() => new Suite
        {
            { "a session recovers while the game's thread is busy, and tells it only when asked", () =>
            {
                var it = new ClientTests();
                var reply = it.client.Call("go");
                it.Node.Listener.Closed("lost");
                it.platform.Advance(20);
                it.Accept();
                it.Node.Say("{'type': 'committed', 'seq': 1, 'reply': 5}");
                Assert.Equal((it.Node.Url, reply.IsCompleted, it.client.Unanswered), ("ws://b", false, 0));
                it.loop.Poll();
                Assert.Equal((int)reply.Result, 5);
            } },
            { "a session recovers with its last token while the game's thread is busy, unless that is refused", () =>
            {
                int asks = 0;
                var it = new ClientTests(getToken: () => Task.FromResult($"t{++asks}"));
                it.Node.Listener.Closed("lost");
                it.Pass(1_000);
                Assert.Equal(it.platform.Sockets.Count, 2);
                it.Node.Listener.Opened();
                Assert.Equal((string?)it.Node.Frames[0]["token"], "t1");
                it.Node.Say("{'type': 'error', 'code': 'bad_token'}");
                it.Pass(5_000);
                Assert.Equal(it.platform.Sockets.Count, 2);
                it.loop.Poll();
                it.Accept();
                Assert.Equal(((string?)it.Node.Frames[0]["token"], asks, it.client.Status.State), ("t2", 2, State.Connected));
            } },
            { "awaits go on in order on the thread that polls, whether or not they began inside a poll", () => Task.Run(() =>
            {
                var (it, thread) = (new ClientTests(), Thread.CurrentThread);
                async Task Note(int n, Task task)
                {
                    await task;
                    if (Thread.CurrentThread == thread) it.seen.Add($"{n}");
                }
                _ = Note(1, it.client.Call("go"));
                it.loop.Post(state => _ = Note(2, it.client.Call("go")), null);
                it.loop.Poll();
                _ = Note(3, it.client.Call("go"));
                _ = Note(4, it.client.LogOut());
                foreach (int n in new[] { 1, 2, 3 }) it.Node.Say($"{{'type': 'committed', 'seq': {n}, 'reply': 0}}");
                it.Node.Say("{'type': 'logged_out'}");
                it.loop.Poll();
                Assert.Same(it.seen, new[] { "1", "2", "3", "4" });
                Assert.Equal(SynchronizationContext.Current, null);
            }) },
            { "awaits go on inside a poll though the loop has moved to another thread, as an async one does", async () =>
            {
                var (it, isPolling) = (new ClientTests(), new ThreadLocal<bool>());
                async Task<bool> GoesOnInside()
                {
                    await it.client.Call("go");
                    return isPolling.Value;
                }
                Task<bool> first = null!, second = null!;
                var main = new Thread(() =>
                {
                    first = GoesOnInside();
                    it.loop.Poll();
                });
                main.Start();
                main.Join();
                await Task.Run(() =>
                {
                    second = GoesOnInside();
                    foreach (int n in new[] { 1, 2 }) it.Node.Say($"{{'type': 'committed', 'seq': {n}, 'reply': 0}}");
                    var polled = new ManualResetEventSlim();
                    ThreadPool.QueueUserWorkItem(state =>
                    {
                        isPolling.Value = true;
                        it.loop.Poll();
                        isPolling.Value = false;
                        polled.Set();
                    });
                    polled.Wait();
                });
                Assert.Equal((await first, await second), (true, true));
            } },
            { "awaits go on inside a poll though the frames run on two threads of the game's own", async () =>
            {
                var (it, isPolling) = (new ClientTests(), new ThreadLocal<bool>());
                async Task<bool> EndsInside(Task call)
                {
                    await call.ConfigureAwait(false);
                    return isPolling.Value;
                }
                var isInside = EndsInside(it.client.Call("go"));
                it.loop.Poll();
                it.Node.Say("{'type': 'committed', 'seq': 1, 'reply': 0}");
                var next = new Thread(() =>
                {
                    isPolling.Value = true;
                    it.loop.Poll();
                });
                next.Start();
                next.Join();
                Assert.Equal(await isInside, true);
            } },
            { "awaits go on inside a poll though one thread of the game's calls while others poll", async () =>
            {
                var awaits = new List<Task<bool>>();
                OnNewThread(() =>
                {
                    var it = new ClientTests();
                    OnNewThread(() => it.Frame());
                    awaits.AddRange(new Task[] { it.client.Call("go"), it.client.Ended }.Select(it.GoesOnInFrame));
                    OnNewThread(() => it.Frame(answered: 1));
                    it.client.Dispose();
                    it.Frame();
                });
                Assert.Same(await Task.WhenAll(awaits), new[] { true, true });
            } },
            { "a worker that gets the id of a thread that has polled is still a worker", async () =>
            {
                var (it, awaits) = (new ClientTests(), new List<Task<bool>>());
                for (int n = 0; n < 20; n++) OnNewThread(() => it.Frame());
                for (int n = 0; n < 20; n++)
                {
                    GC.Collect();
                    GC.WaitForPendingFinalizers();
                    OnNewThread(() => awaits.Add(it.GoesOnInFrame(it.client.Call("go"))));
                }
                it.Frame(Enumerable.Range(1, 20).ToArray());
                Assert.Same(await Task.WhenAll(awaits), new bool[20]);
            } },
            { "known_bug_a_thread_that_has_handed_the_loop_over_is_still_the_games", async () =>
            {
                Task<bool> isInside = null!;
                OnNewThread(() =>
                {
                    var it = new ClientTests();
                    OnNewThread(() => it.Frame());
                    isInside = it.GoesOnInFrame(it.client.Call("go"));
                    OnNewThread(() => it.Frame(answered: 1));
                });
                Assert.Equal(await isInside, true);
            } },
            { "known_bug_a_workers_await_of_the_end_goes_on_inside_a_poll", async () =>
            {
                var it = new ClientTests();
                Task<bool> isInside = null!;
                OnNewThread(() => isInside = it.GoesOnInFrame(it.client.Ended));
                it.client.Dispose();
                it.Frame();
                Assert.Equal(await isInside, true);
            } },
            { "known_bug_a_worker_on_the_pool_is_taken_for_a_loop_that_awaits", async () =>
            {
                var it = new ClientTests();
                var isInside = await Task.Run<Task<bool>>(() => it.GoesOnInFrame(it.client.Call("go")));
                await Task.Run(() => it.Frame(answered: 1));
                Assert.Equal(await isInside, true);
            } },
            { "known_bug_a_loops_call_is_a_workers_if_the_loop_leaves_that_thread_without_a_poll", async () =>
            {
                var it = new ClientTests();
                Task<bool> loop = null!;
                OnNewThread(() => loop = Loop());
                Assert.Equal(await loop, false);

                async Task<bool> Loop()
                {
                    var isInside = it.GoesOnInFrame(it.client.Call("go"));
                    await Task.Yield();
                    it.Frame(answered: 1);
                    return await isInside;
                }
            } },
            { "the game's awaits of a logout and of the end go on inside a poll, and a worker's of a logout does not", async () =>
            {
                var awaits = new List<Task<bool>>();
                OnNewThread(() =>
                {
                    var it = new ClientTests();
                    awaits.AddRange(new[] { it.client.Ended, it.client.LogOut() }.Select(it.GoesOnInFrame));
                    OnNewThread(() => awaits.Add(it.GoesOnInFrame(it.client.LogOut())));
                    it.Node.Say("{'type': 'logged_out'}");
                    it.Frame();
                });
                Assert.Same(await Task.WhenAll(awaits), new[] { true, true, false });
            } },
            { "a loop that awaits twice in a frame's own method keeps its awaits", () =>
            {
                var it = new ClientTests();
                return Task.Run(async () =>
                {
                    for (int seq = 1; seq <= 200; seq++) Assert.Equal(await Play(seq), true);
                });

                async Task<bool> Play(int seq)
                {
                    await Task.Yield();
                    var isInside = it.GoesOnInFrame(it.client.Call("go"));
                    await Task.Yield();
                    it.Frame(seq);
                    return await isInside;
                }
            } },
            { "a loop with a new thread for each frame keeps the awaits from before and after its poll", async () =>
            {
                var (it, awaits) = (new ClientTests(), new List<Task<bool>>());
                OnNewThread(() =>
                {
                    awaits.Add(it.GoesOnInFrame(it.client.Call("go")));
                    it.Frame();
                    awaits.Add(it.GoesOnInFrame(it.client.Call("go")));
                });
                foreach (int n in new[] { 1, 2 }) OnNewThread(() => it.Frame(n));
                Assert.Same(await Task.WhenAll(awaits), new[] { true, true });
            } },
            { "a number that its float cannot hold is of the wrong type", () =>
            {
                static (float, double) Read(Value narrow, Value wide) =>
                    Value.Map(("floats", new Writer().Array(2).Value(narrow).Value(wide).ToValue())).Read().ReadEverything().Floats;
                Assert.Equal(Read(0.5, 1UL << 63), (0.5f, 9223372036854775808.0));
                Assert.Equal(Read(double.NaN, long.MinValue), (float.NaN, -9223372036854775808.0));
                Assert.Equal(Read(double.PositiveInfinity, 0.1), (float.PositiveInfinity, 0.1));
                foreach (var narrow in new Value[] { 1000000031.0, 1000000031, 1e39, 0.1 }) Assert.Throws<FormatException>(() => Read(narrow, 0));
                foreach (var wide in new Value[] { ulong.MaxValue, (1L << 53) + 1, long.MinValue + 1 }) Assert.Throws<FormatException>(() => Read(0, wide));
            } },
            { "a busy game gets only a watch's latest value, and none after it has stopped the watch", () =>
            {
                var it = new ClientTests();
                it.client.Watch("ship", "1", value => it.seen.Add($"{value}"));
                var stopped = it.client.Watch("ship", "2", value => it.seen.Add("stopped"));
                foreach (int n in new[] { 1, 2, 3 }) it.Node.Say($"{{'type': 'changed', 'key': 'ship/1', 'value': {n}}}");
                it.Node.Say("{'type': 'changed', 'key': 'ship/2', 'value': 1}");
                stopped.Dispose();
                it.loop.Poll();
                Assert.Same(it.seen, new[] { "3" });
            } },
            { "cursors count only what the game has been told", () =>
            {
                var it = new ClientTests();
                it.client.Listen(delivery => it.client.Dispose(), new Cursors { Inbox = 4 });
                foreach (int n in new[] { 5, 6 }) it.Node.Say($"{{'type': 'message', 'number': {n}, 'body': 0}}");
                Assert.Equal(it.client.Cursors!.Inbox, 4UL);
                it.loop.Poll();
                Assert.Equal(it.client.Cursors!.Inbox, 5UL);
            } },
            { "a callback that throws, a value of the wrong type and a refusal are reported, and the session goes on", () =>
            {
                var it = new ClientTests();
                var game = new GameClient(it.client);
                game.Watch.Tally(1, _ => throw new InvalidOperationException());
                game.Watch.Tally(2, _ => it.seen.Add("misread"));
                game.Watch.Tally(3, _ => { });
                var (wrong, right) = (game.Tasks.Count(), game.Tasks.Count());
                it.Node.Say("{'type': 'changed', 'key': 'tally/1', 'value': null}");
                it.Node.Say("{'type': 'changed', 'key': 'tally/2', 'value': 'text'}");
                it.Node.Say("{'type': 'error', 'key': 'tally/3', 'code': 'forbidden'}");
                it.Node.Say("{'type': 'committed', 'seq': 1, 'reply': 'text'}");
                it.Node.Say("{'type': 'committed', 'seq': 2, 'reply': 2}");
                it.loop.Poll();
                Assert.Same(it.seen, new[] { "InvalidOperationException", "WrongTypeException", "RejectionException" });
                Assert.Equal((wrong.Exception!.InnerException is WrongTypeException, right.Result), (true, 2UL));
            } },
            { "a task that no node could read is rejected, and takes no number", () =>
            {
                var it = new ClientTests();
                var (tasks, loop) = (new GameClient(it.client).Tasks, Samples.Everything());
                loop.Tree!.List_.Add(loop.Tree);
                Task[] unreadable =
                {
                    tasks.Say(null!), tasks.Say("🐙"[1..]), tasks.Echo(loop), tasks.Count(new CallOptions { Id = "" }), it.client.Call("go", 5),
                    tasks.Count(new CallOptions { TimeToLive = TimeSpan.MinValue }), it.client.Call(new string('x', 129)),
                    it.client.Call("go", w => w.Map(2).String("one").Nil(), r => 0),
                    it.client.Call("go", Value.Map(("deep", Json.Parse(new string('[', 32) + new string(']', 32))))),
                };
                Assert.Same(unreadable.Select(Refusal), unreadable.Select(_ => "bad_arguments"));
                Assert.Equal(Refusal(tasks.Say(new string('x', 300_000))), "too_large");
                tasks.Count(new CallOptions { TimeToLive = TimeSpan.MaxValue });
                Assert.Equal((int)it.Node.Frames[^1]["seq"], 1);
            } },
            { "it keeps within the window, and refuses tasks beyond its backlog", () =>
            {
                var it = new ClientTests(maxBacklog: 1_500);
                var calls = Enumerable.Range(0, 1_501).Select(_ => it.client.Call("go")).ToList();
                Assert.Equal(((int)it.Node.Frames[^1]["seq"], Refusal(calls[^1])), (1_024, "backlog"));
            } },
            { "an option that makes no sense is refused", () =>
            {
                Action<Options>[] mistakes =
                {
                    it => it.Urls = new string[0], it => it.Urls = new[] { "localhost:7001" }, it => it.MovesTo = new[] { "http://a" },
                    it => it.Token = null, it => it.Token = new string('x', 9_000), it => it.Silence = TimeSpan.MinValue, it => it.MaxBacklog = 0,
                };
                foreach (var mistake in mistakes)
                {
                    var options = new Options { Urls = new[] { "ws://a" }, Token = "t" };
                    mistake(options);
                    Assert.Throws<ArgumentException>(() => Client.Connect(options, new MockPlatform()));
                }
            } },
            { "an address that is silent, or refuses, does not hide one that works", async () =>
            {
                var sockets = Enumerable.Range(0, 4).Select(_ => new Socket(AddressFamily.InterNetwork, SocketType.Stream, ProtocolType.Tcp)).ToList();
                sockets.ForEach(socket => socket.Bind(new IPEndPoint(IPAddress.Loopback, 0)));
                var (silent, working, filler) = (sockets[0], sockets[2], sockets[3]);
                // Linux drops each new connection's first packet while the listener's queue is full.
                silent.Listen(0);
                filler.Connect(silent.LocalEndPoint);
                working.Listen(1);
                using var connected = await Dialer.ConnectToAny(sockets.Take(3).Select(it => (IPEndPoint)it.LocalEndPoint), CancellationToken.None);
                Assert.Equal(connected.RemoteEndPoint, working.LocalEndPoint);
                sockets.ForEach(socket => socket.Dispose());
            } },
        };
    }
}
