//! A form of a stored value in which the order of maps and of sets does not show, so that equal values have equal bytes.

use rmpv::ValueRef;

use super::plain::parse_in_place;
use super::writer::{SET_MARK, UNORDERED};

/// Which lists lose their order.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Lists {
    Marked,
    All,
}

/// `None` unless `body` is MessagePack.
pub(super) fn sorted(body: &[u8], lists: Lists) -> Option<Vec<u8>> {
    parse_in_place(body).ok().map(|value| encode(&value, lists))
}

fn encode(value: &ValueRef<'_>, lists: Lists) -> Vec<u8> {
    let (opening, mut parts, is_unordered) = match value {
        ValueRef::Array(items) => {
            let is_marked = matches!(items.last(), Some(ValueRef::Ext(SET_MARK, UNORDERED)));
            (b'[', Vec::from_iter(items.iter().map(|it| encode(it, lists))), is_marked || lists == Lists::All)
        }
        ValueRef::Map(entries) => {
            let pairs =
                entries.iter().map(|(key, value)| [encode(key, lists), encode(value, lists)].concat());
            (b'{', pairs.collect(), true)
        }
        plain => {
            let mut bytes = vec![b'='];
            rmpv::encode::write_value_ref(&mut bytes, plain).expect("memory takes any bytes");
            return bytes;
        }
    };
    if is_unordered {
        parts.sort_unstable();
    }
    [vec![opening], parts.concat(), vec![b'.']].concat()
}
