//! Runs the target that `FUZZ_TARGET` names. One program serves them all, since each would take long to link.

#![no_main]

use std::alloc::System;
use std::sync::LazyLock;
use std::{env, panic, process};

use cap::Cap;
use unzoned_fuzz::{TARGETS, Target};

/// An allocation beyond the limit aborts, even if its memory would never have been touched.
#[global_allocator]
static ALLOCATOR: Cap<System> = Cap::new(System, usize::MAX);

static TARGET: LazyLock<&Target> = LazyLock::new(|| {
    env::var("FUZZ_TARGET").ok().and_then(|name| Target::named(&name)).unwrap_or_else(|| {
        eprintln!("Set FUZZ_TARGET to one of:");
        TARGETS.iter().for_each(|target| println!("{}", target.name));
        process::exit(2)
    })
});

libfuzzer_sys::fuzz_target!(
    init: {
        // As in a node, an engine's panic over a damaged file is the store's to deal with.
        let abort = panic::take_hook();
        panic::set_hook(Box::new(move |info| if !unzoned_store::contains_panic() { abort(info) }));
        // What a target makes only once does not count against the limit.
        (TARGET.run)(&[]);
    },
    |input: &[u8]| {
        ALLOCATOR.set_limit(ALLOCATOR.allocated() + (TARGET.memory_mib << 20)).unwrap();
        (TARGET.run)(input);
    }
);
