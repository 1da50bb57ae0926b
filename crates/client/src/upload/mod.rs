//! What a hospital does: upload a batch, list its batches, withdraw one.

mod advice;
mod legacy;
mod macs;
mod matches;
mod naming;
mod party;
mod receipts;
mod recheck;
mod recovery;
mod refresh;
mod resume_token;
mod sharing;
mod shrinking;
pub(crate) mod sorting;
pub(crate) mod spool;
mod stale;
mod start;
#[cfg(test)]
mod tests;
mod token_key;
mod turn;
mod verdict;

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

pub use advice::Advice;
use futures::future::{OptionFuture, try_join, try_join_all};
pub use matches::{
    Matches, count_matches, earlier_list_of_nobody, tables_no_longer_reached, unreached_tables,
};
use naming::Namings;
use party::{Conversation, Offer, Outcome};
use receipts::{Details, Saved};
use recheck::Recheck;
pub use recovery::{Answering, StatedChange, advice, confirm};
pub use refresh::{FullExport, Refreshed, refresh, superseded};
use resume_token::ResumeToken;
use serde::{Deserialize, Serialize};
use sharing::{Input, SharedBatch};
use start::{Place, Start};
use turn::Turn;

use crate::files::Export;
use crate::notes::Notes;
use crate::schema::SchemaClient;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};
use trefoil_schema::Table;
use trefoil_store::commit::PROPOSER;
use trefoil_store::recovery::LOST_LIST_REMEDY;
use trefoil_store::recovery::Step;
pub use trefoil_store::upload::{Failure, Receipt, Wait};
use trefoil_store::upload::{LostSharing, SignedReceipt, Stamp, Statement, check_name};
use trefoil_store::{BatchKind, BatchName, Digest, RecordedSchema, SchemaId};
use trefoil_wire::{Endpoint, Network, PARTIES, Profile, Role, Service, Signature, stretched};

/// How long the parties' lists may differ on a batch. They store a snapshot in turn.
const AGREEMENT_TIMEOUT: Duration = Duration::from_secs(15);
const AGREEMENT_PAUSE: Duration = Duration::from_millis(100);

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
    /// So many of the hospital's lists of patients apply to the batch. `None` if the network's lists do not yet apply to
    /// later batches.
    StandingLists(Option<usize>),
    /// One of the hospital's batches does not say which token key it was sent under.
    UnknownTokenKey,
    /// Corrections have followed the replaced batch, and an erasure may take keys out of them.
    ErasedCorrections,
    /// Shares are on their way.
    Sending {
        /// What the three parties have, from this try or from one that was interrupted.
        sent_bytes: u64,
        /// What there is to send.
        total_bytes: u64,
    },
    /// The parties have the shares, and are checking and merging them.
    Waiting(Wait),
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

/// What to do with a table whose rows are just those of an earlier batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Duplicates {
    /// Take the export for stale, and send nothing.
    Refuse,
    /// Add the rows once more.
    Allow,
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

/// A change that all three parties have acknowledged.
pub struct Done {
    /// Their word.
    pub acknowledgment: Acknowledgment,
    /// The batch whose place the new one has taken, if only at an earlier try.
    pub replaced: Option<String>,
    /// Whether it is a list of patients from before lists stood, and later batches may have their rows.
    pub is_outdated: bool,
    /// If it is a list of patients that does not reach all the hospital's stored rows, the message that says so.
    pub missed: Option<String>,
    /// Why the receipt could not be saved.
    pub unsaved: Option<std::io::Error>,
}

impl Done {
    fn new(acknowledgment: Acknowledgment, details: Details, receipts: Option<&Notes>) -> Self {
        let (replaced, file) = (details.replaced.clone(), Saved::new(acknowledgment.clone(), details));
        let unsaved = receipts.and_then(|notes| file.save(notes).err());
        Self { acknowledgment, replaced, is_outdated: false, missed: None, unsaved }
    }
}

