//! Keys and certificates that follow their files, so that they can be replaced without a restart.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use tokio::sync::watch;
use tracing::{info, warn};

use super::files::read_key_file;

const LOOK_EVERY: Duration = Duration::from_secs(2);

/// What some files hold, if they are named.
pub type Texts<'a, const N: usize = 2> = [Option<&'a str>; N];

pub struct Renewed<T>(watch::Receiver<Arc<T>>);

impl<T: Send + Sync + 'static> Renewed<T> {
    /// `None` if no file is named. Files that are of no use are an error now, and later only a warning.
    pub fn start<const N: usize>(
        paths: [Option<PathBuf>; N],
        parse: impl Fn(Texts<'_, N>) -> anyhow::Result<T> + Send + 'static,
    ) -> anyhow::Result<Option<Renewed<T>>> {
        let names =
            Vec::from_iter(paths.iter().flatten().map(|path| path.display().to_string())).join(" and ");
        if names.is_empty() {
            return Ok(None);
        }
        let parse = move |texts: &Result<Vec<Option<String>>, String>| {
            let texts = texts.as_ref().map_err(|why| anyhow::anyhow!("{why}"))?;
            parse(std::array::from_fn(|at| texts[at].as_deref()))
        };
        let mut in_use = read(&paths);
        let first = parse(&in_use).with_context(|| format!("cannot use {names}"))?;
        let (renew, current) = watch::channel(Arc::new(first));
        std::thread::Builder::new().name("renewer".into()).spawn(move || {
            let mut complaint = None;
            while !renew.is_closed() {
                std::thread::sleep(LOOK_EVERY);
                let texts = read(&paths);
                if texts == in_use {
                    continue;
                }
                // What is refused is tried again, since a certificate may be too new for this machine's clock.
                match parse(&texts).map_err(|error| format!("{error:#}")) {
                    Ok(new) => {
                        renew.send_replace(Arc::new(new));
                        (in_use, complaint) = (texts, None);
                        info!("took up the change to {names}");
                    }
                    Err(_) if complaint.as_ref() == Some(&texts) => {}
                    Err(why) => {
                        warn!("ignoring the change to {names}: {why}");
                        complaint = Some(texts);
                    }
                }
            }
        })?;
        Ok(Some(Renewed(current)))
    }

    /// What never changes.
    pub fn fixed(value: T) -> Renewed<T> {
        Renewed(watch::channel(Arc::new(value)).1)
    }

    pub fn get(&self) -> Arc<T> {
        self.0.borrow().clone()
    }

    /// Waits for a version that this handle has not returned from here before.
    pub async fn next(&mut self) -> Arc<T> {
        if self.0.changed().await.is_err() {
            std::future::pending::<()>().await;
        }
        self.0.borrow_and_update().clone()
    }
}

impl<T> Clone for Renewed<T> {
    fn clone(&self) -> Renewed<T> {
        Renewed(self.0.clone())
    }
}

fn read(paths: &[Option<PathBuf>]) -> Result<Vec<Option<String>>, String> {
    let text = |path: &PathBuf| read_key_file(path).map_err(|error| format!("{error:#}"));
    paths.iter().map(|path| path.as_ref().map(text).transpose()).collect()
}
