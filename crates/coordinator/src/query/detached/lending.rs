//! A party that has lost its two shares of a result gets each back from that share's other holder.
//!
//! The lender could alter a share for the borrower and the client alike. So each holder keeps the other's signed
//! [`Receipt`], and a borrower takes only what it has signed itself. `crates/coordinator/README.md` has the argument.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use trefoil_protocol::job::{Delivery, Outcome, Packed, Traffic};
use trefoil_protocol::retention::{RetentionRequest, Standing};
use trefoil_records::{RecordId, SignedVote, SignedVotes, Vote};
use trefoil_replies::Admission;
use trefoil_store::upload::Failure;
use trefoil_store::{Depth, Digest, StoreError, encode, shares_of};
use trefoil_wire::{PARTIES, Party, PublicKey};

use super::in_force::Checked;
use super::run::Peers;
use super::{ResultFile, Slot, file_of};
use crate::query::Queries;

/// Enough to read the largest result from a slow store.
const READ_TIMEOUT: Duration = Duration::from_secs(90);

/// One of a result's three shares, with all that says which it is.
#[derive(Serialize, Deserialize)]
struct Share {
    label: Digest,
    admission: Admission,
    lineage: Digest,
    number: usize,
    planes: Packed,
}

/// A party's signature on a [`Share`] that it has stored. It could give the share away, so only the other holder sees it.
#[derive(Clone, Serialize, Deserialize)]
pub struct Receipt {
    checked: Checked,
    traffic: Traffic,
    vote: SignedVote,
}

/// A share, with the receipt that the borrower once gave for it.
#[derive(Serialize, Deserialize)]
pub struct Loan(Share, Receipt);

impl Share {
    fn id(&self, checked: Checked, traffic: Traffic) -> RecordId {
        RecordId(Digest::of("trefoil stored share of a result", &(self, checked, traffic)).0)
    }
}

/// The other holders of a party's first and second share.
fn other_holders(party: Party) -> [Party; 2] {
    [2, 1].map(|step| (party + step) % PARTIES)
}

impl ResultFile {
    fn share(&self, party: Party, side: usize) -> Option<Share> {
        let Delivery::Shares(planes) = self.outcome.groups.first()?.first()? else { return None };
        Some(Share {
            label: self.label,
            admission: self.admission.clone(),
            lineage: self.outcome.lineage,
            number: shares_of(party)[side],
            planes: planes[side].clone(),
        })
    }
}

impl Receipt {
    fn is_for(&self, share: &Share, signer: Party, network: &trefoil_wire::Network) -> bool {
        let votes = SignedVotes(vec![self.vote.clone()]);
        votes.verified(share.id(self.checked, self.traffic), network).count(network).0[signer]
            == Vote::Present
    }
}

/// The file that `party` once had for the query with this label, if it has signed for both loans as parts of one.
fn reassemble(
    loans: [Loan; 2],
    label: Digest,
    party: Party,
    network: &trefoil_wire::Network,
) -> Option<ResultFile> {
    let is_own = loans.iter().zip(shares_of(party)).all(|(Loan(share, receipt), number)| {
        (share.label, share.number) == (label, number) && receipt.is_for(share, party, network)
    });
    let [Loan(first, Receipt { checked, traffic, .. }), Loan(second, _)] = loans;
    (is_own && (first.lineage, &first.admission) == (second.lineage, &second.admission)).then(|| {
        let groups = vec![vec![Delivery::Shares([first.planes, second.planes])]];
        let outcome = Outcome { groups, lineage: first.lineage, traffic };
        ResultFile::new(label, first.admission, outcome, checked)
    })
}

/// Why a lost result has not come back.
#[derive(PartialEq)]
pub(super) enum NoLoan {
    Impossible,
    /// It may come later.
    Unanswered,
}

impl Queries {
    /// This party's receipt for the share that `holder` has too.
    pub async fn receipt(
        &self,
        holder: Party,
        name: &str,
        lineage: Digest,
    ) -> Result<Option<Receipt>, StoreError> {
        #[cfg(test)]
        crate::ledger::tests::cluster::delay_receipt(&self.ledger).await;
        let (party, mut slot) =
            (self.ledger.endpoint().party(), self.detached.slots.get(name).unwrap_or_default());
        slot.lineages.retain(|&stored| stored == lineage);
        Ok(self.detached.shares(name, &slot).await?.and_then(|file| {
            let (checked, traffic) = (file.checked, file.outcome.traffic);
            let id = file.share(party, self.side_of(holder)?)?.id(checked, traffic);
            Some(Receipt { checked, traffic, vote: SignedVote::new(id, party, self.ledger.signing_key()) })
        }))
    }

