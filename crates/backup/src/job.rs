//! A node's share of a backup or a restore. A *job* works on one cell or one part, a step at a time, as its tool calls.

use std::collections::BTreeMap;
use std::pin::pin;

use anyhow::{Context, Result};
use futures_channel::{mpsc, oneshot};
use futures_util::StreamExt;
use futures_util::future::{Either, select};
use unzoned_cell::flatten::Rerun;

use crate::call::{Answer, Call, Copied, LEASE, Moment, Since, Step, What};
use crate::claim;
use crate::hold::{Hold, Progress};
use crate::load::read_stretch;
use crate::part::Packer;
use crate::reach::Cluster;
use crate::{Folder, NewFile, Reach, Site, Written};

/// How many tools a node works for at once. Each may hold a snapshot and some log of every replica.
const MAX_RUNS: usize = 8;
const MAX_QUEUED_CALLS: usize = 4;

/// With `None`, it only renews the lease.
type Request = Option<(u64, Step, oneshot::Sender<Answer>)>;

/// The jobs of one node, by run and number.
#[derive(Default)]
pub struct Jobs(BTreeMap<u64, BTreeMap<u32, mpsc::Sender<Request>>>);

impl Jobs {
    /// Passes the call on. If that takes a new job, the node must run it. If the answer is cancelled, or
    /// takes long, the node says [`Answer::Working`].
    pub fn handle(&mut self, Call { run, what }: Call) -> (oneshot::Receiver<Answer>, Option<Job>) {
        self.0.values_mut().for_each(|jobs| jobs.retain(|_, job| !job.is_closed()));
        self.0.retain(|_, jobs| !jobs.is_empty());
        let ((asker, answer), mut new) = (oneshot::channel(), None);
        if self.0.len() >= MAX_RUNS && !self.0.contains_key(&run) {
            _ = asker.send(Answer::Full);
            return (answer, None);
        }
        let jobs = self.0.entry(run).or_default();
        match what {
            What::Step { job, number, step } => {
                let start = || {
                    let (sender, requests) = mpsc::channel(MAX_QUEUED_CALLS);
                    new = Some(Job { run, requests });
                    sender
                };
                _ = jobs.entry(job).or_insert_with(start).try_send(Some((number, *step, asker)));
                return (answer, new);
            }
            What::Renew => jobs.values_mut().for_each(|job| _ = job.try_send(None)),
            What::End(which) => jobs.retain(|job, _| which.is_some_and(|which| which != *job)),
            What::CutIsStored => {}
        }
        _ = asker.send(Answer::Done);
        (answer, None)
    }
}

pub struct Job {
    run: u64,
    requests: mpsc::Receiver<Request>,
}

impl Job {
    /// Returns when its tool has ended it, or has fallen silent. It reads the disk and replays logs, so give it a thread.
    pub async fn run<S: Site>(mut self, site: &S) {
        let mut work =
            Work { site, run: self.run, hold: None, settled: None, written: Vec::new(), folder: None };
        let clock = site.reach();
        let (mut last, mut heard_at) = ((0, Answer::Lost), clock.now());
        while clock.now() < heard_at + LEASE {
            let watching = work.hold.as_mut().filter(|hold| hold.progress == Progress::AwaitsCut);
            let pause = watching.as_ref().map_or(LEASE, |hold| hold.poll);
            match select(self.requests.next(), pin!(clock.sleep(pause))).await {
                Either::Left((None, _)) => return,
                Either::Left((Some(request), _)) => {
                    if let Some((number, step, asker)) = request.filter(|(number, ..)| *number >= last.0) {
                        if number > last.0 {
                            let answer = work.take(step).await;
                            last =
                                (number, answer.unwrap_or_else(|error| Answer::Failed(format!("{error:#}"))));
                        }
                        _ = asker.send(last.1.clone());
                    }
                    heard_at = clock.now();
                }
                Either::Right(_) => {
                    if let Some(hold) = watching {
                        // The next step meets the same trouble, and reports it.
                        _ = hold.look(site).await;
                    }
                }
            }
        }
    }
}

struct Work<'a, S: Site> {
    site: &'a S,
    run: u64,
    hold: Option<Hold<S::Snapshot>>,
    /// What the hold has become.
    settled: Option<Settled<S>>,
    /// For a chain: what has been written since before the cuts with these numbers. The last is the hold's own.
    written: Vec<(u64, S::Written)>,
    /// The backup that is being restored.
    folder: Option<S::Folder>,
}

/// It keeps its answers, since a tool that has given up on one may come back for it.
struct Settled<S: Site> {
    moment: Moment,
    snapshot: S::Snapshot,
    rerun: Rerun,
    to_settle: Answer,
    to_receive: Option<Answer>,
    writing: Option<Writing<<S::Folder as Folder>::NewFile>>,
}

struct Writing<F> {
    packer: Packer,
    name: String,
    file: Option<F>,
    /// The last step, and its answer.
    last: Option<(u64, Copied)>,
}

