//! What a hospital and a coordinator say to each other. Every request may be repeated, and is
//! answered within seconds: a hospital that is told to wait asks again.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use trefoil_wire::message::verbatim;
use trefoil_wire::{PrivateKey, Signature, SigningKeys, WireError};

use crate::recovery::{Answer, Due, Loss, Question, StatedChange};
use crate::{Batch, BatchName, Digest, Fate, Folder, LogError, ObjectId, SchemaId, StoreError, encode};

/// The most bytes of an object in one message.
pub const PART_BYTES: usize = 4 << 20;
/// The most objects that one connection may have partly sent.
pub const OBJECTS_IN_FLIGHT: usize = 2;
/// The longest name of a batch.
const NAME_BYTES: usize = 200;

/// So many of a hospital's unfinished commands keep their places. Of more, the oldest is forgotten.
pub const MAX_STARTS: usize = 1000;
/// A [`Begin`] that has taken longer than this is sent again, since its age was out of date when it arrived.
pub const START_PRECISION: std::time::Duration = std::time::Duration::from_secs(1);

const RECEIPT_CONTEXT: &str = "trefoil receipt";

/// Checks the name that a hospital gives a batch.
pub fn check_name(name: &str) -> Result<(), Failure> {
    if name.is_empty() || name.len() > NAME_BYTES || name.contains(char::is_control) {
        return Err(Failure::Refused(format!("a batch's name is 1 to {NAME_BYTES} bytes of printable text")));
    }
    Ok(())
}

