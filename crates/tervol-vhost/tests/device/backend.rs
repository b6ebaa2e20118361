//! A served connection whose commands the test receives and completes itself.

use std::os::fd::{BorrowedFd, OwnedFd, RawFd};
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use tervol_nbd::{Command, CommandOutput, CommandResult, Export, ExportMemory, MemoryPool};
use tervol_vhost::{Connection, ConnectionError};
use tokio::runtime::{Handle, Runtime};
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinHandle;

pub const SIZE_BYTES: u64 = 1 << 30;
/// Only a device that hangs reaches it.
pub const TIMEOUT: Duration = Duration::from_secs(60);

struct ManualExport {
    runtime: Handle,
    memory: Arc<ExportMemory>,
    is_read_only: bool,
    commands: std::sync::mpsc::Sender<(usize, Command)>,
    results: mpsc::UnboundedReceiver<(usize, CommandResult)>,
}

impl Export for ManualExport {
    fn get_size_bytes(&self) -> u64 {
        SIZE_BYTES
    }

    fn get_runtime(&self) -> Handle {
        self.runtime.clone()
    }

    fn get_memory(&self) -> Arc<ExportMemory> {
        self.memory.clone()
    }

    fn is_read_only(&self) -> bool {
        self.is_read_only
    }

    fn submit_command(&mut self, tag: usize, command: Command) {
        let _ = self.commands.send((tag, command));
    }

    fn poll_completion(&mut self, context: &mut Context<'_>) -> Poll<(usize, CommandResult)> {
        std::task::ready!(self.results.poll_recv(context)).map_or(Poll::Pending, Poll::Ready)
    }
}

pub struct Backend {
    runtime: Runtime,
    pub memory: Arc<ExportMemory>,
    pub commands: std::sync::mpsc::Receiver<(usize, Command)>,
    pub results: mpsc::UnboundedSender<(usize, CommandResult)>,
    suspension: oneshot::Sender<()>,
    task: JoinHandle<Result<Connection<ManualExport>, ConnectionError>>,
}

impl Backend {
    /// Also returns the frontend's socket.
    pub fn start(is_read_only: bool) -> (Self, UnixStream) {
        let (socket, frontend_socket) = UnixStream::pair().unwrap();
        let create_connection = |export| Connection::new(socket.into(), export, "db".to_owned()).unwrap();
        (Self::serve_connection(is_read_only, create_connection), frontend_socket)
    }

    fn serve_connection(is_read_only: bool, create: impl FnOnce(ManualExport) -> Connection<ManualExport>) -> Self {
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let (command_sender, commands) = std::sync::mpsc::channel();
        let (results, result_receiver) = mpsc::unbounded_channel();
        let (suspension, suspension_receiver) = oneshot::channel();
        let memory = MemoryPool::new(64 << 20).get_export_memory(0);
        let mut connection = create(ManualExport {
            runtime: runtime.handle().clone(),
            memory: memory.clone(),
            is_read_only,
            commands: command_sender,
            results: result_receiver,
        });
        let task = runtime.spawn(async move {
            tokio::select! {
                error = connection.serve_requests() => Err(error),
                _ = suspension_receiver => Ok(connection),
            }
        });
        Self { runtime, memory, commands, results, suspension, task }
    }

    /// Continues the connection from its encoded state, as the next process would.
    pub fn reload_state(self) -> Self {
        fn duplicate_descriptor(descriptor: RawFd) -> std::io::Result<OwnedFd> {
            // SAFETY: the suspended connection keeps its descriptors open until the function returns.
            unsafe { BorrowedFd::borrow_raw(descriptor) }.try_clone_to_owned()
        }
        drop(self.suspension);
        let connection = self.runtime.block_on(self.task).unwrap().unwrap();
        let state = postcard::to_stdvec(&connection.save_state(&mut Vec::new())).unwrap();
        Self::serve_connection(false, |export| {
            Connection::restore_state(postcard::from_bytes(&state).unwrap(), export, duplicate_descriptor).unwrap()
        })
    }

    pub fn receive_command(&self) -> (usize, Command) {
        self.commands.recv_timeout(TIMEOUT).unwrap()
    }

    pub fn complete_command(&self, tag: usize) {
        self.results.send((tag, Ok(CommandOutput::Done))).unwrap();
    }

    pub fn wait_for_error(&mut self) -> ConnectionError {
        self.runtime.block_on(&mut self.task).unwrap().err().unwrap()
    }
}
