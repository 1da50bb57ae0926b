//! A coordinator's side of the conversation with a hospital.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use parking_lot::Mutex;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{Instant, timeout};
use trefoil_ingest::Padding;
use trefoil_schema::{Schema, WITHDRAWN_PATIENTS};
use trefoil_store::recovery::{LOSSES_PER_REPORT, Loss, Lost, StatedChange};
use trefoil_store::upload::{
    AtStake, Begin, Effect, Failure, LostSharing, OBJECTS_IN_FLIGHT, PART_BYTES, Part, Receipt, Reply,
    Request, SPARE_MACS, SignedReceipt, Stamp, Statement, TableMacs, check_name, comparison_of,
};
use trefoil_store::{
    Batch, BatchKind, BatchName, ChunkSize, Dataset, Digest, Fate, Folder, History, Manifest, Object,
    ObjectId, RecordedSchema, encode,
};
use trefoil_wire::{Sender, stretched};

use super::intake::{PendingChange, Stage};
use super::merge::STANDING_LISTS_FORMAT;
use super::refresh::check_outcome;
use super::room::OBSTACLE_AFTER;
use super::running::Readings;
use super::sequence::{Rank, Reach, must_stay};
use super::transfers::TransferRoom;
use super::uploads::Uploads;
use super::{Ledger, POLL, blocking};

/// A batch's sizes take a few bytes for each table, and up to 1 KB for each that has partitions.
pub(super) const MAX_SIZES_BYTES: usize = 64 << 10;
const RECEIPTS_PER_PAGE: usize = 1000;
/// An uploader that has begun an object, and has sent no byte for this long, is paused or cut off.
const MAX_SILENCE: Duration = Duration::from_secs(10);

/// One connection from a hospital, whose number comes from its certificate.
pub(super) struct UploadSession {
    ledger: Arc<Ledger>,
    uploads: Arc<Uploads>,
    hospital: u32,
    sender: Sender,
    connection: u64,
    transfer: Mutex<Option<Transfer>>,
    /// Whether the store has refused the last object that this connection brought, for whichever offer.
    was_refused: AtomicBool,
    /// The change whose outcome this connection has last asked for, and since when.
    awaited: Mutex<Option<(Digest, Instant)>>,
    /// Of raw shares, before receipts.
    inspections: Readings<BTreeSet<Folder>>,
    /// For the objects that are still to be sent.
    searches: Readings<Vec<ObjectId>>,
}

/// The objects that this party has asked the hospital for.
struct Transfer {
    pending: Digest,
    wanted: HashSet<ObjectId>,
    begun: HashMap<ObjectId, (Vec<u8>, OwnedSemaphorePermit)>,
    room: TransferRoom,
}

impl Transfer {
    /// Takes no more parts, and gives its room back.
    fn end(&mut self) {
        (self.wanted, self.begun, self.room) = Default::default();
    }
}

impl Drop for UploadSession {
    fn drop(&mut self) {
        self.ledger.intake.announce(self.connection, false);
    }
}

impl UploadSession {
    pub(super) fn new(uploads: Arc<Uploads>, hospital: u32, sender: Sender) -> Self {
        static CONNECTIONS: AtomicU64 = AtomicU64::new(0);
        Self {
            ledger: uploads.ledger.clone(),
            uploads,
            hospital,
            sender,
            connection: CONNECTIONS.fetch_add(1, Ordering::Relaxed),
            transfer: Mutex::new(None),
            was_refused: AtomicBool::new(false),
            awaited: Mutex::new(None),
            inspections: Readings::default(),
            searches: Readings::default(),
        }
    }

    /// Drops the objects that a silent uploader has begun, whenever others lack a turn or room. It sends them again.
    pub(super) async fn keep_giving_way(&self) -> Infallible {
        loop {
            tokio::time::sleep(POLL).await;
            // On a slow link one part takes longer than later changes wait for a silent upload.
            let sending =
                self.transfer.lock().as_ref().filter(|it| !it.wanted.is_empty()).map(|it| it.pending);
            if let Some(pending) = sending.filter(|_| self.sender.last_heard().elapsed() < POLL) {
                self.ledger.intake.touch(&pending);
            }
            let is_silent = self.sender.last_heard().elapsed() > stretched(MAX_SILENCE);
            if is_silent && self.sender.turn().now_or_never().is_none() {
                self.transfer.lock().iter_mut().for_each(|transfer| transfer.begun.clear());
            }
            if is_silent && self.uploads.transfers.is_full_for(self.hospital) {
                self.transfer.lock().iter_mut().filter(|it| !it.room.is_negligible()).for_each(Transfer::end);
            }
        }
    }

