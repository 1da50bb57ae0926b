//! The forms that batches and changes had before stored format 4, and the marks that tell [numbered fields](mod@trefoil_schema::numbered)
//! from those.
//!
//! An entry of the log is hashed and signed as it is encoded, so a change of an earlier format keeps its form, and so do its
//! batches. A batch has three such forms. The first has no MACs of tables, and only the third has a kind, or replaces another.
//! All but the first begin with the number of a hospital that cannot exist.

use std::fmt;

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use trefoil_schema::numbered::{Numbered, next};

use crate::{Batch, BatchKind, BatchName, Change};

/// Hospitals are numbered from 1.
const NO_HOSPITAL: u32 = 0;
const NO_OTHER_HOSPITAL: u32 = u32::MAX;
const NUMBERED_BATCH: u32 = u32::MAX - 1;
/// A numbered change begins with this, where an earlier one had its only batch.
const NUMBERED_CHANGE: u32 = u32::MAX - 2;
const MARKS: [u32; 4] = [NO_HOSPITAL, NO_OTHER_HOSPITAL, NUMBERED_BATCH, NUMBERED_CHANGE];
/// The fields of the third form, with its mark.
const MAX_FIELDS: usize = 9;

/// Outside a numbered change, a batch has the first form that can describe it. A network of any format can then store it.
impl Serialize for Batch {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Batch {
            name: BatchName { hospital, name },
            content,
            nonce,
            manifest,
            table_macs,
            replaces,
            kind,
            spares_later_batches,
            refresh: None,
        } = self
        else {
            return (NUMBERED_BATCH, Numbered(self)).serialize(serializer);
        };
        // A list replaces nothing, and no batch has the empty name.
        let replaces = if *spares_later_batches { Some("") } else { replaces.as_deref() };
        if replaces.is_some() || *kind != BatchKind::Rows {
            (NO_OTHER_HOSPITAL, hospital, name, content, nonce, manifest, table_macs, replaces, kind)
                .serialize(serializer)
        } else if table_macs.is_empty() && !MARKS.contains(hospital) {
            (hospital, name, content, nonce, manifest).serialize(serializer)
        } else {
            (NO_HOSPITAL, hospital, name, content, nonce, manifest, table_macs).serialize(serializer)
        }
    }
}

impl<'de> Deserialize<'de> for Batch {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        BatchOrMark::deserialize(deserializer)?.0.ok_or_else(|| Error::custom("a change is no batch"))
    }
}

/// `None` stands for [`NUMBERED_CHANGE`].
struct BatchOrMark(Option<Batch>);

impl<'de> Deserialize<'de> for BatchOrMark {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(MAX_FIELDS, AnyBatch).map(Self)
    }
}

struct AnyBatch;

impl<'de> Visitor<'de> for AnyBatch {
    type Value = Option<Batch>;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a batch")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Option<Batch>, A::Error> {
        let first = match next(&mut fields)? {
            NUMBERED_CHANGE => return Ok(None),
            NUMBERED_BATCH => return next(&mut fields).map(|Numbered(batch)| Some(batch)),
            first => first,
        };
        let is_marked = MARKS.contains(&first);
        let hospital = if is_marked { next(&mut fields)? } else { first };
        let mut batch = Batch {
            name: BatchName { hospital, name: next(&mut fields)? },
            content: next(&mut fields)?,
            nonce: next(&mut fields)?,
            manifest: next(&mut fields)?,
            table_macs: if is_marked { next(&mut fields)? } else { Vec::new() },
            replaces: if first == NO_OTHER_HOSPITAL { next(&mut fields)? } else { None },
            kind: if first == NO_OTHER_HOSPITAL { next(&mut fields)? } else { BatchKind::Rows },
            ..Batch::default()
        };
        batch.spares_later_batches =
            batch.kind == BatchKind::Patients && batch.replaces.take_if(|name| name.is_empty()).is_some();
        Ok(Some(batch))
    }
}

/// A change has a revision if its last withdrawal is of this batch.
fn no_batch() -> BatchName {
    BatchName { hospital: NO_HOSPITAL, name: String::new() }
}

const FORMAT_3: &str = "standing";
const REMATCHES: &str = "rematches";

/// Each flag of a change is such a withdrawal, before that one.
fn mark(flag: &str) -> BatchName {
    BatchName { hospital: NO_HOSPITAL, name: flag.into() }
}

