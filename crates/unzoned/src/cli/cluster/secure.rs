//! `cluster up --secure`: a local cluster with every lock that a real one has.
//!
//! A cluster is a secured one if its folder has secrets. Tools that are given the folder find them there.

use std::path::Path;

use unzoned_control::local::{ClusterFile, SecretsFolder};

use super::commands::{SECURE_LAST_FLAG, is_last_flag, set_flag};
use crate::cli::certs::{self, Leaf};

const ETCD: &str = "etcd";
const DAYS: f64 = 3650.0;

/// Keeps the secrets of an earlier attempt.
pub(super) fn begin(dir: &Path, node_flags: &[String]) -> anyhow::Result<()> {
    if SecretsFolder::find(dir).is_some() {
        return Ok(());
    }
    let config = crate::cli::parse_node_flags(node_flags)?;
    certs::init(&SecretsFolder::of_cluster(dir).0, &config.cluster_name)
}

/// Gives each process of a secured cluster a certificate, if it has none yet, and the flags that use it.
pub(super) fn lock_up(file: &mut ClusterFile) -> anyhow::Result<()> {
    let Some(etcd) = &mut file.etcd else { return Ok(()) };
    let Some(secrets) = etcd.data.parent().and_then(SecretsFolder::find) else { return Ok(()) };
    let leaf = |name: &str| {
        let leaf = Leaf { dir: secrets.0.clone(), name: name.into(), hosts: Vec::new(), days: DAYS };
        Some(leaf).filter(|_| !secrets.certificate(name).exists())
    };
    let with_tls = |text: &mut String| *text = text.replace("http://", "https://");

    leaf(ETCD).map_or(Ok(()), |leaf| leaf.issue(None))?;
    etcd.command.iter_mut().chain([&mut etcd.url]).for_each(with_tls);
    for side in ["--", "--peer-"] {
        let authorities = ("trusted-ca-file", secrets.authorities());
        for (flag, path) in
            [authorities, ("cert-file", secrets.certificate(ETCD)), ("key-file", secrets.key(ETCD))]
        {
            set_flag(&mut etcd.command, &format!("{side}{flag}"), path.display());
        }
        let switch = format!("{side}client-cert-auth");
        if !etcd.command.contains(&switch) {
            etcd.command.push(switch);
        }
    }

    for node in &mut file.nodes {
        leaf(&node.name).map_or(Ok(()), |leaf| leaf.issue_for_node())?;
        with_tls(&mut node.admin);
        set_flag(&mut node.command, "--etcd", &etcd.url);
        for (flag, path) in [
            ("--cluster-ca-file", secrets.authorities()),
            ("--node-cert-file", secrets.certificate(&node.name)),
            ("--node-key-file", secrets.key(&node.name)),
            ("--tls-cert-file", secrets.certificate(&node.name)),
            ("--tls-key-file", secrets.key(&node.name)),
            ("--admin-token-file", secrets.admin_token()),
            ("--metrics-token-file", secrets.metrics_token()),
        ] {
            set_flag(&mut node.command, flag, path.display());
        }
        if let Some(last) = node.command.iter_mut().find(|word| is_last_flag(word)) {
            *last = format!("{SECURE_LAST_FLAG}{}", secrets.login_secret().display());
        }
    }
    Ok(())
}