    pub(super) async fn answer(self: Arc<Self>, request: Request) -> Result<Reply, Failure> {
        check_size(&request)?;
        match request {
            Request::Announce => {
                self.ledger.intake.announce(self.connection, self.transfer.lock().is_none());
                Ok(Reply::Noted)
            }
            Request::Begin(begin) => self.ledger.begin(self.hospital, begin).await.map(Reply::Begun),
            Request::Cancel(Begin { name, origin, .. }) => {
                self.ledger.starts.cancel(&BatchName { hospital: self.hospital, name }, origin).await?;
                Ok(Reply::Noted)
            }
            Request::CheckPlace(batch, stamp) => {
                let pending = PendingChange::Add(batch.into());
                let rank = self.rank_of(&pending, Some(stamp)).await?.0;
                self.ledger.check_place(&pending, rank).await.map(|()| Reply::Noted)
            }
            Request::SubmitAt(batch, stamp, compared) => {
                match self.submit(PendingChange::Add(batch.into()), Some(stamp), compared).await? {
                    Reply::Done(signed) => {
                        let effect = effect_of(&self.ledger.log.history(), &signed.receipt);
                        Ok(effect.map_or(Reply::Noted, |effect| Reply::Added(signed, effect)))
                    }
                    reply => Ok(reply),
                }
            }
            Request::Resend { batch, lost } => {
                self.submit(PendingChange::Resend { batch: batch.into(), lost }, None, None).await
            }
            Request::Put(part) => self.put(part).await.map(|()| Reply::Noted),
            Request::WithdrawAt(name, stamp) => self.withdraw(name, stamp).await,
            Request::Places => Ok(Reply::Places(self.ledger.places_of(self.hospital).await)),
            Request::Logged(after) => self.logged(after).await.map(Reply::Logged),
            Request::Report(losses) => {
                self.uploads.repair.question(self.hospital, &losses).await.map(|it| Reply::Dues(it.dues))
            }
            Request::Ask(losses) => {
                self.uploads.repair.question(self.hospital, &losses).await.map(Reply::Question)
            }
            Request::Answer(answer) => {
                self.ledger.announce_answer(self.hospital, &answer).await.map(|()| Reply::Noted)
            }
            Request::Confirm(last) => self.ledger.confirm(self.hospital, &last).await.map(|()| Reply::Noted),
            Request::List(after) => self.list(after).await,
            Request::TableMacs(name) => self.table_macs(name).await.map(Reply::TableMacs),
            Request::MacSecret(nonce) => Ok(Reply::MacSecret(self.ledger.mac_secrets(self.hospital)(nonce))),
            Request::AtStake(replaced, own) => self.at_stake(replaced, own).await.map(Reply::AtStake),
            Request::Erase(name) => self.await_erasure(BatchName { hospital: self.hospital, name }).await,
            Request::LastChange => self.ledger.last_change_by(self.hospital).await.map(Reply::LastChange),
            Request::Superseded(after) => {
                self.uploads.repair.superseded(self.hospital, after).await.map(Reply::Superseded)
            }
            Request::Count(name) => {
                self.uploads.commit.await_count(&BatchName { hospital: self.hospital, name }).await
            }
            Request::CheckErasing => self.uploads.commit.check_erasing().await.map(|()| Reply::Noted),
        }
    }