impl Serialize for Change {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Change { added, withdrawn, revision, format, rematches, discarded, keeps_manifest } = self;
        if ![0, Change::STANDING_LISTS_FORMAT].contains(format) || !discarded.is_empty() || *keeps_manifest {
            return (&[NUMBERED_CHANGE][..], Numbered(self)).serialize(serializer);
        }
        let marks = [self.has_standing_lists().then_some(FORMAT_3), rematches.then_some(REMATCHES)];
        let withdrawn =
            Vec::from_iter(withdrawn.iter().cloned().chain(marks.into_iter().flatten().map(mark)));
        if revision.is_none() && withdrawn.last() != Some(&no_batch()) {
            (added, withdrawn).serialize(serializer)
        } else {
            (added, [&withdrawn[..], &[no_batch()]].concat(), revision).serialize(serializer)
        }
    }
}

impl<'de> Deserialize<'de> for Change {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(3, AnyChange)
    }
}

struct AnyChange;

impl<'de> Visitor<'de> for AnyChange {
    type Value = Change;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a change")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Change, A::Error> {
        let added: Vec<BatchOrMark> = next(&mut fields)?;
        if let [BatchOrMark(None)] = added[..] {
            return next(&mut fields).map(|Numbered(change)| change);
        }
        let added = Option::from_iter(added.into_iter().map(|it| it.0));
        let added = added.ok_or_else(|| Error::custom("a change is no batch"))?;
        let mut withdrawn: Vec<BatchName> = next(&mut fields)?;
        let is_marked = withdrawn.pop_if(|last| *last == no_batch()).is_some();
        let [rematches, is_of_format_3] =
            [REMATCHES, FORMAT_3].map(|flag| withdrawn.pop_if(|last| *last == mark(flag)).is_some());
        let revision = if is_marked { next(&mut fields)? } else { None };
        let format = if is_of_format_3 { Change::STANDING_LISTS_FORMAT } else { 0 };
        Ok(Change { added, withdrawn, revision, format, rematches, ..Change::default() })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{decode, encode};

    #[test]
    fn a_batch_without_macs_of_tables_keeps_its_first_form() {
        let batch = |hospital, table_macs| Batch {
            name: BatchName { hospital, name: "new".into() },
            table_macs,
            ..Batch::default()
        };
        let old = batch(3, Vec::new());
        assert_eq!(encode(&old), encode(&(&old.name, old.content, old.nonce, &old.manifest)));

        let replacing = Batch { replaces: Some("old".into()), ..old.clone() };
        let mut batches = vec![batch(3, vec![crate::Digest([7; 32]); 2]), replacing, old];
        batches.extend(MARKS.map(|hospital| batch(hospital, Vec::new())));
        assert_eq!(decode::<Vec<Batch>>(&encode(&batches)), Some(batches));
    }

    #[test]
    fn a_change_without_a_revision_keeps_its_first_form() {
        let plain =
            Change { withdrawn: vec![BatchName { hospital: 1, name: "old".into() }], ..Change::default() };
        assert_eq!(encode(&plain), encode(&(&plain.added, &plain.withdrawn)));
        let revision = Some(crate::Revision { of: 3, manifest: Default::default() });
        let odd = Change { withdrawn: vec![no_batch()], ..Change::default() };
        let standing = Change { format: 3, ..plain.clone() };
        let rematching = Change { rematches: true, ..standing.clone() };
        let changes = vec![Change { revision, ..Change::default() }, odd, standing, rematching, plain];
        assert_eq!(decode::<Vec<Change>>(&encode(&changes)), Some(changes));
    }

    #[test]
    fn a_change_of_format_4_has_numbered_fields_and_nothing_made_up() {
        let name = BatchName { hospital: 1, name: "a".into() };
        let list = Batch { name: name.clone(), spares_later_batches: true, ..Batch::default() };
        let change = Change { format: 4, added: vec![list], rematches: true, ..Change::default() };
        let (mark, batch) = ([1, 0xfd, 0xff, 0xff, 0xff, 0x0f], [1, 1, 1, b'a', 8, 1, 0]);
        assert_eq!(encode(&change), [&mark[..], &[1, 4, 2, 1], &batch, &[5, 1, 0]].concat());

        let refresh = crate::Refresh { name: "a".into(), ends: ["b".into()].into(), ..Default::default() };
        let rows = Batch { name: name.clone(), refresh: Some(refresh), ..Batch::default() };
        assert_eq!(decode(&encode(&rows)), Some(rows.clone()));
        let refreshing = Change { format: 4, added: vec![rows], ..Change::default() };
        let changes = vec![change, refreshing, Change { discarded: vec![name], ..Change::default() }];
        assert_eq!(decode::<Vec<Change>>(&encode(&changes)), Some(changes));
    }
}
