//! A standing connection to whichever coordinator is in charge of a party.

use std::time::Duration;

use serde::de::DeserializeOwned;
use tokio::time::{sleep, timeout};

use crate::{Channel, Endpoint, Party, Sender, Service, WireError};

/// How often a coordinator speaks on a tether when it has nothing to say.
pub const COORDINATOR_HEARTBEAT: Duration = Duration::from_millis(100);
/// After this long a silence, a standby may have taken over.
const SILENCE: Duration = Duration::from_millis(600);
const DIAL_TIMEOUT: Duration = Duration::from_secs(1);
/// The pause between two dials.
pub const REDIAL: Duration = Duration::from_millis(25);

/// What has happened on a tether.
pub enum ConnectionEvent<T> {
    /// There is a new connection, on which the caller must introduce itself. Nothing more comes from the old.
    Connected(Sender),
    /// The coordinator's next message.
    Message(T),
}

/// Dials again whenever the coordinator hangs up or falls silent.
pub struct ReconnectingClient {
    endpoint: Endpoint,
    party: Party,
    service: Service,
    current: Option<Channel>,
    /// Kept open until the new one has answered: a coordinator that was only paused must not see us leave.
    replaced: Option<Channel>,
}

impl ReconnectingClient {
    /// A tether that has yet to dial.
    pub fn new(endpoint: &Endpoint, party: Party, service: Service) -> Self {
        Self { endpoint: endpoint.clone(), party, service, current: None, replaced: None }
    }

    /// Waits for a message, and dials for as long as none comes. It fails only if we are refused.
    pub async fn next<T: DeserializeOwned>(&mut self) -> Result<ConnectionEvent<T>, WireError> {
        let (endpoint, party, service) = (&self.endpoint, self.party, self.service);
        let dial_after = async |mut pause: Duration| {
            loop {
                if !pause.is_zero() {
                    sleep(pause).await;
                }
                match timeout(DIAL_TIMEOUT, endpoint.connect_coordinator(party, service)).await {
                    Ok(Ok(channel)) => return Ok(channel),
                    Ok(Err(error)) if !error.is_transient() => return Err(error),
                    _ => pause = REDIAL,
                }
            }
        };
        let channel = match &mut self.current {
            None => dial_after(Duration::ZERO).await?,
            Some(current) => tokio::select! {
                biased;
                message = current.receiver.recv() => match message {
                    Ok(message) => {
                        self.replaced = None;
                        return Ok(ConnectionEvent::Message(message));
                    }
                    Err(error) if error.is_transient() => dial_after(REDIAL).await?,
                    Err(error) => return Err(error),
                },
                channel = dial_after(SILENCE) => channel?,
            },
        };
        let sender = channel.sender.clone();
        self.replaced = self.current.replace(channel);
        Ok(ConnectionEvent::Connected(sender))
    }

    /// Like [`ReconnectingClient::next`], for a node: a refusal is logged and waited out, since an operator can repair its cause.
    pub async fn next_patiently<T: DeserializeOwned>(&mut self) -> ConnectionEvent<T> {
        loop {
            match self.next().await {
                Ok(heard) => return heard,
                Err(error) => tracing::error!(party = self.party, %error, "cannot join the coordinator"),
            }
            sleep(DIAL_TIMEOUT).await;
        }
    }
}
