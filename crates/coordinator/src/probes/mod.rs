//! Small questions, asked four times a second, that show what a coordinator can reach.
//!
//! Standbys ask them too. The answers go into the party's status, and `takeover` compares a standby's with those of
//! the coordinator in charge.

mod takeover;

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::future::{join_all, select_ok};
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};
use trefoil_node::meter::{Meter, PROBE_PERIOD};
use trefoil_node::traffic::{self, Traffic};
use trefoil_protocol::links::Neighbour;
use trefoil_protocol::schedule::WorkerId;
use trefoil_protocol::status::{Dependency, Probe, Probes, Standby};
use trefoil_store::catalog::{Catalog, Term};
use trefoil_store::{Scratch, StoreError, encode};
use trefoil_wire::{Channel, Endpoint, PARTIES, Party, Peak, Peer, Role, Service, rpc, stretched};

pub use self::takeover::Challenger;
use self::takeover::{Reach, Report};
use crate::ELECTION_TIMEOUT;
use crate::jobs::Jobs;

/// Short, since a ping that times out is what makes the next one dial the coordinator that has taken over.
const PING_TIMEOUT: Duration = Duration::from_secs(2);
const STORAGE_TIMEOUT: Duration = Duration::from_secs(5);
/// For how long a ping is remembered.
const RECENT: Duration = Duration::from_millis(1500);
/// A catalog that has taken no write for this long counts as down, even if it can be read.
const RENEWAL_TIMEOUT: Duration = Duration::from_secs(3);
/// Bound what a corrupt party can make this one remember, and probe.
const MAX_COORDINATORS: usize = 8;
const MAX_NAME_CHARS: usize = 64;
const MAX_WORKERS: usize = 4096;
/// A probe waits about so many times for a thread of this process.
const WAKEUPS_PER_PROBE: u32 = 4;
/// Where answers have lately been slow, a silence must be longer by so many times their delay to be worth a takeover.
const SLOW_SILENCE_FACTOR: u32 = 6;
const NO_ANSWER: &str = "no answer in time";

#[derive(Serialize, Deserialize)]
struct Ping {
    name: String,
    /// `None` for a standby.
    in_charge_for: Option<Duration>,
    /// Whether it has been elected, and does not listen yet.
    is_starting: bool,
    /// What it cannot reach.
    missing: BTreeSet<Dependency>,
}

#[derive(Serialize, Deserialize)]
struct Pong {
    name: String,
    /// Those of the party that answers.
    workers: Vec<WorkerId>,
    in_charge_for: Duration,
    /// Whether another coordinator of the asker's party has lately said that it took charge after the asker did.
    has_rival: bool,
}

/// The probes of one link, and why the last one that failed did.
#[derive(Default)]
struct Gauge {
    meter: Meter,
    slowest: Peak,
    last_error: Option<String>,
}

impl Gauge {
    fn probe(&self, now: Instant) -> Probe {
        match self.meter.is_dead(now) {
            true => Some(Err(self.last_error.clone().unwrap_or_else(|| NO_ANSWER.into()))),
            false => self.meter.median_delay().map(|delay| Ok(delay.as_secs_f64() * 1e3)),
        }
    }

    fn delay(&self, now: Instant) -> Option<Duration> {
        if self.meter.is_dead(now) { None } else { self.meter.mean_delay() }
    }
}

/// What is known of one party.
#[derive(Default)]
struct Contact {
    gauge: Gauge,
    /// The recent pings of its coordinators, by their names.
    pings: BTreeMap<String, (Instant, Ping)>,
    /// Since when it has answered our pings and sent none that arrived.
    one_way_since: Option<Instant>,
    workers: Vec<WorkerId>,
}

impl Contact {
    fn recent_pings(&self, now: Instant) -> impl Iterator<Item = &Ping> {
        self.pings.values().filter(move |(when, _)| now - *when < RECENT).map(|(_, ping)| ping)
    }

    fn is_one_way(&self, now: Instant) -> bool {
        self.one_way_since.is_some_and(|since| now - since > RECENT)
    }

