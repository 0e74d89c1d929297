//! The one way in which files of secrets, tokens, keys and certificates are read.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Context, ensure};

/// A shorter secret could be guessed offline, from any one token that it has signed.
const MIN_SECRET_BYTES: usize = 32;
/// Fewer make a repeated word, or a row of dashes. Of random secrets in hex, under one in 25 million has fewer.
const MIN_DIFFERENT_CHARACTERS: usize = 8;
const ADVICE: &str = "make one with `openssl rand -hex 32`";

/// The file's text, whatever its byte-order mark and its line ends. Lines are trimmed, and those that begin with `#`
/// are left empty.
pub fn read_key_file(path: &Path) -> anyhow::Result<String> {
    let bytes = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    let text = encoding_rs::UTF_8.decode(&bytes).0.replace("\r\n", "\n");
    let lines = text.split(['\n', '\r']).map(str::trim);
    Ok(Vec::from_iter(lines.map(|line| if line.starts_with('#') { "" } else { line })).join("\n"))
}

/// The secrets in such a text: 1 to `most`, each on a line of its own, which may end in a comment.
///
/// Whatever else is on a line is an error, or a note that somebody had left there would become a key. No error quotes the file.
pub fn secrets(text: &str, most: usize) -> anyhow::Result<Vec<&str>> {
    let mut secrets = Vec::new();
    for (number, line) in (1..).zip(text.lines()) {
        let mut words = line.split_whitespace().take_while(|word| !word.starts_with('#'));
        let Some(secret) = words.next() else { continue };
        ensure!(
            words.next().is_none() && secret.is_ascii() && !secret.contains(char::is_control),
            "line {number} has a space, or a character that is not printable ASCII. If it is a comment, begin it \
             with `#`. If it is a secret, {ADVICE}"
        );
        ensure!(
            secret.len() >= MIN_SECRET_BYTES
                && BTreeSet::from_iter(secret.bytes()).len() >= MIN_DIFFERENT_CHARACTERS,
            "the secret on line {number} is too weak. It needs {MIN_SECRET_BYTES} characters, of which \
             {MIN_DIFFERENT_CHARACTERS} differ: {ADVICE}"
        );
        secrets.push(secret);
    }
    ensure!(!secrets.is_empty(), "there is no secret in it, and `#` begins a comment: {ADVICE}");
    ensure!(secrets.len() <= most, "it has {} secrets, and the most is {most}", secrets.len());
    Ok(secrets)
}

#[cfg(test)]
mod tests {
    use super::*;

    const FIRST: &str = "6f1d0c8e9b2a47d3a5c4e7f8091b2c3d";
    const SECOND: &str = "Zm9v#YmFy/cXV4+MTIzNDU2Nzg5MGFiYw==";

    fn read(bytes: impl AsRef<[u8]>) -> Result<Vec<String>, String> {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, bytes).unwrap();
        let text = read_key_file(file.path()).unwrap();
        secrets(&text, 2)
            .map(|all| all.into_iter().map(String::from).collect())
            .map_err(|why| why.to_string())
    }

    #[test]
    fn a_file_as_people_save_it_reads_like_a_clean_one() {
        let utf16 = format!("\u{feff}{FIRST}\r\n{SECOND}\r\n");
        for bytes in [
            format!("{FIRST}\n{SECOND}").into_bytes(),
            format!("\u{feff}{FIRST}\r\n\r\n{SECOND}\r\n").into(),
            format!("\u{feff}# Secrets for the login service, newest first\r{FIRST}\r\t{SECOND} \r").into(),
            format!("{FIRST}  # since May\n  #{FIRST}\n{SECOND}\t#old\n").into(),
            [b"# cl\xe9s\n", FIRST.as_bytes(), b"\n", SECOND.as_bytes()].concat(),
            utf16.encode_utf16().flat_map(u16::to_le_bytes).collect(),
        ] {
            assert_eq!(read(&bytes).unwrap(), [FIRST, SECOND], "{}", bytes.escape_ascii());
        }
    }

    #[test]
    fn a_note_or_a_weak_secret_is_refused_by_its_line_and_not_quoted() {
        for (line, complaint) in [
            ("// Secrets for the login service, newest first", "line 2 has a space"),
            ("hunter2", "line 2 is too weak"),
            (&"-".repeat(80), "line 2 is too weak"),
            (&"changeme".repeat(8), "line 2 is too weak"),
            (&format!("{FIRST}\0"), "line 2 has a space, or a character"),
        ] {
            let refusal = read(format!("{FIRST}\r\n{line}\r\n")).unwrap_err();
            assert!(refusal.contains(complaint) && !refusal.contains(line), "{refusal}");
        }
        assert!(read(format!("# {FIRST}\n")).unwrap_err().contains("no secret"));
        assert!(read(format!("{FIRST}\n").repeat(3)).unwrap_err().contains("the most is 2"));
    }
}