    /// Where a well-formed batch stands among its hospital's changes, and the schema that it is encoded under.
    async fn rank_of(
        &self,
        pending: &PendingChange,
        stamp: Option<Stamp>,
    ) -> Result<(Rank, Arc<RecordedSchema>), Failure> {
        let (ledger, batch) = (&self.ledger, pending.batch().expect("only a withdrawal has no shares"));
        if batch.name.hospital != self.hospital {
            return Err(Failure::Refused(format!("hospital {} can upload only as itself", self.hospital)));
        }
        batch.replaces.iter().chain([&batch.name.name]).try_for_each(|name| check_name(name))?;
        ledger.await_caught_up().await?;
        if batch.spares_later_batches {
            return Err(Failure::Refused("a new list applies to later batches too".into()));
        }
        let schema = ledger.schema_of_batch(batch).await?;
        ledger.check_refresh(pending).await?;
        let tables = schema.version.schema.tables.len();
        let has_lists = batch.manifest.sizes.table_rows.iter().skip(tables).any(|&rows| rows > 0);
        let corrects = has_lists || withdraws_list(&ledger.log.history(), pending);
        let would_stand = schema.format() >= STANDING_LISTS_FORMAT;
        let reach = match batch.kind {
            // The rows of a refresh keep the place of its list too.
            BatchKind::Patients if batch.refresh.is_some() => Reach::Unordered,
            _ if batch.refresh.is_some() => Reach::Refreshes,
            BatchKind::Patients if batch.replaces.is_none() && would_stand => Reach::Stands,
            _ if corrects => Reach::Corrects,
            _ => Reach::Adds,
        };
        Ok((Rank::new(stamp, reach)?, schema))
    }

    async fn submit(
        &self,
        pending: PendingChange,
        stamp: Option<Stamp>,
        compared: Option<Digest>,
    ) -> Result<Reply, Failure> {
        let (ledger, batch) = (&self.ledger, pending.batch().expect("only a withdrawal has no shares"));
        let (rank, schema) = self.rank_of(&pending, stamp).await?;
        self.transfer.lock().iter_mut().filter(|it| !it.room.is_negligible()).for_each(Transfer::end);
        let is_settled = pending.is_settled_in(&ledger.log.history());
        if !is_settled && ledger.intake.look_up(&pending.digest()).is_none() {
            if !matches!(pending, PendingChange::Resend { .. }) {
                ledger.admit_change(self.hospital, Some((batch, &schema))).await?;
            } else if !self.may_replace(batch).await? {
                return Ok(Reply::Noted);
            }
            check_erased(ledger, &pending).await?;
            self.uploads.check_room(batch).await?;
        }
        if !is_settled {
            let _claimed = ledger.claim(batch.folder()).await?;
            self.uploads
                .within_quota(&pending, || ledger.intake.enter_at(pending.clone(), Stage::Arriving, rank))?;
        }
        ledger.end_obstructed(&ledger.queue_of(self.hospital)).await?;
        ledger.intake.announce(self.connection, false);
        if !is_settled && matches!(ledger.intake.look_up(&pending.digest()), Some((_, Stage::Arriving))) {
            let Some(missing) = self.lacking(pending.digest(), batch).await? else {
                return self.uploads.check_writable(Duration::ZERO).map(|()| Reply::Noted);
            };
            let Ok(room) = timeout(3 * POLL, self.uploads.transfers.room_for(self.hospital, &missing)).await
            else {
                ledger.intake.touch(&pending.digest());
                return Ok(Reply::Noted);
            };
            let wanted = missing.iter().copied().collect();
            *self.transfer.lock() =
                Some(Transfer { pending: pending.digest(), wanted, begun: HashMap::new(), room });
            if !missing.is_empty() {
                return Ok(Reply::Missing(missing));
            }
            // It is listed before it looks, so of two batches at least one meets the other.
            ledger.intake.touch(&pending.digest());
            if compared.is_some() && ledger.has_signed_unlisted(&batch.name) {
                tokio::join!(ledger.ask_for_empty_entry(ledger.next_number()), tokio::time::sleep(POLL));
                return Ok(Reply::Noted);
            }
            if compared.is_some_and(|it| it != comparison_of(&ledger.table_macs(&batch.name))) {
                return Ok(Reply::CompareAgain);
            }
            ledger.intake.advance(&pending.digest(), |stage| *stage == Stage::Arriving, Stage::Arrived);
        }
        self.await_outcome(&pending).await
    }

