//! A catalog in etcd, through gRPC. Its JSON gateway would hide the name in a client's certificate.

mod grpc;
mod listing;
pub mod messages;

use std::sync::atomic::{AtomicI64, AtomicUsize, Ordering};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use reqwest::Url;
use tokio::time::{Instant, sleep, timeout_at};
use trefoil_wire::stretched;

use self::grpc::{CallError, Grpc};
use self::messages::{
    AlarmRequest, Call, Compaction, DEACTIVATE, Defragment, NO_SPACE, Range, Status, Transaction,
};
use super::{Catalog, Cell};
use crate::StoreError;

/// Enough to outlast an election among the members.
const CALL_TIMEOUT: Duration = Duration::from_secs(6);
/// A member that has not answered after this long may be out of reach, so the next is asked as well. It is short
/// enough that a coordinator does not lose its term over one dead link.
const ASK_NEXT_AFTER: Duration = Duration::from_millis(300);
/// The pause after a member has failed.
const PAUSE: Duration = Duration::from_millis(50);
/// Enough to rewrite a database as large as etcd allows.
const DEFRAGMENT_TIMEOUT: Duration = Duration::from_secs(300);
/// It stops a member while it lasts, and is of no use if etcd is full of live values.
const DEFRAGMENT_PERIOD: Duration = Duration::from_secs(600);

pub(super) struct Etcd {
    grpc: Grpc,
    members: Vec<Member>,
    /// The member that answered last.
    favourite: AtomicUsize,
    /// The newest revision at the last call of [`Catalog::compact`].
    last_seen: AtomicI64,
}

struct Member {
    url: Url,
    defragmented: Mutex<Option<Instant>>,
}

impl Etcd {
    pub(super) fn open(urls: Vec<Url>) -> Result<Self, StoreError> {
        let members = urls.into_iter().map(|url| Member { url, defragmented: None.into() }).collect();
        Ok(Self { grpc: Grpc::new()?, members, favourite: 0.into(), last_seen: 0.into() })
    }

    async fn call<C: Call>(&self, call: &C) -> Result<C::Reply, StoreError> {
        Ok(self.call_unless_compacted(call).await?.ok_or(CallError::Compacted)?)
    }

    /// Asks the members in turn, without giving up on those that are slow, and takes the first answer. So a swap may
    /// arrive twice, or late. That is safe, since each write of a term expects the revision that it replaces.
    async fn call_unless_compacted<C: Call>(&self, call: &C) -> Result<Option<C::Reply>, StoreError> {
        let (first, count) = (self.favourite.load(Ordering::Relaxed), self.members.len());
        let ask = async |turn: usize| {
            let member = (first + turn) % count;
            (member, self.grpc.call(&self.members[member].url, call, stretched(CALL_TIMEOUT)).await)
        };
        let (mut asked, mut error) =
            (FuturesUnordered::new(), StoreError::catalog("no member answers in time"));
        let deadline = Instant::now() + stretched(CALL_TIMEOUT);
        for turn in (0..).take_while(|_| Instant::now() < deadline) {
            asked.push(ask(turn));
            // Each round is longer, so that an etcd that is merely busy is not made busier.
            let patience = ASK_NEXT_AFTER * (1 << (turn / count).min(3));
            match timeout_at(deadline.min(Instant::now() + patience), asked.next()).await {
                Ok(Some((member, Ok(answer)))) => {
                    if member != first {
                        self.favourite.store(member, Ordering::Relaxed);
                    }
                    return Ok(Some(answer));
                }
                Ok(Some((_, Err(CallError::Compacted)))) => return Ok(None),
                Ok(Some((_, Err(failure)))) => {
                    error = failure.into();
                    sleep(PAUSE * (1 << (turn / count).min(3))).await;
                }
                Ok(None) | Err(_) => {}
            }
        }
        Err(error)
    }

    /// Has all members drop the values that were replaced before `revision`, and returns once this one has.
    async fn compact_at(&self, member: &Member, revision: i64, timeout: Duration) -> Result<(), CallError> {
        match self.grpc.call(&member.url, &Compaction { revision, physical: true }, timeout).await {
            // It was asked for before. The member answers so only after its own compaction has ended.
            Err(CallError::Compacted) => Ok(()),
            ended => ended,
        }
    }

    /// An etcd that has reached its quota takes no writes until its files have been rewritten and its alarm lifted.
    /// A member that is away raises the alarm again when it comes back, and has its turn then.
    async fn recover_from_full(&self, revision: i64) -> Result<(), StoreError> {
        let is_due =
            |it: &&Member| it.defragmented.lock().is_none_or(|when| when.elapsed() > DEFRAGMENT_PERIOD);
        let mut has_freed_room = false;
        for member in Vec::from_iter(self.members.iter().filter(is_due)) {
            // Each member compacts at its own pace, and a defragmentation keeps what it has not yet dropped.
            let freed = match self.compact_at(member, revision, DEFRAGMENT_TIMEOUT).await {
                Ok(()) => self.grpc.call(&member.url, &Defragment {}, DEFRAGMENT_TIMEOUT).await,
                failed => failed,
            };
            tracing::warn!(
                member = member.url.host_str(),
                ?freed,
                "etcd is full of old values; freeing their room"
            );
            if freed.is_ok() {
                *member.defragmented.lock() = Some(Instant::now());
                has_freed_room = true;
            }
        }
        if has_freed_room && let Err(error) = self.lift_alarms().await {
            self.members.iter().for_each(|member| *member.defragmented.lock() = None);
            return Err(error);
        }
        Ok(())
    }

    async fn lift_alarms(&self) -> Result<(), StoreError> {
        for alarm in self.call(&AlarmRequest::default()).await?.alarms {
            if alarm.kind == NO_SPACE {
                self.call(&AlarmRequest { action: DEACTIVATE, member: alarm.member, kind: NO_SPACE }).await?;
            }
        }
        Ok(())
    }
}

#[async_trait::async_trait]
impl Catalog for Etcd {
    async fn list(&self, prefix: &str) -> Result<Vec<(String, Vec<u8>)>, StoreError> {
        let pairs = self.pairs_below(prefix).await?;
        Ok(pairs.into_iter().map(|it| (String::from_utf8_lossy(&it.key).into(), it.value)).collect())
    }

    async fn get(&self, key: &str) -> Result<Option<Vec<u8>>, StoreError> {
        let mut reply = self.call(&Range { key: key.into(), ..Range::default() }).await?;
        Ok(reply.pairs.pop().map(|pair| pair.value))
    }

    async fn swap(&self, expected: &[Cell<'_>], writes: &[Cell<'_>]) -> Result<bool, StoreError> {
        let compare = expected.iter().map(Into::into).collect();
        let success = writes.iter().map(Into::into).collect();
        Ok(self.call(&Transaction { compare, success }).await?.succeeded)
    }

    /// The election alone makes four revisions a second. Those since the last call stay, for listings that are under way.
    async fn compact(&self) -> Result<(), StoreError> {
        let status = self.call(&Status {}).await?;
        let is_full = status.errors.iter().any(|error| error.contains("NOSPACE"));
        let earlier = self.last_seen.swap(status.header.revision, Ordering::Relaxed);
        let revision = if is_full { status.header.revision } else { earlier };
        let member = &self.members[self.favourite.load(Ordering::Relaxed)];
        self.compact_at(member, revision, stretched(CALL_TIMEOUT)).await?;
        if is_full { self.recover_from_full(revision).await } else { Ok(()) }
    }
}
