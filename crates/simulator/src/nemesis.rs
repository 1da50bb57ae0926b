//! Breaks a simulated network while it is under load.
//!
//! As in the fault suite, one party's store is restored before another's is harmed, since nothing survives the loss of
//! both copies of a share. After harm that nobody has a reason to look for, no other party's store is touched.

use std::net::Ipv4Addr;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::Result;
use rand::RngExt;
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::{IndexedRandom, SliceRandom};
use trefoil_chaos::load::Load;
use trefoil_chaos::record::{Call, Outcome, Reply};
use trefoil_wire::{PARTIES, Party};

use crate::cluster::{CLIENTS, Cluster, Kind, Node};
use crate::servers::{Contents, Disk};
use crate::system::{self, Link};

/// One fault in so many lasts longer than the timeouts of connections and of waiting clients.
const LONG_ONE_IN: u32 = 5;
const LONG_MS: u64 = 25_000;
/// The longest wait for a write at which to strike.
const AMBUSH: Duration = Duration::from_secs(5);
const RETRY_PAUSE: Duration = Duration::from_millis(200);

enum Fault {
    Outage(Outage),
    Loss(Loss),
}

/// A fault that harms no data. Two of them can be in force at once.
#[derive(Clone, Copy, Debug)]
enum Outage {
    Kill(Victim),
    Pause(Victim),
    /// Its threads wait long for a processor.
    Slow(Victim),
    /// Its time of day is an hour ahead, or two days behind.
    Skew(Victim),
    Link(Impairment, Reach),
    /// The store or the catalog takes no writes.
    Full(Kind),
}

#[derive(Clone, Copy, Debug)]
enum Victim {
    One(Kind),
    Party,
    Everybody,
}

#[derive(Clone, Copy, Debug)]
enum Impairment {
    Dead,
    Delayed,
    Narrow,
    Lossy,
}

/// Which links a fault is on. Each is one direction.
#[derive(Clone, Copy, Debug)]
enum Reach {
    /// Between two nodes of these kinds, of any parties that talk to each other.
    Between(Kind, Kind),
    /// Between a node and everybody.
    Around(Kind),
    /// Between a party's coordinators and all members of its catalog.
    WholeCatalog,
    Parties,
    Clients,
}

/// A fault that loses data. The check knows these by their names.
#[derive(Clone, Copy, Debug)]
enum Loss {
    /// A party is killed, and comes back with these disks as they were some time ago.
    Old(&'static [Kind]),
    /// Likewise, with nothing on them.
    Empty(&'static [Kind]),
    /// Half of the objects in a running party's store are damaged.
    Rot,
    /// All objects in a running party's store are deleted.
    Vanish,
}

const KINDS: [Kind; 4] = [Kind::Coordinator, Kind::Worker, Kind::Store, Kind::Catalog];
const DISKS: [&[Kind]; 3] = [&[Kind::Catalog], &[Kind::Store], &[Kind::Catalog, Kind::Store]];
const REACHES: [Reach; 11] = [
    Reach::Between(Kind::Worker, Kind::Worker),
    Reach::Between(Kind::Worker, Kind::Coordinator),
    Reach::Between(Kind::Worker, Kind::Store),
    Reach::Between(Kind::Coordinator, Kind::Coordinator),
    Reach::Between(Kind::Coordinator, Kind::Store),
    Reach::Between(Kind::Coordinator, Kind::Catalog),
    Reach::Around(Kind::Coordinator),
    Reach::Around(Kind::Worker),
    Reach::WholeCatalog,
    Reach::Parties,
    Reach::Clients,
];

pub struct Nemesis<'a> {
    cluster: &'static Cluster,
    load: &'a Load,
    /// The longest that most faults last, and the longest rest after one.
    pace_ms: u64,
    random: Xoshiro256PlusPlus,
    /// Each party's store and catalog, as they were at one moment.
    backups: [[Contents; 2]; PARTIES],
    /// The party whose store may have damage that it does not know of.
    rotten: Option<Party>,
}

impl<'a> Nemesis<'a> {
    pub fn new(cluster: &'static Cluster, load: &'a Load, pace_ms: u64) -> Self {
        Self { cluster, load, pace_ms, random: load.random(0), backups: Default::default(), rotten: None }
    }

