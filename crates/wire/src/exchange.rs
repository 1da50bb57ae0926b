//! How revocations get about.
//!
//! Whoever controls the network can divert a connection to the holder of a stolen key, who will not mention that the
//! key is revoked. So a client asks all three coordinators before it trusts any with a share. One of the other two is
//! honest, and coordinators ask each other all the time. A worker asks its own party's.
//!
//! A coordinator also says which roots it believes, since a client's profile may still list one that was stolen.

use std::convert::Infallible;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, join_all, try_join_all};
use minicbor::{Decode, Encode};
use rustls::pki_types::CertificateDer;
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::reconnecting::REDIAL;
use crate::{
    Channel, Endpoint, PARTIES, Party, PublicKey, Revocation, Role, Service, WireError, stretched, tls,
};

/// How often a node, or a client with an open connection, asks again.
const PERIOD: Duration = Duration::from_secs(2);
/// A client makes no connection for shares unless it has heard from each party within this time.
const MAX_AGE: Duration = Duration::from_secs(60);
const CALL_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a report waits for a party that may be down.
const SHORT_TIMEOUT: Duration = Duration::from_millis(500);

/// The keys of each party's roots.
type Roots = [Vec<PublicKey>; PARTIES];

/// A coordinator's answer.
#[derive(Serialize, Deserialize, Encode, Decode)]
#[serde(remote = "Self")]
#[cbor(map)]
pub(crate) struct Report {
    #[n(0)]
    revocations: Vec<Revocation>,
    #[n(1)]
    roots: Roots,
}

crate::message!(to_client Report);

type Line = Mutex<Option<Channel>>;

/// What each party has last said.
#[derive(Default)]
pub(crate) struct LastHeard {
    /// A lock is held while its party is asked, so that many connections ask once.
    at: [Mutex<Option<Instant>>; PARTIES],
    /// They stay open while somebody keeps asking. Handshakes would be most of what a waiting query costs.
    lines: [parking_lot::Mutex<Weak<Line>>; PARTIES],
    roots: parking_lot::Mutex<[Option<Roots>; PARTIES]>,
}

impl Endpoint {
    /// Gives a report, and another whenever asked. Those who may have few connections get none that lasts.
    pub(crate) async fn serve_reports(&self, mut channel: Channel) {
        let may_stay = channel.peer.role.is_node() || matches!(channel.peer.role, Role::Researcher(_));
        while channel.sender.send(&self.report()).await.is_ok()
            && may_stay
            && channel.receiver.recv_within::<()>(CALL_TIMEOUT).await.is_ok()
        {}
    }

    fn line_to(&self, party: Party) -> Arc<Line> {
        let mut shared = self.last_heard.lines[party].lock();
        let line = shared.upgrade().unwrap_or_default();
        *shared = Arc::downgrade(&line);
        line
    }

    async fn ask_for_report(&self, party: Party) -> Result<Report, WireError> {
        let line = self.line_to(party);
        let mut line = line.lock().await;
        // It is put back only after an answer, so that a late one never passes for the next.
        if let Some(mut channel) = line.take() {
            channel.sender.post(&());
            if let Ok(report) = channel.receiver.recv_within(PERIOD).await {
                *line = Some(channel);
                return Ok(report);
            }
        }
        let mut channel = self.connect_coordinator(party, Service::Revocations).await?;
        channel.receiver.recv().await.inspect(|_| *line = Some(channel))
    }

    fn report(&self) -> Report {
        let roots = self.network().parties.each_ref().map(|party| party.root_keys().unwrap_or_default());
        Report { revocations: self.revocations().signed(), roots }
    }

    /// Checks that every party still believes the root under which `party` has shown `certificate` to a client.
    pub(crate) fn check_root(&self, party: Party, certificate: &CertificateDer) -> Result<(), WireError> {
        let (info, heard) = (&self.network().parties[party], self.last_heard.roots.lock().clone());
        let (mut believed, mut doubter) = (Vec::new(), None);
        for (root, key) in info.roots().into_iter().zip(info.root_keys()?) {
            let doubts =
                |roots: &Option<Roots>| roots.as_ref().is_some_and(|roots| !roots[party].contains(&key));
            match heard.iter().position(doubts) {
                Some(witness) => doubter = Some(witness),
                None => believed.push(root),
            }
        }
        // The thief of a root can make certificates that no test would trace to it. So a believed root must vouch.
        match doubter {
            Some(witness) if !tls::is_issued_by(&believed, std::slice::from_ref(certificate)) => {
                Err(WireError::Refused(format!(
                    "party {witness} no longer believes the root that this profile has for party {party}; \
                 make the profile again from the newest network file"
                )))
            }
            _ => Ok(()),
        }
    }

