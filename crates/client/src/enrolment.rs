//! Getting certificates from the parties' registrars. See `docs/operators.md`.

use serde::{Deserialize, Serialize};
use trefoil_protocol::enrolment::{EnrolmentRequest, Issued, digest_of, sign_possession};
use trefoil_store::Digest;
use trefoil_store::upload::Failure;
use trefoil_wire::{Credential, Endpoint, Network, PARTIES, Party, PrivateKey, Profile, Role, Service, rpc};

use crate::persist::persist;
use crate::retention::{TIMEOUT, all_three, each_party};

/// What an operator sends to a future member. It is secret until it has been used.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Invitation {
    /// Who has made it.
    pub party: Party,
    /// What its holder becomes.
    pub role: Role,
    /// Names the network in force. Anybody can make a network file that vouches for itself.
    pub network: Digest,
    /// Good for enrolling, and for nothing else.
    pub credential: Credential,
}

/// A profile with new certificates.
pub struct Enrolled {
    /// The profile.
    pub profile: Profile,
    /// When the first of them ends, in seconds since 1970.
    pub expires_s: u64,
}

/// Has the coordinator of the party whose node `operator` is make an invitation.
pub async fn invite(operator: &Endpoint, role: Role, days: u32) -> Result<Invitation, Failure> {
    let (party, key) = (operator.party(), PrivateKey::generate());
    let request = EnrolmentRequest::Invite { invitation: key.public(), role: role.clone(), days };
    let certificate = ask(operator, party, request).await?.chain;
    Ok(Invitation {
        party,
        role,
        network: digest_of(operator.network()),
        credential: Credential { key, certificate },
    })
}

/// Has `key` certified on the `invitations` of parties 0, 1 and 2. It may be repeated with the same key.
pub async fn accept(
    invitations: [&Invitation; PARTIES],
    key: PrivateKey,
    network: Network,
) -> Result<Enrolled, Failure> {
    if let Some(Invitation { party, .. }) = invitations.iter().find(|it| it.network != digest_of(&network)) {
        return Err(Failure::Refused(format!("party {party}'s invitation is for another network file")));
    }
    let (certificates, approvals, earlier_keys, grants) = Default::default();
    let profile = Profile {
        role: invitations[0].role.clone(),
        key,
        certificates,
        network,
        approvals,
        earlier_keys,
        grants,
    };
    let ask_party = async |party: Party| {
        let Credential { key, certificate } = invitations[party].credential.clone();
        let request = EnrolmentRequest::Accept {
            key: profile.key.public(),
            possession: sign_possession(&profile.key, key.public()),
            network: digest_of(&profile.network),
        };
        let certificates = std::array::from_fn(|_| certificate.clone());
        ask(&Endpoint::client(&Profile { key, certificates, ..profile.clone() })?, party, request).await
    };
    let issued = all_three(each_party(ask_party).await)?;
    assemble(profile, issued)
}

/// Has the certificates of `profile`, which must not have expired, replaced. It also takes `network`, if that is in force.
pub async fn renew(mut profile: Profile, network: Option<Network>) -> Result<Enrolled, Failure> {
    let uninvited =
        || Failure::Refused("this profile did not come by invitation; ask the operators for one".into());
    let (grants, digest) = (profile.grants.take().ok_or_else(uninvited)?, network.as_ref().map(digest_of));
    // The new file only says where to dial. Those who vouch for it must be under the roots that the profile has had.
    for (old, new) in profile.network.parties.iter_mut().zip(network.iter().flat_map(|it| &it.parties)) {
        old.coordinators.clone_from(&new.coordinators);
    }
    let endpoint = Endpoint::client(&profile)?;
    profile.network = network.unwrap_or(profile.network);
    let request = |party: Party| EnrolmentRequest::Renew { grant: grants[party].clone(), network: digest };
    assemble(profile, all_three(each_party(|party| ask(&endpoint, party, request(party))).await)?)
}

async fn ask(caller: &Endpoint, party: Party, request: EnrolmentRequest) -> Result<Issued, Failure> {
    let client = rpc::Client::<_, Result<Issued, Failure>>::coordinator(caller, party, Service::Enrol);
    persist(|| async { client.call(&request, TIMEOUT).await?.map(Some) })
        .await
        .map_err(|failure| failure.at(party))
}

fn assemble(profile: Profile, issued: [Issued; PARTIES]) -> Result<Enrolled, Failure> {
    let Profile { role, key, network, .. } = &profile;
    for (party, Issued { chain, expires_s, .. }) in issued.iter().enumerate() {
        if !network.is_certified_by(party, chain, role, key.public(), *expires_s) {
            return Err(
                Failure::Refused("its certificate is not for this key and this role".into()).at(party)
            );
        }
    }
    let expires_s = issued.iter().fold(u64::MAX, |first, it| first.min(it.expires_s));
    let (certificates, grants) =
        (issued.each_ref().map(|it| it.chain.clone()), Some(issued.map(|it| it.grant)));
    Ok(Enrolled { profile: Profile { certificates, grants, ..profile }, expires_s })
}