/// Uploads the rows of `export` as one batch. It is safe to repeat, and after an interruption
/// sends only what the parties lack.
pub async fn upload(
    profile: &Profile,
    name: &str,
    export: impl Into<Export>,
    duplicates: Duplicates,
    workspace: &Workspace,
    progress: impl Fn(Progress) + Sync,
) -> Result<Acknowledgment, Failure> {
    let done = upload_after(profile, None, name, export.into(), duplicates, workspace, progress).await?;
    done.missed.map_or(Ok(done.acknowledgment), |why| Err(Failure::Refused(why)))
}

/// As [`upload`], and saves the receipt. It first tells the parties of any `saved` receipt that their logs lack.
pub async fn upload_after(
    profile: &Profile,
    saved: Option<&Notes>,
    name: &str,
    export: Export,
    duplicates: Duplicates,
    workspace: &Workspace,
    progress: impl Fn(Progress) + Sync,
) -> Result<Done, Failure> {
    let hospital = Hospital::new(profile).map_err(verdict::undecided)?;
    let (name, is_list) = (hospital.batch_name(name)?, export.kind() == BatchKind::Patients);
    // A list reaches the same rows at any place, so it keeps none, and is never refused for one.
    let mut start = (!is_list).then(|| Start::note(saved, &name)).transpose()?;
    let uploaded = async {
        let place =
            OptionFuture::from(start.as_mut().map(|it| it.take_place(&hospital))).await.transpose()?;
        let schema = hospital.schema_for(&name, &export).await?;
        hospital.admit(saved, &name.name, if is_list { Step::List } else { Step::Rows }).await?;
        let input = Input::new(profile, name.clone(), export, workspace, &schema);
        let mut namings = Namings::new(&hospital, &schema);
        let mut done =
            send(&hospital, saved, input.clone(), place, duplicates, &mut namings, progress).await?;
        if is_list {
            hospital.check_reach(&name, &schema).await?;
            done.missed = namings.missed_by(&done.acknowledgment.receipt, &input).await?;
        }
        Ok(done)
    };
    let uploaded = hospital.parties[PROPOSER].announcing(uploaded).await;
    OptionFuture::from(start.map(|it| it.end(&hospital, &uploaded))).await;
    uploaded.map_err(verdict::undecided)
}

async fn send(
    hospital: &Hospital,
    saved: Option<&Notes>,
    input: Input,
    place: Option<Place>,
    duplicates: Duplicates,
    namings: &mut Namings<'_>,
    progress: impl Fn(Progress) + Sync,
) -> Result<Done, Failure> {
    let (name, input) = (input.name.clone(), hospital.as_first_read(input).await?);
    let (mut shared, earlier) = hospital.prepare(&input, &progress).await?;
    if shared.batch.kind == BatchKind::Patients && shared.is_empty() {
        shared.resume_token.spend();
        return Err(Failure::Refused("the list names no patient".into()));
    }
    if duplicates == Duplicates::Refuse {
        shared = hospital.with_retyped_tallies(shared, &input, &earlier).await?;
    }
    progress(Progress::StandingLists(earlier.standing_lists()));
    shrinking::note_rows(saved, &shared);
    let admitted = async {
        if namings.check(&input, &shared, &earlier, None).await? {
            progress(Progress::UnknownTokenKey);
        }
        check_new(&input, &shared, duplicates, &earlier)?;
        hospital.hide_key_of(&mut shared, &input).await?;
        if earlier.two_say(|it| it.has_erased_corrections == Some(true)) {
            progress(Progress::ErasedCorrections);
        }
        // Another batch may have come meanwhile. One that is in adds nothing, and blocked uploads may be waiting for it.
        let is_compared = duplicates == Duplicates::Refuse && !earlier.has(&name.name);
        let turn = if is_compared { Turn::take(&input.workspace.folder).await? } else { None };
        let latest = hospital.earlier(&input).await?;
        namings.check(&input, &shared, &latest, None).await?;
        check_new(&input, &shared, duplicates, &latest)?;
        Ok((turn, hospital.stamp_for(&shared, &input, place, &latest).await?, is_compared.then_some(latest)))
    };
    let admitted = admitted.await;
    if matches!(admitted, Err(Failure::Refused(_))) {
        shared.resume_token.spend();
    }
    let ((turn, stamp, compared), shared) = (admitted?, Arc::new(shared));
    let recheck = compared.as_ref().map(|it| Recheck::new(&input, &shared, it)).transpose()?;

    let outcomes = hospital.submit(&shared, Offer::At(stamp), turn, recheck, &progress).await;
    let effect = outcomes.as_deref().ok().and_then(verdict::effect);
    let receipts = hospital.receipts_after(outcomes, &shared, &input, &progress).await?;
    let details = Details {
        is_list: input.export.kind() == BatchKind::Patients,
        replaced: effect.map_or_else(|| input.export.replaces.clone(), |it| it.replaced),
        ended: Vec::new(),
    };
    let acknowledgment = hospital.acknowledgment_of(receipts, shared, input).await?;
    Ok(Done { is_outdated: earlier.is_outdated(&name.name), ..Done::new(acknowledgment, details, saved) })
}

