//! Who is told to move, where and when. The gateway is on node 0, and each node leads the cell with its number.

use std::time::Duration;

use bytes::Bytes;
use unzoned_api::Key;
use unzoned_protocol::{ClientMessage, ServerMessage};
use unzoned_wire::LeaderNews;
use unzoned_wire::request::{Outcome, Response, SESSION_KIND};
use unzoned_wire::{CellId, Layout, NodeId};

use super::{at_ms, gateway, task};
use crate::{Addresses, Config, ConnectionId, Event, Gateway, Output, ToClient};

struct Scene {
    gateway: Gateway,
    players: u64,
    now_ms: u64,
    seq: u64,
    /// How long each answer takes.
    wait_ms: u64,
}

fn addresses(hosts: &[(u16, &str)]) -> Addresses {
    Addresses::new(hosts.iter().map(|&(node, host)| (NodeId(node), host.into())).collect())
}

impl Scene {
    fn new(config: Config, players: u64, moves: bool, heartbeat: Option<Duration>) -> Scene {
        let mut scene = Scene { gateway: gateway(config), players, now_ms: 0, seq: 0, wait_ms: 0 };
        scene.gateway.set_addresses(addresses(&[(0, "a"), (1, "b"), (2, "c")]));
        for id in (0..players).map(ConnectionId) {
            scene.gateway.handle_connected(at_ms(0), id);
            scene.gateway.handle_message(
                at_ms(0),
                id,
                ClientMessage::Open { token: "dev:1".into(), moves, confirms: false },
            );
        }
        scene.respond(
            0,
            Outcome::Opened { session: Key::new(SESSION_KIND, "~0.1"), epoch: 1, next: 1, heartbeat },
        );
        scene
    }

    fn one_player() -> Scene {
        Scene::new(Config::default(), 1, true, None)
    }

    fn respond(&mut self, cell: u32, outcome: Outcome) {
        let now = at_ms(self.now_ms);
        let responses = self.gateway.take_requests(now).into_iter().map(|(_, request)| Response {
            connection: request.connection.number,
            ticket: request.ticket,
            session_at: CellId(cell),
            outcome: outcome.clone(),
            path: Default::default(),
        });
        self.gateway.handle_responses(at_ms(self.now_ms + self.wait_ms), Vec::from_iter(responses));
    }

    /// Every 100 ms each player has a task answered, with its session in the next of `cells`. Returns the hints.
    fn play(&mut self, cells: &[u32], until_ms: u64) -> Vec<(u64, String)> {
        let mut hints = Vec::new();
        for &cell in cells.iter().cycle().take((until_ms - self.now_ms) as usize / 100) {
            (self.now_ms, self.seq) = (self.now_ms + 100, self.seq + 1);
            for id in (0..self.players).map(ConnectionId) {
                self.gateway.handle_message(at_ms(self.now_ms), id, task(self.seq, self.seq - 1));
            }
            self.respond(cell, Outcome::Finished { seq: self.seq, answer: Ok(Bytes::new()) });
            let mut output = Output::default();
            self.gateway.poll(at_ms(self.now_ms + self.wait_ms), &mut output);
            hints.extend(output.clients.into_iter().filter_map(|(_, said)| match said {
                ToClient::Message(ServerMessage::Move { address, cell }) => {
                    Some((self.now_ms, format!("{address} {cell}")))
                }
                _ => None,
            }));
        }
        hints
    }
}

#[test]
fn a_player_whose_session_has_settled_elsewhere_is_told_and_then_less_and_less_often() {
    let mut scene = Scene::one_player();
    assert_eq!(scene.play(&[0], 2000), []);
    assert_eq!(scene.play(&[1], 20_000), [2200, 4200, 8200, 16_200].map(|at| (at, "b 1".into())));
    let count = |event| scene.gateway.counters().get(event);
    assert_eq!([Event::AnswersBeside, Event::AnswersFromAfar].map(count), [20, 180]);
}

#[test]
fn a_new_connection_is_left_in_peace_and_so_is_a_session_that_does_not_settle() {
    assert_eq!(Scene::one_player().play(&[1], 1000), [(1000, "b 1".into())]);
    assert_eq!(Scene::one_player().play(&[1, 2, 0, 2], 10_000), []);
}

#[test]
fn nobody_is_told_who_has_not_asked_or_whose_game_has_hooks_or_whose_node_has_moves_off() {
    let (usual, off) = (Config::default, Config { moves: None, ..Config::default() });
    let hooks = Some(Duration::from_secs(4));
    for mut scene in [
        Scene::new(usual(), 1, false, None),
        Scene::new(usual(), 1, true, hooks),
        Scene::new(off, 1, true, None),
    ] {
        assert_eq!(scene.play(&[1], 5000), []);
    }
}

