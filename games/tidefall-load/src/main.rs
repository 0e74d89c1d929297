//! Exits with 0 if all went well, 1 if the check or the audit failed, and 2 if the work could not be done.

use std::process::ExitCode;

use clap::Parser;
use tidefall_load::cli::Cli;

fn main() -> ExitCode {
    let Cli { command, credentials } = Cli::parse();
    let credentials = credentials.or_from(command.cluster().and_then(|it| it.addresses.secrets.as_ref()));
    match credentials.adopt().and_then(|()| tidefall_load::commands::execute(command)) {
        Ok(true) => ExitCode::SUCCESS,
        Ok(false) => ExitCode::FAILURE,
        Err(error) => {
            unzoned_node::remark!("error: {error:#}");
            ExitCode::from(2)
        }
    }
}
