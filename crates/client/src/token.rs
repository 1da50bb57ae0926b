//! Linkage tokens: the numbers by which all hospitals name one patient. `crates/client/README.md` has their format.

use std::collections::BTreeSet;
use std::num::NonZero;
use std::str::FromStr;
use std::sync::{Arc, OnceLock};

use aws_lc_rs::{hmac, pbkdf2};
use trefoil_schema::TokenCheck;
use trefoil_wire::random_bytes;

use crate::files::{Doubt, may_mark_null};

const KEY_BYTES: usize = 32;
/// Each guess at a key costs so many HMACs, if it is tested against the check value.
const CHECK_ROUNDS: NonZero<u32> = NonZero::new(600_000).unwrap();

/// The secret that the hospitals share, and that no party or researcher has.
#[derive(Clone)]
pub struct TokenKey {
    mac: hmac::Key,
    /// Whether its bytes show that they were not drawn at random.
    is_weak: bool,
    /// It is slow to compute, on purpose.
    check: Arc<OnceLock<TokenCheck>>,
}

/// Why a text is no [`TokenKey`].
#[derive(Debug, thiserror::Error)]
#[error("a token key is 64 hexadecimal digits; `trefoil token --new-key` makes one")]
pub struct BadTokenKey;

/// Why a key has no check value.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "this token key is a text or a pattern, and could be guessed; `trefoil token --new-key` makes a random one"
)]
pub struct WeakTokenKey;

/// Why a text gets no token.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum NoIdentifier {
    /// All people without an identifier would be one person.
    #[error("is a mark for NULL, and no identifier; leave it blank, or name it with --null in an upload")]
    Null,
    /// It would link nobody, or the wrong people.
    #[error("{}", .0.with_advice())]
    InDoubt(Doubt),
}

impl FromStr for TokenKey {
    type Err = BadTokenKey;

    fn from_str(text: &str) -> Result<Self, BadTokenKey> {
        let mut bytes = [0; KEY_BYTES];
        hex::decode_to_slice(text.trim(), &mut bytes).map_err(|_| BadTokenKey)?;
        // Random bytes are a text, or step in so few ways, less than once in 2^45 keys.
        let steps = BTreeSet::from_iter(bytes.windows(2).map(|pair| pair[1].wrapping_sub(pair[0])));
        let is_weak = steps.len() < KEY_BYTES / 2 || bytes.iter().all(|byte| matches!(byte, 0 | b' '..=b'~'));
        Ok(TokenKey { mac: hmac::Key::new(hmac::HMAC_SHA256, &bytes), is_weak, check: Arc::default() })
    }
}

impl TokenKey {
    /// The text of a fresh key.
    pub fn generate() -> String {
        hex::encode(random_bytes::<KEY_BYTES>())
    }

    /// The first 8 bytes of the identifier's HMAC-SHA-256, read as a big-endian number in two's complement. White space
    /// around the identifier does not count. A blank one has no token, or all people without one would be one person.
    pub fn token(&self, identifier: &str) -> Result<Option<i64>, NoIdentifier> {
        match Doubt::of(identifier.trim_ascii()) {
            Some(doubt) => Err(NoIdentifier::InDoubt(doubt)),
            None => self.token_as_spelled(identifier),
        }
    }

    /// Tells this key from others. No identifier gives it, since its input is not UTF-8.
    pub(crate) fn fingerprint(&self) -> Vec<u8> {
        hmac::sign(&self.mac, b"\xfffingerprint").as_ref().to_vec()
    }

    /// The value that the operators sign. A key that may be guessed has none, since that would confirm a guess.
    pub fn check_value(&self) -> Result<TokenCheck, WeakTokenKey> {
        if self.is_weak {
            return Err(WeakTokenKey);
        }
        Ok(*self.check.get_or_init(|| {
            let (salt, mut value) = (b"trefoil token key check value", [0; 8]);
            pbkdf2::derive(pbkdf2::PBKDF2_HMAC_SHA256, CHECK_ROUNDS, salt, &self.fingerprint(), &mut value);
            TokenCheck(u64::from_be_bytes(value))
        }))
    }

