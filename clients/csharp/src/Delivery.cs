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
            (Type, Channel, Number, Missed, Body) = (type, message.Channel, message.Number, message.Missed, body);

        /// <summary>What it tells of.</summary>
        public DeliveryType Type { get; }

        /// <summary>Null for a direct message, and for a gap in the inbox.</summary>
        public string? Channel { get; }

        /// <summary>Its place in the channel or the inbox.</summary>
        public ulong Number { get; }

        /// <summary>Of a gap: how many entries, up to and including this one, were missed.</summary>
        public ulong Missed { get; }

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

        internal static Cursors From(Value value) => new Cursors
        {
            Inbox = (ulong)value["inbox"],
            Channels = value["channels"].Read().Dictionary(r => r.String(), r => r.UInt()),
        };

        /// <summary>The <c>listen</c> that asks for what follows these, or else for what is sent from now on.</summary>
        internal static Value Request(Cursors? cursors) => cursors == null
            ? Protocol.Frame("listen", 0).ToValue()
            : Protocol.Frame("listen", 1).String("cursors").Map(2).String("inbox").UInt(cursors.Inbox)
                .String("channels").Dictionary(cursors.Channels, (w, v) => w.String(v), (w, v) => w.UInt(v)).ToValue();

        internal Cursors Copy() => new Cursors { Inbox = Inbox, Channels = new Dictionary<string, ulong>(Channels) };

        internal void Check()
        {
            if (Channels.Count > Protocol.MaxChannels) throw new ArgumentException($"cursors name at most {Protocol.MaxChannels} channels");
            foreach (string channel in Channels.Keys) Protocol.CheckLength(channel, Protocol.MaxNameBytes, "a channel's name");
        }

        internal void Advance(DeliveryType type, Message message)
        {
            if (type == DeliveryType.Joined || type == DeliveryType.Left || message.Channel == null) Inbox = message.Number;
            if (message.Channel == null) return;
            if (type == DeliveryType.Left) Channels.Remove(message.Channel);
            else Channels[message.Channel] = type == DeliveryType.Joined ? message.After : message.Number;
        }
    }
}
