//! What a visitor has brought, while it waits for the thread.

use unzoned_api::Key;
use unzoned_api::host::{Access, Value};

use crate::leader::objects::Luggage;
use crate::leader::rights::{Broker, Tending};
use crate::leader::route::waiting::Waiting;
use crate::leader::testing::{A, B, Bench, x};
use crate::state::books::Letter;
use crate::wire::errand::Age;

/// A visitor has brought two objects from its home to its host.
fn arrival() -> (Bench, Bench, Option<Luggage>) {
    let (mut home, mut host, purse) = (Bench::owner("old"), Bench::new(B), Key::from("purse/~0.2"));
    home.objects.write(home.cx.now.time, purse.clone(), Some(Value::new("gold".into())));
    home.objects.lend_together(&mut home.cx, vec![x(), purse], B);
    home.commit();
    let parcel = home.sent().remove(0).1.parcels.remove(0);
    let Letter::Loans(loans) = parcel.letter else { panic!("they go in one letter") };
    let luggage = host.objects.take_luggage(&mut host.cx, A, loans, parcel.cargo);
    (home, host, luggage)
}

fn tend(Bench { cx, objects, peers }: &mut Bench, broker: &mut Broker) {
    let (placement, demands) = (&mut Default::default(), &Waiting::default());
    Tending { cx, objects, peers, placement, broker, demands }.tend_all()
}

#[test]
fn the_luggage_of_a_visitor_that_stands_for_many_is_not_kept_for_their_uses() {
    let is_kept = |is_used_once| {
        let (_, mut host, mut luggage) = arrival();
        luggage.as_mut().unwrap().is_used_once = is_used_once;
        host.objects.note_use(host.cx.now.time, &x(), Access::Write, 16);
        let mut broker = Broker::default();
        broker.luggage.extend(luggage);
        tend(&mut host, &mut broker);
        host.objects.cached(&x()).is_some()
    };
    assert_eq!([true, false].map(is_kept), [false, true]);
}

#[test]
fn luggage_outlasts_a_recall_and_then_goes_back_in_one_letter_with_what_was_written() {
    let (mut home, mut host, luggage) = arrival();
    let mut broker = Broker::default();
    host.objects.loan(&x()).unwrap().recall = Some(Age::OLDEST);
    broker.touch(x());
    tend(&mut host, &mut broker);
    assert_eq!(host.read(Access::Write), Some(&b"old"[..]));

    host.write("new");
    broker.luggage.extend(luggage);
    tend(&mut host, &mut broker);
    host.commit();
    let mut parcels = host.sent().remove(0).1.parcels;
    let Letter::Returns { loan, all } = parcels.remove(0).letter else { panic!("they come back in one") };
    assert_eq!((all.len(), parcels.len()), (2, 0));
    home.objects.take_returns(&mut home.cx, B, loan, all);
    assert_eq!((home.read(Access::Write), host.read(Access::Read)), (Some(&b"new"[..]), None));
}
