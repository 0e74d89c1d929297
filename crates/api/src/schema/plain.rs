//! Stored MessagePack, looked at with no type.

use rmpv::ValueRef;
use rmpv::decode::{Error as Unreadable, read_value_ref_with_max_depth};

/// As deep as the typed decoder goes, which stops at 1,024 levels. The untyped one counts each level twice.
pub(super) const MAX_LEVELS: usize = 2 * 1024 + 16;

/// A value with no parts. Numbers are equal if they are exactly so, whatever their types.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Plain<'a> {
    Nil,
    Flag(bool),
    Whole(i128),
    Float(u64),
    Text(&'a [u8]),
    Raw(&'a [u8]),
}

impl<'a> Plain<'a> {
    pub fn of(value: &ValueRef<'a>) -> Option<Plain<'a>> {
        Some(match *value {
            ValueRef::Nil => Plain::Nil,
            ValueRef::Boolean(it) => Plain::Flag(it),
            ValueRef::Integer(it) => {
                Plain::Whole(it.as_u64().map(i128::from).or(it.as_i64().map(i128::from))?)
            }
            ValueRef::F32(it) => Plain::float(it.into()),
            ValueRef::F64(it) => Plain::float(it),
            ValueRef::String(_) => Plain::Text(text(value)?.as_bytes()),
            // An integer of 128 bits, as `numbers` writes it.
            ValueRef::Binary(it @ ([0..0x80, ..] | [0xff, 0x80..=0xff, ..]))
                if it.len() == 16 + usize::from(it[0] >> 7) =>
            {
                Plain::Whole(i128::from_be_bytes(*it.last_chunk()?))
            }
            ValueRef::Binary(it) | ValueRef::Ext(_, it) => Plain::Raw(it),
            ValueRef::Array(_) | ValueRef::Map(_) => return None,
        })
    }

    pub fn float(it: f64) -> Plain<'a> {
        match it as i128 {
            whole if whole as f64 == it => Plain::Whole(whole),
            _ => Plain::Float(if it.is_nan() { f64::NAN } else { it }.to_bits()),
        }
    }
}

/// Visits a value and all that is in it, keys too.
pub(super) fn walk<'a>(value: &ValueRef<'a>, visit: &mut impl FnMut(&ValueRef<'a>)) {
    visit(value);
    match value {
        ValueRef::Array(items) => items.iter().for_each(|item| walk(item, visit)),
        ValueRef::Map(entries) => entries.iter().flat_map(|it| [&it.0, &it.1]).for_each(|it| walk(it, visit)),
        _ => {}
    }
}

pub(super) fn text<'a>(value: &ValueRef<'a>) -> Option<&'a str> {
    if let ValueRef::String(text) = value { text.into_str() } else { None }
}

pub(super) fn parse_in_place(mut bytes: &[u8]) -> Result<ValueRef<'_>, Unreadable> {
    read_value_ref_with_max_depth(&mut bytes, MAX_LEVELS)
}
