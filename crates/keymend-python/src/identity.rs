//! The private key of a client or of a co-signer.

use std::path::PathBuf;

use keymend_client::SigningKey;
use pyo3::prelude::*;

use crate::arguments::extract_array;
use crate::error::convert_file_error;

/// The Ed25519 key with which a client or a co-signer signs requests.
///
/// `private_key` has the 32 bytes of an RFC 8032 private key.
#[pyclass(frozen, module = "keymend")]
pub(crate) struct ClientKey(pub(crate) SigningKey);

#[pymethods]
impl ClientKey {
    #[new]
    fn new(private_key: &Bound<PyAny>) -> PyResult<Self> {
        Ok(Self(SigningKey::from_seed(&extract_array("private_key", private_key)?)))
    }

    /// Read one line of 64 hex digits. Blank lines and `#` comments are ignored.
    #[staticmethod]
    fn from_file(path: PathBuf) -> PyResult<Self> {
        keymend_api::read_key_file(path).map(Self).map_err(convert_file_error)
    }

    /// The 32 bytes that the operators enroll.
    #[getter]
    fn get_public_key(&self) -> [u8; 32] {
        self.0.get_public_key().0
    }
}