#[test]
fn nobody_is_sent_to_a_node_that_is_leaving_or_has_this_ones_address() {
    let mut scene = Scene::one_player();
    scene.gateway.set_addresses(addresses(&[(0, "balancer"), (2, "balancer")]));
    assert_eq!([scene.play(&[1], 5000), scene.play(&[2], 10_000)], [[], []]);
}

#[test]
fn after_an_election_a_crowd_waits_and_then_goes_a_few_at_a_time() {
    let mut scene = Scene::new(Config::default(), 400, true, None);
    scene.play(&[0], 1000);
    scene.gateway.handle_news(at_ms(1000), LeaderNews { cell: CellId(0), leader: NodeId(2), term: 2 });
    assert_eq!(scene.play(&[0], 3900), []);
    assert_eq!(scene.play(&[0], 4900).len(), 100);
}

#[test]
fn a_machine_that_keeps_stalling_shares_out_its_players_even_just_after_an_election() {
    let mut scene = Scene::new(Config::default(), 400, true, None);
    scene.gateway.handle_news(at_ms(0), LeaderNews { cell: CellId(0), leader: NodeId(0), term: 2 });
    assert_eq!(scene.play(&[0], 1000), []);
    scene.gateway.set_unsteady(true);
    let hints = scene.play(&[0], 2100);
    let sent_to = |host| hints.iter().filter(|(_, hint)| hint == host).count();
    assert!(hints.len() == 100 && sent_to("b 0") > 25 && sent_to("c 0") > 25, "{hints:?}");
    scene.gateway.set_unsteady(false);
    assert_eq!(scene.play(&[0], 5000), []);
}

#[test]
fn a_move_asks_the_cell_that_it_names_and_a_nearly_full_gateway_sends_it_back() {
    let config = Config { max_connections: 4, ..Config::default() };
    for (players, asked) in [(2, vec![CellId(2)]), (3, vec![])] {
        let (mut gateway, id) = (Scene::new(config.clone(), players, true, None).gateway, ConnectionId(9));
        let resume = ClientMessage::Resume {
            token: "dev:1".into(),
            session: "~0.1".into(),
            moves: true,
            cell: Some(2),
            number: 1,
        };
        gateway.handle_connected(at_ms(0), id);
        gateway.handle_message(at_ms(0), id, resume);
        assert_eq!(Vec::from_iter(gateway.take_requests(at_ms(0)).into_iter().map(|(cell, _)| cell)), asked);
        assert_eq!(gateway.counters().get(Event::MovesRefused), 1 - asked.len() as u64);
    }
}

#[test]
fn nobody_is_told_to_move_for_a_second_after_a_cell_has_refused_a_task() {
    let mut scene = Scene::one_player();
    scene.play(&[0], 2000);
    scene.gateway.handle_message(at_ms(2000), ConnectionId(0), task(scene.seq + 1, scene.seq));
    scene.respond(0, Outcome::Busy { seq: scene.seq + 1 });
    assert_eq!(scene.play(&[1], 3000), [(3000, "b 1".into())]);
}

#[test]
fn players_are_told_to_move_though_answers_are_slow_but_not_once_they_miss_the_target() {
    let config = Config { target_latency: Duration::from_millis(50), ..Config::default() };
    let mut scene = Scene { wait_ms: 60, ..Scene::new(config, 1, true, None) };
    scene.play(&[0], 10_000);
    assert_eq!(scene.play(&[1], 15_000), []);
    scene.wait_ms = 40;
    assert_ne!(scene.play(&[1], 20_000), []);
}

#[test]
fn a_copy_that_a_cell_drops_for_a_newer_one_keeps_nobody_from_moving() {
    let mut scene = Scene::one_player();
    scene.play(&[0], 2000);
    scene.seq += 1;
    scene.gateway.handle_message(at_ms(2000), ConnectionId(0), task(scene.seq, scene.seq - 1));
    let (_, first) = scene.gateway.take_requests(at_ms(2000)).pop().unwrap();
    let (_, again) = scene.gateway.take_requests(at_ms(2300)).pop().unwrap();
    let finished = Outcome::Finished { seq: scene.seq, answer: Ok(Bytes::new()) };
    let responses = [first.response(CellId(0), first.busy()), again.response(CellId(0), finished)];
    scene.gateway.handle_responses(at_ms(2300), Vec::from(responses));
    scene.now_ms = 2300;
    assert_eq!(scene.play(&[1], 3000).len(), 1);
}

