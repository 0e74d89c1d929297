//! What `unzoned-new` refuses. `scripts/new-project.sh` builds and plays what it makes.

use std::path::Path;
use std::process::Command;

fn new(folder: &Path) -> Result<(), String> {
    let output = Command::new(env!("CARGO_BIN_EXE_unzoned-new")).arg(folder).output().unwrap();
    output.status.success().then_some(()).ok_or(String::from_utf8(output.stderr).unwrap())
}

#[test]
fn a_folder_that_has_anything_in_it_is_left_alone() {
    let parent = tempfile::tempdir().unwrap();
    let game = parent.path().join("two words/my-game");
    new(&game).unwrap();
    assert!(std::fs::read_to_string(game.join("Cargo.toml")).unwrap().contains("name = \"my-game\""));
    std::fs::write(game.join("src/main.rs"), "mine").unwrap();
    assert!(new(&game).unwrap_err().contains("not empty"));
    assert_eq!(std::fs::read_to_string(game.join("src/main.rs")).unwrap(), "mine");
}

#[test]
fn a_game_depends_on_the_clone_where_that_is_now() {
    let parent = tempfile::tempdir().unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_unzoned-new"));
    command.arg(parent.path().join("game")).env("CARGO_MANIFEST_DIR", parent.path().join("crates/new"));
    assert!(command.status().unwrap().success());
    let manifest = std::fs::read_to_string(parent.path().join("game/Cargo.toml")).unwrap();
    assert!(manifest.contains(parent.path().join("crates/unzoned").to_str().unwrap()), "{manifest}");
}

#[test]
fn a_name_that_cargo_would_refuse_makes_nothing() {
    let parent = tempfile::tempdir().unwrap();
    for name in ["my game", "2048", "a\"b", "unzoned", "deps"] {
        assert!(new(&parent.path().join(name)).unwrap_err().contains("name"), "{name}");
    }
    assert_eq!(parent.path().read_dir().unwrap().count(), 0);
}
