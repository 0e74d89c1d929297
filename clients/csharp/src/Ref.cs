// The name of an object, typed by its kind.

using System;
using System.Globalization;

namespace Unzoned
{
    /// <summary>The name of an object, such as <c>7</c> or <c>"aurora"</c>. The first is the same as <c>"7"</c>.</summary>
    /// <typeparam name="TKind">One of the generated <c>Kind</c> classes, so that a ship is not taken for a player.</typeparam>
    public readonly struct Ref<TKind> : IEquatable<Ref<TKind>>
    {
        readonly string? name;

        Ref(string name) => this.name = name;

        /// <summary>Empty for the only object of its kind. A name that has a slash starts with its kind: <c>ship/a/b</c>.</summary>
        public string Name => name ?? "";

        /// <summary>Names an object.</summary>
        public static implicit operator Ref<TKind>(string name) => new Ref<TKind>(name ?? throw new ArgumentNullException(nameof(name)));

        /// <summary>Names an object by a number.</summary>
        public static implicit operator Ref<TKind>(long name) => name.ToString(CultureInfo.InvariantCulture);

        /// <summary>Whether they name the same object.</summary>
        public static bool operator ==(Ref<TKind> one, Ref<TKind> other) => one.Equals(other);

        /// <summary>Whether they name different objects.</summary>
        public static bool operator !=(Ref<TKind> one, Ref<TKind> other) => !one.Equals(other);

        /// <inheritdoc/>
        public bool Equals(Ref<TKind> other) => Name == other.Name;

        /// <inheritdoc/>
        public override bool Equals(object? other) => other is Ref<TKind> it && Equals(it);

        /// <inheritdoc/>
        public override int GetHashCode() => Name.GetHashCode();

        /// <inheritdoc/>
        public override string ToString() => Name;
    }
}
