//! Each verdict is compared with what really happens when the older type meets the newer one's value.

use std::collections::BTreeMap;

use unzoned_api::host::probe::StoredType;
use unzoned_api::prelude::*;

use super::compare::{self, Effect, Effect::*};
use super::outline::Outline;
use crate::Game;
use crate::testing::World;

macro_rules! types {
    ($($item:item)*) => {$(
        #[derive(Object, Serialize, Deserialize, Clone)]
        #[object(kind = "it", keep_unknown_fields)]
        $item
    )*};
}

mod checked;
mod defaults;
mod dropping;

fn compared<Old: Object, New: Object>() -> Vec<compare::Change> {
    let [old, new] = [StoredType::object::<Old>(), StoredType::object::<New>()].map(Outline::of);
    let old = serde_json::from_str(&serde_json::to_string(&old).unwrap()).unwrap();
    compare::outlines("it", &old, &new, Kept)
}

fn changes<Old: Object, New: Object>() -> Vec<(Effect, String)> {
    compared::<Old, New>().into_iter().map(|it| (it.effect, it.path)).collect()
}

/// Whether the older build can replace what the newer one stored.
fn goes_back<Old: Object, New: Object>(old: &Old, new: &New, dropped: &[&str]) -> bool {
    let world = World::new(Game::new());
    world.run(|tx| tx.create(Ref::named(1), new.clone())).unwrap();
    world.deploy(dropped.iter().fold(Game::new(), |game, path| game.drop_field(path)));
    world.run(|tx| tx.write(Ref::<Old>::named(1)).map(|mut it| *it = old.clone())).is_ok()
}

#[track_caller]
fn check<Old: Object, New: Object>(old: Old, new: New, expected: &[(Effect, &str)]) {
    let found = changes::<Old, New>();
    assert_eq!(Vec::from_iter(found.iter().map(|it| (it.0, &*it.1))), expected);
    let worst = expected.iter().map(|it| it.0).max();
    assert_eq!(goes_back(&old, &new, &[]), worst <= Some(Kept));
    let paths = Vec::from_iter(expected.iter().filter(|it| it.0 <= MustDrop).map(|it| it.1));
    assert_eq!(goes_back(&old, &new, &paths), worst <= Some(MustDrop));
    for path in paths {
        assert_eq!(refusal::<Old>(path), "");
        assert!(refusal::<New>(path).contains("has that field"));
    }
}

fn refusal<T: Object>(path: &str) -> String {
    let outcome = super::dropped::check([StoredType::object::<T>()].into_iter(), [].into_iter(), path);
    outcome.err().map(|it| it.to_string()).unwrap_or_default()
}

types! {
    struct Stack { count: u32 }
    struct Traded { count: u32, traded: bool }
    struct Bag { stacks: Vec<Stack> }
}

const STACK: Stack = Stack { count: 1 };
const TRADED: Traded = Traded { count: 2, traded: true };

