// The tasks that wait for a session's end. All who await one task go on in the same place, so the game shares none with a worker.

using System.Collections.Generic;
using System.Threading.Tasks;

namespace Unzoned
{
    internal sealed class Ending
    {
        readonly Host host;
        readonly List<Promise<SessionException>> waiting = new List<Promise<SessionException>>();
        readonly TaskCompletionSource<SessionException> workers =
            new TaskCompletionSource<SessionException>(TaskCreationOptions.RunContinuationsAsynchronously);
        Task<SessionException>? games;

        public Ending(Host host) => this.host = host;

        /// <summary>The same task each time, so that it can be compared, or looked at in every frame.</summary>
        public Task<SessionException> Shared()
        {
            if (host.Options.Context is GameLoop loop && !loop.NoteCaller()()) return workers.Task;
            lock (host.Gate) return games ??= Own();
        }

        /// <summary>A task for this caller alone.</summary>
        public Task<SessionException> Own()
        {
            lock (host.Gate)
            {
                if (workers.Task.IsCompleted) return workers.Task;
                waiting.Add(new Promise<SessionException>(host.Options));
                return waiting[^1].Task;
            }
        }

        /// <summary>Call it on the game's thread, outside the lock.</summary>
        public void Tell(SessionException reason)
        {
            workers.TrySetResult(reason);
            Promise<SessionException>[] all;
            lock (host.Gate) all = waiting.ToArray();
            foreach (var promise in all) promise.Resolve(reason);
        }
    }
}
