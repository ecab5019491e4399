//! Tests against mock nodes that speak TLS and HTTP/2 on a simulated network, in virtual time.
//! They can be silent, slow or dishonest.

mod admission;
mod cluster_state;
mod combining;
mod creation;
mod dialing;
mod fixture;
mod invalid_answers;
mod key_status;
mod listing;
mod liveness;
mod mock;
mod outages;
mod signing;

pub(crate) use mock::{MockCluster, wait_until};
