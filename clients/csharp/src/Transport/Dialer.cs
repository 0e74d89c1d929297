// From a URL to an open WebSocket.
//
// ClientWebSocket would do all of this, but it waits on a name's addresses one after another, and in .NET Standard it cannot
// be told which certificates to trust. So only the frames are left to the library.

using System;
using System.Collections.Generic;
using System.IO;
using System.Linq;
using System.Net;
using System.Net.Security;
using System.Net.Sockets;
using System.Net.WebSockets;
using System.Text;
using System.Threading;
using System.Threading.Tasks;

namespace Unzoned
{
    internal static class Dialer
    {
        /// <summary>How long one address has before the next is tried as well, as RFC 8305 advises.</summary>
        const int HeadStartMs = 250;
        const int MaxResponseBytes = 16 * 1024;

        /// <summary>Cancelling closes the socket, then or later. The caller sets the time limit.</summary>
        public static async Task<WebSocket> Open(Uri url, RemoteCertificateValidationCallback? checkCertificate, CancellationToken cancel)
        {
            bool isSecure = url.Scheme == "wss";
            int port = url.Port >= 0 ? url.Port : isSecure ? 443 : 80;
            var addresses = await Dns.GetHostAddressesAsync(url.DnsSafeHost);
            var socket = await ConnectToAny(addresses.Select(address => new IPEndPoint(address, port)), cancel);
            cancel.Register(socket.Dispose);
            Stream stream = new NetworkStream(socket, ownsSocket: true);
            if (isSecure)
            {
                var secure = new SslStream(stream, false, checkCertificate);
                await secure.AuthenticateAsClientAsync(url.DnsSafeHost);
                stream = secure;
            }
            await Upgrade(stream, url);
            return WebSocket.CreateFromStream(stream, false, Protocol.Subprotocol, Timeout.InfiniteTimeSpan);
        }

        /// <summary>The first to accept. The two families take turns, since it is usually a whole family that is out of reach.</summary>
        public static async Task<Socket> ConnectToAny(IEnumerable<IPEndPoint> addresses, CancellationToken cancel)
        {
            var untried = new Queue<IPEndPoint>(addresses.GroupBy(address => address.AddressFamily)
                .SelectMany(family => family.Select((address, turn) => Tuple.Create(address, turn))).OrderBy(it => it.Item2).Select(it => it.Item1));
            var (sockets, attempts) = (new List<Socket>(), new List<Task>());
            Exception failure = new IOException("the name has no address");
            try
            {
                while (untried.Count + attempts.Count > 0)
                {
                    if (untried.Count > 0) attempts.Add(Connect(untried.Dequeue(), sockets));
                    var first = await Task.WhenAny(attempts.Append(Task.Delay(HeadStartMs, cancel)));
                    cancel.ThrowIfCancellationRequested();
                    if (!attempts.Remove(first)) continue;
                    object outcome = await (Task<object>)first;
                    if (outcome is Socket winner && sockets.Remove(winner)) return winner;
                    failure = (Exception)outcome;
                }
                throw failure;
            }
            finally
            {
                foreach (var loser in sockets) loser.Dispose();
            }
        }

        /// <summary>The socket, or why not. Nobody waits for the losers, so they must not throw.</summary>
        static async Task<object> Connect(IPEndPoint address, List<Socket> sockets)
        {
            try
            {
                var socket = new Socket(address.AddressFamily, SocketType.Stream, ProtocolType.Tcp) { NoDelay = true };
                sockets.Add(socket);
                await socket.ConnectAsync(address);
                return socket;
            }
            catch (Exception error)
            {
                return error;
            }
        }

        static async Task Upgrade(Stream stream, Uri url)
        {
            byte[] request = Encoding.ASCII.GetBytes(
                $"GET {url.PathAndQuery} HTTP/1.1\r\nHost: {url.Authority}\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n" +
                $"Sec-WebSocket-Key: {Convert.ToBase64String(Guid.NewGuid().ToByteArray())}\r\nSec-WebSocket-Version: 13\r\n" +
                $"Sec-WebSocket-Protocol: {Protocol.Subprotocol}\r\n\r\n");
            await stream.WriteAsync(request, 0, request.Length);
            // A byte at a time, since what follows belongs to the WebSocket.
            byte[] response = new byte[MaxResponseBytes];
            int length = 0;
            while (length < 4 || response[length - 1] != '\n' || response[length - 3] != '\n')
            {
                if (length == MaxResponseBytes || await stream.ReadAsync(response, length++, 1) == 0)
                    throw new IOException("it did not finish the WebSocket handshake");
            }
            string text = Encoding.ASCII.GetString(response, 0, length);
            if (!text.StartsWith("HTTP/1.1 101", StringComparison.Ordinal)) throw new IOException($"it answered `{text.Split('\r')[0]}`");
            if (!text.Contains(Protocol.Subprotocol)) throw new IOException($"it does not speak {Protocol.Subprotocol}");
        }
    }
}
