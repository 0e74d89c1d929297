//! `types`: a game's tasks, replies and objects as TypeScript or C#, for the clients in `clients/`.

mod csharp;
#[cfg(test)]
mod tests;
mod typescript;

use std::path::PathBuf;

use anyhow::{Context, ensure};
use unzoned_api::Handlers;
use unzoned_api::annotations::is_vouched_for;

use super::schemas::{Lack, Schemas};

#[derive(clap::Args)]
pub(super) struct Types {
    /// The file to write [default: print it]
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
    /// The language [default: csharp if that file ends in .cs, and otherwise typescript]
    #[arg(long)]
    lang: Option<Language>,
    /// For C#: the namespace of the types [default: Unzoned.Generated]
    #[arg(long, value_name = "NAME", value_parser = csharp::namespace)]
    namespace: Option<String>,
    /// Write nothing, and fail if that file is out of date
    #[arg(long, requires = "out")]
    check: bool,
    /// Include the tasks that only operators may send
    #[arg(long)]
    operator: bool,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Language {
    Typescript,
    Csharp,
}

impl Types {
    pub fn run(self, handlers: &Handlers) -> anyhow::Result<()> {
        let schemas = Schemas::for_clients(handlers, self.operator);
        let is_csharp = self.out.as_ref().and_then(|out| out.extension()).is_some_and(|it| it == "cs");
        let usual = if is_csharp { Language::Csharp } else { Language::Typescript };
        let (text, untyped) = match self.lang.unwrap_or(usual) {
            Language::Typescript => {
                ensure!(self.namespace.is_none(), "--namespace is for C#: add --lang csharp");
                (typescript::generate(&schemas), "`unknown` in TypeScript")
            }
            Language::Csharp => {
                let namespace = self.namespace.as_deref().unwrap_or("Unzoned.Generated");
                (csharp::generate(&schemas, namespace), "a `Value` in C#")
            }
        };
        for (rust, lack) in schemas.undescribed {
            unzoned_node::remark!("warning: {}", advice(&rust, lack, untyped));
        }
        let Some(out) = &self.out else {
            say!("{}", text.strip_suffix('\n').unwrap_or(&text));
            return Ok(());
        };
        if self.check {
            // Git may have changed the line endings, and an editor may have added a byte order mark.
            let old = std::fs::read_to_string(out).unwrap_or_default();
            let is_current = old.trim_start_matches('\u{feff}').lines().eq(text.lines());
            ensure!(is_current, "{} is out of date: run this again without --check", out.display());
            return Ok(());
        }
        std::fs::write(out, text).with_context(|| format!("cannot write {}", out.display()))
    }
}

/// `untyped` is what the language has for a value without a type.
fn advice(rust: &str, lack: Lack, untyped: &str) -> String {
    let derive = if is_vouched_for(rust) {
        ""
    } else {
        ", and derive `JsonSchema` for any type of yours in it that lacks it"
    };
    match lack {
        Lack::Describe => {
            format!("the view `{rust}` is {untyped}: add `.describe::<{rust}>()` to the `Game`{derive}")
        }
        Lack::Schema => format!(
            "`{rust}` is {untyped}: derive `JsonSchema` for your types in it. An argument with a decoder of its own has no type"
        ),
        Lack::Socket => {
            format!("`{rust}` is {untyped}, since a socket's address has no type: use a `String`")
        }
        Lack::Origin => format!(
            "a string in `{rust}` is {untyped}, since it may be a socket's address: use the prelude's derive of `JsonSchema` \
             for the types in it, or put `#[schemars(with = \"String\")]` on a field that is text"
        ),
    }
}
