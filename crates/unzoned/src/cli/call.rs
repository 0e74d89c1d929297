//! `call`: plays one task from the command line, through the same client and protocol as any player.

use std::time::Duration;

use anyhow::{Context, bail};
use serde_json::Value;
use unzoned_api::Handlers;
use unzoned_client::Client;

use super::login::Login;
use super::schemas::Schemas;
use super::{arguments, output};

#[derive(clap::Args)]
pub(super) struct Call {
    #[command(flatten)]
    login: Login,
    /// Your own name for this task. For one account it commits at most once, however often it is sent
    #[arg(long)]
    id: Option<String>,
    /// How long to wait for the answer
    #[arg(long, default_value_t = 30, value_name = "SECONDS")]
    timeout_s: u32,
    /// The task's name
    task: String,
    /// Its arguments, such as `to=bob gold=5`. Each is read by its type in the task: as text, or as JSON
    #[arg(value_name = "NAME=VALUE", value_parser = named)]
    arguments: Vec<(String, String)>,
}

impl Call {
    pub fn run(self, handlers: &Handlers) -> anyhow::Result<()> {
        let arguments = arguments::pack(&Schemas::of(handlers, true), &self.task, &self.arguments);
        let mut call = unzoned_client::Call::new(&self.task, &arguments)?;
        call.id = self.id.map(Into::into);
        let reply = self.login.play(async |client: &Client| {
            match tokio::time::timeout(Duration::from_secs(self.timeout_s.into()), client.send(call)).await {
                Ok(answer) => Ok(answer?),
                Err(_) => bail!(
                    "no answer came in {} s, so the task may or may not commit. One with an --id is safe to \
                     send again",
                    self.timeout_s
                ),
            }
        })?;
        let reply = unpack(&reply.0)?;
        output::print(&json(reply)).context("the task has committed, but its reply is lost")?;
        Ok(())
    }
}

fn unpack(mut reply: &[u8]) -> anyhow::Result<rmpv::Value> {
    // This decoder counts each level twice.
    rmpv::decode::read_value_with_max_depth(&mut reply, 2 * unzoned_api::host::MAX_NESTING + 4)
        .context("the task committed, with a bad reply")
}

fn named(text: &str) -> Result<(String, String), &'static str> {
    let (name, value) = text.split_once('=').ok_or("write each argument as NAME=VALUE, such as gold=5")?;
    Ok((name.into(), value.into()))
}

/// For a value that has no type: it is JSON if it can be, and otherwise a string.
pub(super) fn argument(text: &str) -> Result<(String, Value), &'static str> {
    let (name, value) = named(text)?;
    Ok((name, serde_json::from_str(&value).unwrap_or_else(|_| value.into())))
}

/// A value as a JSON client would get it.
pub(super) fn json(value: rmpv::Value) -> String {
    let text = serde_json::to_string(&value);
    text.unwrap_or_else(|_| value.to_string())
}

#[cfg(test)]
mod tests {
    use unzoned_api::host::MAX_NESTING;

    use super::*;

    #[test]
    fn the_deepest_reply_is_printed() {
        let print = || json(unpack(&[&[0x91; MAX_NESTING][..], b"\xa1a"].concat()).unwrap());
        let as_the_main_thread = std::thread::Builder::new().stack_size(8 << 20);
        let text = as_the_main_thread.spawn(print).unwrap().join().unwrap();
        assert_eq!(text, format!("{}\"a\"{}", "[".repeat(MAX_NESTING), "]".repeat(MAX_NESTING)));
    }
}
