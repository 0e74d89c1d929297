//! The nodes that are being recorded: finding them, also those that join meanwhile, and asking them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{anyhow, ensure};
use futures_util::future::join_all;
use reqwest::Method;
use unzoned_control::local::Addresses;
use unzoned_node::{AdminAccess, AdminClient, AdminError, Roster};
use unzoned_recording::{Ask, Recorder};

const PATH: &str = "record";
const TIMEOUT: Duration = Duration::from_secs(2);
const SEARCH_INTERVAL: Duration = Duration::from_millis(500);

/// A node's name, the time from asking it to its answer, and the batch.
type Pulled = (String, Range<Instant>, Result<Vec<u8>, AdminError>);

pub(super) struct Nodes {
    client: AdminClient,
    /// The addresses that the operator gave. They beat those that the nodes announce.
    given: Vec<String>,
    addresses: BTreeMap<String, String>,
    newcomers: Vec<String>,
    failing: BTreeSet<String>,
    searches: usize,
}

impl Nodes {
    pub async fn find(cluster: &str, access: &AdminAccess) -> anyhow::Result<Nodes> {
        let cluster = cluster.parse::<Addresses>()?;
        let (client, given) = (access.client(&cluster)?, cluster.admin);
        ensure!(!given.is_empty(), "`record` needs a node's admin address, like http://host:7002");
        let (addresses, newcomers, failing) = Default::default();
        let mut nodes = Nodes { client, given, addresses, newcomers, failing, searches: 0 };

        let rosters = join_all(nodes.given.iter().map(|address| nodes.roster(address))).await;
        let mut failure = None;
        for (address, roster) in nodes.given.clone().into_iter().zip(rosters) {
            match roster {
                Ok(roster) => nodes.learn(address, roster),
                Err(why) => failure = Some(anyhow!("no node can be recorded. At {address}: {why}")),
            }
        }
        failure.filter(|_| nodes.addresses.is_empty()).map_or(Ok(nodes), Err)
    }

    pub fn names(&self) -> impl Iterator<Item = &String> {
        self.addresses.keys()
    }

    pub fn take_newcomers(&mut self) -> Vec<String> {
        std::mem::take(&mut self.newcomers)
    }

    /// After a while, asks one node who else there is, and says when it asked. The nodes take turns.
    pub fn search(&mut self) -> impl Future<Output = Option<(Instant, String, Roster)>> + use<> {
        self.searches += 1;
        let answering = self.addresses.iter().filter(|(name, _)| !self.failing.contains(*name));
        let choices = Vec::from_iter(self.given.iter().chain(answering.map(|(_, address)| address)));
        let address = choices[self.searches % choices.len()].clone();
        let roster = self.roster(&address);
        async move {
            tokio::time::sleep(SEARCH_INTERVAL).await;
            Some((Instant::now(), address, roster.await.ok()?))
        }
    }

    pub fn learn(&mut self, address: String, Roster { name, nodes }: Roster) {
        let scheme = address.split_once("://").map_or("http", |(scheme, _)| scheme);
        let announced = nodes.into_iter().map(|(name, admin)| (name, format!("{scheme}://{admin}")));
        for (name, address) in announced.chain([(name, address.clone())]) {
            match self.addresses.get(&name) {
                Some(known) if self.given.contains(known) => continue,
                Some(_) => {}
                None => self.newcomers.push(name.clone()),
            }
            self.addresses.insert(name, address);
        }
    }

    pub fn pull(&self, name: &str, ask: Ask, delay: Duration) -> impl Future<Output = Pulled> + use<> {
        let request = self.request(Method::POST, &self.addresses[name]).json(&(name, ask));
        let (name, client) = (name.to_owned(), self.client.clone());
        async move {
            tokio::time::sleep(delay).await;
            let asked_at = Instant::now();
            let batch = async { Ok(client.send(request).await?.bytes().await?.into()) }.await;
            (name, asked_at..Instant::now(), batch)
        }
    }

    /// Tells the operator when a node stops answering, and when it starts again.
    pub fn note(&mut self, name: &str, failure: Option<&AdminError>) {
        match failure {
            Some(why) if self.failing.insert(name.into()) => {
                unzoned_node::remark!("{name} is not being heard, at {}: {why}", self.addresses[name]);
            }
            None if self.failing.remove(name) => unzoned_node::remark!("{name} is being heard again"),
            _ => {}
        }
    }

    /// A node that misses this stops by itself.
    pub async fn stop(&self, recorder: &mut Recorder) {
        let answering = self.addresses.iter().filter(|(name, _)| !self.failing.contains(*name));
        let stops = answering.map(|(name, at)| {
            self.client.send(self.request(Method::DELETE, at).json(&recorder.ask(0, name)))
        });
        join_all(stops).await;
    }

    fn roster(&self, address: &str) -> impl Future<Output = Result<Roster, AdminError>> + use<> {
        let (client, address) = (self.client.clone(), address.to_owned());
        async move { client.fetch(&address, PATH, TIMEOUT).await }
    }

    fn request(&self, method: Method, address: &str) -> reqwest::RequestBuilder {
        self.client.request(method, address, PATH).timeout(TIMEOUT)
    }
}
