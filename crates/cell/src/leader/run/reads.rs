//! Runs another cell's task that only reads.

use unzoned_api::host::Call;

use super::attempt::Attempt;
use super::deeds::Deed;
use super::dice::Watched;
use super::outcome::Halt;
use super::serving::Serving;
use crate::leader::commit::Released;
use crate::planted::Bug;
use crate::wire::mail::{Read, Unnumbered};

/// It is put off if it would write, or needs anything that is not here. So it is if it draws at all, or only some of its
/// outcomes would go on to wait, with nothing to [bind](super::binding) them.
pub(super) fn serve(serving: &mut Serving, read: &Read) -> Result<(), Halt> {
    let (Read { name, args, caller, origin, .. }, seed) = (read, &Watched::new(read.seed));
    let call = Call { name, args, caller, origin: *origin, now_ms: serving.scene.now.wall_ms(), seed };
    let mut attempt = Attempt::new(serving, None);
    attempt.only_reads = true;
    let (result, touched) = attempt.look(&call).ok().filter(|_| !seed.is_drawn()).ok_or(Halt::PutOff)?;
    let txn = &mut serving.txn;
    touched.into_iter().for_each(|need| txn.deed(Deed::Used(need.key, need.access, 1)));
    let answer = result.map(|effects| {
        assert!(effects.writes.is_empty(), "the task {name} wrote without asking");
        effects.reply
    });
    let message = Unnumbered::ReadAnswer(read.ticket.clone(), answer);
    let early = Released::forged(Bug::ReadRemotelyWithoutConfirming, |it| {
        it.unnumbered.push((read.by, message.clone()))
    });
    txn.deed(early.map_or_else(|| Deed::Send(read.by, Box::new(message)), |it| Deed::Leak(Box::new(it))));
    Ok(())
}
