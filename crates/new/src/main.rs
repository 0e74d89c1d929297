//! Makes a new game's folder. It is a program of its own, since a game's other commands are in the game's program.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use clap::Parser;
use serde_json::json;

const VERSION: &str = env!("CARGO_PKG_VERSION");

const FILES: [(&str, &str); 10] = [
    (".gitignore", include_str!("../template/gitignore")),
    ("Cargo.toml", include_str!("../template/manifest.toml")),
    ("README.md", include_str!("../template/README.md")),
    ("rustfmt.toml", include_str!("../template/rustfmt.toml")),
    ("src/main.rs", include_str!("../template/main.rs")),
    ("web/game.ts", include_str!("../template/web/game.ts")),
    ("web/index.html", include_str!("../template/web/index.html")),
    ("web/main.ts", include_str!("../template/web/main.ts")),
    ("web/package.json", include_str!("../template/web/package.json")),
    ("web/tsconfig.json", include_str!("../template/web/tsconfig.json")),
];

/// Cargo refuses these as a program's name, or they would hide a crate that the game uses.
const TAKEN: [&str; 9] =
    ["build", "core", "deps", "examples", "incremental", "serde", "std", "test", "unzoned"];

/// Makes the folder of a new Unzoned game, with a test and a page
#[derive(Parser)]
#[command(version)]
struct Cli {
    /// A folder that is new or empty. Its name becomes the game's
    folder: PathBuf,
}

fn main() -> ExitCode {
    let Cli { folder } = Cli::parse();
    if let Err(error) = make(&folder) {
        eprintln!("error: cannot make a game in {}: {error:#}", folder.display());
        return ExitCode::FAILURE;
    }
    println!("Made a game in {}. There, run `cargo test`, or see README.md to play it.", folder.display());
    ExitCode::SUCCESS
}

fn make(folder: &Path) -> Result<()> {
    let folder = std::path::absolute(folder)?;
    let name = folder.file_name().unwrap_or_default().to_string_lossy();
    ensure!(
        name.starts_with(|it: char| it.is_ascii_alphabetic())
            && name.chars().all(|it| it.is_ascii_alphanumeric() || "-_".contains(it)),
        "a game's name has ASCII letters, digits, `-` and `_`, and begins with a letter"
    );
    ensure!(!TAKEN.contains(&&*name), "the name `{name}` is taken: choose another");
    let (runtime, client) = sources()?;
    fs::create_dir_all(&folder)?;
    ensure!(
        folder.read_dir()?.all(|it| it.is_ok_and(|it| it.file_name() == ".git")),
        "the folder is not empty"
    );
    for (path, text) in FILES.map(|(path, text)| (folder.join(path), text)) {
        fs::create_dir_all(path.parent().expect("it is in the folder"))?;
        fs::write(
            path,
            text.replace("$NAME", &name).replace("\"$RUNTIME\"", &runtime).replace("\"$CLIENT\"", &client),
        )?;
    }
    Ok(())
}

/// Where a game gets Unzoned and its client: from the clone that this was built in, or else from the registries.
fn sources() -> Result<(String, String)> {
    // Cargo does not build this again when the clone is moved, but `cargo run` says where it is now.
    let source = std::env::var("CARGO_MANIFEST_DIR").unwrap_or(env!("CARGO_MANIFEST_DIR").into());
    let Some(clone) = source.strip_suffix("/crates/new") else {
        return Ok((json!(VERSION).to_string(), json!(VERSION).to_string()));
    };
    Path::new(clone)
        .metadata()
        .with_context(|| format!("this program needs its clone of Unzoned, {clone}"))?;
    // A JSON string is a TOML string too.
    let runtime = format!("{{ path = {} }}", json!(format!("{clone}/crates/unzoned")));
    Ok((runtime, json!(format!("file:{clone}/clients/typescript")).to_string()))
}