    /// Fails unless `new` may take the place of the log's batch of that name. Returns false while that is being read.
    ///
    /// No party can tell whether the rows are the same. So sound shares are never replaced, and their hospital's key
    /// gives no way to change rows that `trefoil batches` does not show.
    async fn may_replace(&self, new: &Batch) -> Result<bool, Failure> {
        let (old, is_used) = {
            let history = self.ledger.log.history();
            (
                history.batch(&new.name).map(|(old, _)| old.clone()),
                history.sharing_since(new.folder(), 0).is_some(),
            )
        };
        let describe = |batch: &Batch| (batch.content, batch.manifest.schema, batch.manifest.sizes.clone());
        let Some(old) = old.filter(|old| describe(old) == describe(new)) else {
            return Err(Failure::Refused(format!(
                "{} was uploaded before with other rows; choose another name",
                new.name
            )));
        };
        check_lists_stand(&self.ledger.log.history(), &old)?;
        if is_used {
            return Err(Failure::Refused(format!("{} must be shared afresh", new.name)));
        }
        if self.inspect(old.manifest.datasets).await?.is_none() {
            return Ok(false);
        }
        match self.uploads.repair.batches_lost_anywhere().await.contains(&new.name) {
            true => Ok(true),
            false => {
                Err(Failure::Unavailable(format!("the shares of {} are not known to be lost", new.name)))
            }
        }
    }

    /// Reads this party's shares of `datasets` afresh. Once that has ended, returns the folders with a lost one.
    async fn inspect(&self, datasets: Vec<Dataset>) -> Result<Option<BTreeSet<Folder>>, Failure> {
        let name = Digest::of("trefoil inspection", &datasets);
        self.inspections.poll(name, self.uploads.repair.clone().inspect(datasets)).await
    }

    /// The objects of a batch that this party should hold and does not, once the search for them has ended.
    async fn lacking(&self, pending: Digest, batch: &Batch) -> Result<Option<Vec<ObjectId>>, Failure> {
        let objects = batch.manifest.datasets.iter().flat_map(|set| set.objects_of_party(self.ledger.party));
        let (lost, others): (Vec<_>, _) =
            objects.map(|(_, id)| id).partition(|id| self.uploads.repair.lost.lock().contains(id));
        let shares = self.ledger.parts.shares.clone();
        // The planes were checked before an object was written; the header says that it is this one.
        let search = async move { Ok([lost, shares.without_header(others).await?].concat()) };
        self.searches.poll(pending, search).await
    }

    async fn put(&self, part: Part) -> Result<(), Failure> {
        let id = part.object;
        // A part for which there is no room must not wait, and is refused below.
        let is_wanted = self.transfer.lock().as_ref().is_some_and(|it| it.wanted.contains(&id));
        let has_room = is_wanted && part.bytes.len() <= id.size.object_bytes();
        let turn = if part.offset == 0 && has_room { Some(self.sender.turn().await) } else { None };
        let Some((pending, bytes, _turn)) = self.assemble(part, turn)? else { return Ok(()) };
        let object = blocking(move || Object::verify(&id, bytes)).await?;
        let object = object.ok_or_else(|| Failure::Refused(format!("{id} does not match its commitment")))?;
        let stored = self.ledger.store_share(id.folder, &object).await;
        self.was_refused.store(stored.is_err(), Ordering::Relaxed);
        if let Err(error) = stored {
            tracing::warn!(%error, "cannot store an upload");
            self.uploads.note_lack_of_room();
            if self.ledger.intake.drop_if_arriving(&pending) {
                self.uploads.collector.discard(id.folder).await?;
            }
            return Err(store_refuses());
        }
        if matches!(stored, Ok(true)) {
            self.uploads.repair.lost.lock().remove(&id);
        }
        Ok(())
    }

    /// Adds a part to its object, and returns the object's bytes if it was the last. The first brings a `turn`.
    fn assemble(
        &self,
        part: Part,
        turn: Option<OwnedSemaphorePermit>,
    ) -> Result<Option<(Digest, Bytes, OwnedSemaphorePermit)>, Failure> {
        // A refusal drops the batch, and leaves parts on their way that may arrive even after the next offer.
        let unexpected = || match self.was_refused.load(Ordering::Relaxed) {
            true => store_refuses(),
            false => Failure::Unavailable("that part was not expected; submit the batch again".into()),
        };
        let mut transfer = self.transfer.lock();
        let transfer =
            transfer.as_mut().filter(|it| it.wanted.contains(&part.object)).ok_or_else(unexpected)?;
        self.ledger.intake.touch(&transfer.pending).ok_or_else(unexpected)?;
        let (mut bytes, turn) = transfer
            .begun
            .remove(&part.object)
            .or(turn.map(|turn| {
                (Vec::with_capacity(if part.last { 0 } else { part.object.size.object_bytes() }), turn)
            }))
            .ok_or_else(unexpected)?;
        let fits =
            part.offset == bytes.len() && bytes.len() + part.bytes.len() <= part.object.size.object_bytes();
        if !fits || transfer.begun.len() >= OBJECTS_IN_FLIGHT {
            return Err(unexpected());
        }
        bytes.extend_from_slice(&part.bytes);
        if part.last {
            transfer.wanted.remove(&part.object);
            return Ok(Some((transfer.pending, bytes.into(), turn)));
        }
        transfer.begun.insert(part.object, (bytes, turn));
        Ok(None)
    }

