//! A task as its caller writes it, and the answer that comes back.

use std::time::Duration;

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;
use smol_str::{SmolStr, ToSmolStr};
use unzoned_protocol::{ClientMessage, Encoding, NO_ARGS, Seq, Task};

use crate::{Error, exact};

/// A task that has not been given its place in a session yet.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Call {
    /// The name by which the game knows the task.
    pub name: SmolStr,
    /// A MessagePack map from parameter names to values.
    pub args: Bytes,
    /// See [`Call::with_id`].
    pub id: Option<SmolStr>,
    /// See [`Call::with_time_to_live`].
    pub time_to_live: Option<Duration>,
    /// See [`Call::in_slot`].
    pub slot: Option<SmolStr>,
}

impl Call {
    /// `args` is a struct or a map, or `&()` for a task that takes none.
    pub fn new(name: &str, args: &(impl Serialize + ?Sized)) -> Result<Call, Error> {
        let args = rmp_serde::to_vec_named(args).map_err(|error| Error::BadCall(error.to_string()))?;
        let is_nil = args == [0xc0];
        Ok(Call::raw(name, if is_nil { NO_ARGS } else { args.into() }))
    }

    /// `args` is a MessagePack map.
    pub fn raw(name: &str, args: impl Into<Bytes>) -> Call {
        Call { name: name.into(), args: args.into(), id: None, time_to_live: None, slot: None }
    }

    /// For one account, a task with this id commits at most once, whatever the session.
    pub fn with_id(self, id: impl std::fmt::Display) -> Call {
        Call { id: Some(id.to_smolstr()), ..self }
    }

    /// After this long, the task is given up and rejected as `expired`, unless a node has taken it already.
    pub fn with_time_to_live(self, time: Duration) -> Call {
        Call { time_to_live: Some(time), ..self }
    }

    /// If an earlier task with the same slot has not been sent yet, that one is rejected as `replaced`.
    pub fn in_slot(self, slot: &str) -> Call {
        Call { slot: Some(slot.into()), ..self }
    }

    /// A task that no node will take must not be given a number: it would hold back all later ones.
    pub(crate) fn check(&self, encoding: Encoding) -> Result<(), Error> {
        let Call { name, args, id, .. } = self.clone();
        check(encoding, &ClientMessage::Task(Task { seq: Seq::MAX, name, args, ack: Seq::MAX, id }))
    }
}

/// Fails for a message that no node would take.
pub(crate) fn check(encoding: Encoding, message: &ClientMessage) -> Result<(), Error> {
    encoding.encode_client(message).map(drop).map_err(|error| Error::BadCall(error.message))
}

/// A task's final answer.
pub type Answer = Result<Reply, Rejection>;

/// What a committed task returned, as MessagePack.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Reply(pub Bytes);

impl Reply {
    /// Reads the reply as an `R`, or fails with [`Error::BadReply`]. So it does for a number that its float would round, such as
    /// most of `f64` in an `f32`.
    ///
    /// `R` is `Serialize` because serde rounds the numbers of a tagged, untagged or flattened part where no decoder can see it,
    /// so only the result can show that. Each large number there that `R` reads and does not serialize costs another decoding.
    pub fn decode<R: DeserializeOwned + Serialize>(&self) -> Result<R, Error> {
        exact::decode(&self.0).map_err(|error| Error::BadReply(error.to_string()))
    }
}

/// Why a task changed nothing.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{message} ({code})")]
pub struct Rejection {
    /// For programs: `rejected`, `not_found`, `unavailable`, `over_quota`, `unsettled` and so on.
    pub code: SmolStr,
    /// For people.
    pub message: String,
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;
    use std::net::IpAddr;

    use serde::Deserialize;

    use super::*;

    fn read<R: DeserializeOwned + Serialize>(sent: &impl Serialize) -> Result<R, Error> {
        Reply(rmp_serde::to_vec_named(sent).unwrap().into()).decode()
    }

