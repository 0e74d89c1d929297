// Writes MessagePack. Each method returns the writer, so that generated code is one expression for each value.

using System;
using System.Collections.Generic;
using System.Text;

namespace Unzoned
{
    /// <summary>Writes MessagePack. Generated code uses it, and a game seldom has to.</summary>
    public sealed class Writer
    {
        /// <summary>It throws on half of a character, where the usual one would change the text without a word.</summary>
        internal static readonly UTF8Encoding Utf8 = new UTF8Encoding(false, true);

        byte[] bytes = new byte[64];
        int length, depth;

        /// <summary>Writes no value: <c>None</c>, or <c>()</c>.</summary>
        public Writer Nil() => Put(0xc0, 0, 0);

        /// <summary>Writes a boolean.</summary>
        public Writer Bool(bool value) => Put(value ? 0xc3 : 0xc2, 0, 0);

        /// <summary>Writes a signed integer of any width.</summary>
        public Writer Int(long value) =>
            value >= 0 ? UInt((ulong)value)
            : value >= -32 ? Put((byte)value, 0, 0)
            : value >= sbyte.MinValue ? Put(0xd0, (ulong)value, 1)
            : value >= short.MinValue ? Put(0xd1, (ulong)value, 2)
            : value >= int.MinValue ? Put(0xd2, (ulong)value, 4)
            : Put(0xd3, (ulong)value, 8);

        /// <summary>Writes an unsigned integer of any width.</summary>
        public Writer UInt(ulong value) =>
            value < 128 ? Put((int)value, 0, 0)
            : value <= byte.MaxValue ? Put(0xcc, value, 1)
            : value <= ushort.MaxValue ? Put(0xcd, value, 2)
            : value <= uint.MaxValue ? Put(0xce, value, 4)
            : Put(0xcf, value, 8);

        /// <summary>Writes an <c>f32</c>.</summary>
        public Writer Single(float value) => Put(0xca, (uint)BitConverter.SingleToInt32Bits(value), 4);

        /// <summary>Writes an <c>f64</c>.</summary>
        public Writer Double(double value) => Put(0xcb, (ulong)BitConverter.DoubleToInt64Bits(value), 8);

        /// <summary>Writes text.</summary>
        public Writer String(string value)
        {
            int count = Utf8.GetByteCount(Required(value));
            _ = count < 32 ? Put(0xa0 | count, 0, 0) : count < 256 ? Put(0xd9, (ulong)count, 1) : Sized(0xda, count);
            Reserve(count);
            length += Utf8.GetBytes(value, 0, value.Length, bytes, length);
            return this;
        }

        /// <summary>Writes a <c>Vec&lt;u8&gt;</c>, which is a list of numbers.</summary>
        public Writer Bytes(byte[] value) => List(value, (w, v) => w.UInt(v));

        /// <summary>Writes the name of an object.</summary>
        public Writer Ref<TKind>(Ref<TKind> value) => String(value.Name);

        /// <summary>Writes a value that is encoded already.</summary>
        public Writer Value(Value value) => Raw(value.Bytes);

        /// <summary>Starts a list. That many values must follow.</summary>
        public Writer Array(int count) => Container(0x90, 0xdc, count);

        /// <summary>Starts a map. That many keys must follow, each with its value.</summary>
        public Writer Map(int count) => Container(0x80, 0xde, count);

        /// <summary>Writes a whole list.</summary>
        public Writer List<T>(IReadOnlyList<T> items, Func<Writer, T, Writer> write)
        {
            Array(Required(items).Count);
            for (int i = 0; i < items.Count; i++) write(this, items[i]);
            return this;
        }

        /// <summary>Writes a whole map.</summary>
        public Writer Dictionary<TKey, T>(
            Dictionary<TKey, T> entries, Func<Writer, TKey, Writer> writeKey, Func<Writer, T, Writer> write)
            where TKey : notnull
        {
            Map(Required(entries).Count);
            foreach (var entry in entries) write(writeKey(this, entry.Key), entry.Value);
            return this;
        }

        /// <summary>Writes a value, or nil.</summary>
        public Writer Option<T>(T? value, Func<Writer, T, Writer> write) where T : class => value is null ? Nil() : write(this, value);

        /// <summary>Writes a value, or nil.</summary>
        public Writer Option<T>(T? value, Func<Writer, T, Writer> write) where T : struct => value is null ? Nil() : write(this, value.Value);

        /// <summary>Writes a key and its value, unless that is null.</summary>
        public Writer Field<T>(string key, T? value, Func<Writer, T, Writer> write) where T : class => value is null ? this : write(String(key), value);

        /// <summary>Writes a key and its value, unless that is null.</summary>
        public Writer Field<T>(string key, T? value, Func<Writer, T, Writer> write) where T : struct => value is null ? this : write(String(key), value.Value);

        /// <summary>Writes a key and its value, even null, if that has been set.</summary>
        public Writer FieldIfSet<T>(string key, Optional<T> value, Func<Writer, T, Writer> write) => value.IsSet ? write(String(key), value.Value) : this;

        /// <summary>Writes one of the game's classes.</summary>
        public Writer Object<T>(T value, Func<Writer, T, Writer> write) where T : class
        {
            // Otherwise one that holds itself would overflow the stack, which ends the process.
            if (++depth > 2 * Protocol.MaxDepth) throw new ArgumentException($"arguments nest at most {Protocol.MaxDepth} deep");
            write(this, Required(value));
            depth--;
            return this;
        }

        /// <summary>What has been written, which must be one whole value.</summary>
        public Value ToValue() => new Value(new ArraySegment<byte>(bytes, 0, length));

        internal static T Required<T>(T? value) where T : class =>
            value ?? throw new ArgumentException("a value is null, and its type in the game is not an Option");

        internal Writer Raw(ArraySegment<byte> raw)
        {
            Reserve(raw.Count);
            raw.CopyTo(bytes, length);
            length += raw.Count;
            return this;
        }

        Writer Container(int small, int large, int count)
        {
            if (count < 0) throw new ArgumentOutOfRangeException(nameof(count));
            return count < 16 ? Put(small | count, 0, 0) : Sized(large, count);
        }

        Writer Sized(int marker, int count) =>
            count <= ushort.MaxValue ? Put(marker, (ulong)count, 2) : Put(marker + 1, (ulong)count, 4);

        Writer Put(int marker, ulong number, int width)
        {
            Reserve(1 + width);
            bytes[length++] = (byte)marker;
            while (width-- > 0) bytes[length++] = (byte)(number >> (8 * width));
            return this;
        }

        void Reserve(int more)
        {
            if (length + more > bytes.Length) System.Array.Resize(ref bytes, Math.Max(2 * bytes.Length, length + more));
        }
    }
}
