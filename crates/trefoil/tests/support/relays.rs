//! Relays around one party's worker. They have the nodes' keys, so through them the shipped program meets a peer that
//! cheats, or a node of its own party that has gone wrong.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};

use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::runtime::{Handle, Runtime};
use trefoil_node::Config;
use trefoil_protocol::work::WorkerEvent;
use trefoil_store::{decode, encode};
use trefoil_wire::tap::{Frame, Path, Relay};
use trefoil_wire::{Endpoint, Peer, Role, Service};

use super::site::Site;

type Watcher = Box<dyn FnMut(&Path, Frame) + Send>;

/// They carry all between the worker and its coordinator, and the gates that come to it.
pub struct Relays {
    wiring: Arc<Wiring>,
    _runtime: Runtime,
}

struct Wiring {
    runtime: Handle,
    endpoints: HashMap<Peer, Endpoint>,
    /// Where the relay for a worker's gates listens, by where the worker does.
    fronts: Mutex<HashMap<SocketAddr, SocketAddr>>,
    watcher: Mutex<Watcher>,
}

impl Relays {
    /// Starts the worker of `party` again, behind them.
    pub fn around_worker(site: &mut Site, party: usize) -> Self {
        let nodes = (0..3).flat_map(|party| [(party, Role::Coordinator), (party, Role::Worker)]);
        let endpoint = |(party, role)| {
            let name = if role == Role::Worker { "worker" } else { "coordinator" };
            (Peer { party, role }, endpoint_of(site, &format!("{name}-{party}")))
        };
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap();
        let wiring = Arc::new(Wiring {
            runtime: runtime.handle().clone(),
            endpoints: nodes.map(endpoint).collect(),
            fronts: Mutex::default(),
            watcher: Mutex::new(Box::new(Path::send)),
        });
        let (name, address) = (format!("worker-{party}"), ([127, 0, 0, 1], site.ports[party]).into());
        let front = wiring.relay(Peer { party, role: Role::Coordinator }, address);
        site.write(&name, &site.read(&name).replace(&format!("\"{address}\""), &format!("\"{front}\"")));
        site.spawn(&name);
        Self { wiring, _runtime: runtime }
    }

    /// From now on `watcher` gets every frame, and only those that it sends on arrive.
    pub fn watch(&self, watcher: impl FnMut(&Path, Frame) + Send + 'static) {
        *self.wiring.watcher.lock().unwrap() = Box::new(watcher);
    }

    /// Changes the next message to the worker, or from it, for which `change` returns true. All others pass.
    pub fn alter_once<T: Serialize + DeserializeOwned>(
        &self,
        from: Role,
        mut change: impl FnMut(&mut T) -> bool + Send + 'static,
    ) {
        let mut is_done = false;
        self.watch(move |path, mut frame| {
            if let Some(mut message) = work_message(path, &frame, &from).filter(|_| !is_done) {
                is_done = change(&mut message);
                frame.body = encode(&message);
            }
            path.send(frame);
        });
    }
}

pub fn endpoint_of(site: &Site, node: &str) -> Endpoint {
    let config: Config = toml::from_str(&site.read(node)).unwrap();
    Endpoint::node(&config.network, &config.credential, config.shaping).unwrap()
}

/// What the coordinator or the worker tells the other in this frame, if anything.
pub fn work_message<T: DeserializeOwned>(path: &Path, frame: &Frame, from: &Role) -> Option<T> {
    decode(&frame.body).filter(|_| path.service == Some(Service::Work) && path.from.role == *from)
}

impl Wiring {
    /// Puts a relay before a coordinator, or a worker's gates. Returns where it listens.
    fn relay(self: &Arc<Self>, node: Peer, address: SocketAddr) -> SocketAddr {
        let (listener, front) = trefoil_node::listen(([127, 0, 0, 1], 0).into()).unwrap();
        let (gates, [one, other]) = (node.role == Role::Worker, [self.clone(), self.clone()]);
        let keys = Arc::new(move |peer: &Peer| one.endpoints.get(peer).cloned());
        let handle = Arc::new(move |path: &Path, frame| other.handle(path, frame));
        let relay = Relay { node, address, gates, keys, handle, connections: Arc::default() };
        self.runtime.spawn(async { relay.run(trefoil_node::asynchronous(listener).unwrap()).await });
        front
    }

    fn handle(self: &Arc<Self>, path: &Path, mut frame: Frame) {
        // Peers learn from this message where to send a worker's gates.
        if let Some(WorkerEvent::Hello(mut hello)) = work_message(path, &frame, &Role::Worker) {
            let relay = || self.relay(path.from.clone(), hello.id.socket);
            hello.id.socket = *self.fronts.lock().unwrap().entry(hello.id.socket).or_insert_with(relay);
            frame.body = encode(&WorkerEvent::Hello(hello));
        }
        (self.watcher.lock().unwrap())(path, frame);
    }
}