    /// As [`token`](Self::token), for an identifier whose odd spelling is meant.
    pub fn token_as_spelled(&self, identifier: &str) -> Result<Option<i64>, NoIdentifier> {
        let identifier = identifier.trim_ascii();
        if may_mark_null(identifier) {
            return Err(NoIdentifier::Null);
        }
        let mac = hmac::sign(&self.mac, identifier.as_bytes());
        let first = *mac.as_ref().first_chunk().expect("the MAC has 32 bytes");
        Ok((!identifier.is_empty()).then_some(i64::from_be_bytes(first)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The guide's, which were made with Python's `hmac`.
    #[test]
    fn the_test_vectors_hold() {
        let key: TokenKey =
            "000102030405060708090a0b0c0d0e0f101112131415161718191a1b1c1d1e1f".parse().unwrap();
        for (identifier, token) in [
            ("123456789", -6702682057413615183),
            ("0123456789", -3663560851091686065),
            ("MÜLLER|ANNA|1980-02-29|F", -6287917703532492868),
        ] {
            assert_eq!(key.token(identifier), Ok(Some(token)));
            assert_eq!(key.token(&format!(" {identifier}\r")), Ok(Some(token)));
        }
        assert_eq!(key.token(" "), Ok(None));
        assert_eq!(key.token("NULL "), Err(NoIdentifier::Null));
        for rounded in ["123456789.0", "1.23457E+11", "1e+05"] {
            assert_eq!(key.token(rounded), Err(NoIdentifier::InDoubt(Doubt::Number)));
        }
        for plain in ["12E45", "756.1234.5678.0", "O'NEIL \"JO\"", "943 476 5919"] {
            assert!(key.token(plain).is_ok(), "{plain}");
        }
    }

    /// The value was made with Python's `hashlib`. It must never change, since networks have signed such values.
    #[test]
    fn only_a_key_that_looks_random_has_a_check_value() {
        let check_value = |key: &str| key.parse::<TokenKey>().unwrap().check_value().map(|it| it.to_string());
        assert_eq!(
            check_value("aee544a48b3bbd5b4bb0ef5ecc4ae1282d93d35498c05b64409d1a243319e2db").as_deref(),
            Ok("65cdddd4c31ed188")
        );
        let phrase = hex::encode("correct horse battery staple 123");
        for weak in ["0".repeat(64), "deadbeef".repeat(8), hex::encode(Vec::from_iter(0..32)), phrase] {
            assert_eq!(check_value(&weak), Err(WeakTokenKey), "{weak}");
        }
    }

    #[test]
    fn no_other_spelling_of_an_identifier_gets_a_token_unasked() {
        let key: TokenKey = TokenKey::generate().parse().unwrap();
        let unseen = "\u{a0}\u{202f}\u{3000}\u{200b}\u{200e}\u{feff}\u{ad}\u{85}\0\x0b\x1a".chars();
        let unseen =
            unseen.flat_map(|it| [format!("{it}"), format!("{it}12"), format!("1{it}2"), format!("12{it}")]);
        let others = [
            "12.00",
            "12,0",
            "12.",
            "1,234",
            "1.234.567,00",
            "1,2E+11",
            "1\r2",
            "=\"07\"",
            "'07",
            "U\u{308}",
            "１",
            "1–2",
            "O’NEIL",
            "OʼNEIL",
            "A“B”",
            "1 234 567",
            "2'345'678.00",
            "3’456’789",
            "45,67,890",
            "#REF!",
        ];
        for odd in unseen.chain(others.map(String::from)) {
            assert!(matches!(key.token(&odd), Err(NoIdentifier::InDoubt(_))), "{odd:?}");
            assert!(matches!(key.token_as_spelled(&odd), Ok(Some(_))), "{odd:?}");
        }
        for plain in ["943 476 5919", "123-45-6789", "O'NEIL|É", "123.456.789-00", "A1.0"] {
            assert_eq!(key.token(plain), key.token_as_spelled(plain));
        }
    }
}
