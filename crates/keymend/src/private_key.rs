//! The key of an operator or a co-signer: a plain file, an encrypted file, or a signing command.

use std::io::{ErrorKind, Seek, Write};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::{env, fs};

use anyhow::{Context, Result, anyhow, ensure};
use ed25519::pkcs8::KeypairBytes;
use keymend_admin::OperatorKey;
use keymend_api::{
    KEY_FILE_HEADER, WriteMode, describe_program, extract_pem_block, parse_key_file, quote_path,
    write_file,
};
use keymend_crypto::identity::{PublicKey, Signature, SigningKey};
use keymend_protocol::encoding::{hex_array, parse_hex_array};
use pkcs8::pkcs5::{pbes2, scrypt};
use pkcs8::{
    DecodePrivateKey, Document, EncodePrivateKey, EncryptedPrivateKeyInfoRef, LineEnding,
    PrivateKeyInfoRef,
};
use serde::Deserialize;
use zeroize::Zeroizing;

use crate::failure::Failure;

/// Names a file whose first line replaces the passphrase prompt.
const PASSPHRASE_VARIABLE: &str = "KEYMEND_PASSPHRASE_FILE";
/// Such a passphrase would have two values: one in a file, and one at the prompt.
const CONTROL_CHARACTER_PROBLEM: &str =
    "has a tab or another control character, which the prompt ignores";
const ENCRYPTED_LABEL: &str = "ENCRYPTED PRIVATE KEY";
/// `log2(N)`, `r` and `p`. OpenSSL refuses a key that needs 32 MiB, so `p` supplies the cost.
const SCRYPT_COST: (u8, u32, u32) = (14, 8, 16);

/// Signs with an Ed25519 key.
pub enum PrivateKey {
    /// The key is in this process.
    Local(SigningKey),
    /// Another program has the key.
    External(SigningCommand),
}

/// The content of a JSON key file.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SigningCommand {
    #[serde(with = "hex_array")]
    public_key: PublicKey,
    /// The program and its arguments.
    command: Vec<String>,
    /// The directory of the key file.
    #[serde(skip)]
    working_directory: PathBuf,
}

impl PrivateKey {
    /// Reads the key file of `--operator-key`.
    pub fn load_operator_key(path: impl AsRef<Path>) -> Result<Self> {
        Self::load_file(path.as_ref()).context("--operator-key")
    }

    /// Reads a key file of any format, and asks for the passphrase of an encrypted one.
    pub fn load_file(path: &Path) -> Result<Self> {
        let text = fs::read_to_string(path).map(Zeroizing::new);
        let text = text.with_context(|| format!("cannot read {}", quote_path(path)))?;
        let text = text.trim_start_matches('\u{feff}').trim();
        if text.starts_with('{') {
            return SigningCommand::parse_file(path, text).map(Self::External);
        }
        Ok(Self::Local(match extract_pem_block(text, ENCRYPTED_LABEL) {
            Some(block) => decrypt_pem(path, &block)?,
            None => parse_key_file(path, text)?,
        }))
    }

    /// Returns a valid signature of `message`.
    pub fn sign_message(&self, message: &[u8]) -> Result<Signature> {
        match self {
            Self::Local(key) => Ok(key.sign_message(message)),
            Self::External(signer) => (signer.request_signature(message)).with_context(|| {
                format!("the signing command {:?} failed", describe_program(&signer.command))
            }),
        }
    }
}

impl OperatorKey for PrivateKey {
    fn get_public_key(&self) -> PublicKey {
        match self {
            Self::Local(key) => key.get_public_key(),
            Self::External(command) => command.public_key,
        }
    }

    fn create_signature(&self, message: &[u8]) -> keymend_admin::Result<Signature> {
        self.sign_message(message).map_err(|error| keymend_admin::Error::Signing(error.into()))
    }
}

impl SigningCommand {
    fn parse_file(path: &Path, text: &str) -> Result<Self> {
        // The parser's message can quote the command, which can contain a PIN.
        let signer: Self = serde_json::from_str(text).map_err(|error| {
            anyhow!(
                "{path:?} does not describe a signing command: error in line {}, column {}; expected \
                 JSON with only public_key, 64 hex digits, and command, an array of strings",
                error.line(),
                error.column()
            )
        })?;
        ensure!(!signer.command.is_empty(), "the command in {path:?} is empty");
        Ok(Self { working_directory: std::path::absolute(path)?.with_file_name(""), ..signer })
    }

