// Tells the calls of a game's own loop from those of its workers.
//
// A frame is the time from one poll to the next. A call is the game's if it comes from the code that makes either poll.

using System;
using System.Threading;
using System.Threading.Tasks;

namespace Unzoned
{
    internal sealed class Frames
    {
        /// <summary>It follows a loop across its awaits. A worker is left with the number of the frame that started it.</summary>
        readonly AsyncLocal<long> carried = new AsyncLocal<long>();
        volatile Frame present = new Frame(0, null);

        /// <summary>Call it at the start of each poll.</summary>
        public void Begin()
        {
            var poller = new Code(carried.Value);
            present.EndedBy = poller;
            present = new Frame(present.Number + 1, poller);
            carried.Value = present.Number;
        }

        /// <summary>Returns what tells whether the calling code is the game's. A no is final once the next poll has begun.</summary>
        public Func<bool> NoteCaller()
        {
            var (frame, caller) = (present, new Code(carried.Value));
            return () => frame.IsSame(caller, frame.BegunBy) || frame.IsSame(caller, frame.EndedBy);
        }

        /// <summary>Where some code runs.</summary>
        sealed class Code
        {
            public readonly Thread Thread = Thread.CurrentThread;
            public readonly bool IsPooled = Thread.CurrentThread.IsThreadPoolThread;
            public readonly int? TaskId = Task.CurrentId;
            public readonly long Carried;

            public Code(long carried) => Carried = carried;
        }

        sealed class Frame
        {
            public readonly long Number;
            public readonly Code? BegunBy;
            public Code? EndedBy;

            public Frame(long number, Code? begunBy) => (Number, BegunBy) = (number, begunBy);

            /// <summary>The pool's threads are shared, and an <c>await</c> may change them. So there the thread alone says nothing.</summary>
            public bool IsSame(Code caller, Code? poller)
            {
                if (poller == null) return false;
                if (!caller.IsPooled || !poller.IsPooled) return caller.Thread == poller.Thread;
                if (caller.TaskId != poller.TaskId) return false;
                // A loop that polls inside an async method loses the number when that returns.
                return caller.Carried == Number || caller.Carried == EndedBy?.Carried && caller.Thread == poller.Thread;
            }
        }
    }
}
