//! Keeps a restore's [`Pin`] in the folder that it reads, from a thread of its own.

use std::cell::Cell;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread::JoinHandle;

use unzoned_backup::{Pin, Place};

use super::place::within;

pub struct Pinned {
    pub pin: Pin,
    /// Whether the pin outlasts the command, so that the restore can be run again.
    pub stays: Cell<bool>,
    renewer: Option<(Sender<bool>, JoinHandle<()>)>,
}

impl Pinned {
    pub fn new(place: &Place, mut pin: Pin) -> anyhow::Result<Pinned> {
        within(place, async |folder| pin.renew(&folder).await)?;
        let (place, mut renewed, (end, ended)) = (place.clone(), pin.clone(), mpsc::channel());
        let renewer = std::thread::Builder::new().name("pin".into()).spawn(move || {
            loop {
                match ended.recv_timeout(Pin::RENEW_EVERY) {
                    // The last pin outlasts many failures.
                    Err(RecvTimeoutError::Timeout) => _ = within(&place, async |it| renewed.renew(&it).await),
                    Ok(true) => return,
                    _ => break,
                }
            }
            _ = within(&place, async |folder| {
                renewed.release(&folder).await;
                Ok(())
            });
        })?;
        Ok(Pinned { pin, stays: false.into(), renewer: Some((end, renewer)) })
    }
}

impl Drop for Pinned {
    fn drop(&mut self) {
        if let Some((end, renewer)) = self.renewer.take() {
            _ = (end.send(self.stays.get()), renewer.join());
        }
    }
}
