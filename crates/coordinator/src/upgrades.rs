//! One party's part in agreeing on a release. The rules are in `records`, and the argument in its README.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join3;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};
use trefoil_protocol::upgrade::{Inquiry, Line, Node, PERIOD, Report};
use trefoil_records::Tally;
use trefoil_store::catalog::{Catalog, Term};
use trefoil_store::{Mirrored, StoreError, Versioned, decode, encode};
use trefoil_wire::{Channel, Endpoint, Network, PARTIES, Party, PrivateKey, Release, WireError, stretched};

const KEY: &str = "releases";
/// Where `trefoil upgrade` leaves votes. It needs no coordinator for that, since a bad release may not start.
const OPERATORS_KEY: &str = "operator/releases";
/// A node that has not asked for this long has gone.
const NODE_TIMEOUT: Duration = Duration::from_secs(5);

fn tally_in(cell: Option<&[u8]>) -> Tally {
    cell.and_then(decode).unwrap_or_default()
}

/// The votes in a party's catalog, as its operator reads them and adds to them.
pub struct Votes {
    /// All that the catalog has.
    pub tally: Tally,
    cell: Option<Vec<u8>>,
}

impl Votes {
    /// Whether this cell of a catalog had a later certificate `before`.
    pub(crate) fn has_gone_back(key: &str, before: &[u8], now: Option<&[u8]>) -> bool {
        let certified = |bytes| decode::<Versioned<Tally>>(bytes)?.value.certified().cloned();
        key == KEY && certified(before) > now.and_then(certified)
    }

    /// Reads them.
    pub async fn read(catalog: &dyn Catalog, network: &Network) -> Result<Self, StoreError> {
        let (stored, cell) = (catalog.get(KEY).await?, catalog.get(OPERATORS_KEY).await?);
        let mut tally =
            stored.and_then(|it| decode::<Versioned<Tally>>(&it)).map(|it| it.value).unwrap_or_default();
        tally.take(tally_in(cell.as_deref()), network);
        Ok(Self { tally, cell })
    }

    /// Leaves them for the coordinator. Returns `false` if somebody else has done so since they were read.
    pub async fn write(&self, catalog: &dyn Catalog) -> Result<bool, StoreError> {
        let cell = encode(&self.tally);
        catalog.swap(&[(OPERATORS_KEY, self.cell.as_deref())], &[(OPERATORS_KEY, Some(&cell))]).await
    }
}

/// No vote is shown or acted on before it is in both catalog and store.
pub(crate) struct Upgrades {
    endpoint: Endpoint,
    key: PrivateKey,
    term: Arc<Term>,
    stored: tokio::sync::Mutex<Mirrored<Versioned<Tally>>>,
    known: watch::Sender<Known>,
    nodes: Mutex<BTreeMap<String, (Instant, Node)>>,
}

#[derive(Default)]
struct Known {
    tally: Tally,
    /// What each other party ran when it was last heard.
    running: BTreeMap<Party, Release>,
}

/// The latest stored format that all three parties have voted for.
pub struct FinalizedFormat(watch::Receiver<Known>);

impl FinalizedFormat {
    pub fn now(&self) -> u32 {
        self.0.borrow().tally.stored()
    }

    /// Returns once it is later than `format`.
    pub async fn await_after(&self, format: u32) {
        let is_over = self.0.clone().wait_for(|known| known.tally.stored() > format).await.is_err();
        if is_over {
            std::future::pending().await
        }
    }
}

impl Known {
    fn due(&self) -> Option<Release> {
        Some(self.tally.certified()?.release.clone()).filter(|release| !release.works_like(&Release::own()))
    }
}

impl Upgrades {
    /// It must come before any log or record is read, since those may be in a later format.
    pub async fn open(
        term: Arc<Term>,
        store: &str,
        endpoint: &Endpoint,
        key: &PrivateKey,
    ) -> Result<Self, StoreError> {
        let (stored, (known, nodes)) =
            (Mirrored::open(term.clone(), store, KEY).await?.into(), Default::default());
        let this = Self { endpoint: endpoint.clone(), key: key.clone(), term, stored, known, nodes };
        this.take(tally_in(this.term.catalog().get(OPERATORS_KEY).await?.as_deref())).await;
        // An old disk may name a release that has been removed since.
        if this.due().is_some() {
            let [mut one, mut other] = this.others().map(|party| (party, Line::new(endpoint, party)));
            let hear = async { tokio::join!(this.hear(one.0, &mut one.1), this.hear(other.0, &mut other.1)) };
            _ = timeout(PERIOD, hear).await;
        }
        Ok(this)
    }

    fn others(&self) -> [Party; 2] {
        [1, 2].map(|step| (self.endpoint.party() + step) % PARTIES)
    }

