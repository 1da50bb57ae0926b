//! Copies into this party's audit log the queries that it has lost, and that the other parties' logs still have.
//!
//! Usually a query is copied only if both others have it, since one of them may make things up. A party that has lost
//! part of its log for certain also takes the word of one, or two losses in quick succession would lose a query for
//! good. Each copy names its witnesses, and one with a single witness is not held against its researcher's quota.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::time::{Duration, Instant};

use trefoil_protocol::audit::{Ending, Entry, RemoteLog};
use trefoil_store::Digest;
use trefoil_store::upload::Failure;
use trefoil_wire::{Endpoint, PARTIES};

use super::{Audit, DAY_S, MAX_SQL_BYTES, now_s, read_since};

const PERIOD: Duration = Duration::from_secs(300);
const RETRY_PAUSE: Duration = Duration::from_secs(2);
/// How far the parties' clocks, and the times at which they record one query, may be apart.
const SLACK_S: u64 = 3600;
/// A query that is younger than this, and has not ended, may be on its way to this party.
const ARRIVAL_S: u64 = 60;
/// The most text that one pass takes from one party. What is left waits for the next pass.
const MAX_PASS_BYTES: usize = 256 << 20;

/// Room in an entry for all but the text.
const MAX_OTHER_BYTES: usize = 8 << 10;

/// Keeps the log whole, for ever.
pub(crate) async fn keep_restoring(audit: &Audit, endpoint: &Endpoint) -> Infallible {
    let mut scrubbed: Option<Instant> = None;
    let mut pause = RETRY_PAUSE;
    loop {
        let pass = async {
            if scrubbed.is_none_or(|then| then.elapsed().as_secs() > DAY_S) {
                audit.pages.scrub(audit.newest_page()).await?;
                scrubbed = Some(Instant::now());
            }
            restore(audit, endpoint).await
        };
        match pass.await {
            Ok(()) => {
                pause = RETRY_PAUSE;
                tokio::time::sleep(PERIOD).await;
            }
            Err(failure) => {
                tracing::debug!(%failure, "cannot compare the audit log with the other parties'");
                tokio::time::sleep(pause).await;
                pause = PERIOD.min(pause + RETRY_PAUSE);
            }
        }
    }
}

async fn restore(audit: &Audit, endpoint: &Endpoint) -> Result<(), Failure> {
    let (began_s, compared_s) = (now_s(), audit.pages.compared_s().await?);
    let (since_s, is_after_loss) = (compared_s.saturating_sub(SLACK_S), compared_s == 0);
    let mut missing = Missing::default();
    audit.flush().await;
    let note_own = |_, entry: Entry| _ = missing.own.insert(entry.question.identity());
    read_since(since_s.saturating_sub(SLACK_S), |page| audit.page(page), note_own).await?;

    let mut failure = None;
    for peer in (0..PARTIES).filter(|&party| party != endpoint.party()) {
        let (log, mut bytes) = (RemoteLog::new(endpoint, peer), 0);
        let note = |_, entry: Entry| {
            let has_arrived = entry.ending.is_some() || entry.time_s.saturating_add(ARRIVAL_S) < began_s;
            // After a loss nothing is put off, since the witness may be the next to lose its log.
            if (has_arrived || is_after_loss) && entry.time_s >= since_s && bytes < MAX_PASS_BYTES {
                bytes += missing.note(Entry { restored_from: vec![peer], ..entry });
            }
        };
        failure = read_since(since_s, |page| log.page(page), note).await.err().or(failure);
        if bytes >= MAX_PASS_BYTES {
            failure = Some(Failure::Unavailable(format!("party {peer} has more than one pass can take")));
        }
    }

    let min_witnesses = if is_after_loss { 1 } else { 2 };
    let mut entries: Vec<_> =
        missing.entries.into_values().filter(|it| it.restored_from.len() >= min_witnesses).collect();
    entries.sort_by_key(|entry| entry.time_s);
    if !entries.is_empty() {
        tracing::warn!(queries = entries.len(), "restoring the audit log from the other parties");
    }
    audit.add_restored(entries).await;
    match failure {
        Some(failure) => Err(failure),
        None => Ok(audit.pages.set_compared_s(began_s).await?),
    }
}

/// The queries that others have and this party lacks.
#[derive(Default)]
struct Missing {
    own: BTreeSet<Digest>,
    entries: BTreeMap<Digest, Entry>,
}

impl Missing {
    /// Takes one witness's entry, and returns roughly how much memory that took.
    fn note(&mut self, mut entry: Entry) -> usize {
        let identity = entry.question.identity();
        let bytes = trefoil_store::encode(&entry).len();
        if self.own.contains(&identity)
            || bytes > MAX_SQL_BYTES + MAX_OTHER_BYTES
            || !entry.question.is_genuine()
        {
            return 0;
        }
        let Some(known) = self.entries.get_mut(&identity) else {
            self.entries.insert(identity, entry);
            return bytes;
        };
        // Where the witnesses differ, the copy takes the account by which more has left the network.
        known.time_s = known.time_s.min(entry.time_s);
        if entry.ending == Some(Ending::Answered) {
            known.ending = entry.ending;
        }
        known.output = known.output.take().into_iter().chain(entry.output).max_by_key(|output| output.bits);
        known.restored_from.append(&mut entry.restored_from);
        known.restored_from.dedup();
        0
    }
}
