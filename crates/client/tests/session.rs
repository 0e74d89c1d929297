//! A session's decisions, step by step. Each line is `inputs => all that the session then does`.

use std::time::Duration;

use bytes::Bytes;
use unzoned_client::session::{Action, Session};
use unzoned_client::{Call, Error, Timeouts};
use unzoned_protocol::{ClientMessage, ServerMessage};

const OPEN: &str = "=> connect \n connected => open \n opened 1 => opened \n";

fn input(session: &mut Session, now: &mut Duration, input: &str) {
    let n = |word: &str| word.parse::<u64>().unwrap();
    let (is_spare, input) = input.trim().strip_prefix("spare").map_or((false, input), |rest| (true, rest));
    let message = match input.split_whitespace().collect::<Vec<_>>()[..] {
        [] => return,
        ["connected"] if is_spare => return session.handle_spare_connected(*now),
        ["disconnected"] if is_spare => return session.handle_spare_lost(*now),
        ["follow"] => return session.follow_hints(),
        ["move"] => ServerMessage::Move { address: "b:1".into(), cell: 7 },
        ["watch"] => return session.watch("ship/1"),
        ["unwatch"] => return session.unwatch("ship/1"),
        ["pong"] => ServerMessage::Pong,
        ["forbidden"] => ServerMessage::WatchEnded {
            key: "ship/1".into(),
            code: "forbidden".into(),
            message: String::new(),
        },
        ["huge"] => {
            session.submit(Call::new("pay", &"x".repeat(200_000)).unwrap());
            return;
        }
        ["changed"] => ServerMessage::Changed { key: "ship/1".into(), value: None },
        ["large"] => {
            session.submit(Call::new("pay", &vec![0u8; 2000]).unwrap());
            return;
        }
        ["submit", count] => {
            return (0..n(count)).for_each(|_| _ = session.submit(Call::new("pay", &()).unwrap()));
        }
        ["wait", ms] => return *now += Duration::from_millis(n(ms)),
        ["logout"] => return session.log_out(),
        ["left"] => ServerMessage::LoggedOut,
        ["alive"] => return session.handle_sign_of_life(*now),
        ["connected"] => return session.handle_connected(*now),
        ["disconnected"] => return session.handle_disconnected(*now),
        ["opened", next] => ServerMessage::Opened { session: "s".into(), next: n(next) },
        ["committed", seq] => ServerMessage::Committed { seq: n(seq), reply: Bytes::new() },
        ["busy", seq] => ServerMessage::Busy { seq: n(seq), retry_after_ms: 50 },
        ["error", "superseded"] => ServerMessage::Superseded { highest: 1 },
        ["error", code] => ServerMessage::error(code, ""),
        _ => panic!("what is `{input}`?"),
    };
    if is_spare {
        _ = session.handle_spare_message(*now, message);
    } else {
        session.handle_message(*now, message);
    }
}

fn describe(action: Action) -> String {
    match action {
        Action::Connect => "connect".into(),
        Action::Disconnect => "disconnect".into(),
        Action::Send(ClientMessage::Open { .. }) => "open".into(),
        Action::Send(ClientMessage::Resume { .. }) => "resume".into(),
        Action::Send(ClientMessage::Task(task)) => format!("task {} ack {}", task.seq, task.ack),
        Action::Send(ClientMessage::Logout) => "logout".into(),
        Action::End(Error::LoggedOut) => "logged out".into(),
        Action::Send(ClientMessage::Watch { .. }) => "watch".into(),
        Action::Send(ClientMessage::Unwatch { .. }) => "unwatch".into(),
        Action::Send(ClientMessage::Ping) => "ping".into(),
        Action::Changed { .. } => "changed".into(),
        Action::ConnectSpare { .. } => "spare connect".into(),
        Action::SendSpare(message) => format!("spare {}", describe(Action::Send(message))),
        Action::DisconnectSpare => "spare disconnect".into(),
        Action::Moved => "moved".into(),
        Action::Opened => "opened".into(),
        Action::Answer { seq, .. } => format!("answer {seq}"),
        Action::Busy { seq } => format!("busy {seq}"),
        Action::End(Error::SessionLost { code, .. }) => format!("lost {code}"),
        Action::End(Error::OverQuota(_)) => "over quota".into(),
        Action::End(Error::CannotOpen(_)) => "cannot open".into(),
        other => panic!("{other:?}"),
    }
}