/// Refuses repeated keys, stale rows and forgotten tables, unless the batch is in. Then it adds nothing, and may have to be sent again.
fn check_new(
    input: &Input,
    shared: &SharedBatch,
    duplicates: Duplicates,
    earlier: &stale::Earlier,
) -> Result<(), Failure> {
    if earlier.has(&input.name.name) {
        return Ok(());
    }
    let verdict = match (&shared.bad_keys, duplicates) {
        (Some(problem), _) => Err(Failure::Refused(problem.to_string())),
        (None, Duplicates::Refuse) => stale::check_fresh(input, shared, earlier),
        (None, Duplicates::Allow) => Ok(()),
    };
    verdict.and(stale::check_replacement(input, earlier)).inspect_err(|_| shared.resume_token.spend())
}

fn cannot_compare(error: std::io::Error) -> Failure {
    Failure::Unavailable(format!("cannot compare the rows with those that are in: {error}"))
}

fn other_rows(name: &BatchName) -> Failure {
    Failure::Refused(format!(
        "{name} was uploaded before with other rows, or with a key that this profile lacks, and that batch is in. \
         Only if these rows are new, choose another name"
    ))
}

/// Takes a batch out of all later snapshots, and has its shares erased. It is safe to repeat.
pub async fn withdraw(profile: &Profile, name: &str) -> Result<Acknowledgment, Failure> {
    try_withdraw(profile, None, name).await.map(|done| done.acknowledgment)
}

/// As [`withdraw`], with the saved `receipts` as in [`upload_after`].
pub async fn withdraw_after(profile: &Profile, receipts: &Notes, name: &str) -> Result<Done, Failure> {
    try_withdraw(profile, Some(receipts), name).await
}

async fn try_withdraw(profile: &Profile, saved: Option<&Notes>, name: &str) -> Result<Done, Failure> {
    let hospital = Hospital::new(profile)?;
    let name = hospital.batch_name(name)?;
    if hospital.admit(saved, &name.name, Step::Withdrawal).await?.ends_list(&name.name) {
        // The restore may have undone its erasure too.
        await_erasure(profile, &name.name).await?;
    }
    let stamp = hospital.stamp(&[name.intent_to_withdraw()]).await?;
    let receipts = verdict::of(|party| hospital.parties[party].withdraw(&name.name, stamp)).await?;
    let acknowledgment = agree_on(&name, receipts)?;
    if acknowledgment.receipt.fate.withdrawn.is_none() {
        return Err(Failure::Tampered(format!("the receipts do not say that {name} was withdrawn")));
    }
    let schema = hospital.schemas.record(acknowledgment.receipt.schema).await?;
    let is_list = receipts::is_list(&acknowledgment.receipt, &schema.version.schema);
    Ok(Done::new(acknowledgment, Details { is_list, ..Details::default() }, saved))
}

