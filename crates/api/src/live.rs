//! Live queries: a client watches what a task that only reads would reply, such as the ten cheapest swords.
//!
//! A query is a function of its arguments and the world, so one run serves all who watch it with the same arguments. Its
//! *rule* is asked about each watcher, and is given those arguments as a tuple. `docs/game/live-queries.md` specifies every case.
//!
//! ```
//! use unzoned_api::prelude::*;
//!
//! #[derive(Object, Codec, Clone)]
//! #[index(by_price = (kind, price), by_seller = seller)]
//! struct Listing { kind: u32, price: u64, seller: String }
//!
//! #[task]
//! fn cheapest(tx: &Tx, kind: u32) -> Result<Found<Listing>> {
//!     Listing::by_price().prefix(kind).page(tx, 10)
//! }
//!
//! #[task]
//! fn lots_of(tx: &Tx, seller: String) -> Result<Found<Listing>> {
//!     Listing::by_seller().prefix(seller).page(tx, 50)
//! }
//!
//! let game = unzoned_api::Handlers::new()
//!     .indexes::<Listing>()
//!     .live_query(live::anyone, cheapest)
//!     .live_query(|tx, (seller,)| Ok(seller == tx.caller()), lots_of);
//! ```

use std::collections::BTreeMap;

use serde::Deserialize;
use unzoned_base::ViewId;

use crate::boundary::{
    Access, Call, Effects, Host, LiveReply, Missing, OTHER_PROCESS, Origin, live_query_of,
};
use crate::collections::KeySet;
use crate::shape::Signature;
use crate::value::Value;
use crate::{Handler, Handlers, Key, Result, Task, Tx, arguments, code, guessable, reject, watch};

/// The most objects that a live query may read. Each is a subscription at each node that has watchers.
const MAX_READS: usize = 512;

/// A rule that lets in everybody who has logged in.
pub fn anyone<Arguments>(_: &Tx<'_>, _: &Arguments) -> Result<bool> {
    Ok(true)
}

/// A rule that lets in operators.
pub fn operators<Arguments>(tx: &Tx<'_>, _: &Arguments) -> Result<bool> {
    Ok(tx.is_operator())
}

