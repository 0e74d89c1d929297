// The ways in which a call fails. They differ in what is known of the task.

using System;

namespace Unzoned
{
    /// <summary>The task changed nothing, and never will. Or a watch was refused.</summary>
    public sealed class RejectionException : Exception
    {
        internal RejectionException(string code, string message) : base(message) => Code = code;

        /// <summary><c>rejected</c> if the handler refused. The protocol lists the others.</summary>
        public string Code { get; }
    }

    /// <summary>The session is over, or never began. A task that was waiting for its answer may or may not have run.</summary>
    public sealed class SessionException : Exception
    {
        internal SessionException(string code, string message) : base(message) => Code = code;

        /// <summary>The server's, such as <c>bad_token</c> or <c>unknown_session</c>, or <c>closed</c> or <c>unreachable</c>.</summary>
        public string Code { get; }
    }

    /// <summary>A reply, a watched value or a message is not of the generated type. If it is a reply, its task has committed.</summary>
    public sealed class WrongTypeException : Exception
    {
        WrongTypeException(string what, Value value, Exception cause)
            : base($"{what} is not of the expected type ({cause.Message}): generate the types again", cause) => Value = value;

        /// <summary>What came.</summary>
        public Value Value { get; }

        internal static T Decode<T>(Value value, Func<Reader, T> read, string what)
        {
            try
            {
                return read(value.Read());
            }
            catch (Exception cause)
            {
                throw new WrongTypeException(what, value, cause);
            }
        }
    }
}
