use super::*;

const A: CellId = CellId(0);
const B: CellId = CellId(1);
const C: CellId = CellId(2);

/// Three cells' books, and one key whose home is A.
struct World {
    books: [Books; 3],
    x: Key,
}

impl World {
    fn new() -> World {
        World { books: [A, B, C].map(|cell| Books::new(cell, 3)), x: Key::from("x/~0.1") }
    }

    fn apply(&mut self, cell: CellId, op: Op) -> Vec<Change> {
        let mut changes = Vec::new();
        self.books[cell.0 as usize].apply(op, &mut |effect| {
            if let Effect::Changed(_, change) = effect {
                changes.push(change);
            }
        });
        changes
    }

    /// Delivers and acknowledges all letters, and returns what they did to the receiver's store.
    fn deliver(&mut self, from: CellId, to: CellId) -> Vec<Change> {
        let channel = self.books[from.0 as usize].channel(to).unwrap().clone();
        let letters = channel.unacknowledged().map(|(_, letter)| Op::Take { from, letter: letter.clone() });
        let changes = letters.flat_map(|take| self.apply(to, take)).collect();
        self.apply(from, Op::Acknowledged { by: to, through: channel.last_posted() });
        changes
    }

    fn lend(&mut self, from: CellId, to: CellId) {
        self.apply(from, Op::Lend { key: self.x.clone(), to });
        self.deliver(from, to);
    }

    fn keep(&mut self, cell: CellId) {
        self.apply(cell, Op::Keep { key: self.x.clone(), value: None, home: A });
    }

    /// A sends up to so many titles of the slot of `x` ahead.
    fn entitle(&mut self, to: CellId, keys: &[Key], send: usize) {
        self.apply(A, Op::Entitle { slots: 0..1, to, keys: keys.to_vec(), send });
    }

    fn move_x(&mut self, from: CellId, to: CellId) {
        self.lend(from, to);
        self.keep(to);
        self.deliver(to, from);
    }

    fn hand_over(&mut self, to: CellId) {
        self.apply(A, Op::HandOver { slots: 0..1, to, keys: Vec::new() });
        self.deliver(A, to);
    }

    fn tenure(&self, cell: CellId) -> Tenure {
        self.books[cell.0 as usize].tenure(&self.x)
    }
}

#[test]
fn a_returned_loan_changes_the_owners_store_and_leaves_no_record() {
    let mut world = World::new();
    let change = Change::Put("new".into());
    world.lend(A, B);
    assert_eq!(world.apply(B, Op::WriteBorrowed { key: world.x.clone(), change: change.clone() }), []);
    world.apply(B, Op::Return { key: world.x.clone(), uses: 1 });
    assert_eq!(world.deliver(B, A), [change]);
    assert!(world.books.iter().all(|books| books.keys_on_record() == 0 && books.directory().is_empty()));
}

#[test]
fn a_visit_in_one_letter_does_what_its_single_loans_would_whichever_of_them_stay() {
    let keys = ["x/~0.1", "x/~0.2", "x/~0.3"].map(Key::from);
    let change = |key: &Key| Change::Put(key.to_string().into());
    for staying in 0..=keys.len() {
        let (stay, go) = keys.split_at(staying);
        let (mut single, mut together) = (World::new(), World::new());
        keys.iter().for_each(|key| drop(single.apply(A, Op::Lend { key: key.clone(), to: B })));
        single.deliver(A, B);
        for key in go {
            single.apply(B, Op::WriteBorrowed { key: key.clone(), change: change(key) });
            single.apply(B, Op::Return { key: key.clone(), uses: 1 });
        }

        together.apply(A, Op::LendTogether { keys: keys.to_vec(), to: B });
        let staying = Loans { keys: stay.to_vec(), keepable: true, stamp: Stamp(1) };
        let returned = go.iter().map(|key| Returned { key: key.clone(), change: Some(change(key)), uses: 1 });
        together.apply(B, Op::Host { from: A, staying, returned: returned.collect() });

        let mut since_format_9 = World::new();
        since_format_9.apply(A, Op::LendTogether { keys: keys.to_vec(), to: B });
        since_format_9.deliver(A, B);
        for key in go {
            since_format_9.apply(B, Op::WriteBorrowed { key: key.clone(), change: change(key) });
        }
        since_format_9.apply(B, Op::ReturnTogether(go.iter().map(|key| (key.clone(), 1)).collect()));

        let [single, together, since_format_9] = [single, together, since_format_9].map(|mut world| {
            stay.iter()
                .for_each(|key| drop(world.apply(B, Op::Keep { key: key.clone(), value: None, home: A })));
            let changes = world.deliver(B, A);
            (changes, world.books.map(|books| keys.clone().map(|key| books.tenure(&key))))
        });
        assert_eq!([&together, &since_format_9], [&single; 2]);
        assert_eq!(together.0.len(), keys.len());
    }
}

