//! Tests of what a build with advances leaves behind in logs and checkpoints, or sends during an upgrade.

use std::sync::Arc;
use std::time::Duration;

use unzoned_api::Handlers;
use unzoned_api::host::{Access, Origin, Value};

use super::testing::{A, B, Bench, C, x};
use super::{Context, Leader};
use crate::packet::{Body, CellMessage, Input, LeaderNews, Message};
use crate::state::books::{Books, Effect, Letter, LetterNo, Note, Op, Stamp, Tenure};
use crate::state::flatten::Rerun;
use crate::state::overlay::Change;
use crate::wire::errand::Age;
use crate::wire::mail::{Advance, Cargo, Hint, Mail, Parcel, Read, ReadTicket, Unnumbered, Want};
use crate::{CellId, Config, NodeId};

/// The lender has opened a line. Its `Lend` of [`x`], which would have been letter 2, has not committed.
fn lenders_log() -> Vec<Op> {
    vec![
        Op::Write { key: x(), change: Change::Put("old".into()) },
        Op::Hail { to: B, term: 1 },
        Op::Take { from: B, letter: Letter::Hailed { term: 1, hail: LetterNo(1) } },
        Op::SetLine { to: B, open: true },
    ]
}

/// The borrower has taken the advance, and committed a write.
fn borrowers_log() -> Vec<Op> {
    vec![
        Op::Take { from: A, letter: Letter::Hail { term: 1 } },
        Op::TakeAdvance { from: A, loan: LetterNo(2), key: x() },
        Op::WriteBorrowed { key: x(), change: written() },
    ]
}

fn written() -> Change {
    Change::Put("new".into())
}

fn entry(ops: &[Op]) -> Vec<u8> {
    let mut bytes = Vec::new();
    ops.iter().for_each(|op| op.encode(&mut bytes));
    Op::entry(&bytes)
}

/// Replays an entry, and returns what it does to objects.
fn replay(books: &mut Books, entry: &[u8]) -> Vec<Change> {
    let (mut ops, mut changes) = (Op::in_entry(entry).unwrap(), Vec::new());
    while !ops.is_empty() {
        books.apply(Op::decode(&mut ops).unwrap(), &mut |effect| {
            if let Effect::Changed(_, change) = effect {
                changes.push(change);
            }
        });
    }
    changes
}

fn checkpoint(cell: CellId, log: &[Op]) -> bytes::Bytes {
    let mut books = Books::new(cell, 3);
    replay(&mut books, &entry(log));
    books.encode()
}

/// A leader of this build, whose entries commit at once.
struct Heir {
    cx: Context,
    leader: Leader,
    committed: u64,
    changes: Vec<Change>,
}

impl Heir {
    fn of(cell: CellId, log: &[Op]) -> Heir {
        let Context { now, layout, .. } = Bench::new(cell).cx;
        let here = LeaderNews { cell, leader: layout.replicas(cell)[0], term: 2 };
        let books = Books::decode(&checkpoint(cell, log)).unwrap();
        let mut cx = Context::new(now, Config::default(), layout, books);
        let leader = Leader::new(&mut cx, here, 1, Arc::new(Handlers::default()), cell.0.into());
        Heir { cx, leader, committed: 1, changes: Vec::new() }
    }

    /// Works, commits, and returns its mail for a cell.
    fn step(&mut self, to: CellId) -> Vec<Input> {
        let Heir { cx, leader, committed, changes } = self;
        cx.now.time = cx.now.time + Duration::from_millis(25);
        leader.work(cx);
        leader.seal();
        while let Some((index, entry)) = leader.poll_entry(cx.now.time) {
            changes.extend(replay(&mut cx.committed_books, &entry));
            *committed = index;
        }
        leader.handle_progress(cx, *committed, 0);
        leader.send(cx, *committed);
        let mail = cx.output.packets.drain(..).filter_map(|packet| match packet.body {
            Body::Cell { cell, message: CellMessage(Message::ForLeader { input, .. }) } if cell == to => {
                Some(input)
            }
            _ => None,
        });
        mail.collect()
    }

    fn is_frozen(&self) -> bool {
        self.leader.objects.draft.is_frozen()
    }
}

/// Runs both for so long, and loses the mail that has such a letter.
fn run(lender: &mut Heir, borrower: &mut Heir, millis: u64, is_lost: impl Fn(&Letter) -> bool) {
    let deliver = |mail: Vec<Input>, to: &mut Heir| {
        for input in mail {
            if !matches!(&input, Input::Mail(_, mail) if mail.parcels.iter().any(|it| is_lost(&it.letter))) {
                to.leader.handle_input(&mut to.cx, input);
            }
        }
    };
    for _ in 0..millis / 25 {
        deliver(lender.step(B), borrower);
        deliver(borrower.step(A), lender);
    }
}

#[track_caller]
fn assert_settled(lender: &Heir, borrower: &Heir) {
    let (ours, theirs) = (&lender.cx.committed_books, &borrower.cx.committed_books);
    assert_eq!(lender.changes, [written()]);
    assert!(!lender.is_frozen() && !ours.has_line(B) && ours.tenure(&x()) == Tenure::Owned);
    assert!(theirs.borrowed().next().is_none() && theirs.channel(A).unwrap().ahead.is_empty());
}

