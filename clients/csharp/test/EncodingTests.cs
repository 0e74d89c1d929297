// MessagePack, and the generated types that need no node to be checked.

using System;
using System.Linq;
using Sampler;

namespace Unzoned.Tests
{
    static class EncodingTests
    {
        static string Hex(Value value) => BitConverter.ToString(value.Bytes.ToArray()).Replace("-", "").ToLowerInvariant();

        static Value FromHex(string hex) =>
            new Value(new ArraySegment<byte>(Enumerable.Range(0, hex.Length / 2).Select(i => Convert.ToByte(hex.Substring(2 * i, 2), 16)).ToArray()));

        public static Suite All() => new Suite
        {
            { "each value has its shortest form, and comes back from it", () =>
            {
                (Value, string, string)[] cases =
                {
                    (127, "7f", "127"), (128, "cc80", "128"), (256, "cd0100", "256"), (65536, "ce00010000", "65536"),
                    (ulong.MaxValue, "cfffffffffffffffff", "18446744073709551615"), (-32, "e0", "-32"), (-33, "d0df", "-33"),
                    (-129, "d1ff7f", "-129"), (-32769, "d2ffff7fff", "-32769"), (long.MinValue, "d38000000000000000", "-9223372036854775808"),
                    (1.5, "cb3ff8000000000000", "1.5"), (true, "c3", "true"), (default, "c0", "null"), ("é", "a2c3a9", "\"é\""),
                    (Value.Map(("a", Value.List(1, false))), "81a1619201c2", "{\"a\":[1,false]}"),
                };
                foreach (var (value, hex, text) in cases) Assert.Equal((Hex(value), FromHex(hex).ToString()), (hex, text));
            } },
            { "a live query's key tells a whole float from an integer, and has the bytes of what JSON would change", () =>
            {
                Assert.Equal(Value.Map(("a", Value.List(1, 1.0, -2.0, 0.5))).ToExactJson(), "{\"a\":[1,1.0,-2.0,0.5]}");
                Assert.Equal(FromHex("81a161810702").ToExactJson(), "{\"$msgpack\":[129,161,97,129,7,2]}");
                Assert.Equal(Value.Map(("a", double.PositiveInfinity)).ToExactJson(), "{\"$msgpack\":[129,161,97,203,127,240,0,0,0,0,0,0]}");
            } },
            { "lengths are right on both sides of each limit", () =>
            {
                foreach (int length in new[] { 0, 15, 16, 31, 32, 255, 256, 65535, 65536 })
                {
                    Assert.Equal(((string?)(Value)new string('x', length))!.Length, length);
                    Assert.Equal(Value.List(new Value[length]).Read().List(r => r.Value()).Count, length);
                }
            } },
            { "forms that the client never writes are read or passed over", () =>
            {
                Assert.Equal(FromHex("96d005ca3fc00000c4020102d40107c70201ffffd9016e").ToString(), "[5,1.5,[1,2],[1,7],[1,255,255],\"n\"]");
            } },
            { "a key that is no text gives way to a text that reads the same", () =>
            {
                var map = FromHex("83c001a46e756c6c02a56e756c6c5f03");
                var entries = map.Read().Dictionary(r => r.Key(), r => r.Int());
                Assert.Same(entries.Select(it => $"{it.Key} {it.Value}"), new[] { "null__ 1", "null 2", "null_ 3" });
                Assert.Equal((int)map["null"], 2);
                Assert.Equal((int)FromHex("81c001")["null"], 1);
            } },
            { "a number that does not fit its type is an error, and is never cut", () =>
            {
                Assert.Throws<FormatException>(() => _ = (int)(Value)(1L << 31));
                Assert.Throws<FormatException>(() => _ = (int)(Value)(int.MinValue - 1L));
                Assert.Throws<FormatException>(() => _ = (ulong)(Value)(-1));
                Assert.Throws<FormatException>(() => _ = (long)(Value)ulong.MaxValue);
            } },
            { "damaged bytes fail only as a FormatException", () =>
            {
                var random = new Random(1);
                byte[] good = new Writer().Write(Samples.Everything()).ToValue().Bytes.ToArray();
                for (int round = 0; round < 5_000; round++)
                {
                    byte[] bytes = good.Take(round % 2 == 0 ? good.Length : random.Next(good.Length)).Append((byte)0).ToArray();
                    bytes[random.Next(bytes.Length)] = (byte)random.Next(256);
                    try
                    {
                        new Value(new ArraySegment<byte>(bytes)).Read().ReadEverything();
                    }
                    catch (FormatException)
                    {
                        // The only one that may come.
                    }
                }
                Assert.Throws<FormatException>(() => FromHex("ddffffffff").Read().List(r => r.Value()));
            } },
            { "fields and variants of a newer game do not spoil the rest", () =>
            {
                var all = Json.Parse(@"{""new"": [{}], ""by_offset"": {1: ""pink""}, ""orders"": [{""dive"": 3}, ""anchor""], ""outcomes"": [{""how"": ""Sank""}]}")
                    .Read().ReadEverything();
                Assert.Equal(all.ByOffset[1], Colour.Unknown_);
                Assert.Equal(((Order.Unknown)all.Orders[0]).Value_.ToString(), "{\"dive\":3}");
                Assert.True(all.Orders[1] is Order.Anchor && all.Outcomes[0] is Outcome.Unknown, "the variants are wrong");
            } },
            { "the library refers to nothing that ahead-of-time compilers forbid or strip", () =>
            {
                var library = typeof(Client).Assembly;
                Assert.Same(library.GetReferencedAssemblies().Select(it => it.Name), new[] { "netstandard" });
                string names = System.Text.Encoding.ASCII.GetString(System.IO.File.ReadAllBytes(library.Location));
                foreach (string forbidden in new[] { "Reflection.Emit", "Linq.Expressions", "Activator", "CallSite", "MakeGeneric", "GetMethod", "GetField", "GetPropert" })
                    Assert.True(!names.Contains(forbidden), $"it refers to {forbidden}");
            } },
        };
    }

    static class Samples
    {
        public static Everything Everything() => new Everything
        {
            Flag = true,
            Small = (sbyte.MinValue, byte.MaxValue, short.MinValue, ushort.MaxValue),
            Large = (int.MinValue, uint.MaxValue, long.MinValue, ulong.MaxValue),
            Floats = (0.1f, double.NegativeInfinity),
            Text = "ahoy 🐙",
            Letter = "é",
            Bytes = new byte[] { 0, 200 },
            Tally = 7,
            Maybe = "tally/a/b",
            Gold = 1UL << 60,
            Grid = { new() { 1, null } },
            ByNumber = { [3] = "three" },
            ByOffset = { [-1] = Colour.SeaGreen, [2] = null, [3] = Colour.Unknown },
            ByTally = { ["5"] = true, ["five"] = false },
            Orders =
            {
                new Order.Anchor(), new Order.Follow { Value_ = "aurora" }, new Order.Turn { Value_ = (-90, Colour.Red) },
                new Order.Value { Value_ = new Order.Patrol { Route = { (1, 2) }, Anchor_ = true } },
            },
            Outcomes = { new Outcome.Ignored(), new Outcome.List { List_ = { new List() } }, new Outcome.Mutinied { Votes = 3 } },
            Events = { new Event.Quiet(), new Event.Loud { C = "boom" } },
            Tree = new List { List_ = { new List(), new List() } },
            Either = "text",
            ABÉ = 1,
            _2nd = 2,
            ToString_ = 3,
            Everything_ = 4,
        };
    }
}
