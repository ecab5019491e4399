//! Copies plaintext to files, for the leak scan. Exists only with the feature `plaintext-tap`.
//!
//! If `KEYMEND_TAP_DIRECTORY` names a directory, the process appends to six files in it, named
//! `node-ID-PID.EXTENSION`. Each record is a 32-bit little-endian length and that many bytes.

use std::fs::File;
use std::io::{self, Write};
use std::path::Path;
use std::sync::OnceLock;

use axum::body::{Body, to_bytes};
use axum::response::Response;
use keymend_crypto::identity::PublicKey;
use keymend_protocol::message::Frame;
use keymend_protocol::{Completion, LinkId, NodeId};
use keymend_store::RecordKey;
use zeroize::Zeroizing;

use crate::NodeError;

static TAP: OnceLock<Tap> = OnceLock::new();

struct Tap {
    /// Extension `links`: the 64-bit little-endian ID of every link, and its peer's public key.
    links: File,
    /// Extension `frames`: the link ID and the bytes of every peer frame, sent or received.
    frames: File,
    /// Extension `http`: every response body.
    responses: File,
    /// Extension `shares`: the key ID and the encoded entry of every write to the share store.
    shares: File,
    /// Extension `voles`: each secret of every VOLE half that a job has computed.
    voles: File,
    /// Extension `seeds`: a part of the seeds of the setup of every received VOLE.
    seeds: File,
}

/// Starts recording, if the environment requests it.
pub(crate) fn open_tap(node_id: NodeId) -> Result<(), NodeError> {
    let Some(directory) = std::env::var_os("KEYMEND_TAP_DIRECTORY") else { return Ok(()) };
    let open_file = |extension: &str| {
        let name = format!("node-{node_id}-{}.{extension}", std::process::id());
        let path = Path::new(&directory).join(name);
        let result = File::options().create(true).append(true).open(&path);
        result.map_err(|cause| NodeError::from_file("KEYMEND_TAP_DIRECTORY", &path, cause))
    };
    let (links, frames) = (open_file("links")?, open_file("frames")?);
    let (responses, shares) = (open_file("http")?, open_file("shares")?);
    let (voles, seeds) = (open_file("voles")?, open_file("seeds")?);
    TAP.get_or_init(|| Tap { links, frames, responses, shares, voles, seeds });
    tracing::warn!(?directory, "the plaintext tap writes shares to disk; use it only in tests");
    Ok(())
}

pub(crate) fn record_link(link_id: LinkId, peer_key: &PublicKey) {
    append_record(|tap| &tap.links, &link_id.0.to_le_bytes(), &peer_key.0);
}

pub(crate) fn record_frame(link_id: LinkId, frame: &[u8]) {
    append_record(|tap| &tap.frames, &link_id.0.to_le_bytes(), frame);
}

pub(crate) fn record_sent_frame(link_id: LinkId, frame: &Frame) {
    let mut bytes = Zeroizing::new(Vec::new());
    frame.encode_into(&mut bytes);
    record_frame(link_id, &bytes);
}

pub(crate) fn record_stored_value(key: &RecordKey, value: &[u8]) {
    append_record(|tap| &tap.shares, key, value);
}

pub(crate) fn record_vole_secrets(completion: &Completion) {
    for secret in completion.expose_vole_secrets() {
        append_record(|tap| &tap.voles, &[], secret.expose_bytes());
    }
    for seed in completion.expose_setup_seeds() {
        append_record(|tap| &tap.seeds, &[], seed.expose_bytes());
    }
}

pub(crate) async fn record_response(response: Response) -> Response {
    let (parts, body) = response.into_parts();
    let body = to_bytes(body, usize::MAX).await.expect("response bodies are in memory");
    append_record(|tap| &tap.responses, &[], &body);
    Response::from_parts(parts, Body::from(body))
}

fn append_record(select_file: fn(&Tap) -> &File, prefix: &[u8], bytes: &[u8]) {
    if let Some(mut file) = TAP.get().map(select_file) {
        let length = (prefix.len() + bytes.len()) as u32;
        let record = Zeroizing::new([&length.to_le_bytes(), prefix, bytes].concat());
        let result: io::Result<()> = file.write_all(&record);
        result.expect("a scan of an incomplete tap would prove nothing");
    }
}
