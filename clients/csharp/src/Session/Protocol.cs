// The messages of docs/reference/protocol.md, and its limits.

using System;

namespace Unzoned
{
    internal static class Protocol
    {
        public const string Subprotocol = "unzoned.msgpack";
        public const int MaxUnacknowledged = 1024;
        public const int MaxFrameBytes = 256 * 1024;
        /// <summary>Of the arguments of a task that is sent before <c>opened</c> has come.</summary>
        public const int MaxEarlyTaskBytes = 1024;
        public const int MaxNameBytes = 128;
        public const int MaxKeyBytes = 512;
        public const int MaxTokenBytes = 8 * 1024;
        public const int MaxChannels = 64;
        public const int MaxDepth = 32;
        /// <summary>How far a takeover's number jumps, to clear the other device's resumes that are still on their way.</summary>
        public const ulong TakeoverStep = 1 << 20;

        public static readonly Value Ping = Frame("ping", 0).ToValue();
        public static readonly Value Confirm = Frame("confirm", 0).ToValue();
        public static readonly Value Logout = Frame("logout", 0).ToValue();

        /// <summary>Starts a message. That many more fields must follow.</summary>
        public static Writer Frame(string type, int fields) => new Writer().Map(1 + fields).String("type").String(type);

        public static void CheckLength(string text, int mostBytes, string what)
        {
            if (Writer.Utf8.GetByteCount(text ?? throw new ArgumentException($"{what} is null")) > mostBytes)
                throw new ArgumentException($"{what} has at most {mostBytes} bytes");
        }
    }

    /// <summary>Any message from a node. The fields that its type does not have are empty.</summary>
    internal sealed class Message
    {
        public string Type = "", Code = "", Text = "", Session = "", Address = "";
        public string? Key, Channel;
        public ulong Seq, Next, Number, After, Missed, Highest, Cell, RetryAfterMs;
        public bool Unsure;
        /// <summary>A reply, a watched value or a message's body.</summary>
        public Value Payload;
        public Cursors? Cursors;

        /// <summary>Throws a FormatException if the frame is no message.</summary>
        public Message(Value frame)
        {
            var reader = frame.Read();
            for (int left = reader.Map(); left > 0; left--)
            {
                string field = reader.String();
                if (reader.TakeNil()) continue;
                switch (field)
                {
                    case "type": Type = reader.String(); break;
                    case "code": Code = reader.String(); break;
                    case "message": Text = reader.String(); break;
                    case "session": Session = reader.String(); break;
                    case "address": Address = reader.String(); break;
                    case "key": Key = reader.String(); break;
                    case "channel": Channel = reader.String(); break;
                    case "seq": Seq = reader.UInt(); break;
                    case "next": Next = reader.UInt(); break;
                    case "number": Number = reader.UInt(); break;
                    case "after": After = reader.UInt(); break;
                    case "missed": Missed = reader.UInt(); break;
                    case "unsure": Unsure = reader.Bool(); break;
                    case "highest": Highest = reader.UInt(); break;
                    case "cell": Cell = reader.UInt(); break;
                    case "retry_after_ms": RetryAfterMs = reader.UInt(); break;
                    case "cursors": Cursors = Cursors.From(reader.Value()); break;
                    case "reply" or "value" or "body": Payload = reader.Value(); break;
                    default: reader.Value(); break;
                }
            }
            if (Type == "") throw new FormatException("it has no type");
        }
    }
}
