//! What an operator sees of a real cluster: the command line, metrics, logs and the web page.

mod browser;
mod filters;
mod latency;
mod metrics;
mod page;
mod prometheus;
mod usage;
