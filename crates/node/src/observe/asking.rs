//! One node's questions to another's admin port.

use std::net::SocketAddr;
use std::time::Duration;

use axum::Json;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use unzoned_cell::NodeId;
use unzoned_control::{ClusterId, Member, Profile};

use super::{Refusal, not_joined};
use crate::admin::Admin;
use crate::{AdminClient, AdminError};

const TIMEOUT: Duration = Duration::from_secs(5);

/// An answer that says whose it is. A dead node's address may have passed to a stranger.
#[derive(Serialize, Deserialize)]
pub struct Reply<T> {
    cluster: ClusterId,
    node: NodeId,
    answer: T,
}

pub fn reply<T>(admin: &Admin, answer: T) -> Result<Json<Reply<T>>, Refusal> {
    let (control, _) = admin.joined.get().ok_or_else(not_joined)?;
    Ok(Json(Reply { cluster: control.world(), node: control.id(), answer }))
}

/// Fails with a few words on why there is no answer.
pub async fn ask<T: DeserializeOwned>(
    client: &AdminClient,
    (cluster, member): (ClusterId, &Member),
    path: &str,
    query: &impl Serialize,
) -> Result<T, String> {
    let request = client.get(&address(&member.profile), path).query(query).timeout(TIMEOUT);
    let reply = async { Ok(client.send(request).await?.json::<Reply<T>>().await?) };
    match reply.await {
        Ok(reply) if (reply.cluster, reply.node) == (cluster, member.id) => Ok(reply.answer),
        Ok(_) => Err("another node has its admin address".into()),
        Err(AdminError::Down(_)) => Err("down".into()),
        Err(AdminError::Silent) => Err("not answering".into()),
        Err(other) => Err(format!("cannot be asked: {:.200}", other.to_string())),
    }
}

/// A node that listens everywhere, and was not told what to announce, is found where its peers find it.
pub fn address(profile: &Profile) -> String {
    match (profile.admin.parse::<SocketAddr>(), profile.peer.rsplit_once(':')) {
        (Ok(admin), Some((host, _))) if admin.ip().is_unspecified() => format!("{host}:{}", admin.port()),
        _ => profile.admin.clone(),
    }
}
