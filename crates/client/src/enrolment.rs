//! Getting certificates from the three parties' registrars. See `docs/enrolment.md`.

use std::time::Duration;

use tokio::time::{Instant, sleep};
use trefoil_protocol::enrolment::{EnrolmentReply, digest_of};
use trefoil_store::upload::Failure;
use trefoil_wire::{
    Application, Endpoint, Enrolled, Grant, Invitation, Network, PARTIES, Party, PrivateKey, Profile, Role,
    Service, rpc,
};

use crate::retention::{TIMEOUT, each_party};

const RETRY_PAUSE: Duration = Duration::from_millis(200);

/// A profile with new certificates.
pub struct Certified {
    /// It has no approvals and no study, unless it was renewed.
    pub profile: Profile,
    /// When the first of them ends, in seconds since 1970.
    pub expires_s: u64,
    /// The parties that go by another network file than the profile does.
    pub differing: Vec<Party>,
}

/// Has `key` certified on the `invitations` of parties 0, 1 and 2. It may be repeated with the same key.
pub async fn accept(
    invitations: &[Invitation; PARTIES],
    key: PrivateKey,
    network: Network,
) -> Result<Certified, Failure> {
    let role = invitations[0].grant.terms.role.clone();
    if invitations.iter().any(|invitation| invitation.grant.terms.role != role) {
        return Err(Failure::Refused("the three invitations are not for the same member".into()));
    }
    let (certificates, approvals, study, grants) = Default::default();
    let profile = Profile { role, key, certificates, network, approvals, study, grants };
    let ask_party = |party: Party| {
        let Invitation { credential, grant, .. } = &invitations[party];
        let certificates = std::array::from_fn(|_| credential.certificate.clone());
        let invitee =
            Profile { role: Role::Invitee, key: credential.key.clone(), certificates, ..profile.clone() };
        ask(invitee, party, Application::new(grant.clone(), &profile.key))
    };
    let replies = each_party(ask_party).await?;
    assemble(profile, replies)
}

/// Has the certificates of `profile`, which must not have expired, replaced by later ones.
pub async fn renew(profile: Profile) -> Result<Certified, Failure> {
    let uninvited =
        || Failure::Refused("this profile did not come by invitation; ask the operators for one".into());
    let grants: &[Grant; PARTIES] = profile.grants.as_ref().ok_or_else(uninvited)?;
    let ask_party =
        |party: Party| ask(profile.clone(), party, Application::new(grants[party].clone(), &profile.key));
    let replies = each_party(ask_party).await?;
    assemble(profile, replies)
}

/// What `party` gives, and whether it has the caller's network file.
async fn ask(caller: Profile, party: Party, application: Application) -> Result<(Enrolled, bool), Failure> {
    let client =
        rpc::Client::<_, EnrolmentReply>::coordinator(&Endpoint::client(&caller)?, party, Service::Enrol);
    let deadline = Instant::now() + TIMEOUT;
    let reply = loop {
        match client.call(&application, TIMEOUT).await {
            Err(error) if error.is_transient() && Instant::now() < deadline => sleep(RETRY_PAUSE).await,
            reply => break reply.map_err(Failure::from).flatten(),
        }
    };
    let (enrolled, network) = reply.map_err(|failure| failure.at(party))?;
    if !caller.network.parties[party].has_issued(&enrolled.certificates) {
        return Err(
            Failure::Refused("its certificate is not from a root in this network file".into()).at(party)
        );
    }
    Ok((enrolled, network == digest_of(&caller.network)))
}

fn assemble(profile: Profile, replies: [(Enrolled, bool); PARTIES]) -> Result<Certified, Failure> {
    let profile = Profile {
        certificates: replies.each_ref().map(|(enrolled, _)| enrolled.certificates.clone()),
        grants: Some(replies.each_ref().map(|(enrolled, _)| enrolled.grant.clone())),
        ..profile
    };
    // Finds a certificate that is for another key.
    Endpoint::client(&profile)?;
    Ok(Certified {
        profile,
        expires_s: replies.iter().fold(u64::MAX, |first, (enrolled, _)| first.min(enrolled.expires_s)),
        differing: (0..PARTIES).filter(|&party| !replies[party].1).collect(),
    })
}
