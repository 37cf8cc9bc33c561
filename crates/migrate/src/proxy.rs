//! The old nodes' only way to each other: an HTTP CONNECT proxy.
//!
//! Their folders name the real cluster's machines, which a copy must never dial. The proxy takes each such address to the
//! copy that stands for it, and any other nowhere.

use std::collections::HashMap;
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;

use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, copy_bidirectional};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::{Builder, Runtime};

pub type Routes = HashMap<String, SocketAddr>;

pub struct Proxy {
    pub address: SocketAddr,
    _runtime: Runtime,
}

impl Proxy {
    pub fn start(routes: Routes) -> io::Result<Self> {
        let runtime = Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
        let listener = runtime.block_on(TcpListener::bind((Ipv4Addr::LOCALHOST, 0)))?;
        let (address, routes) = (listener.local_addr()?, Arc::new(routes));
        runtime.spawn(async move {
            while let Ok((near, _)) = listener.accept().await {
                tokio::spawn(carry(near, routes.clone()));
            }
        });
        Ok(Self { address, _runtime: runtime })
    }
}

async fn carry(near: TcpStream, routes: Arc<Routes>) -> io::Result<()> {
    let (mut near, mut head) = (BufReader::new(near), String::new());
    while !head.ends_with("\r\n\r\n") && near.read_line(&mut head).await? > 0 {}
    let Some(address) = head.split(' ').nth(1).and_then(|target| routes.get(target)) else { return Ok(()) };
    let mut far = TcpStream::connect(address).await?;
    near.get_ref().set_nodelay(true)?;
    far.set_nodelay(true)?;
    near.write_all(b"HTTP/1.1 200 OK\r\n\r\n").await?;
    copy_bidirectional(&mut near, &mut far).await.map(drop)
}
