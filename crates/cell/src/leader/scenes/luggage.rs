//! What a visitor has brought, while it waits for the thread.

use unzoned_api::Key;
use unzoned_api::host::{Access, Value};

use crate::leader::rights::{Broker, Tending};
use crate::leader::route::waiting::Waiting;
use crate::leader::testing::{A, B, Bench, x};
use crate::state::books::Letter;
use crate::wire::errand::Age;

#[test]
fn luggage_outlasts_a_recall_and_then_goes_back_in_one_letter_with_what_was_written() {
    let (mut home, mut host, purse) = (Bench::owner("old"), Bench::new(B), Key::from("purse/~0.2"));
    home.objects.write(home.cx.now.time, purse.clone(), Some(Value::new("gold".into())));
    home.objects.lend_together(&mut home.cx, vec![x(), purse], B);
    home.commit();
    let parcel = home.sent().remove(0).1.parcels.remove(0);
    let Letter::Loans(loans) = parcel.letter else { panic!("they go in one letter") };
    let luggage = host.objects.take_luggage(&mut host.cx, A, loans, parcel.cargo);

    let mut broker = Broker::default();
    let tend = |Bench { cx, objects, peers }: &mut Bench, broker: &mut Broker| {
        let (placement, demands) = (&mut Default::default(), &Waiting::default());
        Tending { cx, objects, peers, placement, broker, demands }.tend_all()
    };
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
