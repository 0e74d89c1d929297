// The tasks that wait for a session's end. All who await one task go on in the same place, so a logout has its own.

using System.Collections.Generic;
using System.Threading.Tasks;

namespace Unzoned
{
    internal sealed class Ending
    {
        readonly Host host;
        readonly Promise<SessionException> shared;
        readonly List<Promise<SessionException>> waiting = new List<Promise<SessionException>>();

        public Ending(Host host) => (this.host, shared) = (host, new Promise<SessionException>(host.Options));

        /// <summary>The same task each time, so that it can be compared. It belongs to the thread that connected.</summary>
        public Task<SessionException> Shared => shared.Task;

        /// <summary>A task for this caller alone.</summary>
        public Task<SessionException> Own()
        {
            lock (host.Gate)
            {
                if (Shared.IsCompleted) return Shared;
                waiting.Add(new Promise<SessionException>(host.Options));
                return waiting[^1].Task;
            }
        }

        /// <summary>Call it on the game's thread, outside the lock.</summary>
        public void Tell(SessionException reason)
        {
            shared.Resolve(reason);
            Promise<SessionException>[] all;
            lock (host.Gate) all = waiting.ToArray();
            foreach (var promise in all) promise.Resolve(reason);
        }
    }
}
