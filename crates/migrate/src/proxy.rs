//! The old nodes' only way to each other: an HTTP CONNECT proxy.
//!
//! Their folders name the real cluster's machines, which a copy must never dial. The proxy takes each such address to the
//! copy that stands for it, and any other nowhere.

use std::collections::HashMap;
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::{Arc, OnceLock};

use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, copy_bidirectional};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::{Builder, Runtime};

pub type Routes = HashMap<String, SocketAddr>;

pub struct Proxy {
    pub address: SocketAddr,
    routes: Arc<OnceLock<Routes>>,
    runtime: Runtime,
}

impl Proxy {
    /// It takes nothing anywhere until it is [opened](Self::open).
    pub fn start() -> io::Result<Self> {
        let runtime = Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
        let listener = runtime.block_on(TcpListener::bind((Ipv4Addr::LOCALHOST, 0)))?;
        let proxy = Self { address: listener.local_addr()?, routes: Arc::default(), runtime };
        let routes = proxy.routes.clone();
        proxy.runtime.spawn(async move {
            while let Ok((near, _)) = listener.accept().await {
                tokio::spawn(carry(near, routes.clone()));
            }
        });
        Ok(proxy)
    }

    pub fn open(&self, routes: Routes) {
        self.routes.get_or_init(|| routes);
    }
}

async fn carry(near: TcpStream, routes: Arc<OnceLock<Routes>>) -> io::Result<()> {
    let (mut near, mut head) = (BufReader::new(near), String::new());
    while !head.ends_with("\r\n\r\n") && near.read_line(&mut head).await? > 0 {}
    let Some(address) = head.split(' ').nth(1).and_then(|target| routes.get()?.get(target)) else {
        return Ok(());
    };
    let mut far = TcpStream::connect(address).await?;
    near.get_ref().set_nodelay(true)?;
    far.set_nodelay(true)?;
    near.write_all(b"HTTP/1.1 200 OK\r\n\r\n").await?;
    copy_bidirectional(&mut near, &mut far).await.map(drop)
}
