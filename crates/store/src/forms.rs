//! Records of the log that have gained fields.
//!
//! An entry is hashed and signed as it is encoded, so one from an earlier release must keep its bytes. A record that
//! uses none of the new fields is therefore written in its first form. Any other is marked by the number of a hospital
//! that cannot exist.

use std::fmt;

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Batch, BatchExtension, BatchName, Change, Rewrites};

/// Hospitals are numbered from 1.
const NO_HOSPITAL: u32 = 0;
/// The most fields of any form, with its mark.
const MAX_FIELDS: usize = 7;

fn next<'de, T: Deserialize<'de>, A: SeqAccess<'de>>(fields: &mut A) -> Result<T, A::Error> {
    fields.next_element()?.ok_or_else(|| Error::custom("a record is cut short"))
}

impl Serialize for Batch {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Batch { name: BatchName { hospital, name }, content, nonce, manifest, extension } = self;
        if *extension == BatchExtension::default() && *hospital != NO_HOSPITAL {
            (hospital, name, content, nonce, manifest).serialize(serializer)
        } else {
            (NO_HOSPITAL, hospital, name, content, nonce, manifest, extension).serialize(serializer)
        }
    }
}

impl<'de> Deserialize<'de> for Batch {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(MAX_FIELDS, BatchVisitor)
    }
}

struct BatchVisitor;

impl<'de> Visitor<'de> for BatchVisitor {
    type Value = Batch;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a batch")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Batch, A::Error> {
        let first: u32 = next(&mut fields)?;
        let is_extended = first == NO_HOSPITAL;
        let hospital = if is_extended { next(&mut fields)? } else { first };
        Ok(Batch {
            name: BatchName { hospital, name: next(&mut fields)? },
            content: next(&mut fields)?,
            nonce: next(&mut fields)?,
            manifest: next(&mut fields)?,
            extension: if is_extended { next(&mut fields)? } else { BatchExtension::default() },
        })
    }
}

impl Serialize for Change {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Change { added, withdrawn, rewrites } = self;
        if *rewrites == Rewrites::default() && !is_mark(withdrawn) {
            (added, withdrawn).serialize(serializer)
        } else {
            (added, vec![BatchName::default()], withdrawn, rewrites).serialize(serializer)
        }
    }
}

fn is_mark(names: &[BatchName]) -> bool {
    matches!(names, [BatchName { hospital: NO_HOSPITAL, .. }])
}

impl<'de> Deserialize<'de> for Change {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(MAX_FIELDS, ChangeVisitor)
    }
}

struct ChangeVisitor;

impl<'de> Visitor<'de> for ChangeVisitor {
    type Value = Change;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a change")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Change, A::Error> {
        let (added, names): (_, Vec<BatchName>) = (next(&mut fields)?, next(&mut fields)?);
        Ok(match is_mark(&names) {
            true => Change { added, withdrawn: next(&mut fields)?, rewrites: next(&mut fields)? },
            false => Change { added, withdrawn: names, rewrites: Rewrites::default() },
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{decode, encode};

    #[test]
    fn a_batch_keeps_its_first_form_unless_it_needs_the_second() {
        let plain = Batch { name: BatchName { hospital: 3, name: "new".into() }, ..Batch::default() };
        assert_eq!(encode(&plain), encode(&(&plain.name, plain.content, plain.nonce, &plain.manifest)));

        let extension = BatchExtension { replaces: vec!["old".into()], ..BatchExtension::default() };
        let batches = vec![Batch { extension, ..plain.clone() }, plain, Batch::default()];
        assert_eq!(decode::<Vec<Batch>>(&encode(&batches)), Some(batches));
    }

    #[test]
    fn so_does_a_change() {
        let names = vec![BatchName { hospital: 3, name: "old".into() }];
        let plain = Change { withdrawn: names.clone(), ..Change::default() };
        assert_eq!(encode(&plain), encode(&(&plain.added, &names)));

        let rewrites = Rewrites { completed: names, ..Rewrites::default() };
        let changes = vec![Change { rewrites, ..Change::default() }, plain];
        assert_eq!(decode::<Vec<Change>>(&encode(&changes)), Some(changes));
    }
}
