//! One connection, step by step. Each line is `inputs => all that the gateway then does`.
//!
//! `c0 #2 [1 2]` is a request to cell 0, with ticket 2, for tasks 1 and 2. `#2 finished 1` answers it.

use std::time::Duration;

use bytes::Bytes;
use unzoned_api::Key;
use unzoned_protocol::{ClientMessage, Numbers, ServerMessage};
use unzoned_wire::LeaderNews;
use unzoned_wire::request::{Outcome, Response, SESSION_KIND, Work};
use unzoned_wire::{CellId, NodeId};

use super::{at_ms, gateway, layout, task};
use crate::{Config, ConnectionId, Gateway, Output, Status, ToClient};

const ID: ConnectionId = ConnectionId(7);
/// Its home is cell 0.
const SESSION: &str = "~0.1";
const OPEN: &str = "open dev:1 => c0 #1 open \n #1 opened 1 => opened 1 \n";

struct Scene {
    gateway: Gateway,
    now_ms: u64,
    number: u64,
    session_at: CellId,
}

impl Scene {
    fn input(&mut self, input: &str) {
        let now = at_ms(self.now_ms);
        let n = |word: &str| word.parse::<u64>().unwrap();
        let mut say = |message| self.gateway.handle_message(now, ID, message);
        match input.split_whitespace().collect::<Vec<_>>()[..] {
            ["open", token] => {
                say(ClientMessage::Open { token: token.into(), moves: false, confirms: false })
            }
            ["open", token, "confirms"] => {
                say(ClientMessage::Open { token: token.into(), moves: false, confirms: true })
            }
            ["confirm"] => say(ClientMessage::Confirm),
            ["logout"] => say(ClientMessage::Logout),
            ["ping"] => say(ClientMessage::Ping),
            ["resume", ref number @ ..] => say(ClientMessage::Resume {
                token: "dev:1".into(),
                session: SESSION.into(),
                moves: false,
                cell: None,
                number: number.first().map_or(1, |number| n(number)),
            }),
            ["watch"] => say(ClientMessage::Watch { key: "ship/7".into() }),
            ["task", seq, "ack", ack] => say(task(n(seq), n(ack))),
            ["task", ref seqs @ ..] => seqs.iter().for_each(|seq| say(task(n(seq), 0))),
            [how @ ("skimmed" | "late"), seq, ref rest @ ..] => {
                let (seq, ack) = (n(seq), rest.last().map_or(0, |ack| n(ack)));
                if !self.gateway.refuse_unread(ID, Numbers { seq, ack }, how == "late") {
                    self.gateway.handle_message(now, ID, task(seq, ack));
                }
            }
            ["wait", ms] => self.now_ms += n(ms),
            ["disconnect"] => self.gateway.handle_disconnected(now, ID),
            ["isolated"] => self.gateway.set_cut_off(now, true),
            ["unopened"] => self.gateway.set_layout(layout(false)),
            ["moved", cell] => self.session_at = CellId(n(cell) as u32),
            ["news", cell, term] => {
                self.gateway.handle_news(
                    now,
                    LeaderNews { cell: CellId(n(cell) as u32), leader: NodeId(1), term: n(term) },
                );
            }
            [ticket, ref outcome @ ..] => {
                let outcome = match outcome {
                    ["opened", next, epoch @ ..] => Outcome::Opened {
                        session: Key::new(SESSION_KIND, SESSION),
                        epoch: epoch.last().map_or(1, |epoch| n(epoch)),
                        next: n(next),
                        heartbeat: None,
                    },
                    ["entered", ms] => {
                        let heartbeat = Some(Duration::from_millis(n(ms)));
                        Outcome::Opened {
                            session: Key::new(SESSION_KIND, SESSION),
                            epoch: 1,
                            next: 1,
                            heartbeat,
                        }
                    }
                    ["made"] => Outcome::Made { session: Key::new(SESSION_KIND, SESSION) },
                    ["made", "another"] => Outcome::Made { session: Key::new(SESSION_KIND, "~1.9") },
                    ["refused"] => Outcome::Refused { message: "banned".into() },
                    ["dropped"] => Outcome::Dropped,
                    ["left"] => Outcome::LoggedOut,
                    ["finished", seq] => Outcome::Finished { seq: n(seq), answer: Ok(Bytes::new()) },
                    ["forgotten", seq] => Outcome::Forgotten { seq: n(seq) },
                    ["busy", seq] => Outcome::Busy { seq: n(seq) },
                    ["alive"] => Outcome::Alive,
                    ["superseded", highest] => Outcome::Superseded { highest: n(highest) },
                    ["unknown"] => Outcome::UnknownSession,
                    _ => panic!("what is `{input}`?"),
                };
                let (connection, session_at) = (self.number, self.session_at);
                let response = Response {
                    connection,
                    ticket: n(&ticket[1..]) as u32,
                    session_at,
                    outcome,
                    path: Default::default(),
                };
                self.gateway.handle_responses(now, vec![response]);
            }
            [] => {}
        }
    }

