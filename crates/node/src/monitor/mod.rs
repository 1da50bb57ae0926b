//! What a node shows to its own operator, and the one order that it takes from them: to drain.

pub mod metrics;

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::watch;
use trefoil_protocol::status::{Pace, Probe, Probes, SelfTest, Status};

use crate::Config;

/// How often a node says how it is.
pub const PERIOD: Duration = Duration::from_millis(250);
/// A node that has not said so for this long is stuck.
const STUCK_AFTER: Duration = Duration::from_secs(30);
/// For so long after its metrics were read, a node takes it that they will be again.
const WATCHED_FOR: Duration = Duration::from_secs(600);

/// What a node is doing.
#[derive(Clone)]
pub enum Condition {
    /// It is opening its store or its catalog.
    Starting,
    /// A coordinator that waits to be elected.
    Standby(Probes),
    InCharge(Arc<Status>),
    Working {
        has_coordinator: bool,
        has_store: bool,
        attempts: usize,
        pace: Pace,
    },
}

/// A handle on one running node. Clones share it.
#[derive(Clone)]
pub struct Monitor {
    condition: Arc<Mutex<(Condition, Instant)>>,
    /// Once it is told to drain: the most time that it may take.
    drain: watch::Sender<Option<Duration>>,
    certificate_expiry_s: Option<u64>,
    metrics_read: Arc<Mutex<Option<Instant>>>,
}

impl Monitor {
    /// For the node that will run with these settings.
    pub fn new(config: &Config) -> Self {
        Self {
            condition: Arc::new(Mutex::new((Condition::Starting, Instant::now()))),
            drain: watch::Sender::new(None),
            certificate_expiry_s: expiry_s(config),
            metrics_read: Arc::default(),
        }
    }

    /// Tells the node to finish or hand over its work, and to stop, within `timeout`.
    pub fn drain(&self, timeout: Duration) {
        self.drain.send_replace(Some(timeout));
    }

    /// Fails only if a restart would help. A missing peer, store or catalog is no such case.
    pub fn health(&self) -> Result<&'static str, &'static str> {
        let is_stuck = self.is_serving() && self.condition.lock().1.elapsed() > STUCK_AFTER;
        if is_stuck { Err("stuck") } else { Ok("alive") }
    }

    /// Whether it has begun its work, and is no standby.
    pub fn is_serving(&self) -> bool {
        matches!(self.condition(), Condition::InCharge(_) | Condition::Working { .. })
    }

    /// Whether the node does its own part. It does not depend on the other parties, or their outage would stop
    /// this party's upgrades, and three that start together would wait for each other.
    pub fn readiness(&self) -> Result<&'static str, &'static str> {
        match self.condition() {
            _ if self.is_draining() => Err("draining"),
            Condition::Starting => Err("starting"),
            Condition::Standby(probes) => own_fault(&probes, None).map_or(Ok("standing by"), Err),
            Condition::InCharge(status) => {
                own_fault(&status.probes, status.self_test.as_ref()).map_or(Ok("in charge"), Err)
            }
            Condition::Working { has_store: false, .. } => Err("cannot reach its store"),
            Condition::Working { has_coordinator: true, .. } => Ok("working"),
            Condition::Working { .. } => Err("has no coordinator"),
        }
    }

    /// In Prometheus's text format.
    pub fn metrics(&self) -> String {
        *self.metrics_read.lock() = Some(Instant::now());
        metrics::render(self)
    }

    /// Whether somebody reads the metrics.
    pub fn is_watched(&self) -> bool {
        self.metrics_read.lock().is_some_and(|when| when.elapsed() < WATCHED_FOR)
    }

    /// Notes the node's condition now and again, for ever.
    pub async fn keep_noting(&self, condition: impl Fn() -> Condition) {
        loop {
            self.note(condition());
            tokio::time::sleep(4 * PERIOD).await;
        }
    }

    pub fn note(&self, condition: Condition) {
        *self.condition.lock() = (condition, Instant::now());
    }

    pub fn is_draining(&self) -> bool {
        self.drain.borrow().is_some()
    }

    /// Waits for the order to drain, and then for `finish`, but no longer than the order allows.
    pub async fn drain_by(&self, finish: impl Future<Output = ()>) {
        let timeout =
            self.drain.subscribe().wait_for(Option::is_some).await.ok().and_then(|timeout| *timeout);
        tracing::info!("draining");
        match tokio::time::timeout(timeout.unwrap_or_default(), finish).await {
            Ok(()) => tracing::info!("drained"),
            Err(_) => tracing::warn!("the drain has run out of time, and what is left will be done again"),
        }
    }

    fn condition(&self) -> Condition {
        self.condition.lock().0.clone()
    }
}

/// What is wrong between a coordinator and its own party's storage.
fn own_fault(probes: &Probes, self_test: Option<&SelfTest>) -> Option<&'static str> {
    let reads = [(&probes.catalog, "cannot use its catalog"), (&probes.store, "cannot reach its store")];
    let writes = self_test.into_iter().flat_map(|test| {
        [(&test.catalog, "cannot write to its catalog"), (&test.store, "cannot write to its store")]
    });
    let has_failed = |(probe, _): &(&Probe, _)| matches!(probe, Some(Err(_)));
    reads.into_iter().chain(writes).find(has_failed).map(|(_, fault)| fault)
}

fn expiry_s(config: &Config) -> Option<u64> {
    use x509_cert::der::Decode;
    let certificate = x509_cert::Certificate::from_der(&config.credential.certificate_der().ok()?).ok()?;
    Some(certificate.tbs_certificate().validity().not_after.to_unix_duration().as_secs())
}
