//! The module `keymend._native`. `sdk/python` has its type stubs, its callers and its tests.
//!
//! No Rust thread ever calls the interpreter, so none waits for its lock or outlives it.
//! `journal/python-binding.md` has the alternatives.

mod arguments;
mod batch;
mod call;
mod client;
mod cluster;
mod cosigning;
mod error;
mod identity;
mod keys;
mod runtime;
mod transaction;

#[pyo3::pymodule]
mod _native {
    #[pymodule_export]
    use crate::{
        call::{Call, Notifier},
        client::{Client, KeyScan},
        cluster::ClusterState,
        cosigning::PreparedBatch,
        identity::ClientKey,
        keys::{derive_public_key, encode_der, export_xpub},
    };
}