    async fn withdraw(&self, name: String, stamp: Stamp) -> Result<Reply, Failure> {
        let (ledger, name) = (&self.ledger, BatchName { hospital: self.hospital, name });
        ledger.await_caught_up().await?;
        let waits = ledger.intake.arrived().iter().any(|(it, _)| *it.name() == name);
        if ledger.log.history().batch(&name).is_none() {
            return Err(Failure::Refused(match waits {
                true => {
                    format!("{name} still waits, and may go in; withdraw it once `trefoil batches` lists it")
                }
                false => format!("there is no {name}"),
            }));
        }
        let pending = PendingChange::Withdraw(name);
        if !pending.is_settled_in(&ledger.log.history()) {
            ledger.admit_change(self.hospital, None).await?;
            check_erased(ledger, &pending).await?;
            let ends_list = withdraws_list(&ledger.log.history(), &pending);
            let rank = Rank::new(Some(stamp), if ends_list { Reach::EndsList } else { Reach::Unordered })?;
            ledger.intake.enter_at(pending.clone(), Stage::Passed, rank)?;
            ledger.end_obstructed(&ledger.queue_of(self.hospital)).await?;
        }
        self.await_outcome(&pending).await
    }

    /// Waits a moment for the patients of a list to be erased here.
    async fn await_erasure(&self, list: BatchName) -> Result<Reply, Failure> {
        self.ledger.await_caught_up().await?;
        if let Err(doubt) = self.ledger.check_matched(&list).await {
            // The list is in, and a refusal would say that nothing has changed.
            let doubt = if let Failure::Refused(why) = doubt { Failure::Unavailable(why) } else { doubt };
            return if self.ledger.await_first_remerge().await? { Err(doubt) } else { Ok(Reply::Noted) };
        }
        if self.uploads.commit.has_erased(&list).await? {
            return Ok(Reply::Erased);
        }
        let lost = self.uploads.repair.lost_batches().into_iter().find(|it| it.hospital == self.hospital);
        if let Some(lost) = lost {
            let remedy = if self.ledger.log.history().is_live(&lost) {
                "uploaded again, or withdrawn"
            } else {
                "withdrawn"
            };
            return Err(Failure::Unavailable(format!("the erasure waits until {lost} is {remedy}")));
        }
        tokio::time::sleep(POLL).await;
        Ok(Reply::Noted)
    }

    /// Waits a moment for a pending change to be settled or to fail.
    async fn await_outcome(&self, pending: &PendingChange) -> Result<Reply, Failure> {
        // So that its merge outlasts this coordinator.
        self.ledger.intake.renew(pending).await?;
        let (mut history, digest) = (self.ledger.log.subscribe(), pending.digest());
        let since = {
            let mut awaited = self.awaited.lock();
            awaited.take_if(|(other, _)| *other != digest);
            awaited.get_or_insert((digest, Instant::now())).1
        };
        // Or a call whose connections keep breaking would never have waited long. A new one still has a grace.
        let since = since.min(self.ledger.intake.note_awaited(&digest, since) + OBSTACLE_AFTER);
        let check_writable = || self.uploads.check_writable(since.elapsed());
        let queue = self.ledger.queue_of(self.hospital);
        let changes =
            Vec::from_iter(queue.all_ahead_of(&digest).map(|it| &it.pending).chain([pending]).cloned());
        let settled = async { history.wait_for(|history| pending.is_settled_in(history)).await.map(drop) };
        tokio::select! {
            biased;
            _ = settled => self.receipt(pending).await,
            // A try that a newer one has ended learns which of them has got the name.
            failure = self.ledger.intake.await_failure(&digest), if !queue.has_successor(&digest) => Err(failure),
            () = tokio::time::sleep(POLL) => match self.ledger.parts.jobs.status().ready {
                true => {
                    check_writable()?;
                    self.uploads.repair.check_mergeable(&changes).await?;
                    Ok(self.uploads.commit.report_wait(&digest))
                }
                false => Err(Failure::Unavailable("some party is out of reach, or has no worker".into())),
            },
        }
    }

