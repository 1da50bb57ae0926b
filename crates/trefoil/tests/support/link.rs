//! One node's link to one address, which a test can slow down or cut while all other nodes reach that address.

use std::sync::Arc;
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::runtime::Runtime;
use tokio::sync::watch;

use super::site::Site;

#[derive(Clone, Copy, PartialEq)]
pub enum Quality {
    Sound,
    /// A fifth of a second each way.
    Slow,
    /// Connections are made, and nothing arrives.
    Silent,
}

/// Once it is dropped, no connection is made either.
pub struct Link {
    quality: Arc<watch::Sender<Quality>>,
    _runtime: Runtime,
}

impl Link {
    /// Changes the node's settings, and leaves it to the caller to start it.
    pub fn between(site: &Site, node: &str, address: &str) -> Self {
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let port = trefoil_node::dev::free_port().unwrap();
        let (listener, front) = trefoil_node::listen(([127, 0, 0, 1], port).into()).unwrap();
        let settings = site.read(node);
        assert!(settings.contains(address), "{node} does not know {address}");
        site.write(node, &settings.replace(address, &front.to_string()));

        let quality = Arc::new(watch::Sender::new(Quality::Sound));
        let (shared, address) = (quality.clone(), address.to_owned());
        runtime.spawn(async move {
            let listener = trefoil_node::asynchronous(listener).unwrap();
            loop {
                let Ok((mut near, _)) = listener.accept().await else { continue };
                let (quality, address) = (shared.clone(), address.clone());
                tokio::spawn(async move {
                    let mut far = TcpStream::connect(address).await?;
                    near.set_nodelay(true).and(far.set_nodelay(true))?;
                    let ((from_near, to_near), (from_far, to_far)) = (near.split(), far.split());
                    tokio::try_join!(carry(from_near, to_far, &quality), carry(from_far, to_near, &quality))
                });
            }
        });
        Self { quality, _runtime: runtime }
    }

    pub fn set(&self, quality: Quality) {
        self.quality.send_replace(quality);
    }
}

async fn carry(
    mut from: impl AsyncRead + Unpin,
    mut to: impl AsyncWrite + Unpin,
    quality: &watch::Sender<Quality>,
) -> std::io::Result<()> {
    let mut buffer = vec![0; 1 << 20];
    while let length @ 1.. = from.read(&mut buffer).await? {
        let now = *quality.subscribe().wait_for(|&it| it != Quality::Silent).await.unwrap();
        if now == Quality::Slow {
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
        to.write_all(&buffer[..length]).await?;
    }
    to.shutdown().await
}
