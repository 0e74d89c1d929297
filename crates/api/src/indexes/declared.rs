//! The indexes that this build declares, and the key that each gives an object.

use std::any::TypeId;
use std::cell::OnceCell;

use crate::codec::InlineBytes;
use crate::schema::Reading;
use crate::value::Value;
use crate::{Key, Object, Ref, Result, Tx, cached};

/// In a key, it stands between the fields and the object's name. No name has it, since UTF-8 does not.
const BEFORE_NAME: u8 = 0xff;

/// An [`Object`] whose type has `#[index(...)]`.
#[diagnostic::on_unimplemented(
    message = "`{Self}` has no index",
    label = "add one below its `#[derive(Object)]`, such as `#[index(by_price = (kind, price))]`"
)]
pub trait Indexed: Object {
    #[doc(hidden)]
    const INDEXES: &'static [Declaration];

    /// Writes the fields of the index at this place in `INDEXES`.
    #[doc(hidden)]
    fn write_fields(&self, place: usize, key: &mut Vec<u8>);
}

/// For the derive's output only.
#[expect(missing_docs)]
pub struct Declaration {
    pub name: &'static str,
    pub is_unique: bool,
    /// The version of the type since which its fields have had their meaning.
    pub since: u16,
    pub fields: &'static [Field],
    /// A function of the game's reads a field, so a higher revision may give it another value.
    pub is_converted: bool,
}

/// Its name, and the description of its type.
type Field = (&'static str, fn() -> String);

pub(super) struct Index {
    pub kind: &'static str,
    /// Such as `listing.by_price`.
    pub name: String,
    /// Builds that agree on this give every object the same key.
    pub definition: String,
    pub declaration: &'static Declaration,
    place: usize,
    object: TypeId,
    write_fields: fn(&Tx<'_>, &Key, &Value, usize, &mut Vec<u8>) -> Result<()>,
    has_fields_as_stored: fn(&Tx<'_>, &Key, &Value, usize) -> Result<bool>,
    /// Has an object stored as this build reads it.
    pub store_again: fn(&Tx<'_>, &Key) -> Result<()>,
}

#[derive(Default)]
pub(super) struct Declared {
    pub indexes: Vec<Index>,
    pub has_tiny_objects: bool,
}

impl Declared {
    pub fn of<'a>(tx: &Tx<'a>) -> &'a Declared {
        static NONE: Declared = Declared { indexes: Vec::new(), has_tiny_objects: false };
        tx.handlers.registry().unwrap_or(&NONE)
    }

    pub fn named(&self, name: &str) -> Option<&Index> {
        self.indexes.iter().find(|it| it.name == name)
    }

    pub fn at(&self, object: TypeId, place: usize) -> Option<&Index> {
        self.indexes.iter().find(|it| (it.object, it.place) == (object, place))
    }
}

impl Index {
    pub fn new<T: Indexed>(place: usize) -> Index {
        let declaration = &T::INDEXES[place];
        Index {
            kind: T::KIND,
            name: format!("{}.{}", T::KIND, declaration.name),
            definition: declaration.definition(),
            declaration,
            place,
            object: TypeId::of::<T>(),
            write_fields: |tx, key, value, place, bytes| {
                // No value of the game's is copied from it, so fields that this build does not know do no harm.
                let object = cached::decode_object::<T>(key, value, tx.handlers.stamp, &OnceCell::new())?;
                object.write_fields(place, bytes);
                Ok(())
            },
            has_fields_as_stored: |tx, key, value, place| {
                let (stamp, fields) = (tx.handlers.stamp, T::INDEXES[place].fields.iter().map(|it| it.0));
                let object = cached::decode_object::<T>(key, value, stamp, &OnceCell::new())?;
                Ok(value.is_proved::<T>()
                    || Reading::new(value.bytes(), stamp, key).has_as_stored(&*object, fields))
            },
            store_again: |tx, key| tx.write(Ref::<T>::from_key(key.clone())).map(drop),
        }
    }

    /// The build's, if the keys depend on it.
    pub fn revision(&self, tx: &Tx<'_>) -> Option<u16> {
        self.declaration.is_converted.then_some(tx.handlers.stamp.revision)
    }

    /// Whether every build gives the object this build's key. Otherwise that may come of an upgrade, a default or a function.
    pub fn has_fields_as_stored(&self, tx: &Tx<'_>, object: &Key, value: &Value) -> Result<bool> {
        (self.has_fields_as_stored)(tx, object, value, self.place)
    }

    pub fn key_for(&self, tx: &Tx<'_>, object: &Key, value: &Value) -> Result<InlineBytes> {
        let mut key = Vec::with_capacity(64);
        tx.prepare_to_decode(value)?;
        tx.note_misfit((self.write_fields)(tx, object, value, self.place, &mut key))?;
        key.push(BEFORE_NAME);
        key.extend_from_slice(object.name().as_bytes());
        Ok(key[..].into())
    }

    /// The one that has this key.
    pub fn object_in(&self, key: &[u8]) -> Key {
        Key::new(self.kind, str::from_utf8(&key[fields_in(key).len() + 1..]).unwrap_or_default())
    }
}

/// One of an index's keys, without the object's name.
pub(super) fn fields_in(key: &[u8]) -> &[u8] {
    &key[..key.iter().rposition(|&byte| byte == BEFORE_NAME).expect("an index's key ends in a name")]
}

impl Declaration {
    /// It is stored and compared, so its form never changes.
    fn definition(&self) -> String {
        let fields =
            Vec::from_iter(self.fields.iter().map(|(name, describe)| format!("{name}: {}", describe())));
        format!(
            "{}({}) since version {}",
            if self.is_unique { "unique" } else { "" },
            fields.join(", "),
            self.since
        )
    }

    /// For messages.
    pub(super) fn field_names(&self) -> String {
        Vec::from_iter(self.fields.iter().map(|(name, _)| format!("`{name}`"))).join(" and ")
    }
}
