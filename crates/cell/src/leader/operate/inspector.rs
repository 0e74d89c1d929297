//! Looks at objects for operators. It moves nothing and warms nothing, and its findings wait for a commit
//! as answers do, so they never show a write that might yet be undone.

use unzoned_api::Key;
use unzoned_api::host::Access;

use crate::finding::{Finding, Standing};
use crate::leader::Context;
use crate::leader::objects::Objects;
use crate::leader::rights::Demands;
use crate::state::books::Tenure;

/// How many questions may wait for the disk or for room in the log.
const MAX_QUESTIONS: usize = 16;

#[derive(Debug, Default)]
pub(crate) struct Inspector {
    questions: Vec<(u64, Key)>,
}

impl Inspector {
    /// False if too many are waiting.
    pub fn ask(&mut self, ticket: u64, key: Key) -> bool {
        let has_room = self.questions.len() < MAX_QUESTIONS;
        self.questions.extend(has_room.then_some((ticket, key)));
        has_room
    }

    pub fn wants(&self, key: &Key) -> bool {
        self.questions.iter().any(|(_, wanted)| wanted == key)
    }

    /// Call it only between tasks. A leader that cannot commit piles up no findings.
    pub fn work(&mut self, cx: &mut Context, objects: &mut Objects, waiting: &impl Demands) {
        self.questions.retain(|(ticket, key)| {
            let finding =
                objects.draft.has_room().then(|| look(cx, objects, waiting, *ticket, key)).flatten();
            finding.map(|finding| objects.draft.report(finding)).is_none()
        });
    }
}

/// `None` while the object is being read from disk.
fn look(
    cx: &mut Context,
    objects: &mut Objects,
    waiting: &impl Demands,
    ticket: u64,
    key: &Key,
) -> Option<Finding> {
    let home = objects.draft.home(key);
    let (standing, value) = match objects.tenure(key) {
        Tenure::Owned => (Standing::Owned, objects.load(cx, key).value()?),
        Tenure::Lent { to, .. } => (Standing::Lent { to }, objects.load(cx, key).value()?),
        Tenure::Borrowed { from, .. } => (Standing::Borrowed { from }, objects.get(key, Access::Read)?),
        Tenure::Elsewhere { owner } => (Standing::Elsewhere { ask: owner.unwrap_or(home) }, &None),
    };
    Some(Finding {
        ticket,
        home,
        standing,
        value: value.as_ref().map(|value| value.bytes().clone()),
        copies: objects.holders(key).iter().map(|holder| holder.cell).collect(),
        weight: objects.weight(cx.now.time, key),
        pinned: waiting.is_pinned(key),
    })
}
