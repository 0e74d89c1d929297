//! What the deserializers that stand between a format and a type have in common.

/// Methods that end in a visitor, which they wrap.
macro_rules! wrap_visitor {
    ($($method:ident($($name:ident: $type:ty),*))*) => {$(
        #[inline]
        fn $method<V: Visitor<'de>>(self, $($name: $type,)* visitor: V) -> Result<V::Value, Self::Error> {
            let visitor = self.wrap(visitor);
            self.inner.$method($($name,)* visitor)
        }
    )*};
}

/// The decoder would cast these two. So they ask for whatever is there, in the one way to which a missing field's zero
/// has an answer too.
macro_rules! read_wide {
    (may_be_list: $may_be_list:literal) => {
        fn deserialize_i128<V: Visitor<'de>>(self, inner: V) -> Result<V::Value, Self::Error> {
            self.inner.deserialize_ignored_any(Wide { inner, is_signed: true, may_be_list: $may_be_list })
        }

        fn deserialize_u128<V: Visitor<'de>>(self, inner: V) -> Result<V::Value, Self::Error> {
            self.inner.deserialize_ignored_any(Wide { inner, is_signed: false, may_be_list: $may_be_list })
        }
    };
}

/// Visits to values with nothing inside. Without a list, all of them but `visit_f64`.
macro_rules! pass_on {
    () => {
        pass_on! {
            visit_none() visit_unit() visit_bool(v: bool) visit_f32(v: f32) visit_char(v: char)
            visit_i8(v: i8) visit_i16(v: i16) visit_i32(v: i32) visit_i64(v: i64) visit_i128(v: i128)
            visit_u8(v: u8) visit_u16(v: u16) visit_u32(v: u32) visit_u64(v: u64) visit_u128(v: u128)
            visit_str(v: &str) visit_string(v: String)
            visit_bytes(v: &[u8]) visit_borrowed_bytes(v: &'de [u8]) visit_byte_buf(v: Vec<u8>)
        }
    };
    ($($method:ident($($name:ident: $type:ty)?))+) => {$(
        #[inline]
        fn $method<E: Error>(self, $($name: $type)?) -> Result<Self::Value, E> {
            self.inner.$method($($name)?)
        }
    )*};
}

/// Has a wrapper pass itself on to each item of a list and each part of a map.
macro_rules! wrap_parts {
    ($wrapper:ident $(<$flag:ident>)?) => {
        impl<'de, S: DeserializeSeed<'de>, $(const $flag: bool)?> DeserializeSeed<'de> for $wrapper<'_, S, $($flag)?> {
            type Value = S::Value;

            #[inline]
            fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<S::Value, D::Error> {
                let deserializer = self.wrap(deserializer);
                self.inner.deserialize(deserializer)
            }
        }

        impl<'de, A: SeqAccess<'de>, $(const $flag: bool)?> SeqAccess<'de> for $wrapper<'_, A, $($flag)?> {
            type Error = A::Error;

            #[inline]
            fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, A::Error> {
                self.inner.next_element_seed(self.wrap(seed))
            }

            fn size_hint(&self) -> Option<usize> {
                self.inner.size_hint()
            }
        }

        impl<'de, A: MapAccess<'de>, $(const $flag: bool)?> MapAccess<'de> for $wrapper<'_, A, $($flag)?> {
            type Error = A::Error;

            #[inline]
            fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, A::Error> {
                self.inner.next_key_seed(self.wrap(seed))
            }

            #[inline]
            fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, A::Error> {
                self.inner.next_value_seed(self.wrap(seed))
            }

            fn size_hint(&self) -> Option<usize> {
                self.inner.size_hint()
            }
        }
    };
}

pub(crate) use {pass_on, read_wide, wrap_parts, wrap_visitor};