    /// Causes so many faults in turn, and stops early if the network does not come back from one.
    pub fn rage(&mut self, faults: usize) -> Result<()> {
        (0..PARTIES).for_each(|party| self.back_up(party));
        // Some bugs need several losses in a row, which an even mix would seldom give.
        let share_of_losses = self.draw(&[0.1, 0.1, 0.25, 0.9]);
        for _ in 0..faults {
            self.lie_in_wait();
            let is_back = if self.random.random_bool(share_of_losses) {
                self.lose_data()?
            } else {
                self.cause_outage()?
            };
            if !is_back {
                return Ok(());
            }
            self.rest();
        }
        self.kill_everybody()
    }

    /// Causes each kind of fault that the fault suite knows once, at its pace, with no wait for a commit between them.
    pub fn never_let_up(&mut self) -> Result<()> {
        let [worker, coordinator] = [Kind::Worker, Kind::Coordinator].map(Victim::One);
        // A simulated worker has no folder, so its second kill stands for the loss of one.
        let kills = [worker, worker, coordinator, Victim::Party, Victim::Everybody].map(Outage::Kill);
        let pauses = [worker, coordinator, Victim::Party].map(Outage::Pause);
        let losses = [DISKS.map(Loss::Old), DISKS.map(Loss::Empty)].into_iter().flatten();
        let mut deck = Vec::from_iter(kills.into_iter().chain(pauses).map(Fault::Outage));
        deck.extend(losses.chain([Loss::Rot, Loss::Vanish]).map(Fault::Loss));
        assert_eq!(deck.len(), trefoil_chaos::nemesis::KINDS);
        deck.shuffle(&mut self.random);

        (0..PARTIES).for_each(|party| self.back_up(party));
        for fault in deck {
            let is_back = match fault {
                Fault::Outage(outage) => {
                    let party = self.random.random_range(0..PARTIES);
                    self.inflict(format!("{outage:?}"), format!("party {party}"), false, |nemesis| {
                        nemesis.begin(outage, party);
                        nemesis.sleep_up_to(nemesis.pace_ms);
                    })?
                }
                Fault::Loss(loss) => self.lose(loss)?,
            };
            if !is_back {
                return Ok(());
            }
            self.rest();
        }
        self.kill_everybody()
    }

    fn rest(&mut self) {
        self.sleep_up_to(self.pace_ms);
        if let party @ ..PARTIES = self.random.random_range(0..2 * PARTIES) {
            self.back_up(party);
        }
    }

    /// What was acknowledged must be on the disks, and not only in some process.
    fn kill_everybody(&mut self) -> Result<()> {
        self.inflict("Kill(Everybody)".into(), String::new(), false, |nemesis| {
            nemesis.cluster.nodes.iter().for_each(Node::kill)
        })
        .map(drop)
    }

    /// Part of a rolling upgrade. A node is left out if its party has no other of its kind.
    pub fn drain(&mut self, count: usize) -> Result<()> {
        let shape = self.cluster.shape;
        let has_spare = |node: &&Node| match node.kind {
            Kind::Coordinator => shape.coordinators > 1,
            Kind::Worker => shape.workers > 1,
            Kind::Store | Kind::Catalog => false,
        };
        let mut nodes: Vec<_> = self.cluster.nodes.iter().filter(has_spare).collect();
        nodes.shuffle(&mut self.random);
        for node in nodes.into_iter().take(count) {
            self.sleep_up_to(self.pace_ms);
            self.inflict("Drain".into(), node.to_string(), false, |_| {
                assert!(node.drain(), "{node} never stopped")
            })?;
        }
        Ok(())
    }

    /// Half of the time, waits until a party has written a timeline or its snapshot log. A fault at a random moment
    /// would seldom meet a commit.
    fn lie_in_wait(&mut self) {
        let (party, began) = (self.random.random_range(0..PARTIES), Instant::now());
        let (kind, prefix) = match self.random.random_range(0..4) {
            0 => (Kind::Store, "timelines/"),
            1 => (Kind::Catalog, "log/"),
            _ => return,
        };
        let disk = self.disk(party, kind);
        let written = || {
            let contents = disk.lock();
            let values =
                contents.values.range(prefix.to_owned()..).take_while(|(key, _)| key.starts_with(prefix));
            values.map(|(_, value)| value.clone()).collect::<Vec<_>>()
        };
        let before = written();
        while written().iter().all(|value| before.contains(value)) && began.elapsed() < AMBUSH {
            sleep(Duration::from_millis(5));
        }
        self.sleep_up_to(4 * self.cluster.shape.delay.as_millis() as u64);
    }