    fn outputs(&mut self) -> String {
        let requests = self.gateway.take_requests(at_ms(self.now_ms));
        let mut output = Output::default();
        self.gateway.poll(at_ms(self.now_ms), &mut output);
        let said = output.clients.into_iter().map(|(_, said)| match said {
            ToClient::Message(ServerMessage::Opened { next, .. }) => format!("opened {next}"),
            ToClient::Message(ServerMessage::Committed { seq, .. }) => format!("committed {seq}"),
            ToClient::Message(ServerMessage::Rejected { seq, .. }) => format!("rejected {seq}"),
            ToClient::Message(ServerMessage::Busy { seq, .. }) => format!("busy {seq}"),
            ToClient::Message(ServerMessage::Error { code, .. }) => format!("error {code}"),
            ToClient::Message(ServerMessage::Delivery(delivery)) => format!("{delivery:?}"),
            ToClient::Message(ServerMessage::Superseded { highest }) => format!("superseded by {highest}"),
            ToClient::Message(ServerMessage::Made { .. }) => "made".into(),
            ToClient::Message(ServerMessage::LoggedOut) => "logged out".into(),
            ToClient::Message(other) => format!("{other:?}"),
            ToClient::Close => "close".into(),
        });
        let sent = requests.into_iter().map(|(cell, request)| {
            self.number = request.connection.number;
            let work = match request.work {
                Work::Open { .. } => "open".into(),
                Work::Watch { .. } | Work::WatchHere { .. } => "watch".into(),
                Work::Orders(_) | Work::Query { .. } => "orders".into(),
                Work::Resume { .. } => "resume".into(),
                Work::Drop { .. } => "drop".into(),
                Work::Logout { .. } => "logout".into(),
                Work::Tasks { tasks, ack, epoch, .. } => {
                    let seqs = Vec::from_iter(tasks.iter().map(|task| task.seq.to_string())).join(" ");
                    let work = if ack == 0 { format!("[{seqs}]") } else { format!("[{seqs}] ack {ack}") };
                    if epoch == 1 { work } else { format!("{work} epoch {epoch}") }
                }
            };
            format!("c{cell} #{} {work}", request.ticket)
        });
        Vec::from_iter(said.chain(sent)).join(", ")
    }
}

/// It reads the same whether or not tasks may be sent early.
#[track_caller]
fn check(transcript: &str) {
    check_with(1, transcript);
    check_with(Config::default().early_below, transcript);
}

/// No task is sent early, as when a connection has many in flight.
#[track_caller]
fn check_queued(transcript: &str) {
    check_with(1, &format!("{OPEN}{transcript}"));
}

#[track_caller]
fn check_default(transcript: &str) {
    check_with(Config::default().early_below, &format!("{OPEN}{transcript}"));
}

#[track_caller]
fn check_early(transcript: &str) {
    check_with(3, &format!("{OPEN}{transcript}"));
}

