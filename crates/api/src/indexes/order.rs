//! How a field is written into an index's key: as bytes that sort as the values do.
//!
//! No value's bytes begin with another's, so fields are laid end to end, and those that agree in the first few lie together.
//! Stored indexes depend on these forms, so they never change.

use serde::Serialize;

use crate::{Object, Ref};

/// A type of field that an [index](super) can have: an integer, a `bool`, a `String`, a [`Ref`], an `Option` of one, or
/// a type of your own with `#[derive(Indexable)]`. That takes an enum without fields, or a struct that wraps one value.
#[diagnostic::on_unimplemented(
    message = "an index cannot have a field of the type `{Self}`",
    label = "use an integer, a `bool`, a `String`, a `Ref`, or an `Option` of one",
    note = "for an enum without fields, or a struct that wraps one value, add `#[derive(Indexable)]` to it"
)]
pub trait Indexable {
    /// See [`Declaration::is_converted`](super::Declaration).
    #[doc(hidden)]
    const IS_CONVERTED: bool = false;

    /// Two types that are described alike are written alike.
    #[doc(hidden)]
    fn describe() -> String;

    #[doc(hidden)]
    fn write_key(&self, key: &mut Vec<u8>);
}

/// A type of field by which an index is in order, so that it can be asked for a [range](super::Query::range).
#[diagnostic::on_unimplemented(
    message = "an index keeps no order among values of `{Self}`",
    label = "ask for one value with `.prefix(value)`",
    note = "ranges are for integers, `bool`s and `String`s: to sort by an enum, store a number for it"
)]
pub trait Ranged: Indexable {}

/// What stands for a field of the type `F` in a query: an `F`, a `&F`, or a `&str` for a `String`.
#[diagnostic::on_unimplemented(
    message = "the index's next field is a `{F}`, and this is a `{Self}`",
    label = "give the fields in the order in which `#[index(...)]` lists them"
)]
pub trait AsField<F> {
    #[doc(hidden)]
    fn write_field(&self, key: &mut Vec<u8>);
}

#[diagnostic::do_not_recommend]
impl<F: Indexable> AsField<F> for F {
    fn write_field(&self, key: &mut Vec<u8>) {
        self.write_key(key);
    }
}

#[diagnostic::do_not_recommend]
impl<F: Indexable> AsField<F> for &F {
    fn write_field(&self, key: &mut Vec<u8>) {
        F::write_key(self, key);
    }
}

#[diagnostic::do_not_recommend]
impl AsField<String> for &str {
    fn write_field(&self, key: &mut Vec<u8>) {
        write_text(self, key);
    }
}

/// Its sign and length, and then its bytes. The width of its type does not show, so a field can be widened.
fn write_integer(is_negative: bool, bits: u128, key: &mut Vec<u8>) {
    let unused = if is_negative { bits.leading_ones() } else { bits.leading_zeros() } as u8 / 8;
    let length = size_of::<u128>() as u8 - unused;
    key.push(if is_negative { 0x7f - length } else { 0x80 + length });
    key.extend_from_slice(&bits.to_be_bytes()[unused.into()..]);
}

macro_rules! integers {
    ($($($integer:ty),+: |$it:ident| $is_negative:expr;)*) => {$($(
        #[diagnostic::do_not_recommend]
        impl Indexable for $integer {
            fn describe() -> String {
                "integer".into()
            }

            fn write_key(&self, key: &mut Vec<u8>) {
                let $it = *self;
                write_integer($is_negative, $it as u128, key);
            }
        }

        #[diagnostic::do_not_recommend]
        impl Ranged for $integer {}
    )+)*};
}

integers! {
    u8, u16, u32, u64, u128, usize: |it| false;
    i8, i16, i32, i64, i128, isize: |it| it < 0;
}

#[diagnostic::do_not_recommend]
impl Indexable for bool {
    fn describe() -> String {
        "bool".into()
    }