fn mail(from: CellId, parcels: Vec<Parcel>, unnumbered: Vec<Unnumbered>) -> Input {
    let from = LeaderNews { cell: from, leader: NodeId(from.0 as u16 + 1), term: 1 };
    let (postmark, load, dateline, taken) = Default::default();
    Input::Mail(postmark, Mail { from, load, dateline, taken, parcels, unnumbered })
}

fn advance(number: u64, keep: bool) -> Input {
    let cargo = Cargo { value: Some("old".into()), uses_per_s: 0.0, keep, attended: false };
    mail(A, Vec::new(), vec![Unnumbered::Advance(Advance { key: x(), loan: LetterNo(number), cargo })])
}

/// Gives the borrower the letter of a loan of [`x`]. Returns whether it asks for that to be sent again.
fn lend(borrower: &mut Heir, number: u64, value: Option<&'static str>) -> bool {
    let cargo =
        value.map(|it| Cargo { value: Some(it.into()), uses_per_s: 0.0, keep: false, attended: false });
    let letter = Letter::Loan { key: x(), keepable: true, stamp: Stamp(1) };
    let loan = mail(A, vec![Parcel { number: LetterNo(number), letter, cargo }], Vec::new());
    borrower.leader.handle_input(&mut borrower.cx, loan);
    let is_gap = |it: &Unnumbered| matches!(it, Unnumbered::Hint(Hint::Gap));
    borrower.step(A).iter().any(|it| matches!(it, Input::Mail(_, mail) if mail.unnumbered.iter().any(is_gap)))
}

/// The bytes were written by 9a756a12.
#[test]
fn these_tests_use_the_very_bytes_of_a_build_with_advances() {
    let hex = |bytes: &[u8]| String::from_iter(bytes.iter().map(|byte| format!("{byte:02x}")));
    let ours = [
        hex(&entry(&lenders_log())),
        hex(&entry(&borrowers_log())),
        hex(&checkpoint(A, &lenders_log())),
        hex(&checkpoint(B, &borrowers_log())),
        hex(&postcard::to_stdvec(&advance(2, true)).unwrap()),
    ];
    let theirs = [
        "060006782f7e302e3100036f6c6412010107010a0101130101",
        "060700090111000206782f7e302e310106782f7e302e3100036e6577",
        "060003000000d62a0100ab550200d62a00000000000101010001090100000100000000000000000000",
        "060103000000d62a0100ab550200d52a000000000106782f7e302e310101000200000100036e6577\
         000001000100010a010100000001010206782f7e302e310000000000000000",
        "0100000000010100000000000000010306782f7e302e310201036f6c64000000000100",
    ];
    assert_eq!(ours, theirs);
}

#[test]
fn a_write_on_an_advance_survives_the_leader_that_never_committed_the_loan() {
    let (mut lender, mut borrower) = (Heir::of(A, &lenders_log()), Heir::of(B, &borrowers_log()));
    run(&mut lender, &mut borrower, 1000, |_| false);
    assert_settled(&lender, &borrower);
}

#[test]
fn the_letter_of_an_advance_that_has_been_returned_lends_nothing_again() {
    let log = [lenders_log(), vec![Op::Lend { key: x(), to: B }]].concat();
    let (mut lender, mut borrower) = (Heir::of(A, &log), Heir::of(B, &borrowers_log()));
    run(&mut lender, &mut borrower, 1000, |_| false);
    assert_settled(&lender, &borrower);
}

#[test]
fn a_leader_that_inherits_a_line_waits_for_its_borrower_and_goes_on_as_soon_as_it_can() {
    let losses: [fn(&Letter) -> bool; 2] =
        [|it| matches!(it, Letter::Hail { term: 2 }), |it| matches!(it, Letter::Hailed { term: 2, .. })];
    for is_lost in losses {
        for lost_ms in [3000, 3400, 3800] {
            let (mut lender, mut borrower) = (Heir::of(A, &lenders_log()), Heir::of(B, &borrowers_log()));
            run(&mut lender, &mut borrower, lost_ms, is_lost);
            assert!(lender.is_frozen());
            run(&mut lender, &mut borrower, 300, |_| false);
            assert_settled(&lender, &borrower);
        }
    }
}