impl<S: Site> Work<'_, S> {
    async fn take(&mut self, step: Step) -> Result<Answer> {
        match step {
            Step::Hold { moment, poll, follows } => {
                self.settled = None;
                self.hold.take_if(|hold| hold.moment != moment);
                let is_noted = self.written.last().is_some_and(|&(cut, _)| cut == moment.cut);
                let written = match follows.filter(|_| !is_noted) {
                    Some(follows) => Some((follows, self.site.note_written(moment.cell).await)),
                    None => None,
                };
                // A hold that is older than the notes would not show that they are from before the cut.
                self.hold.take_if(|_| written.is_some());
                let hold = self.hold.get_or_insert_with(|| Hold::new(moment, poll, self.run));
                Ok(match hold.look(self.site).await? {
                    Progress::NoSnapshot => Answer::Later,
                    Progress::AwaitsCut | Progress::Whole => {
                        if let Some((follows, written)) = written {
                            let last = std::mem::take(&mut self.written)
                                .into_iter()
                                .rfind(|&(cut, _)| cut <= follows);
                            self.written.extend(last.into_iter().chain([(moment.cut, written)]));
                        }
                        Answer::Done
                    }
                    Progress::Lost => Answer::Lost,
                })
            }
            Step::Rest => {
                (self.hold, self.settled) = (None, None);
                Ok(Answer::Done)
            }
            Step::Settle { moment, salvage } => self.settle(moment, salvage).await,
            Step::Receive { moment, mail, travellers } => {
                let Some(Settled { rerun, to_receive, .. }) = self.settled(moment) else {
                    return Ok(Answer::Lost);
                };
                let receive = || {
                    let doubts = mail.iter().flat_map(|dealings| rerun.receive(dealings)).collect();
                    let owned = travellers.into_iter().filter(|key| rerun.owns(key)).collect();
                    Answer::Received { doubts, homes: rerun.homes().clone(), owned }
                };
                Ok(to_receive.get_or_insert_with(receive).clone())
            }
            Step::Begin { moment, prefix, part, selection, shared } => {
                let (site, mut file) = (self.site, None);
                let written = match (&selection.since, self.written.first()) {
                    (Some(Since::Changed { cut, index }), Some((from, written))) if from <= cut => {
                        written.keys(*index).await
                    }
                    (Some(Since::Changed { .. }), _) => None,
                    _ => Some(Vec::new()),
                };
                let settled = self.settled(moment).filter(|it| it.to_receive.is_some());
                let Some((settled, written)) = settled.zip(written) else { return Ok(Answer::Lost) };
                let packer = Packer::new(part, selection, &settled.rerun, written);
                let name = packer.framer.part.file(&prefix);
                if let Some((place, claim)) = shared {
                    let folder = site.open(&place)?;
                    let unseen = || format!("it does not see the backup in {place}, as every node must");
                    claim::check(&folder, &claim).await.with_context(unseen)?;
                    let created = folder.create(&name).await;
                    file = Some(created.with_context(|| format!("it cannot write in {place}"))?);
                }
                settled.writing = Some(Writing { packer, name, file, last: None });
                Ok(Answer::Done)
            }
            Step::Copy { part, step, bytes } => self.copy(part, step, bytes).await,
            Step::Read { place, part, from, load } => {
                let folder = self.folder.take().map_or_else(|| self.site.open(&place), Ok)?;
                let cluster = match load {
                    Some(load) => Some((Cluster::find(self.site.reach(), load.patience).await?, load.backup)),
                    None => None,
                };
                let into = cluster.as_ref().map(|(cluster, backup)| (cluster, *backup));
                read_stretch(self.folder.insert(folder), part, from, into).await.map(Answer::Read)
            }
        }
    }

    fn settled(&mut self, moment: Moment) -> Option<&mut Settled<S>> {
        self.settled.as_mut().filter(|it| it.moment == moment)
    }

    async fn settle(&mut self, moment: Moment, salvage: bool) -> Result<Answer> {
        if let Some(mut hold) = self.hold.take_if(|hold| hold.moment == moment) {
            match hold.look(self.site).await? {
                Progress::Whole => {}
                Progress::NoSnapshot | Progress::Lost => return Ok(Answer::Lost),
                Progress::AwaitsCut => {
                    self.hold = Some(hold);
                    return Ok(Answer::Later);
                }
            }
            let (snapshot, mut rerun) = hold.replay()?;
            let on_record = rerun.keys_on_record().take_while(|_| salvage).cloned().collect();
            let to_settle = Answer::Settled { index: rerun.index(), dealings: rerun.settle(), on_record };
            self.settled =
                Some(Settled { moment, snapshot, rerun, to_settle, to_receive: None, writing: None });
        }
        Ok(self.settled(moment).map_or(Answer::Lost, |it| it.to_settle.clone()))
    }

    /// After a failure the part is given up, so that no file can have a gap.
    async fn copy(&mut self, part: u32, step: u64, bytes: usize) -> Result<Answer> {
        let Some(settled) = &mut self.settled else { return Ok(Answer::Lost) };
        let Some(mut writing) = settled.writing.take_if(|it| it.packer.framer.part.number == part) else {
            return Ok(Answer::Lost);
        };
        if step == writing.last.as_ref().map_or(0, |(last, _)| last + 1) {
            let mut copied = writing.packer.step(&settled.snapshot, &settled.rerun, bytes)?;
            let cannot = || format!("it cannot write {}", writing.name);
            if let Some(file) = &mut writing.file {
                file.append(std::mem::take(&mut copied.frames)).await.with_context(cannot)?;
            }
            if let Some(file) = writing.file.take_if(|_| copied.is_last) {
                file.finish().await.with_context(cannot)?;
            }
            writing.last = Some((step, copied));
        }
        let last = settled.writing.insert(writing).last.clone().filter(|(last, _)| *last == step);
        Ok(last.map_or(Answer::Lost, |(_, copied)| Answer::Copied(copied)))
    }
}