    fn cause_outage(&mut self) -> Result<bool> {
        let count = if self.random.random_ratio(1, 3) { 2 } else { 1 };
        let outages: Vec<_> =
            (0..count).map(|_| (self.draw_outage(), self.random.random_range(0..PARTIES))).collect();
        let kinds: Vec<_> = outages.iter().map(|(outage, _)| format!("{outage:?}")).collect();
        let parties: Vec<_> = outages.iter().map(|(_, party)| format!("party {party}")).collect();
        let longest_ms = if self.random.random_ratio(1, LONG_ONE_IN) { LONG_MS } else { self.pace_ms };
        self.inflict(kinds.join(" and "), parties.join(" and "), false, |nemesis| {
            for (outage, party) in outages {
                nemesis.begin(outage, party);
                nemesis.sleep_up_to(longest_ms / count);
            }
        })
    }

    fn draw_outage(&mut self) -> Outage {
        let victim = match self.random.random_range(0..9) {
            0..3 => Victim::One(Kind::Coordinator),
            3..7 => Victim::One(self.draw(&KINDS)),
            7 => Victim::Party,
            _ => Victim::Everybody,
        };
        match self.random.random_range(0..16) {
            0..4 => Outage::Kill(victim),
            4..6 => Outage::Pause(victim),
            6 => Outage::Slow(victim),
            7 => Outage::Skew(victim),
            8 => Outage::Full(self.draw(&[Kind::Store, Kind::Catalog])),
            9..13 => Outage::Link(Impairment::Dead, self.draw(&REACHES)),
            _ => Outage::Link(
                self.draw(&[Impairment::Delayed, Impairment::Narrow, Impairment::Lossy]),
                self.draw(&REACHES),
            ),
        }
    }

    fn begin(&mut self, outage: Outage, party: Party) {
        let nodes = match outage {
            Outage::Link(impairment, reach) => return self.impair(impairment, reach, party),
            Outage::Full(kind) => return self.disk(party, kind).lock().is_full = true,
            Outage::Kill(victim) | Outage::Pause(victim) | Outage::Slow(victim) | Outage::Skew(victim) => {
                self.victims(victim, party)
            }
        };
        for node in nodes {
            tracing::info!("{outage:?}: {node}");
            match outage {
                Outage::Kill(_) => node.kill(),
                Outage::Pause(_) => node.with_process(|process| process.set_paused(true)),
                Outage::Slow(_) => {
                    node.with_process(|process| process.set_lag(Duration::from_millis(self.draw(&[20, 300]))))
                }
                _ => system::set_clock_error(node.host, self.draw(&[3600, -2 * 24 * 3600])),
            }
        }
    }

    fn victims(&mut self, victim: Victim, party: Party) -> Vec<&'static Node> {
        let nodes = self.cluster.nodes.iter();
        match victim {
            Victim::One(kind) => vec![
                self.draw(&nodes.filter(|node| (node.party, node.kind) == (party, kind)).collect::<Vec<_>>()),
            ],
            Victim::Party => nodes.filter(|node| node.party == party).collect(),
            Victim::Everybody => nodes.collect(),
        }
    }

    fn hosts(&self, is_wanted: impl Fn(&Node) -> bool) -> Vec<Ipv4Addr> {
        self.cluster.nodes.iter().filter(|node| is_wanted(node)).map(|node| node.host).collect()
    }

    fn impair(&mut self, impairment: Impairment, reach: Reach, party: Party) {
        let of_kind = |kind| self.hosts(|node| (node.party, node.kind) == (party, kind));
        let mut ends = match reach {
            Reach::Between(near, far) => {
                let near_host = self.victims(Victim::One(near), party)[0].host;
                let is_peer = |node: &Node| node.kind == far && (near == far || node.party == party);
                [
                    vec![near_host],
                    vec![self.draw(&self.hosts(|node| is_peer(node) && node.host != near_host))],
                ]
            }
            Reach::Around(kind) => [
                vec![self.victims(Victim::One(kind), party)[0].host],
                [self.hosts(|_| true), vec![CLIENTS]].concat(),
            ],
            Reach::WholeCatalog => [of_kind(Kind::Coordinator), of_kind(Kind::Catalog)],
            Reach::Parties => {
                [party, (party + 1) % PARTIES].map(|party| self.hosts(|node| node.party == party))
            }
            Reach::Clients => [of_kind(Kind::Coordinator), vec![CLIENTS]],
        };
        ends.shuffle(&mut self.random);
        tracing::info!("{impairment:?}: the links from {:?} to {:?}", ends[0], ends[1]);
        for (&from, &to) in ends[0].iter().flat_map(|from| ends[1].iter().map(move |to| (from, to))) {
            let sound = self.cluster.sound_link(from, to);
            let link = match impairment {
                Impairment::Dead => Link { loss: 1.0, ..sound },
                Impairment::Delayed => {
                    Link { delay: Duration::from_millis(self.random.random_range(100..1000)), ..sound }
                }
                Impairment::Narrow => Link { kbit_s: Some(self.draw(&[64, 1000])), ..sound },
                Impairment::Lossy => Link { loss: self.random.random_range(0.05..0.5), ..sound },
            };
            system::set_link(from, to, link);
        }
    }

