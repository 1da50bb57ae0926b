//! The worker's news on its way to one coordinator.
//!
//! Results together may be larger than a connection's queue, so each event waits here for room. None is left out.

use tokio::sync::mpsc;
use trefoil_protocol::work::WorkerEvent;
use trefoil_wire::Sender;

pub struct Outbox {
    events: mpsc::UnboundedSender<WorkerEvent>,
    coordinator: Sender,
}

impl Outbox {
    /// What waits is dropped with the connection, which gives up a coordinator that does not read.
    pub fn new(coordinator: Sender) -> Self {
        let ((events, mut waiting), sender) = (mpsc::unbounded_channel(), coordinator.clone());
        tokio::spawn(async move {
            while let Some(event) = waiting.recv().await {
                if let Err(error) = sender.send(&event).await {
                    tracing::info!(%error, "cannot report to the coordinator");
                    return sender.close();
                }
            }
        });
        Self { events, coordinator }
    }

    pub fn post(&self, event: WorkerEvent) {
        // If the connection has ended, the next hello says it all again.
        _ = self.events.send(event);
    }

    pub fn close(&self) {
        self.coordinator.close();
    }
}
