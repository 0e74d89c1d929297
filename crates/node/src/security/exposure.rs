//! Refuses settings that would leave a door open beyond this machine, unless they say that they are insecure.

use std::net::{IpAddr, SocketAddr};

use anyhow::ensure;
use reqwest::Url;
use serde::{Deserialize, Serialize};

use crate::NodeConfig;

const NODE_FILES: &str = "--cluster-ca-file, --node-cert-file and --node-key-file";

/// The values of `--insecure-ports`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, Serialize, Deserialize, strum::Display)]
#[serde(rename_all = "lowercase")]
#[strum(serialize_all = "lowercase")]
pub enum Port {
    Players,
    Admin,
    Peers,
    Etcd,
}

/// A door that stands open.
pub struct Opening {
    port: Port,
    pub risk: String,
    cure: String,
}

/// Returns the doors that are open with the operator's consent.
pub fn check(config: &NodeConfig) -> anyhow::Result<Vec<Opening>> {
    check_files(config)?;
    let openings = openings(config);
    let is_allowed = |port| config.insecure || config.insecure_ports.contains(&port);
    let refusals = openings.iter().filter(|it| !is_allowed(it.port)).map(|Opening { port, risk, cure }| {
        format!("{risk}. Pass {cure}, or, if something else protects it, --insecure-ports {port}")
    });
    let refusals = Vec::from_iter(refusals);
    ensure!(refusals.is_empty(), "{}", refusals.join(".\n"));
    Ok(openings)
}

fn check_files(config: &NodeConfig) -> anyhow::Result<()> {
    let node = [&config.cluster_ca_file, &config.node_cert_file, &config.node_key_file].map(Option::is_some);
    ensure!(node == [node[0]; 3], "TLS between nodes needs all of {NODE_FILES}. `certs --help` makes them");
    ensure!(
        config.etcd_cert_file.is_some() == config.etcd_key_file.is_some(),
        "pass both --etcd-cert-file and --etcd-key-file"
    );
    ensure!(
        config.admin_token_file.is_some() || config.metrics_token_file.is_none(),
        "--metrics-token-file protects nothing by itself: pass --admin-token-file too"
    );
    ensure!(
        config.admin_token_file.is_some() || config.read_token_file.is_none(),
        "--read-token-file protects nothing by itself: pass --admin-token-file too"
    );
    let has_etcd_files = config.etcd_ca_file.is_some() || config.etcd_cert_file.is_some();
    ensure!(
        !has_etcd_files || config.etcd.iter().all(|url| url.starts_with("https://")),
        "etcd's certificates would go unused: begin each address of --etcd with https://"
    );
    Ok(())
}

fn openings(config: &NodeConfig) -> Vec<Opening> {
    let mut openings = Vec::new();
    let mut listener = |port, address: SocketAddr, is_closed: bool, risk: &str, cure: &str| {
        if !is_closed && !address.ip().to_canonical().is_loopback() {
            let risk = format!("whoever is on the network of {address} can {risk}");
            openings.push(Opening { port, risk, cure: cure.into() });
        }
    };
    let has_certificate = config.node_cert_file.is_some();
    listener(
        Port::Players,
        config.listen,
        config.tls_cert_file.is_some(),
        "overhear players' tokens",
        "--tls-cert-file and --tls-key-file",
    );
    listener(
        Port::Admin,
        config.admin_listen,
        has_certificate && config.admin_token_file.is_some(),
        match config.admin_token_file {
            Some(_) => "overhear the admin token",
            None => "read every object and drain nodes",
        },
        &format!("--admin-token-file, {NODE_FILES}"),
    );
    listener(Port::Peers, config.peer_listen, has_certificate, "pose as a node", NODE_FILES);
    openings.extend(config.etcd.iter().find(|url| is_remote_and_plain(url)).map(|url| Opening {
        port: Port::Etcd,
        risk: format!("whoever is on the way to {url} can rewrite the cluster map"),
        cure: "an https:// address with --etcd-ca-file".into(),
    }));
    openings
}

fn is_remote_and_plain(text: &str) -> bool {
    let url = Url::parse(&if text.contains("://") { text.into() } else { format!("http://{text}") });
    // What is no address at all is refused elsewhere, with better advice.
    let Some(url) = url.ok().filter(|url| url.scheme() == "http") else { return false };
    let host = url.host_str().unwrap_or_default().trim_matches(['[', ']']);
    host != "localhost" && !host.parse().is_ok_and(|ip: IpAddr| ip.to_canonical().is_loopback())
}

#[cfg(test)]
mod tests {
    use clap::{Args, Command, FromArgMatches};

    use super::*;

    const CERTIFICATE: &str = "--cluster-ca-file a --node-cert-file b --node-key-file c";

    fn refusal(flags: &str) -> Option<String> {
        let command = NodeConfig::augment_args(Command::new("node")).no_binary_name(true);
        let config = NodeConfig::from_arg_matches(&command.get_matches_from(flags.split_whitespace()));
        check(&config.unwrap()).err().map(|error| error.to_string())
    }

    #[test]
    fn each_door_beyond_loopback_needs_its_lock_or_a_flag_that_says_insecure() {
        let admin = format!("{CERTIFICATE} --admin-token-file t");
        for (port, open, lock) in [
            ("players", "--listen 0.0.0.0:1", "--tls-cert-file a --tls-key-file b"),
            ("admin", "--admin-listen [::]:1", &admin),
            ("admin", "--admin-listen 10.0.0.1:1 --admin-token-file t", CERTIFICATE),
            ("admin", &format!("--admin-listen 10.0.0.1:1 {CERTIFICATE}"), "--admin-token-file t"),
            ("peers", "--peer-listen 10.0.0.1:1", CERTIFICATE),
        ] {
            assert!(refusal(open).unwrap().contains(&format!("--insecure-ports {port}")), "{open}");
            assert!(refusal(&format!("{open} --insecure-ports etcd")).is_some(), "{open}");
            for cure in [lock, "--insecure", &format!("--insecure-ports {port}")] {
                assert_eq!(refusal(&format!("{open} {cure}")), None);
            }
        }
    }

    #[test]
    fn only_an_etcd_on_this_machine_is_spoken_to_in_the_clear() {
        for url in ["127.0.0.1:1", "http://localhost:1", "http://[::1]:1", "https://etcd:1"] {
            assert_eq!(refusal(&format!("--etcd {url}")), None);
        }
        for url in ["etcd:1", "https://a:1,http://10.0.0.1:1", "http://localhost.example.com:1"] {
            assert!(refusal(&format!("--etcd {url}")).unwrap().contains("--insecure-ports etcd"), "{url}");
        }
    }

    #[test]
    fn half_a_lock_is_refused_even_on_loopback() {
        for flags in [
            "--node-cert-file a",
            "--metrics-token-file a",
            "--read-token-file a",
            "--etcd localhost:1 --etcd-ca-file a",
        ] {
            assert!(refusal(&format!("--insecure {flags}")).is_some(), "{flags}");
        }
    }
}