    fn lose_data(&mut self) -> Result<bool> {
        let disks = self.draw(&DISKS);
        let loss = self.draw(&[
            Loss::Old(disks),
            Loss::Old(disks),
            Loss::Empty(disks),
            Loss::Empty(disks),
            Loss::Rot,
            Loss::Vanish,
        ]);
        self.lose(loss)
    }

    fn lose(&mut self, loss: Loss) -> Result<bool> {
        let harms_store = match loss {
            Loss::Old(disks) | Loss::Empty(disks) => disks.contains(&Kind::Store),
            Loss::Rot | Loss::Vanish => true,
        };
        let party = self.rotten.filter(|_| harms_store).unwrap_or(self.random.random_range(0..PARTIES));
        self.inflict(format!("{loss:?}"), format!("party {party}"), harms_store, |nemesis| {
            nemesis.harm(loss, party);
            nemesis.sleep_up_to(nemesis.pace_ms);
        })
    }

    fn harm(&mut self, loss: Loss, party: Party) {
        match loss {
            Loss::Old(_) | Loss::Empty(_) => {
                self.victims(Victim::Party, party).into_iter().for_each(Node::kill)
            }
            Loss::Rot | Loss::Vanish => self.rotten = Some(party),
        }
        match loss {
            Loss::Old(kinds) => {
                for &kind in kinds {
                    *self.disk(party, kind).lock() =
                        self.backups[party][usize::from(kind == Kind::Catalog)].clone();
                }
            }
            Loss::Empty(kinds) => kinds.iter().for_each(|&kind| self.disk(party, kind).lock().values.clear()),
            Loss::Vanish => self.disk(party, Kind::Store).lock().values.clear(),
            Loss::Rot => self.disk(party, Kind::Store).lock().values.retain(|_, object| {
                let (mut bytes, place) = (object.to_vec(), self.random.random_range(0..object.len().max(1)));
                match self.random.random_range(0..12) {
                    0 => return false,
                    1 => bytes.truncate(place),
                    2..6 if place < bytes.len() => bytes[place] ^= 0x10,
                    _ => {}
                }
                *object = bytes.into();
                true
            }),
        }
    }

    /// Does a fault, undoes it, notes it in the record, and says whether the network came back.
    fn inflict(
        &mut self,
        kind: String,
        victim: String,
        harms_store: bool,
        harm: impl FnOnce(&mut Self),
    ) -> Result<bool> {
        let load = self.load;
        tracing::info!("fault: {kind} at {victim}");
        let outcome = load.recorder.note(&Call::Fault(kind, victim), || {
            harm(self);
            tracing::info!("the fault is undone");
            self.cluster.repair();
            // A party lists batches only once it has fetched the objects that it lacked when it started.
            let is_back = succeeds_in_time(load, &Call::Status)?
                && (!harms_store || succeeds_in_time(load, &Call::List(1))?);
            Ok(if is_back { Outcome::Done(Reply::Nothing) } else { Outcome::Hung })
        })?;
        Ok(outcome != Outcome::Hung)
    }

    fn disk(&self, party: Party, kind: Kind) -> &'static Disk {
        let disks = &self.cluster.disks[party];
        if kind == Kind::Store { &disks.store } else { &disks.catalog }
    }

    fn back_up(&mut self, party: Party) {
        self.backups[party] = [Kind::Store, Kind::Catalog].map(|kind| self.disk(party, kind).lock().clone());
    }

    fn draw<T: Copy>(&mut self, choices: &[T]) -> T {
        *choices.choose(&mut self.random).expect("there is a choice")
    }

    fn sleep_up_to(&mut self, longest_ms: u64) {
        sleep(Duration::from_millis(self.random.random_range(0..=longest_ms)));
    }
}

pub fn succeeds_in_time(load: &Load, call: &Call) -> Result<bool> {
    let began = Instant::now();
    while began.elapsed() < load.timeout() {
        if matches!(load.call(call)?, Outcome::Done(_)) {
            return Ok(true);
        }
        sleep(RETRY_PAUSE);
    }
    Ok(false)
}
