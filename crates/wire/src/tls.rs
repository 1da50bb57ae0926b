//! TLS 1.3 in which both ends show a certificate, and no party can vouch for another's nodes or clients.

use std::sync::Arc;

use rustls::client::Resumption;
use rustls::client::danger::HandshakeSignatureValid;
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::version::TLS13;
use rustls::{
    CertificateError, ClientConfig, CommonState, DigitallySignedStruct, DistinguishedName, RootCertStore,
    ServerConfig, SignatureScheme,
};

use crate::{
    Credential, Network, Party, PartyInfo, Peer, PrivateKey, PublicKey, Revocations, Role, WireError,
};

fn provider() -> Arc<CryptoProvider> {
    let cipher_suites = vec![crate::cipher::fastest()];
    Arc::new(CryptoProvider { cipher_suites, ..aws_lc_rs::default_provider() })
}

pub(crate) fn certificate(pem: &str) -> Result<CertificateDer<'static>, WireError> {
    CertificateDer::from_pem_slice(pem.as_bytes()).map_err(WireError::credentials)
}

/// The holder's certificate, and its registrar's if it has one.
pub(crate) fn chain(pem: &str) -> Result<Vec<CertificateDer<'static>>, WireError> {
    let registrar =
        CertificateDer::pem_slice_iter(pem.as_bytes()).nth(1).transpose().map_err(WireError::credentials)?;
    Ok([certificate(pem)?].into_iter().chain(registrar).collect())
}

fn store_of(pems: &[String]) -> Result<RootCertStore, WireError> {
    let mut roots = RootCertStore::empty();
    for root in pems {
        roots.add(certificate(root)?).map_err(WireError::credentials)?;
    }
    Ok(roots)
}

pub(crate) fn is_issued_by(roots: &[String], chain: &[CertificateDer]) -> bool {
    is_valid_at(roots, chain, 0)
}

/// Whether, besides, it had not expired by `time_s`.
pub(crate) fn is_valid_at(roots: &[String], chain: &[CertificateDer], time_s: u64) -> bool {
    let [certificate, registrar @ ..] = chain else { return false };
    // Certificates here are valid from 1975, and none ends before it was made.
    let time = UnixTime::since_unix_epoch(std::time::Duration::from_secs(time_s.max(1_000_000_000)));
    verifier_of(roots).is_ok_and(|verifier| verifier.verify_client_cert(certificate, registrar, time).is_ok())
}

fn verifier_of(roots: &[String]) -> Result<Arc<dyn ClientCertVerifier>, WireError> {
    let builder = WebPkiClientVerifier::builder_with_provider(store_of(roots)?.into(), provider());
    builder.build().map_err(WireError::credentials)
}

/// For dialling `party`: no other root is believed.
pub(crate) fn client_config(
    party: &PartyInfo,
    key: &PrivateKey,
    pem: &str,
) -> Result<Arc<ClientConfig>, WireError> {
    let mut config = ClientConfig::builder_with_provider(provider())
        .with_protocol_versions(&[&TLS13])
        .map_err(WireError::credentials)?
        .with_root_certificates(store_of(&party.roots())?)
        .with_client_auth_cert(chain(pem)?, key.der())
        .map_err(WireError::credentials)?;
    config.resumption = Resumption::disabled();
    Ok(Arc::new(config))
}

/// For a node of `party` that accepts connections.
pub(crate) fn server_config(
    network: &Network,
    party: Party,
    own: &Credential,
    revocations: Arc<Revocations>,
) -> Result<Arc<ServerConfig>, WireError> {
    let by_party =
        network.parties.iter().map(|party| verifier_of(&party.roots())).collect::<Result<_, _>>()?;
    let verifier = Doorkeeper { party, by_party, hospitals: network.hospitals.clone(), revocations };
    let mut config = ServerConfig::builder_with_provider(provider())
        .with_protocol_versions(&[&TLS13])
        .map_err(WireError::credentials)?
        .with_client_cert_verifier(Arc::new(verifier))
        .with_single_cert(chain(&own.certificate)?, own.key.der())
        .map_err(WireError::credentials)?;
    config.send_tls13_tickets = 0;
    Ok(Arc::new(config))
}

pub(crate) fn server_name(peer: &Peer) -> ServerName<'static> {
    peer.dns_name().try_into().expect("a node's name is a DNS name")
}

/// The identity and key of the other end of a finished handshake.
pub(crate) fn authenticated(connection: &CommonState) -> Result<(Peer, PublicKey), WireError> {
    let read = || {
        let certificate = connection.peer_certificates()?.first()?;
        Some((Peer::claimed_by(certificate)?, key_in(certificate)?))
    };
    read().ok_or_else(|| WireError::Refused("the certificate names nobody".into()))
}

/// Only Ed25519 handshakes are accepted, and such a key is the end of its description.
pub(crate) fn key_in(certificate: &CertificateDer) -> Option<PublicKey> {
    let key_info = webpki::EndEntityCert::try_from(certificate).ok()?.subject_public_key_info();
    key_info.last_chunk().copied().map(PublicKey)
}

/// Checks a certificate against the root of the one party that is entitled to issue it.
#[derive(Debug)]
struct Doorkeeper {
    party: Party,
    by_party: Vec<Arc<dyn ClientCertVerifier>>,
    hospitals: Vec<u32>,
    revocations: Arc<Revocations>,
}

impl Doorkeeper {
    fn admits(&self, peer: &Peer) -> bool {
        match peer.role {
            Role::Coordinator | Role::Worker => true,
            Role::Hospital(number) => peer.party == self.party && self.hospitals.contains(&number),
            Role::Researcher(_) | Role::Auditor(_) | Role::Steward(_) | Role::Invitee(_) => {
                peer.party == self.party
            }
        }
    }
}

impl ClientCertVerifier for Doorkeeper {
    fn verify_client_cert(
        &self,
        certificate: &CertificateDer,
        intermediates: &[CertificateDer],
        now: UnixTime,
    ) -> Result<ClientCertVerified, rustls::Error> {
        let peer = Peer::claimed_by(certificate).filter(|peer| self.admits(peer));
        let peer = peer.ok_or(CertificateError::ApplicationVerificationFailure)?;
        let verified = self.by_party[peer.party].verify_client_cert(certificate, intermediates, now)?;
        let key = key_in(certificate).ok_or(CertificateError::BadEncoding)?;
        self.revocations.admit(&peer, &key).map_err(|error| match error {
            WireError::Revoked(_) => CertificateError::Revoked,
            // Of the alerts, only this one says that the status is unknown, and nothing against the certificate.
            _ => CertificateError::InvalidOcspResponse,
        })?;
        Ok(verified)
    }

    fn verify_tls12_signature(
        &self,
        _: &[u8],
        _: &CertificateDer,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        Err(rustls::PeerIncompatible::Tls12NotOfferedOrEnabled.into())
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        if signature.scheme != SignatureScheme::ED25519 {
            return Err(rustls::PeerIncompatible::NoSignatureSchemesInCommon.into());
        }
        self.by_party[self.party].verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        vec![SignatureScheme::ED25519]
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }
}
