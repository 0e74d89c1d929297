// What a game calls: tasks, watches and messages. The generated `GameClient` gives them the game's types.

using System;
using System.Threading.Tasks;

namespace Unzoned
{
    /// <summary>One session. It outlives its connections, and ends only by a logout, by being disposed of, or with a <see cref="SessionException"/>. Any thread may call it.</summary>
    public sealed class Client : IDisposable, ISessionOwner
    {
        readonly Host host;
        readonly Session session;
        readonly Watches watches;
        readonly Promise<Client> opened;
        readonly Ending ending;
        readonly Alarm openDeadline;
        Listener? listener;
        volatile bool isDisposed;

        Client(Options options, IPlatform platform)
        {
            host = new Host(options, platform);
            session = new Session(host, this);
            watches = new Watches(host, session);
            (opened, ending) = (new Promise<Client>(host.Options), new Ending(host));
            lock (host.Gate)
            {
                openDeadline = host.After(options.OpenTimeout.TotalMilliseconds,
                    () => session.End("unreachable", $"cannot open a session. The last try was {Status.Url}: {Status.Reason}"));
                session.Connect();
            }
        }

        /// <summary>Completes with the reason when the session is over.</summary>
        public Task<SessionException> Ended => ending.Shared;

        /// <summary>Whether it is connected, and to which node.</summary>
        public Status Status { get { lock (host.Gate) return session.Status; } }

        /// <summary>The cluster's name for the session, which <see cref="Options.TakeOver"/> takes.</summary>
        public string Session { get { lock (host.Gate) return session.Login.Session!; } }

        /// <summary>How many tasks are waiting for their answers.</summary>
        public int Unanswered { get { lock (host.Gate) return session.Outbox.Unanswered; } }

        /// <summary>How far the listener has been told. Give these to a later session to get exactly what follows.</summary>
        public Cursors? Cursors { get { lock (host.Gate) return listener?.Told?.Copy(); } }

        /// <summary>Opens a session. Call it on the game's thread, where all callbacks will then run.</summary>
        /// <exception cref="SessionException">The login was refused, or no node answered in time.</exception>
        public static Task<Client> Connect(Options options) => Connect(options, new Network(options.CheckCertificate));

        internal static Task<Client> Connect(Options options, IPlatform platform) => new Client(options.Checked(), platform).opened.Task;

        /// <summary>Sends a task, and completes with its reply once it is durable. Tasks run in the order of these calls, once each.</summary>
        /// <exception cref="RejectionException">The task changed nothing.</exception>
        /// <exception cref="SessionException">The session ended before the task's fate was known.</exception>
        public Task<Value> Call(string name, Value args = default, CallOptions? options = null) =>
            Call(name, w => args.Kind == ValueKind.Nil ? w.Map(0) : w.Value(args), r => r.Value(), options);

        /// <summary>The same, for generated code.</summary>
        public Task<T> Call<T>(string name, Func<Writer, Writer> writeArgs, Func<Reader, T> readReply, CallOptions? options = null)
        {
            var promise = new Promise<T>(host.Options);
            try
            {
                var call = new Call(name, writeArgs, options, (reply, error) => host.Tell(() => Settle(reply, error)));
                lock (host.Gate)
                {
                    if (session.Ending != null) return Task.FromException<T>(session.Ending);
                    if (session.IsLoggingOut) return Task.FromException<T>(new SessionException("logged_out", "the session is logging out"));
                    session.Outbox.Submit(call);
                }
            }
            catch (RejectionException rejection)
            {
                promise.Reject(rejection);
            }
            return promise.Task;

            void Settle(Value reply, Exception? error)
            {
                try
                {
                    if (error == null) promise.Resolve(WrongTypeException.Decode(reply, readReply, "the reply of a task that committed"));
                    else promise.Reject(error);
                }
                catch (WrongTypeException wrong)
                {
                    promise.Reject(wrong);
                }
            }
        }

        /// <summary>
        /// Gives the object now, and after it changes, until the result is disposed of. The value is nil while the object does not
        /// exist. The name of the only object of its kind is empty. A refusal ends the watch, and by default goes to <see cref="Options.OnError"/>.
        /// </summary>
        public IDisposable Watch(string kind, string name, Action<Value> onValue, Action<RejectionException>? onRefused = null) =>
            Watch(kind, name, r => r.Value(), onValue, onRefused);

        /// <summary>The same, for generated code.</summary>
        public IDisposable Watch<T>(string kind, string name, Func<Reader, T> read, Action<T> onValue, Action<RejectionException>? onRefused = null)
        {
            // A reference is written as its whole key if its name has a slash.
            string key = name == "" ? kind : name.StartsWith(kind + "/", StringComparison.Ordinal) ? name : $"{kind}/{name}";
            return StartWatch(key, value => onValue(WrongTypeException.Decode(value, read, key)), onRefused, null);
        }