    /// Asks `party` unless it was heard within `max_age`. It is boxed because connecting calls it in turn.
    fn hear_from(&self, party: Party, max_age: Duration) -> BoxFuture<'_, Result<(), WireError>> {
        let hear = async move {
            let mut last_heard = self.last_heard.at[party].lock().await;
            if last_heard.is_none_or(|at| at.elapsed() >= max_age) {
                let Report { revocations, roots } = self.ask_for_report(party).await?;
                self.revocations().learn(revocations);
                self.last_heard.roots.lock()[party] = Some(roots);
                *last_heard = Some(Instant::now());
            }
            Ok(())
        };
        async move { timeout(stretched(CALL_TIMEOUT), hear).await? }.boxed()
    }

    /// What a client must do before it connects for `service`.
    pub(crate) async fn prepare_for(&self, service: Service) -> Result<(), WireError> {
        // An invitee may not ask, and nothing in an enrolment is secret.
        if self.serving.is_some() || matches!(service, Service::Revocations | Service::Enrol) {
            return Ok(());
        }
        if service.carries_shares() {
            let hear =
                async |party| self.hear_from(party, MAX_AGE).await.map_err(|error| error.of_witness(party));
            try_join_all((0..PARTIES).map(hear)).await?;
        } else {
            // Reports must be had with a party down, and go by what the others say.
            join_all(
                (0..PARTIES).map(|party| timeout(stretched(SHORT_TIMEOUT), self.hear_from(party, MAX_AGE))),
            )
            .await;
        }
        Ok(())
    }

    /// Waits up to `limit` to have heard from all three parties, and otherwise says which has not answered. Connecting
    /// needs that in any case, but does not wait, and its error would seem to be about another party.
    pub async fn await_revocations(&self, limit: Duration) -> Result<(), (Party, WireError)> {
        let deadline = Instant::now() + stretched(limit);
        let hear = async |party| {
            let mut last_error = WireError::Timeout;
            while let Ok(heard) = tokio::time::timeout_at(deadline, self.hear_from(party, MAX_AGE)).await {
                match heard {
                    Ok(()) => return Ok(()),
                    Err(error) if error.is_transient() && Instant::now() < deadline => last_error = error,
                    Err(error) => return Err((party, error)),
                }
                sleep(REDIAL).await;
            }
            Err((party, last_error))
        };
        try_join_all((0..PARTIES).map(hear)).await.map(drop)
    }

    /// Returns once `party` has been heard.
    pub async fn learn_revocations(&self, party: Party) {
        while let Err(error) = self.hear_from(party, PERIOD).await {
            tracing::debug!(party, %error, "cannot ask which keys are revoked");
            sleep(if error.is_transient() { REDIAL } else { PERIOD }).await;
        }
    }

    /// Asks each of `parties` again and again.
    pub async fn keep_learning_revocations(&self, parties: impl IntoIterator<Item = Party>) -> Infallible {
        let keep_asking = async |party| -> Infallible {
            let _line = self.line_to(party);
            loop {
                if let Err(error) = self.hear_from(party, PERIOD).await {
                    tracing::debug!(party, %error, "cannot ask which keys are revoked");
                }
                sleep(PERIOD).await;
            }
        };
        join_all(parties.into_iter().map(keep_asking)).await;
        std::future::pending().await
    }

    /// What goes on for as long as a connection that this endpoint has dialled is open. A node asks in any case.
    pub(crate) async fn keep_client_informed(&self) -> Infallible {
        if self.serving.is_some() {
            return std::future::pending().await;
        }
        sleep(PERIOD).await;
        self.keep_learning_revocations(0..PARTIES).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Role;
    use crate::testing::World;

    #[test]
    fn once_a_root_is_doubted_a_certificate_of_no_known_root_is_refused_too() {
        let world = World::new(vec![]);
        let client = Endpoint::client(&world.profile(Role::Hospital(1))).unwrap();
        let [own, untraceable] = [1, 0]
            .map(|party| tls::certificate(&world.credential(party, Role::Coordinator).certificate).unwrap());
        assert!(client.check_root(1, &own).is_ok());

        let mut roots = client.report().roots;
        roots[1].clear();
        client.last_heard.roots.lock()[2] = Some(roots);
        assert!(client.check_root(1, &own).is_err() && client.check_root(1, &untraceable).is_err());
    }

    #[tokio::test]
    async fn a_root_that_is_retired_ends_an_open_connection_for_shares() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let world = World::new(vec![listener.local_addr().unwrap().to_string()]);
        let server = world.node(0, Role::Coordinator);
        let echo = |_, channel| crate::rpc::serve(channel, async |(): ()| ());
        tokio::spawn(async move { server.listen(listener, echo).await });
        let client = Endpoint::client(&world.profile(Role::Hospital(1))).unwrap();
        // Only party 0 runs, so the others' word is put in their place.
        for heard in &client.last_heard.at {
            *heard.lock().await = Some(Instant::now());
        }
        let mut channel = client.connect_coordinator(0, Service::Storage).await.unwrap();
        channel.sender.post(&(0u64, ()));
        channel.receiver.recv::<(u64, ())>().await.unwrap();

        let mut roots = client.report().roots;
        roots[0].clear();
        client.last_heard.roots.lock()[2] = Some(roots);
        let ended = channel.receiver.recv_within::<()>(Duration::from_secs(60)).await;
        assert!(matches!(ended, Err(WireError::Revoked(_))));

        for heard in &client.last_heard.at {
            *heard.lock().await = Some(Instant::now());
        }
        assert!(matches!(client.connect_coordinator(0, Service::Storage).await, Err(WireError::Refused(_))));
    }
}
