//! `certs`: makes a cluster's authority, certificates and tokens, for those who have nothing else to do it.

use std::fs::{self, DirBuilder, File};
use std::io::Write;
use std::net::IpAddr;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, bail, ensure};
use rcgen::ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};
use rcgen::{
    BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair, KeyUsagePurpose, PublicKeyData,
};
use unzoned_control::local::SecretsFolder;
use unzoned_node::{NodeConfig, cluster_host};
use x509_parser::pem::Pem;

const DAY: Duration = Duration::from_secs(24 * 3600);
const AUTHORITY_DAYS: f64 = 7300.0;
/// Another machine's clock may be behind this one's.
const BACKDATING: Duration = Duration::from_secs(3600);
const AUTHORITY: &str = "ca";
/// In every certificate, for tools on the same machine. etcd also calls itself there.
const LOOPBACK: [&str; 3] = ["localhost", "127.0.0.1", "::1"];

#[derive(clap::Subcommand)]
pub(super) enum Command {
    /// Make a new authority, an admin token, a token for metrics, and a secret for signing players' tokens
    Init {
        /// Where to put them. Keep ca.key off the nodes
        #[arg(long)]
        dir: PathBuf,
        /// As the nodes will have it
        #[arg(long, value_name = "NAME", default_value_t = NodeConfig::default().cluster_name)]
        cluster_name: String,
    },
    /// Make or renew a node's certificate. Several nodes may share one
    Node(Leaf),
    /// Make or renew a certificate for etcd, which will not pass for a node's
    Etcd(Leaf),
}

#[derive(clap::Args)]
pub(super) struct Leaf {
    /// The folder of `certs init`
    #[arg(long)]
    pub dir: PathBuf,
    /// The files will be NAME.pem and NAME.key. A key that is there already is kept
    pub name: String,
    /// A name or an IP address at which it is called. Nodes need none, but browsers, Prometheus and etcd do
    #[arg(long = "host", value_name = "HOST", value_delimiter = ',')]
    pub hosts: Vec<String>,
    /// How long it is good for
    #[arg(long, default_value_t = 365.0)]
    pub days: f64,
}

impl Command {
    pub fn run(self) -> anyhow::Result<()> {
        let (leaf, flags) = match self {
            Command::Init { dir, cluster_name } => {
                init(&dir, &cluster_name)?;
                let dir = dir.display();
                say!("Made an authority and tokens in {dir}. Next: `certs node --dir {dir} n1`");
                return Ok(());
            }
            Command::Node(leaf) => {
                leaf.issue_for_node()?;
                (leaf, ["--cluster-ca-file", "--node-cert-file", "--node-key-file"])
            }
            Command::Etcd(leaf) => {
                leaf.issue(None)?;
                (leaf, ["--client-cert-auth --trusted-ca-file", "--cert-file", "--key-file"])
            }
        };
        let folder = SecretsFolder(leaf.dir);
        let files = [folder.authorities(), folder.certificate(&leaf.name), folder.key(&leaf.name)];
        let flags = flags.iter().zip(files).map(|(flag, file)| format!("{flag} {}", file.display()));
        say!("Start {} with: {}", leaf.name, Vec::from_iter(flags).join(" "));
        Ok(())
    }
}

pub(super) fn init(dir: &Path, cluster_name: &str) -> anyhow::Result<()> {
    let folder = SecretsFolder(dir.into());
    cluster_host(cluster_name)?;
    ensure!(
        !exists(&folder.authorities())? && !exists(&folder.key(AUTHORITY))?,
        "{} holds an authority already, and a cluster may depend on it: choose another --dir",
        dir.display()
    );
    let made = DirBuilder::new().recursive(true).mode(0o700).create(dir);
    made.with_context(|| format!("cannot make {}: choose another --dir", dir.display()))?;
    for file in [folder.admin_token(), folder.metrics_token(), folder.login_secret()] {
        if !exists(&file)? {
            write(&file, &format!("{:032x}{:032x}\n", rand::random::<u128>(), rand::random::<u128>()))?;
        }
    }
    write(&SecretsFolder(dir.into()).cluster_name_file(), &format!("{cluster_name}\n"))?;
    let key = new_key()?;
    let mut params =
        params(&format!("{cluster_name} authority {:08x}", rand::random::<u32>()), AUTHORITY_DAYS);
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
    write(&folder.key(AUTHORITY), &key.serialize_pem())?;
    write(&folder.authorities(), &params.self_signed(&key)?.pem())
}