/// Has the patients of an acknowledged list erased at once, and waits until all three parties say that they are.
pub async fn await_erasure(profile: &Profile, list: &str) -> Result<(), Failure> {
    let hospital = Hospital::new(profile)?;
    let name = hospital.batch_name(list)?;
    verdict::of(|party| hospital.parties[party].await_erasure(&name.name)).await.map(drop)
}

/// Fails unless all three parties say that their stores erase a `withdrawn` batch when they delete it.
pub async fn check_erasing(profile: &Profile, withdrawn: &str) -> Result<(), Failure> {
    let hospital = Hospital::new(profile)?;
    let checked = try_join_all(hospital.parties.iter().map(Conversation::check_erasing)).await;
    let doubt = |why| format!("{withdrawn} is withdrawn, but its shares may not be erased: {why}");
    checked.map(drop).map_err(doubt).map_err(Failure::Unavailable)
}

/// A hospital's batches, oldest first.
#[derive(Clone, Debug, Default)]
pub struct Listing {
    /// Those that all three parties hold, or have withdrawn.
    pub acknowledged: Vec<Acknowledgment>,
    /// Those of which both holders have lost some share. Nobody has signed these receipts.
    pub lost: Vec<Receipt>,
    /// What the hospital must do after a restore.
    pub advice: Advice,
}

impl Listing {
    /// Fails, and names them, if any are lost.
    pub fn check_none_is_lost(&self) -> Result<(), Failure> {
        if self.lost.is_empty() {
            return Ok(());
        }
        let names: Vec<_> = self.lost.iter().map(|receipt| format!("{:?}", receipt.name.name)).collect();
        let mut remedy =
            "Upload each again, with the same name and rows, or withdraw it. If a refresh supersedes it \
                          first, the retained snapshots that have it can no longer be made again"
                .to_owned();
        if !self.advice.question.ends.is_empty() {
            remedy = format!("{remedy}. {LOST_LIST_REMEDY}");
        }
        Err(Failure::Unavailable(format!("the parties have lost shares of {}. {remedy}", names.join(", "))))
    }
}

/// The hospital's acknowledged batches, oldest first. It fails, and names them, if some are lost, or if the parties go
/// on differing on some.
pub async fn list_batches(profile: &Profile) -> Result<Vec<Acknowledgment>, Failure> {
    let listing = list_batches_against(profile, &[]).await?;
    listing.check_none_is_lost().map(|()| listing.acknowledged)
}

/// As [`list_batches`], but it lists the lost ones too. It tells the parties of any of these `earlier` acknowledgments
/// that the log lacks, and fails if one party alone has gone back on one.
pub async fn list_batches_against(profile: &Profile, earlier: &[Acknowledgment]) -> Result<Listing, Failure> {
    let own = earlier.iter().filter(|it| Role::Hospital(it.receipt.name.hospital) == profile.role);
    list_against(profile, |_| Ok(own.map(|it| Saved::new(it.clone(), Details::default())).collect())).await
}

/// As [`list_batches_against`] the saved `receipts`. It confirms nothing, and saves nothing.
pub async fn list_batches_after(profile: &Profile, receipts: &Notes) -> Result<Listing, Failure> {
    list_against(profile, |hospital| receipts::read(receipts, hospital)).await
}

