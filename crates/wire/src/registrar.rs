//! A party's online authority, which certifies clients and nobody else. `crates/wire/README.md` has the argument.

use std::time::{Duration, SystemTime};

use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, GeneralSubtree, IsCa, Issuer,
    KeyUsagePurpose, NameConstraints,
};
use serde::{Deserialize, Serialize};

use crate::keys::holder_parameters;
use crate::{Authority, Party, Peer, PrivateKey, PublicKey, Role, Signature, WireError};

const KEY_CONTEXT: &str = "trefoil registrar's key";
const GRANT_CONTEXT: &str = "trefoil grant of renewals";
/// The names that a registrar can issue end in one of these.
const CLIENT_DOMAINS: [&str; 5] = ["hospital", "researcher", "auditor", "steward", "invitee"];

/// A registrar's signed statement that one key may be certified again, for one role. It is public.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Grant {
    /// No certificate lasts beyond this time, in seconds since 1970.
    pub until_s: u64,
    signature: Signature,
}

/// It runs in the party's coordinator.
pub struct Registrar {
    party: Party,
    key: PrivateKey,
    certificate: String,
}

impl Authority {
    /// The certificate, in PEM, of the registrar that goes with the party's `signing_key`. It lasts as long as the root.
    pub fn certify_registrar(&self, signing_key: &PrivateKey) -> Result<String, WireError> {
        self.issue(&registrar_parameters(self.party()), signing_key.derive(KEY_CONTEXT).public())
    }
}

impl Registrar {
    /// Its key follows from the party's signing key, and so is guarded and replaced with that.
    pub fn new(party: Party, signing_key: &PrivateKey, certificate: String) -> Self {
        Self { party, key: signing_key.derive(KEY_CONTEXT), certificate }
    }

    /// A certificate that lasts until `expires_s`, followed by the registrar's own, in PEM.
    pub fn certify(&self, role: Role, key: PublicKey, expires_s: u64) -> Result<String, WireError> {
        let expiry = SystemTime::UNIX_EPOCH + Duration::from_secs(expires_s);
        let parameters = holder_parameters(Peer { party: self.party, role }, expiry)?;
        let issuer = Issuer::new(registrar_parameters(self.party), self.key.for_certificates()?);
        Ok(parameters.signed_by(&key, &issuer).map_err(WireError::credentials)?.pem() + &self.certificate)
    }

    /// Lets `key` be certified as `role` until `until_s`.
    pub fn grant(&self, role: &Role, key: PublicKey, until_s: u64) -> Grant {
        Grant { until_s, signature: self.key.sign(GRANT_CONTEXT, &granted(role, key, until_s)) }
    }

    /// Whether [`Registrar::grant`] has made `grant` for just these.
    #[must_use]
    pub fn has_granted(&self, role: &Role, key: PublicKey, grant: &Grant) -> bool {
        self.key.public().verifies(GRANT_CONTEXT, &granted(role, key, grant.until_s), &grant.signature)
    }
}

fn granted(role: &Role, key: PublicKey, until_s: u64) -> Vec<u8> {
    postcard::to_stdvec(&(role, key, until_s)).expect("plain data always encodes")
}

fn registrar_parameters(party: Party) -> CertificateParams {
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

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;

    use super::*;
    use crate::testing::World;
    use crate::{Channel, Credential, Endpoint, Service, Shaping};

    const FAR_S: u64 = 1 << 33;

    fn credential(world: &World, party: Party, role: Role) -> Credential {
        let key = PrivateKey::generate();
        // Party 0's key and certificate, whichever party it names.
        let registrar = Registrar { party, ..world.registrar(0) };
        Credential { certificate: registrar.certify(role, key.public(), FAR_S).unwrap(), key }
    }

    /// Who party 0's coordinator takes `caller` for.
    async fn seen_as(
        world: &World,
        server: &Credential,
        caller: &Endpoint,
        service: Service,
    ) -> Option<String> {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (address, peer) =
            (listener.local_addr().unwrap().to_string(), Peer { party: 0, role: Role::Coordinator });
        let server = Endpoint::node(&world.network, server, Shaping::default()).unwrap();
        let reply = |_, channel: Channel| async move { channel.sender.post(&channel.peer.to_string()) };
        tokio::spawn(async move { server.listen(listener, reply).await });
        caller.connect(&peer, &address, service).await.ok()?.receiver.recv().await.ok()
    }

    fn client(world: &World, Credential { key, certificate }: Credential) -> Endpoint {
        let certificates = std::array::from_fn(|_| certificate.clone());
        Endpoint::client(&crate::Profile { key, certificates, ..world.profile(Role::Hospital(1)) }).unwrap()
    }

    #[tokio::test]
    async fn a_registrar_makes_only_its_own_party_s_clients() {
        let (world, ada) = (World::new(vec![]), Role::Researcher("ada".into()));
        let server = world.credential(0, Role::Coordinator);
        let caller = client(&world, credential(&world, 0, ada.clone()));
        assert_eq!(seen_as(&world, &server, &caller, Service::Status).await.unwrap(), "researcher ada");
        for (party, role) in [(0, Role::Coordinator), (0, Role::Worker), (1, Role::Coordinator), (1, ada)] {
            let forged = credential(&world, party, role);
            assert!(world.network.parties.iter().all(|party| !party.has_issued(&forged.certificate)));
            assert_eq!(seen_as(&world, &server, &client(&world, forged), Service::Status).await, None);
        }
        assert_eq!(
            seen_as(&world, &credential(&world, 0, Role::Coordinator), &caller, Service::Status).await,
            None
        );
    }

    #[tokio::test]
    async fn an_invitee_can_only_enrol() {
        let world = World::new(vec![]);
        let (server, invitee) =
            (world.credential(0, Role::Coordinator), client(&world, credential(&world, 0, Role::Invitee(7))));
        for service in [Service::Enrol, Service::Status, Service::SelfTest, Service::Schema, Service::Audit] {
            assert_eq!(
                seen_as(&world, &server, &invitee, service).await.is_some(),
                service == Service::Enrol
            );
        }
    }

    #[test]
    fn a_chain_with_the_longest_name_proves_authorship_until_it_expires() {
        let (world, key) = (World::new(vec![]), PrivateKey::generate().public());
        let role = Role::Researcher("a".repeat(63));
        let chains = [0, 1, 2].map(|party| world.registrar(party).certify(role.clone(), key, FAR_S).unwrap());
        assert!(world.network.certifies_at(&chains, &role, key, FAR_S));
        assert!(!world.network.certifies_at(&chains, &role, key, FAR_S + 1));
    }

    #[test]
    fn a_grant_serves_one_registrar_role_key_and_term() {
        let (world, role) = (World::new(vec![]), Role::Hospital(1));
        let (registrar, [key, other]) =
            (world.registrar(0), [(); 2].map(|()| PrivateKey::generate().public()));
        let grant = registrar.grant(&role, key, 7);
        assert!(registrar.has_granted(&role, key, &grant));
        assert!(!world.registrar(1).has_granted(&role, key, &grant));
        assert!(!registrar.has_granted(&Role::Hospital(2), key, &grant));
        assert!(!registrar.has_granted(&role, other, &grant));
        assert!(!registrar.has_granted(&role, key, &Grant { until_s: 8, ..grant }));
    }
}
