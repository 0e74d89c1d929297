//! The game's names and words, as C# can take them.

use std::collections::BTreeSet;

const KEYWORDS: &str = "abstract as base bool break byte case catch char checked class const continue decimal default \
    delegate do double else enum event explicit extern false finally fixed float for foreach goto if implicit in int \
    interface internal is lock long namespace new null object operator out override params private protected public \
    readonly ref return sbyte sealed short sizeof stackalloc static string struct switch this throw true try typeof \
    uint ulong unchecked unsafe ushort using virtual void volatile while";

/// What every class has already.
const INHERITED: &str = "Equals Finalize GetHashCode GetType MemberwiseClone ReferenceEquals ToString";

/// The names that are taken in one class or list of parameters. A second use of one gets an underscore.
#[derive(Clone)]
pub(super) struct Scope(BTreeSet<String>);

impl Scope {
    pub fn without<'a>(taken: impl IntoIterator<Item = &'a str>) -> Scope {
        Scope(INHERITED.split(' ').chain(taken).map(String::from).collect())
    }

    /// For a type or a member: `hit_boss` is `HitBoss`.
    pub fn upper(&mut self, name: &str) -> String {
        self.take(capitalized(name))
    }

    /// For a parameter: `after_ms` is `afterMs`.
    pub fn lower(&mut self, name: &str) -> String {
        let name = capitalized(name);
        let mut letters = name.chars();
        let name =
            self.take(letters.next().into_iter().flat_map(char::to_lowercase).chain(letters).collect());
        if is_keyword(&name) { format!("@{name}") } else { name }
    }

    fn take(&mut self, mut name: String) -> String {
        while !self.0.insert(name.clone()) {
            name.push('_');
        }
        name
    }
}

fn capitalized(name: &str) -> String {
    let mut joined = String::new();
    for word in name.split(|c: char| !c.is_alphanumeric()) {
        let mut letters = word.chars();
        joined.extend(letters.next().into_iter().flat_map(char::to_uppercase).chain(letters));
    }
    if joined.starts_with(char::is_alphabetic) { joined } else { format!("_{joined}") }
}

fn is_keyword(word: &str) -> bool {
    KEYWORDS.split(' ').any(|keyword| keyword == word)
}

/// Checks the name of a namespace.
pub fn namespace(name: &str) -> Result<String, &'static str> {
    let is_word = |word: &str| {
        word.starts_with(|c: char| c.is_alphabetic() || c == '_')
            && word.chars().all(|c| c.is_alphanumeric() || c == '_')
            && !is_keyword(word)
    };
    match name.split('.').all(is_word) && name != "Unzoned" {
        true => Ok(name.into()),
        false => Err("give a namespace of your own, such as MyGame.Server"),
    }
}

pub(super) fn literal(text: &str) -> String {
    let escape = |unit| match u8::try_from(unit) {
        Ok(byte @ b' '..=b'~') if !b"\"\\".contains(&byte) => char::from(byte).into(),
        _ => format!("\\u{unit:04x}"),
    };
    format!("\"{}\"", text.encode_utf16().map(escape).collect::<String>())
}

/// A whole line, or nothing if there are no docs.
pub(super) fn comment(docs: &str) -> String {
    let line = docs.split_whitespace().collect::<Vec<_>>().join(" ");
    let line = line.replace('&', "&amp;").replace('<', "&lt;").replace('>', "&gt;");
    if line.is_empty() { line } else { format!("/// <summary>{line}</summary>\n") }
}

/// A heading, and whole lines in braces below it.
pub(super) fn block(heading: &str, body: &str) -> String {
    let indented = |line: &str| if line.is_empty() { "\n".into() } else { format!("    {line}\n") };
    format!("{heading}\n{{\n{}}}\n", body.trim_end().lines().map(indented).collect::<String>())
}
