//! A proxy on every connection between nodes, which can drop, record and later deliver single messages.
//!
//! It terminates TLS with the temporary cluster's own credentials, so the nodes need no test hook.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::{Arc, Mutex, Weak};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tervol_protocol::{Lane, Message};
use tervol_transport::{Credentials, FrameDecoder, Identity};
use tokio::io::{AsyncReadExt, AsyncWriteExt, ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::runtime::{Builder, Handle};
use tokio::sync::{broadcast, oneshot};
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use crate::status::NodeStatus;
use crate::{LocalCluster, wait_until};

/// The port that nodes dial, and the port to which their listeners move.
pub(super) const PUBLIC_PORT: u16 = 7100;
pub(super) const PRIVATE_PORT: u16 = 7110;
/// The header ends with the length of the body.
const HELLO_HEADER_SIZE: usize = 12;
const HELLO_LANE_INDEX: usize = 8;
/// The other bits of that byte hold the shard key, and the next byte a gateway's shard.
const LANE_MASK: u16 = 7;
const MAX_RECORDED_COUNT: usize = 1 << 16;

/// (source, destination, lane and shards).
type Route = (String, String, u16);
type Writer = tokio::sync::Mutex<WriteHalf<TlsStream<TcpStream>>>;

#[derive(Clone, Debug)]
pub struct Envelope {
    pub source: String,
    pub destination: String,
    pub message: Message,
    lane: u16,
}

struct RuleState {
    predicate: Box<dyn FnMut(&Envelope) -> bool + Send>,
    is_dropping: bool,
    matches: Vec<Envelope>,
}

/// Records the messages that its predicate selects, until it is dropped.
#[must_use]
pub struct Rule(Arc<Mutex<RuleState>>);

impl Rule {
    pub fn list_matches(&self) -> Vec<Envelope> {
        self.0.lock().unwrap().matches.clone()
    }

    /// Ends the rule. No message is selected without being returned.
    pub fn take_matches(self) -> Vec<Envelope> {
        let mut state = self.0.lock().unwrap();
        state.predicate = Box::new(|_| false);
        std::mem::take(&mut state.matches)
    }

    pub fn wait_for_match(&self, timeout: Duration) -> Result<Envelope> {
        wait_until(timeout, || self.0.lock().unwrap().matches.first().cloned().context("no message matched the rule"))
    }
}

struct SharedState {
    nodes: BTreeMap<String, (NodeStatus, Credentials)>,
    rules: Mutex<Vec<Weak<Mutex<RuleState>>>>,
    /// The newest connection of each route.
    writers: Mutex<BTreeMap<Route, Weak<Writer>>>,
    /// Carries the name of a node whose connections must close.
    resets: broadcast::Sender<String>,
}

pub struct MessageProxy {
    shared: Arc<SharedState>,
    runtime: Handle,
    /// Dropping it ends the proxy's thread.
    _shutdown: oneshot::Sender<()>,
}

impl MessageProxy {
    /// Listens on `PUBLIC_PORT` of every server and controller.
    pub(super) fn start(cluster: &LocalCluster) -> Result<Self> {
        let directory = cluster.get_cluster_directory().join("credentials");
        let shared = Arc::new(SharedState {
            nodes: cluster.list_nodes()?.into_iter().map(|node| load_node(&directory, node)).collect::<Result<_>>()?,
            rules: Mutex::default(),
            writers: Mutex::default(),
            resets: broadcast::Sender::new(16),
        });
        let (shutdown_sender, shutdown) = oneshot::channel();
        let start_runtime = || -> Result<Handle> {
            cluster.get_network().enter_namespace()?;
            let runtime = Builder::new_current_thread().enable_all().build()?;
            for (node, _) in shared.nodes.values().filter(|(node, _)| node.role != "gateway") {
                let listener = runtime.block_on(TcpListener::bind((node.ip, PUBLIC_PORT)))?;
                runtime.spawn(shared.clone().accept_connections(listener, node.name.clone()));
            }
            let handle = runtime.handle().clone();
            // A thread inherits the network namespace of the thread that spawns it.
            thread::spawn(move || runtime.block_on(shutdown));
            Ok(handle)
        };
        let runtime = thread::scope(|scope| scope.spawn(start_runtime).join().expect("the proxy thread panicked"))?;
        Ok(Self { shared, runtime, _shutdown: shutdown_sender })
    }

    /// The selected messages are still forwarded. `predicate` runs for every message, in the proxy's thread.
    pub fn record_messages(&self, predicate: impl FnMut(&Envelope) -> bool + Send + 'static) -> Rule {
        self.add_rule(Box::new(predicate), false)
    }

    /// The selected messages are not forwarded. Passing them to `deliver_messages` later makes that a delay.
    pub fn drop_messages(&self, predicate: impl FnMut(&Envelope) -> bool + Send + 'static) -> Rule {
        self.add_rule(Box::new(predicate), true)
    }

    fn add_rule(&self, predicate: Box<dyn FnMut(&Envelope) -> bool + Send>, is_dropping: bool) -> Rule {
        let rule = Arc::new(Mutex::new(RuleState { predicate, is_dropping, matches: Vec::new() }));
        self.shared.rules.lock().unwrap().push(Arc::downgrade(&rule));
        Rule(rule)
    }

    /// Sends each message on the current connection of its source, destination and lane. No rule applies.
    pub fn deliver_messages(&self, envelopes: &[Envelope], timeout: Duration) -> Result<()> {
        for Envelope { source, destination, message, lane } in envelopes {
            let route = (source.clone(), destination.clone(), *lane);
            let frame = postcard::to_stdvec(message)?;
            wait_until(timeout, || {
                // Without a connection on that lane, the foreground lane carries the message.
                let writers = self.shared.writers.lock().unwrap();
                let find_writer = |route: &Route| writers.get(route).and_then(Weak::upgrade);
                let writer = find_writer(&route).or_else(|| {
                    find_writer(&(source.clone(), destination.clone(), lane & !LANE_MASK | Lane::Foreground as u16))
                });
                drop(writers);
                let writer = writer.with_context(|| format!("no connection has route={route:?}"))?;
                self.runtime.block_on(write_frame(&writer, &frame))
            })?;
        }
        Ok(())
    }

    /// Closes every connection from or to the node.
    pub fn reset_connections(&self, name: &str) {
        // Fails only if there is no connection.
        let _ = self.shared.resets.send(name.to_owned());
    }
}

fn load_node(directory: &Path, node: NodeStatus) -> Result<(String, (NodeStatus, Credentials))> {
    let credentials = Credentials::load(&directory.join(format!("{}.pem", node.name)))?;
    Ok((node.name.clone(), (node, credentials)))
}

async fn write_frame(writer: &Writer, frame: &[u8]) -> Result<()> {
    let mut writer = writer.lock().await;
    writer.write_all(&[&(frame.len() as u32).to_le_bytes(), frame].concat()).await?;
    Ok(writer.flush().await?)
}

impl SharedState {
    async fn accept_connections(self: Arc<Self>, listener: TcpListener, target: String) {
        while let Ok((socket, _)) = listener.accept().await {
            let shared = self.clone();
            let target = target.clone();
            // An error closes both sockets, which is how the nodes learn of it.
            tokio::spawn(async move { shared.relay_connection(socket, &target).await });
        }
    }

    async fn relay_connection(&self, socket: TcpStream, target: &str) -> Result<()> {
        let mut resets = self.resets.subscribe();
        let (target_node, target_credentials) = &self.nodes[target];
        // The dialer's IP is kept, so partitions and throttles apply as without the proxy.
        let outbound = TcpSocket::new_v4()?;
        outbound.bind(SocketAddr::new(socket.peer_addr()?.ip(), 0))?;
        let outbound = outbound.connect((target_node.ip, PRIVATE_PORT).into()).await?;
        socket.set_nodelay(true).and(outbound.set_nodelay(true))?;

        let mut inbound = TlsAcceptor::from(Arc::new(target_credentials.build_server_config())).accept(socket).await?;
        let dialer = Identity::from_peer(inbound.get_ref().1).context("the dialer has no identity")?.name;
        let role = target_credentials.get_identity().role;
        let connector = TlsConnector::from(Arc::new(self.nodes[&dialer].1.build_client_config(role)));
        let mut outbound = connector.connect(role.get_dns_name().try_into()?, outbound).await?;

        let hello = read_hello(&mut inbound).await?;
        outbound.write_all(&hello).await?;
        let lane = u16::from_le_bytes([hello[HELLO_LANE_INDEX], hello[HELLO_LANE_INDEX + 1]]);
        // A controller answers only once it leads; the dialer may give up before.
        let hello = tokio::select! {
            result = read_hello(&mut outbound) => result?,
            _ = inbound.read_u8() => return Ok(()),
        };
        inbound.write_all(&hello).await?;

        let (inbound_reader, inbound_writer) = tokio::io::split(TlsStream::from(inbound));
        let (outbound_reader, outbound_writer) = tokio::io::split(TlsStream::from(outbound));
        let wait_for_reset = async { while resets.recv().await.is_ok_and(|name| name != dialer && name != target) {} };
        tokio::select! {
            result = self.relay_frames(inbound_reader, outbound_writer, (dialer.clone(), target.into(), lane)) => result,
            result = self.relay_frames(outbound_reader, inbound_writer, (target.into(), dialer.clone(), lane)) => result,
            () = wait_for_reset => Ok(()),
        }
    }

    async fn relay_frames(
        &self,
        mut reader: ReadHalf<TlsStream<TcpStream>>,
        writer: WriteHalf<TlsStream<TcpStream>>,
        route: Route,
    ) -> Result<()> {
        let writer = Arc::new(Writer::new(writer));
        self.writers.lock().unwrap().insert(route.clone(), Arc::downgrade(&writer));
        let mut decoder = FrameDecoder::new(tervol_protocol::ClusterVersion::LATEST);
        let mut messages = Vec::new();
        let mut buffer = vec![0; 64 << 10];
        loop {
            let read_bytes = reader.read(&mut buffer).await?;
            ensure!(read_bytes > 0, "the connection of route={route:?} has ended");
            decoder.decode(&buffer[..read_bytes], &mut messages)?;
            for message in messages.drain(..) {
                let frame = postcard::to_stdvec(&message)?;
                let is_dropped = self.apply_rules(&route, message);
                if !is_dropped {
                    write_frame(&writer, &frame).await?;
                }
            }
        }
    }

    /// Returns whether a rule drops the message.
    fn apply_rules(&self, (source, destination, lane): &Route, message: Message) -> bool {
        let envelope = Envelope { source: source.clone(), destination: destination.clone(), message, lane: *lane };
        let mut is_dropped = false;
        self.rules.lock().unwrap().retain(|rule| {
            let Some(rule) = rule.upgrade() else { return false };
            let mut rule = rule.lock().unwrap();
            if (rule.predicate)(&envelope) {
                is_dropped |= rule.is_dropping;
                if rule.matches.len() < MAX_RECORDED_COUNT {
                    rule.matches.push(envelope.clone());
                }
            }
            true
        });
        is_dropped
    }
}

async fn read_hello(stream: &mut (impl tokio::io::AsyncRead + Unpin)) -> std::io::Result<Vec<u8>> {
    let mut header = [0; HELLO_HEADER_SIZE];
    stream.read_exact(&mut header).await?;
    let [.., high_byte, low_byte] = header;
    let mut body = vec![0; u16::from_be_bytes([high_byte, low_byte]).into()];
    stream.read_exact(&mut body).await?;
    Ok([header.as_slice(), &body].concat())
}
