//! What a hospital does: upload a batch, list its batches, withdraw one.

mod party;
mod resume_token;
mod sharing;
mod sorting;
mod spool;
mod stale;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use party::{Conversation, collect_receipts};
use serde::{Deserialize, Serialize};
use sharing::{Input, SharedBatch};

use crate::files::Export;
use crate::schema::SchemaClient;
use tokio::sync::watch;
use trefoil_store::commit::PROPOSER;
pub use trefoil_store::upload::{Failure, Receipt};
use trefoil_store::upload::{SignedReceipt, check_name};
use trefoil_store::{Batch, BatchName, Fate, Lists};
use trefoil_wire::{Endpoint, Network, OptIn, PARTIES, Profile, Role, Signature};

const ERASURE_POLL: Duration = Duration::from_secs(2);

/// How far an upload has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Progress {
    /// The files are being read and checked.
    Reading {
        /// So far.
        rows: u64,
    },
    /// The rows are being sorted and shared, on this machine.
    Sharing {
        /// Steps, of which each chunk takes two.
        done: u64,
        /// All the steps.
        total: u64,
    },
    /// Shares are on their way.
    Sending {
        /// What the three parties have, from this try or from one that was interrupted.
        sent_bytes: u64,
        /// What there is to send.
        total_bytes: u64,
    },
    /// The parties have the shares, and are checking and merging them.
    Merging,
    /// The batch has passed its check, and waits for the network's time for merges.
    Waiting {
        /// In seconds since 1970.
        until_s: u64,
    },
}

/// What an upload may use of the hospital's machine.
#[derive(Clone, Debug)]
pub struct Workspace {
    /// For rows that do not fit in memory, and for what it takes to resume. It is made if need be.
    pub folder: PathBuf,
    /// For rows and shares. A few chunks, of up to 2^20 rows, come on top.
    pub memory_bytes: usize,
}

impl Workspace {
    /// A gibibyte of memory, and this folder.
    pub fn new(folder: impl Into<PathBuf>) -> Self {
        Self { folder: folder.into(), memory_bytes: 1 << 30 }
    }
}

/// All three parties' word on one batch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Acknowledgment {
    /// What they say.
    pub receipt: Receipt,
    /// The Ed25519 signatures of parties 0, 1 and 2, in hexadecimal.
    pub signatures: Vec<String>,
}

