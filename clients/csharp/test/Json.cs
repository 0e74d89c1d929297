// Just enough JSON for the transcripts and a cluster's file. .NET Standard has none.

using System.Collections.Generic;
using System.Globalization;
using System.Linq;
using System.Text.RegularExpressions;

namespace Unzoned.Tests
{
    static class Json
    {
        static readonly Regex Token = new Regex(@"""(?:[^""\\]|\\.)*""|[-+.\w]+|[\[\]{}]");

        public static Value Parse(string text) => Parse(new Queue<string>(Token.Matches(text).Select(match => match.Value)));

        /// <summary>With every map's keys in order, so that equal values have equal text.</summary>
        public static string Show(Value value) => value.Kind switch
        {
            ValueKind.Map => "{" + string.Join(",", value.Read().Dictionary(r => r.Key(), r => Show(r.Value())).Select(it => $"{it.Key}:{it.Value}").OrderBy(it => it)) + "}",
            ValueKind.Array => "[" + string.Join(",", value.Read().List(r => Show(r.Value()))) + "]",
            _ => value.ToString(),
        };

        static Value Parse(Queue<string> tokens)
        {
            string token = tokens.Dequeue();
            if (token is "[" or "{")
            {
                var items = new List<Value>();
                while (tokens.Peek() is not ("]" or "}")) items.Add(Parse(tokens));
                tokens.Dequeue();
                var writer = token == "[" ? new Writer().Array(items.Count) : new Writer().Map(items.Count / 2);
                return items.Aggregate(writer, (w, item) => w.Value(item)).ToValue();
            }
            if (token[0] == '"') return Regex.Unescape(token[1..^1]);
            if (token == "null") return default;
            if (bool.TryParse(token, out bool flag)) return flag;
            if (ulong.TryParse(token, out ulong unsigned)) return unsigned;
            return long.TryParse(token, out long signed) ? signed : (Value)double.Parse(token, CultureInfo.InvariantCulture);
        }
    }
}
