//! Where `events` puts its lines. The cluster deletes them afterwards, so each kind of sink must prove that it has them.

use std::ffi::OsString;
use std::fs::File;
use std::io::{self, Write};
use std::os::fd::AsFd;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::process::Command;

use anyhow::{Context, ensure};

pub(super) enum Sink {
    /// The proof is a sync, after which it still has a name.
    File(File),
    /// The proof is that it has read all of its input, and has exited with 0.
    Consumer { program: OsString, args: Vec<OsString> },
}

impl Sink {
    /// Without a `consumer`, it is the standard output. A pipe or a terminal proves nothing, and is refused.
    pub fn new(consumer: Vec<OsString>) -> anyhow::Result<Sink> {
        let mut words = consumer.into_iter();
        if let Some(program) = words.next() {
            return Ok(Sink::Consumer { program, args: words.collect() });
        }
        let out = File::from(io::stdout().as_fd().try_clone_to_owned()?);
        ensure!(
            out.metadata()?.is_file(),
            "nothing was read: events are deleted once they are read, and only a file or a program can confirm that it has \
             them. Add `>> FILE`, or put `-- PROGRAM` in place of `| PROGRAM`. With `-- cat` they are only shown"
        );
        end_last_line(&out).context("nothing was read, since the output cannot be written")?;
        sync_name(&out).context("nothing was read, since the folder of the output cannot be synced")?;
        Ok(Sink::File(out))
    }

    /// Returns once the lines are safe.
    pub fn give(&self, lines: &[u8]) -> anyhow::Result<()> {
        match self {
            Sink::File(file) => append(file, lines),
            Sink::Consumer { program, args } => feed(Command::new(program).args(args), lines)
                .with_context(|| format!("the consumer {program:?}")),
        }
    }
}

/// The shell may have just made the file, and its own syncs do not cover its name.
fn sync_name(out: &File) -> io::Result<()> {
    let folder = std::fs::read_link("/proc/self/fd/1").ok().and_then(|path| File::open(path.parent()?).ok());
    match folder {
        Some(folder) => folder.sync_all(),
        // A supervisor may have opened the file in a folder that we may not read.
        #[cfg(target_os = "linux")]
        None => Ok(rustix::fs::syncfs(out)?),
        #[cfg(not(target_os = "linux"))]
        None => out.sync_all(),
    }
}

/// A full disk or a kill may have cut it short, and the next event would then be a part of it.
fn end_last_line(mut out: &File) -> io::Result<()> {
    let Some(last) = out.metadata()?.len().checked_sub(1) else { return Ok(()) };
    // A shell opens it for writing only. If we may not read it, an empty line is the lesser harm.
    let mut byte = [0];
    let read = File::open("/dev/stdout").and_then(|file| file.read_exact_at(&mut byte, last));
    if read.is_ok() && byte == *b"\n" { Ok(()) } else { out.write_all(b"\n") }
}

fn append(mut file: &File, lines: &[u8]) -> anyhow::Result<()> {
    file.write_all(lines)?;
    file.sync_data()?;
    ensure!(file.metadata()?.nlink() > 0, "their file has been deleted");
    Ok(())
}

fn feed(consumer: &mut Command, lines: &[u8]) -> anyhow::Result<()> {
    let (mut input, mut writer) = io::pipe()?;
    let mut running = consumer.stdin(input.try_clone()?).spawn().context("it cannot be started")?;
    let (status, unread, written) = std::thread::scope(|scope| {
        let writing = scope.spawn(move || writer.write_all(lines));
        // We hold the pipe open too, so what the consumer leaves stays there.
        (running.wait(), io::copy(&mut input, &mut io::sink()), writing.join().expect("it does not panic"))
    });
    let (status, unread, ()) = (status?, unread?, written?);
    ensure!(status.success(), "it has ended with {status}");
    ensure!(unread == 0, "it has ended before it read the last {unread} bytes of its input");
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_consumer_has_taken_lines_only_if_it_has_read_them_all_and_succeeded() {
        for (script, length, failure) in [
            ("cat >/dev/null", 10, None),
            ("cat /dev/stdin >/dev/null", 5 << 20, None),
            ("cat >/dev/null; exit 3", 10, Some("exit status: 3")),
            ("cat >/dev/null; kill -9 $$", 10, Some("signal: 9")),
            ("true", 10, Some("the last 10 bytes")),
            ("head -n 1 >/dev/null", 5 << 20, Some("before it read")),
        ] {
            let sink = Sink::new(["sh", "-c", script].map(OsString::from).into()).unwrap();
            let said = sink.give(&vec![b'\n'; length]).err().map(|error| format!("{error:#}"));
            assert_eq!(said.is_some(), failure.is_some(), "{script}: {said:?}");
            assert!(said.iter().zip(failure).all(|(said, words)| said.contains(words)), "{script}: {said:?}");
        }
    }
}
