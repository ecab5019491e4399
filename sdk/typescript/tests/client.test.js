import assert from "node:assert/strict";
import { Buffer } from "node:buffer";
import { createPublicKey, randomBytes, verify } from "node:crypto";
import { once } from "node:events";
import { copyFileSync, mkdirSync, rmSync } from "node:fs";
import process from "node:process";
import { test } from "node:test";
import { getTransferSolInstruction } from "@solana-program/system";
import * as kit from "@solana/kit";
import * as bitcoin from "bitcoinjs-lib";
import { Client, KeymendError } from "keymend";
import { toSolanaSigner } from "keymend/solana";
import { LiteSVM } from "litesvm";
import { client, settings } from "./settings.js";

test("signs bytes, and returns one result for each request", async () => {
  const [keyId, message] = [settings.unprotectedKeyId, randomBytes(40)];
  const [result, refusal] = await client.signBatch([{ keyId, message }, { keyId: settings.ed25519KeyId, message }]);
  const x = Buffer.from((await client.getKey(keyId)).publicKey, "hex").toString("base64url");
  const publicKey = createPublicKey({ format: "jwk", key: { kty: "OKP", crv: "Ed25519", x } });
  assert.ok(verify(null, message, publicKey, result.signature));
  assert.ok(verify(null, message, publicKey, (await client.sign({ keyId, message })).signature));
  assert.ok(refusal instanceof KeymendError);
  assert.equal(refusal.code, "cosignature_required");
});

test("names each invalid argument", async () => {
  const [keyId, message] = [settings.unprotectedKeyId, randomBytes(1)];
  for (const [call, expected] of [
    [() => client.sign({ keyId, message, path: "m/0" }), /no field "path"/],
    [() => client.sign({ keyId, message: "abcd" }), /Uint8Array/],
    [() => client.sign(undefined), /cannot encode requests/],
    [() => client.signPersonalMessage(keyId, undefined), /cannot encode message/],
    [() => client.signPsbt(keyId, undefined), /cannot encode the transaction/],
    [() => client.createKey("default", "rsa"), /scheme/],
    [() => client.getKey(`${keyId}/`), /derivation_path/],
    [() => client.signEthereumTransaction(settings.ecdsaKeyId, { value: 1e18 }), /value: .* use a bigint/],
    [() => toSolanaSigner(client, settings.ecdsaKeyId), /has no solanaAddress/],
    [async () => new Client({ ...settings.options, cosignerUrls: ["4600"] }), /cosignerUrls/],
    [async () => new Client({ ...settings.options, cosignerUrl: "" }), /unknown field `cosignerUrl`/],
  ]) {
    await assert.rejects(call, { code: "invalid_request", retryable: false, message: expected });
  }
});

test("bitcoinjs-lib finalizes a signed PSBT", async () => {
  const [network, account] = [bitcoin.networks.regtest, `${settings.ecdsaKeyId}/m/0/9`];
  const pubkey = Buffer.from((await client.getKey(account)).publicKey, "hex");
  const witnessUtxo = { script: bitcoin.payments.p2wpkh({ pubkey }).output, value: 10_000n };
  const psbt = new bitcoin.Psbt({ network }).addInput({ hash: randomBytes(32), index: 0, witnessUtxo });
  psbt.addOutput({ address: settings.bitcoinRecipient, value: 9000n });
  const { signed, rawTransaction, transactionId } = await client.signPsbt(account, psbt.toBuffer());
  const transaction = bitcoin.Psbt.fromBase64(signed).finalizeAllInputs().extractTransaction();
  assert.deepEqual([transaction.toHex(), transaction.getId()], [rawTransaction, transactionId]);
});

test("LiteSVM executes a transfer from @solana/kit", async () => {
  const [runtime, signer] = [new LiteSVM(), await toSolanaSigner(client, settings.ed25519KeyId)];
  runtime.airdrop(signer.address, 10n ** 9n);
  const signTransfer = (destination) =>
    kit.pipe(
      kit.setTransactionMessageFeePayerSigner(signer, kit.createTransactionMessage({ version: 0 })),
      (message) => runtime.setTransactionMessageLifetimeUsingLatestBlockhash(message),
      (message) => kit.appendTransactionMessageInstruction(getTransferSolInstruction({ source: signer, destination, amount: 5_000_000n }), message),
      kit.signTransactionMessageWithSigners,
    );
  runtime.sendTransaction(await signTransfer(settings.solanaRecipient));
  assert.equal(runtime.getBalance(settings.solanaRecipient), 5_000_000n);
  await assert.rejects(signTransfer((await kit.generateKeyPairSigner()).address), { code: "denied" });
});

test("warns if its first call cannot update the cluster file", async () => {
  const clusterFile = "outdated-cluster.json";
  copyFileSync(settings.outdatedClusterFile, clusterFile);
  const outdatedClient = new Client({ ...settings.options, clusterFile });
  rmSync(clusterFile);
  mkdirSync(clusterFile);
  const warning = once(process, "warning", { signal: globalThis.AbortSignal.timeout(settings.options.timeoutMs) });
  await outdatedClient.updateClusterFile();
  rmSync(clusterFile, { recursive: true });
  assert.match((await warning)[0].message, /the cluster file is outdated/);
});
