//! Puts etcd behind the demo's network, and so behind the very delays that Trellis has.
//!
//! That network is a `CONNECT` proxy, which etcd will not use on loopback. So each member advertises a relay's
//! address in place of its own. The relay tells the dialler by etcd's `X-PeerURLs` header, and asks on its behalf.

use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::{Result, ensure};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, copy_bidirectional_with_sizes};
use tokio::net::{TcpListener, TcpStream};
use trellis_demo::REGIONS;

const BUFFER_BYTES: usize = 256 << 10;
const LONGEST_HEAD: usize = 16 << 10;

pub struct Routes {
    pub proxy: SocketAddr,
    /// In the order of the regions.
    pub advertised: Vec<SocketAddr>,
    pub listening: Vec<SocketAddr>,
}

pub async fn serve(listener: TcpListener, member: usize, routes: Arc<Routes>) {
    while let Ok((socket, _)) = listener.accept().await {
        tokio::spawn(relay(socket, member, routes.clone()));
    }
}

async fn relay(dialler: TcpStream, member: usize, routes: Arc<Routes>) -> Result<()> {
    let (mut dialler, mut proxy) = (buffered(dialler)?, buffered(TcpStream::connect(routes.proxy).await?)?);
    let request = read_head(&mut dialler).await?;
    let lowered = request.to_ascii_lowercase();
    let is_sender = |address: &SocketAddr| lowered.contains(&format!("x-peerurls: http://{address}\r\n"));
    // Probes of health and version name no sender, and go undelayed.
    let from = routes.advertised.iter().position(is_sender).unwrap_or(member);
    let connect = format!("CONNECT {} HTTP/1.1\r\nFrom: {}\r\n\r\n", routes.listening[member], REGIONS[from]);
    proxy.write_all(connect.as_bytes()).await?;
    ensure!(read_head(&mut proxy).await?.starts_with("HTTP/1.1 200"), "the member is down");
    proxy.write_all(request.as_bytes()).await?;
    copy_bidirectional_with_sizes(&mut dialler, &mut proxy, BUFFER_BYTES, BUFFER_BYTES).await?;
    Ok(())
}

fn buffered(socket: TcpStream) -> Result<BufReader<TcpStream>> {
    socket.set_nodelay(true)?;
    Ok(BufReader::new(socket))
}

async fn read_head(socket: &mut BufReader<TcpStream>) -> Result<String> {
    let mut head = String::new();
    while !head.ends_with("\r\n\r\n") {
        ensure!(socket.read_line(&mut head).await? > 0 && head.len() < LONGEST_HEAD, "this is not HTTP");
    }
    Ok(head)
}
