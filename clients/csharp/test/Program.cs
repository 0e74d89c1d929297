// Runs the tests whose names contain the first argument. They run on one thread with a game's loop, as in an engine.

using System;
using System.Collections.Generic;
using System.Diagnostics;
using System.Linq;
using System.Threading;
using System.Threading.Tasks;

namespace Unzoned.Tests
{
    static class Program
    {
        static readonly TimeSpan Limit = TimeSpan.FromMinutes(3);
        static readonly GameLoop Loop = new GameLoop();

        static int Main(string[] args)
        {
            SynchronizationContext.SetSynchronizationContext(Loop);
            if (args.FirstOrDefault() == "--time") return Run("timings", () => Timings.Print(args[1])) ? 0 : 1;
            using var cluster = new Cluster("sampler");
            var all = Transcripts.All().Concat(EncodingTests.All()).Concat(ClientTests.All()).Concat(ClusterTests.All(cluster)).Concat(MeadowTests.All());
            bool[] passed = all.Where(it => it.Name.Contains(args.FirstOrDefault() ?? "")).Select(it => Run(it.Name, it.Test)).ToArray();
            Console.WriteLine($"{passed.Count(it => it)} of {passed.Length} tests passed");
            return passed.Length > 0 && passed.All(it => it) ? 0 : 1;
        }

        static bool Run(string name, Func<Task> test)
        {
            try
            {
                var (clock, running) = (Stopwatch.StartNew(), test());
                running.ContinueWith(_ => Loop.Post(_ => { }, null));
                while (!running.IsCompleted && clock.Elapsed < Limit) Loop.Poll(TimeSpan.FromSeconds(1));
                if (!running.IsCompleted) throw new TimeoutException("it did not finish");
                running.GetAwaiter().GetResult();
                return true;
            }
            catch (Exception error)
            {
                Console.WriteLine($"FAILED: {name}\n{error}\n");
                return false;
            }
        }
    }

    sealed class Suite : List<(string Name, Func<Task> Test)>
    {
        public void Add(string name, Func<Task> test) => Add((name, test));

        public void Add(string name, Action test) => Add(name, () =>
        {
            test();
            return Task.CompletedTask;
        });
    }

    static class Assert
    {
        public static void True(bool condition, string problem)
        {
            if (!condition) throw new Exception(problem);
        }

        public static void Equal<T>(T actual, T expected, string where = "") =>
            True(Equals(actual, expected), $"expected {expected}, but got {actual} {where}");

        public static void Same<T>(IEnumerable<T> actual, IEnumerable<T> expected) => Equal(string.Join(" ", actual), string.Join(" ", expected));

        public static T Throws<T>(Action action) where T : Exception => Fails<T>(Task.Run(action)).GetAwaiter().GetResult();

        public static async Task<T> Fails<T>(Task task) where T : Exception
        {
            try
            {
                await task.ConfigureAwait(false);
            }
            catch (T error)
            {
                return error;
            }
            throw new Exception($"expected a {typeof(T).Name}");
        }
    }
}
