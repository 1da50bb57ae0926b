//! The forms of a batch's description. The first has no MACs of tables, and only the third has a kind, or replaces another batch.
//! A change without a revision has a first form too.
//!
//! An entry of the log is hashed and signed as it is encoded, so a batch keeps the first form that can describe it.
//! The later ones are marked by the number of a hospital that cannot exist.

use std::fmt;

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Batch, BatchKind, BatchName, Change};

/// Hospitals are numbered from 1.
const NO_HOSPITAL: u32 = 0;
const NO_OTHER_HOSPITAL: u32 = u32::MAX;
/// The fields of the last form, with its mark.
const MAX_FIELDS: usize = 9;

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
        } = self;
        // A list replaces nothing, and no batch has the empty name.
        let replaces = if *spares_later_batches { Some("") } else { replaces.as_deref() };
        if replaces.is_some() || *kind != BatchKind::Rows {
            (NO_OTHER_HOSPITAL, hospital, name, content, nonce, manifest, table_macs, replaces, kind)
                .serialize(serializer)
        } else if table_macs.is_empty() && ![NO_HOSPITAL, NO_OTHER_HOSPITAL].contains(hospital) {
            (hospital, name, content, nonce, manifest).serialize(serializer)
        } else {
            (NO_HOSPITAL, hospital, name, content, nonce, manifest, table_macs).serialize(serializer)
        }
    }
}

impl<'de> Deserialize<'de> for Batch {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(MAX_FIELDS, EitherForm)
    }
}

struct EitherForm;

impl<'de> Visitor<'de> for EitherForm {
    type Value = Batch;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a batch")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Batch, A::Error> {
        let first: u32 = next(&mut fields)?;
        let is_marked = [NO_HOSPITAL, NO_OTHER_HOSPITAL].contains(&first);
        let hospital = if is_marked { next(&mut fields)? } else { first };
        let mut batch = Batch {
            name: BatchName { hospital, name: next(&mut fields)? },
            content: next(&mut fields)?,
            nonce: next(&mut fields)?,
            manifest: next(&mut fields)?,
            table_macs: if is_marked { next(&mut fields)? } else { Vec::new() },
            replaces: if first == NO_OTHER_HOSPITAL { next(&mut fields)? } else { None },
            kind: if first == NO_OTHER_HOSPITAL { next(&mut fields)? } else { BatchKind::Rows },
            spares_later_batches: false,
        };
        batch.spares_later_batches =
            batch.kind == BatchKind::Patients && batch.replaces.take_if(|name| name.is_empty()).is_some();
        Ok(batch)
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
        let Change { added, withdrawn, revision, is_of_format_3, rematches } = self;
        let marks = [is_of_format_3.then_some(FORMAT_3), rematches.then_some(REMATCHES)];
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
        deserializer.deserialize_tuple(3, EitherChange)
    }
}

struct EitherChange;

impl<'de> Visitor<'de> for EitherChange {
    type Value = Change;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a change")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Change, A::Error> {
        let (added, mut withdrawn): (_, Vec<BatchName>) = (next(&mut fields)?, next(&mut fields)?);
        let is_marked = withdrawn.pop_if(|last| *last == no_batch()).is_some();
        let [rematches, is_of_format_3] =
            [REMATCHES, FORMAT_3].map(|flag| withdrawn.pop_if(|last| *last == mark(flag)).is_some());
        let revision = if is_marked { next(&mut fields)? } else { None };
        Ok(Change { added, withdrawn, revision, is_of_format_3, rematches })
    }
}

fn next<'de, T: Deserialize<'de>, A: SeqAccess<'de>>(fields: &mut A) -> Result<T, A::Error> {
    fields.next_element()?.ok_or_else(|| Error::custom("it is cut short"))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{decode, encode};

    #[test]
    fn a_batch_without_macs_of_tables_keeps_its_first_form() {
        let batch = |hospital, table_macs| {
            let (content, nonce, manifest, replaces, kind) = Default::default();
            Batch {
                spares_later_batches: false,
                name: BatchName { hospital, name: "new".into() },
                content,
                nonce,
                manifest,
                table_macs,
                replaces,
                kind,
            }
        };
        let old = batch(3, Vec::new());
        assert_eq!(encode(&old), encode(&(&old.name, old.content, old.nonce, &old.manifest)));

        let replacing = Batch { replaces: Some("old".into()), ..old.clone() };
        let mut batches = vec![batch(3, vec![crate::Digest([7; 32]); 2]), replacing, old];
        batches.extend([NO_HOSPITAL, NO_OTHER_HOSPITAL].map(|hospital| batch(hospital, Vec::new())));
        assert_eq!(decode::<Vec<Batch>>(&encode(&batches)), Some(batches));
    }

    #[test]
    fn a_change_without_a_revision_keeps_its_first_form() {
        let plain =
            Change { withdrawn: vec![BatchName { hospital: 1, name: "old".into() }], ..Change::default() };
        assert_eq!(encode(&plain), encode(&(&plain.added, &plain.withdrawn)));
        let revision = Some(crate::Revision { of: 3, manifest: Default::default() });
        let odd = Change { withdrawn: vec![no_batch()], ..Change::default() };
        let standing = Change { is_of_format_3: true, ..plain.clone() };
        let rematching = Change { rematches: true, ..standing.clone() };
        let changes = vec![Change { revision, ..Change::default() }, odd, standing, rematching, plain];
        assert_eq!(decode::<Vec<Change>>(&encode(&changes)), Some(changes));
    }
}
