//! Enrolling clients without the root. `docs/enrolment.md` has the steps and the argument.

use std::time::{Duration, SystemTime};

use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, GeneralSubtree, IsCa, Issuer,
    KeyUsagePurpose, NameConstraints,
};
use serde::{Deserialize, Serialize};

use crate::keys::holder_parameters;
use crate::{Authority, Credential, Party, Peer, PrivateKey, PublicKey, Role, Signature, WireError};

const KEY_CONTEXT: &str = "trefoil registrar's key";
const GRANT_CONTEXT: &str = "trefoil grant of a certificate";
const POSSESSION_CONTEXT: &str = "trefoil enrolled key";
/// The names that a registrar can issue end in one of these.
const CLIENT_DOMAINS: [&str; 5] = ["hospital", "researcher", "auditor", "steward", "invitee"];
const DAY_S: u64 = 24 * 3600;

/// What an operator allows one member.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MembershipTerms {
    /// Who they are.
    pub role: Role,
    /// How long each certificate lasts.
    pub certificate_days: u32,
    /// No certificate lasts longer than this, in seconds since 1970.
    pub until_s: u64,
}

/// A registrar's word that whoever connects as `bearer` may have a certificate. It is public.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Grant {
    /// The key of the invitation that the membership began with, which names it.
    pub invitation: PublicKey,
    /// That key at first, and then the member's own.
    pub bearer: PublicKey,
    /// What is allowed.
    pub terms: MembershipTerms,
    signature: Signature,
}

/// What an operator sends to a future member. It is secret until it has been used.
#[derive(Serialize, Deserialize)]
pub struct Invitation {
    /// Who has made it.
    pub party: Party,
    /// Good for enrolling, and nothing else.
    pub credential: Credential,
    /// To that credential's key.
    pub grant: Grant,
}

/// A call on [`crate::Service::Enrol`].
#[derive(Clone, Serialize, Deserialize)]
pub struct Application {
    grant: Grant,
    key: PublicKey,
    /// By `key`, so that nobody enrols another's.
    possession: Signature,
}

impl Application {
    /// Asks for a certificate for `key`.
    pub fn new(grant: Grant, key: &PrivateKey) -> Self {
        let possession = key.sign(POSSESSION_CONTEXT, &grant.bearer.0);
        Self { grant, key: key.public(), possession }
    }
}

/// What a registrar gives for an [`Application`].
#[derive(Clone, Serialize, Deserialize)]
pub struct Enrolled {
    /// The member's and then the registrar's, in PEM.
    pub certificates: String,
    /// When the member's ends, in seconds since 1970.
    pub expires_s: u64,
    /// For the next renewal.
    pub grant: Grant,
}

/// Why a registrar gives no certificate.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum NotEnrolled {
    /// The grant is forged, or is from before the party replaced its keys.
    #[error("it has not granted that with its present keys; ask its operator for an invitation")]
    UnknownGrant,
    /// The grant is for somebody else.
    #[error("that was granted to another key")]
    OtherBearer,
    /// The applicant has not shown that the key is theirs, or is a member who asks for another key.
    #[error("the key to be certified is not the applicant's")]
    OtherKey,
    /// Its time is over.
    #[error("the membership has ended; ask its operator for an invitation")]
    Ended,
    /// The certificate could not be made.
    #[error("{0}")]
    Malformed(String),
}

/// A party's online authority. The root has certified it for clients' names alone.
pub struct Registrar {
    party: Party,
    key: PrivateKey,
    certificate: String,
}

fn parameters_of_registrar(party: Party) -> CertificateParams {
    let domain = |kind| GeneralSubtree::DnsName(format!("{kind}.party-{party}.trefoil"));
    let mut parameters = CertificateParams::default();
    parameters.distinguished_name.push(DnType::CommonName, format!("Trefoil party {party}'s registrar"));
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    parameters.extended_key_usages = vec![ExtendedKeyUsagePurpose::ClientAuth];
    parameters.name_constraints = Some(NameConstraints {
        permitted_subtrees: CLIENT_DOMAINS.map(domain).into(),
        excluded_subtrees: Vec::new(),
    });
    parameters
}

impl Authority {
    /// The certificate, in PEM, of the registrar that goes with the party's `signing_key`. It lasts as long as the root.
    pub fn certify_registrar(&self, signing_key: &PrivateKey) -> Result<String, WireError> {
        self.issue(&parameters_of_registrar(self.party()), Registrar::key_of(signing_key))
    }
}

impl Registrar {
    /// Its key follows from the party's signing key, and so is guarded and replaced with that.
    pub fn new(party: Party, signing_key: &PrivateKey, certificate: String) -> Self {
        Self { party, key: signing_key.derive(KEY_CONTEXT), certificate }
    }

    /// The key by which the registrar that goes with `signing_key` is revoked.
    pub fn key_of(signing_key: &PrivateKey) -> PublicKey {
        signing_key.derive(KEY_CONTEXT).public()
    }

    /// An invitation that can be used until `expires_s`.
    pub fn invite(&self, terms: MembershipTerms, expires_s: u64) -> Result<Invitation, WireError> {
        terms.role.check_name()?;
        let key = PrivateKey::generate();
        let certificate = self.certify(Role::Invitee, key.public(), expires_s)?;
        let grant = self.grant(key.public(), key.public(), terms);
        Ok(Invitation { party: self.party, credential: Credential { key, certificate }, grant })
    }

