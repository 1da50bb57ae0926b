//! One node's or client's way in and out.

use std::collections::BTreeMap;
use std::future::Future;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::OptionFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use rustls::pki_types::CertificateDer;
use rustls::{ClientConfig, ServerConfig};
use serde::{Deserialize, Serialize};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::oneshot;
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::channel::Watchdog;
use crate::error::FOR_NOW;
use crate::exchange::LastHeard;
use crate::limits::{ConnectionLimits, Guests};
use crate::revocation::RECHECK_PERIOD;
use crate::room::Allowance;
use crate::shaping::{self, Shaper};
use crate::{
    Channel, Credential, Held, Network, Party, Peer, Profile, PublicKey, Revocations, Role, Shaping,
    WireError, engine, stretched, tcp, tls,
};

/// Changes whenever a circuit or a message between nodes does. Nodes that differ refuse each other.
pub(crate) const ENGINE: u32 = 48;
/// Changes whenever this release can store something that the one before could not read.
pub(crate) const STORED: u32 = 5;
/// Changes whenever something does that a client sends, reads or checks.
pub const CLIENT: u32 = 31;
/// A coordinator serves clients from this version to its own [`CLIENT`].
pub const OLDEST_CLIENT: u32 = 30;
pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// How often the other addresses of a party are dialled again while one is silent.
const STANDBY_REDIAL: Duration = Duration::from_millis(200);
/// Anybody can be turned away, so that is logged at most this often.
const WARNING_PERIOD: Duration = Duration::from_secs(1);

/// What a connection is for. It settles which messages follow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Service {
    /// Anyone asks a coordinator how it is.
    Status,
    /// A researcher's query, at a coordinator.
    Query,
    /// Uploads, commits and repairs, at a coordinator.
    Storage,
    /// A worker takes orders from its own coordinator.
    Work,
    /// A coordinator reports to the scheduler.
    Schedule,
    /// A worker fetches outputs from another of its party.
    Fetch,
    /// A worker asks its own coordinator to repair a damaged object.
    Repair,
    /// An auditor, or another party, reads a coordinator's audit log.
    Audit,
    /// A researcher's retained snapshots and detached queries, and a steward's decisions, at a coordinator.
    Keep,
    /// A coordinator times the way to another.
    Ping,
    /// Anyone has a coordinator try a query and a write, and say how it is.
    SelfTest,
    /// Anyone asks a coordinator for the schema in force.
    Schema,
    /// Anyone asks a coordinator which keys are revoked.
    Revocations,
    /// An auditor has the timelines merged anew from the raw batches.
    Remerge,
    /// A node of any engine asks a coordinator which release is in force.
    Releases,
    /// An operator invites a client, and a client has its key certified.
    Enrol,
    /// A hospital says that a command has started, even while another party is away.
    Starts,
}

impl Service {
    /// Whether a client sends shares on it, or takes shares or receipts from it.
    pub(crate) fn carries_shares(self) -> bool {
        matches!(self, Self::Query | Self::Keep | Self::Storage)
    }

    fn admits(self, peer: &Peer, own_party: Party) -> bool {
        match self {
            Self::Enrol => peer.role != Role::Worker && peer.party == own_party,
            _ if matches!(peer.role, Role::Invitee(_)) => false,
            Self::Status | Self::SelfTest | Self::Schema | Self::Revocations => true,
            Self::Query => peer.role.asker().is_some(),
            Self::Keep => matches!(peer.role, Role::Researcher(_) | Role::Steward(_) | Role::Coordinator),
            Self::Storage => matches!(peer.role, Role::Hospital(_) | Role::Coordinator),
            Self::Starts => matches!(peer.role, Role::Hospital(_)),
            Self::Work | Self::Fetch | Self::Repair => peer.role == Role::Worker && peer.party == own_party,
            Self::Audit => matches!(peer.role, Role::Auditor(_) | Role::Hospital(_) | Role::Coordinator),
            Self::Releases => peer.role.is_node(),
            Self::Remerge => matches!(peer.role, Role::Auditor(_)),
            Self::Schedule | Self::Ping => peer.role == Role::Coordinator,
        }
    }
}

/// What is checked of the other end for as long as a connection is open.
struct PeerCredentials {
    peer: Peer,
    key: PublicKey,
    /// Where its root must still be believed by all three parties.
    certificate: Option<CertificateDer<'static>>,
}

