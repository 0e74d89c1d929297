//! An id's age, on machines whose clocks jump and differ.

use std::cell::RefCell;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde_json::json;
use unzoned_api::Handlers;
use unzoned_api::host::{Call, Clocks, Origin, Timer, Value, key_of_id};

use crate::world::{World, call, pack};

const PERIOD_MS: u64 = 32_000;
const TICK_MS: u64 = 1000;
const LONGEST_MS: u64 = PERIOD_MS + PERIOD_MS / 8;
const STEP_MS: u64 = 100;

/// The first machine leads.
struct Cluster {
    world: World,
    machines: [Clocks; 3],
}

impl Cluster {
    /// It has the id `monday`.
    fn new() -> Cluster {
        let machine = |boot| Clocks { boot, uptime_ms: boot << 30, wall_ms: 1 << 40, steady_ms: 1 << 20 };
        let mut cluster = Cluster { world: World::default(), machines: [1, 2, 3].map(machine) };
        cluster.commit("monday");
        cluster
    }

    fn run(&mut self, origin: Origin, name: &str, args: &[u8]) {
        let game = Handlers::new().expire_ids_after(Duration::from_millis(PERIOD_MS)).built_as(Some(2));
        self.world.clocks = Some(self.machines[0]);
        let call = Call { origin, caller: "", now_ms: self.machines[0].wall_ms, ..call(name, args) };
        self.world.attempt(&game, call).unwrap();
    }

    fn commit(&mut self, id: &str) {
        let key = key_of_id("ann", false, id);
        self.world.objects.insert(key.clone(), Value::new(vec![0xc0].into()));
        self.run(Origin::Operator, "$track_ids", &pack(&json!({"keys": [key]})));
    }

    fn has(&self, id: &str) -> bool {
        self.world.objects.contains_key(&key_of_id("ann", false, id))
    }

    /// No timer fires meanwhile.
    fn wait(&mut self, ms: u64) {
        for it in &mut self.machines {
            [&mut it.uptime_ms, &mut it.wall_ms, &mut it.steady_ms].into_iter().for_each(|time| *time += ms);
        }
    }

    fn fire(&mut self) {
        while let Some((key, timer)) = self.world.objects.iter().find_map(|(key, value)| {
            Some((key.clone(), Timer::from_value(value).filter(|it| it.due_ms <= self.machines[0].wall_ms)?))
        }) {
            self.run(Origin::Timer, &timer.name, &timer.args);
            self.world.objects.remove(&key);
        }
    }

    /// How much longer the id lives, if `fault` is given the time so far before each step.
    fn life_ms(&mut self, id: &str, fault: impl Fn(u64, &mut [Clocks; 3])) -> u64 {
        let has_ended = |&ms: &u64| {
            fault(ms, &mut self.machines);
            self.fire();
            self.wait(STEP_MS);
            !self.has(id)
        };
        (0..100 * PERIOD_MS).step_by(STEP_MS as usize).find(has_ended).expect("the id never expires")
    }
}

fn jump(machine: &mut Clocks, ms: u64) {
    (machine.wall_ms, machine.steady_ms) = (machine.wall_ms + ms, 0);
}

#[track_caller]
fn assert_on_time(life_ms: u64) {
    assert!(life_ms >= PERIOD_MS, "an id was forgotten early, after {life_ms} ms");
    assert!(life_ms <= LONGEST_MS, "an id was kept for too long, {life_ms} ms");
}

#[test]
fn no_number_of_jumps_changes_the_life_of_an_id() {
    for ms in [1, TICK_MS / 2, TICK_MS, 1000 * PERIOD_MS] {
        assert_on_time(Cluster::new().life_ms("monday", |_, machines| jump(&mut machines[0], ms)));
    }
}

#[test]
fn an_id_from_just_before_a_tick_outlives_jumps_and_then_leaves_no_trace() {
    for ms in [1, TICK_MS / 2, 2 * PERIOD_MS, 500_000 * PERIOD_MS] {
        let mut cluster = Cluster::new();
        cluster.wait(TICK_MS - 1);
        cluster.commit("tuesday");
        assert_on_time(cluster.life_ms("tuesday", |_, machines| jump(&mut machines[0], ms)));
        assert_eq!(cluster.world.objects.keys().next(), None);
    }
}

#[test]
fn jumps_that_each_come_with_a_failover_or_a_reboot_do_not_shorten_the_life_of_an_id() {
    for change in [|it: &mut [Clocks; 3]| it.rotate_left(1), |it: &mut [Clocks; 3]| it[0].boot += 10] {
        let life_ms = Cluster::new().life_ms("monday", |ms, machines| {
            if ms < PERIOD_MS {
                machines.iter_mut().for_each(|it| jump(it, PERIOD_MS));
                change(machines);
            }
        });
        assert!(life_ms >= PERIOD_MS, "{life_ms} ms");
    }
}

