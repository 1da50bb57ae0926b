//! A night's uploads, while a party is away.

use std::io::{BufRead, BufReader};
use std::process::{Child, Stdio};

use crate::support::{Ended, HEADER, Network};

/// Begins an upload, and returns once it has said that it waits.
fn waiting_upload(network: &Network, hospital: u32) -> Child {
    let file =
        network.write(&format!("{hospital}.csv"), &format!("{HEADER}{hospital},{hospital},2020-01-01,,1\n"));
    let mut upload = network.client("upload --batch night", &format!("hospital-{hospital}"));
    let mut upload = upload
        .env_remove("TREFOIL_PATIENCE_S")
        .arg(format!("visits={}", file.display()))
        .stderr(Stdio::piped())
        .spawn()
        .unwrap();
    let mut said = BufReader::new(upload.stderr.as_mut().unwrap()).lines().map(Result::unwrap);
    assert!(said.any(|line| line.starts_with("Waiting for up to 900 s, since party")), "it has not waited");
    upload
}

fn night_without(party: u64, role: Option<&str>) {
    let network = Network::with_schema(crate::support::SCHEMA, &["--hospitals", "4"]);
    network.kill(|node| node["party"] == party && role.is_none_or(|role| node["role"] == role));
    let uploads = [1, 2, 3].map(|hospital| waiting_upload(&network, hospital));
    // This one begins last, and gives up as an upload does without patience.
    let rows = format!("{HEADER}4,4,2020-01-01,,1\n");
    let impatient =
        role.is_none().then(|| Ended::of(&mut network.upload_command(4, "night", &[("visits", &rows)])));
    impatient.into_iter().for_each(|ended| ended.fails(3, &[]));

    Ended::of(&mut network.dev("up")).succeeds();
    for upload in uploads {
        let ended = upload.wait_with_output().unwrap();
        assert!(ended.status.success(), "{}", String::from_utf8_lossy(&ended.stderr));
    }
    for hospital in [1, 2, 3] {
        let listed =
            Ended::of(&mut network.client("batches --json", &format!("hospital-{hospital}"))).succeeds();
        let listed: serde_json::Value = serde_json::from_str(&listed).unwrap();
        assert_eq!(listed[0]["receipt"]["fate"]["added"]["number"], 1, "the night is split");
    }
}

#[test]
fn uploads_wait_for_a_party_that_is_away_and_share_one_merge() {
    night_without(2, None);
}

#[test]
fn uploads_wait_for_the_proposer_and_share_one_merge() {
    night_without(0, None);
}

#[test]
fn uploads_wait_for_a_party_s_workers_and_share_one_merge() {
    night_without(1, Some("worker"));
}