type Rule = dyn Fn(&Tx<'_>, &[u8]) -> Result<bool> + Send + Sync;

#[derive(Default)]
struct Queries(BTreeMap<&'static str, Query>);

struct Query {
    rule: Box<Rule>,
    run: fn(&Handlers, &Call<'_>, &mut dyn Host, &[u8]) -> Result<Effects>,
    signature: fn() -> Signature,
}

impl Handlers {
    /// Lets those whom `rule` lets in watch what the task would reply. See [`live`](crate::live).
    #[track_caller]
    pub fn live_query<A: 'static, H: Handler<A>>(
        mut self,
        rule: impl Fn(&Tx<'_>, &A) -> Result<bool> + Send + Sync + 'static,
        _handler: H,
    ) -> Handlers {
        let name = H::Task::NAME;
        assert!(!name.contains('/'), "the name of the live query `{name}` may not have a slash");
        let rule = move |tx: &Tx<'_>, args: &[u8]| {
            let decode = || arguments::decode_arguments::<H::Task>(args);
            let task = if tx.is_operator() { decode() } else { guessable::without_handles(name, decode) }?;
            let arguments = task.into_arguments();
            rule(tx, arguments.downcast_ref().expect("a live query is a function marked `#[task]`"))
        };
        let query = Query { rule: Box::new(rule), run: run::<H::Task>, signature: H::Task::signature };
        assert!(
            self.registry_mut::<Queries>().0.insert(name, query).is_none(),
            "the live query `{name}` is registered twice: let one rule say who may watch it"
        );
        self
    }

    /// In alphabetical order.
    pub fn live_queries(&self) -> impl Iterator<Item = (&'static str, Signature)> {
        let queries = self.registry::<Queries>().into_iter().flat_map(|it| &it.0);
        queries.map(|(&name, query)| (name, (query.signature)()))
    }
}

/// For [`Origin::Watcher`] and [`Origin::View`], or `None` if the key is not a query's. `ours` is this process's permit.
pub(crate) fn attempt(
    handlers: &Handlers,
    call: &Call<'_>,
    host: &mut dyn Host,
    (key, ours): (&Key, ViewId),
) -> Option<Result<Effects>> {
    let name = live_query_of(key)?;
    let query = handlers.registry::<Queries>().and_then(|it| it.0.get(name));
    Some(match (call.origin, query) {
        (Origin::View(view), Some(query)) if view == ours => {
            arguments_in(key).and_then(|args| (query.run)(handlers, call, host, &args))
        }
        (Origin::View(_), _) => Err(reject!(code = OTHER_PROCESS, "another process has given this permit")),
        (_, Some(query)) => watch::ask_rules(handlers, call, host, key, |tx| {
            Ok((query.rule)(tx, &arguments_in(key)?)?.then_some(ours))
        }),
        (_, None) => Err(reject!(
            code = code::FORBIDDEN,
            "the game has no live query `{name}`: it adds one with `.live_query(rule, task)`"
        )),
    })
}

/// The form of arguments that JSON would change, such as a map with integer keys.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Wrapped {
    #[serde(rename = "$msgpack")]
    bytes: Vec<u8>,
}

/// As MessagePack, which is what a JSON client's arguments for a task become too.
fn arguments_in(key: &Key) -> Result<Vec<u8>> {
    let json = if key.name().is_empty() { "{}" } else { key.name() };
    if let Ok(Wrapped { bytes }) = serde_json::from_str(json)
        && json.trim_start().starts_with('{')
    {
        let mut rest = &bytes[..];
        let is_whole = rmpv::decode::read_value(&mut rest).is_ok() && rest.is_empty();
        return is_whole.then_some(bytes).ok_or_else(|| {
            reject!(
                code = code::BAD_ARGUMENTS,
                "the bytes in a live query's key must be one value of MessagePack"
            )
        });
    }
    let value: rmpv::Value = serde_json::from_str(json).map_err(|why| {
        reject!(code = code::BAD_ARGUMENTS, "a live query's key ends in its arguments, as JSON: {why}")
    })?;
    Ok(rmp_serde::to_vec(&value).expect("JSON is plain data"))
}

fn run<T: Task>(handlers: &Handlers, call: &Call<'_>, host: &mut dyn Host, args: &[u8]) -> Result<Effects> {
    let (name, mut host) = (T::NAME, Noting { host, read: BTreeMap::new() });
    let effects = Tx::attempt(handlers, call, &mut host, |tx| {
        let reply = arguments::decode_arguments::<T>(args)?.run(tx);
        if tx.is_fickle.get() {
            return Err(reject!(
                code = code::FORBIDDEN,
                "the live query `{name}` asked for the caller, the time or a random number, but all watchers share one \
                 run: make it an argument, and let the rule check that"
            ));
        }
        reply
    })?;
    if !effects.writes.is_empty() {
        return Err(reject!(
            code = code::FORBIDDEN,
            "the live query `{name}` tried to change the world: it may only read"
        ));
    }
    if host.read.len() > MAX_READS {
        return Err(reject!(
            code = code::TOO_LARGE,
            "a live query may read {MAX_READS} objects, and this one has read {}",
            host.read.len()
        ));
    }
    let passed = host.read.into_iter().filter(|(_, value)| value.as_ref().is_some_and(KeySet::is_branch));
    let reply =
        rmp_serde::to_vec(&LiveReply { shown: effects.reply, passed: passed.map(|it| it.0).collect() });
    Ok(Effects { reply: reply.expect("it is plain data").into(), ..effects })
}

/// Notes what is read.
struct Noting<'a> {
    host: &'a mut dyn Host,
    read: BTreeMap<Key, Option<Value>>,
}

impl Host for Noting<'_> {
    fn get(&mut self, key: &Key, access: Access) -> Result<Option<Value>, Missing> {
        let value = self.host.get(key, access)?;
        self.read.insert(key.clone(), value.clone());
        Ok(value)
    }

    fn mint(&mut self, kind: &str) -> Key {
        self.host.mint(kind)
    }

    fn pause(&mut self) -> Result<(), Missing> {
        self.host.pause()
    }
}
