//! What a hospital does: upload a batch, list its batches, withdraw one.

mod party;
mod sharing;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering};

use futures::future::try_join_all;
use serde::Serialize;
use trefoil_store::BatchName;
use trefoil_store::commit::PROPOSER;
pub use trefoil_store::upload::{Failure, Receipt};
use trefoil_store::upload::{SignedReceipt, check_name};
use trefoil_wire::{Endpoint, PARTIES, Profile, Role};

use party::Conversation;
use sharing::SharedBatch;

/// How far an upload has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Progress {
    /// The files are being read, checked and shared on this machine.
    Preparing,
    /// Shares are on their way.
    Sending {
        /// To all three parties together.
        sent_bytes: u64,
        /// What there is to send.
        total_bytes: u64,
    },
    /// The parties have the shares, and are checking and merging them.
    Merging,
}

/// All three parties' word on one batch.
#[derive(Clone, Debug, Serialize)]
pub struct Acknowledgment {
    /// What they say.
    pub receipt: Receipt,
    /// The Ed25519 signatures of parties 0, 1 and 2, in hexadecimal.
    pub signatures: Vec<String>,
}

impl Acknowledgment {
    /// From one receipt of each party, if they agree.
    fn unanimous(receipts: Vec<SignedReceipt>) -> Option<Self> {
        let receipt = receipts.first()?.receipt.clone();
        let agreed = receipts.len() == PARTIES && receipts.iter().all(|other| other.receipt == receipt);
        agreed.then(|| Self {
            receipt,
            signatures: receipts.into_iter().map(|one| one.signature.to_string()).collect(),
        })
    }
}

/// Uploads the rows in `files`, each a table's name and a path, as one batch. It is safe to repeat.
pub async fn upload(
    profile: &Profile,
    name: &str,
    files: &[(String, PathBuf)],
    progress: impl Fn(Progress) + Sync,
) -> Result<Acknowledgment, Failure> {
    let hospital = Hospital::new(profile)?;
    let name = hospital.batch_name(name)?;
    progress(Progress::Preparing);
    let preparing = tokio::task::spawn_blocking({
        let (profile, name, files) = (profile.clone(), name.clone(), files.to_vec());
        move || prepare(&profile, name, &files)
    });
    let shared = tokio::select! {
        prepared = preparing => prepared.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))?,
        never = hospital.parties[PROPOSER].keep_announcing() => match never {},
    };

    let (sent, total_bytes) = (AtomicU64::new(0), shared.bytes_to_send());
    let on_sent = |bytes: usize| {
        let sent_bytes = sent.fetch_add(bytes as u64, Ordering::Relaxed) + bytes as u64;
        progress(if sent_bytes < total_bytes {
            Progress::Sending { sent_bytes, total_bytes }
        } else {
            Progress::Merging
        });
    };
    let receipts = try_join_all(hospital.parties.iter().map(|party| party.submit(&shared, &on_sent))).await?;
    let acknowledgment = agree_on(&name, receipts)?;
    if acknowledgment.receipt.fate.withdrawn.is_some() {
        return Err(Failure::Refused(format!(
            "{name} was withdrawn, and a name is used once; choose another"
        )));
    }
    if acknowledgment.receipt.content != shared.batch.content {
        return Err(Failure::Refused(format!(
            "{name} was uploaded before with other rows; choose another name"
        )));
    }
    Ok(acknowledgment)
}

/// Takes a batch out of all later snapshots, and has its shares erased. It is safe to repeat.
pub async fn withdraw(profile: &Profile, name: &str) -> Result<Acknowledgment, Failure> {
    let hospital = Hospital::new(profile)?;
    let name = hospital.batch_name(name)?;
    let receipts = try_join_all(hospital.parties.iter().map(|party| party.withdraw(&name.name))).await?;
    let acknowledgment = agree_on(&name, receipts)?;
    match acknowledgment.receipt.fate.withdrawn {
        Some(_) => Ok(acknowledgment),
        None => Err(Failure::Tampered(format!("the receipts do not say that {name} was withdrawn"))),
    }
}

/// The hospital's acknowledged batches, oldest first. One that is just being added or withdrawn, so
/// that the parties do not yet agree on it, is left out.
pub async fn list_batches(profile: &Profile) -> Result<Vec<Acknowledgment>, Failure> {
    let hospital = Hospital::new(profile)?;
    let lists = try_join_all(hospital.parties.iter().map(Conversation::list)).await?;
    let mut by_name = BTreeMap::<_, Vec<_>>::new();
    for (party, receipts) in lists.into_iter().enumerate() {
        for signed in receipts {
            let so_far = by_name.entry(signed.receipt.name.clone()).or_default();
            // One from each party, however often a party repeats itself.
            if so_far.len() == party {
                so_far.push(signed);
            }
        }
    }
    let mut batches: Vec<_> = by_name.into_values().filter_map(Acknowledgment::unanimous).collect();
    batches.sort_by_key(|batch| batch.receipt.fate.added);
    Ok(batches)
}

struct Hospital {
    number: u32,
    parties: [Conversation; PARTIES],
}

impl Hospital {
    fn new(profile: &Profile) -> Result<Self, Failure> {
        let Role::Hospital(number) = profile.role else {
            return Err(Failure::Refused("this is not a hospital's profile".into()));
        };
        let endpoint = Endpoint::client(profile)?;
        Ok(Self { number, parties: std::array::from_fn(|party| Conversation::new(&endpoint, party)) })
    }

    fn batch_name(&self, name: &str) -> Result<BatchName, Failure> {
        check_name(name).map(|()| BatchName { hospital: self.number, name: name.to_owned() })
    }
}

fn prepare(profile: &Profile, name: BatchName, files: &[(String, PathBuf)]) -> Result<SharedBatch, Failure> {
    let schema = crate::schema_of(profile)?;
    let plain = crate::files::read_batch(&schema, name.hospital, files);
    let plain = plain.map_err(|error| Failure::Refused(error.to_string()))?;
    Ok(SharedBatch::new(&schema, name, &profile.key, plain))
}

/// Honest parties differ only while the batch is being withdrawn, which asking again gets past.
fn agree_on(name: &BatchName, receipts: Vec<SignedReceipt>) -> Result<Acknowledgment, Failure> {
    let acknowledgment = Acknowledgment::unanimous(receipts).filter(|agreed| agreed.receipt.name == *name);
    acknowledgment.ok_or_else(|| Failure::Unavailable(format!("the parties' receipts for {name} differ")))
}
