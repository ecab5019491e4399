// tests/withdrawals starts the cluster, the co-signer, the gateway and anvil, and then runs these tests.

import process from "node:process";
import { Client } from "keymend";

export const settings = JSON.parse(process.env.KEYMEND_TEST_SETTINGS);
export const client = new Client(settings.options);