    fn request_signature(&self, message: &[u8]) -> Result<Signature> {
        // `openssl pkeyutl` needs the length of its input, which a pipe does not have.
        let mut input = tempfile::tempfile()?;
        input.write_all(message)?;
        input.rewind()?;
        let output = Command::new(&self.command[0])
            .args(&self.command[1..])
            .current_dir(&self.working_directory)
            .stdin(input)
            .stderr(Stdio::inherit())
            .output()?;
        ensure!(output.status.success(), "{}", output.status);
        let bytes = <[u8; 64]>::try_from(output.stdout.as_slice())
            .or_else(|_| parse_hex_array(&String::from_utf8_lossy(&output.stdout)));
        // The error omits the output, which may be a secret.
        let signature = Signature(bytes.map_err(|_| {
            anyhow!("it printed {} bytes; expected 64, or 128 hex digits", output.stdout.len())
        })?);
        ensure!(
            self.public_key.verify_signature(message, &signature).is_ok(),
            "its output is not an Ed25519 signature of its input under public_key {}",
            const_hex::encode(self.public_key.0)
        );
        Ok(signature)
    }
}

fn decrypt_pem(path: &Path, block: &str) -> Result<SigningKey> {
    let describe_cipher = || {
        anyhow!(
            "{path:?} is damaged or has an unsupported encryption; convert it with `openssl pkey -aes256`"
        )
    };
    let (_, document) = Document::from_pem(block).map_err(|_| describe_cipher())?;
    let encrypted =
        EncryptedPrivateKeyInfoRef::try_from(document.as_bytes()).map_err(|_| describe_cipher())?;
    let passphrase = read_passphrase(&format!("Passphrase of {path:?}: "))?;
    let decrypted = encrypted.decrypt(&passphrase).map_err(|error| match error {
        pkcs8::Error::EncryptedPrivateKey(pkcs8::pkcs5::Error::UnsupportedAlgorithm { .. }) => {
            describe_cipher()
        }
        _ if passphrase.contains(char::is_control) => {
            anyhow!("the passphrase is wrong; it {CONTROL_CHARACTER_PROBLEM}")
        }
        _ => anyhow!("the passphrase is wrong, or {path:?} is damaged"),
    })?;
    let pair = KeypairBytes::from_pkcs8_der(decrypted.as_bytes())
        .map_err(|_| anyhow!("{path:?} is not an Ed25519 private key"))?;
    Ok(SigningKey::from_seed(&pair.secret_key))
}

/// Asks for a passphrase, and writes `key` to a new file as encrypted PKCS #8 (RFC 5958, RFC 7914).
pub fn write_encrypted_key(path: &Path, key: &SigningKey) -> Result<()> {
    ensure!(!path.exists(), "{path:?} already exists");
    let passphrase = read_passphrase(&format!("New passphrase of {path:?}: "))?;
    ensure!(!passphrase.is_empty(), "the passphrase is empty");
    ensure!(!passphrase.contains(char::is_control), "the passphrase {CONTROL_CHARACTER_PROBLEM}");
    if env::var_os(PASSPHRASE_VARIABLE).is_none() {
        ensure!(read_passphrase("Repeat it: ")? == passphrase, "the passphrases differ");
    }
    let cost = scrypt::Params::new(SCRYPT_COST.0, SCRYPT_COST.1, SCRYPT_COST.2)?;
    let (salt, initialization_vector): ([u8; 16], _) = rand::random();
    let scheme = pbes2::Parameters::generate_scrypt_aes256cbc(cost, &salt, initialization_vector)?;
    let document =
        KeypairBytes { secret_key: *key.expose_seed(), public_key: None }.to_pkcs8_der()?;
    let pem = PrivateKeyInfoRef::try_from(document.as_bytes())?
        .encrypt_with_params(scheme, passphrase)?
        .to_pem(ENCRYPTED_LABEL, LineEnding::LF)?;
    let public_key = const_hex::encode(key.get_public_key().0);
    let comment = format!("{KEY_FILE_HEADER}, encrypted; its public key is {public_key}\n");
    Ok(write_file(path, &[comment.as_bytes(), pem.as_bytes()], WriteMode::CreatePrivate)?)
}

fn read_passphrase(prompt: &str) -> Result<Zeroizing<String>> {
    let Some(path) = env::var_os(PASSPHRASE_VARIABLE) else {
        return match rpassword::prompt_password(prompt) {
            Err(error) if error.kind() == ErrorKind::Interrupted => {
                Err(Failure::Interrupted.into())
            }
            result => result.map(Zeroizing::new).with_context(|| {
                format!("cannot read a passphrase from the terminal; set {PASSPHRASE_VARIABLE}")
            }),
        };
    };
    let text = fs::read_to_string(&path).map(Zeroizing::new);
    let text =
        text.with_context(|| format!("cannot read the file that {PASSPHRASE_VARIABLE} names"))?;
    let first_line = text.trim_start_matches('\u{feff}').lines().next().unwrap_or_default();
    Ok(Zeroizing::new(first_line.into()))
}