    /// This party's word that it has stored the snapshot, and has just seen that its shares of the batch are sound.
    async fn receipt(&self, pending: &PendingChange) -> Result<Reply, Failure> {
        let (ledger, name) = (&self.ledger, pending.name());
        let newest = ledger.pin_newest().await?;
        let (receipt, batch, listed_in) = {
            let history = ledger.log.history();
            check_outcome(&history, pending)?;
            check_replaced(&history, pending)?;
            let (batch, fate) =
                history.batch(name).ok_or_else(|| Failure::Refused(format!("there is no {name}")))?;
            (receipt_for(&history, batch, fate), batch.clone(), history.last_change_of(name))
        };
        ledger.prepare_receipts(listed_in).await?;
        ledger.intake.keep_place(pending, &ledger.log).await?;
        let (schema, sizes) = (ledger.schema_of(&batch.manifest).await?, &batch.manifest.sizes);
        let padding = trefoil_ingest::declared_padding(&schema.version.schema, sizes);
        let sharing = LostSharing {
            folder: batch.folder(),
            schema: batch.manifest.schema,
            content: batch.content,
            year: trefoil_ingest::declared_year(&sizes.counts),
            claims_bounds: (padding == Padding::ToBounds).then_some(true),
        };
        if receipt.fate.withdrawn.is_none() {
            match self.inspect(batch.manifest.datasets).await? {
                None => return Ok(Reply::Noted),
                Some(lost) if !lost.is_empty() => return Ok(Reply::Lost(sharing)),
                Some(_) => {}
            }
        }
        // Lost timelines are made anew only when every lost batch is back, which no one hospital can bring about.
        let is_resent = matches!(pending, PendingChange::Resend { .. });
        if !is_resent && !self.uploads.repair.restore(&newest.manifest.datasets).await? {
            return match self.uploads.repair.batches_lost_anywhere().await.contains(name) {
                true => Ok(Reply::Lost(sharing)),
                false => Err(Failure::Unavailable("some shares of the newest timelines are lost".into())),
            };
        }
        Ok(Reply::Done(Box::new(SignedReceipt::new(receipt, &ledger.parts.signing_key))))
    }

    async fn table_macs(&self, name: String) -> Result<TableMacs, Failure> {
        self.uploads.repair.await_restored().await?;
        Ok(self.ledger.table_macs(&BatchName { hospital: self.hospital, name }))
    }

    async fn at_stake(&self, replaced: Option<String>, own: Option<String>) -> Result<AtStake, Failure> {
        self.uploads.repair.await_restored().await?;
        self.ledger.at_stake(self.hospital, replaced, own).await
    }

    /// This hospital's next few batches, by name.
    fn page<'a>(
        &self,
        history: &'a History,
        after: Option<String>,
    ) -> impl Iterator<Item = (&'a Batch, Fate)> {
        history
            .batches_of(self.hospital)
            .filter(move |(it, _)| Some(&it.name.name) > after.as_ref())
            .take(RECEIPTS_PER_PAGE)
    }

    async fn logged(&self, after: Option<String>) -> Result<Vec<Receipt>, Failure> {
        self.ledger.await_caught_up().await?;
        let history = self.ledger.log.history();
        Ok(self.page(&history, after).map(|(batch, fate)| receipt_for(&history, batch, fate)).collect())
    }

    async fn list(&self, after: Option<String>) -> Result<Reply, Failure> {
        self.uploads.repair.await_restored().await?;
        let (mut receipts, mut raw, mut newest) = (Vec::new(), Vec::new(), 0);
        {
            let history = self.ledger.log.history();
            for (batch, fate) in self.page(&history, after) {
                receipts.push((receipt_for(&history, batch, fate), batch.folder()));
                raw.extend(batch.manifest.datasets.iter().filter(|_| history.is_live(&batch.name)).cloned());
                newest = newest.max(history.last_change_of(&batch.name));
            }
        }
        self.ledger.prepare_receipts(newest).await?;
        let Some(lost) = self.inspect(raw).await? else { return Ok(Reply::Noted) };
        let listed = |(receipt, folder)| match lost.contains(&folder) {
            true => Statement::Lost(receipt),
            false => Statement::Signed(SignedReceipt::new(receipt, &self.ledger.parts.signing_key)),
        };
        Ok(Reply::Receipts(receipts.into_iter().map(listed).collect()))
    }
}

