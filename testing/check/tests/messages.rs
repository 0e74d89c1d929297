//! The checker of messages passes what the protocol allows, and fails on each way of breaking it.

use unzoned_check::messages::{Act, Deed, Listener, Push, Said, Talk, awaited, check};
use unzoned_check::{Mark, Read};

/// Task N is the Nth of these, and begins at N µs. One with `!` was rejected. The listener is `me`.
const SAID: &str = "join you, send, join me, send, ! send, tell me, send, leave me, send";
/// `channel N M` is the channel's message N, from task M.
const HEARD: &str = "joined 1 1, channel 2 4, direct 2 6, channel 3 7, left 3";

fn talk(said: &str, heard: &str) -> (Talk, Vec<Read>) {
    let (mut talk, channel) = (Talk::default(), || "a".into());
    for (mark, task) in (1..).zip(said.split(", ")) {
        let deed = match Vec::from_iter(task.trim_start_matches("! ").split(' '))[..] {
            ["join", account] => Deed::Join { channel: channel(), account: account.into() },
            ["leave", account] => Deed::Leave { channel: channel(), account: account.into() },
            ["send"] => Deed::Send { channel: channel(), bytes: 10 },
            ["shout"] => Deed::Send { channel: channel(), bytes: 40_000 },
            ["tell", account] => Deed::SendTo { account: account.into(), bytes: 40_000 },
            _ => panic!("{task}"),
        };
        talk.acts
            .insert(mark, Act { began: mark, deeds: vec![deed], committed: Some(!task.starts_with('!')) });
    }
    let push = |frame: &str| {
        let (kind, numbers) = frame.split_once(' ').unwrap();
        match (kind, &Vec::from_iter(numbers.split(' ').map(|n| n.parse::<u64>().unwrap()))[..]) {
            ("listening", &[inbox, number]) => {
                Push::Listening { inbox, channels: [(channel(), number)].into() }
            }
            ("joined", &[number, after]) => Push::Joined { channel: channel(), number, after },
            ("left", &[number]) => Push::Left { channel: channel(), number },
            ("channel", &[number, mark]) => {
                Push::Message { channel: Some(channel()), number, said: Said(mark, 0) }
            }
            ("direct", &[number, mark]) => Push::Message { channel: None, number, said: Said(mark, 0) },
            ("gap", &[number, missed]) => Push::Gap { channel: Some(channel()), number, missed },
            ("inbox-gap", &[number, missed]) => Push::Gap { channel: None, number, missed },
            _ => panic!("{frame}"),
        }
    };
    talk.listeners.push(Listener {
        account: "me".into(),
        from_now: heard.starts_with("listening"),
        heard: heard.split(", ").map(|frame| (100, push(frame))).collect(),
    });
    let read = |key| {
        let wrote =
            |(_, act): &(&Mark, &Act)| act.committed == Some(true) && Deed::lists(&act.deeds).contains(&key);
        let marks = talk.acts.iter().filter(wrote).map(|(&mark, _)| mark).collect();
        Read { key, skipped: 0, marks }
    };
    let lists = talk.lists().into_iter().map(read).collect();
    (talk, lists)
}

#[track_caller]
fn passes(said: &str, heard: &str) {
    let (talk, lists) = talk(said, heard);
    assert_eq!((check(&talk, &lists), awaited(&talk, &lists)), (Ok(()), None));
}

#[track_caller]
fn fails(said: &str, heard: &str, why: &str) {
    let (talk, lists) = talk(said, heard);
    let evidence = check(&talk, &lists).unwrap_err().evidence;
    assert!(evidence.contains(why), "{evidence}");
}

#[test]
fn a_member_may_hear_its_channel_and_its_inbox_in_any_interleaving() {
    passes(SAID, HEARD);
    passes(SAID, "joined 1 1, direct 2 6, channel 2 4, channel 3 7, left 3");
    passes(SAID, "listening 2 2, channel 3 7, left 3");
}

#[test]
fn a_message_that_is_repeated_lost_or_out_of_order_is_found() {
    fails(SAID, "joined 1 1, channel 2 4, channel 2 4", "the last that it had was 2");
    fails(SAID, "joined 1 1, channel 3 7", "the last that it had was 1");
    fails(SAID, "joined 1 1, channel 2 7, channel 3 4", "what was committed there");
    fails(SAID, "joined 1 1, channel 2 4, direct 2 6, left 3", "only 2 of 3 messages");
    fails(SAID, "joined 1 1, channel 2 4, channel 3 7, left 3", "the last that it had was 1");
}

#[test]
fn a_message_of_a_rejected_task_is_found() {
    fails(SAID, "joined 1 1, channel 2 4, channel 3 5", "what was committed there");
}

#[test]
fn a_message_from_outside_the_membership_is_found() {
    fails(SAID, "joined 1 0, channel 1 2", "no such membership");
    fails(SAID, "joined 1 1, channel 2 4, channel 3 7, channel 4 9", "up to 3");
}

#[test]
fn only_the_window_excuses_a_gap() {
    passes("join me, shout, shout", "joined 1 0, gap 1 1, channel 2 3");
    fails("join me, shout, shout", "joined 1 0, gap 2 2", "within the window");
    fails(SAID, "joined 1 1, gap 2 1", "within the window");
}

#[test]
fn a_gap_in_the_inbox_must_be_followed_by_the_right_channels() {
    let said = "join me, leave me, tell me, tell me";
    passes(said, "joined 1 0, inbox-gap 3 2, left 3, direct 4 4");
    fails(said, "joined 1 0, inbox-gap 3 2, direct 4 4", "takes itself to be in");
    fails(SAID, "joined 1 1, left 1", "had not ended");
}

#[test]
fn a_listener_that_falls_silent_is_awaited() {
    let (talk, lists) = talk("join me, send, send", "joined 1 0, channel 1 2");
    assert!(awaited(&talk, &lists).unwrap().contains("message 2 of a"));
}
