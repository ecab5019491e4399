/** A signer for `@solana/kit`. */

import * as kit from "@solana/kit";
import { type Client, fetchAddress } from "./client.js";
import type { Account } from "./types.js";

/** Returns a signer for a fee payer or an authority. */
export async function toSolanaSigner(client: Client, account: Account): Promise<kit.TransactionPartialSigner> {
  const address = kit.address(await fetchAddress(client, account, "solanaAddress"));
  const signTransaction = async (transaction: kit.Transaction): Promise<kit.SignatureDictionary> => {
    const { signed } = await client.signSolanaTransaction(account, kit.getBase64EncodedWireTransaction(transaction));
    const { signatures } = kit.getTransactionDecoder().decode(Buffer.from(signed, "base64"));
    return { [address]: signatures[address] as kit.SignatureBytes };
  };
  return { address, signTransactions: (transactions) => Promise.all(transactions.map(signTransaction)) };
}
