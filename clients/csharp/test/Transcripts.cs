// Runs the transcripts that all clients share. Their README says what each line means.

using System;
using System.Collections.Generic;
using System.IO;
using System.Linq;
using System.Text.RegularExpressions;
using System.Threading.Tasks;

namespace Unzoned.Tests
{
    sealed class Transcripts
    {
        readonly MockPlatform platform = new MockPlatform();
        readonly GameLoop loop = new GameLoop();
        readonly List<(string Who, string What)> outputs = new List<(string, string)>();
        readonly HashSet<MockSocket> dialed = new HashSet<MockSocket>(), gone = new HashSet<MockSocket>(), frozen = new HashSet<MockSocket>();
        readonly Dictionary<string, IDisposable> watches = new Dictionary<string, IDisposable>();
        readonly Queue<TaskCompletionSource<string>> askers = new Queue<TaskCompletionSource<string>>();
        Client client = null!;
        int calls;

        public static Suite All()
        {
            var (suite, known) = (new Suite(), new Dictionary<string, string[]>());
            var files = Directory.GetFiles("../transcripts", "*.txt").OrderBy(name => name, StringComparer.Ordinal);
            foreach (string text in files.SelectMany(file => File.ReadAllText(file).Split("\n= ").Skip(1)))
            {
                string[] own = text.Split('\r', '\n').Where(line => line != "" && line[0] != '#').ToArray();
                string[] lines = known[own[0]] = own.Skip(1).SelectMany(line => line.StartsWith("as in ") ? known[line[6..]] : new[] { line }).ToArray();
                suite.Add(own[0], () => new Transcripts().Play(lines));
            }
            Assert.True(suite.Count > 0, "there are no transcripts");
            return suite;
        }

        void Play(string[] lines)
        {
            foreach (string line in lines)
            {
                var parts = Regex.Match(line, @"^(\w+) (is \w+|\w+) ?(.*)$").Groups;
                var (who, verb, json) = (parts[1].Value, parts[2].Value, parts[3].Length > 0 ? Json.Parse(parts[3].Value) : default);
                if (verb is "is dialed" or "is dropped" or "gets" or "sees")
                {
                    var next = outputs.Find(it => it.Who == who);
                    Assert.Equal(next.What, $"{verb} {Json.Show(json)}", $"at `{line}`");
                    outputs.Remove(next);
                    continue;
                }
                Assert.Equal(string.Join(", ", outputs), "", $"before `{line}`");
                if (who == "do") OnTheLoop(() => Game(verb, json));
                else Node(platform.Sockets[int.Parse(who) - 1], verb, json);
                Collect();
            }
            Assert.Equal(string.Join(", ", outputs), "", "at the end");
        }

        void OnTheLoop(Action action)
        {
            loop.Post(_ => action(), null);
            loop.Poll();
        }

        void Node(MockSocket socket, string verb, Value json)
        {
            if (verb == "accepts") socket.Listener.Opened();
            if (verb == "freezes") frozen.Add(socket);
            if (verb is "says" or "ends") socket.Listener.Received(json);
            if (verb is "closes" or "ends" && gone.Add(socket)) socket.Listener.Closed("closed");
        }

        void Game(string verb, Value json)
        {
            switch (verb)
            {
                case "connect": Connect(json); break;
                case "call": Call(json); break;
                case "watch":
                    string[] key = $"{(string?)json}/".Split('/');
                    watches[json.ToString()] = client.Watch(key[0], key[1], value => See(("key", json), ("value", value)), no => See(("key", json), ("error", no.Code)));
                    break;
                case "join": client.Watch((string)json!, "", _ => { }, _ => { }); break;
                case "near":
                    var (space, account) = ((string)json["space"]!, (string)json["account"]!);
                    client.Near(space, account, r => r.Value(), it => See("entered", it), it => See("changed", it), it => See(("left", it.Id)),
                        no => See(("key", $"@eye:{space}/{account}"), ("error", no.Code)));
                    break;
                case "unwatch": watches[json.ToString()].Dispose(); break;
                case "listen": client.Listen(Deliver, json.Kind == ValueKind.Nil ? null : Cursors.From(json)); break;
                case "logout": _ = client.LogOut(); break;
                case "token" when json.Kind == ValueKind.Nil: askers.Dequeue().SetException(new IOException("none")); break;
                case "token": askers.Dequeue().SetResult((string)json!); break;
                case "stall": platform.StalledMs += (int)json; break;
                case "wait" or "await": Assert.True(Wait((int)json, verb == "await") || verb == "wait", "the client did nothing"); break;
                default: throw new Exception($"what is `{verb}`?");
            }
        }