impl Acknowledgment {
    /// Whether all three parties of `network` have signed it.
    pub fn is_signed_in(&self, network: &Network) -> bool {
        let has_signed = |(hex, keys): (&String, _)| {
            let signed = |signature| SignedReceipt { receipt: self.receipt.clone(), signature };
            Signature::from_hex(hex).is_some_and(|signature| signed(signature).is_signed_by(&keys))
        };
        self.signatures.len() == PARTIES && self.signatures.iter().zip(network.signing_keys()).all(has_signed)
    }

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

/// A batch that a hospital wants to send.
#[derive(Clone, Default)]
pub struct Upload {
    /// The batch's name.
    pub name: String,
    /// Its rows.
    pub export: Export,
    /// The batches that leave in the snapshot in which it comes.
    pub replaces: Replaces,
    /// Whether it may have rows that the hospital has sent under another name.
    pub allows_duplicates: bool,
    /// In place of rows.
    pub opt_in: Option<OptIn>,
}

/// Which of the hospital's batches an upload replaces.
#[derive(Clone, Debug)]
pub enum Replaces {
    /// These, or none.
    Batches(Vec<String>),
    /// All that have been acknowledged when the upload begins.
    All,
}

impl Default for Replaces {
    fn default() -> Self {
        Replaces::Batches(Vec::new())
    }
}

/// Uploads the rows in `files`, each a table's name and a path, as one batch, whatever was sent before.
pub async fn upload(
    profile: &Profile,
    name: &str,
    files: &[(String, PathBuf)],
    workspace: &Workspace,
    progress: impl Fn(Progress) + Sync,
) -> Result<Acknowledgment, Failure> {
    let (name, export) = (name.to_owned(), Export::of_files(files));
    Upload { name, export, allows_duplicates: true, ..Upload::default() }
        .send(profile, workspace, progress)
        .await
}

impl Upload {
    /// Sends the batch, and waits until all three parties have it in a snapshot. It is safe to repeat, and after an
    /// interruption sends only what the parties lack.
    pub async fn send(
        &self,
        profile: &Profile,
        workspace: &Workspace,
        progress: impl Fn(Progress) + Sync,
    ) -> Result<Acknowledgment, Failure> {
        let hospital = Hospital::new(profile)?;
        let input = hospital.input(profile, self, workspace).await?;
        let replaces = hospital.batches_to_replace(self).await?;
        let mut shared = tokio::select! {
            shared = prepare(input.clone(), &progress) => shared?,
            never = hospital.parties[PROPOSER].keep_announcing() => match never {},
        };
        shared.batch.extension.replaces = replaces;
        shared.batch.extension.opt_in = self.opt_in.clone().map(Box::new);
        let shared = Arc::new(shared);

        let submitted = async {
            if !self.allows_duplicates {
                hospital.check_fresh(&input, &shared).await?;
            }
            // A list of patients may be completed between one party's receipt and another's.
            match agree_on(&input.name, hospital.submit(&shared, &progress).await?) {
                Err(_) => {
                    tokio::time::sleep(ERASURE_POLL).await;
                    agree_on(&input.name, hospital.submit(&shared, &progress).await?)
                }
                agreed => agreed,
            }
        };
        let acknowledgment = submitted.await;
        if !matches!(acknowledgment, Err(Failure::Unavailable(_))) {
            shared.resume_token.spend();
        }
        let acknowledgment = acknowledgment?;
        hospital.check_receipt(&acknowledgment.receipt, &shared.batch, input).await?;
        hospital.check_replaced(&acknowledgment.receipt, self, &shared.batch).await?;
        Ok(acknowledgment)
    }
}

async fn prepare(input: Input, progress: &impl Fn(Progress)) -> Result<SharedBatch, Failure> {
    let (report, mut reported) = watch::channel(Progress::Reading { rows: 0 });
    let preparing =
        tokio::task::spawn_blocking(move || SharedBatch::prepare(&input, &|now| _ = report.send(now)));
    while reported.changed().await.is_ok() {
        let now = *reported.borrow();
        progress(now);
    }
    preparing.await.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))
}

/// Takes a batch out of all later snapshots, and has its shares erased. It is safe to repeat.
pub async fn withdraw(profile: &Profile, name: &str) -> Result<Acknowledgment, Failure> {
    let hospital = Hospital::new(profile)?;
    let name = hospital.batch_name(name)?;
    let receipts = collect_receipts(|party| hospital.parties[party].withdraw(&name.name)).await?;
    let acknowledgment = agree_on(&name, receipts)?;
    match acknowledgment.receipt.fate.withdrawn {
        Some(_) => Ok(acknowledgment),
        None => Err(Failure::Tampered(format!("the receipts do not say that {name} was withdrawn"))),
    }
}

/// Waits until the patients of an acknowledged list have left the raw batches and the retained snapshots too.
pub async fn await_erasure(profile: &Profile, list: &BatchName) -> Result<Acknowledgment, Failure> {
    let mut pause = ERASURE_POLL / 16;
    loop {
        pause = ERASURE_POLL.min(2 * pause);
        let mut listed = list_batches(profile).await?.into_iter();
        match listed.find(|it| it.receipt.name == *list && it.receipt.fate.withdrawn.is_some()) {
            Some(acknowledgment) => return Ok(acknowledgment),
            None => tokio::time::sleep(pause).await,
        }
    }
}

/// The hospital's acknowledged batches, oldest first. One that is just being added or withdrawn, so
/// that the parties do not yet agree on it, is left out.
pub async fn list_batches(profile: &Profile) -> Result<Vec<Acknowledgment>, Failure> {
    list_batches_against(profile, &[]).await
}