#[track_caller]
fn check_with(early_below: usize, transcript: &str) {
    let keep_alive = Duration::from_secs(60);
    let config = Config {
        request_tasks: 4,
        connection_tasks: 6,
        min_in_flight: 2,
        keep_alive,
        early_below,
        ..Config::default()
    };
    let mut scene = Scene { gateway: gateway(config), now_ms: 1000, number: 0, session_at: CellId(0) };
    scene.gateway.handle_connected(at_ms(1000), ID);
    for line in transcript.lines().filter(|line| !line.trim().is_empty()) {
        let (inputs, expected) = line.split_once("=>").unwrap();
        inputs.split(',').for_each(|input| scene.input(input));
        // `c?` stands for a cell that is dealt by the seed: any but the local one.
        let outputs = scene.outputs();
        let outputs =
            if expected.contains("c?") { outputs.replace("c1", "c?").replace("c2", "c?") } else { outputs };
        assert_eq!(outputs, expected.trim(), "after `{}`", inputs.trim());
    }
    scene.input("disconnect");
    assert_eq!(Status { limit: 0, ..scene.gateway.status() }, Status::default(), "something leaked");
    assert_eq!(scene.gateway.poll(at_ms(scene.now_ms), &mut Output::default()), None);
}

#[track_caller]
fn check_open(transcript: &str) {
    check(&format!("{OPEN}{transcript}"));
}

