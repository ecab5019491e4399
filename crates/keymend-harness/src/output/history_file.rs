//! `history.jsonl`: one line per item.

use std::fs::File;
use std::io::{self, Write};
use std::path::Path;

use keymend_crypto::Scheme;
use keymend_protocol::KeyId;
use rayon::prelude::*;
use serde::Serialize;

use crate::algebra::encode_public_key;
use crate::derivation::DerivationPath;
use crate::history::{History, Item, Outcome, Request};
use crate::scenario::Operation;

/// The requests that are encoded in parallel between two writes.
const CHUNK_SIZE: usize = 4096;

#[derive(Serialize)]
struct Line<'a> {
    operation: Operation,
    scheme: Scheme,
    key_id: Option<KeyId>,
    public_key: Option<String>,
    message: Option<String>,
    signature: Option<String>,
    /// The version number that `create_key`, `refresh_key` or `get_key` returned.
    #[serde(skip_serializing_if = "Option::is_none")]
    version: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    derivation_path: Option<DerivationPath>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    best_effort: bool,
    error: Option<&'a str>,
    scheduled_ms: f64,
    finished_ms: f64,
}

pub fn write_history(path: &Path, history: &History) -> io::Result<()> {
    let mut file = File::create(path)?;
    for chunk in history.requests.chunks(CHUNK_SIZE) {
        let lines = chunk.par_iter().flat_map_iter(|request| {
            request.items.iter().map(move |item| encode_line(history, request, item))
        });
        file.write_all(lines.collect::<String>().as_bytes())?;
    }
    Ok(())
}

fn encode_line(history: &History, request: &Request, item: &Item) -> String {
    let key = item.key.map(|index| &history.keys[index]);
    let (signature, version) = match &item.outcome {
        Outcome::Signature(signature) => (Some(const_hex::encode(signature)), None),
        Outcome::Key(returned) => (None, Some(returned.version.number)),
        Outcome::Error(_) | Outcome::Hung => (None, None),
    };
    let line = Line {
        operation: request.operation,
        scheme: item.scheme,
        key_id: key.map(|key| key.id),
        public_key: key.and_then(|key| {
            Some(const_hex::encode(encode_public_key(key.scheme, &item.derive_public_key(key)?)))
        }),
        message: (request.operation == Operation::Sign)
            .then(|| const_hex::encode(item.message.generate_bytes())),
        signature,
        version,
        derivation_path: item.path,
        best_effort: request.is_best_effort,
        error: item.outcome.get_error(),
        scheduled_ms: request.interval.start_ms,
        finished_ms: request.interval.end_ms,
    };
    serde_json::to_string(&line).expect("a line has only string keys") + "\n"
}