/// Credentials, ready for use. Clones are cheap.
#[derive(Clone)]
pub struct Endpoint {
    network: Arc<Network>,
    pub(crate) dialling: Arc<[Arc<ClientConfig>]>,
    /// A node's party, and how it accepts connections. Clients accept none.
    pub(crate) serving: Option<(Party, Arc<ServerConfig>)>,
    pub(crate) shaper: Arc<Shaper>,
    revocations: Arc<Revocations>,
    pub(crate) last_heard: Arc<LastHeard>,
}

impl Endpoint {
    /// For a coordinator or worker that has no file of revocations.
    pub fn node(network: &Network, credential: &Credential, shaping: Shaping) -> Result<Self, WireError> {
        Self::node_with_revocations(network, credential, shaping, None)
    }

    /// For a coordinator or worker that reads revocations from `file`, again and again.
    pub fn node_with_revocations(
        network: &Network,
        credential: &Credential,
        shaping: Shaping,
        file: Option<PathBuf>,
    ) -> Result<Self, WireError> {
        let revocations = Arc::new(Revocations::new(network, file)?);
        let own =
            Peer::claimed_by(&tls::certificate(&credential.certificate)?).filter(|own| own.role.is_node());
        let Peer { party, .. } = own.ok_or_else(|| WireError::credentials("not a node's certificate"))?;
        let dial = |party| tls::client_config(party, &credential.key, &credential.certificate);
        Ok(Self {
            network: Arc::new(network.clone()),
            dialling: network.parties.iter().map(dial).collect::<Result<_, _>>()?,
            serving: Some((party, tls::server_config(network, party, credential, revocations.clone())?)),
            revocations,
            last_heard: Arc::default(),
            shaper: Arc::new(Shaper::new(party, shaping)),
        })
    }

    /// For a hospital or researcher.
    pub fn client(profile: &Profile) -> Result<Self, WireError> {
        let parties = profile.network.parties.iter().zip(&profile.certificates);
        Ok(Self {
            network: Arc::new(profile.network.clone()),
            dialling: parties
                .map(|(party, pem)| tls::client_config(party, &profile.key, pem))
                .collect::<Result<_, _>>()?,
            serving: None,
            revocations: Arc::new(Revocations::new(&profile.network, None)?),
            last_heard: Arc::default(),
            shaper: Arc::new(Shaper::new(0, Shaping::default())),
        })
    }

    /// The network that this endpoint belongs to.
    pub fn network(&self) -> &Network {
        &self.network
    }

    /// The revocations that it knows.
    pub fn revocations(&self) -> &Revocations {
        &self.revocations
    }

    /// This node's party. Panics for a client.
    pub fn party(&self) -> Party {
        self.server().0
    }

    pub(crate) fn server(&self) -> &(Party, Arc<ServerConfig>) {
        self.serving.as_ref().expect("only nodes belong to a party")
    }

    fn version(&self) -> u32 {
        if self.serving.is_some() { engine() } else { CLIENT }
    }

    /// Connects to `peer` at `address`.
    pub async fn connect(&self, peer: &Peer, address: &str, service: Service) -> Result<Channel, WireError> {
        self.prepare_for(service).await?;
        let channel = self.dial(peer, address, service).await?;
        channel.sender.post(&self.version());
        channel.sender.post(&service);
        Ok(channel)
    }

    async fn dial(&self, peer: &Peer, address: &str, service: Service) -> Result<Channel, WireError> {
        let handshake = async {
            let stream = TcpStream::connect(address).await?;
            match service {
                Service::Fetch => tcp::configure_for_fetches((&stream).into())?,
                _ => tcp::configure_for_control((&stream).into())?,
            }
            TlsConnector::from(self.dialling[peer.party].clone())
                .connect(tls::server_name(peer), stream)
                .await
        };
        let stream = tokio::time::timeout(stretched(HANDSHAKE_TIMEOUT), handshake).await??;
        shaping::sleep_until(self.shaper.connected(peer)).await;
        let (_, peer_key) = tls::authenticated(stream.get_ref().1)?;
        self.revocations.admit(peer, &peer_key)?;
        let needs_current_root = self.serving.is_none() && service.carries_shares();
        let certificates = stream.get_ref().1.peer_certificates().unwrap_or_default();
        let certificate = certificates.first().filter(|_| needs_current_root).cloned();
        let credentials = PeerCredentials { peer: peer.clone(), key: peer_key, certificate };
        self.check(&credentials)?;
        let (shaper, watchdog) =
            (self.shaper.clone(), self.watchdog(credentials, service != Service::Revocations));
        let mut channel = Channel::over(stream, peer.clone(), peer_key, shaper, watchdog, None);
        let is_of_another_party = self.serving.as_ref().is_some_and(|(party, _)| *party != peer.party);
        channel.receiver.decoded = is_of_another_party.then(Held::new_room);
        Ok(channel)
    }