macro_rules! transcripts {
    ($($check:ident $name:ident $transcript:literal)*) => {
        $(#[test] fn $name() { $check($transcript) })*
    };
}

transcripts! {
    check_early a_task_is_sent_on_when_it_comes_until_too_many_are_in_flight "
        task 1          => c0 #2 [1]
        task 2          => c0 #3 [2]
        task 3          => c0 #4 [3]
        task 4          =>
        #3 finished 2   =>
        #2 finished 1   => committed 1, committed 2, c0 #5 [4]"

    check_early an_early_task_that_is_refused_waits_its_turn_and_is_not_busy "
        task 1          => c0 #2 [1]
        task 2          => c0 #3 [2]
        #3 busy 2       =>
        task 3          =>
        #2 finished 1   => committed 1, c0 #4 [2 3]"

    check_early nothing_is_busy_while_an_early_request_may_still_run "
        task 1          => c0 #2 [1]
        task 2          => c0 #3 [2]
        #2 busy 1       =>
        #3 busy 2       => c0 #4 [1 2]
        #4 busy 1       => busy 1, busy 2"

    check_early an_early_task_does_not_put_off_the_resend_which_carries_both "
        task 1              => c0 #2 [1]
        wait 40, task 2     => c0 #3 [2]
        wait 210            => c0 #4 [1 2]"

    check_early nothing_goes_early_for_a_second_after_a_refusal "
        task 1                  => c0 #2 [1]
        #2 busy 1               => busy 1
        task 1                  => c0 #3 [1]
        task 2                  =>
        #3 finished 1           => committed 1, c0 #4 [2]
        #4 finished 2           => committed 2
        wait 1000, task 3       => c0 #5 [3]
        task 4                  => c0 #6 [4]"

    check_early no_task_follows_one_that_is_slow "
        task 1              => c0 #2 [1]
        wait 50, task 2     =>"

    check_default tasks_that_come_together_go_early_together_up_to_the_limit_of_a_request "
        task 1                => c0 #2 [1]
        task 2 3 4 5 6 7      => busy 7, c0 #3 [2 3 4]
        #2 finished 1         => committed 1, c0 #4 [5]"

    check_default an_early_task_sent_twice_is_forwarded_once_and_answered_twice "
        task 1 1        => c0 #2 [1]
        task 2 2        => c0 #3 [2]
        #2 finished 1   => committed 1, committed 1
        #3 finished 2   => committed 2, committed 2"

    check_default an_early_task_acknowledges_what_has_been_fetched_again "
        task 1          => c0 #2 [1]
        #2 finished 1   => committed 1
        task 2 1        => c0 #3 [1 2]
        #3 finished 1   => committed 1
        task 3 ack 1    => c0 #4 [3] ack 1
        task 1          => error forgotten"

    check_default an_early_tasks_ack_cannot_run_ahead_of_the_answers "
        task 1 ack 9    => c0 #2 [1]
        task 2 ack 9    => c0 #3 [2]
        #2 finished 1   => committed 1
        task 3 ack 9    => c0 #4 [3] ack 1
        #3 finished 2   => committed 2"

    check_default busy_from_a_cell_waits_for_an_early_request_and_then_holds_back_all_that_follows "
        task 1 2 3      => c0 #2 [1 2 3]
        task 4          => c0 #3 [4]
        #2 busy 2       =>
        #3 busy 4       =>
        #2 finished 1   => committed 1, c0 #4 [2 3 4]
        #4 busy 2       => busy 2, busy 3, busy 4
        task 3 5        => busy 3, busy 5
        task 2 3        => c0 #5 [2 3]"

    check_default a_task_that_was_late_goes_early_when_it_comes_in_time "
        late 1, late 2, late 3, late 4  => busy 3, busy 4, c0 #2 [1 2]
        late 2                          =>
        skimmed 3                       => c0 #3 [3]
        #2 finished 1, #2 finished 2    => committed 1, committed 2, committed 2"

    check_queued tasks_that_arrive_during_a_request_go_together_in_the_next_up_to_its_limit "
        task 1                => c0 #2 [1]
        task 2 3 4 5 6 7      => busy 7
        #2 finished 1         => committed 1, c0 #3 [2 3 4 5]"

    check_open a_ping_is_answered_at_once_however_slow_the_cells_are "
        task 1 => c0 #2 [1]
        ping   => Pong"

    check_open answers_reach_the_client_once_and_in_order "
        task 1 2 3                   => c0 #2 [1 2 3]
        #2 finished 3, #2 finished 3 =>
        #2 finished 1, #2 finished 1 => committed 1
        wait 250                     => c0 #3 [2]
        #2 finished 2, #3 finished 2 => committed 2, committed 3"

    check_queued a_task_sent_twice_is_forwarded_once_and_answered_twice "
        task 1 1        => c0 #2 [1]
        task 2 2        =>
        #2 finished 1   => committed 1, committed 1, c0 #3 [2]
        #3 finished 2   => committed 2, committed 2"

    check_queued a_finished_task_is_fetched_again_until_it_is_acknowledged "
        task 1          => c0 #2 [1]
        #2 finished 1   => committed 1
        task 2 1        => c0 #3 [1 2]
        #3 finished 1   => committed 1
        task 3 ack 1    =>
        task 1          => error forgotten"

    check_queued an_ack_cannot_run_ahead_of_the_answers "
        task 1 ack 9    => c0 #2 [1]
        task 2 ack 9    =>
        #2 finished 1   => committed 1, c0 #3 [2]
        task 3 ack 9    =>
        #3 finished 2   => committed 2, c0 #4 [3] ack 1"

    check_open a_task_that_skips_ahead_is_busy "
        task 2 18446744073709551615 => busy 2, busy 18446744073709551615
        task 1 2                    => c0 #2 [1 2]"

    check_queued busy_from_a_cell_holds_back_all_that_follows_until_it_is_sent_again "
        task 1 2 3      => c0 #2 [1 2 3]
        task 4          =>
        #2 busy 2       => busy 2, busy 3, busy 4
        task 3 5        => busy 3, busy 5
        task 2 3        =>
        #2 busy 2       =>
        #2 finished 1   => committed 1, c0 #3 [2 3]
        #2 busy 2       =>"

    check_open busy_is_withheld_while_another_copy_may_still_run "
        task 1 2        => c0 #2 [1 2]
        wait 250        => c0 #3 [1 2]
        #3 busy 1       =>
        #3 busy 1       =>
        #2 busy 2       => busy 2
        #2 finished 1   => committed 1"

    check_open a_task_whose_fate_stays_unknown_closes_the_connection "
        task 1          => c0 #2 [1]
        wait 250        => c0 #3 [1]
        #3 busy 1       =>
        wait 7750       => error unavailable, close
        #2 finished 1   =>"

    check busy_for_a_finished_task_holds_nothing_back "
        resume          => c0 #1 resume
        #1 opened 5     => opened 5
        task 4          => c0 #2 [4]
        #2 busy 4       => busy 4
        task 5          => c0 #3 [5]"

    check_open resends_back_off_and_now_and_then_ask_the_home "
        task 1                  => c0 #2 [1]
        moved 2, #2 finished 1  => committed 1
        task 2                  => c2 #3 [2]
        wait 249                =>
        wait 1                  => c2 #4 [2]
        wait 499                =>
        wait 1                  => c2 #5 [2]
        wait 1000               => c0 #6 [2]
        wait 1000               => c2 #7 [2]"

    check_open a_new_term_resends_what_it_may_have_dropped "
        task 1              => c0 #2 [1]
        news 1 1            =>
        news 0 1            => c0 #3 [1]
        wait 100, news 0 1  =>
        news 2 1, news 1 2  => c0 #4 [1]"

    check_open news_that_follows_hard_on_a_resend_is_not_lost "
        wait 100    =>
        task 1      => c0 #2 [1]
        news 1 1    =>
        wait 19     =>
        wait 1      => c0 #3 [1]"

    check_open news_of_another_cell_resends_nothing_that_may_still_stand_in_its_own_cells_queue "
        task 1      => c0 #2 [1]
        news 1 1    =>
        wait 80     =>
        wait 20     => c0 #3 [1]"

    check_open tasks_for_a_silent_cell_are_busy_at_once_until_it_is_heard_again "
        task 1              => c0 #2 [1]
        wait 250            => c0 #3 [1]
        wait 500            => c0 #4 [1]
        wait 1000           => c0 #5 [1]
        task 2              => busy 2
        task 1              =>
        #5 finished 1       => committed 1, committed 1, c0 #6 []
        task 2              => c0 #7 [2]"

    check_open an_idle_session_is_kept_alive_and_never_closed_for_it "
        wait 60000      => c0 #2 []
        #2 alive        =>
        wait 60000      => c0 #3 []
        wait 8000       =>
        task 1          => c0 #4 [1]"

    check an_open_tries_another_cell_and_is_refused_in_the_end "
        open dev:1      => c0 #1 open
        #1 busy 0       =>
        wait 100        => c? #2 open
        wait 3900       => error unavailable, close"

    check_open a_task_that_is_refused_by_its_numbers_still_acknowledges "
        skimmed 1               => c0 #2 [1]
        skimmed 1, skimmed 3    => busy 3
        #2 finished 1           => committed 1, committed 1
        skimmed 4 ack 1         => busy 4
        skimmed 2               => c0 #3 [2] ack 1"

    check_queued only_a_few_late_tasks_are_let_in_and_none_that_may_run_gets_busy "
        late 1, late 2, late 3, late 4  => busy 3, busy 4, c0 #2 [1 2]
        late 2                          =>
        skimmed 3                       =>
        #2 finished 1, #2 finished 2    => committed 1, committed 2, committed 2, c0 #3 [3]"

    check tasks_may_follow_an_open_without_waiting "
        open dev:1, task 1 2    => c0 #1 open
        #1 opened 1             => opened 1, c0 #2 [1 2]
        #1 opened 1             =>"

    check tasks_may_follow_a_resume_without_waiting "
        resume 2, task 1 2      => c0 #1 resume
        #1 opened 1 epoch 3     => opened 1, c0 #2 [1 2] epoch 3"

    check a_late_copy_of_a_resume_does_not_revive_a_connection_that_has_been_shut_out "
        resume                  => c0 #1 resume
        wait 250                => c0 #2 resume
        #2 opened 1 epoch 2     => opened 1
        #1 opened 1 epoch 4     =>
        task 1                  => c0 #3 [1] epoch 2"

    check nothing_runs_behind_a_resume_that_has_been_superseded "
        resume, task 1              => c0 #1 resume
        #1 superseded 4             => superseded by 4, close
        task 1, wait 100, task 1    =>"

    check messages_out_of_place_get_errors_and_change_nothing "
        task 1          => error not_open
        watch           => error not_open
        open dev:1      => c0 #1 open
        #1 opened 1     => opened 1
        resume          => error already_open
        task 0          => error malformed
        task 1          => c0 #2 [1]"

    check with_hooks_only_the_first_session_that_is_made_is_logged_in "
        open dev:1              => c0 #1 open
        wait 250                => c? #2 open
        #1 made                 => c0 #3 resume
        #2 made                 =>
        #3 refused              => error refused, close"

    check with_hooks_a_session_is_logged_in_only_once_its_client_has_confirmed_it "
        open dev:1 confirms     => c0 #1 open
        confirm                 => error malformed
        wait 250                => c? #2 open
        #1 made                 => made
        #2 made, wait 9000      =>
        confirm                 => c0 #3 resume
        #3 opened 1             => opened 1"

    check with_hooks_an_open_that_its_client_has_given_up_logs_nobody_in "
        open dev:1 confirms     => c0 #1 open
        #1 made                 => made
        wait 10000              => error login_timeout, close"

    check with_hooks_a_client_is_told_that_the_session_which_it_has_confirmed_is_gone "
        open dev:1 confirms     => c0 #1 open
        #1 made                 => made
        confirm                 => c0 #2 resume
        #2 unknown              => error unknown_session, close"

    check a_session_that_has_been_made_is_not_replaced_by_one_that_a_build_without_hooks_has_opened "
        open dev:1 confirms     => c0 #1 open
        wait 250                => c? #2 open
        #1 made another         => made
        #2 opened 1             =>
        confirm                 => c0 #3 resume
        #2 opened 1             =>"

    check without_hooks_there_is_nothing_to_confirm "open dev:1 confirms => c0 #1 open \n #1 opened 1 => opened 1"

    check with_hooks_an_idle_session_is_touched_often_and_hears_of_the_end_of_its_connection "
        resume                  => c0 #1 resume
        #1 entered 3000         => opened 1
        wait 3000               => c0 #2 []
        disconnect              => c0 #3 drop
        #2 alive, wait 500      => c0 #4 drop
        #3 dropped, wait 500    =>"

    check with_hooks_a_session_hears_of_the_end_of_a_connection_that_closed_before_it_was_opened "
        resume                  => c0 #1 resume
        disconnect              =>
        #1 entered 3000         => c0 #2 drop
        #2 dropped, wait 500    =>"

    check_open a_logout_follows_the_tasks_before_it_and_may_be_sent_twice "
        task 1, logout, task 2  => error not_open, c0 #2 [1]
        #2 finished 1           => committed 1, c0 #3 logout
        #3 busy 0               =>
        wait 100                => c0 #4 logout
        wait 250                => c0 #5 logout
        #5 unknown, #4 left     => logged out, close"

    check_open a_node_that_is_cut_off_sends_its_players_away "task 1, isolated => error unavailable, close"
    check a_bad_token_closes_the_connection "open 17 => error bad_token, close"
    check a_connection_that_never_logs_in_is_closed "wait 10000 => error login_timeout, close"
    check nobody_gets_in_before_the_world_is_made "unopened, open dev:1 => error unavailable, close"
    check an_unknown_session_is_never_a_fresh_start "resume => c0 #1 resume \n #1 unknown => error unknown_session, close"
    check_open a_resume_elsewhere_closes_the_connection "#0 superseded 1 => superseded by 1, close"
}
