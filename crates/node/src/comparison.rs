//! Lets a cell go on after `accept-loss`, if no other cell has acted on what it has lost. Its leader's node sees to that.

use std::sync::Arc;
use std::thread;
use std::time::Duration;

use tracing::{error, info, warn};
use unzoned_backup::{Verdict, release_accepted_losses};
use unzoned_control::Control;

use crate::Remote;
use crate::admin::Admin;

const INTERVAL: Duration = Duration::from_millis(500);
/// How long one attempt waits for a cell that has no leader.
const PATIENCE: Duration = Duration::from_secs(10);

pub(crate) fn watch(admin: &Admin, control: &Control) -> ! {
    let (mut torn, mut last_excuse) = (Vec::new(), String::new());
    loop {
        thread::sleep(INTERVAL);
        let held = {
            let replicas = admin.board.replicas.lock();
            Vec::from_iter(replicas.values().filter(|it| it.awaits_comparison).map(|it| (it.cell, it.term)))
        };
        if held.is_empty() || held == torn {
            continue;
        }
        match compare(admin, control).map_err(|error| format!("{error:#}")) {
            Ok(Verdict::InPlace(_)) => info!("no cell has acted on the writes that were given up"),
            Ok(Verdict::Torn(tears)) => {
                error!(
                    "THIS WORLD CANNOT GO ON without the writes that were given up: {}. Keep players away. \
                     `recover --accept-data-loss` lists all that is missing, and says what to do",
                    tears[0]
                );
                torn = held;
            }
            Err(excuse) if excuse == last_excuse => {}
            Err(excuse) => {
                warn!("the cells that have lost writes cannot be compared with the others yet: {excuse}");
                last_excuse = excuse;
            }
        }
    }
}

fn compare(admin: &Admin, control: &Control) -> anyhow::Result<Verdict> {
    let runtime = Arc::new(crate::threads::runtime()?);
    let remote = Remote::by_own_map(admin.client.clone(), runtime, control.clone());
    remote.run(release_accepted_losses(&remote, PATIENCE))
}