    /// Answers the client that has connected with `caller` as its key. It is not checked here that an invitation is
    /// used only once.
    pub fn enrol(
        &self,
        caller: PublicKey,
        application: Application,
        now_s: u64,
    ) -> Result<Enrolled, NotEnrolled> {
        let Application { grant: Grant { invitation, bearer, terms, signature }, key, possession } =
            application;
        if !self.key.public().verifies(GRANT_CONTEXT, &granted(invitation, bearer, &terms), &signature) {
            return Err(NotEnrolled::UnknownGrant);
        }
        if caller != bearer {
            return Err(NotEnrolled::OtherBearer);
        }
        // A member who could change keys would escape a revocation, and the operator has had the invitation's key.
        let is_right_key = key != invitation && (bearer == invitation || key == bearer);
        if !is_right_key || !key.verifies(POSSESSION_CONTEXT, &bearer.0, &possession) {
            return Err(NotEnrolled::OtherKey);
        }
        if now_s >= terms.until_s {
            return Err(NotEnrolled::Ended);
        }
        let expires_s = terms.until_s.min(now_s + u64::from(terms.certificate_days) * DAY_S);
        let certified = self.certify(terms.role.clone(), key, expires_s);
        let certificates = certified.map_err(|error| NotEnrolled::Malformed(error.to_string()))?;
        Ok(Enrolled { certificates, expires_s, grant: self.grant(invitation, key, terms) })
    }

    fn grant(&self, invitation: PublicKey, bearer: PublicKey, terms: MembershipTerms) -> Grant {
        let signature = self.key.sign(GRANT_CONTEXT, &granted(invitation, bearer, &terms));
        Grant { invitation, bearer, terms, signature }
    }

    pub(crate) fn certify(&self, role: Role, key: PublicKey, expires_s: u64) -> Result<String, WireError> {
        let expiry = SystemTime::UNIX_EPOCH + Duration::from_secs(expires_s);
        let parameters = holder_parameters(Peer { party: self.party, role }, expiry)?;
        let issuer = Issuer::new(parameters_of_registrar(self.party), self.key.for_certificates()?);
        Ok(parameters.signed_by(&key, &issuer).map_err(WireError::credentials)?.pem() + &self.certificate)
    }
}

fn granted(invitation: PublicKey, bearer: PublicKey, terms: &MembershipTerms) -> Vec<u8> {
    postcard::to_stdvec(&(invitation, bearer, terms)).expect("plain data can be encoded")
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tls;

    const NOW_S: u64 = 2_000_000_000;

    fn registrar(authority: &Authority) -> Registrar {
        let signing_key = PrivateKey::generate();
        Registrar::new(authority.party(), &signing_key, authority.certify_registrar(&signing_key).unwrap())
    }

    #[test]
    fn a_registrar_can_certify_its_own_partys_clients_and_no_node() {
        let authority = Authority::generate(1);
        let (roots, own) = ([authority.root().unwrap()], registrar(&authority));
        let counts = |registrar: &Registrar, role| {
            let pem = registrar.certify(role, PrivateKey::generate().public(), NOW_S).unwrap();
            tls::is_chain_issued_by(&roots, &tls::chain(&pem).unwrap())
        };
        for role in
            [Role::Hospital(7), Role::Researcher("ada".into()), Role::Steward("bo".into()), Role::Invitee]
        {
            assert!(counts(&own, role));
        }
        assert!(!counts(&own, Role::Worker) && !counts(&own, Role::Coordinator));
        assert!(!counts(&Registrar { party: 0, ..own }, Role::Hospital(7)));
    }

    #[test]
    fn a_grant_serves_its_bearer_on_its_terms_and_nobody_else() {
        let (own, [ada, eve]) =
            (registrar(&Authority::generate(1)), [(); 2].map(|()| PrivateKey::generate()));
        let terms =
            MembershipTerms { role: Role::Hospital(7), certificate_days: 2, until_s: NOW_S + 3 * DAY_S };
        let Invitation { credential: Credential { key: invited, .. }, grant, .. } =
            own.invite(terms, NOW_S).unwrap();
        let ask = |caller: &PrivateKey, grant: &Grant, key: &PrivateKey, days: u64| {
            own.enrol(caller.public(), Application::new(grant.clone(), key), NOW_S + days * DAY_S)
        };
        let mut raised = grant.clone();
        raised.terms.role = Role::Hospital(8);
        assert_eq!(ask(&invited, &raised, &ada, 0).err(), Some(NotEnrolled::UnknownGrant));
        assert_eq!(ask(&eve, &grant, &eve, 0).err(), Some(NotEnrolled::OtherBearer));
        assert_eq!(ask(&invited, &grant, &invited, 0).err(), Some(NotEnrolled::OtherKey));
        let anothers = Application { key: eve.public(), ..Application::new(grant.clone(), &ada) };
        assert_eq!(own.enrol(invited.public(), anothers, NOW_S).err(), Some(NotEnrolled::OtherKey));

        let Enrolled { grant, expires_s, .. } = ask(&invited, &grant, &ada, 0).unwrap();
        assert_eq!(expires_s, NOW_S + 2 * DAY_S);
        assert_eq!(ask(&ada, &grant, &eve, 1).err(), Some(NotEnrolled::OtherKey));
        assert_eq!(ask(&eve, &grant, &eve, 1).err(), Some(NotEnrolled::OtherBearer));
        assert_eq!(ask(&ada, &grant, &ada, 2).unwrap().expires_s, NOW_S + 3 * DAY_S);
        assert_eq!(ask(&ada, &grant, &ada, 3).err(), Some(NotEnrolled::Ended));
    }
}
