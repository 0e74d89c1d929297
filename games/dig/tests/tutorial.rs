//! Holds `docs/start/tutorial.md` to its word: its Rust is this game, and its commands print what it says.

use std::path::Path;

use unzoned_rig::{Cluster, Program};

const TUTORIAL: &str = include_str!("../../../docs/start/tutorial.md");
const PROGRAM: &str = env!("CARGO_BIN_EXE_dig");

fn blocks(language: &str) -> Vec<&'static str> {
    let fenced = TUTORIAL.split("```").skip(1).step_by(2);
    fenced.filter_map(|block| block.strip_prefix(language)?.strip_prefix('\n')).collect()
}

/// Ports and process ids are the numbers with three digits or more.
fn blur(text: &str) -> String {
    let words = text.split_inclusive(|letter: char| !letter.is_ascii_digit());
    let blurred = words.map(|word| match word.trim_start_matches(|letter: char| letter.is_ascii_digit()) {
        rest if word.len() - rest.len() >= 3 => format!("N{rest}"),
        _ => word.to_owned(),
    });
    blurred.collect()
}

#[test]
fn the_tutorials_rust_is_this_game() {
    assert!(
        blocks("rust").join("\n") == include_str!("../src/main.rs"),
        "the Rust blocks of docs/start/tutorial.md differ from games/dig/src/main.rs: change both alike"
    );
}

#[tokio::test]
async fn the_tutorials_commands_print_what_it_says() {
    let cluster = Cluster::new(PROGRAM);
    let project = tempfile::tempdir().unwrap();
    let link =
        |original: &Path, name| std::os::unix::fs::symlink(original, project.path().join(name)).unwrap();
    std::fs::create_dir_all(project.path().join("target/debug")).unwrap();
    link(Path::new(PROGRAM), "target/debug/dig");
    link(cluster.dir(), "world");

    let transcript = format!("\n{}", blocks("console").concat());
    let steps: Vec<&str> = transcript.trim_end().split("\n$ ").skip(1).collect();
    assert!(steps.iter().any(|step| step.starts_with("kill -9")), "the tutorial has lost its point");
    for step in steps {
        let (command, expected) = step.split_once('\n').unwrap_or((step, ""));
        let mut command = command.to_owned();
        if command.contains("PID") {
            command = command.replace("PID", &cluster.node(0).pid.to_string());
        }
        let ending = if expected.starts_with("error:") { "test $? = 1" } else { "exit $?" };
        let script = format!("cd {:?} && {command} 2>&1; {ending}", project.path());
        let printed = Program::new(["sh", "-c", &script]).succeeds().await;
        if expected != "..." {
            assert_eq!(blur(printed.trim_end()), blur(expected), "after `{command}`");
        }
    }
}
