//! The file that a process prints to, over all its lives.

use std::fs::{self, File};
use std::io;
use std::path::Path;
use std::process::{Command, Stdio};

pub fn attach<'a>(command: &'a mut Command, log: &Path) -> io::Result<&'a mut Command> {
    let file = File::options().create(true).append(true).open(log)?;
    Ok(command.stdin(Stdio::null()).stdout(file.try_clone()?).stderr(file))
}

/// Empty if there is none yet.
pub fn read(log: &Path) -> String {
    String::from_utf8_lossy(&fs::read(log).unwrap_or_default()).into()
}

/// Its last lines, under a heading.
pub fn end(log: &Path, lines: usize) -> String {
    let text = read(log);
    let all = Vec::from_iter(text.lines());
    format!("The end of {}:\n  {}", log.display(), all[all.len().saturating_sub(lines)..].join("\n  "))
}
