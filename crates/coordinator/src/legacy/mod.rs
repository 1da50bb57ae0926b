//! What earlier releases stored. It is read at each start and never changed, so a backup of any age can be restored.

pub(crate) mod hospital_record;
mod leases;

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trefoil_records::{Author, Body, Lease, Record};
use trefoil_store::catalog::Term;
use trefoil_store::{Merge, Mirrored, StoreError};

/// Stands for any value, where only its name is needed.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Ignored;

impl Merge for Ignored {
    fn merge(&mut self, _: Self) {}
}

/// Those facts, as inherited records.
pub(crate) struct Inheritance {
    /// Each with whether this party stood for it, or had only heard of it.
    pub records: Vec<(Record, bool)>,
    /// `RESEARCHER/SNAPSHOT` of each lease that this party has ever seen ended.
    ended_leases: BTreeSet<String>,
}

impl Inheritance {
    pub async fn read(term: &Arc<Term>, store: &str, now_s: u64) -> Result<Self, StoreError> {
        let names = async |prefix| Mirrored::<Ignored>::peek(term.catalog(), store, prefix).await;
        let (mut records, studies, ended) = tokio::try_join!(
            leases::read(term, store, now_s),
            names("withdrawn-study/"),
            names("kept/released/")
        )?;
        let withdrawal =
            |study| Record { author: Author::Parties, nonce: None, body: Body::WithdrawStudy(study) };
        records.extend(studies.into_keys().map(|study| (withdrawal(study), true)));
        Ok(Self { records, ended_leases: ended.into_keys().collect() })
    }

    pub fn has_seen_end(&self, lease: &Lease) -> bool {
        self.ended_leases.contains(&format!("{}/{}", lease.researcher, lease.snapshot.number))
    }
}

/// Earlier tickets end before that field.
pub(crate) fn empty_if_absent<'a, D: serde::Deserializer<'a>, T: Default + Deserialize<'a>>(
    bytes: D,
) -> Result<T, D::Error> {
    match T::deserialize(bytes) {
        // Serde shows an error's kind only by its text.
        Err(error) if error.to_string() == postcard::Error::DeserializeUnexpectedEnd.to_string() => {
            Ok(T::default())
        }
        decoded => decoded,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// See journal/bugs/B3440.
    #[test]
    fn a_damaged_field_does_not_pass_for_an_absent_one() {
        #[derive(Debug, PartialEq, Deserialize)]
        struct Grown(u8, #[serde(deserialize_with = "empty_if_absent")] bool);
        let decoded = [&[7][..], &[7, 1], &[7, 9]].map(trefoil_store::decode);
        assert_eq!(decoded, [Some(Grown(7, false)), Some(Grown(7, true)), None]);
    }
}