/// Fails if the change would withdraw a list of patients who could then come back.
async fn check_erased(ledger: &Arc<Ledger>, pending: &PendingChange) -> Result<(), Failure> {
    let Some(name) = pending.withdrawn() else { return Ok(()) };
    ledger.check_matched(&name).await?;
    if ledger.log.history().is_being_erased(&name) { Err(must_stay(name)) } else { Ok(()) }
}

fn withdraws_list(history: &History, pending: &PendingChange) -> bool {
    pending
        .withdrawn()
        .and_then(|name| history.batch(&name))
        .is_some_and(|(it, _)| it.kind == BatchKind::Patients)
}

/// Fails if the first rows of the `lost` batch would bring back patients who were erased from it.
pub(super) fn check_lists_stand(history: &History, lost: &Batch) -> Result<(), Failure> {
    let BatchKind::Rewritten { through, .. } = lost.kind else { return Ok(()) };
    let added = history.batch(&lost.name).map(|(_, fate)| fate.added);
    let was_applied = |(list, fate): &(&Batch, Fate)| {
        list.kind == BatchKind::Patients
            && fate.withdrawn > added
            && history.superseded_in(&list.name).is_none_or(|end| Some(end) > added.map(|it| it.number))
            && history.turn_of(list, 0) <= through
    };
    match history.batches_of(lost.name.hospital).find(was_applied) {
        Some((list, _)) => Err(Failure::Refused(format!(
            "the patients of {:?} were erased from {}, and that list is withdrawn, so these rows would bring them back. \
             Leave those patients out, and upload the rest under a new name with --replaces",
            list.name.name, lost.name
        ))),
        None => Ok(()),
    }
}

fn effect_of(history: &History, receipt: &Receipt) -> Option<Effect> {
    let change = &history.snapshot(receipt.fate.added.number)?.change;
    let (batch, index) = change.added.iter().zip(0..).find(|(batch, _)| batch.name == receipt.name)?;
    Some(Effect { index, replaced: batch.replaces.clone(), stands: change.makes_stand(batch) })
}

/// Fails if a change that is settled was to replace a batch, and has not done so.
fn check_replaced(history: &History, pending: &PendingChange) -> Result<(), Failure> {
    let (new, Some(old)) = (pending.name(), pending.batch().and_then(|_| pending.withdrawn())) else {
        return Ok(());
    };
    let [new_fate, old_fate] = [new, &old].map(|name| history.batch(name).map(|(_, fate)| fate));
    Err(Failure::Refused(match (new_fate, old_fate.map(|fate| fate.withdrawn)) {
        (Some(fate), Some(Some(withdrawn))) if fate.added == withdrawn => return Ok(()),
        (Some(_), _) => {
            format!("{new} is in already, and has not replaced {:?}; choose another name", old.name)
        }
        (None, None) => format!("there is no {old} to replace"),
        (None, Some(_)) => {
            format!("{old} was withdrawn or replaced before, so nothing was added in its place")
        }
    }))
}

fn store_refuses() -> Failure {
    Failure::Unavailable("its store refuses the shares, and may be full".into())
}

