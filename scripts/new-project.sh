#!/usr/bin/env bash
# Usage: new-project.sh
#
# Builds the tutorial's game as a newcomer would: outside this checkout, without our lock file or our profiles.
# It takes Unzoned from a git URL and then from packaged crates, and plays on three nodes each time.
# Run it through `tools.sh`.
set -euo pipefail
cd "$(dirname "$0")/.."

checkout=$PWD
mkdir -p "${CARGO_TARGET_DIR:-target}/new-project"
kept=$(cd "${CARGO_TARGET_DIR:-target}/new-project" && pwd)
# All the builds share it, so other people's crates are compiled once.
export CARGO_TARGET_DIR=$kept/target CARGO_PROFILE_DEV_DEBUG=false CARGO_INCREMENTAL=0
dig=$CARGO_TARGET_DIR/debug/dig

outside=$(mktemp -d)
clean_up() {
    if [[ -e $outside/world/cluster.json ]]; then "$dig" cluster down --dir "$outside/world" >/dev/null || true; fi
    rm -rf "$outside"
}
trap clean_up EXIT

# Optimised libraries would make this test much longer.
mkdir "$outside/.cargo"
printf '[profile.dev.package."*"]\nopt-level = 0\n' >"$outside/.cargo/config.toml"

fail() { echo "error: $*" >&2; exit 1; }

# Usage: follow_the_tutorial COMMAND. The command runs in the new folder, and says where Unzoned is to come from.
follow_the_tutorial() {
    local steps
    steps=$(awk '/^```/ { inside = $0 == "```sh"; next } inside' "$checkout/docs/start/tutorial.md" | sed "s|^cd dig$|&; $1|")
    [[ $steps == *"$1"* ]] || fail "the tutorial no longer says \`cd dig\`"
    cd "$(mktemp -d "$outside/project.XXXXXX")"
    ln -s "$checkout" unzoned
    eval "$steps"
    cargo test
}

play() {
    local world=$outside/world
    "$dig" cluster up --dir "$world" --nodes 3
    [[ $("$dig" call --cluster "$world" --as ann dig x=3 y=4) == 10 ]] || fail "ann has not dug up 10 gold"
    [[ $("$dig" call --cluster "$world" --as bob dig x=0 y=0) == 10 ]] || fail "bob has not dug up 10 gold"
    [[ $("$dig" call --cluster "$world" --as ann give to=bob gold=3) == 7 ]] || fail "ann is not left with 7 gold"
    "$dig" cluster down --dir "$world"
    rm -rf "$world"
}

# Usage: refuses_without_checks_in PACKAGE PLACE. The setting is that of a plain release build, for one package.
refuses_without_checks_in() {
    local said
    cargo build --config "profile.dev.package.$1.overflow-checks=false"
    # No folder can be made at that path, so no node starts in any case.
    said=$("$dig" dev --dir /dev/null/world 2>&1) || true
    [[ $said == *"without overflow checks, so a sum in $2"*"overflow-checks = true"* ]] ||
        fail "with no overflow checks in $1, the game got as far as: $said"
}

# The files as they are now, committed or not. With a fixed date, the same files are not compiled again.
repository=$kept/repository
rm -rf "$repository" && mkdir "$repository"
tar -c --exclude target --exclude node_modules Cargo.toml rustfmt.toml LICENSE README.md bench clients/sampler console crates games testing | tar -x -C "$repository"
git -C "$repository" init --quiet
git -C "$repository" add --all
GIT_AUTHOR_DATE='@0 +0000' GIT_COMMITTER_DATE='@0 +0000' git -C "$repository" \
    -c user.name=test -c user.email=test@localhost -c commit.gpgsign=false commit --quiet --message Unzoned

echo "== From a git URL"
follow_the_tutorial "cargo add unzoned --git 'file://$repository'"
play

echo "== A release that is one-way"
cp "$dig" "$outside/old"
"$dig" check-release --from "$outside/old"
sed -i 's/^    dug_by:/    #[serde(rename = "owner")]\n&/' src/main.rs
cargo build
said=$("$dig" check-release --from "$outside/old" 2>&1) && fail "a renamed field has passed: $said"
[[ $said == *hole.dug_by*one-way* ]] || fail "of a renamed field, \`check-release\` said: $said"

echo "== Without overflow checks"
refuses_without_checks_in dig 'the task `dig`'
refuses_without_checks_in unzoned-api 'its libraries'

echo "== From packaged crates"
cd "$checkout"
rm -rf "$CARGO_TARGET_DIR/package" "$kept/crates" && mkdir "$kept/crates"
cargo package --locked --allow-dirty --no-verify --exclude-lockfile --quiet \
    $(sed -n 's/^name = "\(unzoned.*\)"/--package \1/p' crates/*/Cargo.toml)
# With this, a project takes the packages as if they had been published.
echo '[patch.crates-io]' >"$outside/patch.toml"
for package in "$CARGO_TARGET_DIR"/package/*.crate; do
    # With today's dates, or cargo would take changed files for those that it has compiled.
    tar -xzmf "$package" -C "$kept/crates"
    folder=$(basename "$package" .crate)
    echo "${folder%-*} = { path = '$kept/crates/$folder' }" >>"$outside/patch.toml"
done
follow_the_tutorial "sed -i 's/^unzoned = .*/unzoned = \"${folder##*-}\"/' Cargo.toml; cat ../../patch.toml >>Cargo.toml"
play

echo "A new project builds and plays, from git and from packages."
