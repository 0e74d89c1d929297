//! Pings quiet connections, so that proxies keep them open, and notices players who have vanished.
//!
//! TCP's own keep-alive would do neither, since it ends at a proxy. Silence is counted in looks, and not by the clock, so a
//! pause of this node is only one of them.

use std::collections::VecDeque;
use std::time::Duration;

use unzoned_cell::Time;
use unzoned_gateway::ConnectionId;

/// How soon a vanished player is noticed, in a game without hooks.
const USUAL_LIMIT: Duration = Duration::from_secs(60);
/// Within the limit, each connection is looked at this often. So a ping has half of the limit to be answered.
const LOOKS: u32 = 4;
/// A quiet connection is pinged within two of these. Proxies commonly cut one that is idle for 60 s.
const LONGEST_INTERVAL: Duration = Duration::from_secs(15);

pub struct Pings {
    interval: Duration,
    /// A connection is given up at this many looks in a row that find nothing.
    patience: u32,
    looks: VecDeque<(Time, ConnectionId)>,
}

/// How many looks have come since a connection last sent anything.
#[derive(Default)]
pub struct Silence(u32);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Finding {
    Alive,
    Quiet,
    Vanished,
}

impl Pings {
    /// `drop_after` is how soon a game with hooks wants to know.
    pub fn new(drop_after: Option<Duration>) -> Pings {
        let limit = drop_after.unwrap_or(USUAL_LIMIT).clamp(Duration::from_secs(3), Duration::from_secs(300));
        let interval = LONGEST_INTERVAL.min(limit / LOOKS);
        Pings { interval, patience: limit.div_duration_f32(interval).round() as u32, looks: VecDeque::new() }
    }

    pub fn look_later(&mut self, now: Time, id: ConnectionId) {
        self.looks.push_back((now + self.interval, id));
    }

    /// The next connection whose turn has come. It may have ended since.
    pub fn pop_due(&mut self, now: Time) -> Option<ConnectionId> {
        self.looks.pop_front_if(|(at, _)| *at <= now).map(|(_, id)| id)
    }

    pub fn look(&self, Silence(looks): &mut Silence) -> Finding {
        *looks += 1;
        match *looks {
            1 => Finding::Alive,
            looks if looks < self.patience => Finding::Quiet,
            _ => Finding::Vanished,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The seconds at which a connection that never sends anything is first pinged, and given up.
    fn fate(drop_after_s: Option<u64>, step_ms: u64) -> [u64; 2] {
        let (mut pings, mut silence) =
            (Pings::new(drop_after_s.map(Duration::from_secs)), Silence::default());
        pings.look_later(Time(0), ConnectionId(1));
        let mut findings = (0..).map(|step| Time(step * step_ms * 1000)).filter_map(|now| {
            let id = pings.pop_due(now)?;
            pings.look_later(now, id);
            Some((pings.look(&mut silence), now.0 / 1_000_000))
        });
        [Finding::Quiet, Finding::Vanished].map(|wanted| findings.find(|it| it.0 == wanted).unwrap().1)
    }

    #[test]
    fn a_quiet_connection_is_pinged_within_30_s_and_given_up_as_soon_as_the_game_wants() {
        let fates = [None, Some(1), Some(16), Some(3600)].map(|drop_after_s| fate(drop_after_s, 50));
        assert_eq!(fates, [[30, 60], [1, 3], [8, 16], [30, 300]]);
    }

    #[test]
    fn a_node_that_has_been_paused_pings_before_it_gives_anybody_up() {
        assert_eq!(fate(None, 1_000_000), [2000, 4000]);
    }
}
