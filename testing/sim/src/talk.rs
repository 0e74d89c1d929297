//! Channels and direct messages in the simulator: the tasks, the players' transcripts, and the last check.

use unzoned_api::prelude::*;
use unzoned_check::messages::{self, Act, Deed, Listener, Push, Said, Talk};
use unzoned_check::{Key, Mark, Reply};
use unzoned_client::{Cursors, Delivery, Since, decode_body};

use crate::dice::Dice;
use crate::env::{MS, Micros};
use crate::game::{Ending, Witness};
use crate::workload::{Order, account_of};
use crate::{Setup, World};

/// How a run's players talk.
#[derive(Clone, Debug)]
pub struct Chatter {
    /// The chance that a task is talk.
    pub share: f64,
    pub channels: usize,
    pub accounts: usize,
    /// The chance that a message is so long that four of them fill a window.
    pub long: f64,
    /// The chance that a deed is a join or a leave.
    pub churn: f64,
    /// How long a channel outlives its last member. `None` is for good.
    pub keeps_empty: Option<Micros>,
}

impl Chatter {
    pub(crate) fn draw(dice: &mut Dice, players: usize) -> Chatter {
        Chatter {
            share: dice.pick(&[0.1, 0.5, 1.0]),
            channels: dice.pick(&[1, 2, 4]),
            accounts: account_of(players - 1) + 1,
            long: dice.pick(&[0.0, 0.02, 0.3]),
            churn: dice.pick(&[0.05, 0.3, 0.7]),
            keeps_empty: None,
        }
    }

    /// Few accounts, so that channels often lose their last member.
    pub(crate) fn add_sweeps(&mut self, dice: &mut Dice) {
        self.keeps_empty = Some(dice.pick(&[0, 0, 50, 500]) * MS);
        self.accounts = self.accounts.min(dice.pick(&[1, 2]));
    }

    pub(crate) fn order(&self, dice: &mut Dice, mark: Mark) -> Order {
        let deeds = Vec::from_iter((0..dice.pick(&[1, 1, 1, 2, 5])).map(|_| self.deed(dice)));
        let ending = dice.weighted(&[(Ending::Commit, 40), (Ending::Refuse, 4), (Ending::Panic, 1)]);
        let lists = Vec::from_iter(Deed::lists(&deeds).iter().map(Ref::named));
        let order = Order::new(mark, speak(mark, deeds.clone(), ending.unwrap_or(Ending::Commit)), &lists);
        Order { deeds, ..order }
    }

    fn deed(&self, dice: &mut Dice) -> Deed {
        let channel = format!("talk-{}", dice.below(self.channels)).into();
        let account = dice.below(self.accounts).to_string().into();
        let bytes = if dice.chance(self.long) { 16_000 } else { dice.below(40) };
        match (dice.chance(self.churn), dice.below(10)) {
            (true, 0..6) => Deed::Join { channel, account },
            (true, _) => Deed::Leave { channel, account },
            (false, 0..7) => Deed::Send { channel, bytes },
            (false, _) => Deed::SendTo { account, bytes },
        }
    }
}

#[task]
pub fn speak(tx: &mut Tx, mark: Mark, deeds: Vec<Deed>, ending: Ending) -> Result<Reply> {
    let mut witness = Witness::new(tx, mark);
    Deed::perform(tx, mark, &deeds)?;
    Deed::lists(&deeds).iter().try_for_each(|list| witness.append(&Ref::named(list), |_| ()))?;
    witness.end(ending)
}

/// What players have said, and what each of them has been sent.
pub struct Transcripts(Talk);

impl Transcripts {
    pub fn new(setup: &Setup) -> Transcripts {
        let keeps_empty = setup.chatter.as_ref().and_then(|chatter| chatter.keeps_empty);
        Transcripts(Talk { keeps_empty: keeps_empty.map(|kept| setup.at_least(kept)), ..Talk::default() })
    }

    /// Where a player starts to listen. Players are added in the order of their numbers.
    pub fn add_listener(&mut self, player: usize) -> Since {
        let from_now = player % 3 == 1;
        let account = account_of(player).to_string().into();
        self.0.listeners.push(Listener { account, from_now, heard: Vec::new() });
        if from_now { Since::Now } else { Since::Cursors(Cursors::default()) }
    }

    pub fn submitted(&mut self, now: Micros, order: &Order) {
        if !order.deeds.is_empty() {
            // The history's own checkers compare the lists with the answers.
            self.0.acts.insert(order.mark, Act { began: now, deeds: order.deeds.clone(), committed: None });
        }
    }

    pub fn heard(&mut self, now: Micros, player: usize, delivery: Delivery) {
        let push = match delivery {
            Delivery::Listening { cursors: Cursors { inbox, channels } } => {
                Push::Listening { inbox, channels }
            }
            Delivery::Message { channel, number, body } => {
                let said = decode_body::<String>(&body).ok().and_then(|text| Said::from_text(&text));
                Push::Message { channel, number, said: said.expect("a message is the handler's own") }
            }
            Delivery::Gap { channel, number, missed, .. } => Push::Gap { channel, number, missed },
            Delivery::Joined { channel, number, after } => Push::Joined { channel, number, after },
            Delivery::Left { channel, number } => Push::Left { channel, number },
        };
        self.0.listeners[player].heard.push((now, push));
    }
}

impl World {
    /// Waits until every listener has caught up, and judges all that each was sent. Panics on a failure.
    pub(crate) fn check_talk(&mut self) {
        let keys = self.record.transcripts.0.lists();
        if keys.is_empty() {
            return;
        }
        // A real client pings a quiet node. These find out that theirs has gone by sending a task.
        for player in 0..self.record.transcripts.0.listeners.len() {
            self.submit(player, |mark| Order::update(mark, vec![], vec![], Ending::Commit));
        }
        self.judge_talk(&keys);
        let lists = self.read_whole(&keys);
        self.run_while(100 * MS, |world| messages::awaited(&world.record.transcripts.0, &lists));
        self.judge_talk(&keys);
    }

    fn judge_talk(&mut self, keys: &[Key]) {
        // An abandoned task may still commit, so only what was heard before the lists were read is judged.
        let talk = self.record.transcripts.0.clone();
        if let Err(anomaly) = messages::check(&talk, &self.read_whole(keys)) {
            panic!("{anomaly}");
        }
    }
}
