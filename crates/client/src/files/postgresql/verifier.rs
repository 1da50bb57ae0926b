//! Checks a server's certificate as `psql` does with `verify-full`.
//!
//! The library follows the web's rules. Unlike `psql`, those refuse a certificate of version 1, one that has the host
//! only as its common name, and one that is its own root. So the library is given the certificate *restated* in the
//! web's form, and it checks the chain, the dates, the purposes, the names and their constraints as ever.
//!
//! The issuer's signature is checked on the original. The restatement follows from that alone, and claims nothing more.

use std::net::IpAddr;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{verify_server_cert_signed_by_trust_anchor, verify_server_name};
use rustls::crypto::{self, WebPkiSupportedAlgorithms};
use rustls::pki_types::{
    AlgorithmIdentifier, CertificateDer, InvalidSignature, ServerName, SignatureVerificationAlgorithm,
    UnixTime,
};
use rustls::server::ParsedCertificate;
use rustls::{CertificateError, DigitallySignedStruct, Error, RootCertStore, SignatureScheme};
use x509_cert::der::asn1::{Any, Ia5String, OctetString};
use x509_cert::der::oid::AssociatedOid;
use x509_cert::der::{self, Decode, Encode, Tag, TagNumber, Tagged};
use x509_cert::ext::Extension;
use x509_cert::ext::pkix::name::GeneralName;
use x509_cert::ext::pkix::{BasicConstraints, SubjectAltName};
use x509_cert::{Certificate, TbsCertificate, Version};

const VERSION_FIELD: Tag = Tag::ContextSpecific { constructed: true, number: TagNumber(0) };
const EXTENSIONS_FIELD: Tag = Tag::ContextSpecific { constructed: true, number: TagNumber(3) };

#[derive(Debug)]
pub(super) struct Verifier {
    pub roots: RootCertStore,
    pub algorithms: WebPkiSupportedAlgorithms,
}

impl ServerCertVerifier for Verifier {
    fn verify_server_cert(
        &self,
        shown: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        host: &ServerName<'_>,
        _ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let restated = Restated::of(shown)?;
        let parsed = ParsedCertificate::try_from(&restated.certificate)?;
        let on_original = Vec::from_iter(self.algorithms.all.iter().map(|&it| OnOriginal(it, &restated)));
        let algorithms =
            Vec::from_iter(on_original.iter().map(|it| it as &dyn SignatureVerificationAlgorithm));
        verify_server_cert_signed_by_trust_anchor(&parsed, &self.roots, intermediates, now, &algorithms)?;
        verify_server_name(&parsed, host).map(|()| ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        shown: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        crypto::verify_tls12_signature(
            message,
            &Restated::of(shown)?.certificate,
            signature,
            &self.algorithms,
        )
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        shown: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        crypto::verify_tls13_signature(
            message,
            &Restated::of(shown)?.certificate,
            signature,
            &self.algorithms,
        )
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.algorithms.supported_schemes()
    }
}

/// A certificate at the end of a chain, in version 3, with its host among its alternative names.
#[derive(Debug)]
pub(super) struct Restated {
    pub certificate: CertificateDer<'static>,
    /// The part of `certificate` that a signature would cover.
    terms: Vec<u8>,
    /// The part of the original that its issuer has signed.
    signed_terms: Vec<u8>,
}

impl Restated {
    pub(super) fn of(original: &CertificateDer<'_>) -> Result<Self, Error> {
        Self::encode(original).or(Err(CertificateError::BadEncoding.into()))
    }

    fn encode(original: &[u8]) -> der::Result<Self> {
        let extensions = extensions(Certificate::from_der(original)?.tbs_certificate())?;
        // The terms, the algorithm and the signature.
        let mut parts = Vec::<Any>::from_der(original)?;
        let signed_terms = parts[0].to_der()?;
        let mut fields = Vec::<Any>::from_der(&signed_terms)?;
        fields.retain(|field| ![VERSION_FIELD, EXTENSIONS_FIELD].contains(&field.tag()));
        fields.insert(0, Any::new(VERSION_FIELD, Version::V3.to_der()?)?);
        fields.push(Any::new(EXTENSIONS_FIELD, extensions.to_der()?)?);
        parts[0] = Any::encode_from(&fields)?;
        Ok(Self { certificate: parts.to_der()?.into(), terms: fields.to_der()?, signed_terms })
    }
}

/// The common name counts if there is no alternative name of its kind. Whether the certificate may also issue others
/// does not matter at the end of a chain. Without that right, the restatement cannot pass for an issuer either.
fn extensions(terms: &TbsCertificate) -> der::Result<Vec<Extension>> {
    let mut names = terms.get_extension::<SubjectAltName>()?.map_or(Vec::new(), |(_, names)| names.0);
    let common_name = terms.subject().common_name()?.and_then(|name| as_host(&name.value()));
    let is_alike = |a: &GeneralName, b: &GeneralName| std::mem::discriminant(a) == std::mem::discriminant(b);
    names.extend(common_name.filter(|common| !names.iter().any(|name| is_alike(name, common))));
    let mut extensions = terms.extensions().cloned().unwrap_or_default();
    extensions.retain(|it| ![SubjectAltName::OID, BasicConstraints::OID].contains(&it.extn_id));
    let extn_value = OctetString::new(names.to_der()?)?;
    extensions.push(Extension { extn_id: SubjectAltName::OID, critical: false, extn_value });
    Ok(extensions)
}

fn as_host(common_name: &str) -> Option<GeneralName> {
    Some(match ServerName::try_from(common_name.trim_start_matches("*.")).ok()? {
        ServerName::IpAddress(_) => GeneralName::IpAddress(match common_name.parse().ok()? {
            IpAddr::V4(address) => OctetString::new(address.octets()).ok()?,
            IpAddr::V6(address) => OctetString::new(address.octets()).ok()?,
        }),
        _ => GeneralName::DnsName(Ia5String::new(common_name).ok()?),
    })
}

/// An algorithm that checks a signature on the restated certificate against the original.
#[derive(Debug)]
struct OnOriginal<'a>(&'static dyn SignatureVerificationAlgorithm, &'a Restated);

impl SignatureVerificationAlgorithm for OnOriginal<'_> {
    fn verify_signature(&self, key: &[u8], message: &[u8], signature: &[u8]) -> Result<(), InvalidSignature> {
        let Self(algorithm, restated) = self;
        let signed = if message == restated.terms { &restated.signed_terms } else { message };
        algorithm.verify_signature(key, signed, signature)
    }

    fn public_key_alg_id(&self) -> AlgorithmIdentifier {
        self.0.public_key_alg_id()
    }

    fn signature_alg_id(&self) -> AlgorithmIdentifier {
        self.0.signature_alg_id()
    }
}