    /// A party with no coordinator in charge cannot be asked, so its reason is told by the others.
    fn probe(&self, now: Instant) -> Probe {
        let lacks = |ping: &Ping| {
            let storage = ping.missing.iter().find(|missing| !matches!(missing, Dependency::Party(_)))?;
            Some(format!("its {} cannot reach {storage}", ping.name))
        };
        let starts = || {
            let name = &self.recent_pings(now).find(|ping| ping.is_starting)?.name;
            Some(format!("its {name} is starting, and still waits for its store, its catalog or its port"))
        };
        match (self.gauge.probe(now), self.recent_pings(now).find_map(lacks).or_else(starts)) {
            (Some(Err(_)), Some(why)) => Some(Err(why)),
            (Some(Ok(_)), _) if self.is_one_way(now) => Some(Err("it can be called, but cannot call".into())),
            (probe, _) => probe,
        }
    }
}

#[derive(Default)]
struct State {
    parties: [Contact; PARTIES],
    store: Gauge,
    catalog: Gauge,
    /// How late this process wakes up.
    own_lag: Peak,
    /// Set once this coordinator is in charge.
    term: Option<Arc<Term>>,
    took_charge: Option<Instant>,
    is_listening: bool,
    /// When another party last said that a rival is in charge here.
    rival_reported: Option<Instant>,
    /// The workers that the coordinator in charge has lost, and when a standby last reached one of them.
    lost_workers: (Vec<SocketAddr>, Option<Instant>),
}

/// One coordinator's probes.
pub struct Prober {
    endpoint: Endpoint,
    name: String,
    is_catalog_remote: bool,
    state: Mutex<State>,
}

impl Prober {
    pub fn new(endpoint: &Endpoint, name: &str, catalog: &str) -> Self {
        let is_catalog_remote = catalog.contains("://");
        Self { endpoint: endpoint.clone(), name: name.into(), is_catalog_remote, state: Mutex::default() }
    }

    /// Keeps asking, for ever.
    pub async fn run(&self, store: &Scratch, catalog: &dyn Catalog) {
        let links = join_all(self.other_parties().map(|party| self.ping_party(party)));
        let read_store = || async { store.probe().await.map_err(withheld) };
        let read_catalog = || async { catalog.get("probe").await.map(drop).map_err(withheld) };
        tokio::join!(
            links,
            self.repeat("the store", |state| &mut state.store, read_store),
            self.repeat("the catalog", |state| &mut state.catalog, read_catalog),
            self.look_for_lost_workers(),
        );
    }

    fn other_parties(&self) -> impl Iterator<Item = Party> {
        (0..PARTIES).filter(|&party| party != self.endpoint.party())
    }

    /// Sends a probe in each period, whether or not the earlier ones have been answered.
    async fn repeat<F>(&self, what: &str, gauge: impl Fn(&mut State) -> &mut Gauge, ask: impl Fn() -> F)
    where
        F: Future<Output = Result<(), String>>,
    {
        let (mut ticks, mut asked) = (tokio::time::interval(PROBE_PERIOD), FuturesUnordered::new());
        ticks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        let mut was_dead = false;
        loop {
            let ended: Option<Result<Duration, String>> = tokio::select! {
                biased;
                Some(ended) = asked.next() => Some(ended),
                due = ticks.tick() => {
                    self.state.lock().own_lag.note(due.elapsed().min(PROBE_PERIOD), Instant::now());
                    None
                }
            };
            let (mut state, now) = (self.state.lock(), Instant::now());
            let gauge = gauge(&mut state);
            match ended {
                Some(Ok(delay)) => {
                    gauge.meter.answered(delay);
                    gauge.slowest.note(delay.min(PING_TIMEOUT / 2), now);
                    gauge.last_error = None;
                }
                Some(Err(why)) => {
                    gauge.meter.lost();
                    gauge.last_error = Some(why);
                }
                None => {
                    gauge.meter.sent(now);
                    let answer = timeout(stretched(STORAGE_TIMEOUT), ask());
                    asked.push(async move {
                        answer.await.unwrap_or_else(|_| Err(NO_ANSWER.into())).map(|()| now.elapsed())
                    });
                }
            }
            let is_dead = gauge.meter.is_dead(now);
            match (std::mem::replace(&mut was_dead, is_dead), is_dead) {
                (false, true) => tracing::warn!(why = gauge.last_error, "{what} cannot be reached"),
                (true, false) => tracing::info!("{what} can be reached again"),
                _ => {}
            }
        }
    }

    fn in_charge_for(&self) -> Option<Duration> {
        self.state.lock().took_charge.map(|when| when.elapsed())
    }