#[track_caller]
fn check(transcript: &str) -> Session {
    let (mut session, mut now) = (Session::new("dev:1".into(), Timeouts::default(), 1), Duration::ZERO);
    for line in transcript.lines().filter(|line| !line.trim().is_empty()) {
        let (inputs, expected) = line.split_once("=>").unwrap();
        inputs.split(',').for_each(|one| input(&mut session, &mut now, one));
        let actions = Vec::from_iter(std::iter::from_fn(|| session.poll(now)).map(describe));
        assert_eq!(actions.join(", "), expected.trim(), "after `{}`", inputs.trim());
        assert!(session.wake_at().is_none_or(|at| at > now), "the driver would spin");
    }
    session
}

#[track_caller]
fn check_open(transcript: &str) -> Session {
    check(&format!("{OPEN}{transcript}"))
}

macro_rules! transcripts {
    ($($check:ident $name:ident $transcript:literal)*) => {
        $(#[test] fn $name() { $check($transcript); })*
    };
}

transcripts! {
    check an_account_that_is_over_its_quota_does_not_try_again "
                            => connect
        connected           => open
        error over_quota    => over quota
        wait 100000         =>"

    check_open a_logout_waits_for_the_answers "
        submit 1, logout    => task 1 ack 0
        committed 1         => answer 1, logout
        left                => logged out"

    check_open a_session_that_is_gone_after_a_lost_logout_has_logged_out "
        logout                      => logout
        disconnected, wait 100      => connect
        connected                   => resume
        error unknown_session       => logged out"

    check_open answers_come_once_and_in_order_and_are_acknowledged "
        submit 2                    => task 1 ack 0, task 2 ack 0
        committed 2, committed 9    =>
        committed 1, committed 1    => answer 1, answer 2
        wait 100000, submit 1       => task 3 ack 2"

    check_open after_a_lost_connection_everything_unanswered_is_sent_again "
        submit 3                    => task 1 ack 0, task 2 ack 0, task 3 ack 0
        committed 1, disconnected   => answer 1
        wait 20                     => connect
        connected                   => resume
        opened 3                    => opened, task 2 ack 1, task 3 ack 1"

    check_open busy_pauses_and_then_starts_again_slowly_from_the_first_refused "
        submit 3                        => task 1 ack 0, task 2 ack 0, task 3 ack 0
        busy 3, busy 2, submit 3        => busy 3, busy 2
        wait 49                         =>
        wait 26                         =>
        committed 1                     => answer 1, task 2 ack 1, task 3 ack 1
        busy 2, wait 49                 => busy 2
        wait 26, busy 3                 => busy 3, task 2 ack 1"

    check_open a_node_that_shows_signs_of_life_is_given_far_longer "
        submit 1            => task 1 ack 0
        wait 9999, alive    =>
        wait 1000, alive    => disconnect"

    check_open a_long_task_is_given_twice_as_long_after_each_resume "
        submit 1            => task 1 ack 0
        wait 11000, alive   => disconnect
        wait 20             => connect
        connected           => resume
        opened 1            => opened, task 1 ack 0
        wait 19999, alive   =>
        wait 2000, alive    => disconnect"

    check_open signs_of_life_count_only_while_they_last "
        submit 1            => task 1 ack 0
        wait 1000, alive    =>
        wait 1999           =>
        wait 1              => disconnect"

    check_open a_node_that_gives_no_answers_is_left_and_the_next_gets_longer "
        submit 1            => task 1 ack 0
        wait 1999, busy 1   => busy 1
        wait 1              => disconnect
        wait 20             => connect
        connected           => resume
        opened 1            => opened, task 1 ack 0
        wait 3999           =>
        wait 1              => disconnect"

    check_open a_large_task_that_may_be_on_a_slow_link_gets_ever_longer "
        huge                                => task 1 ack 0
        wait 2000                           => disconnect
        wait 1000                           => connect
        connected, opened 1                 => resume, opened, task 1 ack 0
        wait 4000                           => disconnect
        wait 1000                           => connect
        connected, opened 1                 => resume, opened, task 1 ack 0
        wait 8000                           => disconnect
        wait 1000                           => connect
        connected, opened 1                 => resume, opened, task 1 ack 0
        wait 15999                          =>
        committed 1, submit 1               => answer 1, task 2 ack 1
        wait 2000                           => disconnect"

    check_open a_watch_that_is_made_again_gets_nothing_of_the_earlier_one "
        watch, changed              => watch, changed
        unwatch, watch              => unwatch, ping, watch
        changed, forbidden, watch   => unwatch, ping, watch
        pong, changed               =>
        pong, changed               => changed"

    check_open a_watch_that_is_made_again_gets_no_value_that_has_come_and_not_been_taken "
        watch               => watch
        changed, watch      => unwatch, ping, watch"

    check_open a_watch_that_is_made_again_does_not_wait_for_the_pong_of_a_connection_that_is_lost "
        watch, watch                    => watch, unwatch, ping, watch
        disconnected                    =>
        wait 20                         => connect
        connected, opened 1, changed    => resume, opened, watch, changed"

    check_open its_own_late_resume_does_not_end_the_session "
        error unavailable   => disconnect
        wait 20             => connect
        connected           => resume
        wait 2000           => disconnect
        wait 40             => connect
        connected, opened 1 => resume, opened
        error superseded    => disconnect
        wait 20             => connect"

    check_open its_own_late_open_does_not_end_the_session "
        error unavailable   => disconnect
        wait 20             => connect
        connected, opened 1 => resume, opened
        error superseded    => disconnect
        wait 20             => connect"

    check_open a_session_that_somebody_else_has_used_is_lost "
        disconnected    =>
        wait 20         => connect
        connected       => resume
        opened 2        => lost superseded"

    check_open a_resume_by_somebody_else_ends_the_session "error superseded => lost superseded"
    check_open an_expired_session_is_never_replaced_in_silence "error unknown_session => lost unknown_session"
    check a_bad_token_is_not_tried_again "=> connect \n connected => open \n error bad_token => cannot open"
}

#[test]
fn it_never_runs_further_ahead_of_its_ack_than_a_node_allows() {
    let (mut session, mut now) = (check_open(""), Duration::ZERO);
    input(&mut session, &mut now, "submit 2000");
    assert_eq!(std::iter::from_fn(|| session.poll(now)).count(), 1024);
}

#[test]
fn it_moves_in_a_lull_with_new_tasks_right_behind_the_resume_and_pushes_from_the_old_node_until_then() {
    check(&format!(
        "{OPEN}
        follow, watch, move => watch, spare connect
        submit 1 => task 1 ack 0
        spare connected, move =>
        committed 1 => answer 1, spare resume
        submit 1, large, changed => changed, spare task 2 ack 1
        error superseded, disconnected, watch =>
        spare opened 2 => moved, watch, task 3 ack 1
        committed 2 => answer 2"
    ));
}

#[test]
fn a_move_that_fails_leaves_the_session_where_it_was() {
    for failure in ["spare error bad_token", "spare error unavailable", "spare disconnected", "wait 2000"] {
        check(&format!(
            "{OPEN}
            follow, move => spare connect
            spare connected => spare resume
            submit 1 => spare task 1 ack 0
            {failure} => spare disconnect, task 1 ack 0
            error superseded => disconnect
            wait 20 => connect"
        ));
    }
}

#[test]
fn a_session_that_loses_both_connections_resumes_as_usual() {
    check(&format!(
        "{OPEN}
        follow, move => spare connect
        spare connected => spare resume
        disconnected, submit 1 => spare task 1 ack 0
        spare disconnected => spare disconnect, disconnect
        wait 20 => connect
        connected => resume
        opened 2 => opened, task 1 ack 0"
    ));
}

#[test]
fn a_session_that_is_never_idle_moves_all_the_same_and_sends_its_tasks_again() {
    check(&format!(
        "{OPEN}
        follow, submit 2, move => spare connect, task 1 ack 0, task 2 ack 0
        spare connected, wait 499 =>
        wait 1 => spare resume, spare task 1 ack 0, spare task 2 ack 0
        committed 1, busy 2 => answer 1
        spare opened 2 => moved
        committed 1, committed 2 => answer 2"
    ));
}

#[test]
fn a_logout_waits_for_a_resume_that_has_been_sent_and_cancels_one_that_has_not() {
    let moving = format!("{OPEN} follow, move => spare connect");
    check(&format!("{moving} \n logout, spare connected => spare disconnect, logout"));
    check(&format!(
        "{moving} \n spare connected => spare resume \n logout => \n spare opened 1 => moved, logout"
    ));
}
