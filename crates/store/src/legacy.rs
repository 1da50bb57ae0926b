//! The first form of a batch's description, which has no MACs of tables.
//!
//! An entry of the log is hashed and signed as it is encoded, so a batch without such MACs keeps those bytes. The
//! present form is marked by the number of a hospital that cannot exist.

use std::fmt;

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Batch, BatchName};

/// Hospitals are numbered from 1.
const NO_HOSPITAL: u32 = 0;
/// The fields of the present form, with its mark.
const MAX_FIELDS: usize = 7;

impl Serialize for Batch {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Batch { name: BatchName { hospital, name }, content, nonce, manifest, table_macs } = self;
        if table_macs.is_empty() && *hospital != NO_HOSPITAL {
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
        let is_marked = first == NO_HOSPITAL;
        let hospital = if is_marked { next(&mut fields)? } else { first };
        Ok(Batch {
            name: BatchName { hospital, name: next(&mut fields)? },
            content: next(&mut fields)?,
            nonce: next(&mut fields)?,
            manifest: next(&mut fields)?,
            table_macs: if is_marked { next(&mut fields)? } else { Vec::new() },
        })
    }
}

fn next<'de, T: Deserialize<'de>, A: SeqAccess<'de>>(fields: &mut A) -> Result<T, A::Error> {
    fields.next_element()?.ok_or_else(|| Error::custom("a batch is cut short"))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{decode, encode};

    #[test]
    fn a_batch_without_macs_of_tables_keeps_its_first_form() {
        let batch = |hospital, table_macs| {
            let (content, nonce, manifest) = Default::default();
            Batch { name: BatchName { hospital, name: "new".into() }, content, nonce, manifest, table_macs }
        };
        let old = batch(3, Vec::new());
        assert_eq!(encode(&old), encode(&(&old.name, old.content, old.nonce, &old.manifest)));

        let batches = vec![batch(3, vec![crate::Digest([7; 32]); 2]), old, batch(NO_HOSPITAL, Vec::new())];
        assert_eq!(decode::<Vec<Batch>>(&encode(&batches)), Some(batches));
    }
}
