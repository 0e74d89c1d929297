//! Builds the library that is preloaded into nodes. See `src/wired/shim.rs`.

use std::path::PathBuf;
use std::{env, fs};

const SOURCE: &str = "src/wired/shim.c";

fn main() {
    println!("cargo::rerun-if-changed={SOURCE}");
    let library = PathBuf::from(env::var_os("OUT_DIR").expect("cargo sets it")).join("shim.so");
    if env::var("CARGO_CFG_TARGET_OS").as_deref() != Ok("linux") {
        // The rest of the rig works anywhere.
        return fs::write(library, []).expect("the output folder is writable");
    }
    let mut compiler = cc::Build::new().get_compiler().to_command();
    let status = compiler.args(["-shared", "-fPIC", SOURCE, "-ldl", "-o"]).arg(library).status();
    assert!(status.is_ok_and(|status| status.success()), "cannot compile {SOURCE}");
}
