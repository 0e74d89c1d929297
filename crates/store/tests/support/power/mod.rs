//! Power cuts, with torn sectors and lost names, made from a trace of a real store's system calls.
//!
//! A child runs the random workload under `strace`, and the trace is replayed on a model of a disk. At many
//! instants the model gives a state that a power cut could leave, and the store is opened on that. The next
//! round starts from one of those states, so recovery is cut too.

mod model;

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::{env, fs};

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

pub use self::model::Folders;
use self::model::Model;
use super::workload::Workload;
use super::{Node, World};

const ROUNDS: usize = 2;
const STEPS: usize = 150;
/// About this many in each round.
const CUTS: f64 = 60.0;
const CALLS: &str = "openat,write,pwrite64,lseek,ftruncate,fsync,fdatasync,mkdir,rmdir,unlink,unlinkat,\
                     rename,renameat,renameat2";
pub const STRACE: [&str; 8] = ["-f", "--seccomp-bpf", "-qq", "-xx", "-s", "9000000", "-e", CALLS];

/// What is tried.
#[derive(Clone, Copy, Debug)]
pub enum Trial {
    Workload,
    /// A start on the older folder that this unpacks, and no more. It is cut at every sync.
    Upgrade(fn(&Path) -> PathBuf),
    /// A planted fault: the workload, but as if no file or folder whose name ends like this were ever synced.
    Unsynced(&'static str),
}

/// One that goes on from `world`, with later stamps and terms than any in it. Also the number of its first step.
fn workload(seed: u64, round: usize, world: World) -> (Workload, usize) {
    let (mut workload, base) = (Workload::new(seed * 1000 + round as u64), round * 10_000);
    workload.history = vec![World::new(); base];
    workload.history.push(world);
    (workload, base)
}

/// The child's work.
pub fn write(dir: &Path) {
    let number = |name| env::var(name).unwrap().parse::<u64>().unwrap();
    let node = Node::unproved(dir);
    let (mut workload, _) =
        workload(number("STORE_SEED"), number("STORE_ROUND") as usize, node.contents().unwrap());
    for _ in 0..number("STORE_STEPS") {
        workload.next_step().run(&node).unwrap();
        println!("done");
    }
    // A node never closes its store.
    std::process::exit(0);
}

fn copy(from: &Path, to: &Path) {
    drop(fs::remove_dir_all(to));
    assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
}

/// `child` runs [`write`] on a folder, after a launcher.
pub fn explore(trial: Trial, folders: Folders, seed: u64, child: impl Fn(&[&str], &Path) -> Command) {
    let scratch = tempfile::tempdir_in(unzoned_store::DEFAULT_PROOF_DIR).unwrap();
    let [live, cut, opened, next, trace] =
        ["live", "cut", "opened", "next", "trace"].map(|name| scratch.path().join(name));
    fs::create_dir(&live).unwrap();
    let (mut random, mut world) = (StdRng::seed_from_u64(seed), World::new());
    let (steps, first_round) = if matches!(trial, Trial::Upgrade(_)) { (0, 1) } else { (STEPS, 0) };
    if let Trial::Upgrade(unpack) = trial {
        let old = unpack(scratch.path());
        copy(&old, &live);
        world = Node::unproved(&old).contents().unwrap();
        assert!(!world.is_empty());
    }
    for round in first_round..first_round + ROUNDS {
        let mut model = Model::of(folders, &live);
        if let Trial::Unsynced(ending) = trial {
            model.never_synced = Some(ending);
        }
        let mut writer = child(&[&["strace", "-o", trace.to_str().unwrap()], &STRACE[..]].concat(), &live);
        writer.env("STORE_SEED", seed.to_string()).env("STORE_ROUND", round.to_string());
        writer.env("STORE_STEPS", steps.to_string());
        assert!(writer.stdout(Stdio::null()).status().unwrap().success());
        let (mut workload, mut done) = workload(seed, round, world.clone());
        (0..steps + 2).for_each(|_| drop(workload.next_step()));

        let text = fs::read_to_string(&trace).unwrap();
        let chance = (CUTS / text.matches("sync(").count() as f64).min(1.0);
        let (mut unfinished, mut cuts) = (HashMap::new(), 0);
        for (time, line) in text.lines().enumerate() {
            let (thread, line) = line.split_once(' ').unwrap();
            let line = line.trim_start();
            if line.starts_with(r#"write(1, "\x64\x6f\x6e\x65"#) {
                done += 1;
            }
            if let Some(start) = line.strip_suffix(" <unfinished ...>") {
                unfinished.insert(thread, (time, start));
                continue;
            }
            let (began, line) = match line.split_once(" resumed>") {
                Some((_, end)) => {
                    unfinished.remove(thread).map(|(at, start)| (at, format!("{start}{end}"))).unwrap()
                }
                None => (time, line.to_owned()),
            };
            let Some((call, result)) = line.rsplit_once(" = ") else { continue };
            let Ok(result @ 0..) = result.split(' ').next().unwrap().parse::<i64>() else { continue };
            let (call, args) = call.trim_end().trim_end_matches(')').split_once('(').unwrap();
            // Most is at stake just before a sync ends.
            if random.random_bool(if call.ends_with("sync") { chance } else { chance / 20.0 }) {
                drop(fs::remove_dir_all(&cut));
                model.cut(&mut random, &cut);
                copy(&cut, &opened);
                let found = Node::unproved(&opened).contents().unwrap();
                let place = format!("{folders:?}, seed {seed}, round {round}, step {done}");
                assert!(!opened.join("damaged").exists(), "{place}: sound data was set aside");
                assert!(workload.explains(&found, done) || workload.explains(&found, done + 1), "{place}");
                cuts += 1;
                if random.random_ratio(1, cuts.min(10)) {
                    copy(&cut, &next);
                    world = found;
                }
            }
            model.call(began, time, call, &Vec::from_iter(args.split(", ")), result);
        }
        println!("{folders:?}, seed {seed}, round {round}: {cuts} cuts");
        copy(&next, &live);
    }
}
