// A value of no known type. It stays as MessagePack until somebody asks for a part of it.

using System;
using System.Globalization;
using System.Text;

namespace Unzoned
{
    /// <summary>Any value, for what has no generated type. The default is nil. Casts read it: <c>(long)reply["gold"]</c>.</summary>
    public readonly struct Value
    {
        static readonly byte[] NilBytes = { 0xc0 };

        readonly ArraySegment<byte> bytes;

        internal Value(ArraySegment<byte> bytes) => this.bytes = bytes;

        internal ArraySegment<byte> Bytes => bytes.Array == null ? new ArraySegment<byte>(NilBytes) : bytes;

        /// <summary>What it is.</summary>
        public ValueKind Kind => Read().Next;

        /// <summary>A field, which is nil if it is missing or this is no map.</summary>
        public Value this[string field]
        {
            get
            {
                var reader = Read();
                Value lookalike = default;
                for (int left = Kind == ValueKind.Map ? reader.Map() : 0; left > 0; left--)
                {
                    var (kind, key, value) = (reader.Next, reader.Key(), reader.Value());
                    if (key == field && kind == ValueKind.String) return value;
                    if (key == field) lookalike = value;
                }
                return lookalike;
            }
        }

        /// <summary>Makes a map, such as a task's arguments: <c>Value.Map(("to", 7), ("gold", 5))</c>.</summary>
        public static Value Map(params (string Key, Value Value)[] fields)
        {
            var writer = new Writer().Map(fields.Length);
            foreach (var (key, value) in fields) writer.String(key).Value(value);
            return writer.ToValue();
        }

        /// <summary>Makes a list.</summary>
        public static Value List(params Value[] items) => new Writer().List(items, (w, v) => w.Value(v)).ToValue();

        /// <summary>Starts to read it: as a list with <c>Read().List(r => r.Value())</c>, or as a generated type with <c>Read().ReadShip()</c>.</summary>
        public Reader Read() => new Reader(Bytes);

        /// <summary>Makes a boolean.</summary>
        public static implicit operator Value(bool value) => new Writer().Bool(value).ToValue();

        /// <summary>Makes an integer.</summary>
        public static implicit operator Value(int value) => new Writer().Int(value).ToValue();

        /// <summary>Makes an integer.</summary>
        public static implicit operator Value(uint value) => new Writer().UInt(value).ToValue();

        /// <summary>Makes an integer.</summary>
        public static implicit operator Value(long value) => new Writer().Int(value).ToValue();

        /// <summary>Makes an integer.</summary>
        public static implicit operator Value(ulong value) => new Writer().UInt(value).ToValue();

        /// <summary>Makes a floating-point number.</summary>
        public static implicit operator Value(double value) => new Writer().Double(value).ToValue();

        /// <summary>Makes text, or nil.</summary>
        public static implicit operator Value(string? value) => value == null ? default : new Writer().String(value).ToValue();

        /// <summary>Reads a boolean.</summary>
        public static explicit operator bool(Value value) => value.Read().Bool();

        /// <summary>Reads an integer.</summary>
        public static explicit operator int(Value value) => (int)value.Read().Int(int.MaxValue);

        /// <summary>Reads an integer.</summary>
        public static explicit operator long(Value value) => value.Read().Int();

        /// <summary>Reads an integer.</summary>
        public static explicit operator ulong(Value value) => value.Read().UInt();

        /// <summary>Reads any number.</summary>
        public static explicit operator double(Value value) => value.Kind switch
        {
            ValueKind.Unsigned => value.Read().UInt(),
            ValueKind.Negative => value.Read().Int(),
            _ => value.Read().Double(),
        };

        /// <summary>Reads text, or null for nil.</summary>
        public static explicit operator string?(Value value) => value.Kind == ValueKind.Nil ? null : value.Read().String();

        /// <summary>As JSON, unless it has a key that is no text, or a number that is not finite.</summary>
        public override string ToString() => Show(Read(), new StringBuilder()).ToString();

        /// <summary>JSON from which a node gets just this value. What JSON would change goes as its bytes.</summary>
        internal string ToExactJson() => SurvivesJson(Read()) ? ToString() : $"{{\"$msgpack\":[{string.Join(",", Bytes)}]}}";

        static bool SurvivesJson(Reader reader)
        {
            var kind = reader.Next;
            if (kind == ValueKind.Float)
            {
                // Mono prints some numbers as their neighbours, and -0 as 0.
                double number = reader.Double();
                return double.IsFinite(number) && double.TryParse(Digits(number), NumberStyles.Float, CultureInfo.InvariantCulture, out double again)
                    && BitConverter.DoubleToInt64Bits(again) == BitConverter.DoubleToInt64Bits(number);
            }
            if (kind is not (ValueKind.Array or ValueKind.Map))
            {
                reader.Value();
                return true;
            }
            for (int left = kind == ValueKind.Map ? reader.Map() : reader.Array(); left > 0; left--)
            {
                if (kind == ValueKind.Map && reader.Value().Kind != ValueKind.String || !SurvivesJson(reader)) return false;
            }
            return true;
        }

        /// <summary>A whole float keeps its fraction, or it would be read as an integer.</summary>
        static string Digits(double number)
        {
            string digits = number.ToString("R", CultureInfo.InvariantCulture);
            return double.IsFinite(number) && digits.IndexOfAny(new[] { '.', 'E' }) < 0 ? digits + ".0" : digits;
        }

        static StringBuilder Quote(string plain, StringBuilder text)
        {
            text.Append('"');
            foreach (char c in plain) _ = c < ' ' ? text.Append($"\\u{(int)c:x4}") : c is '"' or '\\' ? text.Append('\\').Append(c) : text.Append(c);
            return text.Append('"');
        }

        static StringBuilder Show(Reader reader, StringBuilder text)
        {
            var plain = CultureInfo.InvariantCulture;
            switch (reader.Next)
            {
                case ValueKind.Bool: return text.Append(reader.Bool() ? "true" : "false");
                case ValueKind.Unsigned: return text.Append(reader.UInt().ToString(plain));
                case ValueKind.Negative: return text.Append(reader.Int().ToString(plain));
                case ValueKind.Float: return text.Append(Digits(reader.Double()));
                case ValueKind.String: return Quote(reader.String(), text);
                case ValueKind.Bytes: return text.Append('[').Append(string.Join(",", reader.Bytes())).Append(']');
                case ValueKind.Array:
                    text.Append('[');
                    for (int left = reader.Array(); left > 0; left--) Show(reader, text).Append(left > 1 ? "," : "");
                    return text.Append(']');
                case ValueKind.Map:
                    text.Append('{');
                    for (int left = reader.Map(); left > 0; left--) Show(reader, Show(reader, text).Append(':')).Append(left > 1 ? "," : "");
                    return text.Append('}');
                default:
                    reader.TakeNil();
                    return text.Append("null");
            }
        }
    }
}
