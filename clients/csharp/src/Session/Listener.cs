// A session's part in channels and direct messages: it keeps the cursors, and gives them to each new node.

using System;

namespace Unzoned
{
    internal sealed class Listener
    {
        /// <summary>Done once nothing that is sent can be missed.</summary>
        public readonly Promise<bool> Started;
        /// <summary>How far the game has been told. It must not store cursors that are ahead of that.</summary>
        public Cursors? Told;
        readonly Host host;
        readonly Func<bool> isWanted;
        readonly Action<DeliveryType, Message> deliver;
        /// <summary>How far the nodes have sent. Unknown until the cluster has said where "now" is.</summary>
        Cursors? received;

        public Listener(Host host, Cursors? cursors, Func<bool> isWanted, Action<DeliveryType, Message> deliver)
        {
            (this.host, this.isWanted, this.deliver, Started) = (host, isWanted, deliver, new Promise<bool>(host.Options));
            (received, Told) = (cursors?.Copy(), cursors?.Copy());
            if (cursors != null) Started.Resolve(true);
        }

        public Value Request() => Cursors.Request(received);

        public void Received(Message message)
        {
            switch (message.Type)
            {
                case "listening" when message.Cursors != null: Start(message.Cursors); break;
                case "message": Deliver(DeliveryType.Message, message); break;
                case "gap": Deliver(DeliveryType.Gap, message); break;
                case "joined": Deliver(DeliveryType.Joined, message); break;
                case "left": Deliver(DeliveryType.Left, message); break;
            }
        }

        void Start(Cursors cursors)
        {
            received = cursors.Copy();
            host.Tell(() =>
            {
                lock (host.Gate) Told = cursors;
                Started.Resolve(true);
            });
        }

        void Deliver(DeliveryType type, Message message)
        {
            received?.Advance(type, message);
            host.Tell(() =>
            {
                if (!isWanted()) return;
                lock (host.Gate) Told?.Advance(type, message);
                deliver(type, message);
            });
        }
    }
}
