//! TCP streams between the servers' hosts that do not involve Tervol.

use std::io::{self, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use serde::Serialize;
use socket2::SockRef;
use tervol_harness::process::map_in_parallel;

use crate::network::BULK_TYPE_OF_SERVICE;
use crate::testbed::Node;

/// Fits in one packet.
const CHUNK_BYTES: usize = 8 << 10;
const ROUND_TRIP_COUNT: usize = 101;

/// What one TCP stream with the kernel's defaults achieves between two idle servers.
#[derive(Clone, Copy, Serialize)]
pub struct TcpReference {
    pub median_round_trip_ms: f64,
    pub mb_per_second: f64,
}

/// Returns the sender and the receiver. Leaves the calling thread in the namespace of `source`.
fn connect_servers(source: &Node, target: &Node) -> Result<(TcpStream, TcpStream)> {
    target.link.enter_namespace()?;
    let listener = TcpListener::bind((target.link.ip, 0))?;
    source.link.enter_namespace()?;
    Ok((TcpStream::connect(listener.local_addr()?)?, listener.accept()?.0))
}

/// Runs on the servers' cores. The rate is that of `duration`, after as long a warmup for the slow start.
pub fn measure_plain_tcp(source: &Node, target: &Node, duration: Duration) -> Result<TcpReference> {
    target.cores.run_pinned(|| {
        let (mut sender, mut receiver) = connect_servers(source, target)?;
        let mut round_trips = Vec::new();
        for _ in 0..ROUND_TRIP_COUNT {
            let start_time = Instant::now();
            sender.write_all(&[0]).and_then(|()| receiver.read_exact(&mut [0]))?;
            receiver.write_all(&[0]).and_then(|()| sender.read_exact(&mut [0]))?;
            round_trips.push(start_time.elapsed());
        }
        round_trips.sort();
        let mut buffer = vec![0; 1 << 20];
        let chunk = buffer.clone();
        // The thread ends when `receiver` is closed.
        source.cores.run_pinned(|| Ok(thread::spawn(move || while sender.write_all(&chunk).is_ok() {})))?;
        let mut measure_rate = || {
            let (start_time, mut byte_count) = (Instant::now(), 0);
            while start_time.elapsed() < duration {
                byte_count += receiver.read(&mut buffer)?;
            }
            anyhow::Ok(byte_count as f64 / 1e6 / start_time.elapsed().as_secs_f64())
        };
        measure_rate()?;
        let median_round_trip_ms = round_trips[ROUND_TRIP_COUNT / 2].as_secs_f64() * 1e3;
        Ok(TcpReference { median_round_trip_ms, mb_per_second: measure_rate()? })
    })
}

/// Sends from each server to the next one, on the cores of their links.
pub fn send_bulk_traffic(servers: &[Node], bytes_per_second: f64, duration: Duration) -> Result<()> {
    let pairs = Vec::from_iter(servers.iter().zip(servers.iter().cycle().skip(1)));
    let run_stream = |(source, target): &(&Node, &Node)| {
        target.link.cores.pin_current_thread()?;
        let (sender, receiver) = connect_servers(source, target)?;
        let mut receiver = BufReader::with_capacity(1 << 20, receiver);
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
