//! What a party knows of the hospitals, and the log does not say, outlasts its disks. `crates/store/README.md` has the argument.
//!
//! Each party keeps a *deposit* of what the other two know, which it renews at each start and at each scrub. A deposit has
//! its owner's seal, so that party can take it back from either holder. It also takes what both others know themselves.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use futures::future::{join, try_join};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, OnceCell};
use trefoil_store::catalog::Term;
use trefoil_store::upload::Failure;
use trefoil_store::{Digest, Mirrored, StoreError, Versioned, encode};
use trefoil_wire::{Party, decode_untrusted};

use super::Ledger;
use super::parties::Request;
use super::sequence::AllLastPlaces;
use crate::continuity::Knowledge;

const PREFIX: &str = "deposits/";
/// For each [`Subject`]. That is twice what the most losses of one hospital take.
const MAX_BYTES: usize = 1 << 20;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Subject {
    /// Its [`Knowledge`].
    Hospital(u32),
    /// [`AllLastPlaces`].
    LastPlaces,
}

/// Any party can read it, and only its owner can tell that it is its own.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Sealed {
    pub(super) bytes: Bytes,
    seal: Digest,
}

pub(super) type Deposit = BTreeMap<Subject, Sealed>;

/// What a `deposit` says of a subject, which is nothing if it is malformed.
fn read<T: DeserializeOwned + Default>(deposit: &Deposit, subject: Subject) -> T {
    let sealed = deposit.get(&subject).filter(|it| it.bytes.len() <= MAX_BYTES);
    sealed.and_then(|it| decode_untrusted(&it.bytes).ok()).unwrap_or_default()
}

pub(crate) struct Deposits {
    /// The other parties', by owner and subject.
    held: Mirrored<Versioned<(Subject, Sealed)>>,
    /// Held while those are renewed, so that none gives way to an older one.
    renewing: Mutex<()>,
    /// Set once this coordinator has taken its party's own back.
    taken_back: OnceCell<()>,
    exchanged: OnceCell<()>,
}

impl Deposits {
    pub(crate) async fn open(term: Arc<Term>, store: &str) -> Result<Self, StoreError> {
        let (renewing, taken_back, exchanged) = Default::default();
        Ok(Self { held: Mirrored::open(term, store, PREFIX).await?, renewing, taken_back, exchanged })
    }

    pub(super) fn of(&self, owner: Party) -> Deposit {
        self.held.starting_with(&format!("{owner}-")).into_iter().map(|it| it.value).collect()
    }

    pub(super) async fn keep(
        &self,
        owner: Party,
        subject: Subject,
        sealed: Sealed,
    ) -> Result<(), StoreError> {
        let name = match subject {
            Subject::Hospital(number) => format!("{owner}-{number}"),
            Subject::LastPlaces => format!("{owner}-places"),
        };
        let (earlier, value) = (self.held.get(&name), (subject, sealed));
        let unchanged = earlier.clone().filter(|it| it.value == value);
        self.held.put(&name, unchanged.unwrap_or_else(|| Versioned::after(earlier.as_ref(), value))).await
    }
}

impl Ledger {
    fn known_hospitals(&self) -> BTreeSet<u32> {
        self.log.history().hospitals().chain(self.endpoint().network().hospitals.iter().copied()).collect()
    }

    fn seal_of(&self, subject: Subject, bytes: &[u8]) -> blake3::Hash {
        blake3::keyed_hash(
            &self.parts.signing_key.secret("trefoil seal of a deposit"),
            &encode(&(subject, bytes)),
        )
    }

    fn sealed(&self, subject: Subject, value: &impl Serialize) -> (Subject, Sealed) {
        let bytes = Bytes::from(encode(value));
        (subject, Sealed { seal: Digest(self.seal_of(subject, &bytes).into()), bytes })
    }

