//! How a replica answers an operator's tool. It hands out what it has in memory already, so no query holds up the cell.

use super::Replica;
use crate::leader::Leader;
use crate::leader::operate::orders;
use crate::query::{Order, Query, Reply, Summary};
use crate::replication::Setting;
use crate::state::books::{Books, Note, Op};
use crate::{Era, Now, Stage};

/// More tools than this at once are told to come back later.
const MAX_UNDER_WAY: usize = 16;

/// The queries that could not be answered at once.
#[derive(Debug)]
pub(super) struct Queries {
    committing: Vec<Committing>,
    /// See [`Reply::Reached`].
    filling: u64,
}

impl Queries {
    pub fn new(seed: u64) -> Queries {
        Queries { committing: Vec::new(), filling: seed }
    }

    pub fn handle_installed(&mut self) {
        self.filling = self.filling.wrapping_add(1);
    }
}

#[derive(Debug)]
struct Committing {
    ticket: u64,
    term: u64,
    index: u64,
}

impl Replica {
    /// The reply comes with a later poll. `ticket` must differ from that of every query that is unanswered.
    pub fn handle_query(&mut self, now: Now, ticket: u64, query: Query) {
        self.cx.set_now(now);
        let is_crowded = self.queries.committing.len() >= MAX_UNDER_WAY;
        let reply = if is_crowded { Some(self.later()) } else { self.answer(ticket, query) };
        self.cx.output.replies.extend(reply.map(|reply| (ticket, reply)));
    }

    fn answer(&mut self, ticket: u64, query: Query) -> Option<Reply> {
        let (here, max_bytes) = (Era::of(self.replication.term()), self.cx.config.snapshot_chunk_bytes / 2);
        let now = self.cx.now;
        let reply = match query {
            Query::Look => Some(Reply::Looks(self.replication.looks(setting!(self)))),
            Query::Stuck => {
                let books = self.leader.as_ref().map(Leader::books);
                books.map(|books| Reply::Stuck(self.cx.stuck.list_with_untried(now, books)))
            }
            Query::Refound(decree) => {
                self.replication.handle_decree(setting!(self), decree);
                Some(Reply::Looks(self.replication.looks(setting!(self))))
            }
            Query::Bookmark { era, .. } | Query::Tail { era, .. } if era < here => Some(Reply::Gone),
            Query::Bookmark { era, .. } | Query::Tail { era, .. } if era > here => None,
            Query::Bookmark { reader, after, .. } => {
                let (index, cut) = self.ledger.read(|books| (self.filed(), books.notes().cut));
                let checkpoint = self.replication.set_bookmark(setting!(self), reader, after);
                checkpoint.map(|checkpoint| Reply::Reached {
                    checkpoint,
                    index,
                    cut,
                    filling: self.queries.filling,
                })
            }
            Query::Tail { reader, after, .. } => {
                self.replication.read_log(setting!(self), reader, after, max_bytes)
            }
            Query::Order(order) => match self.propose(order) {
                Ok(index) => {
                    self.queries.committing.push(Committing { ticket, term: self.replication.term(), index });
                    return None;
                }
                Err(refusal) => refusal,
            },
        };
        Some(reply.unwrap_or_else(|| self.later()))
    }

    /// Returns the index of the entry that carries the order out.
    fn propose(&mut self, order: Order) -> Result<u64, Option<Reply>> {
        let is_held_here = self.is_held_here();
        match &mut self.leader {
            Some(leader) if self.successor.is_none() => leader.carry_out(&self.cx, order),
            None if is_held_here => {
                let (notes, mut entry) = (orders::notes(&order, self.replication.term()), Vec::new());
                // A mere question leaves the entry empty, and so the era tentative.
                let notes = notes.ok_or(None)?.into_iter().filter(|note| *note != Note::Cut(0));
                notes.for_each(|note| Op::Note(note).encode(&mut entry));
                self.unexplained.take_if(|_| matches!(order, Order::Release(_)));
                Ok(self.replication.propose(Op::entry(&entry)))
            }
            _ => Err(None),
        }
    }

    /// Answers the orders that are in the books and the overlay, and those that may never be.
    pub(super) fn answer_orders(&mut self) {
        let (filed, in_office) = (self.filed(), self.replication.term_in_office());
        let is_over = |it: &Committing| Some(it.term) != in_office || it.index <= filed;
        while let Some(at) = self.queries.committing.iter().position(is_over) {
            let Committing { ticket, term, .. } = self.queries.committing.swap_remove(at);
            let reply = if Some(term) == in_office {
                Reply::Done(Box::new(self.ledger.read(|books| self.summary(books))))
            } else {
                self.later()
            };
            self.cx.output.replies.push((ticket, reply));
        }
    }

    /// Whether the cell has been founded again from survivors that have not been shown to fit the world, or mail has
    /// shown that it does not.
    pub(super) fn is_held(&self) -> bool {
        Era::of(self.replication.term()) > self.ledger.released() || self.unexplained().is_some()
    }

    fn is_held_here(&self) -> bool {
        self.is_held() && self.replication.term_in_office().is_some()
    }

    fn unexplained(&self) -> Option<&str> {
        let (term, what) = self.unexplained.as_ref()?;
        (*term == self.replication.term()).then_some(what)
    }

    pub(super) fn awaits_comparison(&self) -> bool {
        self.is_held_here() && self.replication.is_accepted_loss() && self.unexplained().is_none()
    }

    /// What a held cell's leader has to tell an operator.
    pub(super) fn hold_up(&self) -> Option<String> {
        let words = if self.unexplained().is_some() {
            "it got mail that its books cannot explain, so a cell has lost commits that another has acted on. It runs \
             nothing: see `recover`"
        } else if self.awaits_comparison() {
            "it has gone on without lost writes, and runs nothing until it is shown that no other cell has acted on \
             them. If that lasts, see `recover`"
        } else {
            "it was founded again from survivors, and runs nothing until `recover` has finished"
        };
        self.is_held_here().then(|| words.into())
    }

    fn summary(&self, books: &Books) -> Summary {
        Summary {
            index: self.filed(),
            era: Era::of(self.replication.term()),
            is_settled: books.notes().of(books.here()).era >= Era::of(self.replication.term()),
            eras: books.notes().eras().iter().copied().collect(),
            cut: books.notes().cut,
            begun: books.begun(),
            restore: books.notes().restore,
            held_at: self.is_held().then(|| self.replication.end_of(books.notes().released)),
            is_accepted_loss: self.awaits_comparison(),
            filled_to: self.replication.filled_to(),
            tallies: books.tallies(),
            homes: books.homes().clone(),
            elders: books.notes().elders.clone(),
        }
    }

    fn later(&self) -> Reply {
        Reply::Later { leader: self.replication.leader() }
    }
}
