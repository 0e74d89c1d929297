// Tells an option that is left out from one that is null.

namespace Unzoned
{
    /// <summary>An argument that gets the game's default if it is left out. Any value converts to it, and so does null.</summary>
    public readonly struct Optional<T>
    {
        Optional(T value) => (Value, IsSet) = (value, true);

        /// <summary>Whether it was given.</summary>
        public bool IsSet { get; }

        /// <summary>What was given.</summary>
        public T Value { get; }

        /// <summary>Gives the argument.</summary>
        public static implicit operator Optional<T>(T value) => new Optional<T>(value);
    }
}
