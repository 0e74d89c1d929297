//! Keys and certificates that follow their files, so that they can be replaced without a restart.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use parking_lot::Mutex;
use tracing::{info, warn};

const LOOK_EVERY: Duration = Duration::from_secs(2);

/// What two files hold, if they are named.
pub type Texts<'a> = [Option<&'a str>; 2];

pub struct Renewed<T>(Arc<Mutex<Arc<T>>>);

impl<T: Send + Sync + 'static> Renewed<T> {
    /// `None` if no file is named. Files that are of no use are an error now, and later only a warning.
    pub fn start(
        paths: [Option<PathBuf>; 2],
        parse: impl Fn(Texts<'_>) -> anyhow::Result<T> + Send + 'static,
    ) -> anyhow::Result<Option<Renewed<T>>> {
        let names =
            Vec::from_iter(paths.iter().flatten().map(|path| path.display().to_string())).join(" and ");
        if names.is_empty() {
            return Ok(None);
        }
        let parse = move |texts: &Result<[Option<String>; 2], String>| {
            parse(texts.as_ref().map_err(|why| anyhow::anyhow!("{why}"))?.each_ref().map(Option::as_deref))
        };
        let mut seen = read(&paths);
        let first = parse(&seen).with_context(|| format!("cannot use {names}"))?;
        let current = Arc::new(Mutex::new(Arc::new(first)));
        let shared = current.clone();
        std::thread::Builder::new().name("renewer".into()).spawn(move || {
            while Arc::strong_count(&shared) > 1 {
                std::thread::sleep(LOOK_EVERY);
                if std::mem::replace(&mut seen, read(&paths)) == seen {
                    continue;
                }
                match parse(&seen) {
                    Ok(new) => {
                        *shared.lock() = Arc::new(new);
                        info!("took up the change to {names}");
                    }
                    Err(error) => warn!("ignoring the change to {names}: {error:#}"),
                }
            }
        })?;
        Ok(Some(Renewed(current)))
    }

    pub fn get(&self) -> Arc<T> {
        self.0.lock().clone()
    }
}

fn read(paths: &[Option<PathBuf>; 2]) -> Result<[Option<String>; 2], String> {
    let [first, second] = paths.each_ref().map(|path| {
        let text = |path: &PathBuf| {
            std::fs::read_to_string(path)
                .map_err(|error| format!("{} is not a readable text: {error}", path.display()))
        };
        path.as_ref().map(text).transpose()
    });
    Ok([first?, second?])
}