#[test]
fn a_field_of_the_object_itself_is_kept_unless_unknown_fields_are_denied() {
    types! { #[serde(deny_unknown_fields)] struct Strict { count: u32 } }
    check(STACK, STACK, &[]);
    check(STACK, TRADED, &[(Kept, "it.traded")]);
    check(Strict { count: 1 }, TRADED, &[(MustDrop, "it.traded")]);
}

#[test]
fn a_field_of_the_object_itself_must_be_dropped_unless_the_older_type_opts_in() {
    #[derive(Object, Serialize, Deserialize, Clone)]
    #[object(kind = "it")]
    struct Plain {
        count: u32,
    }
    check(Plain { count: 1 }, TRADED, &[(MustDrop, "it.traded")]);
    assert!(compared::<Plain, Traded>()[0].what.contains("`keep_unknown_fields`"));
}

#[test]
fn a_nested_field_is_found_and_dropped_in_every_container() {
    types! {
        enum Slot { Empty, Holds(Stack) }
        enum NewSlot { Empty { since: u8 }, Holds(Traded) }
        struct Old { list: Vec<Stack>, map: BTreeMap<Ref<Bag>, Option<Stack>>, pair: (Ref<Bag>, Box<Stack>), slots: Vec<Slot> }
        struct New { list: Vec<Traded>, map: BTreeMap<Ref<Bag>, Option<Traded>>, pair: (Ref<Bag>, Box<Traded>), slots: Vec<NewSlot> }
    }
    let bag = || Ref::named("a");
    let old = Old { list: vec![], map: [].into(), pair: (bag(), STACK.into()), slots: vec![] };
    let slots = vec![NewSlot::Empty { since: 1 }, NewSlot::Holds(TRADED)];
    let new = New {
        list: vec![TRADED; 2],
        map: [(bag(), Some(TRADED))].into(),
        pair: (bag(), TRADED.into()),
        slots,
    };
    let paths = [
        "it.list.*.traded",
        "it.map.*.traded",
        "it.pair.1.traded",
        "it.slots.*.Empty.since",
        "it.slots.*.Holds.traded",
    ];
    check(old, new, &paths.map(|path| (MustDrop, path)));
}

#[test]
fn a_type_with_a_codec_is_seen_as_any_other() {
    #[derive(Codec, Clone)]
    struct Part {
        count: u32,
    }
    #[derive(Object, Codec, Clone)]
    #[object(kind = "it")]
    struct Old {
        parts: Vec<Part>,
    }
    types! { struct New { parts: Vec<Traded> } }
    check(Old { parts: vec![] }, New { parts: vec![TRADED] }, &[(MustDrop, "it.parts.*.traded")]);
}

#[test]
fn a_version_a_variant_a_wider_number_and_a_rename_are_one_way() {
    types! {
        #[object(version = 2, upgrade = upgrade)] struct Second { count: u32 }
        struct Wide { count: u64 }
        struct Aliased { #[serde(alias = "count")] number: u32 }
        enum Few { A }
        enum More { A, B }
    }
    fn upgrade(Stack { count }: Stack) -> Second {
        Second { count }
    }
    check(STACK, Second { count: 1 }, &[(OneWay, "it")]);
    check(STACK, Wide { count: u64::MAX }, &[(OneWay, "it.count")]);
    check(STACK, Aliased { number: 1 }, &[(OneWay, "it.count")]);
    check(Few::A, More::B, &[(OneWay, "it.B")]);
    assert_eq!(changes::<Traded, Stack>(), [(OneWay, "it.traded".into())]);
}

#[test]
fn a_type_that_holds_itself_has_no_path_to_drop() {
    types! {
        struct Tree { children: Vec<Tree> }
        struct Aged { children: Vec<Aged>, age: u8 }
        #[serde(transparent)] struct Nest(Vec<Nest>);
    }
    let aged = Aged { children: vec![Aged { children: vec![], age: 1 }], age: 2 };
    check(Tree { children: vec![] }, aged, &[(OneWay, "it.age")]);
    assert_eq!(changes::<Tree, Tree>(), []);
    assert_eq!(changes::<Nest, Nest>()[0].0, Unknown);
}

#[test]
fn what_serde_hides_is_called_unchanged_only_on_the_word_of_its_schema() {
    macro_rules! release {
        ($name:ident $(#[$comment:meta])* { $($own:ident)? } { $($inner:ident)? }) => {
            mod $name {
                use unzoned_api::prelude::*;
                types! {
                    #[derive(JsonSchema)] $(#[$comment])* pub struct Spot { pub x: u8, $(pub $inner: u8)? }
                    #[derive(JsonSchema)] #[serde(tag = "type")] pub enum Order { Stay, Go { to: Spot } }
                    #[derive(JsonSchema)] pub struct Ship { pub order: Option<Order>, $(pub $own: u8)? }
                }
            }
        };
    }
    release!(first {} {});
    release!(second #[doc = "A comment."] { hull } {});
    release!(third {} { y });
    types! { struct Flat { #[serde(flatten)] stack: Stack } }
    assert_eq!(changes::<first::Ship, second::Ship>(), [(Kept, "it.hull".into())]);
    assert_eq!(changes::<first::Ship, third::Ship>(), [(Unknown, "it.order".into())]);
    assert_eq!(changes::<Flat, Flat>(), [(Unknown, "it".into())]);

    let (old, to) = (first::Ship { order: None }, third::Spot { x: 1, y: 2 });
    let new = third::Ship { order: Some(third::Order::Go { to }) };
    assert!(!goes_back(&old, &new, &[]) && goes_back(&old, &new, &["it.order.to.y"]));
}

#[test]
fn a_build_that_has_the_field_never_drops_it() {
    let world = World::new(Game::new().drop_field("it.traded"));
    world.plant_raw("it/1", &serde_json::json!({"count": 1, "traded": true, "newer": 1}));
    assert!(world.read(Ref::<Traded>::named(1)).traded);
}

#[test]
fn a_field_is_dropped_from_a_collection_and_a_timer_too() {
    #[task(name = "deliver")]
    fn deliver_traded(tx: &mut Tx, stack: Traded) -> Result<()> {
        tx.create(Ref::named(1), stack)
    }
    #[task]
    fn deliver(tx: &mut Tx, stack: Stack) -> Result<()> {
        tx.create(Ref::named(1), stack)
    }
    let world = World::new(Game::new().scheduled(deliver_traded));
    let minute = std::time::Duration::from_mins(1);
    world.run(|tx| tx.schedule_after(minute, deliver_traded(TRADED))).unwrap();
    world.run(|tx| Map::named("market").insert(tx, &1, TRADED)).unwrap();
    let buy =
        || world.run(|tx| Map::<i32, Stack>::named("market").remove(tx, &1)).map(|it| it.unwrap().count);
    world.deploy(Game::new().scheduled(deliver));
    assert_eq!(buy().unwrap_err().code, "outdated");
    world.deploy(Game::new().scheduled(deliver).drop_field("it.traded").drop_field("deliver.stack.traded"));
    assert_eq!(buy(), Ok(2));
    world.advance(minute);
    assert_eq!(world.read(Ref::<Stack>::named(1)).count, 2);
}

#[test]
fn a_path_that_leads_to_no_struct_is_refused() {
    for path in [
        "",
        "it",
        "it.",
        "bag.x",
        "it.stacks.x",
        "it.stack.*.x",
        "it.stacks.*",
        "it.stacks.*.count.x",
        "it.*",
    ] {
        assert_ne!(refusal::<Bag>(path), "", "{path}");
    }
}

#[test]
fn a_new_field_beside_one_that_may_be_left_out_must_be_dropped() {
    types! {
        struct Old { level: u8, #[serde(rename = "rank", skip_serializing_if = "Option::is_none")] title: Option<u8> }
        struct New { gems: u8, level: u8, #[serde(skip_serializing_if = "Option::is_none")] rank: Option<u8> }
        struct Written { level: u8, rank: Option<u8>, gems: u8 }
        struct Careful { count: u32, #[serde(skip_serializing_if = "Option::is_none")] gems: Option<u8> }
        struct OldWrapper(Old);
        struct NewWrapper(New);
    }
    let (old, new) = (Old { level: 1, title: None }, New { gems: 1, level: 1, rank: None });
    check(old.clone(), new.clone(), &[(MustDrop, "it.gems")]);
    check(old.clone(), Written { level: 1, rank: None, gems: 1 }, &[(MustDrop, "it.gems")]);
    check(OldWrapper(old), NewWrapper(new), &[(MustDrop, "it.gems")]);
    check(STACK, Careful { count: 1, gems: Some(1) }, &[(Kept, "it.gems")]);
}

#[test]
fn an_old_field_that_may_now_be_left_out_is_safe_only_if_both_builds_fill_in_its_zero() {
    fn whole() -> u32 {
        100
    }
    fn full() -> Option<u32> {
        Some(100)
    }
    fn always<T>(_: &T) -> bool {
        true
    }
    types! {
        #[derive(Default)] enum Stance { #[default] Calm }
        struct Pet { stance: Stance }
        struct Calm { #[serde(default, skip_serializing_if = "always")] stance: Stance }
        struct Whole { #[serde(default = "whole", skip_serializing_if = "always")] count: u32 }
        struct Empty { #[serde(default, skip_serializing_if = "always")] count: u32 }
        struct Shields { stacks: Vec<Whole> }
        struct Maybe { count: Option<u32> }
        struct Full { #[serde(default = "full")] count: Option<u32> }
        struct Short { #[serde(skip_serializing_if = "Option::is_none")] count: Option<u32> }
        struct Written { #[serde(default = "whole")] count: u32 }
    }
    check(Pet { stance: Stance::Calm }, Calm { stance: Stance::Calm }, &[(Unknown, "it.stance")]);
    assert_eq!(changes::<Stack, Whole>(), [(Unknown, "it.count".into())]);
    assert_eq!(changes::<Full, Short>(), [(Unknown, "it.count".into())]);
    assert_eq!(changes::<Bag, Shields>(), [(Unknown, "it.stacks.*.count".into())]);
    assert_eq!(changes::<Empty, Whole>(), [(Unknown, "it.count".into())]);
    assert_eq!(
        [changes::<Whole, Whole>(), changes::<Shields, Shields>(), changes::<Stack, Written>()].concat(),
        []
    );
    check(STACK, Empty { count: 0 }, &[]);
    check(Maybe { count: None }, Short { count: None }, &[]);
}

#[test]
fn a_hidden_type_is_found_by_its_place_and_not_by_its_name() {
    macro_rules! release {
        ($name:ident { $($variant:ident)? } { $($field:ident)? }) => {
            mod $name {
                use unzoned_api::prelude::*;
                pub mod quest {
                    use super::*;
                    types! { #[derive(JsonSchema)] #[serde(tag = "type")] pub enum Event { Begun, $($variant)? } }
                }
                types! {
                    #[derive(JsonSchema)] pub enum Event { Hit, Told { of: (u8, Option<quest::Event>), $($field: u8)? } }
                    #[derive(JsonSchema)] pub struct Diary { pub fights: Vec<Event>, pub quests: Vec<quest::Event> }
                    #[derive(JsonSchema)] pub enum Plain { Hit }
                    #[derive(JsonSchema)] #[serde(rename = "Event")] pub struct Decoy(Plain);
                    #[derive(JsonSchema)] pub struct Log(Decoy, std::collections::BTreeMap<u8, quest::Event>);
                }
            }
        };
    }
    release!(first {} {});
    release!(second { Failed } {});
    release!(third {} { twice });
    let paths = ["it.fights.*.Told.of.1", "it.quests.*"];
    assert_eq!(changes::<first::Log, second::Log>(), [(Unknown, "it.1.*".into())]);
    assert_eq!(changes::<first::Diary, second::Diary>(), paths.map(|path| (Unknown, path.into())));
    assert_eq!(changes::<first::Diary, third::Diary>(), [(MustDrop, "it.fights.*.Told.twice".into())]);
    assert_eq!(changes::<first::Log, third::Log>(), []);
}

#[test]
fn types_that_are_stored_alike_differ_unless_they_take_the_same_values() {
    use std::collections::{BTreeSet, HashMap, HashSet, VecDeque};
    #[derive(Object, Serialize, Deserialize, Clone)]
    struct Ship;
    types! {
        struct Fuse(TimerHandle);
        struct Label(String);
        #[serde(transparent)] struct Even(u8);
        #[serde(try_from = "u8")] struct Small(u8);
        struct Cards { cards: BTreeSet<u8> }
        struct Pile { cards: Vec<u8> }
    }
    impl TryFrom<u8> for Small {
        type Error = &'static str;

        fn try_from(it: u8) -> Result<Small, &'static str> {
            (it < 10).then_some(Small(it)).ok_or("too large")
        }
    }
    macro_rules! compare {
        ($differ:literal: $($old:ty => $new:ty),*) => {$({
            types! { struct Old { part: $old } struct New { part: $new } }
            let expected = Vec::from_iter($differ.then(|| (Unknown, "it.part".to_owned())));
            assert_eq!(changes::<Old, New>(), expected, stringify!($old => $new));
        })*};
    }
    check(Cards { cards: [1].into() }, Pile { cards: vec![1, 1] }, &[(Unknown, "it.cards")]);
    compare!(true: Ref<Bag> => Ref<Ship>, Map<u8, u8> => Queue<u8>, Option<Box<TimerHandle>> => Option<String>);
    compare!(true: std::num::NonZeroU8 => u8, Fuse => Label, Small => u8, Small => Even);
    compare!(false: Ref<Bag> => Ref<Stack>, SortedMap<u8, u8> => RankedMap<u8, u8>, Option<Box<str>> => Option<Label>);
    compare!(false: HashSet<u8> => BTreeSet<u8>, Vec<Bag> => VecDeque<Bag>, HashMap<u8, usize> => BTreeMap<u8, u64>);
}

#[test]
fn what_a_release_printed_that_left_details_out_is_refused() {
    let file = tempfile::Builder::new().suffix(".json").tempfile().unwrap();
    let printed =
        r#"{"tasks": {}, "objects": {"it": {"version": 1, "form": {"plain": "u32"}, "types": []}}}"#;
    std::fs::write(&file, printed).unwrap();
    assert!(super::read(file.path()).is_err_and(|error| error.to_string().contains("build its source")));
}
