//! Tables and JSON for a terminal. Players choose keys, values and accounts, so none of them may steer it.

use std::io::{ErrorKind, Write};
use std::sync::{Mutex, PoisonError};

use anyhow::Context;
use comfy_table::{Table, presets};
use unzoned_api::Key;

pub(super) fn table<const N: usize>(header: [&str; N], rows: impl Iterator<Item = Vec<String>>) -> String {
    let rows = rows.map(|row| Vec::from_iter(row.iter().map(|text| harmless(text))));
    Table::new().load_preset(presets::NOTHING).set_header(header.map(harmless)).add_rows(rows).trim_fmt()
}

/// Lays JSON out, keeping the order of its fields and the digits of its numbers.
pub(super) fn pretty(json: &str) -> String {
    let mut text = Vec::new();
    let mut from = serde_json::Deserializer::from_str(json);
    let laid_out = serde_transcode::transcode(&mut from, &mut serde_json::Serializer::pretty(&mut text));
    let text = laid_out.map_or(json.into(), |()| String::from_utf8_lossy(&text));
    Vec::from_iter(text.lines().map(harmless)).join("\n")
}

/// As `println!`, but the command goes on if that fails, and fails at its end.
macro_rules! say {
    ($($words:tt)*) => {
        $crate::cli::output::say(&format!($($words)*))
    };
}

static UNSAID: Mutex<Option<anyhow::Error>> = Mutex::new(None);

pub(super) fn say(text: &str) {
    if let Err(error) = print(text) {
        *UNSAID.lock().unwrap_or_else(PoisonError::into_inner) = Some(error);
    }
}

pub(super) fn check_all_was_said() -> anyhow::Result<()> {
    UNSAID.lock().unwrap_or_else(PoisonError::into_inner).take().map_or(Ok(()), Err)
}

/// False if the reader has left, as `head` does. That is no failure.
pub(super) fn print(text: &str) -> anyhow::Result<bool> {
    match writeln!(std::io::stdout(), "{text}") {
        Err(error) if error.kind() == ErrorKind::BrokenPipe => Ok(false),
        printed => printed.map(|()| true).context("cannot print"),
    }
}

/// Besides controls, there are marks that end a line, or turn it round.
fn steers(c: char) -> bool {
    c.is_control() || matches!(c, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
}

/// Escapes as JSON does, so JSON stays JSON.
pub(super) fn harmless(text: &str) -> String {
    let (mut safe, mut done) = (String::with_capacity(text.len()), 0);
    for (at, c) in text.char_indices().filter(|&(_, c)| steers(c)) {
        safe.extend([&text[done..at], &format!("\\u{:04x}", c as u32)]);
        done = at + c.len_utf8();
    }
    safe + &text[done..]
}

/// The character that an escape of ours stands for, and what follows it. `text` comes after a backslash.
fn unescape(text: &str) -> Option<(char, &str)> {
    let (digits, rest) = text.strip_prefix('u')?.split_at_checked(4)?;
    let c = char::from_u32(u32::from_str_radix(digits, 16).ok()?)?;
    (steers(c) || c == '\\').then_some((c, rest))
}

/// Replaces each backslash, and the text up to the next, by what `change` makes of that text.
fn map_backslashes(text: &str, change: impl Fn(&str) -> String) -> String {
    let mut pieces = text.split('\\');
    pieces.next().map(String::from).into_iter().chain(pieces.map(change)).collect()
}

/// Harmless, and [`parse_key`] gets it back: a backslash is escaped too, where it would pass for an escape.
pub(super) fn printable_key(key: &Key) -> String {
    let escape = |rest: &str| format!("\\{}{rest}", if unescape(rest).is_some() { "u005c" } else { "" });
    harmless(&map_backslashes(key.as_str(), escape))
}

pub(super) fn parse_key(printed: &str) -> Key {
    let restore = |text: &str| {
        let (c, rest) = unescape(text).unwrap_or(('\\', text));
        format!("{c}{rest}")
    };
    Key::from(map_backslashes(printed, restore).as_str())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_players_text_cannot_steer_the_terminal() {
        assert_eq!(table(["KEY"], [vec!["a\x1b[2J\nb".into()]].into_iter()), " KEY\n a\\u001b[2J\\u000ab");
        assert_eq!(pretty("{\"z\":\"\u{9b}\",\"a\":1}"), "{\n  \"z\": \"\\u009b\",\n  \"a\": 1\n}");
    }
}
