/** The arguments and results of a client. */

export type Hex = `0x${string}`;
export type Scheme = "ecdsa-secp256k1" | "bip340" | "ed25519";

/** A key or one of its children: `KEY_ID` or `KEY_ID/m/0/1`. */
export type Account = string;

export interface ClientOptions {
  /** The client adds newer changes of the cluster state to this file. */
  clusterFile: string;
  clientKeyFile: string;
  /** Bounds each request to the cluster or a co-signer, retries included. The default is 10,000. */
  timeoutMs?: number;
  /** Each of these co-signers must approve every transaction. */
  cosignerUrls?: readonly string[];
}

/** The public values of an account. Unless its status is `enabled`, it has no xpub and no address. */
export interface Key {
  keyId: string;
  account: Account;
  namespace: string;
  name?: string;
  scheme: Scheme;
  status: "enabled" | "disabled" | "frozen" | "pending_destruction" | "destroyed" | "unrecoverable" | "unknown";
  /** In hex: 33 bytes for ECDSA, otherwise 32. */
  publicKey: string;
  xpub?: string;
  ethereumAddress?: Hex;
  solanaAddress?: string;
}

/** Signs bytes as they are. No co-signer can approve this. */
export interface SignRequest {
  keyId: string;
  /** The whole message, for `ed25519` and `bip340`. */
  message?: Uint8Array;
  /** A 32-byte hash that is not hashed again, for `ecdsa-secp256k1` and `bip340`. */
  digest?: Uint8Array;
  /** Non-hardened indexes, such as `m/0/1`. */
  derivationPath?: string;
  tweak?: "none" | "taproot";
  merkleRoot?: Uint8Array;
  /** 32 hex digits, which the signers' audit logs record. The default is random. */
  requestId?: string;
}

export interface Signature {
  requestId: string;
  /** `R || s` for Schnorr signatures, and `r || s` with low `s` for ECDSA. */
  signature: Uint8Array;
  /** The key after derivation and tweak. */
  publicKey: Uint8Array;
  /** For ECDSA, 0 or 1. */
  recoveryId?: number;
  /** For ECDSA, the strict DER encoding. */
  der?: Uint8Array;
}

export interface SignedTransaction<Text extends string = string> {
  /** The transaction or PSBT with the new signatures: hex for Ethereum, otherwise base64. */
  signed: Text;
  /** The ID by which the chain knows the transaction, once no missing signature can change it. */
  transactionId?: string;
  /** For a PSBT that needs no further signer or finalizer, the transaction to broadcast, in hex. */
  rawTransaction?: string;
}

/** EIP-712 data. `types` need not declare `EIP712Domain`. */
export interface TypedData {
  domain: object;
  types: object;
  primaryType: string;
  message?: object;
}
