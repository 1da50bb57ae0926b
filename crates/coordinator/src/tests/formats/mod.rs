//! Formats change only together with their versions. `crates/wire/README.md` says what to do when one of these fails.

mod client_samples;
mod old_data;
mod outlines;
mod protocol_version;

use trefoil_protocol::query::{Reading, Request};
use trefoil_store::{Digest, Position, encode};
use trefoil_wire::{PrivateKey, RECORD_VERSION};

/// The test vector of RFC 8410.
const KEY: &str = "-----BEGIN PRIVATE KEY-----
MC4CAQAwBQYDK2VwBCIEINTuctv5E1hK1bbY8fdp+K06/nwoy/HU++CXqI9EdVhC
-----END PRIVATE KEY-----";

/// Whether the files that these tests compare with are to be written, where they are missing.
fn is_recording() -> bool {
    std::env::var_os("TREFOIL_RECORD_FORMATS").is_some()
}

/// A file about some version. That of the present version can be written, once.
fn recorded(name: &str, is_present: bool, write: impl Fn() -> String) -> String {
    let file = protocol_version::root().join("crates/coordinator/formats").join(name);
    if is_present && is_recording() && !file.exists() {
        std::fs::write(&file, write()).unwrap();
    }
    std::fs::read_to_string(file).expect("this version is not recorded; see crates/wire/README.md")
}

fn hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}

#[test]
fn encodings_digests_and_signatures_keep_their_bytes() {
    let key = PrivateKey::try_from(KEY.to_owned()).unwrap();
    let request = Request { nonce: Digest([7; 32]), sql: "SELECT 1".into(), reading: Reading::Retained(300) };
    let position = Position { number: 300, digest: Digest::of("a purpose", &("a value", -1_i64, u64::MAX)) };
    let found = [
        hex(&encode(&request)),
        hex(&encode(&position)),
        request.sign(&key).to_string(),
        position.sign(&key).to_string(),
    ];
    let golden = [
        "07070707070707070707070707070707070707070707070707070707070707070853454c454354203101ac02",
        "ac027c5bfdbe9a5cdd7f5144bfe97d0808ee786ba2c0e545325e2fb6930ad0b911cd",
        "014bc33e599fd880538b0fadd013c045bfce87b1c7023acb3a4f792d84d367a9242a92ac20f929b1342e4fd7b4556e81f3cd7e172b5f9fde9ee96355926ee2bc02",
        "01604956ab8fa445043808d5bf1e6069ef25f8c0ad8223b923b5961aeb44a41412a4d6cbd451211be68fe16e0b6e66345059030abfa97f6d495a08b845ad5f8d0c",
    ];
    assert_eq!((RECORD_VERSION, found), (1, golden.map(str::to_owned)));
}
