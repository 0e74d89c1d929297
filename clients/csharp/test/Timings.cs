// The C# part of clients/time.sh.

using System;
using System.Diagnostics;
using System.Linq;
using System.Threading.Tasks;
using Sampler;

namespace Unzoned.Tests
{
    static class Timings
    {
        public static async Task Print(string url)
        {
            using var client = await Client.Connect(new Options { Urls = new[] { url }, Token = $"dev:{Guid.NewGuid():N}" });
            var (tasks, numbers) = (new GameClient(client).Tasks, Enumerable.Range(0, 20_000).Select(n => (uint)n * 7919).ToList());
            double inTurn = await Time(2_000, 1, () => tasks.Count());
            double atOnce = await Time(50_000, 50_000, () => tasks.Count());
            double large = await Time(200, 1, () => tasks.Repeat(numbers));
            Console.WriteLine($"{inTurn:F1} {atOnce:F1} {large:F1}");
        }

        /// <summary>Microseconds for each call, the second time round.</summary>
        static async Task<double> Time(int calls, int atOnce, Func<Task> call)
        {
            var clock = new Stopwatch();
            for (int round = 0; round < 2; round++)
            {
                clock.Restart();
                for (int sent = 0; sent < calls; sent += atOnce) await Task.WhenAll(Enumerable.Range(0, atOnce).Select(_ => call()));
            }
            return clock.Elapsed.TotalMilliseconds * 1000 / calls;
        }
    }
}
