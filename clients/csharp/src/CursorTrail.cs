// The far jumps that the cursors have made. If a restored world is given up for another backup, nothing else tells how far
// the client had got.

using System.Collections.Generic;

namespace Unzoned
{
    /// <summary>The far jumps of each cursor, as after a restore. Each has two numbers: from where, and to where. The oldest comes first.</summary>
    public sealed class CursorTrail
    {
        /// <summary>The jump of any restore or recovery is longer.</summary>
        const ulong Far = 100_000;
        const int MaxJumps = 8;

        /// <summary>The inbox's.</summary>
        public List<ulong[]> Inbox { get; set; } = new List<ulong[]>();

        /// <summary>Those of the channels whose cursors have jumped.</summary>
        public Dictionary<string, List<ulong[]>> Channels { get; set; } = new Dictionary<string, List<ulong[]>>();

        internal bool IsEmpty => Inbox.Count == 0 && Channels.Count == 0;

        internal static CursorTrail From(Value value) => value.Kind == ValueKind.Nil ? new CursorTrail() : new CursorTrail
        {
            Inbox = Read(value["inbox"].Read()),
            Channels = value["channels"].Read().Dictionary(r => r.String(), Read),
        };

        static List<ulong[]> Read(Reader reader) => reader.List(jump => jump.List(r => r.UInt()).ToArray());

        internal Writer Write(Writer writer) => Write(writer.Map(2).String("inbox"), Inbox)
            .String("channels").Dictionary(Channels, (w, v) => w.String(v), (w, v) => Write(w, v));

        static Writer Write(Writer writer, List<ulong[]> jumps) => writer.List(jumps, (each, jump) => each.List(jump, (w, v) => w.UInt(v)));

        /// <summary>What it has of the inbox and of these channels.</summary>
        internal CursorTrail Copy(IEnumerable<string> channels)
        {
            var copy = new CursorTrail { Inbox = new List<ulong[]>(Inbox) };
            foreach (string channel in channels)
            {
                if (Channels.TryGetValue(channel, out var jumps)) copy.Channels[channel] = new List<ulong[]>(jumps);
            }
            return copy;
        }

        /// <summary>Without a channel, it is the inbox's cursor that moves.</summary>
        internal void Note(string? channel, ulong from, ulong to)
        {
            if ((to < from ? from - to : to - from) <= Far) return;
            if (channel != null) Channels.TryAdd(channel, new List<ulong[]>());
            var jumps = channel == null ? Inbox : Channels[channel];
            jumps.Add(new[] { from, to });
            if (jumps.Count > MaxJumps) jumps.RemoveAt(0);
        }
    }
}