impl Leaf {
    pub fn issue_for_node(&self) -> anyhow::Result<()> {
        let cluster_name = read(&SecretsFolder(self.dir.clone()).cluster_name_file())?;
        self.issue(Some(&cluster_host(cluster_name.trim())?.to_str()))
    }

    /// Without the cluster's host, it is no node's.
    pub fn issue(&self, cluster_host: Option<&str>) -> anyhow::Result<()> {
        let (folder, name) = (SecretsFolder(self.dir.clone()), &self.name);
        let is_plain = name.chars().all(|c| c.is_ascii_alphanumeric() || "-_.".contains(c));
        ensure!(
            is_plain && !name.is_empty() && !name.eq_ignore_ascii_case(AUTHORITY),
            "the name {name:?} will not do: use letters, digits, dots and dashes, and not `{AUTHORITY}`"
        );
        ensure!(
            self.days > 0.0 && self.days <= AUTHORITY_DAYS,
            "--days must be over 0, and at most {AUTHORITY_DAYS}"
        );
        let is_host = |host: &&String| host.chars().all(|c| c.is_ascii_alphanumeric() || "-_.*".contains(c));
        if let Some(bad) = self.hosts.iter().find(|it| !is_host(it) && it.parse::<IpAddr>().is_err()) {
            bail!("--host {bad:?} will not do: give a name or an IP address, without a port");
        }
        let key_in = |path: &Path| {
            KeyPair::from_pem(&read(path)?).with_context(|| format!("{} is not a key", path.display()))
        };
        let issuer = issuer(&read(&folder.authorities())?, key_in(&folder.key(AUTHORITY))?)?;
        // So a renewal replaces one file, and a node never sees half of it.
        if !exists(&folder.key(name))? {
            write(&folder.key(name), &new_key()?.serialize_pem())?;
        }
        let hosts = cluster_host.into_iter().chain(self.hosts.iter().map(String::as_str)).chain(LOOPBACK);
        let mut params = params(name, self.days);
        params.subject_alt_names =
            CertificateParams::new(Vec::from_iter(hosts.map(String::from)))?.subject_alt_names;
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages = vec![ServerAuth, ClientAuth];
        params.use_authority_key_identifier_extension = true;
        write(&folder.certificate(name), &params.signed_by(&key_in(&folder.key(name))?, &issuer)?.pem())
    }
}

/// While one authority replaces another, the file holds both.
fn issuer(authorities: &str, key: KeyPair) -> anyhow::Result<Issuer<'static, KeyPair>> {
    let is_ours =
        |pem: &Pem| pem.parse_x509().is_ok_and(|it| it.public_key().raw == key.subject_public_key_info());
    let ours = Pem::iter_from_buffer(authorities.as_bytes()).map_while(Result::ok).find(is_ours);
    let ours = ours.context("ca.key is not the key of any certificate in ca.pem")?;
    Ok(Issuer::from_ca_cert_der(&ours.contents.into(), key)?)
}

fn params(common_name: &str, days: f64) -> CertificateParams {
    let (mut params, now) = (CertificateParams::default(), SystemTime::now());
    params.distinguished_name.push(DnType::CommonName, common_name);
    (params.not_before, params.not_after) = ((now - BACKDATING).into(), (now + DAY.mul_f64(days)).into());
    // The default follows from the key, and a browser refuses a second certificate with the same number.
    params.serial_number = Some(rand::random::<u64>().into());
    params
}

fn read(path: &Path) -> anyhow::Result<String> {
    unzoned_node::read_key_file(path).context("give the --dir of `certs init`")
}

/// In one step, and for the owner's eyes only.
fn write(path: &Path, text: &str) -> anyhow::Result<()> {
    let draft = path.with_added_extension("new");
    let file = File::options().write(true).create(true).truncate(true).mode(0o600).open(&draft);
    let written = file.and_then(|mut file| file.write_all(text.as_bytes()).and_then(|()| file.sync_all()));
    written.and_then(|()| fs::rename(draft, path)).with_context(|| format!("cannot write {}", path.display()))
}

fn exists(path: &Path) -> anyhow::Result<bool> {
    path.try_exists().with_context(|| format!("cannot look for {}", path.display()))
}

/// P-256 is as strong as the exchange of keys. With the library's default, P-384, a handshake takes milliseconds at each end.
fn new_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}
