//! Runs a live query for a gateway, and says what it has read. The cell keeps nothing of it.

use unzoned_api::host::{Access, Call, LiveReply, OTHER_PROCESS, Origin, Rejection, ViewId};
use unzoned_api::{Key, code};

use super::attempt::Attempt;
use super::deeds::Deed;
use super::serving::Serving;
use crate::feed::{Digest, Run, call_name};
use crate::wire::errand::Needs;

pub(super) fn run(serving: &mut Serving, key: &Key, view: ViewId) -> Result<Run, Needs> {
    let scene = serving.scene;
    let (name, args, now_ms) = (&call_name(key), key.as_str().as_bytes(), scene.now.wall_ms());
    let call = Call { name, args, caller: "", origin: Origin::View(view), now_ms, seed: &0 };
    let ((result, touched), txn) = (Attempt::new(serving, None).look(&call)?, &mut serving.txn);
    Ok(match result {
        Err(why) if why.code == OTHER_PROCESS => Run::OtherBuild,
        Err(why) => Run::Failed(why),
        Ok(effects) => {
            touched.iter().for_each(|need| txn.deed(Deed::Used(need.key.clone(), Access::Read, 1)));
            let Some(LiveReply { shown, passed }) = LiveReply::from_reply(&effects.reply) else {
                return Ok(Run::Failed(Rejection::new(code::FORBIDDEN, format!("{key} is no live query"))));
            };
            let reads = touched.into_iter().filter(|need| !passed.contains(&need.key)).map(|need| {
                let value = txn.get(&need.key, Access::Read).expect("the run has just read it");
                (need.key, Digest::of(scene.config.secret, value.as_ref().map(|it| &it.bytes()[..])))
            });
            Run::Replied { reply: shown, reads: reads.collect(), term: scene.term }
        }
    })
}
