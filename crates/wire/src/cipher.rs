//! The one cipher suite, with the faster of two libraries' AES-GCM. They give the same records.
//!
//! aws-lc uses the wide instructions for AES only together with AVX-512. ring uses them with AVX2, and so is twice as fast on
//! processors such as Zen 3. rustls's own provider for ring would leave other crates without a default one.

use std::sync::LazyLock;

use ring::aead::{AES_128_GCM, Aad, LessSafeKey, MAX_TAG_LEN, UnboundKey};
use rustls::crypto::CipherSuiteCommon;
use rustls::crypto::aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256;
use rustls::crypto::cipher::{
    AeadKey, InboundOpaqueMessage, InboundPlainMessage, Iv, MessageDecrypter, MessageEncrypter, Nonce,
    OutboundOpaqueMessage, OutboundPlainMessage, PrefixedPayload, Tls13AeadAlgorithm,
    UnsupportedOperationError, make_tls13_aad,
};
use rustls::{
    ConnectionTrafficSecrets, ContentType, Error, ProtocolVersion, SupportedCipherSuite, Tls13CipherSuite,
};

static WITH_RING: LazyLock<Tls13CipherSuite> = LazyLock::new(|| {
    let usual = TLS13_AES_128_GCM_SHA256.tls13().expect("it is a suite of TLS 1.3");
    let common = CipherSuiteCommon { ..usual.common };
    Tls13CipherSuite { common, hkdf_provider: usual.hkdf_provider, aead_alg: &Ring, quic: None }
});

pub(crate) fn fastest() -> SupportedCipherSuite {
    #[cfg(target_arch = "x86_64")]
    let is_ring_faster = is_x86_feature_detected!("vaes") && !is_x86_feature_detected!("avx512f");
    #[cfg(not(target_arch = "x86_64"))]
    let is_ring_faster = false;
    if is_ring_faster { SupportedCipherSuite::Tls13(&WITH_RING) } else { TLS13_AES_128_GCM_SHA256 }
}

struct Ring;

impl Tls13AeadAlgorithm for Ring {
    fn encrypter(&self, key: AeadKey, iv: Iv) -> Box<dyn MessageEncrypter> {
        Box::new(Key::new(key, iv))
    }

    fn decrypter(&self, key: AeadKey, iv: Iv) -> Box<dyn MessageDecrypter> {
        Box::new(Key::new(key, iv))
    }

    fn key_len(&self) -> usize {
        AES_128_GCM.key_len()
    }

    fn extract_keys(&self, _: AeadKey, _: Iv) -> Result<ConnectionTrafficSecrets, UnsupportedOperationError> {
        Err(UnsupportedOperationError)
    }
}

/// For one direction of a connection.
struct Key(LessSafeKey, Iv);

impl Key {
    fn new(key: AeadKey, iv: Iv) -> Key {
        let key = UnboundKey::new(&AES_128_GCM, key.as_ref()).expect("rustls derives a key of that length");
        Key(LessSafeKey::new(key), iv)
    }

    /// rustls numbers the records, and changes the key long before a number could repeat.
    fn nonce(&self, record: u64) -> ring::aead::Nonce {
        ring::aead::Nonce::assume_unique_for_key(Nonce::new(&self.1, record).0)
    }
}

impl MessageEncrypter for Key {
    fn encrypt(
        &mut self,
        plain: OutboundPlainMessage<'_>,
        record: u64,
    ) -> Result<OutboundOpaqueMessage, Error> {
        let len = self.encrypted_payload_len(plain.payload.len());
        let mut payload = PrefixedPayload::with_capacity(len);
        payload.extend_from_chunks(&plain.payload);
        payload.extend_from_slice(&plain.typ.to_array());
        let tag = self.0.seal_in_place_separate_tag(
            self.nonce(record),
            Aad::from(make_tls13_aad(len)),
            payload.as_mut(),
        );
        payload.extend_from_slice(tag.map_err(|_| Error::EncryptError)?.as_ref());
        // Every record of TLS 1.3 has this type and version (RFC 8446, section 5.2).
        Ok(OutboundOpaqueMessage::new(ContentType::ApplicationData, ProtocolVersion::TLSv1_2, payload))
    }

    fn encrypted_payload_len(&self, plain_len: usize) -> usize {
        plain_len + 1 + MAX_TAG_LEN
    }
}

impl MessageDecrypter for Key {
    fn decrypt<'a>(
        &mut self,
        mut sealed: InboundOpaqueMessage<'a>,
        record: u64,
    ) -> Result<InboundPlainMessage<'a>, Error> {
        let header = Aad::from(make_tls13_aad(sealed.payload.len()));
        let opened = self.0.open_in_place(self.nonce(record), header, &mut sealed.payload);
        let len = opened.map_err(|_| Error::DecryptError)?.len();
        sealed.payload.truncate(len);
        sealed.into_tls13_unpadded_message()
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::sync::Arc;

    use rustls::crypto::{CryptoProvider, aws_lc_rs};
    use rustls::{ClientConfig, ClientConnection, Connection, RootCertStore, ServerConfig, ServerConnection};

    use super::*;

    fn pass(from: &mut Connection, to: &mut Connection, alter: impl Fn(&mut [u8])) -> Result<(), Error> {
        let mut bytes = Vec::new();
        while from.write_tls(&mut bytes).unwrap() > 0 {}
        alter(&mut bytes);
        let mut rest = &bytes[..];
        while !rest.is_empty() {
            to.read_tls(&mut rest).unwrap();
            to.process_new_packets()?;
        }
        Ok(())
    }

    #[test]
    fn each_library_reads_the_other_s_records_and_no_altered_one() {
        let suites = [SupportedCipherSuite::Tls13(&WITH_RING), TLS13_AES_128_GCM_SHA256];
        let [with_ring, usual] = suites.map(|suite| {
            Arc::new(CryptoProvider { cipher_suites: vec![suite], ..aws_lc_rs::default_provider() })
        });
        let (made, mut roots) =
            (rcgen::generate_simple_self_signed(["node".into()]).unwrap(), RootCertStore::empty());
        roots.add(made.cert.der().clone()).unwrap();
        let client =
            ClientConfig::builder_with_provider(with_ring).with_safe_default_protocol_versions().unwrap();
        let client = Arc::new(client.with_root_certificates(roots).with_no_client_auth());
        let server =
            ServerConfig::builder_with_provider(usual).with_safe_default_protocol_versions().unwrap();
        let key = made.signing_key.serialize_der().try_into().unwrap();
        let server =
            server.with_no_client_auth().with_single_cert(vec![made.cert.der().clone()], key).unwrap();
        let mut ring = Connection::from(ClientConnection::new(client, "node".try_into().unwrap()).unwrap());
        let mut other = Connection::from(ServerConnection::new(Arc::new(server)).unwrap());

        let (mut from, mut to) = (&mut ring, &mut other);
        for len in [0, 0, 0, 1, 2, 9000, 9001] {
            let (sent, mut read) = (Vec::from_iter((0..len).map(|at| at as u8)), vec![0; len]);
            from.writer().write_all(&sent).unwrap();
            pass(from, to, |_| {}).unwrap();
            to.reader().read_exact(&mut read).unwrap();
            assert_eq!(read, sent);
            (from, to) = (to, from);
        }
        other.writer().write_all(b"altered").unwrap();
        assert_eq!(pass(&mut other, &mut ring, |bytes| bytes[7] ^= 1), Err(Error::DecryptError));
    }
}
