//! The driver's binary against a real cluster: through gRPC, on a real kernel, and under real kubelets.

mod controller;
mod fixture;
mod kubernetes;
mod node;
