//! Three real parties, with a relay before every listener. The nodes are as shipped, and do not know of it.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::net::TcpListener;
use tokio::task::JoinSet;
use trefoil_protocol::status::Status;
use trefoil_protocol::work::WorkerEvent;
use trefoil_wire::mesh::Tag;
use trefoil_wire::tap::{Frame, Path, Relay};
use trefoil_wire::{Endpoint, PARTIES, Party, Peer, Policy, Profile, Role, WireError};

use super::message::{Message, Reader};
use crate::ledger::tests::cluster::Cluster;

type Connections = Arc<Mutex<JoinSet<Result<(), WireError>>>>;
type Watcher = Box<dyn FnMut(Message) + Send>;

pub struct Tapped {
    pub cluster: Cluster,
    pub researcher: Profile,
    wiring: Arc<Wiring>,
}

#[derive(Default)]
struct Wiring {
    endpoints: Mutex<HashMap<Peer, Endpoint>>,
    relays: Mutex<JoinSet<()>>,
    /// Control connections, then those for gates.
    connections: [Connections; 2],
    /// Where the relay for a worker's gates listens, by where the worker does.
    fronts: Mutex<HashMap<SocketAddr, SocketAddr>>,
    /// The first message of each attempt to each party, since the watcher was set.
    firsts: Mutex<HashMap<(Tag, Party), Message>>,
    reader: Mutex<Reader>,
    watcher: Mutex<Option<Watcher>>,
}

impl Tapped {
    /// Starts a network, and waits until it is ready.
    pub async fn start(ddl: &str, policy: Policy) -> Self {
        Self::start_with(ddl, policy, |_| {}).await
    }

    /// For runs that are compared. A query that has room for checkpoints turns to them after ten seconds, and so its
    /// orders would depend on how busy the machine is. Merges write theirs in any case.
    pub async fn start_untimed(ddl: &str, policy: Policy) -> Self {
        Self::start_with(ddl, policy, |cluster| cluster.retention.checkpoints_mib = Some(0)).await
    }

    /// The other way to be rid of that: with no memory for outputs, a query writes checkpoints from its first task on.
    pub async fn start_checkpointing(ddl: &str, policy: Policy) -> Self {
        Self::start_with(ddl, policy, |cluster| cluster.memory_mib = 0).await
    }

    async fn start_with(ddl: &str, policy: Policy, configure: fn(&mut Cluster)) -> Self {
        loop {
            let mut cluster = Cluster::stopped(ddl, policy.clone());
            configure(&mut cluster);
            // Among dozens of networks, one may find that another has taken its port.
            let tapped = Self::wire_up(cluster);
            if tokio::time::timeout(Duration::from_secs(30), tapped.ready()).await.is_ok() {
                return tapped;
            }
        }
    }

    fn wire_up(mut cluster: Cluster) -> Self {
        let (wiring, mut researcher) =
            (Arc::new(Wiring::default()), cluster.keys.profile(Role::Researcher("ada".into())).unwrap());
        for party in 0..PARTIES {
            let addresses = &mut cluster.network.parties[party].coordinators;
            let node = Peer { party, role: Role::Coordinator };
            *addresses = vec![wiring.relay(node, addresses[0].parse().unwrap()).to_string()];
            let dir = cluster.path(party, "");
            let nodes = [
                (Role::Coordinator, cluster.keys.coordinator(party, 0, &dir).unwrap()),
                (Role::Worker, cluster.keys.worker(party, 1, 1, &dir).unwrap()),
            ];
            for (role, config) in nodes {
                let endpoint = Endpoint::node(&config.network, &config.credential, config.shaping).unwrap();
                wiring.endpoints.lock().insert(Peer { party, role }, endpoint);
            }
        }
        for profile in cluster.hospitals.values_mut().chain([&mut researcher]) {
            profile.network = cluster.network.clone();
            let endpoint = Endpoint::client(profile).unwrap();
            let seen_by = |party| (Peer { party, role: profile.role.clone() }, endpoint.clone());
            wiring.endpoints.lock().extend((0..PARTIES).map(seen_by));
        }
        (0..PARTIES).for_each(|party| cluster.start_party(party));
        Self { cluster, researcher, wiring }
    }

    /// Returns when all three parties are ready, and have no query left.
    pub async fn ready(&self) {
        let endpoint = Endpoint::client(&self.researcher).unwrap();
        for party in 0..PARTIES {
            let status = || Status::ask(&endpoint, party, Duration::from_secs(5));
            while !status().await.is_ok_and(|status| status.ready && status.queries == 0) {
                tokio::time::sleep(Duration::from_millis(25)).await;
            }
        }
    }

    /// From now on `watcher` gets every message, and only those that it passes on arrive.
    pub fn watch(&self, watcher: impl FnMut(Message) + Send + 'static) {
        self.wiring.firsts.lock().clear();
        *self.wiring.watcher.lock() = Some(Box::new(watcher));
    }

    /// A way to end all waiting: it cuts every connection to a coordinator, and breaks off every attempt.
    pub fn cutter(&self) -> impl Fn() + use<> {
        let wiring = self.wiring.clone();
        move || {
            wiring.connections[0].lock().abort_all();
            // A line breaks when a message comes twice.
            let firsts = std::mem::take(&mut *wiring.firsts.lock());
            firsts.into_values().flat_map(|first| [first.clone(), first]).for_each(Message::pass);
        }
    }
}

impl Wiring {
    /// Puts a relay before a coordinator, or a worker's gates. Returns where it listens.
    fn relay(self: &Arc<Self>, node: Peer, address: SocketAddr) -> SocketAddr {
        let listener = trefoil_node::listen(([127, 0, 0, 1], 0).into()).unwrap();
        let (gates, [one, other]) = (node.role == Role::Worker, [(); 2].map(|()| Arc::downgrade(self)));
        let keys =
            Arc::new(move |peer: &Peer| Some(Weak::upgrade(&one)?.endpoints.lock().get(peer)?.clone()));
        let handle = Arc::new(move |path: &Path, frame| _ = other.upgrade().map(|it| it.handle(path, frame)));
        let connections = self.connections[usize::from(gates)].clone();
        let front: TcpListener = trefoil_node::asynchronous(listener.0).unwrap();
        self.relays.lock().spawn(Relay { node, address, gates, keys, handle, connections }.run(front));
        listener.1
    }

    fn handle(self: Arc<Self>, path: &Path, frame: Frame) {
        let messages = self.reader.lock().read(path, frame);
        for mut message in messages {
            // Peers learn from this message where to send a worker's gates.
            if let Some(WorkerEvent::Hello(mut hello)) = message.read("news") {
                let mut fronts = self.fronts.lock();
                let relay = || self.relay(path.from.clone(), hello.id.socket);
                hello.id.socket = *fronts.entry(hello.id.socket).or_insert_with(relay);
                message = message.saying(&WorkerEvent::Hello(hello));
            }
            if let Some((tag, 0, 0)) = message.frame.place() {
                self.firsts.lock().insert((tag, path.to.party), message.clone());
            }
            match &mut *self.watcher.lock() {
                Some(watcher) => watcher(message),
                None => message.pass(),
            }
        }
    }
}

impl Drop for Wiring {
    fn drop(&mut self) {
        self.connections.iter().for_each(|connections| connections.lock().abort_all());
    }
}
