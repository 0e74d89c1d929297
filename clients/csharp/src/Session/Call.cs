// One task, from the game's call until its final answer.

using System;
using System.Collections.Generic;

namespace Unzoned
{
    internal sealed class Call
    {
        /// <summary>Room in a frame for all but the arguments.</summary>
        const int HeaderBytes = 80 + 2 * Protocol.MaxNameBytes;
        /// <summary>No game has this task. See "Giving a task up" in docs/reference/protocol.md.</summary>
        const string StandIn = "$expired";

        public readonly string? Slot;
        public readonly TimeSpan? TimeToLive;
        /// <summary>Its place among the tasks that have never been sent.</summary>
        public LinkedListNode<Call>? Place;
        public Alarm? Expiry;
        /// <summary>Only one with a time to live has this.</summary>
        public Func<TimeSpan>? Age;
        public bool IsExpired;
        /// <summary>An answer that overtakes an earlier task's waits here.</summary>
        public Message? Answer;
        readonly string name;
        readonly string? id;
        /// <summary>They are encoded once, since every copy of a task must be the same.</summary>
        readonly Value args;
        readonly Action<Value, Exception?> finish;

        /// <summary>A task that a node cannot read would never be answered, so it is rejected before it takes a number.</summary>
        public Call(string name, Func<Writer, Writer> writeArgs, CallOptions? options, Action<Value, Exception?> finish)
        {
            (this.name, id, Slot, this.finish) = (name, options?.Id, options?.Slot, finish);
            try
            {
                if (options?.TimeToLive is TimeSpan time) TimeToLive = Options.Checked(time, nameof(TimeToLive));
                Protocol.CheckLength(name, Protocol.MaxNameBytes, "a name");
                Protocol.CheckLength(id ?? "", Protocol.MaxNameBytes, "an id");
                if (id == "") throw new ArgumentException("an id is not empty");
                args = writeArgs(new Writer()).ToValue();
                var reader = args.Read();
                if (!reader.NestsWithin(Protocol.MaxDepth)) throw new ArgumentException($"arguments nest at most {Protocol.MaxDepth} deep");
                if (args.Kind != ValueKind.Map || !reader.IsAtEnd) throw new ArgumentException("the arguments are one map");
            }
            catch (Exception error) when (error is ArgumentException or FormatException)
            {
                throw new RejectionException("bad_arguments", $"cannot send `{name}`: {error.Message}");
            }
            if (args.Bytes.Count + HeaderBytes > Protocol.MaxFrameBytes)
                throw new RejectionException("too_large", $"cannot send `{name}`: a task has at most {Protocol.MaxFrameBytes} bytes");
        }

        public bool MayGoEarly => IsExpired || args.Bytes.Count <= Protocol.MaxEarlyTaskBytes;

        /// <summary>Call it before each send: input may be handled before a timer that is long overdue.</summary>
        public Call CheckClock()
        {
            IsExpired |= Age?.Invoke() > TimeToLive;
            return this;
        }

        public Value Frame(ulong seq, ulong ack)
        {
            bool hasId = id != null && !IsExpired;
            var frame = Protocol.Frame("task", hasId ? 5 : 4).String("seq").UInt(seq).String("ack").UInt(ack);
            if (IsExpired) return frame.String("name").String(StandIn).String("args").Map(0).ToValue();
            if (hasId) frame.String("id").String(id!);
            return frame.String("name").String(name).String("args").Value(args).ToValue();
        }

        public RejectionException Expired() => new RejectionException("expired", $"`{name}` was given up after its time to live");

        /// <summary>Hands out its answer, or this error if it has none.</summary>
        public void Finish(Exception? otherwise)
        {
            Expiry?.Cancel();
            if (Answer == null) finish(default, otherwise);
            else if (Answer.Type == "committed") finish(Answer.Payload, null);
            else finish(default, IsExpired && Answer.Code == "unknown_task" ? Expired() : new RejectionException(Answer.Code, Answer.Text));
        }
    }
}