    fn check(&self, PeerCredentials { peer, key, certificate }: &PeerCredentials) -> Result<(), WireError> {
        self.revocations.check(peer, key)?;
        certificate.iter().try_for_each(|certificate| self.check_root(peer.party, certificate))
    }

    fn watchdog(&self, credentials: PeerCredentials, keeps_asking: bool) -> Watchdog {
        let endpoint = self.clone();
        let watch = async move {
            let revoked = async {
                loop {
                    tokio::time::sleep(RECHECK_PERIOD).await;
                    if let Err(error) = endpoint.check(&credentials) {
                        return error;
                    }
                }
            };
            tokio::select! {
                error = revoked => tracing::warn!(%error, "hanging up"),
                never = endpoint.keep_client_informed(), if keeps_asking => match never {},
            }
        };
        watch.boxed().shared()
    }

    /// Connects to whichever of `party`'s coordinators answers first.
    pub async fn connect_coordinator(&self, party: Party, service: Service) -> Result<Channel, WireError> {
        let peer = Peer { party, role: Role::Coordinator };
        let addresses = &self.network.parties[party].coordinators;
        let dial = async |place: usize, pause: Option<Duration>| {
            OptionFuture::from(pause.map(tokio::time::sleep)).await;
            (place, self.connect(&peer, &addresses[place], service).await)
        };
        let mut tries: FuturesUnordered<_> = (0..addresses.len()).map(|place| dial(place, None)).collect();
        let mut errors = BTreeMap::new();
        while errors.len() < addresses.len()
            && let Some((place, outcome)) = tries.next().await
        {
            match outcome {
                Ok(channel) => return Ok(channel),
                Err(error) => errors.insert(place, error),
            };
            // While the old coordinator's address is silent, a standby may begin to listen at this one.
            tries.push(dial(place, Some(STANDBY_REDIAL)));
        }
        let mut errors: Vec<_> = errors.into_values().collect();
        // A stranger at a standby's address is no reason to give up on a coordinator that is restarting.
        errors.sort_by_key(WireError::is_transient);
        Err(match (errors.pop(), errors.first()) {
            (Some(last), Some(first)) if last.is_transient() && !first.is_transient() => {
                WireError::Io(std::io::Error::other(format!("{last}; and at another address, {first}")))
            }
            (Some(last), _) => last,
            (None, _) => WireError::credentials(format!("party {party} has no coordinator's address")),
        })
    }

    /// Accepts connections for ever, and runs `handle` in a new task for each whose role fits its service.
    /// The tasks end when this future is dropped. Panics for a client.
    pub async fn listen<F>(
        &self,
        listener: TcpListener,
        handle: impl Fn(Service, Channel) -> F + Clone + Send + 'static,
    ) where
        F: Future<Output = ()> + Send,
    {
        let (connection_limits, guests, mut next_warning) =
            (ConnectionLimits::default(), Guests::default(), Instant::now());
        let mut connections = tokio::task::JoinSet::new();
        loop {
            let accepted = tokio::select! {
                accepted = listener.accept() => accepted,
                Some(ended) = connections.join_next() => {
                    if let Ok(Err((from, error))) = ended {
                        note_failed_handshake(from, &error, &mut next_warning);
                    }
                    continue;
                }
            };
            let Ok((stream, from)) = accepted else {
                // Most likely there are no file descriptors left.
                tokio::time::sleep(Duration::from_millis(50)).await;
                continue;
            };
            let (endpoint, handle, guests) = (self.clone(), handle.clone(), guests.clone());
            let (push_out, pushed_out) = oneshot::channel();
            let seat = connection_limits.enter(from.ip(), || _ = push_out.send(()));
            connections.spawn(async move {
                let accepted = tokio::select! {
                    accepted = endpoint.accept(stream, &guests) => accepted,
                    _ = tokio::time::timeout(stretched(HANDSHAKE_TIMEOUT), pushed_out) => Err(WireError::Timeout),
                };
                drop(seat);
                let (service, channel, _counted) = accepted.map_err(|error| (from, error))?;
                if service == Service::Revocations {
                    endpoint.serve_reports(channel).await;
                    return Ok(());
                }
                handle(service, channel).await;
                Ok(())
            });
        }
    }

