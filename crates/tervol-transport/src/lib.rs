//! Tervol transport.
