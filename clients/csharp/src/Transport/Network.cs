// Real timers and WebSockets, on the thread pool.

using System;
using System.Collections.Concurrent;
using System.Diagnostics;
using System.Net.Security;
using System.Net.WebSockets;
using System.Threading;
using System.Threading.Tasks;

namespace Unzoned
{
    /// <summary>Neither method blocks, or calls the listener.</summary>
    internal interface ISocket
    {
        void Send(Value frame);

        void Close();
    }

    internal interface ISocketListener
    {
        void Opened();

        /// <summary>More has come of a large frame.</summary>
        void ReceivedPart();

        void Received(Value frame);

        void Closed(string reason);
    }

    internal sealed class Network : IPlatform
    {
        readonly RemoteCertificateValidationCallback? checkCertificate;

        public Network(RemoteCertificateValidationCallback? checkCertificate) => this.checkCertificate = checkCertificate;

        public IDisposable After(int ms, Action action) => new Timer(_ => action(), null, ms, Timeout.Infinite);

        /// <summary>One clock stops while the machine sleeps, and the other may be put back.</summary>
        public Func<TimeSpan> StartStopwatch()
        {
            var (steady, date) = (Stopwatch.StartNew(), DateTime.UtcNow);
            return () => new TimeSpan(Math.Max(steady.Elapsed.Ticks, (DateTime.UtcNow - date).Ticks));
        }

        public ISocket Dial(string url, ISocketListener listener)
        {
            var connection = new Connection();
            Task.Run(() => connection.Run(new Uri(url), checkCertificate, listener));
            return connection;
        }

        sealed class Connection : ISocket
        {
            /// <summary>Each piece of a frame is a sign of life. One takes 2 s at 16 kbit/s.</summary>
            const int PieceBytes = 4096;
            /// <summary>Far more than any node sends.</summary>
            const int MaxFrameBytes = 16 << 20;

            readonly CancellationTokenSource closing = new CancellationTokenSource();
            readonly ConcurrentQueue<Value> unsent = new ConcurrentQueue<Value>();
            readonly SemaphoreSlim unsentCount = new SemaphoreSlim(0);

            public void Send(Value frame)
            {
                unsent.Enqueue(frame);
                unsentCount.Release();
            }

            /// <summary>On another thread, since cancelling runs whatever was waiting.</summary>
            public void Close() => Task.Run(() => closing.Cancel());

            public async Task Run(Uri url, RemoteCertificateValidationCallback? checkCertificate, ISocketListener listener)
            {
                try
                {
                    using var socket = await Dialer.Open(url, checkCertificate, closing.Token);
                    _ = Write(socket);
                    listener.Opened();
                    await Read(socket, listener);
                    listener.Closed("the connection was closed");
                }
                catch (Exception error)
                {
                    listener.Closed(error.GetBaseException().Message);
                }
            }

            /// <summary>A read is always under way, which is also what answers the node's own pings.</summary>
            static async Task Read(WebSocket socket, ISocketListener listener)
            {
                byte[] piece = new byte[PieceBytes];
                for (Writer? earlier = null; ;)
                {
                    var read = await socket.ReceiveAsync(new ArraySegment<byte>(piece), CancellationToken.None);
                    if (read.MessageType == WebSocketMessageType.Close) return;
                    var frame = (earlier ?? new Writer()).Raw(new ArraySegment<byte>(piece, 0, read.Count));
                    if (frame.ToValue().Bytes.Count > MaxFrameBytes) throw new FormatException("a frame is too large");
                    earlier = read.EndOfMessage ? null : frame;
                    if (read.EndOfMessage) listener.Received(frame.ToValue());
                    else listener.ReceivedPart();
                }
            }

            async Task Write(WebSocket socket)
            {
                try
                {
                    while (true)
                    {
                        await unsentCount.WaitAsync(closing.Token);
                        unsent.TryDequeue(out var frame);
                        await socket.SendAsync(frame.Bytes, WebSocketMessageType.Binary, true, CancellationToken.None);
                    }
                }
                catch (Exception)
                {
                    // The reader reports the loss, after what the node said last, which may explain it.
                }
            }
        }
    }
}
