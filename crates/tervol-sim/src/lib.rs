//! Tervol sim.
