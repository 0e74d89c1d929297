// The client on a real cluster. A tally counts the tasks that took effect, so a loss, a repeat or a reordering shows in the replies.

using System;
using System.Collections.Generic;
using System.Linq;
using System.Threading;
using System.Threading.Tasks;
using Sampler;

namespace Unzoned.Tests
{
    static class ClusterTests
    {
        static IEnumerable<ulong> UpTo(int last) => Enumerable.Range(1, last).Select(n => (ulong)n);

        public static Suite All(Cluster cluster) => new Suite
        {
            { "every form of type comes back from the game as it was sent", async () =>
            {
                using var client = await Client.Connect(cluster.For("types"));
                var (tasks, sent) = (new GameClient(client).Tasks, Samples.Everything());
                var back = await tasks.Echo(sent);
                Assert.Equal(Json.Show(new Writer().Write(back).ToValue()), Json.Show(new Writer().Write(sent).ToValue()));
                Assert.Equal((back.Luck, back.Note, back.Tally, back.Large.Item4), (7U, null, "7", ulong.MaxValue));
                var (options, colour, _, name) = await tasks.Dispose(new Sampler.Value(), "x", @class: Colour.Red);
                Assert.Equal((options, colour, name.Name), (0U, Colour.Red, "x"));
                var address = new byte[] { 10, 0, 0, 200 };
                Assert.Same((await tasks.Trace(address)).Item1, address);
                var numbers = Enumerable.Range(0, 50_000).Select(n => (uint)n << 15).ToList();
                Assert.Same(await tasks.Repeat(numbers), numbers);
                Assert.Equal((await Assert.Fails<RejectionException>(tasks.Refuse())).Code, "rejected");
            } },
            { "a field that is not set has the game's default, though replies have the same class", async () =>
            {
                using var client = await Client.Connect(cluster.For("rigger"));
                var (tasks, fresh) = (new GameClient(client).Tasks, new Rigging());
                var (back, isUsual) = await tasks.Rig(fresh);
                Assert.True(isUsual, "the handler found other values");
                Assert.Equal((fresh.Flag, fresh.Sails[1].Item1, back.Reach), (Colour.SeaGreen, "jib", double.PositiveInfinity));
                Assert.Throws<InvalidOperationException>(() => _ = fresh.Reach);
                (back, isUsual) = await tasks.Rig(new Rigging { Spares = { 4 }, Sails = { ("top", null) }, Reach = 0 });
                Assert.Equal((isUsual, back.Spares[0], back.Sails.Count, back.Reach), (false, 4u, 3, 0.0));
            } },
            { "an option with a default can be left out, set to null, or given", async () =>
            {
                using var client = await Client.Connect(cluster.For("seller"));
                var tasks = new GameClient(client).Tasks;
                Assert.Equal(await tasks.Sell(new Offer()), "Some(100) Some(1) Some(100)");
                Assert.Equal(await tasks.Sell(new Offer { Price = 5, Colours = new() }, floor: 6), "Some(5) Some(0) Some(6)");
                Assert.Equal(await tasks.Sell(new Offer { Price = null, Colours = null }, floor: null), "None None None");
            } },
            { "null is sent for an option whose default the schema does not have", async () =>
            {
                using var client = await Client.Connect(cluster.For("seller"));
                var tasks = new GameClient(client).Tasks;
                var (terms, areSet) = await tasks.Agree(new());
                Assert.Same(areSet, new[] { true, true, true });
                Assert.Equal(terms.Told, 100u);
                Assert.Same((await tasks.Agree(new() { Terse = null, Range = null, Host = null })).Item2, new[] { false, false, false });
            } },
            { "a default that a reply skips is read, and so is null", async () =>
            {
                using var client = await Client.Connect(cluster.For("seller"));
                var tasks = new GameClient(client).Tasks;
                var (terms, _) = await tasks.Agree(new());
                Assert.Equal(terms.Terse, 100u);
                Assert.Same(terms.Colours!, new[] { Colour.Red });
                Assert.Equal($"{terms.Delivery?.Days} {terms.Delivery?.Fee}", "-3 100");
                (terms, _) = await tasks.Agree(new() { Terse = null, Colours = null, Delivery = null });
                Assert.Equal(terms.Terse == null && terms.Colours == null && terms.Delivery == null, true);
            } },
            { "a skipped default is read as if it had been sent, whatever JSON would make of it", async () =>
            {
                using var client = await Client.Connect(cluster.For("seller"));
                var tasks = new GameClient(client).Tasks;
                Assert.Equal((await tasks.Agree(new())).Item1.Depot.ToString(), "{\"V4\":[127,0,0,1]}");
                var (harbour, pilot) = await tasks.Moor();
                Assert.Same(harbour.Berths![9], new byte[] { 127, 0, 0, 1 });
                Assert.Equal(harbour.Lookalikes!["7"], "127.0.0.1");
                Assert.Equal(harbour.Wealth?.Kind, ValueKind.Bytes);
                Assert.Equal($"{harbour.Wealth} {harbour.Office}", $"{pilot.Wealth} {pilot.Office}");
                Assert.Equal(harbour.Depth, float.NegativeInfinity);
                Assert.Same(harbour.Gate!, new byte[] { 127, 0, 0, 1 });
                Assert.Equal(harbour.Motto, "AHOY");
                Assert.Same(harbour.Tides!, new[] { 2, 1 });
            } },
            { "a socket's address in a struct is read, and can be sent back", async () =>
            {
                using var client = await Client.Connect(cluster.For("seller"));
                var tasks = new GameClient(client).Tasks;
                var (_, pilot) = await tasks.Moor((await tasks.Moor()).Item2);
                Assert.Equal($"{pilot.Office}", "{\"V4\":[[127,0,0,1],80]}");
            } },
            { "a skipped default that the schema does not have is not set, and a type's own default is read", async () =>
            {
                using var client = await Client.Connect(cluster.For("seller"));
                var tasks = new GameClient(client).Tasks;
                var (charter, hold, _) = await tasks.Charter();
                Assert.Equal($"{charter.Fee.IsSet} {charter.Luck.IsSet} {hold.Crates} {hold.Labels?.Count}", "False False 0 0");
                Assert.Throws<InvalidOperationException>(() => _ = charter.Luck.Value);
                Assert.Equal($"{charter.Office}", "{\"V4\":[[127,0,0,1],80]}");
                Assert.Equal((await tasks.Charter(charter)).Item3, 100u);
                charter.Fee = null;
                var (again, _, fee) = await tasks.Charter(charter);
                Assert.Equal(again.Fee.IsSet && again.Fee.Value == null && fee == null, true);
            } },
            { "a live query is sent its arguments as they are, and follows what it has read", async () =>
            {
                using var client = await Client.Connect(cluster.For("live"));
                var (game, shown, text) = (new GameClient(client), new TaskCompletionSource<string>(), "a/\"b\"\n\\é");
                using var watch = game.Watch.LiveLabel("live", text, label => { if (label.EndsWith("2")) shown.TrySetResult(label); }, unit: 0.1);
                await Task.WhenAll(game.Tasks.Count(), game.Tasks.Count());
                Assert.Equal(await shown.Task, text + " 0.2");
                var endless = new TaskCompletionSource<string>();
                using var other = game.Watch.LiveLabel("live", "", label => endless.TrySetResult(label), double.PositiveInfinity, endless.SetException);
                Assert.Equal(await endless.Task, " inf");
            } },
            { "a walker enters a watcher's sight, moves and leaves it", async () =>
            {
                using Client one = await Client.Connect(cluster.For("watcher")), other = await Client.Connect(cluster.For("walker"));
                var (watcher, walker, news) = (new GameClient(one), new GameClient(other), new TaskCompletionSource<string>());
                Action<Member<Said>> Note(string what) => it => news.SetResult($"{it.Look.From.Name} {what} at {it.X}: {it.Look.Text}");
                using var near = watcher.Watch.NearYard("watcher", Note("entered"), Note("changed"), Note("left"));
                foreach (var (who, x, expected) in new[]
                {
                    (watcher, 0, "watcher entered at 0: 0"), (walker, 90, "walker entered at 90: 90"),
                    (walker, -5, "walker changed at -5: -5"), (walker, 101, "walker left at -5: -5"),
                })
                {
                    await who.Tasks.Stand(x);
                    Assert.Equal(await news.Task, expected);
                    news = new TaskCompletionSource<string>();
                }
                Assert.Equal(near.Members.Count, 1);
            } },
            { "a task with an id commits once, whatever the session", async () =>
            {
                using Client one = await Client.Connect(cluster.For("ids")), other = await Client.Connect(cluster.For("ids"));
                var once = new CallOptions { Id = "5" };
                await one.Call("count", options: once);
                await one.LogOut();
                Assert.Equal((await Assert.Fails<SessionException>(one.Call("count"))).Code, "logged_out");
                Assert.Equal(((int)await other.Call("count", options: once), (int)await other.Call("count")), (1, 2));
            } },
            { "a bad token, an unknown certificate and a forbidden watch each say so", async () =>
            {
                Options forged = cluster.For("spy"), distrusting = cluster.For("spy");
                (forged.GetToken, forged.Token) = (null, "forged");
                Assert.Equal((await Assert.Fails<SessionException>(Client.Connect(forged))).Code, "bad_token");
                (distrusting.CheckCertificate, distrusting.OpenTimeout) = (null, TimeSpan.FromSeconds(2));
                Assert.Equal((await Assert.Fails<SessionException>(Client.Connect(distrusting))).Code, "unreachable");
                using var client = await Client.Connect(cluster.For("spy"));
                var refused = new TaskCompletionSource<string>();
                client.Watch("tally", "other", _ => { }, no => refused.SetResult(no.Code));
                Assert.Equal(await refused.Task, "forbidden");
            } },
            { "each of three devices in turn takes a session over, and the one before stops", async () =>
            {
                var options = cluster.For("devices");
                var client = await Client.Connect(options);
                options.TakeOver = client.Session;
                for (int count = 1; count <= 3; count++)
                {
                    Assert.Equal((int)await client.Call("count"), count);
                    var earlier = client;
                    client = await Client.Connect(options);
                    Assert.Equal((await Assert.Fails<SessionException>(earlier.Call("count"))).Code, "superseded");
                }
                Assert.Equal((int)await client.Call("count"), 4);
                await client.LogOut();
            } },
            { "a program with no game thread may call from many", () => Task.Run(async () =>
            {
                using var client = await Client.Connect(cluster.For("threads"));
                var counts = await Task.WhenAll(UpTo(2_000).Select(_ => Task.Run(() => client.Call("count"))));
                Assert.Same(counts.Select(it => (ulong)it).OrderBy(it => it), UpTo(2_000));
            }) },
            { "players follow their sessions to a better node, and each task runs once", () => Raid(cluster) },
            { "when its node is killed, tasks and messages come once and in order, and a watch catches up", () => Survive(cluster, "KILL") },
            { "when its node is frozen, tasks and messages come once and in order, and a watch catches up", () => Survive(cluster, "STOP") },
            { "a task that is given up through a kill has either run once and says so, or not at all", () => GiveUp(cluster) },
            { "a player who is over its rate still has every task run once and in order", async () =>
            {
                cluster.Down();
                cluster.Up("--session-tasks-per-s 100");
                using var client = await Client.Connect(cluster.For("eager"));
                Assert.Same(await Task.WhenAll(UpTo(400).Select(_ => new GameClient(client).Tasks.Count())), UpTo(400));
            } },
        };

