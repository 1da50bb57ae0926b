//! A standing connection to whichever coordinator is in charge of a party.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep};

use crate::activity::{Activity, sleep_awake};
use crate::{Channel, Endpoint, Party, Peak, Sender, Service, WireError, stretched};

/// How often a coordinator speaks on a tether when it has nothing to say.
pub const COORDINATOR_HEARTBEAT: Duration = Duration::from_millis(100);
/// After this long without a byte, a standby may have taken over. A coordinator that has lately been slow gets twice its
/// longest pause, up to [`SILENCE_WITHIN_MESSAGE`].
const SILENCE: Duration = Duration::from_millis(600);
/// The same within a message. A new connection would begin it again, and a slow link delivers it in bursts.
const SILENCE_WITHIN_MESSAGE: Duration = Duration::from_secs(4);
/// After this long another dial begins. The earlier one goes on, since the way may only be long.
const DIAL_PERIOD: Duration = Duration::from_secs(1);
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
    /// When [`ReconnectingClient::next_within`] began to wait for the next message.
    waiting_since: Option<Instant>,
    /// Of the waits for a message.
    pauses: Peak,
}

impl ReconnectingClient {
    /// A tether that has yet to dial.
    pub fn new(endpoint: &Endpoint, party: Party, service: Service) -> Self {
        Self {
            endpoint: endpoint.clone(),
            party,
            service,
            current: None,
            replaced: None,
            waiting_since: None,
            pauses: Peak::default(),
        }
    }

    /// Waits for a message, and dials for as long as none comes. It fails only if we are refused.
    pub async fn next<T: DeserializeOwned>(&mut self) -> Result<ConnectionEvent<T>, WireError> {
        let (endpoint, party, service) = (&self.endpoint, self.party, self.service);
        let dial_after = async |pause: Duration| {
            let dial = async |pause: Duration| {
                if !pause.is_zero() {
                    sleep(pause).await;
                }
                endpoint.connect_coordinator(party, service).await
            };
            let mut dials = FuturesUnordered::from_iter([dial(pause)]);
            loop {
                match tokio::time::timeout(DIAL_PERIOD, dials.next()).await {
                    Ok(Some(Ok(channel))) => return Ok(channel),
                    Ok(Some(Err(error))) if !error.is_transient() => return Err(error),
                    Ok(Some(Err(_))) if !dials.is_empty() => {}
                    _ => dials.push(dial(REDIAL)),
                }
            }
        };
        let began = Instant::now();
        let silence = (2 * self.pauses.at(began.into_std()))
            .clamp(stretched(SILENCE), stretched(SILENCE_WITHIN_MESSAGE));
        let channel = match &mut self.current {
            None => dial_after(Duration::ZERO).await?,
            Some(current) => tokio::select! {
                biased;
                message = current.receiver.recv() => match message {
                    Ok(message) => {
                        self.replaced = None;
                        self.pauses.note(began.elapsed().min(stretched(SILENCE_WITHIN_MESSAGE)), Instant::now().into_std());
                        return Ok(ConnectionEvent::Message(message));
                    }
                    Err(error) if error.is_transient() => dial_after(REDIAL).await?,
                    Err(error) => return Err(error),
                },
                channel = while_silent(&current.sender.activity, silence, || dial_after(Duration::ZERO)) => channel?,
            },
        };
        let sender = channel.sender.clone();
        self.replaced = self.current.replace(channel);
        Ok(ConnectionEvent::Connected(sender))
    }

    /// Like [`ReconnectingClient::next`], but it fails if no message has come for `timeout`, on however many
    /// connections. The time in which one is in transit does not count.
    pub async fn next_within<T: DeserializeOwned>(
        &mut self,
        timeout: Duration,
    ) -> Result<ConnectionEvent<T>, WireError> {
        let began = *self.waiting_since.get_or_insert_with(Instant::now);
        let activity = self.current.as_ref().map(|current| current.sender.activity.clone());
        let expiry = async {
            match activity {
                Some(activity) => activity.expire(began, timeout).await,
                None => sleep_awake(began + stretched(timeout), timeout).await,
            }
        };
        let event = tokio::select! {
            biased;
            event = self.next() => event,
            () = expiry => Err(WireError::Timeout),
        };
        if !matches!(event, Ok(ConnectionEvent::Connected(_))) {
            self.waiting_since = None;
        }
        event
    }

    /// Like [`ReconnectingClient::next`], for a node: a refusal is logged and waited out, since an operator can repair its cause.
    pub async fn next_patiently<T: DeserializeOwned>(&mut self) -> ConnectionEvent<T> {
        loop {
            match self.next().await {
                Ok(heard) => return heard,
                Err(error) => tracing::error!(party = self.party, %error, "cannot join the coordinator"),
            }
            sleep(DIAL_PERIOD).await;
        }
    }
}

/// Runs `dial` whenever a connection has fallen silent, and gives that up if a byte comes first.
async fn while_silent<F: Future>(activity: &Activity, silence: Duration, dial: impl Fn() -> F) -> F::Output {
    let began = Instant::now();
    loop {
        let heard = activity.heard();
        let limit = if activity.is_within_message() { stretched(SILENCE_WITHIN_MESSAGE) } else { silence };
        // No longer, since the message may end meanwhile.
        sleep(silence.min((heard.max(began) + limit).duration_since(Instant::now()))).await;
        if activity.heard() > heard || heard.max(began).elapsed() < limit {
            continue;
        }
        let spoken = async {
            while activity.heard() == heard {
                sleep(REDIAL).await;
            }
        };
        // A coordinator that wakes up may answer the dial before it has sent its heartbeats.
        let dial = async { (dial().await, sleep(COORDINATOR_HEARTBEAT).await).0 };
        tokio::select! {
            biased;
            () = spoken => {}
            dialled = dial => return dialled,
        }
    }
}
