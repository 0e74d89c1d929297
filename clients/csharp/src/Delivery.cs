// Channels and direct messages. The cluster keeps no cursors, so the client's are what make each message come once.

using System;
using System.Collections.Generic;

namespace Unzoned
{
    /// <summary>What a <see cref="Delivery{TBody}"/> tells of.</summary>
    public enum DeliveryType
    {
        /// <summary>A handler sent this.</summary>
        Message,
        /// <summary>Some entries are no longer kept.</summary>
        Gap,
        /// <summary>The account has joined a channel.</summary>
        Joined,
        /// <summary>The account has left a channel, and has had all of its messages.</summary>
        Left,
    }

    /// <summary>An entry of a channel, or of the account's inbox, which holds its direct messages, joins and leaves.</summary>
    public sealed class Delivery<TBody>
    {
        internal Delivery(DeliveryType type, Message message, TBody body) =>
            (Type, Channel, Number, Missed, Unsure, Body) = (type, message.Channel, message.Number, message.Missed, message.Unsure, body);

        /// <summary>What it tells of.</summary>
        public DeliveryType Type { get; }

        /// <summary>Null for a direct message, and for a gap in the inbox.</summary>
        public string? Channel { get; }

        /// <summary>Its place in the channel or the inbox.</summary>
        public ulong Number { get; }

        /// <summary>Of a gap: how many entries, up to and including this one, were missed.</summary>
        public ulong Missed { get; }

        /// <summary>Of a gap: the cluster cannot tell how many. <see cref="Missed"/> is then at least 1, but there may be more, or none.</summary>
        public bool Unsure { get; }

        /// <summary>Of a message: what the handler sent. Any other delivery has the type's default.</summary>
        public TBody Body { get; }
    }

    /// <summary>The last entry that has come from the inbox, and from each channel. New ones ask for all that is kept.</summary>
    public sealed class Cursors
    {
        /// <summary>The inbox's.</summary>
        public ulong Inbox { get; set; }

        /// <summary>Those of the channels that the account is in.</summary>
        public Dictionary<string, ulong> Channels { get; set; } = new Dictionary<string, ulong>();

        /// <summary>It is empty until a restore or a recovery. Keep it with the rest.</summary>
        public CursorTrail Trail { get; set; } = new CursorTrail();

        internal static Cursors From(Value value) => new Cursors
        {
            Inbox = (ulong)value["inbox"],
            Channels = value["channels"].Read().Dictionary(r => r.String(), r => r.UInt()),
            Trail = CursorTrail.From(value["trail"]),
        };

        /// <summary>The <c>listen</c> that asks for what follows these, or else for what is sent from now on.</summary>
        internal static Value Request(Cursors? cursors)
        {
            if (cursors == null) return Protocol.Frame("listen", 0).ToValue();
            var frame = Protocol.Frame("listen", cursors.Trail.IsEmpty ? 1 : 2).String("cursors").Map(2).String("inbox").UInt(cursors.Inbox)
                .String("channels").Dictionary(cursors.Channels, (w, v) => w.String(v), (w, v) => w.UInt(v));
            return (cursors.Trail.IsEmpty ? frame : cursors.Trail.Write(frame.String("trail"))).ToValue();
        }

        internal Cursors Copy() =>
            new Cursors { Inbox = Inbox, Channels = new Dictionary<string, ulong>(Channels), Trail = Trail.Copy(Channels.Keys) };

        internal void Check()
        {
            if (Channels.Count > Protocol.MaxChannels) throw new ArgumentException($"cursors name at most {Protocol.MaxChannels} channels");
            foreach (string channel in Channels.Keys) Protocol.CheckLength(channel, Protocol.MaxNameBytes, "a channel's name");
        }

        internal void Advance(DeliveryType type, Message message)
        {
            Move(type == DeliveryType.Joined || type == DeliveryType.Left ? null : message.Channel, message.Number);
            if (message.Channel == null) return;
            if (type == DeliveryType.Joined) Move(message.Channel, message.After);
            if (type != DeliveryType.Left) return;
            Channels.Remove(message.Channel);
            Trail.Channels.Remove(message.Channel);
        }

        /// <summary>Without a channel, it moves the inbox's cursor.</summary>
        void Move(string? channel, ulong to)
        {
            Trail.Note(channel, channel == null ? Inbox : Channels.GetValueOrDefault(channel), to);
            if (channel == null) Inbox = to;
            else Channels[channel] = to;
        }
    }
}
