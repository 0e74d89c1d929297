//! A nested field gains a default where a probe does not easily get to it.

use super::*;
use crate::cli::release::verdict;

types! {
    #[derive(JsonSchema)] #[serde(tag = "type")] enum Make { Wood, Iron { grade: u8 } }
    #[derive(JsonSchema)] #[serde(try_from = "String")] struct Code(String);
}

impl TryFrom<String> for Code {
    type Error = &'static str;

    fn try_from(it: String) -> Result<Code, &'static str> {
        (it.len() == 3).then_some(Code(it)).ok_or("three letters")
    }
}

/// Declares `Old` and `New`, which differ only in their shields.
macro_rules! knights {
    ([$($schema:ident)?] { $($old:tt)* } { $($new:tt)* }) => {
        types! {
            #[derive($($schema)?)] struct Shield $($old)*
            #[derive($($schema)?)] struct NewShield $($new)*
            #[derive($($schema)?)] struct Old { shield: Shield }
            #[derive($($schema)?)] struct New { shield: NewShield }
        }
    };
    ($schema:tt $first:ty) => {
        knights!($schema {{ first: $first, health: u32 }} {{ first: $first, #[serde(default)] health: u32 }});
    };
}

fn said<Old: Object, New: Object>() -> Option<&'static str> {
    verdict(&compared::<Old, New>()).ok()
}

#[track_caller]
fn is_noticed<Old: Object, New: Object>(path: &str) {
    assert_eq!(changes::<Old, New>(), [(Unknown, path.into())]);
    assert_eq!([changes::<Old, Old>(), changes::<New, New>()].concat(), []);
}

#[test]
fn a_new_default_after_a_tagged_enum_is_noticed() {
    knights!([JsonSchema] Make);
    is_noticed::<Old, New>("it.shield.health");
}

#[test]
fn a_new_default_after_a_checked_string_is_noticed() {
    knights!([JsonSchema] Code);
    is_noticed::<Old, New>("it.shield.health");
}

#[test]
fn a_new_default_after_collections_is_noticed_without_a_schema() {
    knights!([](Queue<u8>, Map<u8, u8>, SortedMap<u8, u8>, Ref<Bag>));
    is_noticed::<Old, New>("it.shield.health");
}

#[test]
fn a_new_default_in_a_tuple_struct_or_variant_is_noticed_without_a_schema() {
    knights!([] { (u8, u32); } { (u8, #[serde(default)] u32); });
    types! {
        enum Hand { Holds(u8, u32) }
        enum NewHand { Holds(u8, #[serde(default)] u32) }
    }
    is_noticed::<Old, New>("it.shield.1");
    is_noticed::<Hand, NewHand>("it.Holds.1");
}

#[test]
fn a_new_default_after_a_checked_string_fails_the_check_without_a_schema() {
    knights!([] Code);
    types! { struct Tree { shield: Shield, children: Vec<Tree> } }
    assert_eq!(said::<Old, New>(), None, "the release passes");
    assert_eq!(changes::<Old, New>(), [(Unknown, "it.shield.health".into())]);
    assert_eq!(changes::<Tree, Tree>(), changes::<Old, New>());
}

#[test]
fn a_new_default_after_a_tagged_enum_in_a_tuple_struct_fails_the_check() {
    knights!([JsonSchema] { (Make, u32); } { (Make, #[serde(default)] u32); });
    assert_eq!(said::<Old, New>(), None, "the release passes");
    is_noticed::<Old, New>("it.shield.1");
}

#[test]
fn a_new_default_after_a_checked_string_in_a_tuple_struct_fails_the_check_without_an_example() {
    knights!([JsonSchema] { (Code, u32); } { (Code, #[serde(default)] u32); });
    assert_eq!(said::<Old, New>(), None, "the release passes");
}

#[test]
fn a_tuple_is_checked_with_values_from_its_schema() {
    types! {
        #[derive(JsonSchema)] struct Rune { power: u8, owner: Ref<Bag>, next: Option<Box<Rune>> }
        #[derive(JsonSchema)] #[serde(tag = "is")] enum Charm { Double { of: Box<Charm> }, Carved(Rune) }
        #[derive(JsonSchema)] #[serde(tag = "t", content = "c")] enum Gem { Cut(Make, [f32; 2]) }
        #[derive(JsonSchema)] struct Flat { name: String, #[serde(flatten)] make: Make }
        #[derive(JsonSchema)] #[schemars(example = &"abc")] struct Shown(Code);
    }
    knights!([JsonSchema] { (Charm, Queue<u8>, Gem, Flat, Shown, u32); } {
        (Charm, Queue<u8>, Gem, Flat, Shown, #[serde(default)] u32);
    });
    is_noticed::<Old, New>("it.shield.5");
}