    fn write_key(&self, key: &mut Vec<u8>) {
        key.push((*self).into());
    }
}

#[diagnostic::do_not_recommend]
impl Ranged for bool {}

/// What the keys of all texts that start with this one start with. A zero ends a text, so the two least bytes are escaped.
pub(super) fn write_start_of_text(text: &str, key: &mut Vec<u8>) {
    for byte in text.bytes() {
        if byte <= 1 { key.extend([1, byte + 1]) } else { key.push(byte) }
    }
}

fn write_text(text: &str, key: &mut Vec<u8>) {
    write_start_of_text(text, key);
    key.push(0);
}

#[diagnostic::do_not_recommend]
impl Indexable for String {
    fn describe() -> String {
        "text".into()
    }

    fn write_key(&self, key: &mut Vec<u8>) {
        write_text(self, key);
    }
}

#[diagnostic::do_not_recommend]
impl Ranged for String {}

#[diagnostic::do_not_recommend]
impl<T: Object> Indexable for Ref<T> {
    fn describe() -> String {
        format!("reference to {}", T::KIND)
    }

    fn write_key(&self, key: &mut Vec<u8>) {
        write_text(self.name(), key);
    }
}

#[diagnostic::do_not_recommend]
impl<F: Indexable> Indexable for Option<F> {
    const IS_CONVERTED: bool = F::IS_CONVERTED;

    fn describe() -> String {
        format!("optional {}", F::describe())
    }

    fn write_key(&self, key: &mut Vec<u8>) {
        key.push(self.is_some().into());
        self.iter().for_each(|it| it.write_key(key));
    }
}

#[diagnostic::do_not_recommend]
impl<F: Ranged> Ranged for Option<F> {}

/// A variant goes by its stored name, and not by its place, so variants can be added and reordered. For the derive's output only.
pub fn write_variant(variant: &impl Serialize, key: &mut Vec<u8>) {
    rmp_serde::encode::write_named(key, variant).expect("an indexed variant can be stored");
}

/// The least bytes that come after all that begin with `start`. `None` if there are none.
pub(super) fn past(mut start: Vec<u8>) -> Option<Vec<u8>> {
    let last = start.iter().rposition(|&byte| byte < u8::MAX)?;
    start.truncate(last + 1);
    start[last] += 1;
    Some(start)
}

#[cfg(test)]
mod tests {
    use proptest::option;
    use proptest::prelude::*;

    use super::*;

    const TEXT: &str = "[\0-\x02a\u{10ffff}]{0,3}";

    fn key(field: &impl Indexable) -> Vec<u8> {
        let mut key = Vec::new();
        field.write_key(&mut key);
        key
    }

    fn check<F: Indexable + Ord>(one: F, other: F) {
        assert_eq!(key(&one).cmp(&key(&other)), one.cmp(&other));
        assert_eq!(key(&one).starts_with(&key(&other)), one == other);
    }

    proptest! {
        #[test]
        fn integers_of_any_size_sort_as_their_keys_do(one: i128, other: i128, shifts in [0..128u32, 0..128u32]) {
            check(one >> shifts[0], other >> shifts[1]);
            check(one as u128 >> shifts[0], other as u128 >> shifts[1]);
        }

        #[test]
        fn texts_sort_as_their_keys_do(one in option::of(TEXT), other in option::of(TEXT)) {
            check(one, other);
        }
    }

    #[test]
    fn the_stored_forms_stay_as_they_are() {
        assert_eq!([key(&0u8), key(&300u16), key(&300i64)], [&[0x80][..], &[0x82, 1, 44], &[0x82, 1, 44]]);
        assert_eq!([key(&-1i8), key(&-257i32)], [&[0x7f][..], &[0x7d, 0xfe, 0xff]]);
        assert_eq!([key(&Some("a".to_owned())), key(&None::<bool>)], [&b"\x01a\0"[..], b"\0"]);
    }
}
