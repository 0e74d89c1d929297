//! Runs a command line: to its end, or in the background.

use std::ffi::OsStr;
use std::path::Path;
use std::process::{Output, Stdio};

use tokio::process::{Child, Command};

use crate::within;

pub struct Program(Command);

/// Killed when it is dropped.
pub type Running = Child;

impl Program {
    /// `words` starts with the program.
    pub fn new(words: impl IntoIterator<Item = impl AsRef<OsStr>>) -> Program {
        let mut words = words.into_iter();
        let mut command = Command::new(words.next().expect("a command has a program"));
        command.args(words).stdin(Stdio::null()).kill_on_drop(true);
        Program(command)
    }

    pub fn args(mut self, words: &[&str]) -> Program {
        self.0.args(words);
        self
    }

    /// Sets a variable, or with `None` removes it.
    pub fn env(mut self, name: &str, value: Option<&str>) -> Program {
        match value {
            Some(value) => self.0.env(name, value),
            None => self.0.env_remove(name),
        };
        self
    }

    /// What it printed. It must succeed.
    pub async fn succeeds(self) -> String {
        let (output, description) = self.finish().await;
        assert!(output.status.success(), "{description}");
        String::from_utf8_lossy(&output.stdout).into()
    }

    /// What it printed, whether or not it succeeded.
    pub async fn prints(self) -> String {
        String::from_utf8_lossy(&self.finish().await.0.stdout).into()
    }

    /// It must fail with an error, not a panic or a signal, that mentions each of `words`.
    pub async fn fails_saying(self, words: &[&str]) {
        let (output, description) = self.finish().await;
        assert!(matches!(output.status.code(), Some(1 | 2)), "{description}");
        let complaint = String::from_utf8_lossy(&output.stderr);
        for word in words {
            assert!(complaint.contains(word), "no mention of {word:?}: {description}");
        }
    }

    pub fn start(mut self, log: &Path) -> Running {
        crate::log::attach(self.0.as_std_mut(), log).unwrap();
        self.0.spawn().unwrap()
    }

    async fn finish(mut self) -> (Output, String) {
        let command = format!("{:?}", self.0.as_std());
        let output = within(&command, self.0.output()).await.unwrap();
        let description =
            format!("{command} ended with {}:\n{}", output.status, String::from_utf8_lossy(&output.stderr));
        (output, description)
    }
}
