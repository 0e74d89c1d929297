//! Keeps a node out of the map if the others could not talk to it, so that it is never given replicas.
//!
//! This catches mistakes. Attackers are kept out by the certificates that links and etcd ask for.

use serde::{Deserialize, Serialize};

use crate::versions::Unknown;
use crate::{ClusterMap, EtcdLogin, Profile};

/// What a node has from its files of certificates and secrets, as of now.
#[derive(Clone, Debug)]
pub struct Credentials {
    /// For talking to etcd.
    pub http: reqwest::Client,
    pub login: Option<EtcdLogin>,
    /// An error once the node's certificate has expired.
    pub trust: Result<Trust, String>,
}

/// Authorities, by the fingerprints of their keys. The default is a node without TLS.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Trust {
    /// The one that vouches for this node.
    pub signer: Option<String>,
    pub believes: Vec<String>,
    #[serde(flatten)]
    pub unknown: Unknown,
}

impl Trust {
    fn accepts(&self, other: &Trust) -> bool {
        other.signer.as_ref().map_or(self.signer.is_none(), |signer| self.believes.contains(signer))
    }

    fn is_mutual(&self, other: &Trust) -> bool {
        self.accepts(other) && other.accepts(self)
    }

    fn difference(&self, other: &Profile) -> String {
        let name = &other.name;
        match (&self.signer, &other.trust.signer) {
            (None, _) => format!(
                "node {name} has a certificate, and this node has none. Pass --cluster-ca-file, \
                 --node-cert-file and --node-key-file"
            ),
            (_, None) => format!(
                "this node has a certificate, and node {name} has none. To bring in TLS, stop all nodes first"
            ),
            (Some(ours), Some(theirs)) => format!(
                "this node's certificate is signed by the authority {ours}, and node {name}'s by {theirs}, and \
                 each must have the other's in its --cluster-ca-file. Is this another cluster's certificate?"
            ),
        }
    }
}

/// True if [`judge`] would let the node in whoever is alive, which saves finding that out.
pub(crate) fn is_like_all(map: &ClusterMap, node: &Profile) -> bool {
    let mut all = map.nodes.iter().map(|member| &member.profile);
    all.all(|other| node.build.agree(&other.build).is_ok() && node.trust.is_mutual(&other.trust))
}

/// Fails, with the reason, if `node` must not register in `map`. `alive` names the nodes that hold leases.
pub(crate) fn judge(map: &ClusterMap, node: &Profile, alive: &[String]) -> Result<(), String> {
    let members = || map.nodes.iter().map(|member| &member.profile);
    let others = Vec::from_iter(members().filter(|it| it.name != node.name && alive.contains(&it.name)));
    for other in &others {
        let why = |why| format!("this node and node {} cannot work together: {why}", other.name);
        node.build.agree(&other.build).map_err(why)?;
    }
    // With nobody running, a node may bring a change, if it still knows who vouched for the cluster before.
    let is_member = map.named(&node.name).is_some();
    let follows_on =
        |old: &Profile| node.trust.accepts(&old.trust) || is_member && old.trust.signer.is_none();
    let unlike = if others.is_empty() {
        members().next().filter(|_| map.is_founded() && !members().any(follows_on))
    } else {
        Some(others[0]).filter(|_| !others.iter().any(|other| node.trust.is_mutual(&other.trust)))
    };
    unlike.map_or(Ok(()), |other| Err(node.trust.difference(other)))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ClusterId, Health, Planner, Policy, Report, Span};

    /// Each letter of `believes` is an authority, and the first is the signer.
    fn node(name: &str, believes: &str) -> Profile {
        let believes = Vec::from_iter(believes.chars().map(String::from));
        let trust = Trust { signer: believes.first().cloned(), believes, ..Trust::default() };
        Profile { name: name.into(), trust, share: 1, ..Profile::default() }
    }

    fn founded(believes: &str) -> ClusterMap {
        let mut map = ClusterMap::new(ClusterId(1));
        let ids = ["n1", "n2", "n3"].map(|name| map.register(node(name, believes)));
        let health = Health::from(ids.map(|id| (id, Report::default())));
        Planner::new(Policy::default()).plan(Default::default(), &map, &health).unwrap()
    }

    #[test]
    fn authorities_change_only_by_steps_that_keep_the_nodes_in_touch() {
        let (running, stopped): (&[String], &[String]) = (&["n1".into(), "n2".into()], &[]);
        for (cluster, alive, name, believes, is_admitted) in [
            ("a", running, "new", "a", true),
            ("a", running, "n1", "ab", true),
            ("ab", running, "n1", "ba", true),
            ("a", running, "n1", "ba", false),
            ("a", running, "new", "b", false),
            ("a", running, "new", "", false),
            ("", running, "n1", "a", false),
            ("", stopped, "n1", "a", true),
            ("", stopped, "new", "a", false),
            ("a", stopped, "n1", "ba", true),
            ("a", stopped, "n1", "b", false),
            ("a", stopped, "n1", "", false),
        ] {
            let verdict = judge(&founded(cluster), &node(name, believes), alive);
            assert_eq!(
                verdict.is_ok(),
                is_admitted,
                "{cluster:?} {alive:?} {name} {believes:?}: {verdict:?}"
            );
        }
    }

    #[test]
    fn a_node_needs_a_wire_version_in_common_only_with_those_that_run() {
        let mut newer = node("n1", "");
        newer.build.wire = Span { oldest: 98, newest: 99 };
        assert!(judge(&founded(""), &newer, &["n3".into()]).unwrap_err().contains("98 to 99"));
        assert_eq!(judge(&founded(""), &newer, &["n1".into()]), Ok(()));
    }
}