/// As [`list_batches`], but it fails if a party has gone back on one of these `earlier` acknowledgments.
pub async fn list_batches_against(
    profile: &Profile,
    earlier: &[Acknowledgment],
) -> Result<Vec<Acknowledgment>, Failure> {
    let hospital = Hospital::new(profile)?;
    let lists = hospital.lists().await?;
    let own = earlier.iter().filter(|it| it.receipt.name.hospital == hospital.number);
    for Acknowledgment { receipt, .. } in own.filter(|it| it.is_signed_in(&profile.network)) {
        if let Some(party) =
            lists.iter().position(|list| !list.iter().any(|now| upholds(&now.receipt, receipt)))
        {
            let (name, number) = (&receipt.name, receipt.fate.latest().number);
            return Err(Failure::Tampered(format!(
                "party {party} no longer has snapshot {number}, in which it acknowledged {name}"
            )));
        }
    }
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

/// Whether `now` says all that `earlier` did. The batch may have been withdrawn since.
fn upholds(now: &Receipt, earlier: &Receipt) -> bool {
    now.name == earlier.name
        && now.fate.added == earlier.fate.added
        && earlier.fate.withdrawn.is_none_or(|position| now.fate.withdrawn == Some(position))
}

struct Hospital {
    number: u32,
    parties: [Conversation; PARTIES],
    schemas: SchemaClient,
}

impl Hospital {
    fn new(profile: &Profile) -> Result<Self, Failure> {
        let Role::Hospital(number) = profile.role else {
            return Err(Failure::Refused("this is not a hospital's profile".into()));
        };
        let endpoint = Endpoint::client(profile)?;
        let parties = std::array::from_fn(|party| Conversation::new(&endpoint, party));
        Ok(Self { number, parties, schemas: SchemaClient::new(&endpoint) })
    }

    async fn input(
        &self,
        profile: &Profile,
        upload: &Upload,
        workspace: &Workspace,
    ) -> Result<Input, Failure> {
        let name = self.batch_name(&upload.name)?;
        let is_list = upload.export.lists() == Some(Lists::Patients);
        for (prefix, is_such) in
            [(BatchName::OF_PATIENTS, is_list), (BatchName::OF_OPT_IN, upload.opt_in.is_some())]
        {
            if name.name.starts_with(prefix) != is_such {
                return Err(Failure::Refused(format!(
                    "names that begin with {prefix:?} have a meaning; choose another"
                )));
            }
        }
        let schema = self.schemas.newest().await?.1;
        if self.number > schema.version.definition.hospitals {
            let why = format!("the change that admits hospital {} has not taken effect yet", self.number);
            return Err(Failure::Unavailable(why));
        }
        Ok(Input {
            profile: profile.clone(),
            name,
            export: upload.export.clone(),
            workspace: workspace.clone(),
            schema_id: schema.id,
            schema: upload.export.tables(&schema.version.schema).into(),
        })
    }

    async fn lists(&self) -> Result<Vec<Vec<SignedReceipt>>, Failure> {
        try_join_all(self.parties.iter().map(Conversation::list)).await
    }

    /// In order, and each once. For a full refresh, a batch counts if two parties list it, so that no party can keep
    /// one in by leaving it out of its list.
    async fn batches_to_replace(&self, upload: &Upload) -> Result<Vec<String>, Failure> {
        if let Replaces::Batches(names) = &upload.replaces {
            return Ok(BTreeSet::from_iter(names).into_iter().cloned().collect());
        }
        let mut listings = BTreeMap::<String, usize>::new();
        for list in self.lists().await? {
            let live = list.into_iter().map(|signed| signed.receipt).filter(|it| it.fate.withdrawn.is_none());
            for name in BTreeSet::from_iter(live.map(|receipt| receipt.name.name)) {
                *listings.entry(name).or_default() += 1;
            }
        }
        listings.retain(|name, parties| {
            *parties > 1
                && *name != upload.name
                && ![BatchName::OF_PATIENTS, BatchName::OF_OPT_IN].iter().any(|kind| name.starts_with(kind))
        });
        Ok(listings.into_keys().collect())
    }

    /// Refuses rows that are in the network already, unless their batch is this one or is to be replaced.
    async fn check_fresh(&self, input: &Input, shared: &SharedBatch) -> Result<(), Failure> {
        let lists = try_join_all(self.parties.iter().map(Conversation::table_macs)).await?;
        if lists.iter().all(|list| list.iter().any(|(name, _)| *name == input.name.name)) {
            return Ok(());
        }
        let stays =
            |name: &String| *name != input.name.name && !shared.batch.extension.replaces.contains(name);
        for earlier @ (name, _) in lists.iter().flatten().filter(|(name, _)| stays(name)) {
            let tables = stale::repeated_tables(input, &shared.tallies, earlier);
            if !tables.is_empty() {
                return Err(Failure::Refused(format!(
                    "the rows for {} are just those that batch {name:?} brought, so the export looks stale and nothing \
                     was sent; renew it, or give --allow-duplicates to count those rows twice",
                    tables.join(" and ")
                )));
            }
        }
        Ok(())
    }

    /// Refuses a receipt that is for another batch of the same name.
    async fn check_receipt(&self, receipt: &Receipt, sent: &Batch, input: Input) -> Result<(), Failure> {
        let why = match receipt.fate.withdrawn {
            Some(_) if !sent.lists_patients() => {
                "was withdrawn or replaced, and a name is used once; choose another"
            }
            _ if self.is_repeat(receipt, sent, input).await? => return Ok(()),
            _ => "was uploaded before with other rows; choose another name",
        };
        Err(Failure::Refused(format!("{} {why}", sent.name)))
    }

    /// The same rows may have been acknowledged before, as a batch that replaced less. A repeat of a full refresh has
    /// no bearing on the batches that came after it.
    async fn check_replaced(&self, receipt: &Receipt, upload: &Upload, sent: &Batch) -> Result<(), Failure> {
        if sent.extension.replaces.is_empty() {
            return Ok(());
        }
        let (added, lists) = (receipt.fate.added, self.lists().await?);
        let is_done = |fate: Fate| match upload.replaces {
            Replaces::All => fate.added >= added || !fate.is_in(added.number),
            Replaces::Batches(_) => fate.withdrawn == Some(added),
        };
        for old in sent.replaced() {
            let confirms = |list: &&Vec<SignedReceipt>| {
                list.iter().any(|signed| signed.receipt.name == old && is_done(signed.receipt.fate))
            };
            if lists.iter().filter(confirms).count() < 2 {
                let (name, old) = (&sent.name, old.name);
                let why =
                    format!("{name} was uploaded before, and did not replace {old:?}; choose another name");
                return Err(Failure::Refused(why));
            }
        }
        Ok(())
    }

    /// Whether the receipt is for the rows that were just sent. If the schema has changed since the batch was first
    /// uploaded, the files are read once more, under the schema of that time.
    async fn is_repeat(&self, receipt: &Receipt, sent: &Batch, input: Input) -> Result<bool, Failure> {
        if receipt.schema == sent.manifest.schema {
            return Ok(receipt.content == sent.content);
        }
        let earlier = self.schemas.record(receipt.schema).await?;
        let schema = input.export.tables(&earlier.version.schema).into();
        let input = Input { schema_id: earlier.id, schema, ..input };
        let content = tokio::task::spawn_blocking(move || input.content()).await;
        let content = content.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()));
        Ok(content.is_ok_and(|content| content == receipt.content))
    }

    async fn submit(
        &self,
        shared: &Arc<SharedBatch>,
        progress: &(impl Fn(Progress) + Sync),
    ) -> Result<Vec<SignedReceipt>, Failure> {
        let needed: [u64; PARTIES] = std::array::from_fn(|party| shared.bytes_for(party));
        let (total_bytes, left) = (needed.iter().sum(), &std::sync::Mutex::new(needed));
        let submit = async |conversation: &Conversation| {
            let on_left = |bytes| {
                let mut left = left.lock().expect("showing progress does not panic");
                if std::mem::replace(&mut left[conversation.party], bytes) == 0 && bytes == 0 {
                    return;
                }
                progress(match left.iter().sum::<u64>() {
                    0 => Progress::Merging,
                    left => {
                        Progress::Sending { sent_bytes: u64::saturating_sub(total_bytes, left), total_bytes }
                    }
                });
            };
            conversation.submit(shared, &on_left, progress).await
        };
        collect_receipts(|party| submit(&self.parties[party])).await
    }

    fn batch_name(&self, name: &str) -> Result<BatchName, Failure> {
        check_name(name).map(|()| BatchName { hospital: self.number, name: name.to_owned() })
    }
}

/// Honest parties differ only while the batch is being withdrawn, which asking again gets past.
fn agree_on(name: &BatchName, receipts: Vec<SignedReceipt>) -> Result<Acknowledgment, Failure> {
    let acknowledgment = Acknowledgment::unanimous(receipts).filter(|agreed| agreed.receipt.name == *name);
    acknowledgment.ok_or_else(|| Failure::Unavailable(format!("the parties' receipts for {name} differ")))
}