/// A request may have to wait, and by then it no longer counts against its connection's room. Decoded, it can also be many
/// times as large as it was on its way.
fn check_size(request: &Request) -> Result<(), Failure> {
    let fits = match request {
        Request::SubmitAt(batch, ..) | Request::CheckPlace(batch, _) | Request::Resend { batch, .. } => {
            let Manifest { sizes, datasets, .. } = &batch.manifest;
            datasets.len() == sizes.table_groups.len()
                && batch.table_macs.len() <= 2 * sizes.table_rows.len() + SPARE_MACS
                && encode(sizes).len() <= MAX_SIZES_BYTES
                && encode(batch).len() <= PART_BYTES
        }
        Request::Put(part) => part.bytes.len() <= PART_BYTES,
        Request::Answer(answer) => {
            encode(&answer.lists).len() <= MAX_SIZES_BYTES
                && answer.lists.iter().all(|it| check_name(it).is_ok())
        }
        Request::Report(losses) | Request::Ask(losses) => {
            let is_named_well = |it: &Loss| match &it.change {
                Lost::List(name) | Lost::Withdrawal(name) => check_name(name).is_ok(),
                Lost::Batch => true,
            };
            losses.len() <= LOSSES_PER_REPORT && losses.iter().all(is_named_well)
        }
        Request::WithdrawAt(name, _)
        | Request::Begin(Begin { name, .. })
        | Request::Cancel(Begin { name, .. })
        | Request::Confirm(StatedChange::Sent(name) | StatedChange::Withdrew(name))
        | Request::Logged(Some(name))
        | Request::Superseded(Some(name))
        | Request::List(Some(name))
        | Request::TableMacs(name)
        | Request::Count(name)
        | Request::Erase(name) => {
            return check_name(name);
        }
        Request::AtStake(replaced, own) => {
            return replaced.iter().chain(own).try_for_each(|name| check_name(name));
        }
        Request::Announce
        | Request::Places
        | Request::MacSecret(_)
        | Request::Confirm(StatedChange::Nothing)
        | Request::CheckErasing
        | Request::LastChange
        | Request::Superseded(None)
        | Request::Logged(None)
        | Request::List(None) => true,
    };
    if fits { Ok(()) } else { Err(Failure::Refused("that request does not fit any upload".into())) }
}

fn receipt_for(history: &History, batch: &Batch, fate: Fate) -> Receipt {
    Receipt {
        name: batch.name.clone(),
        content: batch.content,
        schema: batch.manifest.schema,
        table_rows: batch.manifest.sizes.table_rows.clone(),
        time_s: history.snapshot(fate.added.number).map_or(0, |snapshot| snapshot.time_s),
        fate,
    }
}

impl Ledger {
    /// The schema that a batch is encoded under, if its manifest is what this party would have made of it.
    pub(super) async fn schema_of_batch(
        self: &Arc<Self>,
        batch: &Batch,
    ) -> Result<Arc<RecordedSchema>, Failure> {
        let Batch { name, manifest, .. } = batch;
        if !self.has_been_in_force(manifest.schema) {
            // This party may yet hear of the snapshot that brought it.
            let why = format!("{name} is encoded under {}, which is not in force here", manifest.schema);
            return Err(Failure::Unavailable(why));
        }
        let schema = self.schema_of(manifest).await?;
        check_manifest(&schema.version.schema, batch)?;
        Ok(schema)
    }
}

/// Checks that a batch's sizes and datasets are just what the schema makes of its padded row counts.
pub(crate) fn check_manifest(schema: &Schema, batch: &Batch) -> Result<(), Failure> {
    let schema = &*trefoil_ingest::batch_schema(schema, &batch.manifest.sizes);
    let sizes = trefoil_ingest::batch_sizes(schema, &batch.manifest.sizes.table_rows);
    let sizes = sizes.and_then(|sizes| trefoil_ingest::with_declared(schema, sizes, &batch.manifest.sizes));
    let sizes = sizes.map_err(|error| Failure::Refused(error.to_string()))?;
    let expected = schema.table_groups.iter().zip(&sizes.table_groups).map(|(table_group, extent)| {
        (
            batch.folder(),
            ChunkSize { planes: table_group.layout.batch_planes, rows: extent.len },
            extent.chunks,
        )
    });
    let datasets =
        batch.manifest.datasets.iter().map(|dataset| (dataset.folder, dataset.size, dataset.chunks.len()));
    let patients = schema.table_number(WITHDRAWN_PATIENTS).map_or(0, |list| sizes.table_rows[list]);
    let is_of_its_kind = match batch.kind {
        BatchKind::Rows => patients == 0,
        BatchKind::Patients => patients > 0 && patients == batch.manifest.rows() && batch.replaces.is_none(),
        BatchKind::Rewritten { .. } => false,
    };
    if batch.manifest.sizes != sizes || !is_of_its_kind || !datasets.eq(expected) {
        return Err(Failure::Refused(format!(
            "the shares of {} do not fit the network's schema",
            batch.name
        )));
    }
    Ok(())
}
