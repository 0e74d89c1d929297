//! What nodes answer while their traffic is being recorded.

use unzoned_protocol::NO_ARGS;
use unzoned_recording::{Recorder, Sent, Spool};

use crate::parts;

const SECOND_US: u64 = 1_000_000;

/// Each part is a batch. Two nodes take turns.
pub fn batches(input: &[u8]) -> bool {
    let (mut recorder, mut trace, mut made_sense) = (Recorder::new(1), Vec::new(), false);
    for ((second, batch), node) in (1..).zip(parts(input)).zip(["a", "b"].into_iter().cycle()) {
        let now_us = second * SECOND_US;
        recorder.ask(now_us, node);
        made_sense |= recorder.handle_batch(node, now_us..now_us + 1, batch).is_ok();
        trace.extend(std::iter::from_fn(|| recorder.poll(now_us)));
    }
    trace.extend(std::iter::from_fn(|| recorder.drain()));
    assert!(trace.is_sorted_by_key(|sent| sent.at_us), "the trace is not sorted");
    trace.iter().for_each(|sent| sent.write_line(&mut Vec::new()));
    recorder.losses(0..u64::MAX);
    made_sense
}

/// Batches of one session, for the corpus.
pub fn seed() -> Vec<Vec<u8>> {
    let (mut spool, mut tape, ask) = (Spool::default(), None, Recorder::new(1).ask(0, "a"));
    let batch = |seq| {
        let (at_us, session, account, name) = (seq * SECOND_US, "s".into(), "7".into(), "gather".into());
        let sent = Sent {
            at_us,
            session,
            seq,
            had_run: seq % 3 == 0,
            account,
            name,
            args: NO_ARGS,
            id: None,
            ack: seq / 2,
        };
        spool.collect(at_us, 0, &mut tape);
        tape.iter_mut().for_each(|tape| tape.note(&sent));
        spool.handle_ask(at_us, ask, 1).expect("there is one recorder")()
    };
    (1..6).map(batch).collect()
}