    /// The share that `holder` has had too. The log names the `key` that asked for it.
    pub async fn lend(&self, holder: Party, key: PublicKey, name: &str) -> Result<Option<Loan>, StoreError> {
        #[cfg(test)]
        crate::ledger::tests::cluster::fail_loan(&self.ledger)?;
        let slot = self.detached.slots.get(name).unwrap_or_default();
        Ok(self.detached.shares(name, &slot).await?.and_then(|file| {
            let side = self.side_of(holder)?;
            let (share, receipt) = (file.share(self.ledger.endpoint().party(), side)?, file.receipts[side].clone()?);
            tracing::warn!(to = holder, key = String::from(key), query = ?share.label, share = share.number, "lent a share of a result");
            self.repair.count_loan(holder);
            Some(Loan(share, receipt))
        }))
    }

    fn side_of(&self, holder: Party) -> Option<usize> {
        other_holders(self.ledger.endpoint().party()).iter().position(|&other| other == holder)
    }

    /// Stores the other holders' receipts with the first outcome in the `slot`, as far as they give them. Returns
    /// whether each that was wanted has answered.
    pub(super) async fn collect_receipts(&self, name: &str, slot: &Slot) -> Result<bool, StoreError> {
        let file = self.detached.shares(name, slot).await?;
        let Some((mut file, lineage)) = file.zip(slot.lineages.first()) else { return Ok(true) };
        let (endpoint, file_name) = (self.ledger.endpoint(), file_of(name, Some(lineage)));
        let party = endpoint.party();
        let verified = |receipts: [Option<Receipt>; 2]| {
            [0, 1].map(|side| {
                let (receipt, share) = (receipts[side].clone()?, file.share(party, side)?);
                receipt.is_for(&share, other_holders(party)[side], endpoint.network()).then_some(receipt)
            })
        };
        let mut receipts = verified(file.receipts.clone());
        let (count_before, mut have_answered) = (receipts.iter().flatten().count(), true);
        if count_before < 2 {
            let request = RetentionRequest::Receipt(name.into(), file.outcome.lineage);
            let [next, previous] = Peers::new(endpoint).call_within(request, READ_TIMEOUT).await;
            let replies: [Option<Option<Receipt>>; 2] = [previous, next];
            have_answered =
                receipts.iter().zip(&replies).all(|(own, reply)| own.is_some() || reply.is_some());
            for (own, given) in receipts.iter_mut().zip(verified(replies.map(Option::flatten))) {
                *own = own.take().or(given);
            }
        }
        let count = receipts.iter().flatten().count();
        if count > count_before {
            file.receipts = receipts;
            self.replace_file(name, &file_name, &file).await?;
        }
        if count == 2 {
            self.detached.with_receipts.lock().insert(file_name);
        }
        Ok(have_answered)
    }

    /// Stores the outcome on which both other parties have ended, if they can lend it. Returns its lineage.
    pub(super) async fn borrow(
        &self,
        name: &str,
        label: Digest,
    ) -> Result<Result<Digest, NoLoan>, StoreError> {
        let (endpoint, detached) = (self.ledger.endpoint(), &self.detached);
        let (peers, before) = (Peers::new(endpoint), detached.slots.get(name).unwrap_or_default());
        let [Some(next), Some(previous)] = peers.ask(label).await else { return Ok(Err(NoLoan::Unanswered)) };
        if [next, previous].iter().any(|it| it.is_running || !it.is_current) {
            return Ok(Err(NoLoan::Impossible));
        }
        let loans = peers.call_within(RetentionRequest::Lend(name.into()), READ_TIMEOUT).await;
        let [Some(next), Some(previous)] = loans else { return Ok(Err(NoLoan::Unanswered)) };
        let (Some(next), Some(previous)) = (next, previous) else { return Ok(Err(NoLoan::Impossible)) };
        let Some(file) = reassemble([previous, next], label, endpoint.party(), endpoint.network()) else {
            return Ok(Err(NoLoan::Impossible));
        };
        let lineage = file.outcome.lineage;
        {
            // The ticket names the file first, or a sweep could delete that.
            let _turn = detached.changing.lock().await;
            if before.record.is_none() || detached.slots.get(name).as_ref() != Some(&before) {
                return Ok(Err(NoLoan::Impossible));
            }
            detached.write(name, Slot { lineages: vec![lineage], ..before }).await?;
        }
        self.replace_file(name, &file_of(name, Some(&lineage)), &file).await?;
        tracing::warn!(query = ?label, "took the lost shares of a result from the other parties");
        Ok(Ok(lineage))
    }

