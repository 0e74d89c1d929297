//! The list-append game. It shares a world with Tidefall, so that both meet the same faults.

use unzoned::prelude::*;
use unzoned_check::messages::Deed;
use unzoned_check::{Key, Mark, Read, Reply};

/// The code of a refusal that was asked for. Its message is the ends of the lists that it read, as JSON.
pub const REFUSED: &str = "refused";
/// A rejection's message has room for this much of each list.
const MARKS_IN_A_REFUSAL: usize = 4;

#[derive(Object, Serialize, Deserialize, Clone, Default)]
pub struct List {
    marks: Vec<Mark>,
}

/// What one task is to do.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Order {
    pub reads: Vec<Key>,
    /// Lists that it reads, and then appends its mark to. None is among `reads`.
    pub appends: Vec<Key>,
    /// Whether it asks for all its lists at once, or finds them one attempt at a time.
    pub prefetch: bool,
    /// Whether it rejects itself after appending.
    pub refuse: bool,
}

/// The arguments of `transact`.
#[derive(Serialize)]
pub struct Arguments<'a> {
    pub mark: Mark,
    pub order: &'a Order,
}

#[task]
fn transact(tx: &mut Tx, mark: Mark, order: Order) -> Result<Reply> {
    let lists = |keys: &[Key]| keys.iter().map(|key| list(key)).collect::<Vec<_>>();
    let (to_read, to_append) = (lists(&order.reads), lists(&order.appends));
    if order.prefetch {
        tx.prefetch(to_read.iter().map(Ref::for_read).chain(to_append.iter().map(Ref::for_write)))?;
    }
    let mut reads = Vec::new();
    for list in to_read.iter().chain(&to_append) {
        let marks = tx.try_read(list)?.map_or(Vec::new(), |list| list.marks.clone());
        reads.push(Read { key: list.name().into(), skipped: 0, marks });
    }
    for list in &to_append {
        if !tx.exists(list)? {
            tx.create(list, List::default())?;
        }
        tx.write(list)?.marks.push(mark);
    }
    if order.refuse {
        for read in &mut reads {
            read.skipped = read.marks.len().saturating_sub(MARKS_IN_A_REFUSAL);
            read.marks.drain(..read.skipped);
        }
        return Err(reject!(code = REFUSED, "{}", serde_json::to_string(&reads)?));
    }
    Ok(Reply { mark, reads, appends: order.appends })
}

/// Does the deeds, and appends its mark to the list of each channel and inbox that they concern.
#[task]
pub fn speak(tx: &mut Tx, mark: Mark, deeds: Vec<Deed>, refuse: bool) -> Result<()> {
    Deed::perform(tx, mark, &deeds)?;
    let order = Order { appends: Deed::lists(&deeds), refuse, ..Order::default() };
    transact(mark, order).run(tx).map(drop)
}

#[task]
pub fn read_whole(tx: &mut Tx, lists: Vec<Key>) -> Result<Vec<Read>> {
    Ok(transact(0, Order { reads: lists, prefetch: true, ..Order::default() }).run(tx)?.reads)
}

pub fn list(key: &str) -> Ref<List> {
    Ref::named(key)
}

/// All of Tidefall, and the lists.
pub fn arena() -> Game {
    tidefall::game()
        .task(transact)
        .task(speak)
        .task(read_whole)
        .watch(unzoned::watch::anyone, |list: &List| list.marks.clone())
}
