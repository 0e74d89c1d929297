//! When a node may drop fields.

use super::server::Server;
use super::{proxy, settings, store_a_world, until};
use crate::Control;

#[tokio::test]
async fn a_node_whose_watch_is_silent_has_stopped_dropping_fields_before_another_build_starts() {
    let (server, dirs) = (Server::start(1).await, [(); 3].map(|()| tempfile::tempdir().unwrap()));
    store_a_world(&server, 3).await;
    let join = async |number: u16, url: &str, build: &str| {
        let mut settings = settings(&dirs[usize::from(number) - 1], url, number);
        (settings.profile.build.id, settings.profile.build.drops_fields) = (build.into(), build == "older");
        Control::join(settings).await.unwrap()
    };
    let _planner = join(1, server.url(), "older").await;
    let second = join(2, server.url(), "older").await;
    let unwatching = join(3, &proxy::ignoring("watch", server.url()).await, "older").await;
    until("it to drop fields", async || unwatching.may_drop_fields()).await;

    drop(second);
    let _newer = join(2, server.url(), "newer").await;
    assert!(!unwatching.may_drop_fields(), "it would drop what the newer build stores");
}
