//! Players' connections. Like WebSockets they keep their order, but they can stall, and either end can vanish.

use unzoned_cell::NodeId;
use unzoned_protocol::{ClientMessage, Encoding, ServerMessage};

use crate::env::{Env, Happening, Micros};

pub type LineId = usize;

#[derive(Debug)]
pub enum Up {
    Connect,
    Message(ClientMessage),
    Close,
}

#[derive(Debug)]
pub enum Down {
    Connected,
    Message(ServerMessage),
    Close,
}

pub struct Line {
    pub player: usize,
    /// The session that its answers are about, even after the player has moved on.
    pub session: usize,
    pub node: NodeId,
    pub dialled_at: Micros,
    /// When each `changed` was sent.
    pub changes_left_at: Vec<Micros>,
    encoding: Encoding,
    /// Nothing arrives before these instants.
    up_clear: Micros,
    down_clear: Micros,
    /// How many signals the node has sent.
    written: u64,
    is_out_of_step: bool,
}

#[derive(Default)]
pub struct Lines(Vec<Line>);

impl Lines {
    pub fn get(&self, id: LineId) -> &Line {
        &self.0[id]
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }

    pub fn dial(&mut self, env: &mut Env, player: usize, session: usize, node: NodeId) -> LineId {
        let encoding = Encoding::ALL[player % Encoding::ALL.len()];
        self.0.push(Line {
            player,
            session,
            node,
            dialled_at: env.now,
            changes_left_at: Vec::new(),
            encoding,
            up_clear: 0,
            down_clear: 0,
            written: 0,
            is_out_of_step: false,
        });
        self.send_up(env, self.0.len() - 1, Up::Connect);
        self.0.len() - 1
    }

    pub fn send_up(&mut self, env: &mut Env, id: LineId, mut signal: Up) {
        let line = &mut self.0[id];
        if let Up::Message(message) = &mut signal {
            let frame = line.encoding.encode_client(message).expect("players send good messages");
            *message = line.encoding.decode_client(&frame).expect("a frame decodes as it was encoded");
        }
        line.up_clear = line.up_clear.max(env.now + env.dice.within(50..=400));
        env.at(line.up_clear, Happening::ToGateway(id, signal));
    }

    pub fn send_down(&mut self, env: &mut Env, id: LineId, mut signal: Down) {
        let line = &mut self.0[id];
        if let Down::Message(message) = &mut signal {
            let frame = line.encoding.encode_server(message);
            env.witness(&frame);
            line.changes_left_at.extend(matches!(message, ServerMessage::Changed { .. }).then_some(env.now));
            *message = line.encoding.decode_server(&frame).expect("a frame decodes as it was encoded");
        }
        line.down_clear = line.down_clear.max(env.now + env.dice.within(50..=400));
        line.written += 1;
        if !line.is_out_of_step || matches!(signal, Down::Close) {
            env.at(line.down_clear, Happening::ToPlayer(id, signal));
        }
    }

    /// The node's end goes back to how it was `then`. If it has written since, the player's end is past that place in the
    /// stream, and takes no second message for it.
    pub fn go_back(&mut self, id: LineId, then: &Lines) {
        self.0[id].is_out_of_step = self.0[id].written > then.0[id].written;
    }

    /// A spare connection may wait before it resumes, and what its resume must know of is counted from then.
    pub fn begin_now(&mut self, env: &Env, id: LineId) {
        self.0[id].dialled_at = env.now;
    }

    /// Holds up what is sent from now on, in one direction.
    pub fn stall(&mut self, id: LineId, upwards: bool, until: Micros) {
        let line = &mut self.0[id];
        let clear = if upwards { &mut line.up_clear } else { &mut line.down_clear };
        *clear = until.max(*clear);
    }
}
