//! A party's copy of the snapshot log: the rules of [`crate::commit`], joined to a catalog, a store and keys.

mod copies;

use std::num::NonZeroU16;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, MutexGuard, watch};
use trefoil_wire::{PrivateKey, Signature, SigningKeys};

use crate::catalog::Term;
use crate::commit::{Answer, ENTRIES_PER_ANSWER, Fork, PROPOSER, Question, Refusal, Replica};
use crate::strays::{Shortfall, Strays, unreadable};
use crate::{BadSignature, Entry, History, LogCopy, Position, Snapshot, StoreError, StoredLog, encode};

/// So many entries move from the catalog to the store at a time.
const PAGE_ENTRIES: u64 = 64;
/// An answer full of such entries still fits into one frame.
const MAX_ENTRY_BYTES: usize = (240 << 20) / ENTRIES_PER_ANSWER;

/// Why the log did not do what was asked.
#[derive(Debug, thiserror::Error)]
pub enum LogError {
    /// The catalog or the store failed.
    #[error(transparent)]
    Store(#[from] StoreError),
    /// The rules do not allow a signature now.
    #[error("this party does not sign: {0}")]
    Refused(#[from] Refusal),
    /// The party is below what it has vouched for.
    #[error(transparent)]
    Short(#[from] Shortfall),
    /// An entry of so many bytes could not be sent to a party that lacks it.
    #[error("a snapshot of {0} bytes is too large for the log")]
    TooLarge(usize),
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

impl Excerpt {
    /// The answer of `party`, if the entries follow each other and all three parties have signed each.
    pub fn check(&self, party: usize, keys: &[SigningKeys; 3]) -> Result<Answer<Position>, LogError> {
        let (mut parent, mut entries) = (self.base.unwrap_or_default(), Vec::new());
        for entry in self.entries.iter().take(ENTRIES_PER_ANSWER) {
            if entry.snapshot.parent != parent {
                return Err(LogError::Unchained(party));
            }
            entry.check_signatures(keys)?;
            parent = entry.snapshot.position();
            entries.push(parent);
        }
        Ok(Answer { party, is_recovering: self.is_recovering, length: self.length, base: self.base, entries })
    }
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
    fn stored(&self) -> StoredLog<'_> {
        StoredLog { catalog: self.term.catalog(), copy: &self.copy }
    }
}

struct State {
    replica: Replica<Position>,
    /// An entry whose write may or may not have happened. Nothing else is decided until it has.
    unsettled: Option<Entry>,
    /// What the replica owes, and what is left of it.
    strays: Strays,
}

/// The log, for one run of a coordinator.
pub struct Log {
    parts: LogParts,
    state: Mutex<State>,
    /// Held for the length of a round.
    round: Mutex<()>,
    copied: Mutex<copies::Copied>,
    /// See [`Log::last_in_store`]. It is read without waiting for a write.
    last_in_store: AtomicU64,
    /// So many pages have been archived, or found to be. `None` until they have been looked at.
    archived: Mutex<Option<u64>>,
    had: parking_lot::Mutex<copies::Had>,
    page_entries: u64,
    history: watch::Sender<History>,
    shortfall: watch::Sender<Option<Shortfall>>,
}

impl Log {
    /// Reads the log from all its copies, before anybody is answered. What lies beyond a hole is fetched again.
    pub async fn open(parts: LogParts) -> Result<Self, StoreError> {
        let (history, strays) = parts.stored().read(&parts.keys).await?;
        let mut replica = Replica::recover(parts.party, history.positions().collect());
        for position in strays.positions() {
            match position == unreadable(position.number) {
                true => replica.owe_any(position.number),
                false => replica.owe(position.number, position),
            }
        }
        let shortfall = strays.shortfall(history.head().number);
        shortfall.inspect(|why| tracing::warn!(%why, "this party is below what it has vouched for"));
        Ok(Self {
            parts,
            state: Mutex::new(State { replica, unsettled: None, strays }),
            round: Mutex::default(),
            copied: Mutex::default(),
            last_in_store: AtomicU64::default(),
            archived: Mutex::default(),
            had: Default::default(),
            page_entries: PAGE_ENTRIES,
            history: watch::Sender::new(history),
            shortfall: watch::Sender::new(shortfall),
        })
    }

    /// Gives pages another length than the usual. Pages of any length are read.
    pub fn with_page_entries(self, entries: Option<NonZeroU16>) -> Self {
        Self { page_entries: entries.map_or(PAGE_ENTRIES, |entries| entries.get().into()), ..self }
    }

    /// Why this party must sign, answer and delete nothing, if its disks show a snapshot that its log lacks.
    pub fn shortfall(&self) -> Option<Shortfall> {
        *self.shortfall.borrow()
    }

    /// Takes in what has been found on the disks, and fails unless the log has all that they ever showed.
    async fn note_strays(&self, mut found: Strays) -> Result<(), LogError> {
        found.retain(|position| !self.history().contains(position));
        if found.positions().next().is_some() {
            let mut state = self.settled().await?;
            found.retain(|position| !self.history().contains(position));
            found.positions().for_each(|position| state.replica.owe(position.number, position));
            state.strays.append(found);
            self.update_shortfall(&state);
        }
        self.shortfall().map_or(Ok(()), |why| Err(why.into()))
    }

    fn update_shortfall(&self, state: &State) {
        self.shortfall.send_replace(state.strays.shortfall(state.replica.log().len() as u64));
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
        let Answer { is_recovering, length, base, entries, .. } =
            self.settled().await?.replica.answer(question);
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
            excerpts.push((self.parts.party, self.excerpt_of_strays(question).await));
        }
        Ok(self.end_round(question, &excerpts).await?)
    }

    async fn end_round(&self, question: Question, excerpts: &[(usize, Excerpt)]) -> Result<bool, LogError> {
        let answers = excerpts.iter().map(|(party, excerpt)| excerpt.check(*party, &self.parts.keys));
        let answers = answers.collect::<Result<Vec<_>, _>>()?;
        let mut state = self.settled().await?;
        for position in state.replica.entries_to_store(question, &answers)? {
            let (party, entry) = find(excerpts, &answers, position);
            if entry.snapshot.parent != self.history().head() {
                return Err(LogError::Unchained(party));
            }
            if let Some(parent) = self.history().after(position.number.saturating_sub(2)).next() {
                entry.check_keys_after(parent, &self.parts.keys)?;
            }
            self.append(&mut state, entry.clone()).await?;
        }
        Ok(state.replica.end_round(&answers))
    }

    /// The strays that follow the log, now that a hole before them has been filled.
    async fn excerpt_of_strays(&self, question: Question) -> Excerpt {
        let state = self.state.lock().await;
        let base = self.history().position(question.after).unwrap_or_default();
        let next = |entry: &&Entry| state.strays.successor_of(entry.snapshot.position());
        let chain = std::iter::successors(state.strays.successor_of(base), next);
        let entries: Vec<_> = chain.take(ENTRIES_PER_ANSWER).cloned().collect();
        let length = base.number + entries.len() as u64;
        Excerpt { is_recovering: true, length, base: (base.number > 0).then_some(base), entries }
    }

    /// A follower's signature on a proposal. The caller has checked it, and holds its objects durably.
    pub async fn sign(&self, snapshot: &Snapshot) -> Result<Signature, LogError> {
        let state = self.settled().await?;
        self.parts.term.confirm().await?;
        state.replica.may_sign(parent_of(snapshot))?;
        check_size(snapshot)?;
        Ok(snapshot.position().sign_among(&self.parts.key, &self.parts.keys))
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
        check_size(&snapshot)?;
        let mut signatures = followers.to_vec();
        signatures.insert(PROPOSER, snapshot.position().sign_among(&self.parts.key, &self.parts.keys));
        let signatures = signatures.try_into().expect("two and one are three");
        let entry = Entry { snapshot: snapshot.into(), signatures };
        entry.check_signatures(&self.parts.keys)?;
        Ok(self.append(&mut state, entry).await?)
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
        self.parts.stored().store(&self.parts.term, &entry).await?;
        state.unsettled = None;
        state.replica.stored(position);
        self.history.send_modify(|history| history.push(entry));
        state.strays.remove(position);
        self.update_shortfall(state);
        Ok(())
    }
}

fn check_size(snapshot: &Snapshot) -> Result<(), LogError> {
    let bytes = encode(snapshot).len();
    if bytes > MAX_ENTRY_BYTES { Err(LogError::TooLarge(bytes)) } else { Ok(()) }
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