    async fn accept(
        &self,
        stream: TcpStream,
        guests: &Guests,
    ) -> Result<(Service, Channel, Arc<Allowance>), WireError> {
        let (party, config) = self.server();
        tcp::configure_for_control((&stream).into())?;
        let stream = TlsAcceptor::from(config.clone()).accept(stream).await?;
        let (peer, peer_key) = tls::authenticated(stream.get_ref().1)?;
        let socket = socket2::SockRef::from(stream.get_ref().0);
        let socket = Service::Fetch.admits(&peer, *party).then(|| socket.try_clone()).transpose()?;
        let is_invited = stream.get_ref().1.peer_certificates().is_some_and(|chain| chain.len() > 1);
        let (allowance, nothing) = (guests.admit(&peer, *party), Allowance::new(0, 0, 0, 0));
        let watchdog =
            self.watchdog(PeerCredentials { peer: peer.clone(), key: peer_key, certificate: None }, false);
        let mut channel = Channel::over(
            stream,
            peer,
            peer_key,
            self.shaper.clone(),
            watchdog,
            allowance.as_deref().or(Some(&nothing)),
        );
        let Some(allowance) = allowance else {
            let reason =
                format!("{FOR_NOW}{} has too many connections; run fewer calls at once", channel.peer);
            channel.refuse(reason).await;
            return Err(WireError::Closed);
        };
        channel.is_invited = is_invited;
        let reason = match mismatch(*party, &channel.peer, channel.receiver.recv().await?) {
            None => match channel.receiver.recv::<Service>().await? {
                service if service.admits(&channel.peer, *party) => {
                    if let (Service::Fetch, Some(socket)) = (service, &socket) {
                        tcp::configure_for_fetches(socket.into())?;
                    }
                    return Ok((service, channel, allowance));
                }
                service => format!("{} may not use the {service:?} service", channel.peer),
            },
            Some(reason) if channel.peer.role.is_node() => {
                if let Ok(Service::Releases) = channel.receiver.recv().await {
                    return Ok((Service::Releases, channel, allowance));
                }
                // In a switch this passes within seconds, so the node keeps its work in hand, and dials again.
                tokio::time::sleep(STANDBY_REDIAL).await;
                format!("{FOR_NOW}{reason}")
            }
            Some(reason) => reason,
        };
        channel.refuse(reason.clone()).await;
        Err(WireError::Refused(reason))
    }
}

/// Why `party` turns away a `peer` that speaks this version, if it does.
pub(crate) fn mismatch(party: Party, peer: &Peer, version: u32) -> Option<String> {
    let (spoken, own) = match peer.role.is_node() {
        true => (engine()..=engine(), format!("engine version {}", engine())),
        false => (OLDEST_CLIENT..=CLIENT, format!("client versions {OLDEST_CLIENT} to {CLIENT}")),
    };
    let older = if version < *spoken.start() { peer.to_string() } else { format!("party {party}") };
    (!spoken.contains(&version)).then(|| {
        format!("party {party} speaks {own}, and {peer} version {version}; {older} must upgrade trefoil")
    })
}

