//! A standing connection to whichever coordinator is in charge of a party.

use std::time::Duration;

use serde::de::DeserializeOwned;
use tokio::time::{sleep, timeout};
use trefoil_wire::{Channel, Endpoint, Party, Sender, Service};

/// How often a coordinator speaks on a tether when it has nothing to say.
pub const COORDINATOR_HEARTBEAT: Duration = Duration::from_millis(100);
/// After this long a silence, a standby may have taken over.
const SILENCE: Duration = Duration::from_millis(600);
const DIAL_TIMEOUT: Duration = Duration::from_secs(1);
/// The pause between two dials.
pub const REDIAL: Duration = Duration::from_millis(25);

pub enum Heard<T> {
    /// There is a new connection, on which the caller must introduce itself. Nothing more comes from the old.
    Connected(Sender),
    Message(T),
}

pub struct Tether {
    endpoint: Endpoint,
    party: Party,
    service: Service,
    current: Option<Channel>,
    /// Kept open until the new one has answered: a coordinator that was only paused must not see us leave.
    replaced: Option<Channel>,
}

impl Tether {
    pub fn new(endpoint: &Endpoint, party: Party, service: Service) -> Self {
        Self { endpoint: endpoint.clone(), party, service, current: None, replaced: None }
    }

    /// Waits for a message, and dials for as long as none comes.
    pub async fn next<T: DeserializeOwned>(&mut self) -> Heard<T> {
        let (endpoint, party, service) = (&self.endpoint, self.party, self.service);
        let dial = async || loop {
            match timeout(DIAL_TIMEOUT, endpoint.connect_coordinator(party, service)).await {
                Ok(Ok(channel)) => return channel,
                Ok(Err(error)) if !error.is_transient() => {
                    tracing::error!(party, %error, "cannot join the coordinator");
                    sleep(DIAL_TIMEOUT).await;
                }
                _ => sleep(REDIAL).await,
            }
        };
        let channel = match &mut self.current {
            None => dial().await,
            Some(current) => tokio::select! {
                biased;
                message = current.receiver.recv() => match message {
                    Ok(message) => {
                        self.replaced = None;
                        return Heard::Message(message);
                    }
                    Err(error) => {
                        tracing::warn!(party, %error, "lost the coordinator");
                        sleep(if error.is_transient() { REDIAL } else { DIAL_TIMEOUT }).await;
                        dial().await
                    }
                },
                channel = async { sleep(SILENCE).await; dial().await } => channel,
            },
        };
        let sender = channel.sender.clone();
        self.replaced = self.current.replace(channel);
        Heard::Connected(sender)
    }
}
