//! The one client for admin ports: the command line's, the load generator's, and a node's for the others.

use std::path::{Path, PathBuf};
use std::time::Duration;

use reqwest::header::{AUTHORIZATION, HeaderMap, HeaderValue};
use reqwest::{Method, RequestBuilder, Response, StatusCode, redirect};
use serde::de::DeserializeOwned;
use tokio_rustls::rustls::RootCertStore;
use unzoned_control::local::{Addresses, SecretsFolder};

use super::files::read_key_file;
use super::verifiers::Members;
use super::{Certificate, Renewed, Texts, admin_port, cluster_host, guard, tls};
use crate::NodeConfig;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);

/// The flags of a command that calls admin ports. They are named as a node's, whose environment will do.
#[derive(Clone, Debug, Default, clap::Args)]
#[command(about = None, long_about = None)]
pub struct AdminAccess {
    /// Show admin ports the first token in this file [default: the one in the cluster's folder, if any]
    #[arg(long, env = "UNZONED_ADMIN_TOKEN_FILE", value_name = "FILE")]
    pub admin_token_file: Option<PathBuf>,
    /// The authorities to believe at https:// admin ports, as PEM [default: likewise]
    #[arg(long, env = "UNZONED_CLUSTER_CA_FILE", value_name = "FILE")]
    pub cluster_ca_file: Option<PathBuf>,
    /// The cluster that the nodes' certificates must be for [default: unzoned]
    #[arg(long, env = "UNZONED_CLUSTER_NAME", value_name = "NAME")]
    pub cluster_name: Option<String>,
}

impl AdminAccess {
    /// A client for the cluster at these addresses. What no flag gave comes from its folder, if it has one.
    pub fn client(&self, cluster: &Addresses) -> anyhow::Result<AdminClient> {
        let secrets = cluster.secrets.as_ref();
        let name_in_folder =
            || Some(std::fs::read_to_string(secrets?.cluster_name_file()).ok()?.trim().into());
        AdminClient::new(
            read_key_file,
            self.admin_token_file.clone().or(secrets.map(SecretsFolder::admin_token)),
            self.cluster_ca_file.clone().or(secrets.map(SecretsFolder::authorities)),
            self.cluster_name
                .clone()
                .or_else(name_in_folder)
                .unwrap_or_else(|| NodeConfig::default().cluster_name),
        )
    }
}

/// Clones are cheap, and share their connections. It follows changes to its files.
///
/// An address is a URL such as `https://host:7002`, or the `host:port` of the cluster map.
#[derive(Clone)]
pub struct AdminClient {
    http: Renewed<reqwest::Client>,
    scheme: &'static str,
}

#[derive(Debug, thiserror::Error)]
pub enum AdminError {
    #[error("it is down: {0}")]
    Down(String),
    #[error("it does not answer")]
    Silent,
    /// A token or a certificate, ours or the node's, will not do.
    #[error("{0}")]
    Refused(String),
    /// The route said no.
    #[error("{text} ({status})")]
    Failed { status: StatusCode, text: String },
    #[error("it is not a node's admin port: {0}")]
    Garbled(String),
}

impl AdminClient {
    /// For a cluster that needs no credentials.
    pub fn insecure() -> AdminClient {
        AdminAccess::default().client(&Addresses::default()).expect("there are no files to be wrong")
    }

    /// For calling the other nodes of this node's cluster.
    pub(crate) fn of_node(
        config: &NodeConfig,
        certificate: Option<Renewed<Certificate>>,
    ) -> anyhow::Result<AdminClient> {
        let (token, authorities) = (config.admin_token_file.clone(), config.cluster_ca_file.clone());
        AdminClient::new(
            Certificate::reader(config, certificate),
            token,
            authorities,
            config.cluster_name.clone(),
        )
    }

    fn new(
        text_of: impl Fn(&Path) -> anyhow::Result<String> + Send + 'static,
        token: Option<PathBuf>,
        ca: Option<PathBuf>,
        cluster_name: String,
    ) -> anyhow::Result<AdminClient> {
        let scheme = if ca.is_some() { "https" } else { "http" };
        let http = match Renewed::start_with(text_of, [token, ca], move |texts| http(texts, &cluster_name))? {
            Some(http) => http,
            None => Renewed::fixed(http([None; 2], "")?),
        };
        Ok(AdminClient { http, scheme })
    }

    /// A request with the credentials, for [`AdminClient::send`]. It has no time limit until it is given one.
    pub fn request(&self, method: Method, address: &str, path: &str) -> RequestBuilder {
        let scheme = if address.contains("://") { String::new() } else { format!("{}://", self.scheme) };
        self.http.get().request(method, format!("{scheme}{address}/{}", path.trim_start_matches('/')))
    }

    pub fn get(&self, address: &str, path: &str) -> RequestBuilder {
        self.request(Method::GET, address, path)
    }

    pub fn post(&self, address: &str, path: &str) -> RequestBuilder {
        self.request(Method::POST, address, path)
    }

    /// Any status but a success is an error, with the node's own words.
    pub async fn send(&self, request: RequestBuilder) -> Result<Response, AdminError> {
        unzoned_control::generation::check();
        let response = request.send().await?;
        let status = response.status();
        if status.is_success() {
            return Ok(response);
        }
        let text = format!("{:.2000}", response.text().await?.trim());
        Err(match status {
            StatusCode::UNAUTHORIZED | StatusCode::FORBIDDEN => AdminError::Refused(text),
            _ => AdminError::Failed { status, text },
        })
    }

    /// Gets a page of JSON.
    pub async fn fetch<T: DeserializeOwned>(
        &self,
        address: &str,
        path: &str,
        timeout: Duration,
    ) -> Result<T, AdminError> {
        Ok(self.send(self.get(address, path).timeout(timeout)).await?.json().await?)
    }
}

impl From<reqwest::Error> for AdminError {
    fn from(error: reqwest::Error) -> AdminError {
        let causes = std::iter::successors(Some(&error as &dyn std::error::Error), |cause| cause.source());
        let root = causes.last().map(ToString::to_string).unwrap_or_default();
        match tls::explain(&error) {
            Some(why) => AdminError::Refused(why),
            None if error.is_timeout() => AdminError::Silent,
            None if error.is_decode() || error.is_builder() => AdminError::Garbled(root),
            None => AdminError::Down(root),
        }
    }
}

fn http([token, authorities]: Texts<'_>, cluster_name: &str) -> anyhow::Result<reqwest::Client> {
    let mut headers = HeaderMap::new();
    if let Some(text) = token {
        let mut value = HeaderValue::try_from(format!("Bearer {}", guard::token_lines(text)?[0]))?;
        value.set_sensitive(true);
        headers.insert(AUTHORIZATION, value);
    }
    let tls = match authorities {
        Some(pem) => Members::new(tls::authorities(pem, "--cluster-ca-file")?, cluster_host(cluster_name)?)?
            .admin_client()?,
        None => tls::client(RootCertStore::empty())?.with_no_client_auth(),
    };
    let builder = reqwest::Client::builder().no_proxy().redirect(redirect::Policy::none());
    let builder = builder.connect_timeout(CONNECT_TIMEOUT).pool_idle_timeout(admin_port::IDLE_TIMEOUT / 2);
    Ok(builder.default_headers(headers).use_preconfigured_tls(tls).build()?)
}
