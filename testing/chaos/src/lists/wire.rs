//! One session: the production client's decisions, on a socket of our own, with every frame recorded.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use futures_util::{SinkExt, StreamExt};
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep_until, timeout};
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::tungstenite::client::ClientRequestBuilder;
use tokio_tungstenite::{MaybeTlsStream, WebSocketStream, connect_async_with_config};
use unzoned_check::{Key, Mark};
use unzoned_client::session::{Action, Session};
use unzoned_client::{Call, Timeouts};
use unzoned_protocol::{ClientMessage, Encoding, ServerMessage};

use super::Table;
use super::record::Line;
use crate::game::{Arguments, Order};
use crate::now;

const SOCKET_TIMEOUT: Duration = Duration::from_secs(1);
/// Longer than a node's own deadline, so that it has to say for itself that it is cut off.
const STUBBORN_SILENCE: Duration = Duration::from_secs(10);
const ENCODING: Encoding = Encoding::MessagePack;

type Socket = WebSocketStream<MaybeTlsStream<TcpStream>>;

pub struct Wire {
    table: Arc<Table>,
    account: usize,
    /// The only node that it connects to, if it is that stubborn.
    node: Option<usize>,
    session: Session,
    number: usize,
    began: Instant,
    connection: Option<(Socket, Line)>,
    /// On that connection.
    unanswered_pings: usize,
    /// The caller's id of each task that has no answer yet.
    pub unanswered: VecDeque<Option<String>>,
}

impl Wire {
    pub fn new(table: &Arc<Table>, account: usize, node: Option<usize>) -> Wire {
        let usual = Timeouts::default();
        let timeouts = if node.is_some() { Timeouts { silence: STUBBORN_SILENCE, ..usual } } else { usual };
        Wire {
            session: Session::new(format!("dev:lists{account}"), timeouts, rand::random()),
            number: table.record.lock().new_session(),
            table: table.clone(),
            account,
            node,
            began: Instant::now(),
            connection: None,
            unanswered_pings: 0,
            unanswered: VecDeque::new(),
        }
    }

    pub fn submit(&mut self, order: &Order, id: Option<String>) -> Result<Mark> {
        let unique = id.as_ref().map(|id| format!("{}/{id}", self.account));
        let mark = self.table.record.lock().submitted(self.number, order, unique.as_deref());
        let call = Call::new("transact", &Arguments { mark, order })?;
        self.session.submit(Call { id: id.as_deref().map(Into::into), ..call });
        self.unanswered.push_back(id);
        Ok(mark)
    }

    pub fn set_watched(&mut self, list: &Key, is_watched: bool) {
        let key = format!("list/{list}");
        if is_watched { self.session.watch(&key) } else { self.session.unwatch(&key) }
    }

    /// What keeps its watch of the list from being up to date.
    pub fn lag(&self, list: &Key) -> Option<String> {
        self.table.record.lock().lag(self.number, list)
    }

    /// Drops the connection, whatever is on its way.
    pub fn hang_up(&mut self) {
        if self.connection.take().is_some() {
            self.session.handle_disconnected(self.began.elapsed());
        }
    }

    /// Works until all tasks have been answered.
    pub async fn finish(&mut self) -> Result<()> {
        while !self.unanswered.is_empty() {
            self.step(Instant::now() + SOCKET_TIMEOUT).await?;
        }
        Ok(())
    }

    /// Sends what is due, and deals with the next message unless `deadline` comes first.
    pub async fn step(&mut self, deadline: Instant) -> Result<()> {
        self.act().await?;
        let wake_at = self.session.wake_at().map_or(deadline, |at| deadline.min(self.began + at));
        let Some((socket, line)) = &mut self.connection else {
            sleep_until(wake_at).await;
            return Ok(());
        };
        match tokio::time::timeout_at(wake_at, socket.next()).await {
            Ok(Some(Ok(Message::Binary(frame)))) => {
                let message = ENCODING.decode_server(&frame)?;
                match message {
                    ServerMessage::Pong if self.unanswered_pings > 0 => self.unanswered_pings -= 1,
                    _ => self.table.record.lock().heard(*line, &message)?,
                }
                self.session.handle_message(self.began.elapsed(), message);
            }
            Ok(None | Some(Err(_) | Ok(Message::Close(_)))) => self.hang_up(),
            Ok(Some(Ok(_))) | Err(_) => {}
        }
        self.act().await
    }

    async fn act(&mut self) -> Result<()> {
        while let Some(action) = self.session.poll(self.began.elapsed()) {
            match action {
                Action::Connect => self.connect().await?,
                Action::Disconnect => self.connection = None,
                Action::Send(message) => self.send(&message).await?,
                Action::Answer { .. } => drop(self.unanswered.pop_front()),
                Action::Changed { .. } | Action::Deliver(_) => {}
                Action::Opened | Action::Busy { .. } => {}
                Action::ConnectSpare { .. }
                | Action::SendSpare(_)
                | Action::DisconnectSpare
                | Action::Moved => {
                    unreachable!("this session follows no hints")
                }
                Action::Withdrawn { .. } => unreachable!("this session gives no task up"),
                Action::End(error) => bail!("session {} was lost: {error}", self.number),
            }
        }
        Ok(())
    }

    async fn connect(&mut self) -> Result<()> {
        let node = self.node.unwrap_or_else(|| rand::random_range(0..self.table.urls.len()));
        let line = Line { session: self.number, node, dialled_at: now() };
        let request = ClientRequestBuilder::new(self.table.urls[node].parse()?)
            .with_sub_protocol(ENCODING.subprotocol());
        if let Ok(Ok((socket, _))) =
            timeout(SOCKET_TIMEOUT, connect_async_with_config(request, None, true)).await
        {
            (self.connection, self.unanswered_pings) = (Some((socket, line)), 0);
            self.session.handle_connected(self.began.elapsed());
        } else {
            self.session.handle_disconnected(self.began.elapsed());
        }
        Ok(())
    }

    async fn send(&mut self, message: &ClientMessage) -> Result<()> {
        let (socket, line) = self.connection.as_mut().expect("a session sends only while it is connected");
        if let ClientMessage::Task(task) = message {
            self.table.record.lock().sending(*line, task.seq)?;
        } else if let ClientMessage::Watch { key } = message {
            self.table.record.lock().watching(*line, key);
        } else if let ClientMessage::Ping = message {
            self.unanswered_pings += 1;
        }
        let frame = Message::binary(ENCODING.encode_client(message)?);
        if !matches!(timeout(SOCKET_TIMEOUT, socket.send(frame)).await, Ok(Ok(()))) {
            self.hang_up();
        }
        Ok(())
    }
}
