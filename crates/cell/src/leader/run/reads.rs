//! Runs another cell's task that only reads.

use super::attempt::Placeholders;
use crate::leader::commit::Released;
use crate::leader::objects::Objects;
use crate::leader::scheduler::Dispatch;
use crate::planted::Bug;
use crate::wire::mail::{Read, Unnumbered};
use unzoned_api::Key;
use unzoned_api::host::{Access, Call, Host, Missing, Value};

impl Dispatch<'_> {
    pub fn serve_read(&mut self, read: Read) {
        let (now, Read { name, args, caller, origin, seed, .. }) = (self.cx.now, &read);
        let call = Call { name, args, caller, origin: *origin, now_ms: now.wall_ms(), seed: *seed };
        let mut reader = Reader {
            objects: self.objects,
            read: Vec::new(),
            failed: false,
            placeholders: Placeholders::default(),
        };
        // What is read this often should be copied instead.
        let is_popular = self.objects.cached(&read.key).is_some_and(|entry| entry.heat.is_read_mostly());
        let result = (!is_popular).then(|| self.jobs.runner.logic.run(&call, &mut reader));
        let Some(result) = result.filter(|_| !reader.failed) else { return self.decline(read) };
        for key in reader.read {
            self.objects.note_use(now.time, &key, Access::Read, 1);
        }
        let answer = result.map(|effects| {
            assert!(effects.writes.is_empty(), "the task {name} wrote without asking");
            effects.reply
        });
        let message = Unnumbered::ReadAnswer(read.ticket, answer);
        match Released::forged(Bug::ReadRemotelyWithoutConfirming, |it| {
            it.unnumbered.push((read.by, message.clone()))
        }) {
            Some(early) => self.peers.release(now.time, early),
            None => self.objects.draft.send(read.by, message),
        }
    }
}

/// The cell as a remote read's handler sees it.
struct Reader<'a> {
    objects: &'a Objects,
    read: Vec<Key>,
    failed: bool,
    placeholders: Placeholders,
}

impl Host for Reader<'_> {
    fn get(&mut self, key: &Key, access: Access) -> Result<Option<Value>, Missing> {
        let value = self.objects.get(key, access).filter(|_| access == Access::Read);
        self.failed |= value.is_none();
        self.read.push(key.clone());
        value.cloned().ok_or(Missing)
    }

    fn mint(&mut self, kind: &str) -> Key {
        self.failed = true;
        self.placeholders.key(kind)
    }

    fn pause(&mut self) -> Result<(), Missing> {
        self.failed = true;
        Err(Missing)
    }
}
