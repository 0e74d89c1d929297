// Tells an option that is left out from one that is null.

using System;

namespace Unzoned
{
    /// <summary>An argument or a field that stands for the game's default if it is left out. Any value converts to it, and so does null.</summary>
    public readonly struct Optional<T>
    {
        readonly T value;

        Optional(T value) => (this.value, IsSet) = (value, true);

        /// <summary>Whether it was given.</summary>
        public bool IsSet { get; }

        /// <summary>What was given. It throws if nothing was.</summary>
        public T Value => IsSet ? value : throw new InvalidOperationException("it was left out, and stands for a default that only the game knows: look at IsSet first");

        /// <summary>Gives it.</summary>
        public static implicit operator Optional<T>(T value) => new Optional<T>(value);
    }
}