#[test]
fn an_id_expires_on_time_though_machines_with_different_clocks_keep_taking_turns() {
    for skew_ms in [0, TICK_MS / 2, 1000 * PERIOD_MS] {
        let mut cluster = Cluster::new();
        cluster.machines[1].wall_ms += skew_ms;
        let turns = |ms, machines: &mut [Clocks; 3]| machines.rotate_left(usize::from(ms % 5000 == 100));
        let life_ms = cluster.life_ms("monday", turns);
        // No timer fires while a machine leads whose clock is far behind.
        assert_on_time(if skew_ms > TICK_MS { life_ms.min(LONGEST_MS) } else { life_ms });
    }
}

#[test]
fn an_outage_ages_the_ids_from_before_it_and_not_one_that_commits_ahead_of_the_overdue_timer() {
    for commits_at in 0..2 {
        let mut cluster = Cluster::new();
        cluster.wait(LONGEST_MS);
        cluster.machines.swap(0, commits_at);
        cluster.commit("tuesday");
        cluster.machines.swap(0, commits_at);
        cluster.fire();
        assert!(!cluster.has("monday"));
        assert_on_time(cluster.life_ms("tuesday", |_, _| {}));
    }
}

#[test]
fn a_new_id_goes_on_time_after_a_clock_was_far_ahead_and_its_node_has_restarted() {
    let (mut cluster, day_ms) = (Cluster::new(), 86_400_000);
    jump(&mut cluster.machines[0], day_ms);
    cluster.fire();
    cluster.machines[0].wall_ms -= day_ms;
    cluster.machines[0].boot += 10;
    cluster.commit("tuesday");
    assert_on_time(cluster.life_ms("tuesday", |_, _| {}));
}

#[test]
fn no_mix_of_jumps_failovers_and_new_machines_shortens_the_life_of_an_id_of_any_age() {
    for seed in 0..20 {
        let rng = RefCell::new(SmallRng::seed_from_u64(seed));
        let fault = |_, machines: &mut [Clocks; 3]| {
            let mut rng = rng.borrow_mut();
            if rng.random_ratio(1, 2 + seed as u32) {
                machines.rotate_left(1);
                machines[0].boot += 10 * rng.random_range(0..2);
                machines[0].wall_ms = machines[2].wall_ms + rng.random_range(0..3 * TICK_MS);
            }
        };
        let mut cluster = Cluster::new();
        for _ in 0..15 * seed {
            fault(0, &mut cluster.machines);
            cluster.fire();
            cluster.wait(STEP_MS);
        }
        cluster.commit("tuesday");
        let life_ms = cluster.life_ms("tuesday", fault);
        assert!(life_ms >= PERIOD_MS, "seed {seed}: an id was forgotten early, after {life_ms} ms");
    }
}

fn life_among_leaders_that_are_each_further_ahead_ms() -> u64 {
    Cluster::new().life_ms("monday", |ms, machines| {
        if ms % (TICK_MS + STEP_MS) == 0 {
            machines.rotate_left(1);
            jump(&mut machines[1], (ms + 1) * PERIOD_MS);
        }
    })
}

#[test]
fn an_id_holds_though_each_new_leader_has_long_been_further_ahead_than_any_before() {
    let life_ms = life_among_leaders_that_are_each_further_ahead_ms();
    assert!(life_ms >= PERIOD_MS, "an id was forgotten early, after {life_ms} ms");
    assert!(life_ms <= LONGEST_MS + TICK_MS, "an id went over a tick late, after {life_ms} ms");
}

/// A known bug: `journal/bugs/jumps-forget-ids.md`.
#[test]
#[should_panic(expected = "an id was kept for too long")]
fn known_bug_an_id_goes_on_time_though_nearly_every_tick_has_a_failover() {
    assert_on_time(life_among_leaders_that_are_each_further_ahead_ms());
}

/// A known bug: `journal/bugs/jumps-forget-ids.md`.
#[test]
#[should_panic(expected = "an id was kept for too long")]
fn known_bug_the_time_for_which_all_machines_were_off_ages_an_id() {
    let mut cluster = Cluster::new();
    cluster.wait(PERIOD_MS);
    cluster.machines[0] = Clocks { boot: 9, uptime_ms: 0, steady_ms: 0, ..cluster.machines[0] };
    assert_on_time(PERIOD_MS + cluster.life_ms("monday", |_, _| {}));
}