    /// The release that is in force, unless this one works like it.
    pub fn due(&self) -> Option<Release> {
        self.known.borrow().due()
    }

    /// Whether the parties have ever agreed on a release.
    pub fn has_certificate(&self) -> bool {
        self.known.borrow().tally.certified().is_some()
    }

    pub fn finalized_format(&self) -> FinalizedFormat {
        FinalizedFormat(self.known.subscribe())
    }

    pub async fn await_due(&self) -> Release {
        let mut known = self.known.subscribe();
        let due = known.wait_for(|known| known.due().is_some()).await.ok().and_then(|known| known.due());
        due.expect("the sender is ours")
    }

    /// Returns when another party says that it runs `release`.
    pub async fn await_another_on(&self, release: &Release) {
        _ = self
            .known
            .subscribe()
            .wait_for(|known| known.running.values().any(|it| it.works_like(release)))
            .await;
    }

    /// Takes votes from the operator and from each other party, for ever.
    pub async fn keep_taking(&self) -> Infallible {
        let [one, other] = self.others().map(async |party| -> Infallible {
            let mut line = Line::new(&self.endpoint, party);
            loop {
                self.hear(party, &mut line).await;
                line.pause().await;
            }
        });
        let operator = async {
            loop {
                sleep(PERIOD).await;
                if let Ok(cell @ Some(_)) = self.term.catalog().get(OPERATORS_KEY).await {
                    self.take(tally_in(cell.as_deref())).await;
                }
            }
        };
        join3(one, other, operator).await.2
    }

    async fn hear(&self, party: Party, line: &mut Line) {
        if let Ok(Report { running, tally, .. }) = line.ask(&Inquiry::default()).await
            && self.take(tally).await
        {
            self.known.send_modify(|known| _ = known.running.insert(party, running));
        }
    }

    /// Returns whether all that counts of it is stored.
    async fn take(&self, shown: Tally) -> bool {
        let stored = self.stored.lock().await;
        let now = || stored.get("").map(|it| it.value).unwrap_or_default();
        let mut tally = now();
        tally.take(shown, self.endpoint.network());
        tally.renew(self.endpoint.party(), &self.key);
        let written = match tally == now() {
            true => Ok(()),
            false => stored.put("", Versioned::after(stored.get("").as_ref(), tally)).await,
        };
        self.known.send_modify(|known| known.tally = now());
        written.inspect_err(|error| tracing::warn!(%error, "cannot store a vote for a release")).is_ok()
    }

    /// Answers one node until it hangs up.
    pub async fn serve(&self, mut channel: Channel) {
        let is_own = channel.peer.party == self.endpoint.party();
        loop {
            let nodes = match is_own {
                true => self.hear_own(&mut channel).await,
                false => channel.receiver.recv_within(NODE_TIMEOUT).await.map(|()| Vec::new()),
            };
            let Ok(nodes) = nodes else { return };
            let nodes = nodes.into_iter().map(|it| (it.name, (it.running, it.installed))).collect();
            let known = self.known.borrow();
            let (tally, is_caught_up) = (known.tally.clone(), known.running.len() == PARTIES - 1);
            channel.sender.post(&Report { running: Release::own(), tally, is_caught_up, nodes });
        }
    }

    /// Takes an inquiry from this party. If it is the operator's, returns the nodes.
    async fn hear_own(&self, channel: &mut Channel) -> Result<Vec<Node>, WireError> {
        let Inquiry { node: Some(node) } = channel.receiver.recv_within(NODE_TIMEOUT).await? else {
            // Each asks again meanwhile, and so shows what has just been installed.
            sleep(2 * PERIOD).await;
            return Ok(self.nodes());
        };
        self.nodes.lock().insert(node.name.clone(), (Instant::now(), node));
        Ok(Vec::new())
    }

    fn nodes(&self) -> Vec<Node> {
        let mut nodes = self.nodes.lock();
        nodes.retain(|_, (heard, _)| heard.elapsed() < stretched(NODE_TIMEOUT));
        nodes.values().map(|(_, node)| node.clone()).collect()
    }

    /// For `status`: who runs another engine, and so cannot work with this coordinator.
    pub fn obstacles(&self) -> Vec<String> {
        let (own, parties) = (Release::own(), self.known.borrow().running.clone());
        let parties = parties.into_iter().map(|(party, running)| (format!("party {party}"), running));
        let all = self.nodes().into_iter().map(|node| (node.name, node.running)).chain(parties);
        let strangers = all.filter(|(_, running)| running.engine != own.engine);
        strangers
            .map(|(who, running)| format!("the coordinator runs {own}, but {who} runs {running}"))
            .collect()
    }
}

#[cfg(test)]
mod tests;