fn note_failed_handshake(from: std::net::SocketAddr, error: &WireError, next_warning: &mut Instant) {
    if error.is_transient() || Instant::now() < *next_warning {
        return tracing::debug!(%from, %error, "handshake failed");
    }
    *next_warning = Instant::now() + WARNING_PERIOD;
    tracing::warn!(%from, %error, "turned a connection away");
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::World;

    /// Party 0's coordinator, which tells each caller who it is.
    async fn mirror() -> World {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let world = World::new(vec!["127.0.0.1:1".into(), listener.local_addr().unwrap().to_string()]);
        let endpoint = world.node(0, Role::Coordinator);
        let reply = |_, channel: Channel| async move { channel.sender.post(&channel.peer.to_string()) };
        tokio::spawn(async move { endpoint.listen(listener, reply).await });
        world
    }

    async fn seen_as(endpoint: &Endpoint, party: Party, service: Service) -> Result<String, WireError> {
        // Only party 0 runs, so this does not first ask all three about revocations.
        let address = &endpoint.network.parties[party].coordinators[1];
        let mut channel = endpoint.dial(&Peer { party, role: Role::Coordinator }, address, service).await?;
        channel.sender.post(&endpoint.version());
        channel.sender.post(&service);
        channel.receiver.recv().await
    }

    #[tokio::test]
    async fn each_is_known_by_its_certificate_and_kept_to_its_role() {
        let world = mirror().await;
        let hospital = Endpoint::client(&world.profile(Role::Hospital(2))).unwrap();
        assert_eq!(seen_as(&hospital, 0, Service::Storage).await.unwrap(), "hospital 2");
        // The first of the party's addresses is dead.
        let mut by_any_address = hospital.connect_coordinator(0, Service::Status).await.unwrap();
        assert_eq!(by_any_address.receiver.recv::<String>().await.unwrap(), "hospital 2");
        assert!(matches!(seen_as(&hospital, 0, Service::Keep).await, Err(WireError::Refused(_))));
        let foreign_worker = world.node(1, Role::Worker);
        assert!(matches!(seen_as(&foreign_worker, 0, Service::Work).await, Err(WireError::Refused(_))));
        let no_member = Endpoint::client(&world.profile(Role::Hospital(9))).unwrap();
        assert!(seen_as(&no_member, 0, Service::Storage).await.is_err());
    }

    #[tokio::test]
    async fn another_version_is_told_who_must_upgrade() {
        let world = mirror().await;
        let hospital = Endpoint::client(&world.profile(Role::Hospital(2))).unwrap();
        let (peer, address) =
            (Peer { party: 0, role: Role::Coordinator }, &world.network.parties[0].coordinators[1]);
        for (version, older) in [(OLDEST_CLIENT - 1, "hospital 2"), (CLIENT + 1, "party 0")] {
            let mut channel = hospital.dial(&peer, address, Service::Status).await.unwrap();
            channel.sender.post(&version);
            let error = channel.receiver.recv::<String>().await.unwrap_err();
            let expected = format!("hospital 2 version {version}; {older} must upgrade trefoil");
            assert!(!error.is_transient() && error.to_string().ends_with(&expected), "{error}");
        }
    }

    #[tokio::test]
    async fn no_party_can_vouch_at_another_or_pose_as_another() {
        let world = mirror().await;
        let mut profile = world.profile(Role::Researcher("ada".into()));
        assert!(seen_as(&Endpoint::client(&profile).unwrap(), 1, Service::Query).await.is_err());
        profile.certificates.swap(0, 1);
        assert!(seen_as(&Endpoint::client(&profile).unwrap(), 0, Service::Query).await.is_err());

        let forged = crate::Authority::generate(0).enrol_node(Role::Worker).unwrap();
        let forger = Endpoint::node(&world.network, &forged, Shaping::default()).unwrap();
        assert!(seen_as(&forger, 0, Service::Work).await.is_err());
    }

    #[tokio::test]
    async fn a_revocation_ends_open_connections_too() {
        let (listener, list) =
            (TcpListener::bind("127.0.0.1:0").await.unwrap(), tempfile::NamedTempFile::new().unwrap());
        let world = World::new(vec![listener.local_addr().unwrap().to_string()]);
        let credential = world.credential(0, Role::Coordinator);
        let server = Endpoint::node_with_revocations(
            &world.network,
            &credential,
            Shaping::default(),
            Some(list.path().into()),
        )
        .unwrap();
        tokio::spawn(async move {
            server.listen(listener, |_, channel| crate::rpc::serve(channel, async |(): ()| ())).await
        });
        let profile = world.profile(Role::Hospital(1));
        let client = crate::rpc::Client::<(), ()>::coordinator(
            &Endpoint::client(&profile).unwrap(),
            0,
            Service::Status,
        );
        let timeout = Duration::from_secs(60);
        client.call(&(), timeout).await.unwrap();

        std::fs::write(&list, format!("# a comment\n{} # why\n", String::from(profile.key.public())))
            .unwrap();
        let refused = async {
            while !matches!(client.call(&(), timeout).await, Err(WireError::Refused(_))) {
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
        };
        tokio::time::timeout(timeout, refused).await.unwrap();
    }

    #[tokio::test]
    async fn a_node_dials_nobody_while_its_list_of_revoked_keys_cannot_be_read() {
        let (world, list) = (mirror().await, tempfile::NamedTempFile::new().unwrap());
        let (credential, file) = (world.credential(1, Role::Coordinator), Some(list.path().into()));
        let node =
            Endpoint::node_with_revocations(&world.network, &credential, Shaping::default(), file).unwrap();
        seen_as(&node, 0, Service::Storage).await.unwrap();
        list.close().unwrap();
        assert!(seen_as(&node, 0, Service::Storage).await.is_err());
    }
}