    fn ping(&self) -> Ping {
        let probes = self.probes();
        let missing =
            probes.all().filter(|(_, probe)| matches!(probe, Some(Err(_)))).map(|(target, _)| target);
        let in_charge_for = self.in_charge_for();
        let is_starting = in_charge_for.is_some() && !self.state.lock().is_listening;
        Ping { name: self.name.clone(), in_charge_for, is_starting, missing: missing.collect() }
    }

    /// From now on, the other parties' pings should arrive.
    pub fn note_listening(&self) {
        self.state.lock().is_listening = true;
    }

    /// The other parties' standbys that have called lately.
    pub fn standbys(&self) -> Vec<Standby> {
        let (state, now) = (self.state.lock(), Instant::now());
        let of_party = |party: Party| {
            let pings = state.parties[party].recent_pings(now).filter(|ping| ping.in_charge_for.is_none());
            pings.map(move |ping| Standby { party, name: ping.name.clone(), missing: ping.missing.clone() })
        };
        self.other_parties().flat_map(of_party).collect()
    }

    async fn ping_party(&self, party: Party) {
        let client = rpc::Client::<Ping, Pong>::coordinator(&self.endpoint, party, Service::Ping);
        let ping = || async {
            let mut pong =
                client.call(&self.ping(), PING_TIMEOUT).await.map_err(|error| error.to_string())?;
            let (mut state, now) = (self.state.lock(), Instant::now());
            state.rival_reported = pong.has_rival.then_some(now).or(state.rival_reported);
            let listens = state.is_listening;
            let contact = &mut state.parties[party];
            pong.workers.truncate(MAX_WORKERS);
            contact.workers = pong.workers;
            contact.one_way_since = contact.one_way_since.or(listens.then_some(now));
            Ok(())
        };
        self.repeat(&format!("party {party}"), |state| &mut state.parties[party].gauge, ping).await;
    }

    /// Answers another coordinator's pings until it hangs up.
    pub async fn serve(&self, channel: Channel, jobs: &Jobs) {
        let party = channel.peer.party;
        let answer = |mut ping: Ping| {
            let (workers, now) = (jobs.worker_ids(), Instant::now());
            ping.name = ping.name.chars().take(MAX_NAME_CHARS).collect();
            ping.missing.retain(|missing| !matches!(missing, Dependency::Party(PARTIES..)));
            let in_charge_for = self.in_charge_for().unwrap_or_default();
            let contact = &mut self.state.lock().parties[party];
            contact.one_way_since = None;
            contact.pings.retain(|_, (when, _)| now - *when < RECENT);
            let has_rival = contact.pings.values().any(|(when, other)| {
                let ages = other.in_charge_for.zip(ping.in_charge_for);
                other.name != ping.name
                    && ages.is_some_and(|(its, own)| its.saturating_add(now - *when) < own)
            });
            if contact.pings.len() < MAX_COORDINATORS {
                contact.pings.insert(ping.name.clone(), (now, ping));
            }
            std::future::ready(Pong { name: self.name.clone(), workers, in_charge_for, has_rival })
        };
        rpc::serve(channel, answer).await;
    }

    /// What a status shows.
    pub fn probes(&self) -> Probes {
        let (state, now) = (self.state.lock(), Instant::now());
        let is_renewed =
            state.term.as_ref().is_none_or(|term| term.since_renewal() < stretched(RENEWAL_TIMEOUT));
        Probes {
            links: state.parties.each_ref().map(|contact| contact.probe(now)),
            store: state.store.probe(now),
            catalog: match state.catalog.probe(now) {
                Some(Ok(_)) if !is_renewed => {
                    Some(Err("it takes no writes; the coordinator's log says why".into()))
                }
                probe => probe,
            },
        }
    }

    fn reach(&self) -> Reach {
        let (state, now) = (self.state.lock(), Instant::now());
        // The one in charge is not to be deposed for being busy: its successor would be as busy.
        let in_charge = u32::from(state.took_charge.is_some());
        let excused = WAKEUPS_PER_PROBE * state.own_lag.at(now) * in_charge;
        let as_of = |gauge: &Gauge| now - SLOW_SILENCE_FACTOR * (excused + gauge.slowest.at(now) * in_charge);
        let delay = |gauge: &Gauge| gauge.delay(as_of(gauge)).map(|delay| delay.saturating_sub(excused));
        let link =
            |contact: &Contact| delay(&contact.gauge).filter(|_| !contact.is_one_way(as_of(&contact.gauge)));
        let catalog = if self.is_catalog_remote { delay(&state.catalog) } else { Some(Duration::ZERO) };
        Reach { parties: state.parties.each_ref().map(link), store: delay(&state.store), catalog }
    }