async fn list_against(
    profile: &Profile,
    saved: impl FnOnce(u32) -> Result<Vec<Saved>, Failure>,
) -> Result<Listing, Failure> {
    let hospital = Hospital::new(profile)?;
    let earlier = saved(hospital.number)?;
    let advice = hospital.report(&earlier).await?;
    let (deadline, mut agreed) = (Instant::now() + stretched(AGREEMENT_TIMEOUT), BTreeMap::new());
    let mut listed = hospital.list(&earlier).await?;
    // Batches that come later need not be shown, so a stream of uploads holds nothing up.
    let mut open: Vec<BatchName> = listed.keys().cloned().collect();
    loop {
        for (name, statements) in &listed {
            agreed.extend(agreement_in(statements).map(|it| (name.clone(), it)));
        }
        open.retain(|name| !agreed.contains_key(name));
        if open.is_empty() {
            let mut listing = Listing { advice, ..Listing::default() };
            for batch in agreed.into_values() {
                match batch {
                    Agreed::Acknowledged(acknowledgment) => listing.acknowledged.push(acknowledgment),
                    Agreed::Lost(receipt) => listing.lost.push(receipt),
                }
            }
            listing.acknowledged.sort_by_key(|batch| batch.receipt.fate.added);
            listing.lost.sort_by_key(|receipt| receipt.fate.added);
            if !listing.lost.is_empty() {
                // The listing may have been the first to find them.
                listing.advice = hospital.report(&earlier).await?;
            }
            return Ok(listing);
        }
        if Instant::now() > deadline {
            return Err(verdict::disagreement(&open, &listed));
        }
        sleep(AGREEMENT_PAUSE).await;
        listed = hospital.list(&earlier).await?;
    }
}

/// For each batch, what each party that lists it says.
type Listed = BTreeMap<BatchName, BTreeMap<usize, Statement>>;

enum Agreed {
    Acknowledged(Acknowledgment),
    Lost(Receipt),
}

/// It takes all three parties to acknowledge a batch, and two to call it lost.
fn agreement_in(statements: &BTreeMap<usize, Statement>) -> Option<Agreed> {
    let (mut signed, mut lost) = (Vec::new(), Vec::new());
    for statement in statements.values().cloned() {
        match statement {
            Statement::Signed(receipt) => signed.push(receipt),
            Statement::Lost(receipt) if lost.contains(&receipt) => return Some(Agreed::Lost(receipt)),
            Statement::Lost(receipt) => lost.push(receipt),
        }
    }
    Acknowledgment::unanimous(signed).map(Agreed::Acknowledged)
}

struct Hospital {
    number: u32,
    parties: [Conversation; PARTIES],
    schemas: SchemaClient,
    endpoint: Endpoint,
}

impl Hospital {
    fn new(profile: &Profile) -> Result<Self, Failure> {
        let Role::Hospital(number) = profile.role else {
            return Err(Failure::Refused("this is not a hospital's profile".into()));
        };
        let endpoint = Endpoint::client(profile)?;
        let parties = std::array::from_fn(|party| Conversation::new(&endpoint, party, Service::Storage));
        Ok(Self { number, parties, schemas: SchemaClient::new(&endpoint), endpoint })
    }

    /// The schema in force, unless the batch cannot be sent.
    async fn schema_for(&self, name: &BatchName, export: &Export) -> Result<RecordedSchema, Failure> {
        if let Some(old) = &export.replaces
            && self.batch_name(old)? == *name
        {
            return Err(Failure::Refused(
                "a name is used once, so a batch cannot replace itself; choose another".into(),
            ));
        }
        let schema = self.schemas.newest().await.map_err(verdict::turned_away)?.1;
        if self.number > schema.version.definition.hospitals {
            let why = format!("the change that admits hospital {} has not taken effect yet", self.number);
            return Err(Failure::Unavailable(why));
        }
        Ok(schema)
    }