#[test]
fn a_frozen_leader_gives_nobody_the_old_value_and_says_in_time_that_it_is_stuck() {
    let (mut lender, mut borrower) = (Heir::of(A, &lenders_log()), Heir::of(B, &borrowers_log()));
    // There is no disk to read it from.
    lender.leader.objects.write(lender.cx.now.time, x(), Some(Value::new("old".into())));
    let ask = |lender: &mut Heir, hint: Hint| {
        lender.leader.handle_input(&mut lender.cx, mail(C, Vec::new(), vec![Unnumbered::Hint(hint)]));
        let [Input::Mail(_, answer)] = &lender.step(C)[..] else { panic!("one mail was due") };
        answer.clone()
    };
    let want = Hint::Want(Want {
        key: x(),
        by: C,
        access: Access::Write,
        age: Age::OLDEST,
        pull: f32::MAX,
        follows: false,
        hops: 0,
        overdue: false,
    });
    let read = Hint::Read(Box::new(Read {
        by: C,
        ticket: ReadTicket { session: x(), number: 1 },
        key: x(),
        hops: 0,
        name: "look".into(),
        args: Default::default(),
        caller: "ann".into(),
        origin: Origin::Player,
        seed: 0,
    }));

    lender.leader.handle_input(&mut lender.cx, mail(C, Vec::new(), vec![Unnumbered::Hint(want.clone())]));
    let answer = ask(&mut lender, read);
    assert!(answer.parcels.is_empty(), "it has lent what its borrower may have");
    assert!(matches!(answer.unnumbered[..], [.., Unnumbered::Hint(Hint::ReadDeclined(_))]));
    assert!(!answer.load.stuck);

    run(&mut lender, &mut borrower, 5000, |_| true);
    assert!(ask(&mut lender, Hint::HowBusy).load.stuck);

    run(&mut lender, &mut borrower, 300, |_| false);
    let answer = ask(&mut lender, want);
    assert_eq!(answer.parcels[0].cargo.as_ref().unwrap().value, Some("new".into()));
}

#[test]
fn a_frozen_leader_returns_a_loan_at_once_though_it_is_a_gift() {
    let mut heir = Heir::of(B, &[Op::SetLine { to: C, open: true }]);
    let cargo = Some(Cargo { value: Some("old".into()), uses_per_s: 0.0, keep: true, attended: false });
    let letter = Letter::Loan { key: x(), keepable: true, stamp: Stamp(1) };
    let gift = mail(A, vec![Parcel { number: LetterNo(1), letter, cargo }], Vec::new());
    heir.leader.handle_input(&mut heir.cx, gift);
    assert!(heir.is_frozen() && matches!(heir.leader.objects.tenure(&x()), Tenure::Elsewhere { .. }));
}

#[test]
fn the_answer_to_an_earlier_hail_of_the_same_term_thaws_nobody() {
    let mut lender = Heir::of(A, &[lenders_log(), vec![Op::Hail { to: B, term: 2 }]].concat());
    for (number, is_frozen) in [(2, true), (3, false)] {
        let letter = Letter::Hailed { term: 2, hail: LetterNo(number) };
        let answer = mail(B, vec![Parcel { number: LetterNo(number), letter, cargo: None }], Vec::new());
        lender.leader.handle_input(&mut lender.cx, answer);
        assert_eq!(lender.is_frozen(), is_frozen);
    }
}

#[test]
fn a_backup_has_what_was_done_to_an_advance_that_its_lender_never_logged() {
    let layout = Bench::new(A).cx.layout;
    let [mut lender, mut borrower] = [(A, lenders_log()), (B, borrowers_log())].map(|(cell, log)| {
        let mut rerun = Rerun::new(cell, &layout, None).unwrap();
        assert!(rerun.enter(&entry(&[log, vec![Op::Note(Note::Cut(1))]].concat()), 1).unwrap());
        rerun
    });
    assert_eq!(lender.receive(&borrower.settle()), [""; 0]);
    let objects = Vec::from_iter(lender.take_rest().map(|(key, it)| (key, it.unwrap().unwrap().bytes)));
    assert_eq!(objects, [(x(), "new".into())]);
}

#[test]
fn an_advance_from_an_earlier_build_is_dropped_and_its_loan_goes_back_unused() {
    let mut borrower = Heir::of(B, &borrowers_log()[..1]);
    borrower.leader.handle_input(&mut borrower.cx, advance(2, false));
    assert!(matches!(borrower.leader.objects.tenure(&x()), Tenure::Elsewhere { .. }));

    assert!(!lend(&mut borrower, 2, None));
    let last = borrower.cx.committed_books.channel(A).unwrap().unacknowledged().next_back().unwrap().1;
    assert_eq!(*last, Letter::Return { key: x(), loan: LetterNo(2), changes: Vec::new(), uses: 0 });
}

#[test]
fn the_letter_of_an_object_that_is_advanced_again_is_asked_for_again_but_only_once() {
    let mut borrower = Heir::of(B, &borrowers_log()[..1]);
    for (number, asks_again) in [(2, false), (3, true)] {
        borrower.leader.handle_input(&mut borrower.cx, advance(number, false));
        assert_eq!(lend(&mut borrower, number, None), asks_again);
    }
    assert!(!lend(&mut borrower, 3, None));
    assert_eq!(borrower.cx.committed_books.taken_from(A), LetterNo(3));
}

#[test]
fn a_gift_that_an_earlier_build_has_advanced_is_kept_with_the_value_of_its_letter() {
    let mut borrower = Heir::of(B, &borrowers_log()[..1]);
    borrower.leader.handle_input(&mut borrower.cx, advance(2, true));
    assert!(lend(&mut borrower, 2, None));
    assert!(!lend(&mut borrower, 2, Some("new")));
    assert_eq!(borrower.changes, [written()]);
}
