//! The bank is one file, with no library. This makes its handlers fit to be included.

use std::{env, fs};

const BANK: &str = "../../games/bank/src/main.rs";

fn main() {
    println!("cargo::rerun-if-changed={BANK}");
    let source = fs::read_to_string(BANK).unwrap();
    let before_tests = source.lines().take_while(|line| *line != "#[cfg(test)]");
    let items: Vec<&str> = before_tests.filter(|line| !line.starts_with("//!")).collect();
    fs::write(format!("{}/bank.rs", env::var("OUT_DIR").unwrap()), items.join("\n")).unwrap();
}