        static async Task Raid(Cluster cluster)
        {
            var urls = cluster.Nodes.ConvertAll(node => node.Url);
            var raiders = await Task.WhenAll(urls.Select((url, nth) =>
            {
                var options = cluster.For($"raider{nth}");
                (options.Urls, options.MovesTo) = (new[] { url }, urls);
                return Client.Connect(options);
            }));
            var hits = new List<Value>();
            async Task Round() => hits.AddRange(await Task.WhenAll(raiders.Select(client => client.Call("raid"))));
            while (raiders.Select(client => client.Status.Url).SequenceEqual(urls)) await Round();
            await Round();
            Assert.Same(hits.Select(it => (ulong)it).OrderBy(it => it), UpTo(hits.Count));
            await Task.WhenAll(raiders.Select(client => client.LogOut()));
        }

        static async Task Survive(Cluster cluster, string signal)
        {
            const int Tasks = 2_000, FaultAt = 300;
            using Client client = await Client.Connect(cluster.For(signal)), friend = await Client.Connect(cluster.For($"friend-{signal}"));
            var (game, node) = (new GameClient(client), cluster.Nodes.Find(it => it.Url == client.Status.Url));
            var (heard, watched, threads) = (new List<ulong>(), new List<ulong>(), new HashSet<Thread> { Thread.CurrentThread });
            var (heardAll, watchedAll) = (new TaskCompletionSource<bool>(), new TaskCompletionSource<bool>());
            await new GameClient(friend).Listen(delivery =>
            {
                threads.Add(Thread.CurrentThread);
                if (delivery.Type == DeliveryType.Message) heard.Add(ulong.Parse(delivery.Body.Text));
                if (heard.Count == Tasks / 4) heardAll.TrySetResult(true);
            });
            game.Watch.Tally(signal, tally =>
            {
                threads.Add(Thread.CurrentThread);
                watched.Add(tally?.Count ?? 0);
                if (tally?.Count == Tasks) watchedAll.TrySetResult(true);
            });
            await friend.Call("join");

            // Each answer sends another task, so that the fault finds a hundred under way.
            var (replies, sent) = (new List<ulong>(), 0);
            await Task.WhenAll(UpTo(100).Select(async _ =>
            {
                while (sent < Tasks)
                {
                    var count = game.Tasks.Count();
                    var say = ++sent % 4 == 0 ? game.Tasks.Say($"{sent / 4}") : Task.CompletedTask;
                    if (sent == FaultAt) Cluster.Signal(node.Pid, signal);
                    replies.Add(await count);
                    await say;
                }
            }));
            await Task.WhenAll(heardAll.Task, watchedAll.Task);
            Assert.Same(replies, UpTo(Tasks));
            Assert.Same(heard, UpTo(Tasks / 4));
            Assert.Same(watched, watched.OrderBy(it => it));
            Assert.True(threads.Count == 1, "a callback ran on another thread");
            Assert.True(client.Status.Url != node.Url, "it has not left the node");
            if (signal == "STOP") Cluster.Signal(node.Pid, "CONT");
            else cluster.Up();
        }

        static async Task GiveUp(Cluster cluster)
        {
            using var client = await Client.Connect(cluster.For("hasty"));
            var (tasks, pid) = (new GameClient(client).Tasks, cluster.Nodes.Find(it => it.Url == client.Status.Url).Pid);
            var (counts, given) = (new List<ulong>(), new HashSet<string>());
            async Task Send(CallOptions options)
            {
                try
                {
                    counts.Add(await tasks.Count(options));
                }
                catch (RejectionException rejection)
                {
                    given.Add(rejection.Code);
                }
            }
            List<Task> Burst() => UpTo(3_000).Select(n => Send(n % 3 == 0 ? new CallOptions { Slot = "step" } : new CallOptions { TimeToLive = TimeSpan.Zero })).ToList();
            var calls = Burst();
            await calls[10];
            // A frozen node takes tasks and answers none, so these are certain to expire after they were sent.
            Cluster.Signal(pid, "STOP");
            calls.AddRange(Burst());
            Cluster.Signal(pid, "KILL");
            await Task.WhenAll(calls);
            await Send(new CallOptions());
            Assert.Same(counts, UpTo(counts.Count));
            Assert.Same(given.OrderBy(it => it), new[] { "expired", "replaced" });
            cluster.Up();
        }
    }
}
