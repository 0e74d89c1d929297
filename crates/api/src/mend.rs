//! Taking up work that format 7 left undone. There an operator could cancel the runtime's own timers, and
//! readers' batches and eyes were on no list.
//!
//! No task can search the world, so an operator names the objects. Mending one that is sound does no harm.

use serde::Deserialize;
use smol_str::SmolStr;
use unzoned_base::SESSION_KIND;

use crate::boundary::Access;
use crate::builtin::Start::FromOperator;
use crate::channels::{self, Channel};
use crate::handles::given_name;
use crate::outside::calls;
use crate::space::Eye;
use crate::{Handlers, Key, Need, Object, Ref, Result, Tx, accounts, code, events, reject};

/// The task by which an operator has objects mended. It takes their `keys`, and in `read_as` the names of the
/// operators who have read events.
pub const MEND: &str = "$mend";

/// The last argument is [`Suspects::read_as`].
type Mender = fn(&Tx<'_>, &Key, &[SmolStr]) -> Result<()>;

/// One task mends many objects, so what takes many steps is left to a timer. A collection goes by its [`given_name`].
const MENDERS: [(&str, Mender); 10] = [
    (accounts::KIND, |tx, key, _| accounts::mend(tx, key.name())),
    (calls::KIND, |tx, key, _| calls::mend(tx, key.name())),
    (Channel::KIND, |tx, key, _| tx.mend_channel(key.name())),
    (channels::PLACES_KIND, |tx, key, _| {
        tx.schedule_builtin(channels::MEND_PLACES, &(given_name(key), None::<String>), "", 0).map(drop)
    }),
    (events::KEYS_KIND, |tx, key, _| events::mend_keys(tx, given_name(key))),
    (events::OUTBOX_KIND, |tx, key, _| events::mend_outbox(tx, given_name(key))),
    (events::PART_KIND, |tx, key, _| events::mend_part(tx, key.name())),
    (accounts::OPERATOR_ID_KIND, events::mend_read_id),
    (SESSION_KIND, events::mend_session),
    (EYES, |tx, key, _| match tx.exists(Ref::<Eye>::from_key(key.clone()))? {
        true => tx.track_eye(key, true),
        false => Ok(()),
    }),
];
/// Stands for the kinds of all spaces' eyes.
const EYES: &str = "@eye:*";

/// The kinds of all that can be mended. One that ends in `*` stands for all that begin like it.
pub fn mended_kinds() -> impl Iterator<Item = &'static str> {
    MENDERS.into_iter().map(|(kind, _)| kind)
}

#[derive(Deserialize)]
struct Suspects {
    keys: Vec<Key>,
    #[serde(default)]
    read_as: Vec<SmolStr>,
}

/// The handler of [`MEND`].
fn mend(tx: &mut Tx<'_>, Suspects { keys, read_as }: Suspects) -> Result<()> {
    let mender_of = |key: &Key| {
        let own = Eye::space_of(key).map_or(key.kind(), |_| EYES);
        MENDERS.iter().find(|(kind, _)| *kind == own).map(|&(_, mender)| mender).ok_or_else(|| {
            let kinds = Vec::from_iter(mended_kinds()).join(", ");
            reject!(code = code::BAD_ARGUMENTS, "{key} cannot be mended: only these kinds can: {kinds}")
        })
    };
    let menders = keys.iter().map(mender_of).collect::<Result<Vec<_>>>()?;
    tx.prefetch(keys.iter().map(|key| Need { key, access: Access::Write }))?;
    keys.iter().zip(menders).try_for_each(|(key, mender)| mender(tx, key, &read_as))
}

pub(crate) fn register(handlers: &mut Handlers) {
    handlers.add_builtins(&[(MEND, FromOperator, |it| it.run(mend))]);
}