#[test]
fn luggage_that_has_been_changed_twice_goes_back_with_both_changes() {
    let (mut world, keys) = (World::new(), ["x/~0.1", "x/~0.2"].map(Key::from));
    let changes = [Change::Put("a".into()), Change::Patch(crate::disk::Delta::between(b"a", b"ab"))];
    world.apply(A, Op::LendTogether { keys: keys.to_vec(), to: B });
    world.deliver(A, B);
    for change in changes.clone() {
        world.apply(B, Op::WriteBorrowed { key: keys[1].clone(), change });
    }
    world.apply(B, Op::ReturnTogether(keys.map(|key| (key, 1)).into()));
    assert_eq!(world.deliver(B, A), changes);
    assert!(world.books.iter().all(|books| books.keys_on_record() == 0));
}

#[test]
fn an_object_cannot_move_again_until_the_lender_knows_of_its_last_move() {
    let mut world = World::new();
    world.lend(A, B);
    world.keep(B);
    world.lend(B, C);
    assert!(matches!(world.tenure(C), Tenure::Borrowed { keepable: false, .. }));
}

#[test]
fn a_home_believes_the_latest_move_in_whatever_order_it_hears_of_them() {
    let mut world = World::new();
    for (from, to) in [(A, B), (B, C), (C, B)] {
        world.lend(from, to);
        world.keep(to);
        world.deliver(to, from);
    }
    world.deliver(B, A);
    world.deliver(C, A);
    assert_eq!(world.tenure(A), Tenure::Elsewhere { owner: Some(B) });
}

#[test]
fn a_slots_objects_stay_with_its_old_home_and_its_absent_keys_go_to_the_new() {
    let (mut world, absent) = (World::new(), Key::from("y/~0.1"));
    world.apply(A, Op::HandOver { slots: 0..1, to: C, keys: vec![world.x.clone()] });
    world.deliver(A, C);
    assert_eq!([A, C].map(|cell| world.tenure(cell)), [Tenure::Owned, Tenure::Elsewhere { owner: Some(A) }]);
    assert_eq!([0, 2].map(|at| world.books[at].tenure(&absent) == Tenure::Owned), [false, true]);
}

/// So many keys, all in the slot of `x`.
fn crowd(count: usize) -> Vec<Key> {
    (0..count).map(|n| Key::new("y", &format!("~0.{n}"))).collect()
}

/// A new leader sends again, from its own books, the letters that the receiver lacks.
#[test]
fn books_that_were_read_from_a_checkpoint_cut_a_handover_into_the_same_letters() {
    let mut world = World::new();
    world.entitle(C, &[vec![world.x.clone()], crowd(10_000)].concat(), 100);
    // Its title must be sent again, which moves another.
    for (from, to) in [(A, B), (B, A)] {
        world.lend(from, to);
        world.keep(to);
        world.deliver(to, from);
    }
    let mut restarted = Books::decode(&world.books[0].encode()).unwrap();
    let op = Op::HandOver { slots: 0..1, to: C, keys: vec![world.x.clone()] };
    restarted.replay(op.clone(), &mut |_| {});
    world.apply(A, op);
    assert_eq!(restarted.channel(C).unwrap().last_posted(), LetterNo(4));
    assert!(restarted.channel(C) == world.books[0].channel(C));
}

/// The leader answers nothing during a step, and its entry is lost if that outlasts an election timeout.
#[test]
fn no_step_of_a_handover_grows_with_its_slot() {
    let mut world = World::new();
    crowd(40_000).chunks(4000).for_each(|keys| world.entitle(C, keys, 4000));
    let mut titles = 0;
    world.books[0].apply(Op::HandOver { slots: 0..1, to: C, keys: Vec::new() }, &mut |effect| match effect {
        Effect::Posted(_, _, Letter::Titles(some)) => titles += some.len(),
        Effect::Posted(_, _, Letter::Slots(handover)) => titles += handover.titles.len(),
        _ => {}
    });
    assert!(titles <= 10_000, "one step of a handover passes over {titles} keys");
    world.deliver(A, C);
    assert!(
        crowd(40_000).iter().all(|key| world.books[2].tenure(key) == Tenure::Elsewhere { owner: Some(A) })
    );
}

/// A table that is in one part moves all its records when it grows.
#[test]
fn no_piece_of_a_handover_moves_all_the_records_before_it() {
    let mut world = World::new();
    for keys in crowd(40_000).chunks(4000) {
        world.entitle(C, keys, 4000);
        let records = world.books[0].guests.largest_part().max(world.books[0].directory.largest_part());
        assert!(records <= 10_000, "one piece of a handover has moved a table of {records} keys");
    }
}

