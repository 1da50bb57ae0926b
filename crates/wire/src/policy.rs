//! The disclosure policy as the network file states it, and the approvals that stewards sign under it.

use serde::{Deserialize, Serialize};

use crate::{PrivateKey, PublicKey, Signature};

const SIGNING_CONTEXT: &str = "trefoil approval";

/// The disclosure policy that each party enforces.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Policy {
    /// Any query is answered.
    Open,
    /// Only aggregates leave.
    Guarded(Rules),
}

/// What a guarded network has agreed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Rules {
    /// The fewest patients that may stand behind a cell of a result.
    pub min_cell: u32,
    /// Who is shown a cell that has nobody behind it.
    #[serde(default)]
    pub zeros: Zeros,
    /// What a researcher may take out without a steward.
    #[serde(default)]
    pub self_service: Budget,
    /// Who may approve more.
    #[serde(default)]
    pub stewards: Vec<Steward>,
}

/// Who may tell none from a few.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Zeros {
    /// A zero is treated like any other small cell.
    Nobody,
    /// Queries that a steward has approved.
    #[default]
    Approved,
    /// Self-service too.
    Everybody,
}

/// Bounds on output bits. A result counts with its padded size, which is public.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Budget {
    /// For one query.
    pub query_bits: u64,
    /// For one researcher in any 24 hours.
    pub day_bits: u64,
}

/// A day holds all self-service queries of `workload/analysts`, and the best known attack gets under 8,000 rows for it.
impl Default for Budget {
    fn default() -> Budget {
        Budget { query_bits: 1 << 15, day_bits: 1 << 16 }
    }
}

/// Somebody whom all three parties trust to approve queries.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Steward {
    /// The name in the steward's certificates.
    pub name: String,
    /// The key in them, which also signs approvals.
    pub key: PublicKey,
}

/// What a steward allows one researcher.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Terms {
    /// The name under which the audit log lists its queries, and by which it is withdrawn.
    pub study: String,
    /// Who signs.
    pub steward: String,
    /// Who may ask.
    pub researcher: String,
    /// The one query that may be asked, perhaps with placeholders. Without it, any aggregate may.
    pub template: Option<String>,
    /// When it ends, in seconds since 1970.
    pub until_s: u64,
    /// In place of the budget for self-service.
    pub budget: Budget,
}

/// Signed terms. The researcher sends them with each query, so a party that has lost its disk needs no copy.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Approval {
    signature: Signature,
    /// What it claims. [`Rules::has_signer_of`] says whether that is so.
    pub terms: Terms,
}

impl Policy {
    /// The default rules with this least cell, and no steward.
    pub fn guarded(min_cell: u32) -> Policy {
        let (zeros, self_service, stewards) = Default::default();
        Policy::Guarded(Rules { min_cell, zeros, self_service, stewards })
    }

    /// The rules, unless the network is open.
    pub fn rules(&self) -> Option<&Rules> {
        if let Policy::Guarded(rules) = self { Some(rules) } else { None }
    }

    /// The policy in words, for whoever signs the network file.
    pub fn describe(&self) -> Vec<String> {
        let Some(Rules { min_cell, zeros, self_service, stewards }) = self.rules() else {
            return vec!["none: any query is answered, for any row".to_owned()];
        };
        let zeros = match zeros {
            Zeros::Nobody => "nobody",
            Zeros::Approved => "approved queries",
            Zeros::Everybody => "everybody",
        };
        let Budget { query_bits, day_bits } = self_service;
        let mut lines = vec![
            format!("only aggregates over at least {min_cell} patients; zeros are shown to {zeros}"),
            format!("self-service takes out at most {query_bits} bits a query, and {day_bits} a day"),
        ];
        let steward =
            |it: &Steward| format!("steward {} may approve more; key {}", it.name, String::from(it.key));
        lines.extend(stewards.iter().map(steward));
        lines
    }
}

impl Rules {
    /// Whether the network file lists this steward with this key.
    pub fn has_steward(&self, name: &str, key: PublicKey) -> bool {
        self.stewards.iter().any(|steward| steward.name == name && steward.key == key)
    }

    /// Whether the steward whom an approval names is listed, and has signed it.
    pub fn has_signer_of(&self, Approval { signature, terms }: &Approval) -> bool {
        let mut named = self.stewards.iter().filter(|steward| steward.name == terms.steward);
        named.any(|steward| steward.key.verifies(SIGNING_CONTEXT, &terms.encoded(), signature))
    }
}

impl Terms {
    /// Signs them with a steward's key.
    pub fn sign(self, key: &PrivateKey) -> Approval {
        Approval { signature: key.sign(SIGNING_CONTEXT, &self.encoded()), terms: self }
    }

    fn encoded(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("plain data always encodes")
    }
}
