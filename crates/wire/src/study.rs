//! Studies, which a steward signs and hospitals opt into. See `docs/studies.md`.

use serde::{Deserialize, Serialize};

use crate::{Budget, PrivateKey, PublicKey, Rules, Signature};

const STUDY_CONTEXT: &str = "trefoil study";
const OPT_IN_CONTEXT: &str = "trefoil opting into a study";

/// What a hospital is asked to agree to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StudyTerms {
    /// By which researchers name it, and a steward withdraws it.
    pub name: String,
    /// What it is for, in words.
    pub purpose: String,
    /// Who signs.
    pub steward: String,
    /// Who may ask.
    pub researchers: Vec<String>,
    /// When it ends, in seconds since 1970.
    pub until_s: u64,
    /// For each researcher.
    pub budget: Budget,
}

/// Terms that a steward has signed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Study {
    signature: Signature,
    /// What it claims. [`Study::is_signed_under`] says whether that is so.
    pub terms: StudyTerms,
}

/// A hospital's word that a study may read its rows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OptIn {
    /// The hospital's number.
    pub hospital: u32,
    /// What it agrees to.
    pub study: Study,
    /// The key in the hospital's certificates at that time.
    pub key: PublicKey,
    signature: Signature,
}

fn encoded(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("plain data always encodes")
}

impl StudyTerms {
    /// The most bytes that they may take, since every hospital's opt-in has them.
    pub const MAX_BYTES: usize = 8 << 10;

    /// Whether they are within that.
    pub fn are_short_enough(&self) -> bool {
        encoded(self).len() <= Self::MAX_BYTES
    }

    /// Signs them with a steward's key.
    pub fn sign(self, key: &PrivateKey) -> Study {
        Study { signature: key.sign(STUDY_CONTEXT, &encoded(&self)), terms: self }
    }
}

impl Study {
    /// Whether the steward whom it names is listed, and has signed it.
    pub fn is_signed_under(&self, rules: &Rules) -> bool {
        let mut named = rules.stewards.iter().filter(|steward| steward.name == self.terms.steward);
        named.any(|steward| steward.key.verifies(STUDY_CONTEXT, &encoded(&self.terms), &self.signature))
    }
}

impl OptIn {
    /// Signs one with the hospital's key.
    pub fn new(hospital: u32, study: Study, key: &PrivateKey) -> OptIn {
        let signature = key.sign(OPT_IN_CONTEXT, &encoded(&(hospital, &study)));
        OptIn { hospital, study, key: key.public(), signature }
    }

    /// Whether the holder of its `key` has signed it.
    pub fn is_genuine(&self) -> bool {
        self.key.verifies(OPT_IN_CONTEXT, &encoded(&(self.hospital, &self.study)), &self.signature)
    }
}
