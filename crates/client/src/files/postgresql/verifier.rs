//! Checks a server's certificate as `psql` does with `verify-full`.
//!
//! That takes a self-signed certificate which is itself among the roots, with the host as its common name.
//! The web's rules, which check all others here, do not.

use std::sync::Arc;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{WebPkiServerVerifier, verify_server_name};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{CertificateError, DigitallySignedStruct, Error, RootCertStore, SignatureScheme};
use x509_cert::der::Decode;

#[derive(Debug)]
pub(super) struct Verifier {
    roots: Vec<CertificateDer<'static>>,
    /// With the same roots.
    of_the_web: Arc<WebPkiServerVerifier>,
}

impl Verifier {
    /// Unless there is no root.
    pub fn new(roots: Vec<CertificateDer<'static>>) -> Option<Self> {
        let (mut store, provider) = (RootCertStore::empty(), rustls::crypto::aws_lc_rs::default_provider());
        store.add_parsable_certificates(roots.clone());
        let of_the_web =
            WebPkiServerVerifier::builder_with_provider(store.into(), provider.into()).build().ok()?;
        Some(Self { roots, of_the_web })
    }
}

impl ServerCertVerifier for Verifier {
    fn verify_server_cert(
        &self,
        shown: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        host: &ServerName<'_>,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        if !self.roots.iter().any(|root| root == shown) {
            return self.of_the_web.verify_server_cert(shown, intermediates, host, ocsp, now);
        }
        let certificate = x509_cert::Certificate::from_der(shown).or(Err(CertificateError::BadEncoding))?;
        let (term, subject) =
            (certificate.tbs_certificate().validity(), certificate.tbs_certificate().subject());
        let [first, last] = [term.not_before, term.not_after].map(|it| it.to_unix_duration().as_secs());
        let is_common_name = subject
            .to_string()
            .split(',')
            .any(|it| it.eq_ignore_ascii_case(&format!("CN={}", host.to_str())));
        match verify_server_name(&shown.try_into()?, host) {
            _ if now.as_secs() < first => Err(CertificateError::NotValidYet.into()),
            _ if now.as_secs() > last => Err(CertificateError::Expired.into()),
            Err(Error::InvalidCertificate(CertificateError::NotValidForNameContext {
                presented, ..
            })) if presented.is_empty() && is_common_name => Ok(()),
            outcome => outcome,
        }?;
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        shown: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.of_the_web.verify_tls12_signature(message, shown, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        shown: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.of_the_web.verify_tls13_signature(message, shown, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.of_the_web.supported_verify_schemes()
    }
}

#[cfg(test)]
mod tests {
    use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, KeyPair};

    use super::*;

    fn self_signed(other_names: &[&str], last_year: i32) -> CertificateDer<'static> {
        let mut terms =
            CertificateParams::new(Vec::from_iter(other_names.iter().map(|it| it.to_string()))).unwrap();
        terms.distinguished_name.push(DnType::CommonName, "warehouse");
        (terms.is_ca, terms.not_after) =
            (IsCa::Ca(BasicConstraints::Unconstrained), rcgen::date_time_ymd(last_year, 1, 1));
        terms.self_signed(&KeyPair::generate().unwrap()).unwrap().into()
    }

    #[test]
    fn a_self_signed_certificate_serves_just_if_it_is_a_root_and_has_the_name_and_the_date() {
        let roots = vec![self_signed(&[], 4000), self_signed(&["depot"], 4000), self_signed(&[], 2000)];
        let verifier = Verifier::new(roots.clone()).unwrap();
        let takes = |shown: &CertificateDer<'_>, host: &str| {
            verifier.verify_server_cert(shown, &[], &host.try_into().unwrap(), &[], UnixTime::now()).is_ok()
        };
        assert!(takes(&roots[0], "warehouse") && takes(&roots[1], "depot"));
        assert!(!takes(&roots[0], "depot") && !takes(&roots[1], "warehouse"));
        assert!(!takes(&roots[2], "warehouse") && !takes(&self_signed(&[], 4000), "warehouse"));
    }
}