#[test]
fn a_title_that_changes_after_it_has_gone_ahead_is_sent_again() {
    // The object's way from A, and how far it has come when its title is sent.
    for way in [&[A, B][..], &[A, B, A], &[A, C, A], &[A, C, B], &[A, B, C], &[A, B, C, B]] {
        for sent_at in 0..way.len() - 1 {
            let mut world = World::new();
            for (at, step) in way.windows(2).enumerate() {
                if at == sent_at {
                    world.entitle(C, &[world.x.clone()], 1);
                }
                world.move_x(step[0], step[1]);
                if step[1] != A {
                    world.deliver(step[1], A);
                }
            }
            world.hand_over(C);
            let owner = way[way.len() - 1];
            assert_eq!(world.tenure(owner), Tenure::Owned);
            assert!(owner == C || world.tenure(C) == Tenure::Elsewhere { owner: Some(owner) }, "{way:?}");
        }
    }
}

#[test]
fn a_new_home_that_has_the_object_pays_no_heed_to_the_title_that_came_ahead() {
    let mut world = World::new();
    world.move_x(A, C);
    world.entitle(C, &[], 1);
    world.hand_over(C);
    assert_eq!(world.tenure(C), Tenure::Owned);
    world.apply(C, Op::Untitle(world.x.clone()));
    assert!(world.tenure(C) == Tenure::Owned && !world.books[2].has_record(&world.x));
}

#[test]
fn the_titles_of_a_handover_that_was_called_off_do_not_count_with_the_next() {
    let mut world = World::new();
    world.move_x(A, B);
    world.entitle(C, &[], 1);
    world.apply(A, Op::CallOffDeparture);
    // It comes home deleted, and so needs no title.
    world.move_x(B, A);
    world.hand_over(C);
    assert_eq!([A, C].map(|cell| world.tenure(cell) == Tenure::Owned), [false, true]);
}

#[test]
fn titles_that_went_ahead_to_one_cell_all_go_again_to_another() {
    let mut world = World::new();
    world.entitle(C, &[world.x.clone()], 1);
    world.hand_over(B);
    assert_eq!(world.tenure(B), Tenure::Elsewhere { owner: Some(A) });
}

#[test]
fn news_of_a_keep_follows_the_slot() {
    let mut world = World::new();
    world.lend(A, B);
    world.keep(B);
    world.apply(A, Op::HandOver { slots: 0..1, to: C, keys: Vec::new() });
    world.deliver(B, A);
    world.deliver(A, C);
    assert_eq!(world.tenure(C), Tenure::Elsewhere { owner: Some(B) });
    assert!(world.books[0].keys_on_record() == 0 && world.books[0].directory().is_empty());
}

#[test]
fn news_of_a_keep_that_overtakes_the_lenders_notice_still_reaches_the_next_home() {
    let mut world = World::new();
    world.apply(A, Op::HandOver { slots: 0..1, to: B, keys: Vec::new() });
    world.deliver(A, B);
    world.lend(B, C);
    world.keep(C);
    world.deliver(C, A);
    world.deliver(A, B);
    world.apply(B, Op::HandOver { slots: 0..1, to: A, keys: Vec::new() });
    world.deliver(C, B);
    world.deliver(B, A);
    assert_eq!(world.tenure(A), Tenure::Elsewhere { owner: Some(C) });
}

#[test]
#[should_panic(expected = "after the farewell")]
fn lending_to_a_cell_after_the_farewell_is_a_broken_invariant() {
    let mut world = World::new();
    let slots = world.books[0].homes().runs_of(B).next().unwrap().slots;
    world.apply(A, Op::Learn(Run { slots, holder: C, version: 1 }));
    world.apply(A, Op::Farewell(B));
    world.lend(A, B);
}

#[test]
fn an_old_revocation_does_not_end_a_newer_copy() {
    let mut world = World::new();
    world.apply(A, Op::Copy { key: world.x.clone(), to: B });
    world.apply(A, Op::Revoke { key: world.x.clone(), from: B });
    world.apply(A, Op::Copy { key: world.x.clone(), to: B });
    world.deliver(A, B);
    assert_eq!(world.books[0].holders(&world.x).len(), 1);
}

#[test]
#[should_panic(expected = "writing x")]
fn writing_a_lent_object_is_a_broken_invariant() {
    let mut world = World::new();
    world.lend(A, B);
    world.apply(A, Op::Write { key: world.x.clone(), change: Change::Delete });
}

#[test]
fn a_checkpoint_keeps_every_era_and_takes_none_for_a_peer() {
    use crate::Era;
    let mut world = World::new();
    for note in [Note::Fence(B, Era(3)), Note::Fence(B, Era(7)), Note::Release(Era(4)), Note::Release(Era(5))]
    {
        world.apply(A, Op::Note(note));
    }
    let restarted = Books::decode(&world.books[0].encode()).unwrap();
    assert_eq!(Vec::from_iter(restarted.notes().eras().iter().map(|era| era.0)), [3, 4, 5, 7]);
    assert_eq!(Vec::from_iter(restarted.notes().peers()), [B]);
    assert_eq!(restarted, world.books[0]);
}