    /// A standby's probe of the workers that the coordinator in charge has lost. A handshake shows that one runs.
    async fn look_for_lost_workers(&self) {
        let worker = Peer { party: self.endpoint.party(), role: Role::Worker };
        loop {
            sleep(PROBE_PERIOD).await;
            let lost: Vec<String> =
                self.state.lock().lost_workers.0.iter().map(ToString::to_string).collect();
            let dials =
                lost.iter().map(|address| Box::pin(self.endpoint.connect(&worker, address, Service::Ping)));
            if !lost.is_empty() && timeout(RECENT, select_ok(dials)).await.is_ok_and(|dial| dial.is_ok()) {
                self.state.lock().lost_workers.1 = Some(Instant::now());
            }
        }
    }

    /// For the coordinator in charge: tells its standbys what it reaches, and its workers whom to probe. Returns
    /// when it has lost its catalog and another is in charge, since the catalog can then not tell it so.
    pub async fn lead(&self, term: &Arc<Term>, jobs: &Jobs, mut report: Report) {
        {
            let mut state = self.state.lock();
            (state.term, state.lost_workers) = (Some(term.clone()), Default::default());
            state.took_charge = Some(Instant::now());
        }
        let publish = async {
            let mut last_workers = std::mem::take(&mut report.lost_workers);
            let mut traffic = Traffic::default();
            loop {
                sleep(PROBE_PERIOD).await;
                let own = jobs.set_neighbours(self.neighbours(), matches!(self.probes().store, Some(Err(_))));
                last_workers = if own.is_empty() { last_workers } else { own.clone() };
                let has_lost_all = own.is_empty() && self.state.lock().is_listening;
                let is_busy = traffic.note(traffic::machine_bytes(), Instant::now());
                report.update(
                    if is_busy { self.reach().untimed() } else { self.reach() },
                    if has_lost_all { &last_workers } else { &[] },
                    self.endpoint.party(),
                );
                term.set_note(encode(&report));
            }
        };
        let await_successor = async {
            while term.since_renewal() < stretched(ELECTION_TIMEOUT) || !self.has_successor().await {
                sleep(PROBE_PERIOD).await;
            }
        };
        tokio::select! {
            () = publish => {}
            () = await_successor => {}
        }
    }

    /// The other parties' workers, each on its own party's word.
    fn neighbours(&self) -> Vec<Neighbour> {
        let state = self.state.lock();
        let workers = self.other_parties().flat_map(|party| {
            state.parties[party].workers.iter().map(move |&id| Neighbour { party, id, address: id.socket })
        });
        workers.collect()
    }

    /// A predecessor that has yet to stop does not count, or a short stall of the catalog would stop both.
    async fn has_successor(&self) -> bool {
        if self.state.lock().rival_reported.is_some_and(|when| when.elapsed() < RECENT) {
            return true;
        }
        let party = self.endpoint.party();
        let ask = async |address: &String| {
            let peer = Peer { party, role: Role::Coordinator };
            let client = rpc::Client::<Ping, Pong>::at(&self.endpoint, peer, address.clone(), Service::Ping);
            let pong = client.call(&self.ping(), PROBE_PERIOD).await;
            pong.is_ok_and(|pong| pong.name != self.name && Some(pong.in_charge_for) < self.in_charge_for())
        };
        join_all(self.endpoint.network().parties[party].coordinators.iter().map(ask)).await.contains(&true)
    }
}

/// Every client can read a status, and the error may name the party's inner hosts and paths.
pub fn withheld(error: StoreError) -> String {
    tracing::warn!(%error, "a probe has failed");
    "it fails, and the coordinator's log says why".into()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ledger::tests::cluster::{Cluster, SCHEMA};

    #[test]
    fn a_coordinator_is_starting_only_from_its_election_until_it_listens() {
        let cluster = Cluster::stopped(SCHEMA, trefoil_wire::Policy::Open);
        let endpoint = cluster.keys.coordinator(0, 0, &cluster.path(0, "")).unwrap().endpoint().unwrap();
        let prober = Prober::new(&endpoint, "a", "catalog");
        assert!(!prober.ping().is_starting);
        prober.state.lock().took_charge = Some(Instant::now());
        assert!(prober.ping().is_starting);
        prober.note_listening();
        assert!(!prober.ping().is_starting);
    }
}
