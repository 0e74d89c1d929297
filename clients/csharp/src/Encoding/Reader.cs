// Reads MessagePack. Whatever the bytes are, it fails only with a FormatException, and sets aside no more memory than
// they could fill.

using System;
using System.Collections.Generic;
using System.Globalization;
using System.Text;

namespace Unzoned
{
    /// <summary>What a <see cref="Value"/> is.</summary>
    public enum ValueKind
    {
        /// <summary><c>None</c>, or <c>()</c>.</summary>
        Nil,
        /// <summary>True or false.</summary>
        Bool,
        /// <summary>An integer from 0 up.</summary>
        Unsigned,
        /// <summary>An integer below 0.</summary>
        Negative,
        /// <summary>A floating-point number.</summary>
        Float,
        /// <summary>Text.</summary>
        String,
        /// <summary>Raw bytes, or a MessagePack extension.</summary>
        Bytes,
        /// <summary>A list or a tuple.</summary>
        Array,
        /// <summary>A map or a struct.</summary>
        Map,
    }

    /// <summary>Reads MessagePack. Generated code uses it, and a game seldom has to.</summary>
    public sealed class Reader
    {
        readonly byte[] bytes;
        readonly int end;
        int at;

        /// <summary>Starts at the first of these bytes.</summary>
        public Reader(byte[] messagePack) : this(new ArraySegment<byte>(messagePack)) { }

        internal Reader(ArraySegment<byte> source) => (bytes, at, end) = (source.Array!, source.Offset, source.Offset + source.Count);

        /// <summary>What comes next.</summary>
        public ValueKind Next
        {
            get
            {
                int start = at;
                var kind = Head(out _);
                at = start;
                return kind;
            }
        }

        internal bool IsAtEnd => at == end;

        /// <summary>Steps over the next value if it is nil, and says whether it was.</summary>
        public bool TakeNil()
        {
            if (at == end || bytes[at] != 0xc0) return false;
            at++;
            return true;
        }

        /// <summary>Reads a boolean.</summary>
        public bool Bool() => Expect(ValueKind.Bool) != 0;

        /// <summary>Reads an unsigned integer that is no more than this.</summary>
        public ulong UInt(ulong most = ulong.MaxValue)
        {
            ulong value = Expect(ValueKind.Unsigned);
            return value <= most ? value : throw new FormatException($"{value} is more than {most}");
        }

        /// <summary>Reads a signed integer of the type whose highest value this is.</summary>
        public long Int(long most = long.MaxValue)
        {
            if (Next != ValueKind.Negative) return (long)UInt((ulong)most);
            long value = (long)Expect(ValueKind.Negative);
            return value >= ~most ? value : throw new FormatException($"{value} is less than {~most}");
        }

        /// <summary>Reads any number that a <c>double</c> holds exactly.</summary>
        public double Double()
        {
            if (Next == ValueKind.Unsigned) return Exact(UInt());
            if (Next == ValueKind.Negative) return -Exact((ulong)~Int() + 1);
            return BitConverter.Int64BitsToDouble((long)Expect(ValueKind.Float));

            static double Exact(ulong whole)
            {
                ulong digits = whole;
                while (digits >> 53 != 0 && digits % 2 == 0) digits /= 2;
                return digits >> 53 == 0 ? whole : throw new FormatException($"a double cannot hold {whole} exactly");
            }
        }

        /// <summary>Reads any number that a <c>float</c> holds exactly.</summary>
        public float Single()
        {
            double wide = Double();
            float narrow = (float)wide;
            return wide.Equals(narrow) ? narrow : throw new FormatException($"a float cannot hold {wide:R} exactly");
        }

        /// <summary>Reads text.</summary>
        public string String()
        {
            var text = Take(Expect(ValueKind.String));
            return Encoding.UTF8.GetString(bytes, text.Offset, text.Count);
        }

        /// <summary>Reads a map's key or an object's name as text, though it may be written as a number.</summary>
        public string Key() => Next switch
        {
            ValueKind.String => String(),
            ValueKind.Unsigned => UInt().ToString(CultureInfo.InvariantCulture),
            _ => Value().ToString(),
        };

        /// <summary>Reads the name of an object.</summary>
        public Ref<TKind> Ref<TKind>() => Key();

        /// <summary>Reads raw bytes, or a list of numbers up to 255.</summary>
        public byte[] Bytes() => Next == ValueKind.Bytes
            ? Take(Expect(ValueKind.Bytes)).ToArray()
            : List(r => (byte)r.UInt(byte.MaxValue)).ToArray();

        /// <summary>Starts on a list, and returns how many values follow.</summary>
        public int Array() => Count(Expect(ValueKind.Array));

        /// <summary>Starts on a map, and returns how many keys follow, each with its value.</summary>
        public int Map() => Count(Expect(ValueKind.Map));

        /// <summary>Reads a list that must have this many values.</summary>
        public T Tuple<T>(int count, Func<Reader, T> read) => Array() == count ? read(this) : throw new FormatException($"expected {count} values");

        /// <summary>Reads the name of an enum's variant. Its content follows, if it has any.</summary>
        public string Variant() => Next == ValueKind.String || Map() == 1 ? String() : throw new FormatException("expected one variant");

