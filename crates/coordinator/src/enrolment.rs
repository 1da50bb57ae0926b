//! Certifies invited clients, renews their certificates, and keeps the list of them. See `docs/operators.md`.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use trefoil_node::CoordinatorConfig;
use trefoil_protocol::enrolment::{
    EnrolmentRequest, INVITATION_DAYS, Issued, digest_of, is_possession_signed,
};
use trefoil_store::catalog::{Catalog, Term};
use trefoil_store::upload::Failure;
use trefoil_store::{Digest, Merge, Mirrored, StoreError};
use trefoil_wire::{Channel, Endpoint, Peer, PublicKey, Registrar, Role, rpc};

use crate::audit::{DAY_S, now_s};

pub(crate) const PREFIX: &str = "members/";
const CERTIFICATE_DAYS: u64 = 365;
const MAX_INVITATIONS: usize = 10_000;

/// A client whom the party's registrar has certified.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Member {
    /// Who they are.
    pub role: Role,
    /// Their own key.
    pub key: PublicKey,
    /// They can renew until this time, in seconds since 1970.
    pub until_s: u64,
}

impl Merge for Member {
    fn merge(&mut self, other: Self) {
        self.until_s = self.until_s.max(other.until_s);
    }
}

/// Reads the list beside a running coordinator.
pub async fn members(catalog: &dyn Catalog, store: &str) -> Result<Vec<Member>, StoreError> {
    Ok(Mirrored::peek(catalog, store, PREFIX).await?.into_values().collect())
}

struct Invitation {
    role: Role,
    until_s: u64,
    usable_until_s: u64,
    used_for: Option<PublicKey>,
}

pub(crate) struct Enrolment {
    endpoint: Endpoint,
    registrar: Option<Registrar>,
    /// By key. They are on no disk, so that none can come back unused.
    invitations: Mutex<BTreeMap<PublicKey, Invitation>>,
    members: Mirrored<Member>,
}

fn refused<T>(why: impl Into<String>) -> Result<T, Failure> {
    Err(Failure::Refused(why.into()))
}

impl Enrolment {
    pub async fn open(
        term: Arc<Term>,
        store: &str,
        endpoint: &Endpoint,
        own: &CoordinatorConfig,
    ) -> Result<Arc<Self>, StoreError> {
        Ok(Arc::new(Self {
            endpoint: endpoint.clone(),
            registrar: own
                .registrar
                .clone()
                .map(|pem| Registrar::new(endpoint.party(), &own.signing_key, pem)),
            invitations: Mutex::default(),
            members: Mirrored::open(term, store, PREFIX).await?,
        }))
    }

    /// Answers one caller until it hangs up.
    pub async fn serve(self: Arc<Self>, channel: Channel) {
        let (role, key) = (channel.peer.role.clone(), channel.peer_key);
        rpc::serve(channel, |request| self.clone().answer(role.clone(), key, request)).await;
    }

    async fn answer(
        self: Arc<Self>,
        role: Role,
        caller: PublicKey,
        request: EnrolmentRequest,
    ) -> Result<Issued, Failure> {
        let Some(registrar) = &self.registrar else {
            return refused("its coordinator's settings were made without `--registrar`");
        };
        let member = match (role, request) {
            (Role::Coordinator, EnrolmentRequest::Invite { invitation, role, days }) => Member {
                role: Role::Invitee(rand::random()),
                key: invitation,
                until_s: self.invite(invitation, role, days)?,
            },
            (Role::Invitee(_), EnrolmentRequest::Accept { key, possession, network }) => {
                self.check_network(network)?;
                // The operator has had the invitation's key.
                if key == caller || !is_possession_signed(key, caller, &possession) {
                    return refused("the key to be certified is not the invitee's own");
                }
                self.use_up(caller, key)?
            }
            (role, EnrolmentRequest::Renew { grant, network }) if !matches!(role, Role::Invitee(_)) => {
                network.map_or(Ok(()), |network| self.check_network(network))?;
                if !registrar.has_granted(&role, caller, &grant) {
                    return refused(
                        "it has not granted that with its present keys; ask its operator for an invitation",
                    );
                }
                Member { role, key: caller, until_s: grant.until_s }
            }
            _ => return refused("that request is for another role"),
        };
        self.issue(registrar, member).await
    }

    /// Returns the time until which the invitation can be used.
    fn invite(&self, key: PublicKey, role: Role, days: u32) -> Result<u64, Failure> {
        role.check_name()?;
        match role {
            Role::Hospital(number) if !self.endpoint.network().hospitals.contains(&number) => {
                return refused(format!("its network file does not list hospital {number}"));
            }
            Role::Coordinator | Role::Worker | Role::Invitee(_) => {
                return refused("only a client can be invited");
            }
            _ => {}
        }
        let (mut invitations, now_s) = (self.invitations.lock(), now_s());
        invitations.retain(|_, invitation| invitation.usable_until_s > now_s);
        if invitations.len() >= MAX_INVITATIONS {
            return refused(format!("it has {MAX_INVITATIONS} invitations, which is the most"));
        }
        let until_s = now_s + u64::from(days) * DAY_S;
        let usable_until_s = until_s.min(now_s + INVITATION_DAYS * DAY_S);
        Ok(invitations
            .entry(key)
            .or_insert(Invitation { role, until_s, usable_until_s, used_for: None })
            .usable_until_s)
    }

    fn use_up(&self, invitation: PublicKey, key: PublicKey) -> Result<Member, Failure> {
        let mut invitations = self.invitations.lock();
        let Some(invitation) = invitations.get_mut(&invitation).filter(|it| it.usable_until_s > now_s())
        else {
            return refused(
                "the invitation has expired, or its coordinator has restarted since; ask for a new one",
            );
        };
        let first = *invitation.used_for.get_or_insert(key);
        if first != key {
            let first = String::from(first);
            return refused(format!(
                "the invitation has been used for the key {first}; if that is not yours, have the operators revoke it"
            ));
        }
        Ok(Member { role: invitation.role.clone(), key, until_s: invitation.until_s })
    }

    fn check_network(&self, network: Digest) -> Result<(), Failure> {
        if network == digest_of(self.endpoint.network()) {
            Ok(())
        } else {
            refused("that network file is not the one in force")
        }
    }

    async fn issue(&self, registrar: &Registrar, member: Member) -> Result<Issued, Failure> {
        let Member { role, key, until_s } = member.clone();
        if until_s <= now_s() {
            return refused("the membership has ended; ask its operator for an invitation");
        }
        if !matches!(role, Role::Invitee(_)) {
            // No certificate leaves before its key is on the list, by which it can be revoked.
            self.members.put(&Digest::of("trefoil member", &(&role, key)).to_string(), member).await?;
        }
        let (peer, grant) =
            (Peer { party: self.endpoint.party(), role: role.clone() }, registrar.grant(&role, key, until_s));
        tracing::info!(%peer, key = String::from(key), "certified");
        let expires_s = until_s.min(now_s() + CERTIFICATE_DAYS * DAY_S);
        Ok(Issued { chain: registrar.certify(role, key, expires_s)?, expires_s, grant })
    }
}
