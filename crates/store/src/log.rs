//! A party's copy of the snapshot log: the rules of [`crate::commit`], joined to a catalog, a store and keys.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, MutexGuard, watch};
use trefoil_wire::{Network, PrivateKey, Signature, SigningKeys};

use crate::catalog::Term;
use crate::commit::{Answer, ENTRIES_PER_ANSWER, Fork, PROPOSER, Question, Refusal, Replica};
use crate::history::BadSignature;
use crate::{Entry, History, LogCopy, Position, Snapshot, StoreError, decode, encode};

const PREFIX: &str = "log/";

/// Why the log did not do what was asked.
#[derive(Debug, thiserror::Error)]
pub enum LogError {
    /// The catalog or the store failed.
    #[error(transparent)]
    Store(#[from] StoreError),
    /// The rules do not allow a signature now.
    #[error("this party does not sign: {0}")]
    Refused(#[from] Refusal),
    /// Somebody has cheated, or this party has an old network file.
    #[error(transparent)]
    Forged(#[from] BadSignature),
    /// Somebody has cheated.
    #[error("party {0} sent entries of the snapshot log that do not follow each other")]
    Unchained(usize),
    /// Somebody has cheated, or has restored an entry that was never acknowledged and has been replaced.
    #[error("the snapshot log is forked: {0}. `trefoil log compare` tells which party must give way")]
    Forked(#[from] Fork),
}

/// A party's answer to a [`Question`], as it is sent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Excerpt {
    /// Whether it is recovering.
    pub is_recovering: bool,
    /// The number of its newest snapshot.
    pub length: u64,
    /// Its last entry among those that the asker should have too.
    pub base: Option<Position>,
    /// The next few.
    pub entries: Vec<Entry>,
}

/// What a log is made from.
pub struct LogParts {
    /// The coordinator's time in charge, and its catalog.
    pub term: Arc<Term>,
    /// The second copy.
    pub copy: LogCopy,
    /// Whose log it is.
    pub party: usize,
    /// What it signs with.
    pub key: PrivateKey,
    /// What parties 0, 1 and 2 sign with.
    pub keys: [SigningKeys; 3],
}

impl LogParts {
    /// For `party` of `network`, whose object store is at `store`.
    pub fn new(
        term: Arc<Term>,
        store: &str,
        network: &Network,
        party: usize,
        key: PrivateKey,
    ) -> Result<Self, StoreError> {
        Ok(Self { term, copy: LogCopy::open(store)?, party, key, keys: network.signing_keys() })
    }
}

struct State {
    replica: Replica<Position>,
    /// An entry whose write may or may not have happened. Nothing else is decided until it has.
    unsettled: Option<Entry>,
}

/// The log, for one run of a coordinator.
pub struct Log {
    parts: LogParts,
    state: Mutex<State>,
    /// Held for the length of a round.
    round: Mutex<()>,
    /// The entries up to this number are in the second copy. `None` until that has been looked at.
    copied: Mutex<Option<u64>>,
    history: watch::Sender<History>,
}

impl Log {
    /// Reads the log as far as it is sound. What lies beyond damage is fetched again.
    pub async fn open(parts: LogParts) -> Result<Self, StoreError> {
        let mut history = History::default();
        for (name, bytes) in parts.term.catalog().list(PREFIX).await? {
            let entry = decode::<Entry>(&bytes).filter(|entry| entry.snapshot.parent == history.head());
            match entry.map(|entry| entry.check_signatures(&parts.keys).map(|()| entry)) {
                Some(Ok(entry)) => history.push(entry),
                // It may have been acknowledged, so it must not be dropped for a mistake in the network file.
                Some(Err(error @ BadSignature::RetiredKey { .. })) => {
                    return Err(StoreError::Configuration(format!(
                        "the network file does not fit this party's log: {error}. Retire the key at a later snapshot"
                    )));
                }
                Some(Err(BadSignature::Unknown { .. })) | None => {
                    tracing::warn!(name, "the snapshot log is damaged from here on");
                    break;
                }
            }
        }
        let replica = Replica::recover(parts.party, history.positions().collect());
        let state = Mutex::new(State { replica, unsettled: None });
        let (round, copied) = Default::default();
        Ok(Self { parts, state, round, copied, history: watch::Sender::new(history) })
    }

    /// The stored entries. The log cannot grow while this is held, so it must not be held for long.
    pub fn history(&self) -> watch::Ref<'_, History> {
        self.history.borrow()
    }

    /// Tells when the log grows.
    pub fn subscribe(&self) -> watch::Receiver<History> {
        self.history.subscribe()
    }

    /// Answers another party.
    pub async fn excerpt(&self, question: Question) -> Result<Excerpt, StoreError> {
        let Answer { is_recovering, length, base, entries, .. } = self.settled().await?.replica.answer(question);
        self.parts.term.confirm().await?;
        let entries = self.history().after(question.after).take(entries.len()).cloned().collect();
        Ok(Excerpt { is_recovering, length, base, entries })
    }

    /// Has `ask` put a question to both other parties, and stores what their answers allow. Returns whether this
    /// party now has all that they had.
    pub async fn run_round<E, F>(&self, ask: impl FnOnce(Question) -> F) -> Result<bool, E>
    where
        E: From<LogError>,
        F: Future<Output = Result<[(usize, Excerpt); 2], E>>,
    {
        let _only_round = self.round.lock().await;
        let question = self.settled().await.map_err(LogError::from)?.replica.begin_round();
        let mut excerpts = Vec::from(ask(question).await?);
        if question.is_recovering {
            excerpts.push((self.parts.party, self.excerpt_of_copy(question).await.map_err(LogError::from)?));
        }
        Ok(self.end_round(question, &excerpts).await?)
    }

    async fn end_round(&self, question: Question, excerpts: &[(usize, Excerpt)]) -> Result<bool, LogError> {
        let answers = excerpts.iter().map(|(party, excerpt)| self.check(*party, excerpt));
        let answers = answers.collect::<Result<Vec<_>, _>>()?;
        let mut state = self.settled().await?;
        for position in state.replica.entries_to_store(question, &answers)? {
            let (party, entry) = find(excerpts, &answers, position);
            if entry.snapshot.parent != self.history().head() {
                return Err(LogError::Unchained(party));
            }
            self.append(&mut state, entry.clone()).await?;
        }
        Ok(state.replica.end_round(&answers))
    }

    fn check(&self, party: usize, excerpt: &Excerpt) -> Result<Answer<Position>, LogError> {
        let &Excerpt { is_recovering, length, base, .. } = excerpt;
        let (mut parent, mut entries) = (base.unwrap_or_default(), Vec::new());
        for entry in excerpt.entries.iter().take(ENTRIES_PER_ANSWER) {
            if entry.snapshot.parent != parent {
                return Err(LogError::Unchained(party));
            }
            entry.check_signatures(&self.parts.keys)?;
            parent = entry.snapshot.position();
            entries.push(parent);
        }
        Ok(Answer { party, is_recovering, length, base, entries })
    }

    /// What the second copy has beyond the catalog.
    async fn excerpt_of_copy(&self, question: Question) -> Result<Excerpt, StoreError> {
        let base = self.history().position(question.after).unwrap_or_default();
        let (mut head, mut entries) = (base, Vec::new());
        for position in self.parts.copy.positions().await? {
            // One more than a round stores, so that the length tells if another round is needed.
            if position.number != head.number + 1 || entries.len() > ENTRIES_PER_ANSWER {
                continue;
            }
            let Some(entry) = self.parts.copy.get(position).await? else { continue };
            if entry.snapshot.parent == head && entry.check_signatures(&self.parts.keys).is_ok() {
                head = position;
                entries.push(entry);
            }
        }
        Ok(Excerpt { is_recovering: true, length: head.number, base: (base.number > 0).then_some(base), entries })
    }

    /// Brings the second copy level with the catalog. No receipt may be given before that.
    pub async fn update_copy(&self) -> Result<(), StoreError> {
        let mut copied = self.copied.lock().await;
        let mut present = BTreeSet::new();
        if copied.is_none() {
            present = self.parts.copy.positions().await?;
            let is_replaced = |it: &Position| self.history().position(it.number).is_some_and(|own| own != *it);
            self.parts.copy.delete(present.iter().copied().filter(is_replaced)).await?;
        }
        let wanted: Vec<_> = self.history().positions().skip(copied.unwrap_or(0) as usize).collect();
        for position in wanted {
            if !present.contains(&position) {
                let entry = self.history().after(position.number - 1).next().cloned();
                self.parts.copy.put(&entry.expect("the log only grows")).await?;
            }
            *copied = Some(position.number);
        }
        copied.get_or_insert(0);
        Ok(())
    }

    /// A follower's signature on a proposal. The caller has checked it, and holds its objects durably.
    pub async fn sign(&self, snapshot: &Snapshot) -> Result<Signature, LogError> {
        let state = self.settled().await?;
        self.parts.term.confirm().await?;
        state.replica.may_sign(parent_of(snapshot))?;
        Ok(snapshot.position().sign(&self.parts.key))
    }

    /// The proposer's part: `collect` gets the followers' signatures on a snapshot, and then this party adds its own
    /// and stores the entry. There must be one such call at a time.
    pub async fn propose<E: From<LogError>>(
        &self,
        collect: impl Future<Output = Result<(Snapshot, [Signature; 2]), E>>,
    ) -> Result<(), E> {
        self.state.lock().await.replica.begin_proposal();
        let (snapshot, followers) = collect.await?;
        Ok(self.complete(snapshot, followers).await?)
    }

    async fn complete(&self, snapshot: Snapshot, followers: [Signature; 2]) -> Result<(), LogError> {
        let mut state = self.settled().await?;
        state.replica.may_complete(parent_of(&snapshot))?;
        let mut signatures = followers.to_vec();
        signatures.insert(PROPOSER, snapshot.position().sign(&self.parts.key));
        let signatures = signatures.try_into().expect("two and one are three");
        let entry = Entry { snapshot: snapshot.into(), signatures };
        entry.check_signatures(&self.parts.keys)?;
        Ok(self.append(&mut state, entry).await?)
    }

    /// Drops the entries after number `keep`, from both copies. Only the resolution of a fork may do that.
    pub async fn truncate(self, keep: u64) -> Result<(), StoreError> {
        let LogParts { term, copy, .. } = &self.parts;
        copy.delete(copy.positions().await?.into_iter().filter(|position| position.number > keep)).await?;
        // From the end, so that an interruption leaves a log that is still seen to be forked.
        for (name, _) in term.catalog().list(PREFIX).await?.iter().rev() {
            if *name > key_of(keep) {
                term.write(&[(name, None)]).await?;
            }
        }
        Ok(())
    }

    /// The positions of this party's entries, with those that only the second copy has.
    pub async fn all_positions(&self) -> Result<Vec<Position>, StoreError> {
        let mut positions: Vec<_> = self.history().positions().collect();
        for position in self.parts.copy.positions().await? {
            if position.number == positions.len() as u64 + 1 {
                positions.push(position);
            }
        }
        Ok(positions)
    }

    async fn append(&self, state: &mut State, entry: Entry) -> Result<(), StoreError> {
        state.unsettled = Some(entry);
        self.settle(state).await
    }

    async fn settled(&self) -> Result<MutexGuard<'_, State>, StoreError> {
        let mut state = self.state.lock().await;
        self.settle(&mut state).await?;
        Ok(state)
    }

    async fn settle(&self, state: &mut State) -> Result<(), StoreError> {
        let Some(entry) = state.unsettled.clone() else { return Ok(()) };
        let position = entry.snapshot.position();
        self.parts.term.write(&[(&key_of(position.number), Some(&encode(&entry)))]).await?;
        state.unsettled = None;
        state.replica.stored(position);
        self.history.send_modify(|history| history.push(entry));
        Ok(())
    }
}

fn key_of(number: u64) -> String {
    format!("{PREFIX}{number:020}")
}

fn parent_of(snapshot: &Snapshot) -> Option<Position> {
    (snapshot.parent != Position::default()).then_some(snapshot.parent)
}

/// The entry at a position that one of the answers has shown, and who sent it.
fn find<'a>(
    excerpts: &'a [(usize, Excerpt)],
    answers: &[Answer<Position>],
    position: Position,
) -> (usize, &'a Entry) {
    let mut shown = excerpts.iter().zip(answers).filter_map(|((party, excerpt), answer)| {
        let index = answer.entries.iter().position(|shown| *shown == position)?;
        Some((*party, &excerpt.entries[index]))
    });
    shown.next().expect("only what was shown is stored")
}
