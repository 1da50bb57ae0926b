//! A party's copy of the snapshot log: the rules of [`crate::commit`], joined to a catalog and keys.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, MutexGuard, watch};
use trefoil_wire::{PrivateKey, PublicKey, Signature};

use crate::catalog::Term;
use crate::commit::{FetchToken, PROPOSER, Refusal, Replica};
use crate::{Entry, History, Position, Snapshot, StoreError, decode, encode};

const PREFIX: &str = "log/";
/// Keeps a reply well inside one frame even when an entry lists thousands of chunks.
const ENTRIES_PER_EXCERPT: usize = 16;

/// Why the log did not do what was asked.
#[derive(Debug, thiserror::Error)]
pub enum LogError {
    /// The catalog failed.
    #[error(transparent)]
    Store(#[from] StoreError),
    /// The rules do not allow a signature now.
    #[error("this party does not sign: {0}")]
    Refused(#[from] Refusal),
    /// Somebody has cheated.
    #[error("an entry of the snapshot log lacks a party's signature")]
    Forged,
    /// Somebody has cheated.
    #[error("party {0} has another snapshot log than this party")]
    Forked(usize),
}

/// A peer's answer to "what do you have after this number?".
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Excerpt {
    /// Its newest snapshot.
    pub head: Position,
    /// The first few of the entries that were asked for.
    pub entries: Vec<Entry>,
}

struct State {
    replica: Replica,
    /// An entry whose write may or may not have happened. Nothing else is decided until it has.
    unsettled: Option<Entry>,
}

/// The log, for one run of a coordinator.
pub struct Log {
    term: Arc<Term>,
    key: PrivateKey,
    keys: [Vec<PublicKey>; 3],
    state: Mutex<State>,
    history: watch::Sender<History>,
}

impl Log {
    /// Reads the log as far as it is sound. What lies beyond damage is fetched again from the peers.
    pub async fn open(
        term: Arc<Term>,
        party: usize,
        key: PrivateKey,
        keys: [Vec<PublicKey>; 3],
    ) -> Result<Self, StoreError> {
        let mut history = History::default();
        for (name, bytes) in term.catalog().list(PREFIX).await? {
            match decode::<Entry>(&bytes) {
                Some(entry) if entry.snapshot.parent == history.head() && entry.is_signed_by(&keys) => {
                    history.push(entry);
                }
                _ => {
                    tracing::warn!(name, "the snapshot log is damaged from here on");
                    break;
                }
            }
        }
        let state = Mutex::new(State { replica: Replica::recover(party, history.head()), unsettled: None });
        Ok(Self { term, key, keys, state, history: watch::Sender::new(history) })
    }

    /// The stored entries. The log cannot grow while this is held, so it must not be held for long.
    pub fn history(&self) -> watch::Ref<'_, History> {
        self.history.borrow()
    }

    /// Tells when the log grows.
    pub fn subscribe(&self) -> watch::Receiver<History> {
        self.history.subscribe()
    }

    /// Whether the log is known to have every acknowledged entry.
    pub async fn is_caught_up(&self) -> Result<bool, StoreError> {
        Ok(self.settled().await?.replica.is_caught_up())
    }

    /// Answers a peer that has the entries up to `number`.
    pub async fn excerpt(&self, number: u64) -> Result<Excerpt, StoreError> {
        drop(self.settled().await?);
        self.term.confirm().await?;
        let history = self.history();
        let entries = history.after(number).take(ENTRIES_PER_EXCERPT).cloned().collect();
        Ok(Excerpt { head: history.head(), entries })
    }

    /// The number to ask a peer about, and the ticket that its answer is to be taken in with.
    pub async fn begin_fetch(&self) -> Result<(u64, FetchToken), StoreError> {
        let state = self.settled().await?;
        Ok((state.replica.head().number, state.replica.fetch_token()))
    }

    /// Takes in a peer's answer. Returns whether this party now has all that the peer had.
    pub async fn absorb(
        &self,
        peer: usize,
        fetch_token: FetchToken,
        excerpt: Excerpt,
    ) -> Result<bool, LogError> {
        let mut state = self.settled().await?;
        for entry in excerpt.entries {
            if state.replica.may_store(peer, fetch_token, entry.snapshot.parent) {
                self.append(&mut state, entry).await?;
            }
        }
        let level = state.replica.head().number >= excerpt.head.number;
        if level && !self.history().contains(excerpt.head) {
            return Err(LogError::Forked(peer));
        }
        state.replica.compare(peer, excerpt.head.number);
        Ok(level)
    }

    /// A follower's signature on a proposal. The caller has checked it, and holds its objects durably.
    pub async fn sign(&self, snapshot: &Snapshot) -> Result<Signature, LogError> {
        let mut state = self.settled().await?;
        self.term.confirm().await?;
        state.replica.sign(snapshot.parent)?;
        Ok(snapshot.position().sign(&self.key))
    }

    /// The proposer's last step: adds its own signature to the followers', and stores the entry.
    pub async fn complete(&self, snapshot: Snapshot, followers: [Signature; 2]) -> Result<(), LogError> {
        let mut state = self.settled().await?;
        state.replica.sign(snapshot.parent)?;
        let mut signatures = followers.to_vec();
        signatures.insert(PROPOSER, snapshot.position().sign(&self.key));
        let signatures = signatures.try_into().expect("two and one are three");
        self.append(&mut state, Entry { snapshot: snapshot.into(), signatures }).await
    }

    async fn append(&self, state: &mut State, entry: Entry) -> Result<(), LogError> {
        if !entry.is_signed_by(&self.keys) {
            return Err(LogError::Forged);
        }
        state.unsettled = Some(entry);
        Ok(self.settle(state).await?)
    }

    async fn settled(&self) -> Result<MutexGuard<'_, State>, StoreError> {
        let mut state = self.state.lock().await;
        self.settle(&mut state).await?;
        Ok(state)
    }

    async fn settle(&self, state: &mut State) -> Result<(), StoreError> {
        let Some(entry) = state.unsettled.clone() else { return Ok(()) };
        let position = entry.snapshot.position();
        self.term.write(&[(&format!("{PREFIX}{:020}", position.number), Some(&encode(&entry)))]).await?;
        state.unsettled = None;
        state.replica.stored(position);
        self.history.send_modify(|history| history.push(entry));
        Ok(())
    }
}
