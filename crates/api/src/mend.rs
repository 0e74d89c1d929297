//! Taking up work that format 7 left undone. There an operator could cancel the runtime's own timers, and
//! readers' batches were on no list.
//!
//! No task can search the world, so an operator names the objects. Mending one that is sound does no harm.

use serde::Deserialize;

use crate::channels::{self, Channel};
use crate::collections::given_name;
use crate::host::{Access, SESSION_KIND};
use crate::outside::calls;
use crate::{Key, Need, Object, Result, Tx, accounts, code, events, reject};

/// The task by which an operator has objects mended. It takes their `keys`.
pub const MEND: &str = "$mend";

/// It is given the object's name.
type Mender = fn(&Tx<'_>, &str) -> Result<()>;

const MENDERS: [(&str, Mender); 9] = [
    (accounts::KIND, accounts::mend),
    (calls::KIND, calls::mend),
    (Channel::KIND, |tx, name| tx.mend_channel(name)),
    (channels::PLACES_KIND, |tx, name| channels::mend_places(tx, name, None)),
    (events::KEYS_KIND, events::mend_keys),
    (events::OUTBOX_KIND, events::mend_outbox),
    (events::PART_KIND, events::mend_part),
    (accounts::OPERATOR_ID_KIND, events::mend_read_id),
    (SESSION_KIND, events::mend_session),
];

#[derive(Deserialize)]
pub(crate) struct Suspects {
    keys: Vec<Key>,
}

/// The handler of [`MEND`].
pub(crate) fn mend(tx: &mut Tx<'_>, Suspects { keys }: Suspects) -> Result<()> {
    let mender_of = |key: &Key| {
        MENDERS.iter().find(|(kind, _)| *kind == key.kind()).map(|&(_, mender)| mender).ok_or_else(|| {
            let kinds = MENDERS.map(|(kind, _)| kind).join(", ");
            reject!(code = code::BAD_ARGUMENTS, "{key} cannot be mended: only these kinds can: {kinds}")
        })
    };
    let menders = keys.iter().map(mender_of).collect::<Result<Vec<_>>>()?;
    tx.prefetch(keys.iter().map(|key| Need { key, access: Access::Write }))?;
    keys.iter().zip(menders).try_for_each(|(key, mender)| mender(tx, given_name(key)))
}
