//! `watch`: prints what a player would see of one object, each time that it changes.

use unzoned_client::Client;

use super::call::json;
use super::login::Login;
use super::output;

#[derive(clap::Args)]
pub(super) struct Watch {
    #[command(flatten)]
    login: Login,
    /// Print the object as it is now, and stop
    #[arg(long)]
    once: bool,
    /// The object's key, such as `ship/7`
    key: String,
}

impl Watch {
    pub fn run(self) -> anyhow::Result<()> {
        self.login.play(async |client: &Client| {
            let mut watch = client.watch(&self.key)?;
            loop {
                let value = tokio::select! {
                    value = watch.changed() => value?.unwrap_or(rmpv::Value::Nil),
                    _ = tokio::signal::ctrl_c() => return Ok(()),
                };
                if !output::print(&json(value))? || self.once {
                    return Ok(());
                }
            }
        })
    }
}
