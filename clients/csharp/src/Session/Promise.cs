// A task that the game awaits, and the way that it completes, so that the `await` goes on on the game's thread.

using System;
using System.Threading;
using System.Threading.Tasks;

namespace Unzoned
{
    internal sealed class Promise<T>
    {
        readonly TaskCompletionSource<T> source;
        readonly GameLoop? loop;
        readonly (Thread Thread, bool IsPooled) caller = GameLoop.ThisThread;

        public Promise(Options options)
        {
            // On the thread pool, whoever awaits it must not hold up the callbacks behind it.
            source = new TaskCompletionSource<T>(options.Context == null ? TaskCreationOptions.RunContinuationsAsynchronously : TaskCreationOptions.None);
            loop = options.Context as GameLoop;
        }

        public Task<T> Task => source.Task;

        /// <summary>Only the first outcome counts.</summary>
        public void Resolve(T result) => Complete(() => source.TrySetResult(result));

        public void Reject(Exception error) => Complete(() => source.TrySetException(error));

        /// <summary>A worker's code may block, so it is not brought onto the game's thread.</summary>
        void Complete(Action complete)
        {
            if (loop != null && loop.IsGames(caller)) loop.CompleteHere(complete);
            else complete();
        }
    }
}