    /// For another party: all that this one knows, or that of one hospital. It has all of the deposit that it replaces.
    pub(super) async fn knowledge(self: &Arc<Self>, only: Option<u32>) -> Result<Deposit, Failure> {
        self.take_deposits_back().await?;
        let mut hospitals = only.map_or_else(|| self.known_hospitals(), |it| [it].into());
        hospitals.retain(|&it| self.continuity().has_record_of(it));
        let of_hospital = |hospital| {
            let (record, now) = self.record_of(hospital);
            self.sealed(Subject::Hospital(hospital), &record.knowledge(&now))
        };
        let places = only.is_none().then(|| self.all_last_places()).filter(|it| !it.is_empty());
        let places = places.map(|it| self.sealed(Subject::LastPlaces, &it));
        Ok(hospitals.into_iter().map(of_hospital).chain(places).collect())
    }

    async fn take_deposits_back(self: &Arc<Self>) -> Result<(), Failure> {
        let take_back = async || {
            self.await_caught_up().await?;
            let [next, other] = self.peers().map(|peer| self.ask::<Deposit>(peer, &Request::Deposit));
            for mut deposit in <[_; 2]>::from(try_join(next, other).await?) {
                deposit.retain(|&subject, it| self.seal_of(subject, &it.bytes) == it.seal.0);
                for hospital in hospitals_in(&deposit) {
                    let own = read(&deposit, Subject::Hospital(hospital));
                    self.continuity()
                        .change_record(self, hospital, |record, now| record.absorb(own, now))
                        .await?;
                }
                self.raise_last_places(read(&deposit, Subject::LastPlaces)).await?;
            }
            Ok(())
        };
        self.continuity().deposits.taken_back.get_or_try_init(take_back).await.copied()
    }

    /// Unless this coordinator has done so since it started.
    pub(crate) async fn exchange_knowledge_once(self: &Arc<Self>) -> Result<(), Failure> {
        self.continuity().deposits.exchanged.get_or_try_init(|| self.exchange_knowledge()).await.copied()
    }

    /// Renews the deposits of the other two parties, and takes what both know. Either may be about to lose its disks, and
    /// this party may have lost its own.
    pub(crate) async fn exchange_knowledge(self: &Arc<Self>) -> Result<(), Failure> {
        let (deposits, known) = (&self.continuity().deposits, &self.known_hospitals());
        let _turn = deposits.renewing.lock().await;
        let renew = async |peer| {
            let mut told = self.ask::<Deposit>(peer, &Request::Knowledge(None)).await?;
            told.retain(|subject, sealed| {
                sealed.bytes.len() <= MAX_BYTES
                    && !matches!(subject, Subject::Hospital(it) if !known.contains(it))
            });
            for (&subject, sealed) in &told {
                deposits.keep(peer, subject, sealed.clone()).await?;
            }
            Ok::<_, Failure>(told)
        };
        let [next, other] = self.peers().map(renew);
        let (next, other) = join(next, other).await;
        self.take_deposits_back().await?;
        let told = [next?, other?];
        for hospital in BTreeSet::from_iter(told.iter().flat_map(hospitals_in)) {
            self.learn_from(&told, hospital).await?;
        }
        self.learn_last_places(told.each_ref().map(|it| read::<AllLastPlaces>(it, Subject::LastPlaces))).await
    }

    /// Takes what both other parties know of one hospital.
    pub(super) async fn learn_of(self: &Arc<Self>, hospital: u32) -> Result<(), Failure> {
        self.take_deposits_back().await?;
        let request = Request::Knowledge(Some(hospital));
        let [next, other] = self.peers().map(|peer| self.ask::<Deposit>(peer, &request));
        self.learn_from(&try_join(next, other).await?.into(), hospital).await
    }

    async fn learn_from(&self, told: &[Deposit; 2], hospital: u32) -> Result<(), Failure> {
        let peers = told.each_ref().map(|it| read::<Knowledge>(it, Subject::Hospital(hospital)));
        Ok(self
            .continuity()
            .change_record(self, hospital, |it, now| it.learn_from(peers.each_ref(), now))
            .await?)
    }
}

fn hospitals_in(deposit: &Deposit) -> Vec<u32> {
    deposit
        .keys()
        .filter_map(|it| if let Subject::Hospital(number) = it { Some(*number) } else { None })
        .collect()
}
