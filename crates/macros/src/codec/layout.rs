//! The bytes that serde writes around the fields of a struct, or of each variant of an enum.

use proc_macro2::TokenStream;
use quote::quote;
use syn::{Data, DeriveInput, Fields, Member, Type};

use super::names::{Attributes, Kind, are_distinct};

pub struct Layout<'a> {
    /// `Self`, or a variant of it.
    pub path: TokenStream,
    /// What comes first. No variant's is the start of another's. Empty in a struct that is written as its one field.
    pub start: Vec<u8>,
    /// How many lists and maps that opens.
    pub levels: usize,
    pub fields: Vec<Field<'a>>,
}

pub struct Field<'a> {
    /// Encoded. Empty in a tuple.
    pub name: Vec<u8>,
    pub member: Member,
    pub ty: &'a Type,
}

const TO_MEMORY: &str = "writing to memory cannot fail";

impl Layout<'_> {
    /// `None` if some attribute makes serde write anything else.
    pub fn all(item: &DeriveInput) -> Option<Vec<Layout<'_>>> {
        let attributes = Attributes::parse(&item.attrs)?;
        let data = match &item.data {
            Data::Struct(data) => return Some(vec![Layout::of(quote!(Self), &data.fields, &attributes)?]),
            Data::Enum(data) if !data.variants.is_empty() => data,
            _ => return None,
        };
        let (mut layouts, mut spellings) = (Vec::new(), Vec::new());
        for variant in &data.variants {
            let (own, ident) = (Attributes::parse(&variant.attrs)?, &variant.ident);
            let name = own.name(ident, Kind::Variant, &attributes)?;
            let inside = Layout::of(quote!(Self::#ident), &variant.fields, &own)?;
            layouts.push(match variant.fields {
                Fields::Unit => Layout { start: text(&name), levels: 0, ..inside },
                _ => Layout {
                    start: [&[0x81], &*text(&name), &inside.start].concat(),
                    levels: inside.levels + 1,
                    ..inside
                },
            });
            spellings.extend(own.spellings(name));
        }
        are_distinct(spellings).then_some(layouts)
    }

    fn of<'a>(path: TokenStream, fields: &'a Fields, attributes: &Attributes) -> Option<Layout<'a>> {
        let (mut start, length) = (Vec::new(), fields.len() as u32);
        let marker = match fields {
            _ if attributes.is_transparent && length != 1 => return None,
            _ if attributes.is_transparent => None,
            Fields::Unnamed(_) if length == 1 => None,
            Fields::Named(_) => Some(rmp::encode::write_map_len(&mut start, length).expect(TO_MEMORY)),
            _ => Some(rmp::encode::write_array_len(&mut start, length).expect(TO_MEMORY)),
        };
        let mut layout = Layout { path, levels: usize::from(marker.is_some()), start, fields: Vec::new() };
        let mut spellings = Vec::new();
        for (field, member) in fields.iter().zip(fields.members()) {
            let own = Attributes::parse(&field.attrs)?;
            let name = match &field.ident {
                Some(ident) if !attributes.is_transparent => {
                    Some(own.name(ident, Kind::Field, attributes)?)
                }
                _ => None,
            };
            layout.fields.push(Field {
                name: name.as_deref().map(text).unwrap_or_default(),
                member,
                ty: &field.ty,
            });
            spellings.extend(name.into_iter().flat_map(|name| own.spellings(name)));
        }
        are_distinct(spellings).then_some(layout)
    }
}

fn text(name: &str) -> Vec<u8> {
    let mut bytes = Vec::new();
    rmp::encode::write_str(&mut bytes, name).expect(TO_MEMORY);
    bytes
}
