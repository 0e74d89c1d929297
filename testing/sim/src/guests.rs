//! Clients of another game than the simulator's own. A scenario drives them by hand, and checks their answers itself.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use unzoned_api::host::Logic;
use unzoned_api::sweeps::Place;
use unzoned_backup::{Keys, Listing, Origin, PageStart, Plan, list};
use unzoned_cell::NodeId;
use unzoned_client::session::{Action, Session};
use unzoned_client::{Answer, Error, Sight, Timeouts};

use crate::backups::ENDLESS;
use crate::lines::{Down, LineId, Up};
use crate::{Cluster, Setup, World};

pub struct Guest {
    pub session: Session,
    pub answers: VecDeque<Answer>,
    /// Of its watches, each with its key.
    pub sights: VecDeque<(String, Sight)>,
    pub ending: Option<Error>,
    /// The one that it last dialled.
    pub node: Option<NodeId>,
    line: Option<LineId>,
    /// Of the process that it dialled. A real client finds out by its pings when that has died.
    life: u32,
}

impl Guest {
    pub(crate) fn receive(&mut self, now: Duration, line: LineId, signal: Down) {
        match signal {
            _ if self.line != Some(line) => {}
            Down::Connected => self.session.handle_connected(now),
            Down::Message(message) => self.session.handle_message(now, message),
            Down::Close => self.session.handle_disconnected(now),
        }
    }
}

impl World {
    /// A world that only guests can play in.
    pub fn of_game(setup: Setup, game: Arc<dyn Logic>) -> World {
        let mut world = World::new(setup);
        world.cluster.logics.fill(game);
        world
    }

    /// Gives a node that is down another build.
    pub fn install(&mut self, node: NodeId, game: Arc<dyn Logic>) {
        self.cluster.logics[usize::from(node.0) - 1] = game;
    }

    /// Starts the tool `list`, as a sweep does. What it returns gives the keys, once they are there.
    pub fn begin_listing(
        &mut self,
        kind: &str,
        from: Place,
        limit: usize,
    ) -> impl FnMut() -> Option<Listing> + use<> {
        let keys = Keys::OfKind(kind.into());
        let run = self.start_tool(async move |terminal| {
            let plan = Plan {
                patience: ENDLESS,
                ..Plan::new(Origin { id: terminal.new_run(), ..Origin::default() })
            };
            list(&terminal, &plan, keys, PageStart::At(from), limit).await
        });
        move || run.take().map(|outcome| outcome.expect("the tool never gives up"))
    }

    pub fn add_guest(&mut self, token: &str) -> usize {
        let number = self.add_player(None);
        self.players[number].vanish();
        let session = Session::new(token.into(), Timeouts::default(), number as u64);
        let (answers, sights, ending, node, line, life) = Default::default();
        self.guests.insert(number, Guest { session, answers, sights, ending, node, line, life });
        number
    }

    pub fn guest(&mut self, number: usize) -> &mut Guest {
        self.guests.get_mut(&number).expect("it has been added")
    }

    /// Call this every millisecond or so.
    pub fn poll_guests(&mut self) {
        let nodes = self.cluster.node_ids();
        let lives =
            BTreeMap::from_iter(nodes.iter().map(|&node| (node, self.cluster.node(node).machine.life)));
        let Cluster { lines, env, .. } = &mut self.cluster;
        for (&number, guest) in &mut self.guests {
            if guest.line.take_if(|line| lives[&lines.get(*line).node] != guest.life).is_some() {
                guest.session.handle_disconnected(Duration::from_micros(env.now));
            }
            while let Some(action) = guest.session.poll(Duration::from_micros(env.now)) {
                if let Some(line) =
                    guest.line.take_if(|_| matches!(action, Action::Disconnect | Action::End(_)))
                {
                    lines.send_up(env, line, Up::Close);
                }
                match (action, guest.line) {
                    (Action::Connect, _) => {
                        let node = env.dice.pick(&nodes);
                        guest.node = Some(node);
                        (guest.line, guest.life) = (Some(lines.dial(env, number, 0, node)), lives[&node]);
                    }
                    (Action::Send(message), Some(line)) => lines.send_up(env, line, Up::Message(message)),
                    (Action::Answer { answer, .. }, _) => guest.answers.push_back(answer),
                    (Action::Changed { key, sight }, _) => guest.sights.push_back((key.into(), sight)),
                    (Action::End(error), _) => guest.ending = Some(error),
                    _ => {}
                }
            }
        }
    }
}
