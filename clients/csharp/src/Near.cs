// What is in sight. Each message of the watch says how that differs from the last, as docs/reference/protocol.md describes.

using System;
using System.Collections.Generic;

namespace Unzoned
{
    /// <summary>A member of a space.</summary>
    public readonly struct Member<TLook>
    {
        internal Member(long id, int x, int y, TLook look) => (Id, X, Y, Look) = (id, x, y, look);

        /// <summary>It stays the same for as long as the member is in the space.</summary>
        public long Id { get; }
        /// <summary>Where it is.</summary>
        public int X { get; }
        /// <summary>Where it is.</summary>
        public int Y { get; }
        /// <summary>What the game shows of it to this account.</summary>
        public TLook Look { get; }
    }

    /// <summary>What an account sees of a space, until this is disposed of.</summary>
    public sealed class Near<TLook> : IDisposable
    {
        internal IDisposable? Watch;
        readonly Func<Value, TLook> decode;
        readonly Action<Member<TLook>>? onEnter, onChange, onLeave;
        readonly Action<Exception> report;
        readonly Dictionary<long, Member<TLook>> members = new Dictionary<long, Member<TLook>>();
        Dictionary<long, Member<byte[]>> known = new Dictionary<long, Member<byte[]>>(), earlier = new Dictionary<long, Member<byte[]>>();
        volatile bool isStopped;

        internal Near(Func<Value, TLook> decode, Action<Exception> report, Action<Member<TLook>>? onEnter, Action<Member<TLook>>? onChange, Action<Member<TLook>>? onLeave) =>
            (this.decode, this.report, this.onEnter, this.onChange, this.onLeave) = (decode, report, onEnter, onChange, onLeave);

        /// <summary>Those in sight, by id. It changes on the game's thread, so read it only there.</summary>
        public IReadOnlyDictionary<long, Member<TLook>> Members => members;

        /// <summary>No handler is called again.</summary>
        public void Dispose()
        {
            isStopped = true;
            Watch?.Dispose();
        }

        /// <summary>Tells the game how the latest sight differs from the last that it had.</summary>
        internal void CatchUp(List<Member<byte[]>> latest)
        {
            (known, earlier) = (earlier, known);
            known.Clear();
            foreach (var member in latest) known[member.Id] = member;
            foreach (long id in earlier.Keys)
            {
                if (!known.ContainsKey(id) && members.Remove(id, out var last)) Tell(onLeave, last);
            }
            foreach (var member in latest) Show(member);
        }

        void Show(Member<byte[]> now)
        {
            bool isKnown = members.TryGetValue(now.Id, out var before);
            bool looksSame = isKnown && earlier[now.Id].Look.AsSpan().SequenceEqual(now.Look);
            if (looksSame && (before.X, before.Y) == (now.X, now.Y)) return;
            try
            {
                var look = looksSame ? before.Look : decode(new Value(new ArraySegment<byte>(now.Look)));
                Tell(isKnown ? onChange : onEnter, members[now.Id] = new Member<TLook>(now.Id, now.X, now.Y, look));
            }
            catch (WrongTypeException error)
            {
                report(error);
            }
        }

        /// <summary>A handler that throws must not cost the other members their news.</summary>
        void Tell(Action<Member<TLook>>? handler, Member<TLook> member)
        {
            try
            {
                if (!isStopped) handler?.Invoke(member);
            }
            catch (Exception error)
            {
                report(error);
            }
        }
    }

    /// <summary>Every message is applied at once, under the lock. So a game that is paused skips sights, and piles nothing up.</summary>
    internal sealed class Scene
    {
        readonly Dictionary<long, Member<byte[]>> slots = new Dictionary<long, Member<byte[]>>();

        public List<Member<byte[]>> Latest() => new List<Member<byte[]>>(slots.Values);

        public void Apply(Value changes)
        {
            var r = changes.Read();
            r.Array();
            if (r.Bool()) slots.Clear();
            for (int left = r.Array(); left > 0; left--) slots.Remove(r.Int());
            for (int entered = r.Array(); entered > 0; entered--)
            {
                r.Array();
                slots[r.Int()] = new Member<byte[]>(r.Int(), (int)r.Int(), (int)r.Int(), r.Bytes());
            }
            for (int moved = r.Array(); moved > 0; moved -= 3)
            {
                long slot = r.Int();
                var it = slots[slot];
                slots[slot] = new Member<byte[]>(it.Id, unchecked((int)(it.X + r.Int())), unchecked((int)(it.Y + r.Int())), it.Look);
            }
            for (int edited = r.Array(); edited > 0; edited--)
            {
                r.Array();
                var (slot, head, tail, middle) = (r.Int(), (int)r.Int(), (int)r.Int(), r.Bytes());
                var (it, look) = (slots[slot], new byte[head + middle.Length + tail]);
                Array.Copy(it.Look, look, head);
                middle.CopyTo(look, head);
                Array.Copy(it.Look, it.Look.Length - tail, look, look.Length - tail, tail);
                slots[slot] = new Member<byte[]>(it.Id, it.X, it.Y, look);
            }
        }
    }
}