        static TimeSpan? Time(Value ms) => ms.Kind == ValueKind.Nil ? null : TimeSpan.FromMilliseconds((long)ms);

        async void Connect(Value json)
        {
            var options = new Options { Urls = new[] { "ws://a", "ws://b" }, TakeOver = (string?)json["takeOver"] };
            (options.OpenTimeout, options.Silence) = (Time(json["openTimeoutMs"]) ?? options.OpenTimeout, Time(json["silenceMs"]) ?? options.Silence);
            if (json["asks"].Kind == ValueKind.Nil) options.Token = "t";
            else options.GetToken = Ask;
            try
            {
                client = await Client.Connect(options, platform);
                See(("opened", client.Session));
                throw await client.Ended;
            }
            catch (SessionException error)
            {
                See(("ended", error.Code));
            }
        }

        Task<string> Ask()
        {
            See(("asked", true));
            askers.Enqueue(new TaskCompletionSource<string>());
            return askers.Last().Task;
        }

        async void Call(Value json)
        {
            int call = ++calls;
            var options = new CallOptions { Id = (string?)json["id"], Slot = (string?)json["slot"], TimeToLive = Time(json["timeToLiveMs"]) };
            try
            {
                See(("call", call), ("reply", await client.Call((string)json["name"]!, json["args"], options)));
            }
            catch (Exception error)
            {
                See(("call", call), ("error", (error as RejectionException)?.Code ?? ((SessionException)error).Code));
            }
        }

        void Deliver(Delivery<Value> it)
        {
            (string, Value Value)[] fields =
            {
                ("delivery", it.Type.ToString().ToLowerInvariant()), ("channel", it.Channel), ("number", it.Number),
                ("body", it.Body), ("missed", it.Type == DeliveryType.Gap ? it.Missed : default(Value)),
                ("unsure", it.Unsure ? true : default(Value)),
            };
            See(fields.Where(field => field.Value.Kind != ValueKind.Nil).ToArray());
        }

        bool Wait(int ms, bool stopsAtOutput)
        {
            for (; ms > 0; ms -= 10)
            {
                platform.Advance(10);
                foreach (var socket in platform.Sockets)
                {
                    if (socket.Frames.RemoveAll(frame => (string?)frame["type"] == "ping") > 0 && !frozen.Contains(socket)) socket.Say("{'type': 'pong'}");
                }
                Collect();
                if (stopsAtOutput && outputs.Count > 0) return true;
            }
            return false;
        }

        void See(string what, Member<Value> it) => See((what, it.Id), ("x", it.X), ("y", it.Y), ("look", it.Look));

        void See(params (string, Value)[] fields) => outputs.Add(("game", $"sees {Json.Show(Value.Map(fields))}"));

        void Collect()
        {
            while (loop.Poll()) continue;
            foreach (var socket in platform.Sockets)
            {
                string who = $"{platform.Sockets.IndexOf(socket) + 1}";
                if (dialed.Add(socket)) outputs.Add((who, "is dialed null"));
                outputs.AddRange(socket.Frames.Select(frame => (who, $"gets {Json.Show(frame)}")));
                socket.Frames.Clear();
                if (socket.IsClosed && gone.Add(socket)) outputs.Add((who, "is dropped null"));
            }
        }
    }
}
