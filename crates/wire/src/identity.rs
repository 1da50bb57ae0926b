//! Who is at the other end. A certificate says so in its one DNS name, such as `worker.party-1.trefoil`.

use std::fmt;

use rustls::pki_types::CertificateDer;
use serde::{Deserialize, Serialize};

use crate::{PARTIES, Party, WireError};

/// What the holder of a certificate may do.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// A party's coordinator, or a standby.
    Coordinator,
    /// One of a party's workers.
    Worker,
    /// The hospital with this number, which may only upload.
    Hospital(u32),
    /// The researcher with this name (a DNS label), who may only query.
    Researcher(String),
    /// The auditor with this name (a DNS label), who may only read the audit log.
    Auditor(String),
    /// The steward with this name (a DNS label), who may only release results and withdraw studies.
    Steward(String),
    /// The holder of an invitation, who may only enrol. The number is random, and gives each its own share of connections.
    Invitee(u64),
}

impl Role {
    /// Whether this is part of a party, and not a client.
    pub fn is_node(&self) -> bool {
        matches!(self, Self::Coordinator | Self::Worker)
    }

    /// The name under which its queries are counted and logged, if it may ask any. No researcher's has a space.
    pub fn asker(&self) -> Option<String> {
        match self {
            Self::Researcher(name) => (!name.contains(' ')).then(|| name.clone()),
            Self::Hospital(number) => Some(format!("hospital {number}")),
            _ => None,
        }
    }

    /// The inverse of [`Role::asker`].
    pub fn of_asker(name: &str) -> Self {
        let hospital =
            name.strip_prefix("hospital ").and_then(|number| number.parse().ok()).map(Self::Hospital);
        hospital
            .filter(|it| it.asker().as_deref() == Some(name))
            .unwrap_or_else(|| Self::Researcher(name.to_owned()))
    }

    /// Checks that the name is one DNS label, and so cannot be read as another role's.
    pub fn check_name(&self) -> Result<(), WireError> {
        let (Self::Researcher(name) | Self::Auditor(name) | Self::Steward(name)) = self else {
            return Ok(());
        };
        let is_plain =
            |part: &str| !part.is_empty() && part.chars().all(|c| matches!(c, 'a'..='z' | '0'..='9'));
        if name.len() > 63 || !name.split('-').all(is_plain) {
            return Err(WireError::credentials(
                "a name is up to 63 small letters and digits, with single hyphens inside",
            ));
        }
        Ok(())
    }
}

/// An identity that a party vouches for.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Peer {
    /// The party that issued the certificate: a node's own party, or for a client the party it is talking to.
    pub party: Party,
    /// What it may do.
    pub role: Role,
}

impl Peer {
    pub(crate) fn dns_name(&self) -> String {
        let role = match &self.role {
            Role::Coordinator => "coordinator".to_owned(),
            Role::Worker => "worker".to_owned(),
            Role::Invitee(number) => format!("{number}.invitee"),
            Role::Hospital(number) => format!("{number}.hospital"),
            Role::Researcher(name) => format!("{name}.researcher"),
            Role::Steward(name) => format!("{name}.steward"),
            Role::Auditor(name) => format!("{name}.auditor"),
        };
        format!("{role}.party-{}.trefoil", self.party)
    }

    fn from_dns_name(name: &str) -> Option<Self> {
        let (role, party) = name.strip_suffix(".trefoil")?.rsplit_once(".party-")?;
        let party = party.parse().ok().filter(|&party| party < PARTIES)?;
        let role = match role.split_once('.') {
            None if role == "coordinator" => Role::Coordinator,
            None if role == "worker" => Role::Worker,
            Some((number, "invitee")) => Role::Invitee(number.parse().ok()?),
            Some((number, "hospital")) => Role::Hospital(number.parse().ok()?),
            Some((name, "researcher")) => Role::Researcher(name.to_owned()),
            Some((name, "steward")) => Role::Steward(name.to_owned()),
            Some((name, "auditor")) => Role::Auditor(name.to_owned()),
            _ => return None,
        };
        Some(Self { party, role })
    }

    /// Who a certificate claims to be. It is not checked here.
    pub(crate) fn claimed_by(certificate: &CertificateDer) -> Option<Self> {
        let certificate = webpki::EndEntityCert::try_from(certificate).ok()?;
        let mut names = certificate.valid_dns_names();
        Self::from_dns_name(names.next()?).filter(|_| names.next().is_none())
    }
}

impl fmt::Display for Peer {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match &self.role {
            Role::Coordinator => write!(f, "party {}'s coordinator", self.party),
            Role::Worker => write!(f, "a worker of party {}", self.party),
            Role::Invitee(_) => write!(f, "an invitee"),
            Role::Hospital(number) => write!(f, "hospital {number}"),
            Role::Researcher(name) => write!(f, "researcher {name}"),
            Role::Steward(name) => write!(f, "steward {name}"),
            Role::Auditor(name) => write!(f, "auditor {name}"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_round_trip() {
        for role in [Role::Coordinator, Role::Worker, Role::Hospital(18), Role::Researcher("ada".into())] {
            let peer = Peer { party: 2, role };
            assert_eq!(Peer::from_dns_name(&peer.dns_name()), Some(peer));
        }
    }

    #[test]
    fn other_names_mean_nobody() {
        for name in ["worker.party-3.trefoil", "a.b.researcher.party-0.trefoil", "x.hospital.party-0.trefoil"]
        {
            assert_eq!(Peer::from_dns_name(name), None);
        }
    }
}
