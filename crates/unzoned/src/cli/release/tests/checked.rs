//! Changes that a type's form does not show.

use serde::Deserializer;

use super::*;

macro_rules! release {
    ($name:ident: [$($class:ident),*], $cap:literal) => {
        mod $name {
            use super::*;

            #[derive(Serialize, Deserialize, Clone, Copy)]
            #[serde(try_from = "u8", into = "u8")]
            pub enum Class { $($class),* }

            impl From<Class> for u8 {
                fn from(class: Class) -> u8 {
                    class as u8
                }
            }

            impl TryFrom<u8> for Class {
                type Error = &'static str;

                fn try_from(code: u8) -> Result<Class, &'static str> {
                    [$(Class::$class),*].get(usize::from(code)).copied().ok_or("no such class")
                }
            }

            #[derive(Serialize, Deserialize, Clone)]
            #[serde(try_from = "String")]
            pub struct Title(pub String);

            impl TryFrom<String> for Title {
                type Error = &'static str;

                fn try_from(text: String) -> Result<Title, &'static str> {
                    [$(stringify!($class)),*].contains(&&*text).then_some(Title(text)).ok_or("no such title")
                }
            }

            fn capped<'de, D: Deserializer<'de>>(from: D) -> Result<u32, D::Error> {
                Ok(u32::deserialize(from)?.min($cap))
            }

            types! {
                pub struct Party { pub size: u8, pub classes: Vec<Option<Class>> }
                pub struct Hero { pub name: String, #[serde(deserialize_with = "capped")] pub level: u32 }
                pub struct Lord { pub title: Title }
            }
        }
    };
}

release!(first: [Knight, Mage], 60);
release!(second: [Knight, Mage, Monk], 70);

#[test]
fn a_new_variant_of_an_enum_that_is_stored_as_a_number_is_one_way() {
    let new = second::Party { size: 1, classes: vec![Some(second::Class::Monk)] };
    check(first::Party { size: 0, classes: vec![] }, new, &[(OneWay, "it.classes.*")]);
    assert_eq!(changes::<first::Party, first::Party>(), []);
    assert_eq!(changes::<second::Party, first::Party>(), []);
}

#[test]
fn a_cap_that_is_raised_is_one_way() {
    let (old, new) = (first::Hero { name: "".into(), level: 1 }, second::Hero { name: "".into(), level: 65 });
    check(old, new, &[(OneWay, "it.level")]);
    assert_eq!(changes::<first::Hero, first::Hero>(), []);
}

#[test]
fn an_enum_that_is_parsed_from_a_text_is_not_known() {
    let new = second::Lord { title: second::Title("Monk".into()) };
    check(first::Lord { title: first::Title("Mage".into()) }, new, &[(Unknown, "it.title")]);
}

#[test]
fn a_name_that_a_nested_struct_writes_and_never_reads_must_be_dropped() {
    #[derive(Serialize, Deserialize, Clone)]
    struct Shown {
        count: u32,
        #[serde(skip_deserializing)]
        sum: u32,
    }
    types! {
        #[serde(tag = "type")] struct Tagged { count: u32 }
        struct Summed { stacks: Vec<Shown> }
        struct Labelled { stacks: Vec<Tagged> }
    }
    let old = Bag { stacks: vec![] };
    let summed = Summed { stacks: vec![Shown { count: 1, sum: 2 }] };
    let labelled = Labelled { stacks: vec![Tagged { count: 1 }] };
    assert_eq!(changes::<Bag, Summed>(), [(MustDrop, "it.stacks.*.sum".into())]);
    assert_eq!(changes::<Bag, Labelled>(), [(MustDrop, "it.stacks.*.type".into())]);
    assert!(!goes_back(&old, &summed, &[]) && goes_back(&old, &summed, &["it.stacks.*.sum"]));
    assert!(!goes_back(&old, &labelled, &[]) && goes_back(&old, &labelled, &["it.stacks.*.type"]));
    assert_eq!(changes::<Labelled, Labelled>(), []);
}
