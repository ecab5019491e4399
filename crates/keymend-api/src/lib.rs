//! JSON types of the keymend HTTP API, and the files that a client needs.
//!
//! The node and the SDK share these types. Each converts to and from its counterpart in
//! [`keymend_types::api`]. `docs/reference/api.md` specifies the routes and the request signature.

mod cosignature;
mod decode;
mod dial;
mod environment;
mod file;
mod hint;
mod locked_file;
mod query;
mod request;
mod response;
mod state_page;
mod text;
mod transfer;

pub use cosignature::{COSIGNATURE_HEADER, PreparedBatch, format_cosignatures, parse_cosignatures};
pub use decode::{decode_free_form_json, decode_json, decode_query};
pub use dial::{LookupError, PendingLookup, Resolver, connect_first};
pub use environment::{Environment, Socket};
pub use file::{
    ClusterFile, FileError, KEY_FILE_HEADER, WriteMode, parse_key_file, read_key_file, write_file,
    write_file_with, write_key_file,
};
pub use hint::{HINT_HEADER, format_hint, parse_hint};
pub use query::{GetKeyQuery, InspectKeysQuery, ListKeysQuery, NamedKeyQuery, format_target};
pub use request::{
    BatchBody, CreateKeyBody, ItemBody, RefreshKeyBody, SignBody, validate_sign_arguments,
};
pub use response::{
    BatchResults, DescriptorBody, ErrorBody, ErrorResponse, InspectionPageBody, KeyBody,
    KeyPageBody, KeySummaryBody, Outcome, ResponseBody, SignatureBody, derive_public_key,
    describe_mismatch,
};
pub use state_page::{ClusterPage, ClusterQuery, STATE_PAGE_BYTES, UploadPage, UploadReceipt};
pub use text::{
    Hex, TweakName, describe_program, extract_pem_block, format_authorization,
    format_derivation_path, format_entity_tag, parse_authorization, parse_derivation_path,
    parse_hex, parse_tweak, quote_path, quote_value,
};
pub use transfer::{TransferBody, TransferOutputBody};

/// The largest request body that a node accepts.
pub const MAX_BODY_BYTES: usize = 16 << 20;

/// A node adds this header to every response until its first recovery and its ECDSA setups are complete.
pub const WARM_UP_HEADER: &str = "keymend-warming-up";

/// With the value `1`, a listing names the keys without a verdict instead of failing (S7).
pub const UNDETERMINED_HEADER: &str = "keymend-accept-undetermined";

/// In `Accept`, this asks for a listing's `KeyPage` in postcard, which has half the bytes of its JSON.
/// That encoding admits no further field, so any change of it needs another name (C3).
pub const BINARY_PAGE_TYPE: &str = "application/vnd.keymend.key-page.1";

/// The TLS server name for which a node always presents the certificate of its incarnation key.
pub const INCARNATION_SERVER_NAME: &str = "incarnation.keymend.invalid";