        /// <summary>Reads a whole list.</summary>
        public List<T> List<T>(Func<Reader, T> read)
        {
            int count = Array();
            var items = new List<T>(count);
            while (count-- > 0) items.Add(read(this));
            return items;
        }

        /// <summary>Reads a whole map. A key that is no text gets underscores if it would read like one that is.</summary>
        public Dictionary<TKey, T> Dictionary<TKey, T>(Func<Reader, TKey> readKey, Func<Reader, T> read) where TKey : notnull
        {
            int count = Map();
            var entries = new Dictionary<TKey, T>(count);
            HashSet<string>? taken = null;
            for (int left = count, start = at; left > 0; left--)
            {
                bool isText = Next == ValueKind.String;
                var key = readKey(this);
                if (!isText && key is string name)
                {
                    taken ??= new Reader(new ArraySegment<byte>(bytes, start, end - start)).TextKeys(count);
                    while (!taken.Add(name)) name += "_";
                    key = (TKey)(object)name;
                }
                entries[key] = read(this);
            }
            return entries;
        }

        HashSet<string> TextKeys(int count)
        {
            var keys = new HashSet<string>();
            while (count-- > 0)
            {
                var (key, _) = (Value(), Value());
                if (key.Kind == ValueKind.String) keys.Add(key.Read().String());
            }
            return keys;
        }

        /// <summary>Takes the next value as it is, whatever it holds.</summary>
        public Value Value()
        {
            int start = at;
            for (long left = 1; left > 0; left--) left += Enter();
            return new Value(new ArraySegment<byte>(bytes, start, at - start));
        }

        /// <summary>Steps over the next value, and says whether its lists and maps nest no deeper than this.</summary>
        internal bool NestsWithin(int depth)
        {
            if (depth == 0 && Next >= ValueKind.Array) return false;
            for (long left = Enter(); left > 0; left--)
            {
                if (!NestsWithin(depth - 1)) return false;
            }
            return true;
        }

        /// <summary>Steps over a plain value, or into a list or map. Returns how many values are directly inside.</summary>
        long Enter()
        {
            var kind = Head(out ulong number);
            if (kind == ValueKind.String || kind == ValueKind.Bytes) Take(number);
            return kind == ValueKind.Array ? (long)number : kind == ValueKind.Map ? 2 * (long)number : 0;
        }

        ulong Expect(ValueKind expected)
        {
            var kind = Head(out ulong number);
            return kind == expected ? number : throw new FormatException($"expected {expected}, but found {kind}");
        }

        /// <summary>Reads a value's marker and its number, which is a plain value's bits or another's length.</summary>
        ValueKind Head(out ulong number)
        {
            int marker = (int)Number(1);
            ValueKind kind;
            (kind, number) = marker switch
            {
                < 0x80 => (ValueKind.Unsigned, (ulong)marker),
                < 0x90 => (ValueKind.Map, (ulong)marker & 0x0f),
                < 0xa0 => (ValueKind.Array, (ulong)marker & 0x0f),
                < 0xc0 => (ValueKind.String, (ulong)marker & 0x1f),
                0xc0 => (ValueKind.Nil, 0UL),
                0xc1 => throw new FormatException("this is not MessagePack"),
                <= 0xc3 => (ValueKind.Bool, (ulong)marker & 1),
                <= 0xc6 => (ValueKind.Bytes, Number(1 << (marker - 0xc4))),
                <= 0xc9 => (ValueKind.Bytes, 1 + Number(1 << (marker - 0xc7))),
                0xca => (ValueKind.Float, (ulong)BitConverter.DoubleToInt64Bits(BitConverter.Int32BitsToSingle((int)Number(4)))),
                0xcb => (ValueKind.Float, Number(8)),
                <= 0xcf => (ValueKind.Unsigned, Number(1 << (marker - 0xcc))),
                <= 0xd3 => Signed(1 << (marker - 0xd0)),
                <= 0xd8 => (ValueKind.Bytes, 1 + (1UL << (marker - 0xd4))),
                <= 0xdb => (ValueKind.String, Number(1 << (marker - 0xd9))),
                <= 0xdd => (ValueKind.Array, Number(2 << (marker - 0xdc))),
                <= 0xdf => (ValueKind.Map, Number(2 << (marker - 0xde))),
                _ => (ValueKind.Negative, (ulong)(sbyte)marker),
            };
            return kind;
        }

        (ValueKind, ulong) Signed(int width)
        {
            int unused = 64 - 8 * width;
            long value = (long)(Number(width) << unused) >> unused;
            return (value < 0 ? ValueKind.Negative : ValueKind.Unsigned, (ulong)value);
        }

        ulong Number(int width)
        {
            ulong number = 0;
            for (int stop = at + Count((ulong)width); at < stop; at++) number = number << 8 | bytes[at];
            return number;
        }

        ArraySegment<byte> Take(ulong count)
        {
            var taken = new ArraySegment<byte>(bytes, at, Count(count));
            at += taken.Count;
            return taken;
        }

        int Count(ulong count) => count <= (ulong)(end - at) ? (int)count : throw new FormatException("the value is cut short");
    }
}
