//! Copies into this party's audit log the queries that it has lost, and that the other parties' logs still have.
//!
//! Usually a query is copied only if both others have it, since one of them may make things up. A party that may have
//! lost part of its log also takes the word of one, or two losses in quick succession would lose a query for good. That
//! is so whenever a coordinator takes charge, since an old catalog looks like any other.
//!
//! Each copy names its witnesses, and one with a single witness is not held against its researcher's quota. Nor
//! does it make its holder a second witness.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::time::{Duration, Instant};

use trefoil_protocol::audit::{Ending, Entry, RemoteLog};
use trefoil_store::Digest;
use trefoil_store::upload::Failure;
use trefoil_wire::{Endpoint, PARTIES, Party};

use super::{Audit, DAY_S, MAX_SQL_BYTES, now_s, read_since};

const PERIOD: Duration = Duration::from_secs(300);
const RETRY_PAUSE: Duration = Duration::from_secs(2);
/// How long one party's log is read at first, so that it cannot keep the other's from being used. It doubles whenever
/// it runs out, since the log may really be that long.
const FIRST_PATIENCE: Duration = Duration::from_secs(60);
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
    let (mut pause, mut patience, mut is_first) = (RETRY_PAUSE, FIRST_PATIENCE, true);
    loop {
        let pass = async {
            if scrubbed.is_none_or(|then| then.elapsed().as_secs() > DAY_S) {
                audit.pages.scrub(audit.newest_page()).await?;
                scrubbed = Some(Instant::now());
            }
            restore(audit, endpoint, is_first, &mut patience).await
        };
        match pass.await {
            Ok(()) => {
                (pause, is_first) = (RETRY_PAUSE, false);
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

async fn restore(
    audit: &Audit,
    endpoint: &Endpoint,
    is_first: bool,
    patience: &mut Duration,
) -> Result<(), Failure> {
    let (began_s, compared_s) = (now_s(), audit.pages.compared_s().await?);
    let (since_s, is_after_loss) = (compared_s.saturating_sub(SLACK_S), is_first || compared_s == 0);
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
                bytes += missing.note(peer, entry);
            }
        };
        let read = tokio::time::timeout(*patience, read_since(since_s, |page| log.page(page), note)).await;
        if read.is_err() {
            *patience = patience.saturating_mul(2);
        }
        let is_too_long = read.is_err() || bytes >= MAX_PASS_BYTES;
        failure = read.ok().and_then(Result::err).or(failure);
        if is_too_long {
            failure = Some(Failure::Unavailable(format!("party {peer} has more than one pass can take")));
        }
    }

    let entries = missing.with_witnesses(if is_after_loss { 1 } else { 2 }, began_s);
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
    copies: BTreeMap<Digest, Accounts>,
}

/// What the other parties say of one query.
struct Accounts {
    /// Its `restored_from` is the first party that had it.
    entry: Entry,
    /// Those that recorded it themselves, or had it from two others.
    witnesses: BTreeSet<Party>,
}

impl Missing {
    /// Takes one party's entry, and returns roughly how much memory that took.
    fn note(&mut self, party: Party, entry: Entry) -> usize {
        let identity = entry.question.identity();
        let bytes = trefoil_store::encode(&entry).len();
        if self.own.contains(&identity)
            || bytes > MAX_SQL_BYTES + MAX_OTHER_BYTES
            || !entry.question.is_genuine()
        {
            return 0;
        }
        let witness = (entry.restored_from.len() != 1).then_some(party);
        let Some(Accounts { entry: known, witnesses }) = self.copies.get_mut(&identity) else {
            let entry = Entry { restored_from: vec![party], ..entry };
            self.copies.insert(identity, Accounts { entry, witnesses: witness.into_iter().collect() });
            return bytes;
        };
        // Where they differ, the copy takes the account by which more has left the network, and more lately.
        known.time_s = known.time_s.max(entry.time_s);
        if entry.ending == Some(Ending::Answered) {
            known.ending = entry.ending;
        }
        known.output = known.output.take().into_iter().chain(entry.output).max_by_key(|output| output.bits);
        witnesses.extend(witness);
        0
    }

    /// The copies that have so many witnesses, oldest first. Any party that has a query will do for one.
    fn with_witnesses(self, at_least: usize, now_s: u64) -> Vec<Entry> {
        let copy = |Accounts { mut entry, witnesses }| {
            if !witnesses.is_empty() {
                entry.restored_from = Vec::from_iter(witnesses);
            }
            entry.time_s = entry.time_s.min(now_s);
            (entry.restored_from.len() >= at_least).then_some(entry)
        };
        let mut entries: Vec<Entry> = self.copies.into_values().filter_map(copy).collect();
        entries.sort_by_key(|entry| entry.time_s);
        entries
    }
}

#[cfg(test)]
mod tests {
    use trefoil_protocol::audit::Question;
    use trefoil_protocol::query::{Reading, Request};
    use trefoil_store::Position;
    use trefoil_wire::PrivateKey;

    use super::*;

    /// The witnesses of what party 0 copies, if the others have one query from these parties.
    fn witnesses(accounts: &[(Party, &[Party])], at_least: usize) -> Vec<Vec<Party>> {
        let (key, reading) = (PrivateKey::generate(), Reading::Newest { at_least: 0 });
        let request = Request { nonce: Digest([0; 32]), sql: "SELECT 1".into(), reading };
        let (researcher, signature, snapshot) = ("Ada".into(), request.sign(&key), Position::default());
        let question = Question { researcher, key: key.public(), request, signature, snapshot };
        let mut missing = Missing::default();
        for &(party, from) in accounts {
            let (question, restored_from) = (question.clone(), from.to_vec());
            missing.note(party, Entry { question, time_s: 0, output: None, ending: None, restored_from });
        }
        missing.with_witnesses(at_least, 0).into_iter().map(|entry| entry.restored_from).collect()
    }

    #[test]
    fn one_party_cannot_make_two_witnesses() {
        assert_eq!(witnesses(&[(1, &[]), (2, &[0, 1])], 2), [[1, 2]]);
        assert!(witnesses(&[(1, &[2]), (2, &[])], 2).is_empty());
        assert!(witnesses(&[(2, &[]), (2, &[1]), (2, &[0, 1])], 2).is_empty());
        assert_eq!(witnesses(&[(1, &[2]), (2, &[])], 1), [[2]]);
        assert_eq!(witnesses(&[(1, &[2])], 1), [[1]]);
    }
}
