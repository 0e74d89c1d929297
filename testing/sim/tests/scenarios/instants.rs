//! Requests of one connection that their gateway sees in one instant.

use std::time::Duration;

use unzoned_api::host::Patience;
use unzoned_check::hooks::Event;
use unzoned_sim::{Cut, Fault, MS, Micros, SECOND, Setup, Weather, trace};

use crate::stage::{A, B, Stage};

/// A wall clock that moves in steps of this stands still throughout a scenario.
const STILL: Micros = 3600 * SECOND;

/// The player's session is in A, and `list` is in B's memory. The gateways' wall clocks move in steps of `grain`.
/// Returns the hooks that have run for that session.
fn life(seed: u64, grain: Micros, scenario: impl Fn(&mut Stage, usize, &str)) -> Vec<Event> {
    std::env::var("RUST_LOG").iter().for_each(|filter| trace::print(filter));
    let hooks =
        Some(Patience { drop_after: Duration::from_secs(15), grace_period: Some(Duration::from_secs(30)) });
    let mut setup = Setup { hooks, ..Setup::quiet(seed, 3, 3) };
    setup.gateway.resend_after = Duration::from_millis(30);
    setup.strains.gateway_grain = grain;
    let mut stage = Stage::new(setup);
    let (player, list) = (stage.player_in(A), stage.list_in(B, "seen"));
    let session = stage.session_name(player).unwrap().to_owned();
    stage.commit(player, &[], &[&list]);
    stage.run_for(50 * MS);
    scenario(&mut stage, player, &list);
    stage.run_for(SECOND);
    assert!(stage.coverage().times("remote_reads") > 0, "the scenario no longer makes a remote read");
    let reader = stage.add_player(None);
    let diary = stage.diary(reader, player / 2).into_iter();
    diary.filter(|(name, _)| *name == session).map(|(_, event)| event).collect()
}

/// A real gateway reads its clock once a round. In one round it can send a task on, and then find the socket broken.
fn close_behind_a_read(stage: &mut Stage, player: usize, list: &str) {
    stage.look(player, list);
    stage.run_for(600);
    stage.close_connection(player);
}

#[test]
fn a_connection_that_closes_in_the_instant_of_a_remote_read_gets_its_on_drop() {
    for (seed, grain) in (0..4).flat_map(|seed| [(seed, 0), (seed, STILL)]) {
        assert_eq!(life(seed, grain, close_behind_a_read), [Event::Login, Event::Drop, Event::Resume]);
    }
}

/// A logout waits for the answers, so the read must be under way twice: sent early, and sent again.
/// The first is answered, and the second still waits when the logout comes.
fn log_out_behind_a_read(stage: &mut Stage, player: usize, list: &str) {
    let (owner, other) = (stage.leader(B), stage.player_in(A));
    let hold =
        Cut { holds: true, only: Some("ReadAnswer".into()), ..Cut::one_way(&[owner], &stage.others(owner)) };
    stage.apply(Fault::Cut(20, hold.clone()));
    stage.send(player, &[], &[], None);
    stage.run_for(500);
    stage.look(player, list);
    stage.log_out(player);
    stage.until("the first answer", |world| world.held(20) > 0);
    // The gateway sends a request again only if the cell has answered a later one.
    stage.send(other, &[], &[], None);
    // Of two cuts, the one with the lower number catches a packet.
    stage.apply(Fault::Cut(10, hold));
    stage.until("the second answer", |world| world.held(10) > 0);
    stage.apply(Fault::Weather(Weather { delay: 20 * MS, ..Weather::FAIR }));
    stage.apply(Fault::Heal(10));
    stage.apply(Fault::Weather(Weather::FAIR));
    stage.apply(Fault::Heal(20));
}

#[test]
fn a_logout_gets_its_on_leave_though_the_gateways_clock_has_stood_still_since_a_remote_read() {
    for seed in 0..4 {
        assert_eq!(life(seed, STILL, log_out_behind_a_read), [Event::Login, Event::Logout]);
    }
}
