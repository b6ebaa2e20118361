//! TCP streams between the servers' hosts that do not involve Tervol.

use std::io::{self, BufReader, Write};
use std::net::{TcpListener, TcpStream};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use socket2::SockRef;
use tervol_harness::process::map_in_parallel;

use crate::network::BULK_TYPE_OF_SERVICE;
use crate::testbed::Node;

/// Fits in one packet.
const CHUNK_BYTES: usize = 8 << 10;

/// Sends from each server to the next one, on the cores of their links.
pub fn send_bulk_traffic(servers: &[Node], bytes_per_second: f64, duration: Duration) -> Result<()> {
    let pairs = Vec::from_iter(servers.iter().zip(servers.iter().cycle().skip(1)));
    let run_stream = |(source, target): &(&Node, &Node)| {
        target.link.cores.pin_current_thread()?;
        target.link.enter_namespace()?;
        let listener = TcpListener::bind((target.link.ip, 0))?;
        source.link.enter_namespace()?;
        let sender = TcpStream::connect(listener.local_addr()?)?;
        let mut receiver = BufReader::with_capacity(1 << 20, listener.accept()?.0);
        let receiver_thread = thread::spawn(move || io::copy(&mut receiver, &mut io::sink()));
        source.link.cores.pin_current_thread()?;
        send_chunks(sender, bytes_per_second, duration)?;
        Ok(receiver_thread.join().expect("the receiver panicked")?)
    };
    map_in_parallel(&pairs, run_stream).map(drop)
}

fn send_chunks(mut stream: TcpStream, bytes_per_second: f64, duration: Duration) -> Result<()> {
    stream.set_nodelay(true)?;
    SockRef::from(&stream).set_tos_v4(BULK_TYPE_OF_SERVICE)?;
    SockRef::from(&stream).set_tcp_congestion(b"reno")?;
    let start_time = Instant::now();
    let mut send_time = start_time;
    while start_time.elapsed() < duration {
        stream.write_all(&[0; CHUNK_BYTES])?;
        send_time += Duration::from_secs_f64(CHUNK_BYTES as f64 / bytes_per_second);
        thread::sleep(send_time.saturating_duration_since(Instant::now()));
    }
    Ok(())
}
