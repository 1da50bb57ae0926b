//! Linkage tokens: the numbers by which all hospitals name one patient. See `docs/hospitals.md`.

use std::str::FromStr;

use aws_lc_rs::hmac;
use trefoil_wire::random_bytes;

use crate::files::may_mark_null;

const KEY_BYTES: usize = 32;

/// The secret that the hospitals share, and that no party or researcher has.
#[derive(Clone)]
pub struct TokenKey(hmac::Key);

/// Why a text is no [`TokenKey`].
#[derive(Debug, thiserror::Error)]
#[error("a token key is 64 hexadecimal digits; `trefoil token --new-key` makes one")]
pub struct BadTokenKey;

/// Why a text gets no token.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum NoIdentifier {
    /// All people without an identifier would be one person.
    #[error("is a mark for NULL, and no identifier; leave it blank, or name it with --null in an upload")]
    Null,
    /// As `1234.0` or `1.23457E+11`, it would link nobody, or the wrong people.
    #[error("has been through a float; export it as text")]
    Float,
}

impl FromStr for TokenKey {
    type Err = BadTokenKey;

    fn from_str(text: &str) -> Result<Self, BadTokenKey> {
        let mut bytes = [0; KEY_BYTES];
        hex::decode_to_slice(text.trim(), &mut bytes).map_err(|_| BadTokenKey)?;
        Ok(TokenKey(hmac::Key::new(hmac::HMAC_SHA256, &bytes)))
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
        let identifier = identifier.trim_ascii();
        if may_mark_null(identifier) {
            return Err(NoIdentifier::Null);
        }
        let has_exponent = identifier.contains(['e', 'E']) && identifier.contains(['.', '+']);
        if (has_exponent || identifier.ends_with(".0")) && identifier.parse::<f64>().is_ok() {
            return Err(NoIdentifier::Float);
        }
        let mac = hmac::sign(&self.0, identifier.as_bytes());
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
            assert_eq!(key.token(rounded), Err(NoIdentifier::Float));
        }
        assert!(key.token("12E45").is_ok() && key.token("756.1234.5678.0").is_ok());
    }
}
