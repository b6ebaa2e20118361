//! What an operator relies on: authentication, rotation, versioned formats and the package.

mod nbd_tls;
mod package;
mod refusals;
mod rotation;
mod stored_data;
mod support;
mod versions;
