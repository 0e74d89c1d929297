//! The threads for players' handshakes and tokens. There is one until a crowd comes.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::runtime::Handle;

use crate::process;

/// Once every thread has this many under way, another is started. With TLS that is a few milliseconds of work.
const FULL: usize = 16;

#[derive(Clone)]
pub struct Greeters {
    threads: Arc<Mutex<Vec<Handle>>>,
    most: usize,
}

impl Greeters {
    pub fn new(most: usize) -> std::io::Result<Greeters> {
        Ok(Greeters { threads: Arc::new(vec![process::reactor("greeter-0")?].into()), most })
    }

    /// If no further thread can be started, those that there are make do.
    pub fn spawn(&self, work: impl Future<Output = ()> + Send + 'static) {
        let (mut threads, load) = (self.threads.lock(), |it: &Handle| it.metrics().num_alive_tasks());
        if threads.len() < self.most && threads.iter().all(|it| load(it) >= FULL) {
            let another = process::reactor(&format!("greeter-{}", threads.len()));
            threads.extend(another);
        }
        threads.iter().min_by_key(|it| load(it)).expect("there is always one").spawn(work);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn greeters_are_added_only_as_they_fill_and_up_to_the_limit() {
        let greeters = Greeters::new(3).unwrap();
        let threads_after = [FULL, 1, 10 * FULL].map(|more| {
            (0..more).for_each(|_| greeters.spawn(std::future::pending()));
            greeters.threads.lock().len()
        });
        assert_eq!(threads_after, [1, 2, 3]);
    }
}