        /// <summary>
        /// Gives what a live query replies now, and after that changes, until the result is disposed of. A refusal or a rejection ends the
        /// watch, and by default goes to <see cref="Options.OnError"/>.
        /// </summary>
        public IDisposable Live(string name, Value args, Action<Value> onValue, Action<RejectionException>? onRefused = null) =>
            Live(name, w => args.Kind == ValueKind.Nil ? w.Map(0) : w.Value(args), r => r.Value(), onValue, onRefused);

        /// <summary>The same, for generated code.</summary>
        public IDisposable Live<T>(string name, Func<Writer, Writer> writeArgs, Func<Reader, T> read, Action<T> onValue,
            Action<RejectionException>? onRefused = null)
        {
            string key = $"@live:{name}/{writeArgs(new Writer()).ToValue().ToExactJson()}";
            return StartWatch(key, value => onValue(WrongTypeException.Decode(value, read, key)), onRefused, null);
        }

        /// <summary>
        /// Watches what the account sees of a space, with looks as <c>read</c> makes them. A player may name only its own account. After
        /// a lost connection, the handlers are told only what has changed meanwhile.
        /// </summary>
        public Near<T> Near<T>(string space, string account, Func<Reader, T> read, Action<Member<T>>? onEnter = null,
            Action<Member<T>>? onChange = null, Action<Member<T>>? onLeave = null, Action<RejectionException>? onRefused = null)
        {
            var (key, scene) = ($"@eye:{space}/{account}", new Scene());
            var near = new Near<T>(look => WrongTypeException.Decode(look, read, key), Report, onEnter, onChange, onLeave);
            lock (host.Gate) near.Watch = StartWatch(key, _ => near.CatchUp(Latest()), onRefused, scene.Apply);
            return near;

            System.Collections.Generic.List<Member<byte[]>> Latest()
            {
                lock (host.Gate) return scene.Latest();
            }

            void Report(Exception error)
            {
                lock (host.Gate) host.Tell(System.Runtime.ExceptionServices.ExceptionDispatchInfo.Capture(error).Throw);
            }
        }

        IDisposable StartWatch(string key, Action<Value> onValue, Action<RejectionException>? onRefused, Action<Value>? onEach)
        {
            Protocol.CheckLength(key, Protocol.MaxKeyBytes, "a key");
            lock (host.Gate) return watches.Add(key, Show, Refuse, onEach);

            void Show(Value value)
            {
                if (!isDisposed) onValue(value);
            }

            void Refuse(RejectionException rejection)
            {
                if (!isDisposed) (onRefused ?? throw rejection)(rejection);
            }
        }

        /// <summary>
        /// Starts the delivery of the account's direct messages and channels, each in order and once. It starts from the cursors, or
        /// else from now: nothing is missed that is sent after the task completes.
        /// </summary>
        public Task Listen(Action<Delivery<Value>> onDelivery, Cursors? cursors = null) => Listen(r => r.Value(), onDelivery, cursors);

        /// <summary>The same, for generated code.</summary>
        public Task Listen<T>(Func<Reader, T> readBody, Action<Delivery<T>> onDelivery, Cursors? cursors = null)
        {
            cursors?.Check();
            lock (host.Gate)
            {
                if (listener != null) throw new InvalidOperationException("a client listens once: share the one callback");
                if (session.Ending != null) return Task.FromException(session.Ending);
                listener = new Listener(host, cursors, () => !isDisposed, (type, message) => onDelivery(new Delivery<T>(
                    type, message, type == DeliveryType.Message ? WrongTypeException.Decode(message.Payload, readBody, "a message") : default!)));
                session.Send(listener.Request());
                return listener.Started.Task;
            }
        }

        /// <summary>Waits for every answer, and then ends the session for good. The game sees the player leave.</summary>
        public async Task LogOut()
        {
            lock (host.Gate) session.LogOut();
            var error = await ending.Own().ConfigureAwait(false);
            if (error.Code != "logged_out") throw error;
        }

        /// <summary>Hangs up at once, and calls no watcher or listener again. The game sees the player drop, and unanswered tasks may or may not run.</summary>
        public void Dispose()
        {
            isDisposed = true;
            lock (host.Gate) session.End("closed", "the client was closed");
        }

        void ISessionOwner.Opened()
        {
            openDeadline.Cancel();
            watches.Opened();
            if (listener != null) session.Send(listener.Request());
            host.Tell(() => opened.Resolve(this));
        }

        void ISessionOwner.Pushed(Message message)
        {
            if (message.Type is "changed" or "error") watches.Received(message);
            else listener?.Received(message);
        }

        void ISessionOwner.Ended(SessionException error)
        {
            openDeadline.Cancel();
            var started = listener?.Started;
            host.Tell(() =>
            {
                opened.Reject(error);
                started?.Reject(error);
                ending.Tell(error);
            });
        }
    }
}
