//! The ways in which joining or finding a cluster fails for good. Whatever may pass is retried instead.

use std::io;
use std::path::PathBuf;

use crate::ClusterId;

#[derive(Debug, thiserror::Error)]
pub enum ControlError {
    #[error("cannot use {path}: {cause}. Check the folder's permissions and free space")]
    File { path: PathBuf, cause: io::Error },

    #[error("{path} is damaged: {cause}. Put back a good copy, or start afresh in another folder")]
    Damaged { path: PathBuf, cause: serde_json::Error },

    #[error("{path} is missing from a folder that holds a world. Put it back, or give the cluster's --etcd")]
    NoMap { path: PathBuf },

    #[error(
        "the data folder {dir} belongs to another cluster ({ours}) than the one in etcd ({theirs}). \
         Keep the folder: it may be the last copy of its world. Point the node at its own cluster's etcd. \
         If this is that etcd, a second world was made in it: see \"When etcd has lost its data\" in docs/operate/recovery.md"
    )]
    OtherCluster { dir: PathBuf, ours: ClusterId, theirs: ClusterId },

    #[error(
        "{path} belongs to another cluster ({theirs}) than the data beside it ({ours}). Keep the folder, and move \
         only that file aside"
    )]
    OtherMap { path: PathBuf, ours: ClusterId, theirs: ClusterId },

    #[error("the data folder {dir} belongs to node {owner}. Start it under that name, or use another folder")]
    OtherNode { dir: PathBuf, owner: String },

    #[error(
        "the data folder {dir} belongs to a node that ran {how}. Start it that way, or use another folder"
    )]
    OtherBackend { dir: PathBuf, how: &'static str },

    #[error("a node named {name} is already running, at {peer}. Stop it, or give this node another name")]
    NameTaken { name: String, peer: String },

    #[error(
        "the cluster map now knows this node by another id than its data folder {dir} does. Start it again. If it \
         says the same, keep the folder, and see \"When etcd has lost its data\" in docs/operate/recovery.md"
    )]
    OtherId { dir: PathBuf },

    #[error(
        "etcd has gone back in time, and its map has since parted ways with the one in {dir}: {why}. Keep the \
         folder: it may be the last copy of a cell. See \"When etcd has lost its data\" in docs/operate/recovery.md"
    )]
    Forked { dir: PathBuf, why: String },

    #[error("this build cannot run {what}: {why}")]
    Incompatible { what: String, why: String },

    #[error("this node may not join the cluster: {0}")]
    Unwelcome(String),

    #[error(
        "the node in {dir} has been drained, and has left its cluster. To add it again, empty that folder"
    )]
    Drained { dir: PathBuf },

    #[error("the node in {dir} has a world already, so nothing was done")]
    HasWorld { dir: PathBuf },

    #[error(
        "no node in {dir} waits for `go-on-alone`, so nothing was changed. Run it only where `status` or the log asks for it"
    )]
    NotAlone { dir: PathBuf },

    #[error("{0:?} is not an etcd address. Write it like https://10.0.0.1:2379")]
    EtcdAddress(String),

    #[error(
        "an address of --etcd has a user's name in it. Put NAME:PASSWORD in a file, and pass --etcd-login-file"
    )]
    EtcdPassword,

    #[error(
        "{0:?} is neither a folder with a cluster.json nor a list of addresses. Give the folder of \
         `cluster up` or `dev`, or addresses like ws://host:7001/play,http://host:7002"
    )]
    NoCluster(String),

    #[error(
        "{0} has been moved or copied, and names another cluster's nodes: run `cluster up` or `dev` on it first"
    )]
    Copied(PathBuf),
}

/// Why an order to drain nodes was not taken.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum DrainError {
    #[error("the cluster has no node named {0:?}. `status` lists them")]
    NoSuchNode(String),

    #[error(
        "that would leave {left} live nodes with a share of the world, and each cell needs {replicas} replicas. \
         Nothing has changed. Add a node first"
    )]
    TooFew { left: usize, replicas: usize },

    #[error("the world has not opened yet. Try again when its nodes are ready")]
    NotOpen,

    #[error("this node is a whole cluster by itself, so there is nowhere for its world to go")]
    Alone,

    #[error("etcd did not answer in time, so the order may or may not have been taken. Give it again")]
    NoAnswer,
}
