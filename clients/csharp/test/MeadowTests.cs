// Plays games/meadow on a real cluster, through its generated types.

using System;
using System.Collections.Generic;
using System.IO;
using System.Linq;
using System.Net;
using System.Net.Sockets;
using System.Text;
using System.Threading.Tasks;
using Meadow;

namespace Unzoned.Tests
{
    static class MeadowTests
    {
        public static Suite All() => new Suite
        {
            { "in Meadow a shepherd shears, talks, buys through a kill and is ranked, and sessions end by a ban and an erasure", Play },
        };

        static async Task Play()
        {
            using var payments = new Payments();
            Environment.SetEnvironmentVariable("MEADOW_PAYMENTS", payments.Url);
            using var cluster = new Cluster("meadow");
            using Client one = await Client.Connect(cluster.For("ann")), other = await Client.Connect(cluster.For("bob"));
            var (ann, bob, news) = (new GameClient(one), new GameClient(other), new News());
            await bob.Tasks.Arrive(0, 0);
            using var near = bob.Watch.NearMeadow("bob", news.Note, news.Note, news.Note);
            IEnumerable<Member<Look>> Sheep() => near.Members.Values.Where(it => it.Look is Look.Sheep).OrderBy(it => Math.Abs(it.X) + Math.Abs(it.Y));
            bool SeesAnn() => near.Members.Values.Any(it => it.Look is Look.Shepherd { Name: "ann" });
            await news.Until(() => Sheep().Any());
            while (!await Shears(ann, Sheep().First())) await ann.Tasks.Depart();
            await news.Until(() => SeesAnn() && near.Members.Values.Any(it => it.Look is Look.Sheep { Woolly: false }));

            var heard = new TaskCompletionSource<Said>();
            await bob.Listen(delivery => _ = delivery.Type == DeliveryType.Message && heard.TrySetResult(delivery.Body));
            await bob.Tasks.SitDown();
            await ann.Tasks.Say("baa");
            Assert.Equal((await heard.Task).Text, "baa");

            var paid = new TaskCompletionSource<bool>();
            ann.Watch.Receipt("r1", state => _ = state == Receipt.Paid && paid.TrySetResult(true));
            await ann.Tasks.Buy("r1", new CallOptions { Id = "r1" });
            Cluster.Signal(cluster.Nodes[0].Pid, "KILL");
            await paid.Task;
            Assert.Equal((await ann.Tasks.Collect("r1"), await ann.Tasks.Sell()), (11UL, (1UL, 1UL)));
            Assert.True(payments.Keys.Count > 1 && payments.Keys.Distinct().Count() == 1, "the tries did not share one key");

            _ = ann.Tasks.ForgetMe();
            Assert.True((await one.Ended).Message.Contains("erased"), "the player was not told why");
            await news.Until(() => !SeesAnn());
            cluster.Operate("call --as warden --operator ban account=bob");
            Assert.True((await other.Ended).Message.Contains("banned"), "the player was not told why");
            Assert.Equal((await Assert.Fails<SessionException>(Client.Connect(cluster.For("bob")))).Code, "refused");
        }

        /// <summary>It fails if the sheep has walked on meanwhile.</summary>
        static async Task<bool> Shears(GameClient shepherd, Member<Look> sheep)
        {
            await shepherd.Tasks.Arrive(sheep.X, sheep.Y);
            try
            {
                return await shepherd.Tasks.Shear(((Look.Sheep)sheep.Look).Name) == 1;
            }
            catch (RejectionException rejection) when (rejection.Message.Contains("too far"))
            {
                return false;
            }
        }

        sealed class News
        {
            TaskCompletionSource<bool>? next;

            public void Note(Member<Look> _) => next?.TrySetResult(true);

            public async Task Until(Func<bool> holds)
            {
                while (!holds()) await (next = new TaskCompletionSource<bool>()).Task;
            }
        }

        /// <summary>A service that fails its first request.</summary>
        sealed class Payments : IDisposable
        {
            public readonly List<string> Keys = new List<string>();
            readonly TcpListener listener = new TcpListener(IPAddress.Loopback, 0);

            public Payments()
            {
                listener.Start();
                _ = Accept();
            }

            public string Url => $"http://{listener.LocalEndpoint}";

            public void Dispose() => listener.Stop();

            async Task Accept()
            {
                while (true) _ = Answer(await listener.AcceptTcpClientAsync());
            }

            async Task Answer(TcpClient connection)
            {
                using var request = new StreamReader(connection.GetStream());
                while (await request.ReadLineAsync() is { Length: > 0 } line)
                {
                    if (line.StartsWith("idempotency-key", StringComparison.OrdinalIgnoreCase)) Keys.Add(line);
                }
                byte[] response = Encoding.ASCII.GetBytes($"HTTP/1.1 {(Keys.Count > 1 ? 200 : 503)} -\r\nconnection: close\r\ncontent-length: 0\r\n\r\n");
                await request.BaseStream.WriteAsync(response, 0, response.Length);
            }
        }
    }
}