    /// Leaves nothing behind if the ticket is discarded meanwhile.
    async fn replace_file(&self, name: &str, file_name: &str, file: &ResultFile) -> Result<(), StoreError> {
        self.detached.with_receipts.lock().remove(file_name);
        self.detached.result_store.put(file_name, encode(file)).await?;
        match self.detached.slots.get(name).and_then(|slot| slot.record) {
            Some(_) => Ok(()),
            None => self.detached.delete_unclaimed().await,
        }
    }

    /// Borrows a finished result if its shares are lost, or are of another run than the other parties'.
    pub(super) async fn repair_result(&self, name: &str) -> Result<Result<(), NoLoan>, StoreError> {
        let _turn = self.detached.repairing.lock().await;
        let slot = self.detached.slots.get(name).unwrap_or_default();
        let Some(record) = slot.finished() else { return Ok(Err(NoLoan::Impossible)) };
        let standings = Peers::new(self.ledger.endpoint()).ask(record.label).await;
        let has_another =
            |it: &&Standing| !it.is_running && !it.lineages.is_empty() && it.lineages != slot.lineages;
        if standings.iter().flatten().filter(has_another).count() < 2
            && self.detached.shares(name, &slot).await?.is_some()
        {
            return Ok(Ok(()));
        }
        match self.borrow(name, record.label).await? {
            Ok(lineage) => {
                self.collect_receipts(name, &Slot { lineages: vec![lineage], ..slot }).await.map(|_| Ok(()))
            }
            Err(why) => Ok(Err(why)),
        }
    }

    /// Readies each finished result for the next party's loss, and returns whether all were so before. It fails if one is
    /// lacking for want of another party's answer.
    pub(super) async fn repair_results(&self, depth: Depth) -> Result<bool, Failure> {
        let detached = &self.detached;
        let (slots, files) = (detached.slots.all(), detached.result_store.list().await?);
        detached.with_receipts.lock().retain(|file| depth == Depth::Names && files.contains(file));
        let (mut were_ready, mut are_settled, mut beyond_repair) = (true, true, Vec::new());
        // A file that has no lineage is of a format with no room for receipts.
        for (name, slot) in slots.iter().filter(|(_, it)| it.finished().is_some() && !it.lineages.is_empty())
        {
            if detached.with_receipts.lock().contains(&file_of(name, slot.lineages.first())) {
                continue;
            }
            let repaired = self.repair_result(name).await?;
            were_ready = false;
            are_settled &= repaired != Err(NoLoan::Unanswered);
            beyond_repair.extend((repaired == Err(NoLoan::Impossible)).then(|| name.clone()));
            if repaired.is_ok() {
                let _turn = detached.repairing.lock().await;
                are_settled &=
                    self.collect_receipts(name, &detached.slots.get(name).unwrap_or_default()).await?;
            }
        }
        *detached.beyond_repair.lock() = beyond_repair.into_iter().collect();
        let why = "another party has not answered about a stored result";
        if are_settled { Ok(were_ready) } else { Err(Failure::Unavailable(why.into())) }
    }
}

#[cfg(test)]
mod tests {
    use trefoil_bits::Plane;

    use super::*;
    use crate::ledger::tests::cluster::Cluster;

    #[tokio::test]
    async fn a_borrower_takes_only_what_it_has_signed_for_as_one_result() {
        let (cluster, label) = (Cluster::start(), Digest([1; 32]));
        let ledger = cluster.ledger(0);
        let loan = |number, signer, change: fn(&mut Share)| {
            let (admission, planes) =
                (trefoil_store::decode(&[0; 256]).unwrap(), Packed::new([&Plane::zeros(9)]));
            let mut share = Share { label, admission, lineage: Digest([2; 32]), number, planes };
            change(&mut share);
            let (checked, traffic) = (Checked::Open, Traffic::default());
            let vote =
                SignedVote::new(share.id(checked, traffic), signer, cluster.ledger(signer).signing_key());
            Loan(share, Receipt { checked, traffic, vote })
        };
        let honest = |number| loan(number, 0, |_| {});
        let is_taken =
            |first| reassemble([first, honest(1)], label, 0, ledger.endpoint().network()).is_some();
        assert!(is_taken(honest(0)));
        assert!(!is_taken(honest(1)) && !is_taken(loan(0, 2, |_| {})));
        assert!(!is_taken(loan(0, 0, |it| it.lineage = Digest([3; 32]))));
        assert!(!is_taken(loan(0, 0, |it| it.label = Digest([3; 32]))));
        let lies: [fn(&mut Loan); 2] = [
            |it| it.0.planes = Packed::new([&Plane::from_fn(9, |row| row == 0)]),
            |it| it.1.checked = Checked::Unknown,
        ];
        for lie in lies {
            let mut altered = honest(0);
            lie(&mut altered);
            assert!(!is_taken(altered));
        }
    }
}