/// From a hospital.
#[derive(Serialize, Deserialize, Encode, Decode)]
#[serde(remote = "Self")]
#[cbor(map)]
pub enum Request {
    /// "I am preparing a batch", so that a merge about to begin can wait for it.
    #[n(0)]
    Announce,
    /// Sends a piece of an object that [`Reply::Missing`] asked for.
    #[n(2)]
    Put(#[n(0)] Part),
    /// Asks for receipts for the hospital's batches whose names come after this one.
    #[n(4)]
    List(#[n(0)] Option<String>),
    /// Asks for a new sharing of a batch to replace one that [`Reply::Lost`] has named, and how that stands.
    #[n(5)]
    Resend {
        /// The new sharing.
        #[n(0)]
        batch: Batch,
        /// Where the lost one lay.
        #[n(1)]
        lost: Folder,
    },
    /// Asks for the MACs of tables in the hospital's latest batches that are not withdrawn. If the log has a batch of
    /// this name, only that one is listed, since a repeat adds no rows.
    #[n(6)]
    TableMacs(#[n(0)] String),
    /// Asks for the patients of the list with this name to be erased at once, and whether they are.
    #[n(7)]
    Erase(#[n(0)] String),
    /// Asks what a new batch could undo. The names are of the batch that it replaces, if any, and then its own.
    #[n(8)]
    AtStake(#[n(0)] Option<String>, #[n(1)] Option<String>),
    /// Asks what the hospital's next [`Stamp`] is made from.
    #[n(9)]
    Places,
    /// Asks for a batch to be added at this place among the hospital's changes, and how that stands. If the rows were
    /// [compared](comparison_of) with earlier batches, the party takes them only while it lists just those.
    #[n(10)]
    SubmitAt(#[n(0)] Batch, #[n(1)] Stamp, #[n(2)] Option<Digest>),
    /// Asks for the batch of this name to be taken out and erased at this place, and how that stands.
    #[n(11)]
    WithdrawAt(#[n(0)] String, #[n(1)] Stamp),
    /// As [`Request::List`], but no share is read, and nothing is signed.
    #[n(12)]
    Logged(#[n(0)] Option<String>),
    /// Fails unless the party's store erases what it deletes.
    #[n(37)]
    CheckErasing,
    /// As [`Request::Ask`], from client 30, which is told only the steps that are due.
    #[n(40)]
    Report(#[n(0)] Vec<Loss>),
    /// Passes a person's statement on. It is refused unless that is the hospital's last change in the log.
    #[n(41)]
    Confirm(#[n(0)] StatedChange),
    /// Asks for the party's shares of how many patients of the list with this name had rows.
    #[n(45)]
    Count(#[n(0)] String),
    /// Only client 30 sends this. It asks for the hospital's [last change](crate::History::last_change_by).
    #[n(50)]
    LastChange,
    /// Asks which of the hospital's batches a refresh has superseded, of those whose names come after this one.
    #[n(51)]
    Superseded(#[n(0)] Option<String>),
    /// Says that an upload or a refresh has started, and asks for its place.
    #[n(60)]
    Begin(#[n(0)] Begin),
    /// Says that the only try that has begun so has been refused.
    #[n(61)]
    Cancel(#[n(0)] Begin),
    /// Fails if a batch with this stamp has been overtaken. It asks for no change.
    #[n(62)]
    CheckPlace(#[n(0)] Batch, #[n(1)] Stamp),
    /// Asks for the party's secret for the [MACs](Batch::table_macs) of the hospital's batch with this nonce.
    #[n(73)]
    MacSecret(#[n(0)] Digest),
    /// Says what this machine's receipts show the log to have lost, which may be nothing, and asks what the party awaits.
    #[n(80)]
    Ask(#[n(0)] Vec<Loss>),
    /// Announces a refresh as a person's answer to that. It is refused if the party now asks something else.
    #[n(81)]
    Answer(#[n(0)] Answer),
}

trefoil_wire::message!(from_client Request);

/// Orders a hospital's changes. It tells all three parties the same.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub struct Stamp {
    /// Changes take effect in the order of these. Rows have it from their command's first start, and a list or a
    /// withdrawal from its first try that still waits.
    #[n(0)]
    pub place: u64,
    /// Higher than that of each earlier try, at any change.
    #[n(1)]
    pub sent: u64,
    /// The number of the snapshot with the hospital's last change when the command first started. It is not stored.
    #[n(2)]
    #[serde(skip)]
    pub after: Option<u64>,
}

/// The start of an upload or a refresh.
#[derive(Clone, Debug, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub struct Begin {
    /// The batch's name.
    #[n(0)]
    pub name: String,
    /// A random number, which is the same for all tries at that name on one machine.
    #[n(1)]
    pub origin: u64,
    /// How long ago the first of those started, in microseconds.
    #[n(2)]
    pub age_us: u64,
}

/// What one party has kept of the first start under a name.
#[derive(Clone, Debug, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub struct Begun {
    /// The place that it proposes.
    #[n(0)]
    pub place: u64,
    /// The hospital's [last change](crate::History::last_change_by) when it heard of the start.
    #[n(2)]
    pub after: crate::Position,
    /// True if it has first heard of that from another [origin](Begin::origin).
    #[n(3)]
    pub is_from_elsewhere: bool,
}

/// What one party knows of a hospital's stamps.
#[derive(Debug, Default, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub struct Places {
    /// The highest number in any, or the party's time in microseconds if that is higher.
    #[n(0)]
    pub last: u64,
    /// The place of each change that waits, by the last of its [MACs](Batch::table_macs) or by its intent to withdraw.
    #[n(1)]
    pub waiting: BTreeMap<Digest, u64>,
}

/// What the log says of a batch, and its receipt does not.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub struct Effect {
    /// How many batches come before it in the entry that added it.
    #[n(0)]
    pub index: u32,
    /// The batch whose place it has taken.
    #[n(1)]
    pub replaced: Option<String>,
    /// Whether it was added as a list of patients that applies to later batches too.
    #[n(2)]
    pub stands: bool,
}

/// [`Batch::table_macs`] has two digests of rows for each table, and this many more.
pub const SPARE_MACS: usize = 20;

/// Each batch's nonce and [`Batch::table_macs`], by its name.
pub type TableMacs = BTreeMap<String, (Digest, Vec<Digest>)>;

/// Stands for the batches that one party has listed, in an offer that was compared with them.
pub fn comparison_of(listed: &TableMacs) -> Digest {
    Digest::of("trefoil comparison", &Vec::from_iter(listed.iter().map(|(name, (nonce, _))| (name, nonce))))
}

/// What a hospital could undo by mistake with a new batch.
#[derive(Debug, Default, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub struct AtStake {
    /// Those batches of [`Request::TableMacs`] that a list of patients applies to.
    #[n(0)]
    pub batches_before_lists: Vec<String>,
    /// The tables in which the replaced batch has rows.
    #[n(1)]
    pub replaced_tables: Vec<String>,
    /// Its lists of deletions that have entries.
    #[n(8)]
    pub replaced_lists: Option<Vec<String>>,
    /// How many lists of patients apply to a new batch. `None` until the stored format has such lists.
    #[n(9)]
    pub standing_lists: Option<usize>,
    /// The latest lists of patients that do not stand, and that batches of rows have followed.
    #[n(13)]
    pub outdated_lists: Option<Vec<String>>,
    /// The replaced batch, and all others that have had its place or wait for it.
    #[n(10)]
    pub forerunners: Option<Vec<String>>,
    /// The batches that are not in yet, and may go in.
    #[n(11)]
    pub waiting: Option<Vec<String>>,
    /// For each table, the batch that changes it last, counting those that wait under other names than the new batch's.
    #[n(12)]
    pub last_changes: Option<BTreeMap<String, String>>,
    /// Those batches of [`Request::TableMacs`] that are withdrawn, replaced or discarded. Only client 30 reads this
    /// and the next three.
    #[n(16)]
    pub withdrawn: Option<Vec<String>>,
    /// Those that a refresh has superseded.
    #[n(50)]
    pub superseded: Option<Vec<String>>,
    /// Those that are opt-out lists in force.
    #[n(51)]
    pub lists_in_force: Option<Vec<String>>,
    /// The number of the snapshot with the hospital's last refresh.
    #[n(52)]
    pub last_refresh: Option<u64>,
    /// The batches that are stored or may go in, however old. Of very many rows that are alike, only the latest are listed.
    #[n(70)]
    pub stored: Option<Vec<StoredBatch>>,
    /// The versions of the schema since the network's first batch.
    #[n(71)]
    pub versions: Option<BTreeSet<SchemaId>>,
    /// For each table of [`AtStake::last_changes`], the padded rows that its last change has added.
    #[n(72)]
    pub last_rows: Option<BTreeMap<String, usize>>,
    /// The nonce of each batch of [`Request::TableMacs`], with its [`Request::MacSecret`].
    #[n(73)]
    pub mac_secrets: Option<Vec<(Digest, Digest)>>,
    /// Whether a batch after the replaced one has corrections that an erasure reaches.
    #[n(90)]
    pub has_erased_corrections: Option<bool>,
}

/// What shows how a batch names patients.
#[derive(Debug, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub struct StoredBatch {
    /// Its name.
    #[n(0)]
    pub name: String,
    /// Its nonce, which records its token key.
    #[n(1)]
    pub nonce: Digest,
    /// The schema that it was encoded under.
    #[n(2)]
    pub schema: SchemaId,
    /// The numbers of its tables and lists that have rows.
    #[n(3)]
    pub filled: BTreeSet<usize>,
    /// True if a refresh has taken it out.
    #[n(4)]
    pub is_superseded: bool,
    /// True if it is a list of patients that applies only to earlier batches.
    #[n(5)]
    pub spares_later_batches: bool,
}

/// A piece of a share object. The pieces of one object come in order, on one connection.
#[derive(Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub struct Part {
    /// The object.
    #[n(0)]
    pub object: ObjectId,
    /// Where the piece begins.
    #[n(1)]
    pub offset: usize,
    /// The piece.
    #[cbor(n(2), with = "verbatim")]
    pub bytes: Bytes,
    /// Whether it ends the object.
    #[n(3)]
    pub last: bool,
}

/// From a coordinator.
#[derive(Debug, Serialize, Deserialize, Encode, Decode)]
#[serde(remote = "Self")]
#[cbor(map)]
#[expect(clippy::large_enum_variant, reason = "a reply is sent or read at once, and none is kept")]
pub enum Reply {
    /// Nothing to report; ask again if there is something to wait for.
    #[n(0)]
    Noted,
    /// The party needs these objects before it can go on.
    #[n(1)]
    Missing(#[n(0)] Vec<ObjectId>),
    /// The party has stored a snapshot that does what was asked.
    #[n(2)]
    Done(#[n(0)] Box<SignedReceipt>),
    /// The next few batches, by name; none at the end.
    #[n(3)]
    Receipts(#[n(0)] Vec<Statement>),
    /// The log has a batch of this name, and both holders have lost some share of it.
    #[n(4)]
    Lost(#[n(0)] LostSharing),
    /// The answer to [`Request::TableMacs`].
    #[n(5)]
    TableMacs(#[n(0)] TableMacs),
    /// As [`Reply::Noted`], from the party that knows why.
    #[n(6)]
    Waiting(#[n(0)] Wait),
    /// The party's store has no shares of those patients' rows any more.
    #[n(7)]
    Erased,
    /// The answer to [`Request::AtStake`].
    #[n(8)]
    AtStake(#[n(0)] AtStake),
    /// The answer to [`Request::Places`].
    #[n(9)]
    Places(#[n(0)] Places),
    /// As [`Reply::Done`], in answer to [`Request::SubmitAt`].
    #[n(10)]
    Added(#[n(0)] Box<SignedReceipt>, #[n(1)] Effect),
    /// The answer to [`Request::Logged`].
    #[n(11)]
    Logged(#[n(0)] Vec<Receipt>),
    /// The answer to [`Request::Report`].
    #[n(40)]
    Dues(#[n(0)] BTreeSet<Due>),
    /// The answer to [`Request::Count`].
    #[n(45)]
    Counted(#[n(0)] CountShares),
    /// Why the party has no such shares, and will get none.
    #[n(46)]
    NotCounted(#[n(0)] String),
    /// The answer to [`Request::LastChange`].
    #[n(50)]
    LastChange(#[n(0)] crate::Position),
    /// The next few superseded batches; none at the end.
    #[n(51)]
    Superseded(#[n(0)] Vec<Superseded>),
    /// The answer to [`Request::Begin`].
    #[n(60)]
    Begun(#[n(0)] Begun),
    /// The party has all the shares, but lists other batches than those that the offer was compared with.
    #[n(61)]
    CompareAgain,
    /// The answer to [`Request::MacSecret`].
    #[n(73)]
    MacSecret(#[n(0)] Digest),
    /// The answer to [`Request::Ask`].
    #[n(80)]
    Question(#[n(0)] Question),
}

trefoil_wire::message!(to_client Reply);

/// One party's two shares of the counts of an opt-out list.
#[derive(Clone, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub struct CountShares {
    /// Two parties' shares belong together only if they agree on it.
    #[n(0)]
    pub lineage: Digest,
    /// For each bit of the counts.
    #[n(1)]
    pub bits: Vec<[bool; 2]>,
}

/// It shows no share.
impl std::fmt::Debug for CountShares {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("CountShares").field("lineage", &self.lineage).finish_non_exhaustive()
    }
}

/// A batch that a refresh has taken out.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub struct Superseded {
    /// The batch's name.
    #[n(0)]
    pub name: String,
    /// The number of the refresh's snapshot.
    #[n(1)]
    pub snapshot: u64,
    /// True if the batch is not yet deleted, and some of its shares are known to be lost.
    #[n(2)]
    pub is_lost: bool,
    /// The number of the entry that has discarded or withdrawn it.
    #[n(3)]
    pub deleted_in: Option<u64>,
}

/// What an upload waits for, once its shares have arrived.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub enum Wait {
    /// The parties are checking it.
    #[n(0)]
    Check,
    /// A merge that began without it.
    #[n(1)]
    EarlierMerge,
    /// More are expected, and would each need a merge of their own.
    #[n(2)]
    OtherUploads,
    /// The end of the network's window, or the last hospital.
    #[n(3)]
    Window(#[n(0)] trefoil_wire::UploadWindow),
    /// Its own merge.
    #[n(4)]
    Merge,
}

/// What a party says of one batch in its log.
#[derive(Clone, Debug, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub enum Statement {
    /// It is withdrawn, or the party has just seen that its shares are sound.
    #[n(0)]
    Signed(#[n(0)] SignedReceipt),
    /// Both holders have lost some share of it, so the party does not sign.
    #[n(1)]
    Lost(#[n(0)] Receipt),
}

impl Statement {
    /// What the log says of it.
    pub fn receipt(&self) -> &Receipt {
        let (Self::Signed(SignedReceipt { receipt, .. }) | Self::Lost(receipt)) = self;
        receipt
    }
}

/// What a hospital needs to send a batch again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub struct LostSharing {
    /// Where it lay.
    #[n(0)]
    pub folder: Folder,
    /// The schema that it was encoded under, as the new one must be.
    #[n(1)]
    pub schema: SchemaId,
    /// The MAC of its rows.
    #[n(2)]
    pub content: Digest,
    /// The year that the counts of its partitions go by, as those of the new one must.
    #[n(3)]
    pub year: i32,
    /// True if it was padded to its caps and its keys, as the new one must be. It is left out otherwise.
    #[n(4)]
    pub claims_bounds: Option<bool>,
}

/// Why something was not done. The three kinds are the command line's exit codes 2, 3 and 4.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Failure {
    /// The request is at fault, and would be refused again.
    #[error("{0}")]
    Refused(#[serde(deserialize_with = "trefoil_wire::printable::deserialize")] String),
    /// Nothing was lost, and the same request may be tried again.
    #[error("{0}")]
    Unavailable(#[serde(deserialize_with = "trefoil_wire::printable::deserialize")] String),
    /// A party has cheated.
    #[error("tampering detected: {0}")]
    Tampered(#[serde(deserialize_with = "trefoil_wire::printable::deserialize")] String),
}

impl Failure {
    /// The same failure, saying which party it came from.
    pub fn at(mut self, party: usize) -> Self {
        let (Self::Refused(why) | Self::Unavailable(why) | Self::Tampered(why)) = &mut self;
        why.insert_str(0, &format!("party {party}: "));
        self
    }
}

impl From<WireError> for Failure {
    fn from(error: WireError) -> Self {
        if error.is_transient() {
            Self::Unavailable(error.to_string())
        } else {
            Self::Refused(error.to_string())
        }
    }
}

impl From<StoreError> for Failure {
    fn from(error: StoreError) -> Self {
        Self::Unavailable(error.for_others())
    }
}

impl From<LogError> for Failure {
    fn from(error: LogError) -> Self {
        match error {
            LogError::Store(error) => error.into(),
            LogError::Refused(_) | LogError::Short(_) | LogError::TooLarge(_) => {
                Self::Unavailable(error.to_string())
            }
            LogError::Forged(_) | LogError::Unchained(_) | LogError::Forked(_) => {
                Self::Tampered(error.to_string())
            }
        }
    }
}

/// A party's word on one batch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    /// Which batch.
    pub name: BatchName,
    /// The MAC of its rows.
    pub content: Digest,
    /// The schema that it was encoded under.
    pub schema: SchemaId,
    /// The padded number of rows of each table in that schema.
    pub table_rows: Vec<usize>,
    /// When it was added, in seconds since 1970.
    pub time_s: u64,
    /// The snapshots that added it and, perhaps, withdrew it.
    pub fate: Fate,
}

impl Receipt {
    /// Whether this says all that `earlier` did. The batch may have been withdrawn since, or, after the log has gone
    /// back, have been uploaded again with the same rows.
    pub fn upholds(&self, earlier: &Self) -> bool {
        self.name == earlier.name
            && (self.fate.added == earlier.fate.added || self.content == earlier.content)
            && (earlier.fate.withdrawn.is_none() || self.fate.withdrawn.is_some())
    }
}

/// A receipt with one party's signature.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SignedReceipt {
    /// What was signed.
    pub receipt: Receipt,
    /// The party's signature.
    pub signature: Signature,
}

impl SignedReceipt {
    /// Signs a receipt with a party's key.
    pub fn new(receipt: Receipt, key: &PrivateKey) -> Self {
        Self { signature: key.sign(RECEIPT_CONTEXT, &encode(&receipt)), receipt }
    }

    /// Whether the signature is that of the party with these keys. A retired key vouches for no later snapshot.
    pub fn is_signed_by(&self, keys: &SigningKeys) -> bool {
        let signer = keys.signer_of(RECEIPT_CONTEXT, &encode(&self.receipt), &self.signature);
        signer.is_some_and(|signer| signer.may_sign(self.receipt.fate.latest().number))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn another_party_s_message_is_one_short_and_plain_line() {
        let sent = Failure::Refused(format!("é\n\x1b[2J\u{202e}{}", "x".repeat(1 << 20)));
        let shown = crate::decode::<Failure>(&crate::encode(&sent)).unwrap().to_string();
        assert!(shown.starts_with(r"é\n\u{1b}[2J\u{202e}x") && shown.len() < 5000);
    }

    #[test]
    fn an_acknowledgment_is_not_upheld_by_other_rows_or_by_a_withdrawal_that_is_undone() {
        let at = |number| crate::Position { number, ..Default::default() };
        let receipt = |name: &str, content, added, withdrawn: Option<u64>| Receipt {
            name: BatchName { hospital: 1, name: name.into() },
            content: Digest([content; 32]),
            schema: crate::Manifest::default().schema,
            table_rows: Vec::new(),
            time_s: 0,
            fate: Fate { added: at(added), withdrawn: withdrawn.map(at) },
        };
        let (held, withdrawn) = (receipt("a", 1, 1, None), receipt("a", 1, 1, Some(2)));
        assert!(withdrawn.upholds(&held) && receipt("a", 1, 3, None).upholds(&held));
        assert!(!receipt("b", 1, 1, None).upholds(&held));
        assert!(!receipt("a", 2, 3, None).upholds(&held));
        assert!(!held.upholds(&withdrawn));
    }
}
