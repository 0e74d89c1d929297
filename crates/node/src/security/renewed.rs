//! Keys and certificates that follow their files, so that they can be replaced without a restart.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use tokio::sync::watch;
use tracing::{info, warn};

use super::files::read_key_file;
use crate::threads::SpawnOwn;

const LOOK_EVERY: Duration = Duration::from_secs(2);

/// What some files hold, if they are named.
pub type Texts<'a, const N: usize = 2> = [Option<&'a str>; N];

/// The same as they were read, with the reason for each that could not be.
type Files<const N: usize> = [Result<Option<String>, String>; N];

pub struct Renewed<T>(watch::Receiver<Arc<T>>);

impl<T: Send + Sync + 'static> Renewed<T> {
    /// `None` if no file is named. Files that are of no use are an error now, and later only a warning.
    pub fn start<const N: usize>(
        paths: [Option<PathBuf>; N],
        parse: impl Fn(Texts<'_, N>) -> anyhow::Result<T> + Send + 'static,
    ) -> anyhow::Result<Option<Renewed<T>>> {
        Renewed::start_with(read_key_file, paths, parse)
    }

    /// The same, with another way of getting at a file's text.
    pub fn start_with<const N: usize>(
        text_of: impl Fn(&Path) -> anyhow::Result<String> + Send + 'static,
        paths: [Option<PathBuf>; N],
        parse: impl Fn(Texts<'_, N>) -> anyhow::Result<T> + Send + 'static,
    ) -> anyhow::Result<Option<Renewed<T>>> {
        if paths.iter().all(Option::is_none) {
            return Ok(None);
        }
        let parse = move |files: &Files<N>| {
            let mut texts = [None; N];
            for (text, file) in texts.iter_mut().zip(files) {
                *text = file.as_ref().map_err(|why| anyhow::anyhow!("{why}"))?.as_deref();
            }
            parse(texts)
        };
        let mut in_use = read(&paths, &text_of);
        let first = parse(&in_use).with_context(|| format!("cannot use {}", names(&paths, |_| true)))?;
        let (renew, current) = watch::channel(Arc::new(first));
        std::thread::Builder::new().name("renewer".into()).spawn_own(move || {
            let mut complaint = None;
            while !renew.is_closed() {
                std::thread::sleep(LOOK_EVERY);
                let (found, mut refusal) = (read(&paths, &text_of), None);
                // What is refused is tried again, since a certificate may be too new for this machine's clock.
                for mixture in mixtures(&in_use, &found) {
                    match parse(&mixture) {
                        Ok(new) => {
                            renew.send_replace(Arc::new(new));
                            info!("took up the change to {}", names(&paths, |at| mixture[at] != in_use[at]));
                            in_use = mixture;
                            break;
                        }
                        Err(error) => _ = refusal.get_or_insert(error),
                    }
                }
                if let Some(why) = refusal.as_ref().filter(|_| complaint.as_ref() != Some(&found)) {
                    warn!("ignoring the change to {}: {why:#}", names(&paths, |at| found[at] != in_use[at]));
                }
                complaint = refusal.map(|_| found);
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

fn read<const N: usize>(
    paths: &[Option<PathBuf>; N],
    text_of: impl Fn(&Path) -> anyhow::Result<String>,
) -> Files<N> {
    let text = |path: &PathBuf| text_of(path).map_err(|error| format!("{error:#}"));
    paths.each_ref().map(|path| path.as_ref().map(text).transpose())
}

/// Each way of taking up some of the changes, with the most first. A bad file must not keep a replaced secret in use,
/// but a certificate and its key can only change together.
fn mixtures<const N: usize>(old: &Files<N>, new: &Files<N>) -> Vec<Files<N>> {
    let changed: u32 = (0..N).filter(|&at| old[at] != new[at]).map(|at| 1 << at).sum();
    let mut choices = Vec::from_iter((1..=changed).filter(|choice| choice & !changed == 0));
    choices.sort_by_key(|choice| choice.count_zeros());
    let mix = |choice: u32| {
        std::array::from_fn(|at| if choice >> at & 1 == 1 { &new[at] } else { &old[at] }.clone())
    };
    choices.into_iter().map(mix).collect()
}

fn names(paths: &[Option<PathBuf>], is_meant: impl Fn(usize) -> bool) -> String {
    let meant = paths.iter().enumerate().filter_map(|(at, path)| path.as_ref().filter(|_| is_meant(at)));
    Vec::from_iter(meant.map(|path| path.display().to_string())).join(" and ")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_good_change_to_one_file_is_taken_up_while_another_is_bad_or_missing() {
        let folder = tempfile::tempdir().unwrap();
        let [first, second, draft] = ["first", "second", "draft"].map(|name| folder.path().join(name));
        let save = |path: &PathBuf, text: &str| {
            std::fs::write(&draft, text).and_then(|()| std::fs::rename(&draft, path)).unwrap()
        };
        [&first, &second].into_iter().for_each(|path| save(path, "1"));
        let parse = |[a, b]: Texts<'_>| Ok((a.unwrap().parse::<u8>()?, b.unwrap().parse::<u8>()?));
        let mut numbers =
            Renewed::start([Some(first.clone()), Some(second.clone())], parse).unwrap().unwrap();
        let mut next = async || *tokio::time::timeout(30 * LOOK_EVERY, numbers.next()).await.unwrap();

        save(&second, "<html>");
        save(&first, "2");
        assert_eq!(next().await, (2, 1));
        std::fs::remove_file(&first).unwrap();
        save(&second, "3");
        assert_eq!(next().await, (2, 3));
    }
}
