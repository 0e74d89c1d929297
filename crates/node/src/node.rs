//! A node's life: claim a folder and ports, join the cluster, start the threads, and wait for the end.
//!
//! A node must survive a crash anyway, so it stops as if by one, and the way back is tested at every restart.
//! On SIGTERM it first hands over what it can: see [`leaving`].

use std::sync::atomic::AtomicUsize;
use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::Duration;

use anyhow::{Context, anyhow};
use tokio::net::TcpListener;
use tokio::signal::unix::{SignalKind, signal};
use tracing::{error, info, warn};
use unzoned_api::host::Logic;
use unzoned_api::outside::calls;
use unzoned_cell::GatewayId;
use unzoned_cell::disk::MapWrite;
use unzoned_control::{Backend, Control, ControlError, Owner, Policy, Profile, Settings, generation};
use unzoned_gateway::Gateway;
use unzoned_store::{Identity, OpenError, Store};

use crate::admin::{self, Admin};
use crate::board::Board;
use crate::folder::Contents;
use crate::logging::{self, LogFormat};
use crate::login::{Checker, Login};
use crate::observe::{self, Observer};
use crate::peers::copies::{CopyGuard, Location};
use crate::peers::{self, Arrivals, Caller, Links, Lock};
use crate::players::{self, Door, Greeters, Inside, Mailbox, OwnTokens, Shard};
use crate::process::{self, Fatal};
use crate::rollout::{self, Rollout};
use crate::router::Router;
use crate::runaway::{self, Bans, Deaths};
use crate::security::{self, AdminClient, AdminPort, Certificate};
use crate::threads::SpawnOwn;
use crate::{NodeConfig, environment, leaving, replicas, stalls};

/// Runs a node until SIGTERM or SIGINT, or until it cannot go on. It takes over the process's logging,
/// signals and panics, and leaves its threads running: call it once, from a plain `main`, and then exit.
pub fn run(config: NodeConfig, logic: Arc<dyn Logic>) -> anyhow::Result<()> {
    runaway::forgo_backtraces()?;
    config.validate()?;
    let strange = environment::check(std::env::vars_os().filter_map(|(name, _)| name.into_string().ok()))?;
    logging::start(&config.log, config.log_format)?;
    if !strange.is_empty() {
        warn!("these variables are no settings of a node, and are ignored: {}", strange.join(", "));
    }
    if !unzoned_api::host::salt_tables(rand::random()) {
        tracing::warn!(
            "players can slow this node with names that collide, since a cell or a gateway ran in this process \
             before the node started: give the node a process of its own"
        );
    }
    let log_format = config.log_format;
    let ending = live(config, logic);
    // The caller would print the reason as plain text.
    if runaway::any_parked() || log_format == LogFormat::Json && ending.is_err() {
        let code = ending.inspect_err(|error| error!("{error:#}")).is_err().into();
        logging::flush();
        runaway::exit_now(code);
    }
    logging::flush();
    ending.inspect_err(|_| process::exit_soon(1))
}