    #[track_caller]
    fn assert_refused<R: DeserializeOwned + Serialize + std::fmt::Debug>(sent: impl Serialize) {
        let read = read::<R>(&sent);
        assert!(matches!(read, Err(Error::BadReply(_))), "it was rounded to {read:?}");
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum Nest<T> {
        Empty,
        One(T),
        Two(u8, T),
        Named { all: BTreeMap<u8, Vec<Option<T>>> },
    }

    fn nests<T: Copy>(it: T) -> [Nest<T>; 3] {
        [Nest::One(it), Nest::Two(1, it), Nest::Named { all: [(1, vec![None, Some(it)])].into() }]
    }

    #[test]
    fn a_number_that_an_f32_cannot_hold_is_a_bad_reply() {
        for sent in [1_000_000_031.0_f64, 1e39, -1e39, 1e-60, 1.0 / 3.0] {
            assert_refused::<f32>(sent);
            nests(sent).into_iter().for_each(assert_refused::<Nest<f32>>);
        }
        assert_refused::<f32>(16_777_217);
        assert_refused::<f32>(-16_777_217);
    }

    #[test]
    fn an_integer_that_an_f64_cannot_hold_is_a_bad_reply() {
        assert_refused::<f64>(u64::MAX);
        assert_refused::<f64>(-(1_i64 << 53) - 1);
    }

    #[test]
    fn all_that_fits_is_read() {
        assert_eq!(read(&nests(0.5_f64)), Ok(nests(0.5_f32)));
        assert_eq!(read(&(7, i64::MIN, f64::INFINITY)), Ok((7.0_f32, i64::MIN as f64, f32::INFINITY)));
        assert!(read::<f32>(&f64::NAN).unwrap().is_nan());
        let rest =
            (Nest::<u8>::Empty, u128::MAX, IpAddr::from([10, 0, 0, 1]), Bytes::from("a"), 'é', (), 0.1);
        assert_eq!(read(&rest), Ok(rest));
    }

    #[test]
    fn an_f32_is_read_though_it_has_come_as_json() {
        let rounds_twice = 0x15ae_43fd;
        for sent in (0..=u32::MAX)
            .step_by(40_009)
            .chain([rounds_twice])
            .map(f32::from_bits)
            .filter(|it| it.is_finite())
        {
            let arrived: serde_json::Value = serde_json::to_string(&sent).unwrap().parse().unwrap();
            assert_eq!(read(&arrived), Ok(sent));
        }
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    #[serde(tag = "is")]
    enum Prize<T> {
        Gold { amount: T },
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    #[serde(untagged)]
    enum Loose<T> {
        Text(String),
        Other(T),
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Flat<T> {
        #[serde(flatten)]
        parts: BTreeMap<String, T>,
    }

    /// Each way in which serde comes to copy a part.
    fn copies<T: Copy>(it: T) -> (Prize<T>, Loose<T>, Flat<Vec<Option<T>>>) {
        (Prize::Gold { amount: it }, Loose::Other(it), Flat { parts: [("a".into(), vec![Some(it)])].into() })
    }

    #[track_caller]
    fn assert_copies_refused<R: DeserializeOwned + Serialize + std::fmt::Debug>(sent: impl Serialize + Copy) {
        let (tagged, untagged, flat) = copies(sent);
        assert_refused::<Prize<R>>(tagged);
        assert_refused::<Loose<R>>(untagged);
        assert_refused::<Flat<Vec<Option<R>>>>(flat);
    }

    #[test]
    fn a_number_that_an_f32_in_a_tagged_enum_cannot_hold_is_a_bad_reply() {
        assert_refused::<Prize<f32>>(Prize::Gold { amount: 1_000_000_031.0_f64 });
    }

    #[test]
    fn no_float_rounds_in_any_part_that_serde_copies() {
        for sent in [1_000_000_031.0_f64, 1e39, -1e39, 1e-60, -1e-60, 1.0 / 3.0] {
            assert_copies_refused::<f32>(sent);
        }
        assert_copies_refused::<f32>(16_777_217);
        assert_copies_refused::<f32>(-16_777_217);
        assert_copies_refused::<f32>(u64::MAX);
        assert_copies_refused::<f64>(u64::MAX);
        assert_copies_refused::<f64>(-(1_i64 << 53) - 1);
    }

    #[test]
    fn all_that_fits_a_copied_part_is_read() {
        let all = (1.0_f64 / 3.0, 1.0_f32 / 3.0, u64::MAX, u64::MAX as f64, 16_777_217, 16_777_216.0_f32);
        assert_eq!(read(&copies(all)), Ok(copies(all)));
        assert_eq!(read(&copies((0.1_f64, 16_777_217))), Ok(copies((0.1_f32, 16_777_217.0_f64))));
        let any = serde_json::to_value(copies(all)).unwrap();
        assert_eq!(read(&any), Ok(any));
    }

    #[test]
    fn a_rounding_that_was_sent_beside_its_number_neither_hides_nor_raises_an_error() {
        #[derive(Debug, PartialEq, Serialize, Deserialize)]
        struct Known {
            old: f32,
        }
        #[derive(Serialize)]
        struct Both {
            old: f64,
            new: f64,
        }
        let sent = |old, new| Prize::Gold { amount: Both { old, new } };
        assert_eq!(read(&sent(1e9, 1_000_000_031.0)), Ok(Prize::Gold { amount: Known { old: 1e9 } }));
        assert_refused::<Prize<Known>>(sent(1_000_000_031.0, 1e9));
    }

    #[test]
    fn a_run_of_numbers_that_round_to_neighbours_is_a_bad_reply() {
        let amount = Vec::from_iter((0..50).map(|step| 1_000_000_031_u64 + 64 * step));
        assert_refused::<Prize<Vec<f32>>>(Prize::Gold { amount });
    }

    /// It reads a `T`, and writes nothing of it.
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    #[serde(bound(serialize = ""))]
    struct Hidden<T> {
        #[serde(skip_serializing)]
        amount: T,
    }

    #[test]
    fn a_copied_f32_that_is_never_serialized_rounds_no_number() {
        #[derive(Debug, Serialize, Deserialize)]
        #[serde(tag = "is")]
        enum Hidden {
            Gold {
                #[serde(rename = "amount", skip_serializing)]
                _amount: f32,
            },
        }
        assert_refused::<Hidden>(Prize::Gold { amount: 1_000_000_031.0_f64 });
    }

    fn amount<T>(it: T) -> BTreeMap<&'static str, T> {
        [("amount", it)].into()
    }

    #[test]
    fn no_float_rounds_in_a_copied_part_that_is_hidden_as_a_whole() {
        #[derive(Debug, Serialize, Deserialize)]
        struct Lenient {
            #[serde(flatten, skip_serializing)]
            _rest: Option<Hidden<f32>>,
        }
        let (tagged, untagged, flat) = copies(1_000_000_031_u64);
        assert_refused::<Hidden<Prize<f32>>>(amount(&tagged));
        assert_refused::<Hidden<Loose<f32>>>(amount(untagged));
        assert_refused::<Hidden<Flat<Vec<Option<f32>>>>>(amount(flat));
        assert_refused::<Lenient>(amount(1_000_000_031));
        assert_refused::<Hidden<Prize<f64>>>(amount(Prize::Gold { amount: u64::MAX }));
        // Neither the same number elsewhere nor a sound one before it hides it.
        assert_refused::<(u64, Hidden<Prize<f32>>)>((1_000_000_031, amount(tagged)));
        assert_refused::<Hidden<Prize<(u64, f32)>>>(amount(Prize::Gold { amount: (u64::MAX, 16_777_217) }));
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    #[serde(untagged)]
    enum Either<A, B> {
        One(A),
        Other(B),
    }

    #[test]
    fn a_float_in_a_variant_that_is_not_chosen_refuses_no_number() {
        use Either::{One, Other};
        fn check<T: DeserializeOwned + Serialize + PartialEq + std::fmt::Debug>(sent: impl Serialize, it: T) {
            // The type ignores `best`, so its numbers do not come back.
            let sent = BTreeMap::from([("amount", &sent), ("best", &sent)]);
            assert_eq!(read(&sent), Ok(Hidden { amount: it }));
        }
        let (gold, more) = (20_000_001_u64, (1_u64 << 60) + 1);
        check::<Either<u64, f32>>(gold, One(gold));
        check::<Either<u64, f64>>(more, One(more));
        check::<Vec<Either<u64, f32>>>((gold, 0.5), vec![One(gold), Other(0.5)]);
        check::<Either<(f32, bool), (u64, u64)>>((gold, gold), Other((gold, gold)));
        check::<Either<(f32, u8), (u64, u64)>>((gold, gold), Other((gold, gold)));
        check::<Either<(Either<u64, f32>, bool), (u64, u8)>>((gold, 1), Other((gold, 1)));
        let unread = BTreeMap::from([("amount", 5), ("best", gold)]);
        #[derive(Debug, PartialEq, Serialize, Deserialize)]
        struct Record {
            best: f32,
            more: u8,
        }
        assert_eq!(read(&unread), Ok(Either::<Record, _>::Other(Hidden { amount: 5 })));
    }

    #[test]
    fn a_hidden_float_rounds_no_number_in_a_variant_that_is_chosen() {
        assert_refused::<Hidden<Either<f32, u64>>>(amount(20_000_001));
        assert_refused::<Hidden<Either<u8, f32>>>(amount(20_000_001));
        assert_refused::<Hidden<Vec<Loose<f32>>>>(amount([1, 20_000_001, 2]));
    }

    /// A known bug: `journal/bugs/csharp-rounds-a-widened-float.md`.
    #[test]
    #[should_panic(expected = "it was rounded")]
    fn known_bug_a_hidden_float_rounds_no_number_in_a_list_of_untagged_enums() {
        assert_refused::<Hidden<Vec<Either<f32, String>>>>(amount((20_000_001, "all")));
    }

    #[test]
    fn all_that_fits_a_copied_part_is_read_though_it_is_never_serialized() {
        let all = (1.0_f64 / 3.0, 1.0_f32 / 3.0, u64::MAX, u64::MAX as f64, 16_777_217, 16_777_216.0_f32);
        assert_eq!(read(&amount(copies(all))), Ok(Hidden { amount: copies(all) }));
        let (sent, narrow) = (copies((0.1_f64, 16_777_217)), copies((0.1_f32, 16_777_217.0_f64)));
        assert_eq!(read(&amount(sent)), Ok(Hidden { amount: narrow }));
    }
}