/// See journal/bugs/players-crowd-an-heir.md.
#[test]
fn among_many_nodes_one_that_leads_three_cells_is_sent_a_third_of_their_players() {
    let told = |nodes: u16, leads: u16, is_unsteady| {
        let mut scene = Scene::new(Config::default(), 12, true, None);
        let seats = (0..nodes).map(|cell| vec![NodeId(if (1..=leads).contains(&cell) { 1 } else { cell })]);
        scene
            .gateway
            .set_layout(Layout::founded((0..nodes).map(NodeId).collect(), seats.collect(), true).into());
        scene.gateway.set_unsteady(is_unsteady);
        let hints = scene.play(&[1], 2900);
        ["b 1", "c 1"].map(|to| hints.iter().filter(|it| it.1 == to).count())
    };
    assert_eq!([told(8, 1, false), told(8, 3, false), told(7, 3, false)], [[12, 0], [4, 0], [12, 0]]);
    assert_eq!(told(8, 3, true), [8, 4], "all leave a sick machine, and those beyond the share go anywhere");
}

/// See journal/bugs/players-crowd-an-heir.md.
#[test]
fn nobody_is_sent_to_a_node_that_answers_late_though_all_others_are_prompt() {
    let config = Config { target_latency: Duration::from_millis(50), ..Config::default() };
    let mut scene = Scene::new(config, 1, true, None);
    scene.play(&[0], 5000);
    scene.wait_ms = 60;
    // Too few to move the mean.
    assert_eq!(scene.play(&[1], 6000), []);
    scene.wait_ms = 10;
    assert_eq!(scene.play(&[1], 6200).len(), 1);
}

/// A known bug: `journal/bugs/players-crowd-an-heir.md`.
#[test]
#[should_panic(expected = "one node draws them")]
fn known_bug_a_node_whose_one_cell_has_most_of_the_load_is_not_sent_most_of_the_players() {
    let (mut scene, nodes) = (Scene::new(Config::default(), 400, true, None), (0..8).map(NodeId));
    let seats = nodes.clone().map(|node| vec![node]).collect();
    scene.gateway.set_layout(Layout::founded(nodes.collect(), seats, true).into());
    let hints = scene.play(&[1], 2900).len();
    assert!(hints > 0, "nobody moves");
    assert!(hints <= 2 * 400 / 8, "one node draws them");
}

/// See journal/bugs/shunned-players-are-sent-to-a-dead-node.md.
#[test]
fn every_player_of_a_sick_machine_is_soon_sent_to_a_node_that_is_alive() {
    // Node 1 leads the players' cell. If node 2 has died, it leads that one's too. Nobody follows a hint here.
    let is_always_sent_to_node_2 = |has_died| {
        let (mut scene, nodes) = (Scene::new(Config::default(), 2, true, None), (0..8).map(NodeId));
        let seats = (0..8).map(|cell| vec![NodeId(cell), NodeId((cell + 7) % 8)]).collect();
        scene.gateway.set_layout(Layout::founded(nodes.collect(), seats, true).into());
        if has_died {
            scene.gateway.handle_news(at_ms(0), LeaderNews { cell: CellId(2), leader: NodeId(1), term: 2 });
        }
        scene.gateway.set_unsteady(true);
        let hints = scene.play(&[1], 30_000);
        assert!(hints.len() >= 8, "too few hints: {hints:?}");
        hints.iter().filter(|it| it.1 == "c 1").count() * 2 >= hints.len()
    };
    assert!(!is_always_sent_to_node_2(false), "the leader is passed over");
    assert!(!is_always_sent_to_node_2(true), "some are only ever sent to the dead node");
}

/// See journal/bugs/any-new-leader-resends-all.md.
#[test]
fn a_new_leader_of_a_cell_that_nobody_uses_costs_no_requests() {
    let copies = |has_new_leader| {
        let mut scene = Scene::new(Config::default(), 100, true, None);
        scene.play(&[0], 1000);
        for id in (0..100).map(ConnectionId) {
            scene.gateway.handle_message(at_ms(1000), id, task(scene.seq + 1, scene.seq));
        }
        assert_eq!(scene.gateway.take_requests(at_ms(1000)).len(), 100);
        if has_new_leader {
            scene
                .gateway
                .handle_news(at_ms(1040), LeaderNews { cell: CellId(2), leader: NodeId(1), term: 2 });
        }
        scene.gateway.take_requests(at_ms(1050)).len()
    };
    assert_eq!(copies(false), 0, "they have timed out");
    assert_eq!(copies(true), 0, "waiting requests are sent again");
}

#[test]
fn a_request_that_may_have_travelled_is_sent_again_only_once_however_many_cells_get_new_leaders() {
    let mut scene = Scene::new(Config::default(), 1, true, None);
    scene.play(&[0], 1000);
    scene.gateway.handle_message(at_ms(1200), ConnectionId(0), task(scene.seq + 1, scene.seq));
    assert_eq!(scene.gateway.take_requests(at_ms(1200)).len(), 1);
    let copies = [2, 3, 4].map(|term| {
        let now = at_ms(1200 + 30 * term);
        scene.gateway.handle_news(now, LeaderNews { cell: CellId(2), leader: NodeId(1), term });
        scene.gateway.take_requests(now).len()
    });
    assert_eq!(copies, [1, 0, 0]);
}
