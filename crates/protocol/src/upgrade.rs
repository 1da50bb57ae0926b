//! What nodes of any two releases can say to each other, on [`Service::Releases`].

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};
use trefoil_records::Tally;
use trefoil_wire::message::verbatim;
use trefoil_wire::{Channel, Endpoint, Party, Release, Service, WireError, stretched};

/// How often a node asks.
pub const PERIOD: Duration = Duration::from_secs(1);
const RETRY_PAUSE: Duration = Duration::from_millis(100);
const CALL_TIMEOUT: Duration = Duration::from_secs(5);

/// To a coordinator.
#[derive(Default, Serialize, Deserialize, Encode, Decode)]
#[serde(remote = "Self")]
#[cbor(map)]
pub struct Inquiry {
    /// From a node of the same party: itself.
    #[n(0)]
    pub node: Option<Node>,
}

trefoil_wire::message!(read_by decode Inquiry);

/// One process, and the programs on its machine.
#[derive(Clone, Debug, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub struct Node {
    /// For its operator. No other process of the party has the same.
    #[n(0)]
    pub name: String,
    /// What it is.
    #[n(1)]
    pub running: Release,
    /// What it could become.
    #[n(2)]
    pub installed: BTreeSet<Release>,
}

/// From a coordinator.
#[derive(Serialize, Deserialize, Encode, Decode)]
#[serde(remote = "Self")]
#[cbor(map)]
pub struct Report {
    /// What it is.
    #[n(0)]
    pub running: Release,
    /// The votes that it has stored.
    #[n(1)]
    pub tally: Tally,
    /// Whether it has taken both other parties' since it started.
    #[n(2)]
    pub is_caught_up: bool,
    /// For its operator: each node that has lately asked, by name, with what it runs and has installed.
    #[cbor(n(3), with = "verbatim")]
    pub nodes: BTreeMap<String, (Release, BTreeSet<Release>)>,
}

trefoil_wire::message!(read_by decode Report);

/// Asks whichever coordinator is in charge of one party.
pub struct Line {
    endpoint: Endpoint,
    party: Party,
    channel: Option<Channel>,
}

impl Line {
    /// It connects when first used, and again after a failure.
    pub fn new(endpoint: &Endpoint, party: Party) -> Self {
        Self { endpoint: endpoint.clone(), party, channel: None }
    }

    /// Asks once.
    pub async fn ask(&mut self, inquiry: &Inquiry) -> Result<Report, WireError> {
        let ask = async {
            let mut channel = match self.channel.take() {
                Some(channel) => channel,
                None => self.endpoint.connect_coordinator(self.party, Service::Releases).await?,
            };
            channel.sender.post(inquiry);
            channel.receiver.recv().await.inspect(|_| self.channel = Some(channel))
        };
        timeout(stretched(CALL_TIMEOUT), ask).await?
    }

    /// Waits until it is time to ask again, which is soon if the coordinator has gone.
    pub async fn pause(&mut self) {
        sleep(RETRY_PAUSE).await;
        if let Some(channel) = &mut self.channel
            && timeout(PERIOD - RETRY_PAUSE, channel.receiver.recv::<()>()).await.is_ok()
        {
            self.channel = None;
        }
    }
}