fn live(config: NodeConfig, logic: Arc<dyn Logic>) -> anyhow::Result<()> {
    config.budget().choose_page_size();
    watch_generation(&config)?;
    // Never closed: the folder is in use for as long as any thread lives.
    std::mem::forget(process::lock_folder(&config.data)?);

    let runtime = crate::threads::runtime()?;
    let ending = runtime.block_on(async {
        let (mut terminate, mut interrupt) =
            (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
        let (fatal, mut fatalities) = Fatal::channel();
        let (board, within) = (Arc::<Board>::default(), Duration::from_millis(config.stop_within_ms));
        let budget_bytes = config.budget().0;
        let stop = async {
            let renew = async {
                runaway::leaks::await_excess(budget_bytes).await;
                warn!("runaway handlers hold too much memory, so the node hands over its work and restarts");
                leaving::hand_over(&board, within).await;
            };
            tokio::select! {
                biased;
                _ = terminate.recv() => info!("stopping on SIGTERM"),
                () = renew => return Err(runaway::leaks::begin_afresh(&board)),
            }
            leaving::hand_over(&board, within).await;
            Ok(())
        };
        tokio::select! {
            biased;
            Some(error) = fatalities.recv() => return Err(error),
            ending = stop => return ending,
            _ = interrupt.recv() => info!("stopping on SIGINT"),
            ending = serve(config, logic, board.clone(), fatal) => return ending,
        }
        Ok(())
    });
    runtime.shutdown_background();
    ending
}

async fn serve(
    config: NodeConfig,
    logic: Arc<dyn Logic>,
    board: Arc<Board>,
    fatal: Fatal,
) -> anyhow::Result<()> {
    let files = process::raise_open_file_limit();
    let login = Arc::new(Login::new(&config)?);
    let play_port = process::listen(config.listen, "--listen")?;
    let admin_port = process::listen(config.admin_listen, "--admin-listen")?;
    let peer_port = process::listen(config.peer_listen, "--peer-listen")?;
    let profile = Profile {
        name: config.name.clone(),
        zone: config.zone.clone(),
        share: config.share(),
        // A node that is a whole cluster by itself can never have company.
        replicas: config.replicas.filter(|_| !config.etcd.is_empty()),
        peer: advertised(&config.peer_advertise, &peer_port)?,
        play: advertised(&config.advertise, &play_port)?,
        admin: advertised(&config.admin_advertise, &admin_port)?,
        build: rollout::this_build(&config, &*logic),
        copy: config.copy_name.clone(),
        ..Profile::default()
    };
    info!("node {} is starting, with its admin port at {}", profile.name, config.admin_url(&profile.admin));
    security::check_exposure(&config)?.iter().for_each(|opening| warn!("insecure: {}", opening.risk));
    if config.insecure && !config.listen.ip().is_loopback() {
        warn!("with --insecure, whoever can reach {} can log in as anybody", config.listen);
    }
    if let Some(delays) = config.simulated_delays() {
        warn!("this node is slow on purpose: {delays}. In production, remove the --simulate flags");
    }
    let takes_tokens = config.token_secret_file.is_some() || config.token_keys_file.is_some();
    if !config.insecure && !takes_tokens {
        warn!("nobody can log in: pass --token-secret-file or --token-keys-file");
    }
    let url = config.play_url(&profile.play);
    let certificate = Certificate::load(&config)?;
    let admin = Arc::new(Admin {
        name: config.name.clone(),
        board,
        joined: OnceLock::new(),
        shortfall: Default::default(),
        router: OnceLock::new(),
        client: AdminClient::of_node(&config, certificate.clone())?,
        build: profile.build.clone(),
        logic: logic.clone(),
        certificate: certificate.clone(),
        observer: Observer::new(&config)?,
        has_been_ready: false.into(),
        backups: Default::default(),
    });
    observe::keep_history(&admin);
    let guarded = AdminPort::new(&config, certificate.clone(), admin.board.clone())?;
    hand_over(admin_port, "admin", |port| guarded.serve(port, files.lobby, admin::routes(admin.clone())))?;

    crate::preserved::join_copies(&config)?;
    let contents = Contents::of(&config)?;
    // The map is saved before the store is opened, and clears up after itself.
    if contents.owner().is_some() && crate::space::room_bytes(&config.data) == Some(0) {
        Store::make_room(&config.store_dir());
    }
    let credentials = security::credentials::follow(&config, certificate.clone())?;
    let settings = Settings { credentials, ..control_settings(&config, profile.clone(), contents.owner()) };
    let earlier_maps = crate::loss::earlier_maps(&config);
    let control = Control::join(settings).await?;
    contents.set_aside_if_nameless()?;
    let cluster = control.map().cluster;
    let store = Arc::new(open_store(&config, &control, &admin, earlier_maps, fatal.clone()).await?);
    // Only now is it certain that the folder is this node's.
    unzoned_store::make_private(&config.data).context("cannot close the data folder to other users")?;
    admin.joined.get_or_init(|| (control.clone(), store.clone()));
    process::stop_on_panic();
    runaway::catch_deaths();

    let shards = config.gateways.map_or(config.cores().div_ceil(2), usize::from);
    // The last is for the node's own sessions, if it needs any.
    let mailboxes = 0..shards + usize::from(logic.services().is_some());
    let (gateways, mut polls) = mailboxes.map(|_| Mailbox::new()).collect::<Result<(Vec<_>, Vec<_>), _>>()?;
    let etcd = xxhash_rust::xxh3::xxh3_64(format!("{:?}", (&config.etcd, &config.cluster_name)).as_bytes());
    let caller = Caller {
        guard: Some(CopyGuard {
            ours: Location { peer: profile.peer.clone(), etcd },
            control: control.clone(),
            namesakes: Arc::default(),
        }),
        id: control.id(),
        build: profile.build.clone(),
        lock: Lock(certificate),
        maps: control.maps(),
    };
    let board = admin.board.clone();
    let links = Links::new(caller, process::reactor("peers-out")?, board.clone())?;
    links.births.read(&store);
    links.births.follow(&control.map())?;
    let router = Arc::new(Router { id: control.id(), links, gateways, replicas: Default::default(), board });
    admin.router.get_or_init(|| router.clone());
    let bans = Arc::new(Bans::new(cluster));
    runaway::leaks::inherit(&bans, &router.board);
    router.board.bans.get_or_init(|| bans.clone());
    let deaths = Arc::new(Deaths::open(&config.data, &profile.build.id, &bans)?);
    let rollout = Rollout::follow(&profile.build, &control);

    if let Some(services) = logic.services() {
        let id = GatewayId { node: control.id(), shard: shards as u16 };
        let layout = Arc::new(control.map().layout());
        let gateway = Gateway::new(id, Default::default(), layout, Box::new(OwnTokens), rand::random());
        let (inside, work) = Inside::new(calls::CALLER, gateway, polls.remove(shards), router.clone());
        spawn("inside".into(), &fatal, work)?;
        crate::outside::start(services, inside, router.board.clone())?;
    }
    let greeters = Greeters::new(shards.div_ceil(2))?;
    let (mut all, watched_bytes) = (Vec::new(), Arc::<AtomicUsize>::default());
    for (number, poll) in (0..).zip(polls) {
        let at = usize::from(number);
        let tokens = Checker::new(login.clone(), greeters.clone(), router.gateways[at].clone());
        all.push(Shard::new(
            number,
            gateway(&config, &control, &*logic, tokens, number, shards, watched_bytes.clone()),
            router.clone(),
            poll,
            config.gateway_buffer_bytes(shards),
            logic.patience().map(|patience| patience.drop_after),
        ));
    }
    players::workers::start(all, router.clone(), Duration::from_micros(config.gather_us), fatal.clone())?;
    let election_timeout = config.cell(1).election_timeout;
    let arrivals = Arrivals::new(router.clone(), config.one_way_delay())?;
    let receiver = peers::Receiver {
        router: router.clone(),
        arrivals,
        bans: bans.clone(),
        rollout: rollout.clone(),
        control: control.clone(),
    };
    let greeter = process::reactor("peers-greeter")?;
    hand_over(peer_port, "peers-in", |port| {
        peers::serve(port, files.lobby, receiver, greeter, election_timeout)
    })?;
    // Any further gateway is for the node's own sessions.
    let (gateways, board) = (router.gateways[..shards].to_vec(), router.board.clone());
    let door = Door {
        gateways,
        greeters,
        login,
        board,
        max_files: files.players,
        max_strangers: config.max_strangers,
    };
    hand_over(play_port, "door", |port| players::serve(port, door))?;
    let (board, watched) = (router.board.clone(), store.clone());
    spawn("stalls".into(), &fatal, move || stalls::watch(&board, &watched))?;
    let (watched, reviewed) = (admin.clone(), store.clone());
    spawn("losses".into(), &fatal, move || crate::loss::watch(&watched, &reviewed))?;
    let (watched, map) = (admin.clone(), control.clone());
    spawn("comparison".into(), &fatal, move || crate::comparison::watch(&watched, &map))?;
    let (data, board, watched) = (config.data.clone(), router.board.clone(), store.clone());
    spawn("space".into(), &fatal, move || crate::space::watch(&data, &board, &watched))?;
    let (board, watched) = (router.board.clone(), store.clone());
    spawn("homes".into(), &fatal, move || crate::homes::watch(&board, &watched))?;
    let data = config.data.clone();
    spawn("preserved".into(), &fatal, move || crate::preserved::watch(&data))?;
    let store_dir = config.store_dir();
    let shared = replicas::Shared {
        warm_room: unzoned_cell::Room::new(config.budget().warm_objects() as usize),
        config,
        control: control.clone(),
        logic,
        store,
        router,
        bans,
        deaths,
        rollout,
        fatal: fatal.clone(),
    };
    let supervised = control.clone();
    spawn("supervisor".into(), &fatal, move || replicas::supervise(shared, &supervised))?;

    tokio::spawn(async move {
        while admin.waiting_for().is_some() {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        admin.has_been_ready.store(true, std::sync::atomic::Ordering::Relaxed);
        crate::folder::note_ready(&store_dir);
        info!("node {} is ready: players connect to {url}", profile.name);
    });
    match control.expelled().await {
        drained if matches!(*drained, ControlError::Drained { .. }) => info!("{drained}"),
        error => return Err(anyhow!(error)),
    }
    Ok(())
}

/// Most machines have no such counter. One that is there, but may not be read, is worth a warning.
fn watch_generation(config: &NodeConfig) -> anyhow::Result<()> {
    if let Some(path) = &config.vmclock {
        return generation::watch(path).with_context(|| format!("cannot use --vmclock {}", path.display()));
    }
    match generation::watch(generation::DEVICE.as_ref()) {
        Err(error) if error.kind() != std::io::ErrorKind::NotFound => warn!(
            "cannot use {}, so this node would not notice if its machine were resumed from a snapshot: {error}",
            generation::DEVICE
        ),
        _ => {}
    }
    Ok(())
}

fn advertised(given: &Option<String>, port: &TcpListener) -> std::io::Result<String> {
    given.clone().map_or_else(|| Ok(port.local_addr()?.to_string()), Ok)
}

fn control_settings(config: &NodeConfig, profile: Profile, owner: Option<Owner>) -> Settings {
    let backend = if config.etcd.is_empty() {
        Backend::Embedded
    } else {
        Backend::Etcd { endpoints: config.etcd.clone(), prefix: format!("/{}/", config.cluster_name) }
    };
    let policy = Policy {
        restored: config.await_restore,
        founded_us: Some(crate::clock::now().wall_us),
        replace_after: Duration::from_millis(config.replace_after_ms),
        ..Policy::default()
    };
    Settings { profile, dir: config.data.clone(), owner, backend, policy, credentials: None }
}

/// On another thread, so that signals and etcd are seen to while a long log is read.
async fn open_store(
    config: &NodeConfig,
    control: &Control,
    admin: &Admin,
    earlier_maps: Vec<MapWrite>,
    fatal: Fatal,
) -> anyhow::Result<Store> {
    let map = control.map();
    let replicas = map.layout().cells_on(control.id()).count();
    let options =
        config.store(Identity { cluster: map.cluster.to_string(), node: config.name.clone() }, replicas);
    let is_only_copy = map.cells.values().any(|wish| unzoned_host::has_only_copy(wish, control.id()));
    let options = unzoned_store::Options { is_only_copy, earlier_maps, ..options };
    loop {
        let (options, fatal) = (options.clone(), fatal.clone());
        match tokio::task::spawn_blocking(|| Store::open(options, move |fault| fatal.raise(fault))).await? {
            Err(ref refusal @ OpenError::ShortLog { ref dir, ref shortfall }) => {
                error!("{refusal}");
                crate::loss::await_consent(admin, dir, shortfall).await?;
            }
            opened => return Ok(opened?),
        }
    }
}

fn gateway(
    config: &NodeConfig,
    control: &Control,
    logic: &dyn Logic,
    tokens: Checker,
    shard: u16,
    shards: usize,
    watched_bytes: Arc<AtomicUsize>,
) -> Gateway {
    let (cell, default) = (config.cell(1), unzoned_gateway::Config::default());
    let limits = unzoned_gateway::Config {
        max_connections: config.max_connections.div_ceil(shards),
        task_rate: config.task_rate(),
        keep_alive: cell.keep_alive(),
        answer_deadline: default.answer_deadline.max(cell.task_deadline + Duration::from_secs(3)),
        moves: default.moves.filter(|_| !config.no_player_moves),
        reaches: logic.reaches(),
        shards: shards as u16,
        watch_bytes: config.budget().watches() as usize,
        watched_bytes,
        ..default
    };
    let id = GatewayId { node: control.id(), shard };
    Gateway::new(id, limits, Arc::new(control.map().layout()), Box::new(tokens), rand::random())
}

/// Starts a thread whose failure stops the node.
fn spawn(
    name: String,
    fatal: &Fatal,
    work: impl FnOnce() -> anyhow::Result<()> + Send + 'static,
) -> anyhow::Result<()> {
    let fatal = fatal.clone();
    let thread = thread::Builder::new()
        .name(name)
        .spawn_own(move || work().unwrap_or_else(|error| fatal.raise(error)));
    thread.map(drop).context("cannot start a thread: raise this user's limit on processes")
}

/// Serves a port on a thread of its own.
fn hand_over<F>(port: TcpListener, name: &str, serve: impl FnOnce(TcpListener) -> F) -> std::io::Result<()>
where
    F: Future<Output = ()> + Send + 'static,
{
    let (port, reactor) = (port.into_std()?, process::reactor(name)?);
    let _entered = reactor.enter();
    reactor.spawn(serve(TcpListener::from_std(port)?));
    Ok(())
}
