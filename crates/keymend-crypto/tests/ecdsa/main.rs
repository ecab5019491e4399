//! Threshold ECDSA through its public interface. libsecp256k1 is the verifier.

#![cfg(test)]

mod attempt;
mod cheating;
mod setup;
mod signing;
mod support;
mod vole;
