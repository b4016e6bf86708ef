//! What an attacker connects through: it comes from another address, and may stall.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use tokio::{
    io::{self, AsyncReadExt},
    net::{TcpListener, TcpSocket, TcpStream},
};

/// A loopback address that no honest member uses.
pub const ELSEWHERE: IpAddr = IpAddr::V4(Ipv4Addr::new(127, 0, 0, 2));

/// Returns an address that leads to `target`. Each connection stalls after sending `bytes_max`.
pub async fn relay(from: IpAddr, target: SocketAddr, bytes_max: u64) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(async move {
        while let Ok((near, _)) = listener.accept().await {
            tokio::spawn(carry(near, from, target, bytes_max));
        }
    });
    address
}

async fn carry(
    mut near: TcpStream,
    from: IpAddr,
    to: SocketAddr,
    bytes_max: u64,
) -> io::Result<()> {
    let socket = TcpSocket::new_v4()?;
    socket.bind((from, 0).into())?;
    let mut far = socket.connect(to).await?;
    let ((mut from_near, mut to_near), (mut from_far, mut to_far)) = (near.split(), far.split());
    let up = async {
        io::copy(&mut (&mut from_near).take(bytes_max), &mut to_far).await?;
        io::copy(&mut from_near, &mut io::sink()).await
    };
    tokio::select! {
        ended = up => ended.map(drop),
        ended = io::copy(&mut from_far, &mut to_near) => ended.map(drop),
    }
}
