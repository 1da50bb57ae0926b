//! Certifies invited clients, renews their certificates, and keeps the list of them. See `docs/enrolment.md`.

use std::sync::Arc;

use tokio::sync::Mutex;
use trefoil_node::CoordinatorConfig;
use trefoil_protocol::enrolment::{EnrolmentReply, MEMBERS, Member, digest_of};
use trefoil_store::catalog::Term;
use trefoil_store::upload::Failure;
use trefoil_store::{Digest, decode, encode};
use trefoil_wire::{Application, Channel, Endpoint, Enrolled, Peer, PublicKey, Registrar, rpc};

use crate::audit::now_s;

pub(crate) struct Enrolment {
    registrar: Option<Registrar>,
    network: Digest,
    term: Arc<Term>,
    /// Held from the reading of a member's record to its writing.
    turn: Mutex<()>,
}

impl Enrolment {
    pub fn new(endpoint: &Endpoint, own: &CoordinatorConfig, term: Arc<Term>) -> Arc<Self> {
        let (registrar, network) = (own.registrar(endpoint.party()), digest_of(endpoint.network()));
        Arc::new(Self { registrar, network, term, turn: Mutex::default() })
    }

    /// Answers one client until it hangs up.
    pub async fn serve(self: Arc<Self>, channel: Channel) {
        let (party, caller) = (channel.peer.party, channel.peer_key);
        rpc::serve(channel, |application| self.clone().enrol(party, caller, application)).await;
    }

    async fn enrol(
        self: Arc<Self>,
        party: usize,
        caller: PublicKey,
        application: Application,
    ) -> EnrolmentReply {
        let offline = || Failure::Refused("it enrols only with its root; see `trefoil enrol apply`".into());
        let enrolled = self.registrar.as_ref().ok_or_else(offline)?.enrol(caller, application, now_s());
        let enrolled = enrolled.map_err(|why| Failure::Refused(why.to_string()))?;
        self.record(&enrolled).await?;
        let member = Peer { party, role: enrolled.grant.terms.role.clone() };
        tracing::info!(%member, key = String::from(enrolled.grant.bearer), "certified");
        Ok((enrolled, self.network))
    }

    /// No certificate leaves before its key is on the list, by which it can be revoked.
    async fn record(&self, Enrolled { grant, expires_s, .. }: &Enrolled) -> Result<(), Failure> {
        let (name, _turn) = (format!("{MEMBERS}{}", String::from(grant.invitation)), self.turn.lock().await);
        let earlier = self.term.catalog().get(&name).await?.and_then(|bytes| decode::<Member>(&bytes));
        if let Some(other) = earlier.filter(|earlier| earlier.key != grant.bearer) {
            let key = String::from(other.key);
            return Err(Failure::Refused(format!(
                "the invitation has been used for the key {key}; if that was not you, have the operators revoke it"
            )));
        }
        let member = Member { role: grant.terms.role.clone(), key: grant.bearer, until_s: *expires_s };
        Ok(self.term.write(&[(&name, Some(&encode(&member)))]).await?)
    }
}
