//! A ticket that two parties have lost. See journal/bugs/L3642.

use super::*;

fn ticket_after_two_restores() -> (Network, String) {
    let network = Network::loaded(&[]);
    let ticket = detach(&network, &["--detach", COUNT]);
    ask(&network, "fetch", &[&ticket]).succeeds();
    (0..2).for_each(|party| _ = back_up(&network, party));
    wipe(&network, &[0, 1]);
    (0..2).for_each(|party| _ = restore(&network, party).succeeds());
    reopen(&network, &[0, 1]);
    (network, ticket)
}

#[test]
fn a_ticket_that_two_parties_have_lost_has_failed_and_can_be_discarded() {
    let (network, ticket) = ticket_after_two_restores();
    let list = || run(&network, "researcher", "tickets", &[]).succeeds();
    let listed = list();
    assert!(listed.contains(&ticket) && listed.contains("failed"), "{listed}");
    ask(&network, "fetch", &[&ticket]).fails(2, &["two parties", "again"]);
    run(&network, "researcher", "discard", &[&ticket]).succeeds();
    assert!(!list().contains(&ticket));
}

#[test]
#[should_panic(expected = "two parties")]
fn known_issue_a_ticket_outlasts_the_restore_of_two_parties() {
    let (network, ticket) = ticket_after_two_restores();
    ask(&network, "fetch", &[&ticket]).succeeds();
}