    /// Reads and shares the rows. The parties are asked meanwhile, so a stale export looks to them like any other bad one.
    async fn prepare(
        &self,
        input: &Input,
        progress: &impl Fn(Progress),
    ) -> Result<(SharedBatch, stale::Earlier), Failure> {
        let (report, mut reported) = watch::channel(Progress::Reading { rows: 0 });
        let preparing = tokio::task::spawn_blocking({
            let input = input.clone();
            move || SharedBatch::prepare(&input, &|now| _ = report.send(now))
        });
        let prepared = async {
            while reported.changed().await.is_ok() {
                let now = *reported.borrow();
                progress(now);
            }
            preparing.await.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))
        };
        try_join(prepared, self.earlier(input)).await
    }

    /// Lets the hospital's other profiles read the MACs of a batch. It follows the first comparison, since the parties
    /// could otherwise tell a stale export from a bad one.
    async fn hide_key_of(&self, shared: &mut SharedBatch, input: &Input) -> Result<(), Failure> {
        let secrets =
            try_join_all(self.parties.iter().map(|party| party.mac_secret(shared.batch.nonce))).await;
        let secrets = secrets.map_err(verdict::turned_away)?.try_into().expect("each party has answered");
        macs::Macs::hide_key(&input.profile.key, &mut shared.batch, secrets);
        Ok(())
    }

    /// The receipts for a batch that was submitted. If it was in, and its shares are lost, it is sent again first.
    async fn receipts_after(
        &self,
        outcomes: Result<Vec<Outcome>, Failure>,
        shared: &Arc<SharedBatch>,
        input: &Input,
        progress: &(impl Fn(Progress) + Sync),
    ) -> Result<Vec<SignedReceipt>, Failure> {
        let receipts = match outcomes {
            Ok(outcomes) => match verdict::lost_sharing(&outcomes) {
                Some(lost) => self.send_again(shared.clone(), lost, input.clone(), progress).await,
                None => verdict::receipts(outcomes),
            },
            Err(failure) => Err(failure),
        };
        if !matches!(receipts, Err(Failure::Unavailable(_))) {
            shared.resume_token.spend_all_tries();
        }
        receipts
    }

    /// Fails unless the `receipts` say that the parties hold just the rows that were `sent`.
    async fn acknowledgment_of(
        &self,
        receipts: Vec<SignedReceipt>,
        sent: Arc<SharedBatch>,
        input: Input,
    ) -> Result<Acknowledgment, Failure> {
        let name = input.name.clone();
        let acknowledgment = agree_on(&name, receipts)?;
        ResumeToken::spend_for(&input.workspace.folder, acknowledgment.receipt.content);
        if acknowledgment.receipt.fate.withdrawn.is_some() {
            return Err(Failure::Refused(format!(
                "{name} was withdrawn, and a name is used once; choose another"
            )));
        }
        match self.is_repeat(&acknowledgment.receipt, sent, input).await? {
            true => Ok(acknowledgment),
            false => Err(other_rows(&name)),
        }
    }

    /// Fails if another column became the patient while a `list` was on its way. Once that stands, none can.
    async fn check_reach(&self, list: &BatchName, own: &RecordedSchema) -> Result<(), Failure> {
        let unknown = |why| Failure::Unavailable(format!("{list} is in, but the schema is not known: {why}"));
        let newest = self.schemas.newest().await.map_err(unknown)?.1;
        let Some(columns) = own.version.schema.patients_lost_in(&newest.version.schema) else {
            return Ok(());
        };
        Err(Failure::Refused(format!(
            "{list} is in, but reaches only {columns}, which has just ceased to be the patient. Send a list by the new \
             column too, under a new name"
        )))
    }

    /// Hears from all three parties before any is asked for a change. A refusal here has changed nothing, whoever gives it.
    async fn stamp(&self, commands: &[Digest]) -> Result<Stamp, Failure> {
        let places = try_join_all(self.parties.iter().map(Conversation::places)).await;
        Ok(verdict::stamp(&places.map_err(verdict::turned_away)?, commands))
    }

    /// The stamp for this try at a batch, unless it has been overtaken.
    async fn stamp_for(
        &self,
        shared: &SharedBatch,
        input: &Input,
        place: Option<Place>,
        earlier: &stale::Earlier,
    ) -> Result<Stamp, Failure> {
        let keys = [&input.profile.key].into_iter().chain(&input.profile.earlier_keys);
        let commands = Vec::from_iter(keys.map(|key| macs::command(key, input, &shared.portions)));
        let unplaced = self.stamp(&commands).await?;
        let Some(stamp) = place.map(|it| it.stamp(unplaced)) else { return Ok(unplaced) };
        self.check_place(&shared.batch, stamp, earlier).await.map(|()| stamp)
    }

    async fn earlier(&self, input: &Input) -> Result<stale::Earlier, Failure> {
        self.ask_for_earlier(input).await.map_err(verdict::turned_away)
    }

    async fn ask_for_earlier(&self, Input { name, export, .. }: &Input) -> Result<stale::Earlier, Failure> {
        let macs = try_join_all(self.parties.iter().map(|party| party.table_macs(&name.name)));
        let at_stake = try_join_all(
            self.parties.iter().map(|party| party.at_stake(&name.name, export.replaces.clone())),
        );
        Ok(stale::Earlier { macs: macs.await?, at_stake: at_stake.await? })
    }

    /// Fails if one party alone has gone back on an `earlier` acknowledgment.
    async fn list(&self, earlier: &[Saved]) -> Result<Listed, Failure> {
        let lists = try_join_all(self.parties.iter().map(Conversation::list)).await?;
        let logs =
            Vec::from_iter(lists.iter().map(|list| list.iter().map(Statement::receipt).cloned().collect()));
        recovery::check_none_stands_alone(earlier, &logs)?;
        let mut listed = Listed::new();
        for (party, receipts) in lists.into_iter().enumerate() {
            for statement in receipts {
                listed.entry(statement.receipt().name.clone()).or_default().insert(party, statement);
            }
        }
        Ok(listed)
    }

    /// Whether the receipt is for the rows that were just sent. If the schema has changed since the batch was first
    /// uploaded, they are encoded once more, under the schema of that time.
    async fn is_repeat(
        &self,
        receipt: &Receipt,
        sent: Arc<SharedBatch>,
        input: Input,
    ) -> Result<bool, Failure> {
        let (content, earlier) = (receipt.content, self.under_schema(receipt.schema, &input).await?);
        let compared = tokio::task::spawn_blocking(move || sent.has_content(content, &input, &earlier)).await;
        let compared = compared.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()));
        compared.map_err(cannot_compare)
    }

    /// An update's list is made by the table's key, and a list's file has the key's columns. So if the batch is in the log,
    /// and its lists had other columns than they would have now, its files are read under its own schema. So they are if
    /// the patient was in another column, which the files may lack or a key may hash.
    async fn as_first_read(&self, input: Input) -> Result<Input, Failure> {
        if input.schema_id.version <= 1 || !self.earlier(&input).await?.has(&input.name.name) {
            return Ok(input);
        }
        let Some(id) = self.schemas_of(|it| it.name == input.name).await?.pop_first() else {
            return Ok(input);
        };
        let first = self.under_schema(id, &input).await?;
        let patient = |table: &Table| table.patient_column().map(|at| table.columns[at].name.clone());
        let has_moved = |then: &Table| {
            let now = input.schema.table(&then.name).and_then(patient);
            let may_lack =
                now.as_ref().is_some_and(|name| then.column(name).is_none_or(|column| column.is_added));
            now != patient(then) && (may_lack || input.export.dialect.token_key.is_some())
        };
        let is_read_alike =
            first.listed_columns() == input.listed_columns() && !first.schema.tables.iter().any(has_moved);
        Ok(if is_read_alike { input } else { first })
    }

    /// Adds the tallies by which batches of earlier releases are known, though a column's type has changed since.
    async fn with_retyped_tallies(
        &self,
        mut shared: SharedBatch,
        input: &Input,
        earlier: &stale::Earlier,
    ) -> Result<SharedBatch, Failure> {
        if input.schema_id.version <= 1
            || earlier.has(&input.name.name)
            || earlier
                .macs
                .iter()
                .flatten()
                .all(|(_, (nonce, _))| token_key::is_marked(*nonce, &input.profile))
        {
            return Ok(shared);
        }
        for id in self.schemas_of(|it| earlier.has_typed_macs(it)).await? {
            let (now, then) = (input.schema.clone(), self.under_schema(id, input).await?.schema);
            let tallied =
                tokio::task::spawn_blocking(move || shared.tally_under(&now, &then).map(|()| shared));
            let tallied = tallied.await.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()));
            shared = tallied.map_err(cannot_compare)?;
        }
        Ok(shared)
    }

    /// The schemas of the `wanted` batches, as two parties' logs have them.
    async fn schemas_of(&self, wanted: impl Fn(&Receipt) -> bool) -> Result<BTreeSet<SchemaId>, Failure> {
        let ids =
            |log: &Vec<Receipt>| BTreeSet::from_iter(log.iter().filter(|it| wanted(it)).map(|it| it.schema));
        let said = Vec::from_iter(self.logs().await?.iter().map(ids));
        Ok(said
            .iter()
            .flatten()
            .filter(|id| said.iter().filter(|it| it.contains(id)).count() >= 2)
            .copied()
            .collect())
    }

    async fn under_schema(&self, id: SchemaId, input: &Input) -> Result<Input, Failure> {
        let mut input = input.clone();
        if id != input.schema_id {
            let recorded = self.schemas.record(id).await?;
            (input.schema_id, input.schema) =
                (recorded.id, input.export.batch_schema(&recorded.version.schema));
        }
        Ok(input)
    }

    /// Replaces a `lost` sharing with a new one of the rows that were just `sent`, if they are the same.
    async fn send_again(
        &self,
        sent: Arc<SharedBatch>,
        lost: LostSharing,
        input: Input,
        progress: &(impl Fn(Progress) + Sync),
    ) -> Result<Vec<SignedReceipt>, Failure> {
        let (first, earlier) = (input.clone(), self.under_schema(lost.schema, &input).await?);
        let shared = tokio::task::spawn_blocking(move || sent.share_again(lost, &first, &earlier)).await;
        let shared = shared.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()));
        let shared =
            shared.map_err(|error| Failure::Unavailable(format!("cannot share the rows again: {error}")))?;
        let mut shared = shared.ok_or_else(|| other_rows(&input.name))?;
        self.hide_key_of(&mut shared, &input).await?;
        let shared = Arc::new(shared);
        let receipts = self
            .submit(&shared, Offer::Instead(lost.folder), None, None, progress)
            .await
            .and_then(verdict::receipts);
        if !matches!(receipts, Err(Failure::Unavailable(_))) {
            shared.resume_token.spend();
        }
        receipts
    }

    async fn submit(
        &self,
        shared: &Arc<SharedBatch>,
        offer: Offer,
        turn: Option<Turn>,
        recheck: Option<Recheck<'_>>,
        progress: &(impl Fn(Progress) + Sync),
    ) -> Result<Vec<Outcome>, Failure> {
        let needed: [u64; PARTIES] = std::array::from_fn(|party| shared.bytes_for(party));
        let (total_bytes, left) = (needed.iter().sum(), &std::sync::Mutex::new(needed));
        let wait = &watch::Sender::new(Wait::Check);
        let offered = &std::sync::Mutex::new((BTreeSet::new(), turn));
        let submit = async |conversation: &Conversation| {
            let on_left = |bytes| {
                let (parties, turn) = &mut *offered.lock().expect("showing progress does not panic");
                parties.insert(conversation.party);
                // What two parties say counts.
                turn.take_if(|_| parties.len() >= 2);
                let mut left = left.lock().expect("showing progress does not panic");
                left[conversation.party] = bytes;
                progress(match left.iter().sum::<u64>() {
                    0 => Progress::Waiting(*wait.borrow()),
                    left => {
                        Progress::Sending { sent_bytes: u64::saturating_sub(total_bytes, left), total_bytes }
                    }
                });
            };
            conversation
                .submit(shared, offer, recheck.as_ref(), &on_left, &|now| _ = wait.send_replace(now))
                .await
        };
        verdict::of(|party| submit(&self.parties[party])).await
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
